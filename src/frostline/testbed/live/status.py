"""What a live mesh tells its clients. Times are survey hours, as in a run's files."""

from typing import Literal

from msgspec import Struct

from frostline.formats.survey import HOUR_S
from frostline.record.events import FaultBegan

State = Literal["pending", "sealed", "expired"]


class Reading(Struct, frozen=True):
    """One that its source accepted."""

    id: str
    mote: int
    at: float
    state: State
    settled_at: float | None  # when it sealed or expired
    source_destroyed: bool  # then a pending one stays so, though the drone may still return it
    source_wiped: bool = False  # or rolled back to before it, with the same outcome
    source_damaged: bool = False  # it is pending, but its flash was damaged since and no longer gives it


class Injected(Struct, frozen=True):
    """A fault."""

    kind: str
    at: float
    until: float | None
    motes: list[int]


def injected(fault: FaultBegan) -> Injected:
    until = None if fault.until_s is None else fault.until_s / HOUR_S
    return Injected(fault.kind, fault.at_s / HOUR_S, until, list(fault.motes))


class Status(Struct, frozen=True):
    """The mesh as of its last checkpoint."""

    name: str
    running: bool
    process: int | None  # the parent of all the others, while they run
    hour: float
    hour_seconds: float  # at the quickest
    motes: int
    motes_up: int
    motes_destroyed: int
    roster: int  # how many motes are on it
    retired: int
    quorum: int
    readings: dict[str, int]  # how many are pending, sealed, expired, refused or unknown
    faults: list[Injected]  # those in force
    snapshots: list[float]
    flights: int
    failure: str  # why it stopped, unless it was asked to
