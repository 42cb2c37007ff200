"""The states of one mote in one round, and every transition between them.

`Round` changes state only through this table, and the diagram in docs/design.md is drawn from it. No
transition leads backwards, so in one round and one boot a mote has at most one report and one vote.
A graft (graft.py) gives it another parent, and leaves its state as it is.
The state is in RAM alone: after a reboot the mote is in no round, and may join the same one again.
"""

from enum import Enum, auto


class RoundState(Enum):
    """How far a mote has come. The root passes through the same states as any other."""

    SEEKING_PARENT = auto()
    COLLECTING = auto()  # it accepts children, and awaits their reports and readings
    REPORTED = auto()  # it awaits the assignment
    DISSEMINATING = auto()  # it stores and passes on codewords, and awaits its children's votes
    VOTED = auto()  # it awaits the decision
    DECIDED = auto()  # it knows the decision, and repeats it to children that missed it
    LEFT = auto()  # it will not hear the decision


class RoundTrigger(Enum):
    """What moves a mote on. The root makes the assignment and the decision, and the others hear them."""

    ACCEPTED_BY_PARENT = auto()
    STARTED_AS_ROOT = auto()
    CHILDREN_REPORTED = auto()
    ASSIGNMENT = auto()
    VOTE_READY = auto()
    DECISION = auto()
    GAVE_UP = auto()  # `events.LeaveReason` lists why


TRANSITIONS: dict[RoundState, dict[RoundTrigger, RoundState]] = {
    RoundState.SEEKING_PARENT: {
        RoundTrigger.ACCEPTED_BY_PARENT: RoundState.COLLECTING,
        RoundTrigger.STARTED_AS_ROOT: RoundState.COLLECTING,
        RoundTrigger.GAVE_UP: RoundState.LEFT,
    },
    RoundState.COLLECTING: {
        RoundTrigger.CHILDREN_REPORTED: RoundState.REPORTED,
        RoundTrigger.DECISION: RoundState.DECIDED,
        RoundTrigger.GAVE_UP: RoundState.LEFT,
    },
    RoundState.REPORTED: {
        RoundTrigger.ASSIGNMENT: RoundState.DISSEMINATING,
        RoundTrigger.DECISION: RoundState.DECIDED,
        RoundTrigger.GAVE_UP: RoundState.LEFT,
    },
    RoundState.DISSEMINATING: {
        RoundTrigger.VOTE_READY: RoundState.VOTED,
        RoundTrigger.DECISION: RoundState.DECIDED,
        RoundTrigger.GAVE_UP: RoundState.LEFT,
    },
    RoundState.VOTED: {
        RoundTrigger.DECISION: RoundState.DECIDED,
        RoundTrigger.GAVE_UP: RoundState.LEFT,
    },
    RoundState.DECIDED: {},
    RoundState.LEFT: {},
}
