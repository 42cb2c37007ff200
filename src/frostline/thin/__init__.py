"""The mote of `--protocol thin`: the round of mote/round, with thin shares, on the store of mote/store.

state.py         its clock, keys, hint and roster, in the store's registers
source.py        its own readings, until they are sealed
spreading.py     when a reading that cannot seal is stored again
participant.py   what a round takes from the store, and puts there
refill.py        copies of the neighbours' shares of pages that it lacks
visit.py         answering the drone
mote.py          the whole

It stands apart from mote/ since it is made of parts that a board cannot import.
"""
