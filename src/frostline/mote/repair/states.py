"""The states of a mote's repair, and the one table of its transitions. docs/repair.md draws this table."""

from enum import Enum, auto


class RepairState(Enum):
    """What the mote is doing about codewords that it may lack. The last three states make up a sweep."""

    COMPLETE = auto()  # it knows of no sealed batch that it lacks
    WAITING = auto()  # the next sweep is scheduled
    DORMANT = auto()  # it may lack something, but no peer has more, so it waits for news
    LISTING = auto()  # it has asked a peer for the next page of its summary
    COMPARING = auto()  # it is going through that page
    COPYING = auto()  # it has asked the peer for copies of some codewords


class RepairTrigger(Enum):
    """What moves a repair from one state to another."""

    GAP_SUSPECTED = auto()  # a boot, a gap in the clock, damage, a missed round, or a neighbour's news
    SWEEP_DUE = auto()
    PAGE_RECEIVED = auto()
    PAGE_DONE = auto()
    COPIES_REQUESTED = auto()
    COPIES_STORED = auto()
    PEER_DROPPED = auto()  # it is silent or busy, or is incomplete itself
    NOTHING_MISSING = auto()
    STILL_MISSING = auto()
    GAVE_UP = auto()


TRANSITIONS = {
    RepairState.COMPLETE: {
        RepairTrigger.GAP_SUSPECTED: RepairState.WAITING,
    },
    RepairState.WAITING: {
        RepairTrigger.GAP_SUSPECTED: RepairState.WAITING,
        RepairTrigger.SWEEP_DUE: RepairState.LISTING,
    },
    RepairState.DORMANT: {
        RepairTrigger.GAP_SUSPECTED: RepairState.WAITING,
    },
    RepairState.LISTING: {
        RepairTrigger.GAP_SUSPECTED: RepairState.LISTING,
        RepairTrigger.PEER_DROPPED: RepairState.LISTING,
        RepairTrigger.PAGE_RECEIVED: RepairState.COMPARING,
        RepairTrigger.NOTHING_MISSING: RepairState.COMPLETE,
        RepairTrigger.STILL_MISSING: RepairState.WAITING,
        RepairTrigger.GAVE_UP: RepairState.DORMANT,
    },
    RepairState.COMPARING: {
        RepairTrigger.GAP_SUSPECTED: RepairState.COMPARING,
        RepairTrigger.PEER_DROPPED: RepairState.LISTING,
        RepairTrigger.PAGE_DONE: RepairState.LISTING,
        RepairTrigger.COPIES_REQUESTED: RepairState.COPYING,
    },
    RepairState.COPYING: {
        RepairTrigger.GAP_SUSPECTED: RepairState.COPYING,
        RepairTrigger.PEER_DROPPED: RepairState.LISTING,
        RepairTrigger.COPIES_STORED: RepairState.COMPARING,
    },
}
