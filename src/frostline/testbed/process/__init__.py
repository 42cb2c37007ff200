"""A survey on real processes: one a mote, with radio relays between them (docs/processes.md).

Mote processes import this package, so it must pull in nothing heavy.
"""
