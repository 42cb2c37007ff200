"""What the sensors and the drone of a bench sent and got back, and what was done to its daemons."""

from dataclasses import dataclass, field

from checks.record import NEVER

SPOILS_FLASH = {"wipe", "rollback", "blocks"}


@dataclass
class Offer:
    """One submission. Times are survey hours."""

    at: float
    mote: int
    payload: str
    answered_at: float = NEVER
    outcome: str = "no reply"  # or "accepted", "refused" or "no daemon"
    reading: str = ""
    fates: list = field(default_factory=list)  # (asked at, answered at, fate), whenever it changed

    def first(self, fate):
        """When the sensor first had that answer."""
        return next((at for _, at, told in self.fates if told == fate), NEVER)


@dataclass
class Fault:
    """From before it struck one mote, until that mote answered or was linked again."""

    at: float
    mote: int
    kind: str  # "kill", "pause", "cut", "wipe", "rollback", "blocks" or "added"
    until: float = NEVER
    to: float = 0  # the hour of the flash that a rollback brings back


@dataclass
class Flight:
    """One run of `frostline fly`, and the export that followed."""

    name: str
    at: float  # before its take-off
    until: float
    facts: dict  # empty if it was killed
    states: dict  # by mote that it visited
    readings: dict  # by id: a row of the export
    verdicts: dict  # by hour
    as_of: dict  # by hour that is complete
    exit: int = 0
    clock_off: float = 0  # the drone's clock was so many hours ahead, and nobody had confirmed it

    @property
    def current(self):
        return {mote for mote, state in self.states.items() if state == "current"}


@dataclass
class Probe:
    """A flight with a new archive, over copies of just a quorum of the flashes of that hour."""

    at: float
    motes: list
    flight: Flight


@dataclass
class Mistake:
    """What came of one of the operator's."""

    name: str
    is_refused_or_harmless: bool
    said: str


@dataclass
class BenchRecord:
    """All that the rules see."""

    quorum: int
    window: int
    ended: float = 0
    offers: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    flights: list = field(default_factory=list)
    probes: list = field(default_factory=list)
    sent: dict = field(default_factory=dict)  # by mote: the hour of each frame to its neighbours
    replies: dict = field(default_factory=dict)  # by mote: the hour of each frame to the drone
    replayed: int = 0  # frames that were played in the drone's name
    mistakes: list = field(default_factory=list)
    longest_frame: int = 0
    lag_s: float = 0  # survey seconds, within which the air passed on 99% of frames
    flash_bytes: dict = field(default_factory=dict)  # by mote
    troubles: list = field(default_factory=list)  # daemons that exited or logged a traceback

    @property
    def accepted(self):
        return [offer for offer in self.offers if offer.outcome == "accepted"]

    def sealed(self, at):
        return [offer for offer in self.offers if offer.first("sealed") <= at]

    def hit(self, mote, since, until, kinds=None):
        return [
            fault
            for fault in self.faults
            if fault.mote == mote and fault.at <= until and fault.until >= since
            if kinds is None or fault.kind in kinds
        ]

    def kept_flash(self, mote, since, until):
        """Whether all that it had written by `since` is still there."""
        return all(fault.to > since for fault in self.hit(mote, since, until, SPOILS_FLASH))
