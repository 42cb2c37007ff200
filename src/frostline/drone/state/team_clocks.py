"""Deciding which times of two teams' drones can be compared, when their archives are merged.

Two times can be put in order only if one clock gave both, or the motes have confirmed both clocks
(clock_history.py). Any other clock may have been wrong, whether or not a flight has shown that yet. A team's
*survey state* is what its archive remembers of rosters, keys, clocks and devices.
"""

from collections.abc import Iterable
from typing import Protocol

from frostline.drone.clock_history import ClockHistory, sortie_at
from frostline.drone.coverage import date_of


class Sorties(Protocol):
    """What one team's survey state has of its sorties and their clocks."""

    in_the_air_s: dict[int, int]
    history: ClockHistory


class TeamClocks:
    """What the teams' survey states show together of their clocks.

    Each time is given with its team's state.
    """

    def __init__(self, records: Iterable[Sorties | None]) -> None:
        kept = list(filter(None, records))
        in_the_air = dict(sorted(sortie for one in kept for sortie in one.in_the_air_s.items()))
        history = ClockHistory.pooled([one.history for one in kept], in_the_air)
        self._unproved, self._found = history.unproved, history.findings(in_the_air)

    def differ(self, own: Sorties | None, own_s: float, other: Sorties | None, other_s: float) -> bool:
        """Whether two teams' times are by different clocks, and so cannot be put in order.

        They can be if either is from a sortie that both teams have, since that came before they parted.
        """
        if not (own and other and self._unproved) or own is other:
            return False
        sorties = _sortie_of(own, own_s), _sortie_of(other, other_s)
        if None in sorties or sorties[0] in other.in_the_air_s or sorties[1] in own.in_the_air_s:
            return False
        return self._clock_of(sorties[0]) != self._clock_of(sorties[1])

    def likely_s(self, record: Sorties | None, at_s: float) -> float:
        """The likely true time of `at_s`, after taking off the error that its clock was found to have."""
        clock = self._clock_of(_sortie_of(record, at_s)) if record and self._found else None
        return at_s - self._found[clock].lead_s if clock in self._found else at_s

    def _clock_of(self, sortie: int | None) -> int | None:
        return self._unproved[sortie].clock if sortie in self._unproved else None


def may_be_after_parting(
    own: Sorties | None, other: Sorties | None, other_s: float, take_offs_s: Iterable[float]
) -> bool:
    """Whether the other team's time `other_s` may really be from after the teams parted, though it seems
    earlier.

    That happens if a later sortie had a slow clock. `take_offs_s` are those of the flights that only `other`
    has.
    """
    if not (own and other and _sortie_of(other, other_s) in own.in_the_air_s):
        return False
    shared = own.in_the_air_s.keys() - set(map(date_of, take_offs_s))
    apart = {first_s: last_s for first_s, last_s in other.in_the_air_s.items() if first_s not in shared}
    return sortie_at(apart, date_of(other_s)) is not None


def _sortie_of(record: Sorties, at_s: float) -> int | None:
    return sortie_at(record.in_the_air_s, date_of(at_s)) if at_s >= 0 else None
