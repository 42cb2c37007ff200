"""A gateway's disk and uplink (docs/gateway.md). Its part in the mesh is `frostline.mote.gateway`.

disk.py        what it has taken, until the office has that too
allowance.py   the limit on its uplink's bytes an hour
uploader.py    what goes to the office, and when
service.py     those in a real mote's daemon
client.py      sending one upload over HTTPS
"""
