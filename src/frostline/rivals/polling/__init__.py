"""A link layer that polls the channel, kept to measure the default against (journal/link-layer-peers.md).

lpl.py             each mote polls on a clock of its own, as in ContikiMAC
frame.py           the bytes of their own frames
schedule_time.py   following the time by which others poll
backlog.py         the frames that wait
turns.py           the exchange with the neighbour that a call has named
"""
