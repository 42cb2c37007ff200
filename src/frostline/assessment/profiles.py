"""One mote's readings, and the temperatures in them if the payload is declared.

A *profile* is one set of a probe's temperatures, by depth. A *stamp* is the time that a mote signed into a
reading.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from itertools import compress, islice, repeat
from math import inf
from operator import itemgetter
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from frostline.assessment.states import Fate, Whereabouts, state_of
from frostline.drone.archive import Readings
from frostline.drone.archive.sources import Account
from frostline.drone.decode import Recovered
from frostline.drone.numbered import Span
from frostline.errors import Malformed
from frostline.exports.boreholes import Flag, measurements_of, merge_by_depth
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import Profiles, plain_profiles
from frostline.formats.probe import ProbeLayout, Profile, own_time_s
from frostline.formats.reading import is_clamped
from frostline.formats.survey import HOUR_S
from frostline.sites.proven import Logger, lost_records
from frostline.sites.records import layouts_in

if TYPE_CHECKING:
    from frostline.audit.record import LedgerRow

_EVEN_STEPS = 1.32  # the longest of a run of steps to its shortest: jitter, but not four slots to three
_BREAK_STEPS = 1.75  # of the usual step: less than one missed profile, and more than a sensor's jitter
_INTERVAL_STEPS = 4  # so many long steps in a row are a new interval, and fewer are missed profiles
_LEAD_MAX_S = 24 * HOUR_S  # of a sensor's time on its mote's stamp. It allows for a logger in any zone
_DRIFT_MAX_S = HOUR_S  # of a stamp past the flight that fetched it
LISTED_MAX = 4  # of a mote's latest readings


class ShownReading(NamedTuple):
    """A reading as the views show it. If it is not home, it is shown as the testbed's sensor offered it."""

    mote: int
    at: float
    state: str
    fate: Fate
    payload: bytes
    profile: Profile | None  # if the payload was packed for the declared depths. It has no error code
    time: datetime | None  # the sensor's own, or else the mote's stamp if hour 0 is known
    is_postdated: bool  # its time is well after its mote or the drone took it, so some clock is wrong
    is_ahead: bool = False  # its mote's stamp is, of the flight that fetched it
    between_s: Span | None = None  # if its mote's time is in doubt, the earliest and latest that it can be
    flags: Sequence[Flag] = ()

    @property
    def is_home(self) -> bool:
        return self.fate is Fate.HOME

    @property
    def is_in_doubt(self) -> bool:
        return self.between_s is not None

    def on_axis(self, is_dated: bool) -> float:
        """The reading's time on a chart's axis: milliseconds since 1970 if `is_dated`, or else the survey
        hour.
        """
        return 1_000 * self.time.timestamp() if is_dated and self.time else self.at

    @property
    def is_undated(self) -> bool:
        """Whether neither the sensor nor the mote gave a possible time, so that the reading is in
        no series.
        """
        if any(one.flag == "impossible_time" for one in self.flags):
            return True
        return not (self.profile and self.profile.time) and (self.is_in_doubt or is_clamped(self.at * HOUR_S))

    @property
    def text(self) -> str:
        """The payload: temperatures, or else text, or else hex."""
        if self.profile:
            cells = ("–" if value is None else f"{value:g}" for value in self.profile.temperatures_c)
            return f"{', '.join(cells)} °C"
        with suppress(UnicodeDecodeError):
            if (text := self.payload.rstrip(b"\0").decode()) and text.isprintable():
                return text
        return self.payload.hex()


class MoteReadings(NamedTuple):
    """All the readings of one mote. Years of plain profiles are only charted, and need no object each."""

    singled_out: Sequence[ShownReading] = ()  # the latest, and all of which there is anything to say
    plain: Profiles | None = None  # the others, which are home
    lost_s: Sequence[Span] = ()  # rows were lost between each two times. Hour 0 is at 0 if it has no date

    @property
    def home(self) -> int:
        return sum(one.is_home for one in self.singled_out) + (len(self.plain.times_s) if self.plain else 0)


