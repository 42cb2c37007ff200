"""What is searched, and what each search must find. state.pml explains the bounds."""

from typing import NamedTuple

FALSE_COMPLETE = "`complete` is false"


class Configuration(NamedTuple):
    """One search. If it `finds` a trail, the shortest must show the patterns of `story`, in order."""

    name: str
    macros: str
    finds: bool
    story: tuple[str, ...] = ()
    source: str = "world.pml"


def _holds(name: str, macros: str) -> Configuration:
    return Configuration(name, macros, finds=False)


def _mutant(name: str, macros: str, *story: str) -> Configuration:
    macros += f" MUTANT_{name.upper().replace('-', '_')}"
    return Configuration(f"mutant-{name}", macros, finds=True, story=story)


def _goal(name: str, macros: str) -> Configuration:
    return Configuration(f"goal-{name}", f"{macros} GOAL={name.upper().replace('-', '_')}", finds=True)


def _of_dating(configuration: Configuration) -> Configuration:
    return configuration._replace(source="dating.pml")


_REPLACEMENT = "ADDED=2 ROLL_CALLS=2 RETIREMENTS=1"
_ROSTERS = "ROLL_CALLS=3"
_LOSSES = "CRASHING=4 LOSING=2"
_LOSSES_AND_A_ROLL_CALL = "OBSERVED=0 ROLL_CALLS=1 CRASHING=4 LOSING=4 WITHOUT_ASSUMPTION_4"
_OTHERS_LOSSES = "OBSERVED=3 ROLL_CALLS=2 CRASHING=3 LOSING=3"
_OVERLAP = "OBSERVED=0 MOTES=3 OVERLAP=2 CRASHING=1 LOSING=1"
_STALLED_ROSTERS = "OBSERVED=0 MOTES=3 OVERLAP=1 ROLL_CALLS=2"
_WIPES = "ROLL_CALLS=2 CRASHING=1 LOSING=1 WIPES_ONLY DOUBT WITHOUT_ASSUMPTION_4"
_ADDITION_AND_WIPES = "ADDED=2 ROLL_CALLS=1 CRASHING=2 LOSING=2 WIPES_ONLY DOUBT WITHOUT_ASSUMPTION_4"
_COPIES = "CRASHING=4 LOSING=1 COPIES WITHOUT_LIVES"
_MANY_COPIES = "OBSERVED=0 CRASHING=4 LOSING=4 COPIES"

