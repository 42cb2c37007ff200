"""Finding the times in which a duplicate board may have taken readings under a mote's id (docs/data.md).

A health report, and the serial numbers of readings, describe only the board that gave them. So they prove
nothing from the last visit that both boards may have shared, until the duplicate is known to have stopped.

Duplicates are rare, since each id is bound to one board. The motes may find one in a round, or the drone may
meet a second board that was bound to the same id. A different flash than at the last visit is no sign, since
a wipe looks the same, unless the board was already running at that visit (archive/visits.py). The findings of
release 0.5.0 are still read.

The archive stores only what each visit saw, a *sighting*. The times are worked out from those whenever it is
read, so they follow any later correction of the drone's clock.
"""

from collections.abc import Iterable, Iterator, Sequence
from math import ceil, floor, inf
from typing import Literal, NamedTuple, Protocol

from frostline.drone.clock_check import allowed_s
from frostline.mote.time.clock import LAST_S

Kind = Literal["dismissed", "moved", "changed", "back", "later", "twin"]


class Moment(NamedTuple):
    """When a visit took place: its flight, and the time on the drone's clock."""

    flight: int
    clock_s: float  # the drone's, which may be no date


class Uptime(NamedTuple):
    """A board's uptime at a sighting, and the time of the last visit to the other board's flash."""

    up_s: int
    other: Moment
    other_clock_s: float = LAST_S  # that mote's own, if it is known


class Sighting(NamedTuple):
    """A visit that found a duplicate of a mote, or another board or flash than the visit before had left.

    A sighting of the kind `later` is a further visit to the same flash. Those are noted until one has a date.
    """

    at: Moment
    its_clock_s: float
    kind: Kind
    shared_s: int  # the last visit that both boards may have had, by that flight's clock
    eui64: bytes | None = None  # of the one that is not the mote, if their radios tell them apart
    lives: tuple[int, ...] = ()  # of the flash before, and of this one
    visits_s: tuple[int, ...] = ()  # the last that each of those remembered
    uptime: Uptime | None = None
    own_life: int | None = None  # of the mote's flash, when a copy was first met in its place


class Rival(NamedTuple):
    """One stretch in which an id may have had two boards."""

    from_s: float
    until_s: float
    is_sure: bool  # or else nothing has shown that the second ran then
    eui64: bytes | None


class Dating(Protocol):
    """The bounds that an archive can put on a visit's true time."""

    def is_dated(self, visit: Moment) -> bool: ...

    def earliest_s(self, visit: Moment) -> float: ...

    def latest_s(self, visit: Moment, its_clock_s: float) -> float: ...

    def earliest_setting_s(self, clock_s: float) -> float: ...


def was_up_at(then_s: float, heard_s: float, up_s: float) -> bool:
    """Whether a board with the uptime `up_s` at `heard_s` was surely already running at `then_s`."""
    return 0 <= heard_s - then_s < up_s - allowed_s(up_s)


def pooled(sightings: Iterable[Sighting]) -> list[Sighting]:
    """The sightings without repeats, in the order in which they were made."""
    return sorted(dict.fromkeys(sightings), key=lambda one: one.at.flight)


def renumbered(one: Sighting, numbers: Sequence[int]) -> Sighting:
    """The sighting, with its flights renumbered for a merged archive.

    `numbers` has each flight's new number.
    """

    def moved(visit: Moment) -> Moment:
        return visit._replace(flight=[0, *numbers[: visit.flight + 1]][-1])

    uptime = one.uptime and one.uptime._replace(other=moved(one.uptime.other))
    return one._replace(at=moved(one.at), uptime=uptime)


def rivals_of(sightings: Iterable[Sighting], dating: Dating) -> list[Rival]:
    rivals: list[Rival] = []
    known = set[int]()
    settled = set[object]()  # changes of flash that a dated visit has seen
    for one in sightings:
        if one.uptime and dating.is_dated(one.at):
            if (change := (one.lives, one.uptime.other)) in settled and one.kind == "later":
                continue
            settled.add(change)
        shown = list(_shown_by(one, dating))
        rivals += shown
        # A third flash is how the operator leaves it, with the other board off. But so does any wipe.
        may_be_cured = one.kind == "changed" and one.lives[1] not in known
        if one.kind == "dismissed" or (may_be_cured and not any(rival.is_sure for rival in shown)):
            rivals = list(_ended(rivals, one, dating.latest_s(one.at, one.its_clock_s)))
        known.update(one.lives)
    return rivals


def _shown_by(one: Sighting, dating: Dating) -> Iterator[Rival]:
    from_s = dating.earliest_setting_s(one.shared_s)
    is_sure, is_possible = one.kind in ("dismissed", "twin"), one.kind in ("moved", "back")
    if one.uptime:
        up_s, other, other_clock_s = one.uptime
        from_s = min(from_s, then_s := dating.earliest_s(other))
        if dating.is_dated(one.at):  # whatever its clock has gained, its uptime may have gained too
            lead_s = max(one.its_clock_s - one.at.clock_s, 0)
            by_both_s = min(then_s, other_clock_s) if other_clock_s >= 0 else then_s  # that drone may be fast
            is_sure = was_up_at(by_both_s, one.at.clock_s, up_s - lead_s)
            is_possible |= was_up_at(then_s, one.at.clock_s, up_s)
        if not (dating.is_dated(one.at) and dating.is_dated(other)):
            is_possible |= was_up_at(other_clock_s, one.its_clock_s, up_s)
    if is_sure or is_possible:
        yield Rival(floor(from_s), inf, is_sure, one.eui64)
    if one.kind == "twin":
        yield Rival(0, inf, False, None)


def _ended(rivals: Iterable[Rival], by: Sighting, at_s: float) -> Iterator[Rival]:
    for one in rivals:
        if one.eui64 == by.eui64 and one.until_s == inf > at_s:
            yield one._replace(until_s=ceil(at_s))
            if by.kind != "dismissed":
                yield Rival(floor(at_s) - 1, inf, False, None)
        else:
            yield one


def stretches(rivals: Iterable[Rival], is_sure: bool) -> list[tuple[float, float]]:
    return [one[:2] for one in rivals if one.is_sure == is_sure]