def mote_readings(
    archived: Readings,
    offered: Sequence[tuple["LedgerRow", Fate]],
    metadata: SurveyMetadata,
    landings_s: Mapping[int, float],
    account: Account | None = None,
) -> MoteReadings:
    plain, lost_s = None, _lost_s(archived, account and account.with_the_latest(), metadata)
    if metadata.probe and metadata.start and not offered:
        times_s, values_c, places, _ = plain_profiles(archived, metadata, metadata.probe)
        ats_s = np.array(archived.at_s)[places]
        by_s = np.fromiter(map(landings_s.get, archived.flight, repeat(inf)), float)[places]
        is_sound = (ats_s <= by_s) & (times_s < metadata.start.timestamp() + ats_s + _LEAD_MAX_S)
        is_sound &= ~np.array(archived.are_in_doubt(), bool)[places]
        rows = np.flatnonzero(is_sound)[:-LISTED_MAX]
        plain = Profiles(times_s[rows], values_c[rows], places[rows], {})
        archived = archived.at(np.delete(np.arange(len(archived.at_s)), plain.readings).tolist())
    fetched_s = {
        one: landings_s.get(by, inf) for one, by in zip(archived.reading, archived.flight, strict=True)
    }
    flags = flags_of(archived.rows(), metadata)
    return MoteReadings(shown_readings(archived.rows(), offered, metadata, fetched_s, flags), plain, lost_s)


def _lost_s(archived: Readings, account: Account | None, metadata: SurveyMetadata) -> list[Span]:
    """The intervals in which a mote's series may lack profiles, found from gaps in its readings' serial
    numbers.
    """
    if not (account and (account.holes or account.refusals) and (probe := metadata.probe)):
        return []
    are_profiles = _are_profiles(archived.payload, probe)
    logger = Logger.of(archived, metadata.start.timestamp() if metadata.start else 0, are_profiles)
    return [(one.after_s, one.before_s) for one in lost_records(account, archived, logger)]


def shown_readings(
    archived: Iterable[Recovered],
    offered: Iterable[tuple["LedgerRow", Fate]],
    metadata: SurveyMetadata,
    fetched_s: Mapping[str, float],
    flags: Iterable[Flag] = (),
) -> list[ShownReading]:
    """The archived and the offered readings, each once, in order.

    Where both have a reading, it gets the archive's payload and the ledger's state, which is the newer.
    """
    shown = {
        one.reading: _show(
            one.mote, one.at_s, one.state, Fate.HOME, one.payload, metadata, fetched_s[one.reading]
        )._replace(between_s=one.between_s)
        for one in archived
    }
    for flag in flags:
        shown[flag.reading] = shown[flag.reading]._replace(flags=[*shown[flag.reading].flags, flag])
    away = []
    for row, fate in offered:
        if row.reading in shown:
            shown[row.reading] = shown[row.reading]._replace(state=state_of(row))
        elif fate.whereabouts != "home":
            away.append(_show(row.mote, row.at * HOUR_S, state_of(row), fate, row.payload, metadata, inf))
    return _in_order([*shown.values(), *away])


def flags_of(archived: Iterable[Recovered], metadata: SurveyMetadata) -> list[Flag]:
    """The flags on one mote's readings, as in an export.

    In a survey without dates, only a sensor gives a time.
    """
    if metadata.probe is None:
        return []
    if metadata.start is None:
        archived = (one for one in archived if own_time_s(one.payload))
    found = measurements_of(archived, metadata, metadata.probe, Counter())
    return [flag for one in found for flag in one.flags]


def _merged(readings: Iterable[ShownReading]) -> tuple[float | None, ...]:
    """The temperatures of readings that have the same time, merged by depth as in an export."""
    in_turn = sorted(readings, key=lambda one: (one.is_in_doubt, one.at))
    return merge_by_depth(one.profile.temperatures_c for one in in_turn if one.profile)


