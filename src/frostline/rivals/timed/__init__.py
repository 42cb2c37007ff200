"""Two baseline link layers rewritten with timed orders, so that they can run on the simulated board.

clock.py    ticks corrected for temperature, and orders given in them
lpl.py      low-power listening, with wake-up frames in place of strobes
tsch.py     TSCH, with the radio's own acknowledgements

They show what the usual designs cost on the same hardware. They are not the default because they cost at
least twice as much, and are not held to the frame budget (journal/peers-on-the-board.md).
Use them to compare, on the board.

A *timed order* tells the radio what to send or listen for, and when, so that the mote's own code need not be
quick.
"""
