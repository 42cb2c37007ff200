"""All that a mote keeps on flash, in RAM that does not grow with the flash (docs/design.md).

entry.py       one record's bytes, and their repair
chip.py        the flash, cut into 64 segments
stream.py      a log that only grows, in some of those
registers.py   small values of which only the newest counts
readings.py    the mote's own readings
room.py        what a window takes, and what that leaves
ages.py        how old a segment is shown to be
store.py       the five streams together, and the order of erasure
"""
