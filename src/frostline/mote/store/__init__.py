"""All that a mote keeps on flash, with RAM that does not grow with the flash (docs/design.md).

- chip.py cuts the flash into 64 *segments*, each of which is erased whole.
- entry.py has one record's bytes, and their repair.
- stream.py is a log that only grows, in some of those segments.
- store.py joins the five logs, and has the order in which data is erased.
- registers.py keeps small values such as keys, of which only the newest counts.
- marks.py is the one of those in which the store keeps its own bookkeeping.
- pages.py writes the mote's shares, votes and visits, and open_pages.py finds the pages that have not sealed.
- readings.py keeps the mote's own readings, and seals.py records that one is sealed.
- fetched.py has the proof that a reading is in the drone's archive.
- receipts.py has the proof that a reading is *held*: stored by a quorum, but not sealed.
- held.py records, counts and seals held readings, with the sets of integers in ranges.py.
- erasure.py has the proof that a segment of readings may be erased.
- room.py works out what a window of shares takes, and ages.py how old a segment of them is.
"""
