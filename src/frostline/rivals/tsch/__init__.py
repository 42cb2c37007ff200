"""Time-slotted channel hopping with an Orchestra schedule, built as a peer to compare with.

It is the standard, and hops over all channels. It is not the default because it costs over twice as much, and
passes the frame budget (journal/tsch.md). Use it to compare, on the cc2420.
"""