# The longest come first, so that the cores finish together.
CONFIGURATIONS = (
    _holds("a-loss-and-two-roll-calls", "OBSERVED=0 ROLL_CALLS=2 CRASHING=1 LOSING=1"),
    _holds("stalled-loss-and-roll-call", "OBSERVED=0 MOTES=3 OVERLAP=1 ROLL_CALLS=1 CRASHING=1 LOSING=1"),
    _holds("losses-and-a-roll-call", _LOSSES_AND_A_ROLL_CALL),
    _holds("losses-and-two-roll-calls", "OBSERVED=0 MOTES=3 ROLL_CALLS=2 CRASHING=3 LOSING=3"),
    _holds("five-motes", "MOTES=5 ROLL_CALLS=2"),
    _holds("overlap-and-a-roll-call", "OBSERVED=0 MOTES=3 OVERLAP=2 ROLL_CALLS=1"),
    _holds("abandoned-branches", "OBSERVED=0 ROLL_CALLS=1 CRASHING=1 LOSING=1 SNAPSHOTS=2"),
    _holds("others-losses", _OTHERS_LOSSES),
    _holds("losses", _LOSSES),
    _holds("overlap", _OVERLAP),
    _holds("stalled-rosters", _STALLED_ROSTERS),
    _holds("stalled-loss", "OBSERVED=0 OVERLAP=1 CRASHING=4 LOSING=1"),
    _holds("rosters", _ROSTERS),
    _holds("retirement", "ROLL_CALLS=2 RETIREMENTS=2"),
    _holds("retirement-and-a-loss", "OBSERVED=0 ROLL_CALLS=1 RETIREMENTS=2 CRASHING=1 LOSING=1"),
    _holds("quorum-of-three", "MOTES=5 QUORUM=3 ROLL_CALLS=2"),
    _holds("quorum-of-three-and-a-loss", "OBSERVED=0 MOTES=5 QUORUM=3 ROLL_CALLS=1 CRASHING=1 LOSING=1"),
    _holds("wipes", _WIPES),
    _holds("addition-and-wipes", _ADDITION_AND_WIPES),
    _holds("a-copied-image", _COPIES),
    _holds("copies-and-losses", _MANY_COPIES),
    _holds("replacement", _REPLACEMENT),
    _holds("addition-and-losses", "OBSERVED=3 ADDED=1 ROLL_CALLS=2 CRASHING=3 LOSING=3"),
    _holds("an-added-mote-loses", "OBSERVED=2 MOTES=3 ADDED=1 ROLL_CALLS=2 CRASHING=3 LOSING=3"),
    _holds("addition-in-a-round", "OBSERVED=2 MOTES=3 ADDED=1 OVERLAP=1 ROLL_CALLS=2"),
    _of_dating(_holds("dating", "")),
    Configuration(
        "addition-without-assumption-4",
        "ADDED=2 ROLL_CALLS=1 TELLS_ALL CRASHING=2 LOSING=2 DOUBT WITHOUT_ASSUMPTION_4",
        finds=True,
        story=("makes roster 1", "rolls back", "under roster 0", "is sealed", FALSE_COMPLETE),
    ),
    Configuration(
        "old-rejoin-complete",
        "OLD_RULES ROLL_CALLS=2 TELLS_ALL",
        finds=True,
        story=("is without", "is sealed", "it rejoins", "has the next serial", FALSE_COMPLETE),
    ),
    Configuration(
        "old-half-roll-call",
        "OLD_RULES ROLL_CALLS=2 ONLY_PROMISE_4",
        finds=True,
        story=("it rejoins", "under roster 1; the newest is 2", "is sealed", FALSE_COMPLETE),
    ),
    Configuration(
        "without-assumption-4",
        "ROLL_CALLS=2 TELLS_ALL CRASHING=1 LOSING=1 DOUBT WITHOUT_ASSUMPTION_4",
        finds=True,
        story=("makes roster 2", "rolls back", "under roster 1", "is sealed", FALSE_COMPLETE),
    ),
    Configuration(
        "most-images-are-first",
        "CRASHING=2 LOSING=2 COPIES WITHOUT_LIVES",
        finds=True,
        story=("is sealed", "first image back", "first image back", "proves continuity"),
    ),
    _mutant("first-image-vouches", _COPIES, "is sealed", "first image back"),
    _mutant("a-quorum-begins-a-survey", _COPIES, "first image back", "proves continuity"),
    _mutant(
        "first-round-clears-any-boot", _MANY_COPIES, "is sealed", "first image back", "proves continuity"
    ),
    _mutant("wiped-mote-is-sure", _ADDITION_AND_WIPES, "is wiped", "under roster 0", "is sealed"),
    _mutant("any-roster-ends-doubt", _WIPES, "is wiped", "adopts roster 1", "is sealed"),
    _mutant("no-closure", _ROSTERS),
    _mutant("skips-ignored", _ROSTERS),
    _mutant("joins-old-rounds", _ROSTERS),
    _mutant("erase-first", _LOSSES),
    _mutant("blank-is-deployment", _LOSSES),
    _mutant("one-witness-fewer", _LOSSES),
    _mutant("old-roster-clears", _LOSSES_AND_A_ROLL_CALL),
    _mutant("witness-outlasts-rollback", _OTHERS_LOSSES),
    _mutant("cleared-boot-in-ram", _LOSSES_AND_A_ROLL_CALL),
    _mutant("witnesses-by-report", _OVERLAP, "watched batch", "rolls back|is wiped", "proves continuity"),
    _mutant("member-by-report", _STALLED_ROSTERS),
    _mutant("added-was-deployed", _REPLACEMENT),
    _of_dating(_mutant("clock-dates-a-loss", "")),
    _of_dating(_mutant("clock-times-a-round", "")),
    _of_dating(_mutant("open-round-ignored", "")),
    _of_dating(_mutant("forgotten-visit-dates-earlier", "")),
    _of_dating(_goal("complete-after-a-loss", "")),
    _goal("added-mote-is-current", "ADDED=1 ROLL_CALLS=1"),
    _goal("seals-under-newest-roster", "ROLL_CALLS=2"),
    _goal("rejoiner-is-current", "ROLL_CALLS=2"),
    _goal("rebooted-mote-is-current", "CRASHING=1"),
    _goal("wiped-mote-is-current", "CRASHING=1 LOSING=1"),
)
