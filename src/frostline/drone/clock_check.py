"""Whether the drone may take its own clock for true time (docs/drone.md, "The drone's clock").

It may if its operator has confirmed it, or if most of the motes that it meets agree with it. That is certain
once more than half of those that it could meet have agreed, and otherwise only when it has met its last.
A sortie can expect only its share of the motes, and has left them all behind by the time that it is sure. So
once most of that share agree, it trusts its clock for the visit to each further mote that agrees.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from statistics import median_low

from frostline.mote.time.clock import DRIFT_MAX as DRIFT_MAX
from frostline.mote.time.clock import LAST_S

AGREES_WITHIN_S = 60  # as a reading's time is promised to


@dataclass(slots=True)
class ClockCheck:
    """The motes' votes on the drone's clock, in one flight. Once it is sure, it stays trusted."""

    is_trusted: bool  # at the take-off: whether the operator has confirmed it
    motes: int = 0  # that the flight could meet
    set_s: Mapping[int, int] = field(default_factory=dict)  # by mote: when its clock was set, if after hour 0
    sorties: int = 1  # among which those motes are shared
    began_s: int = 0  # this sortie
    leads_s: dict[int, float] = field(default_factory=dict)  # by mote: of the drone's clock on that mote's
    agreeing: set[int] = field(default_factory=set)
    misled: set[int] = field(default_factory=set)  # a wrong clock set them, so they uphold none by themselves
    timeless: set[int] = field(default_factory=set)  # their clocks showed no time of the survey
    # By mote that has a time: when it says that it was last set, and by which sortie if the record has that.
    last_set: dict[int, tuple[int, int | None]] = field(default_factory=dict)
    steady: set[int] = field(default_factory=set)  # they have had no restart and no step since
    is_sure: bool = field(init=False)

    def __post_init__(self) -> None:
        self.is_sure = self.is_trusted

    def agrees_only_by_drift(self, mote: int, wall_s: float, earliest_s: float, latest_s: float) -> bool:
        """Whether its vote, which is yet to be heard, turns on when it was last set."""
        off_s = abs(_lead_s(wall_s, earliest_s, latest_s))
        return mote not in self.leads_s and AGREES_WITHIN_S < off_s <= self._allowed_s(mote, earliest_s, 0)

    def hear(self, mote: int, wall_s: float, earliest_s: float, latest_s: float, set_s: int = 0) -> None:
        """The mote's clock showed `wall_s` while the drone's was between the next two. It may know of a later
        setting than the record does."""
        if mote not in self.leads_s:  # or else the drone may have set it since
            self.leads_s[mote] = lead_s = _lead_s(wall_s, earliest_s, latest_s)
            # A mote shows 0 for any time before the survey.
            if not wall_s or min(self.began_s, earliest_s) < 0 or latest_s >= LAST_S:
                self.timeless.add(mote)
            elif abs(lead_s) <= self._allowed_s(mote, earliest_s, set_s):
                self.agreeing.add(mote)
        self.is_sure |= 2 * self._votes() > self.motes
        has_its_share = 2 * self._votes() > max(self.motes / self.sorties, len(self.leads_s), 2)
        self.is_trusted = self.is_sure or (has_its_share and mote in self.agreeing)

    def note_last_setting(self, mote: int, set_s: int, sortie: int | None) -> None:
        if set_s and mote in self.leads_s and mote not in self.timeless:
            self.last_set.setdefault(mote, (set_s, sortie))

    def conclude(self) -> None:
        """The flight will meet no more motes."""
        self.is_trusted = self.is_sure = self.is_sure or 2 * self._votes() > len(self.leads_s)

    def _votes(self) -> int:
        """The misled count if most others agree too, since it may then be they who kept the right time."""
        others = len(self.agreeing) - len(self.misled & self.agreeing)
        return len(self.agreeing) if 2 * others > len(self.leads_s) - len(self.misled) else others

    @property
    def do_most_agree(self) -> bool:
        return 2 * len(self.agreeing) > len(self.leads_s)

    @property
    def has_overruled(self) -> bool:
        return bool(self.leads_s) and not self.do_most_agree

    def differs_from_earlier(self, set_earlier: Collection[int], was_overruled: bool) -> bool:
        """Whether it is another clock than an earlier sortie's. Most of the motes which that one set then
        disagree with it. Or they do not show it, that one overruled the motes, and most others agree.

        Two clocks that the motes uphold are the same, and no one mote's dissent tells them apart.
        """
        if not was_overruled and (self.do_most_agree or len(self.leads_s) - len(self.agreeing) < 2):
            return False
        set_by_it = self.leads_s.keys() & set_earlier
        others = self.leads_s.keys() - set_by_it
        is_upheld = 2 * len(others & self.agreeing) > len(others)
        margin = 2 * len(set_by_it & self.agreeing) - len(set_by_it)
        return margin < 0 or (margin == 0 and was_overruled and is_upheld)

    @property
    def median_lead_s(self) -> float:
        return median_low(self.leads_s.values() or [0.0])

    def _allowed_s(self, mote: int, now_s: float, set_s: int) -> float:
        return allowed_s(now_s - max(self.set_s.get(mote, 0), set_s))


def allowed_s(since_s: float) -> float:
    """How far out a sound clock may be, so long after it was set."""
    return AGREES_WITHIN_S + DRIFT_MAX * max(since_s, 0)


def _lead_s(wall_s: float, earliest_s: float, latest_s: float) -> float:
    return min(max(wall_s, earliest_s), latest_s) - wall_s