def latest_of(readings: Sequence[ShownReading]) -> ShownReading:
    """One mote's profile that was measured last, or its last reading if it has no profile.

    A profile with a wrong year would be the latest for good, so postdated profiles count only if all are
    postdated.
    """
    if not (measured := [one for one in readings if one.profile and not one.is_undated]):
        return readings[-1]
    measured = _in_order([one for one in measured if not one.is_postdated] or measured)
    last = measured[-1]
    if not (last.time and last.profile):
        return last
    its_own = [one for one in measured if one.time == last.time]
    return its_own[0]._replace(profile=last.profile._replace(temperatures_c=_merged(its_own)))


def may_be_latest(
    readings: Sequence[Recovered], metadata: SurveyMetadata, fetched_s: Mapping[str, float]
) -> list[Recovered]:
    """Pick the few of one mote's readings that could be its latest, in order of the mote's times for them.

    `latest_of` gives the same answer from these as from all. An archive may hold years of readings, which are
    too many to unpack at each look.
    """
    probe = metadata.probe
    profiles = (
        list(compress(readings, _are_profiles([one.payload for one in readings], probe))) if probe else []
    )
    timed = sorted(
        (one for one in profiles if own_time_s(one.payload)), key=lambda one: -own_time_s(one.payload)
    )
    stamped = (one for one in profiles if not own_time_s(one.payload) and not is_clamped(one.at_s))
    untimed = sorted((one for one in stamped if not one.is_in_doubt), key=lambda one: -one.at_s)
    kept = set(readings[-1:])
    for every in timed, untimed:
        plausible = (
            one for one in every if not _is_postdated(one.payload, one.at_s, metadata, fetched_s[one.reading])
        )
        kept.update(every[:1], islice(plausible, 1))
    times_s = {own_time_s(one.payload) for one in kept} - {0}  # other loggers' depths of the same time
    stamps_s = {one.at_s for one in kept if not own_time_s(one.payload)}
    return [one for one in readings if own_time_s(one.payload) in times_s or one.at_s in stamps_s]


def _are_profiles(payloads: Sequence[bytes], probe: ProbeLayout) -> NDArray[np.bool_]:
    return np.asarray(layouts_in(payloads) == layouts_in([probe.pack([None] * len(probe.depths_m))]))


def _in_order(readings: list[ShownReading]) -> list[ShownReading]:
    """Sort the readings by their times of measurement, or by the times that their motes gave if some have no
    date.
    """
    if all(one.time for one in readings):
        return sorted(readings, key=lambda one: (one.time, one.at))
    return sorted(readings, key=lambda one: (one.at, one.time.timestamp() if one.time else 0))


def is_ahead(at_s: float, fetched_s: float) -> bool:
    """Whether a mote's clock was ahead: it dated a reading `at_s`, well after a flight fetched it at
    `fetched_s`.
    """
    return at_s > fetched_s + _DRIFT_MAX_S


def _is_postdated(payload: bytes, at_s: float, metadata: SurveyMetadata, fetched_s: float) -> bool:
    if not (own_s := own_time_s(payload)):
        return is_ahead(at_s, fetched_s)
    by_s = fetched_s if is_clamped(at_s) else min(at_s, fetched_s)
    taken = None if by_s == inf else metadata.time_of(by_s)
    return taken is not None and own_s > taken.timestamp() + _LEAD_MAX_S


def _profile_in(payload: bytes, metadata: SurveyMetadata) -> Profile | None:
    with suppress(Malformed):
        if metadata.probe:
            profile = metadata.probe.unpack(payload)
            return profile._replace(temperatures_c=profile.measured_c)
    return None


def _show(
    mote: int,
    at_s: float,
    state: str,
    fate: Fate,
    payload: bytes,
    metadata: SurveyMetadata,
    fetched_s: float,
) -> ShownReading:
    profile = _profile_in(payload, metadata)
    time = (profile and profile.time) or metadata.time_of(at_s)
    is_postdated = bool(profile) and _is_postdated(payload, at_s, metadata, fetched_s)
    ahead = is_ahead(at_s, fetched_s)
    return ShownReading(mote, at_s / HOUR_S, state, fate, payload, profile, time, is_postdated, ahead)


