"""All that a mote keeps on flash, in RAM that does not grow with the flash (docs/design.md).

entry.py       one record's bytes, and their repair
chip.py        the flash, cut into 64 segments
stream.py      a log that only grows, in some of those
registers.py   small values of which only the newest counts
marks.py       the register in which the store keeps its place
pages.py       writing shares, outcomes, late votes and visits
open_pages.py  finding the pages that were stored and have not sealed
readings.py    the mote's own readings, and which are pending
seals.py       recording that one is sealed
fetched.py     the proof that one is in the drone's archive
receipts.py    the proof that one is held: which page has it
held.py        recording, counting and sealing held readings
ranges.py      a set of integers, for the two above
erasure.py     the proof that a segment of them may go
room.py        what a window takes, and what that leaves
ages.py        how old a segment of pages is shown to be
store.py       the five streams together, and the order of erasure
"""
