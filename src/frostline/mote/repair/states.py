"""The states of a mote's repair, and the one table of its transitions. docs/repair.md draws this table."""

from enum import Enum, auto


class RepairState(Enum):
    """What the mote is doing about codewords that it may lack."""

    IDLE = auto()
    LISTING = auto()  # it has asked a peer for the next page of its summary
    COMPARING = auto()  # it is going through that page
    COPYING = auto()  # it has asked the peer for copies of some codewords


class RepairTrigger(Enum):
    """What moves a repair from one state to another."""

    REPAIR_DUE = auto()
    PAGE_RECEIVED = auto()
    PAGE_DONE = auto()
    COPIES_REQUESTED = auto()
    COPIES_STORED = auto()
    PEER_DROPPED = auto()  # it is silent or busy
    NO_PEER_LEFT = auto()
    OUT_OF_FRAMES = auto()


TRANSITIONS = {
    RepairState.IDLE: {
        RepairTrigger.REPAIR_DUE: RepairState.LISTING,
    },
    RepairState.LISTING: {
        RepairTrigger.PAGE_RECEIVED: RepairState.COMPARING,
        RepairTrigger.PEER_DROPPED: RepairState.LISTING,
        RepairTrigger.NO_PEER_LEFT: RepairState.IDLE,
        RepairTrigger.OUT_OF_FRAMES: RepairState.IDLE,
    },
    RepairState.COMPARING: {
        RepairTrigger.COPIES_REQUESTED: RepairState.COPYING,
        RepairTrigger.PAGE_DONE: RepairState.LISTING,
    },
    RepairState.COPYING: {
        RepairTrigger.COPIES_STORED: RepairState.COMPARING,
        RepairTrigger.PEER_DROPPED: RepairState.LISTING,
    },
}