class Series(NamedTuple):
    """Profiles in order of time. A profile of None breaks the series, so that no chart bridges a gap."""

    is_dated: bool  # times are then milliseconds since 1970, and otherwise survey hours
    times: list[float]
    profiles: list[Sequence[float | None] | None]

    def of_depths(self, places: Sequence[int]) -> "Series":
        return self._replace(profiles=[one and [one[place] for place in places] for one in self.profiles])

    def by_depth(self) -> list[list[float | None]]:
        """A row for each of the probe's sensors, with a cell for each time."""
        nothing = [None] * len(next(filter(None, self.profiles), ()))
        profiles = [profile or nothing for profile in self.profiles]
        return [list(map(itemgetter(depth), profiles)) for depth in range(len(nothing))]


def series_of(readings: MoteReadings, where: Whereabouts = "home") -> Series:
    """Build the chart's series from those of the mote's profiles whose whereabouts are `where`, such as home.

    The other profiles leave holes in it. Profiles with equal times are merged by depth.
    """
    measured = [one for one in readings.singled_out if one.profile and not one.is_undated]
    is_dated = all(one.time for one in measured)
    chosen = defaultdict(list)
    for one in measured:
        if one.fate.whereabouts == where:
            chosen[one.on_axis(is_dated)].append(one)
    by_time: dict[float, Sequence[float | None] | None] = {}
    if chosen:
        by_time |= dict.fromkeys(one.on_axis(is_dated) for one in measured)
        by_time |= {time: _merged(its_own) for time, its_own in chosen.items()}
    if readings.plain and where == "home":
        times_s, values_c, *_ = readings.plain
        cells = values_c.astype(object)
        cells[np.isnan(values_c)] = None
        profiles = zip(*cells.T.tolist(), strict=True)
        by_time.update(zip((1_000 * times_s).tolist(), profiles, strict=True))
    times = sorted(by_time)
    by_time |= dict.fromkeys(_breaks_in(times))
    scale = 1_000 if is_dated else 1 / HOUR_S
    lost = [(scale * after_s, scale * before_s) for after_s, before_s in readings.lost_s]
    by_time |= dict.fromkeys(_breaks_at(lost, by_time))
    times = sorted(by_time)
    return Series(is_dated, times, list(map(by_time.get, times)))


def _breaks_at(lost: Sequence[Span], by_time: Mapping[float, object]) -> list[float]:
    """The times at which to break a chart's line, so that it crosses none of the `lost` intervals."""
    times = np.array(sorted(by_time) if lost else [])
    middles = (times[:-1] + times[1:]) / 2
    steps = (step for ends in lost for step in range(*middles.searchsorted(ends)))
    return [float(middles[step]) for step in steps if by_time[times[step]] and by_time[times[step + 1]]]


def _breaks_in(times: Sequence[float]) -> Iterator[float]:
    """Yield the times at which a chart's line must break: both ends of each gap in these `times`.

    With two breaks, the coloured cells beside a gap do not stretch into it.
    """
    if not len(steps := np.diff(times)):
        return
    runs = sliding_window_view(steps, min(_INTERVAL_STEPS, len(steps)))
    shortest = runs.min(axis=1)
    if len(even := np.flatnonzero(runs.max(axis=1) <= _EVEN_STEPS * shortest)):  # only those show an interval
        after = even.searchsorted(np.arange(len(runs)))
        beside = shortest[even.take([after - 1, after], mode="clip")]
        shortest = np.minimum(shortest, beside.max(axis=0))
    # A logger may be set to another interval, so each run of steps that has this one may vouch for it.
    usual = shortest.take(np.arange(1 - _INTERVAL_STEPS, 1)[:, None] + np.arange(len(steps)), mode="clip")
    for number in np.flatnonzero(steps > _BREAK_STEPS * usual.max(axis=0)).tolist():
        yield times[number] + float(usual[0, number])
        yield times[number + 1] - float(usual[-1, number])
