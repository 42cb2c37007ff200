"""Two link layers that poll the channel, kept to measure the default against (journal/link-layer-peers.md).

scp.py             all motes poll at the same instants, as in SCP-MAC
lpl.py             each polls on a clock of its own, as in ContikiMAC
frame.py           the bytes of their own frames
schedule_time.py   following the time by which others poll
backlog.py         the frames that wait
turns.py           the exchange with the neighbour that a call has named
sharing.py         trains that several neighbours hear at once
"""
