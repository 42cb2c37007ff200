"""All that has come home of a *station*, which is a borehole or another sensor, from its motes' readings.

A *record* is one row of its values, and a *deployment* is one logger's time on one mote. A record's *origin*
is the logger and the revision of the site file that it names. A *flag* says why a value is not in the series.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import cache, partial, reduce
from itertools import compress
from operator import iadd
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, Readings
from frostline.drone.archive.sources import Account, accounts_of
from frostline.drone.decode import Recovered
from frostline.errors import Malformed
from frostline.exports.boreholes import is_possible_for
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import PLAINLY_POSSIBLE_S
from frostline.formats.probe import ProbeLayout, Profile
from frostline.formats.reading import is_clamped
from frostline.sites import records
from frostline.sites.doubts import doubts_of_origins
from frostline.sites.earlier import NO_VISITS, Visits, doubts_of_earlier_rows, taken_by_s
from frostline.sites.gaps import (
    ARRIVAL,
    FAULTS,
    Causes,
    Gap,
    between_deployments,
    gaps_in,
    part_of,
    with_proven_losses,
)
from frostline.sites.order import order_of
from frostline.sites.raw import SEVERAL_RUNS, Raw
from frostline.sites.series import Flag, Series, doubts_of_codes, has_a_slot, has_a_value, series_of
from frostline.sites.silences import silences_in
from frostline.sites.stations import UNNAMED, Deployment, Origin, Site, Station


class Holdings(NamedTuple):
    """What the stations' histories need of an archive: its readings, its accounts of the motes, and its
    visits.
    """

    columns_of: Callable[[int], Readings]
    motes: Collection[int]  # that have any
    accounts: Mapping[int, Account]
    flown_s: float  # the last take-off
    metadata: SurveyMetadata
    layouts: dict[int, NDArray[np.uint32]] | None = None  # of each reading, by mote that has been read
    visits: Visits = NO_VISITS
    numbers: NDArray[np.int64] | None = (
        None  # of all the readings of one mote, if `columns_of` gives only some
    )

    @classmethod
    def of(cls, archive: Archive, metadata: SurveyMetadata) -> "Holdings":
        flown_s = max((flight.at_s for flight in archive.flights()), default=0)
        return cls(
            archive.columns_of,
            sorted(archive.reading_counts()),
            accounts_of(archive),
            flown_s,
            metadata,
            {},
            Visits.of(archive),
        )

    def layouts_of(self, mote: int, readings: Readings | None = None) -> NDArray[np.uint32]:
        known = {} if self.layouts is None else self.layouts
        if mote not in known:
            known[mote] = records.layouts_in((readings or self.columns_of(mote)).payload)
        return known[mote]


class History(NamedTuple):
    """One station's corrected series, its raw records with their flags, and its gaps."""

    station: Station
    series: Series
    raw: Raw
    raw_flags: NDArray[np.int8]
    gaps: list[Gap]
    silences: Callable[[], Sequence[Gap]] = list  # as in silences.py. Only the means need them

    def between(self, from_s: float, until_s: float) -> "History":
        """The part of the history between two of the sensor's times. Gaps are cut to it, and counted anew."""
        times_s, channels, values, raw, flags = self.series
        rows, given = ((from_s <= one) & (one < until_s) for one in (times_s, self.raw.times_s))
        parts = (part_of(gap, from_s, until_s, _every_s(self.station, gap), times_s) for gap in self.gaps)
        return History(
            self.station,
            Series(times_s[rows], channels, values[rows], raw[rows], flags[rows]),
            Raw._make(one[given] for one in self.raw),
            self.raw_flags[given],
            [part for part in parts if part],
            self.silences,
        )

    def flag_counts(self) -> dict[str, int]:
        """How many raw values each flag keeps out of the series."""
        counts = np.bincount(self.raw_flags.ravel(), minlength=len(Flag))
        return {flag.name: int(counts[flag]) for flag in Flag if flag > Flag.missing and counts[flag]}


def _every_s(station: Station, gap: Gap) -> float:
    """The declared interval in a gap. Between two deployments it is that of the one which ended."""
    its_own = (one for one in station.deployments if (one.mote, one.logger) == gap[4:])
    found = [one for one in its_own if one.from_s <= gap.from_s < one.until_s]
    found += (one for one in station.deployments if one.until_s == gap.from_s)
    return (found or station.deployments)[0].every_s


class Unread(NamedTuple):
    """Readings of one mote that are in no series."""

    mote: int
    readings: int
    station: str  # that they were packed for, if the site file still has that layout

    def __str__(self) -> str:
        said = f"UNREAD: {self.readings:,} readings of mote {self.mote}"
        if self.station:
            return f"{said} are of {self.station}, which has no deployment on that mote; put that back"
        return (
            f"{said} fit nothing in the site file; if a name, `logger` label, depth, field or unit was"
            " edited, or a correction was removed, put it back. If they went in without --site, submit them"
            " with it, or add `unnamed_rows = true` to their deployment"
        )


class _Placed(NamedTuple):
    """A profile at the survey's own depths, with the deployment that it belongs to."""

    deployment: Deployment
    time_s: int
    is_in_doubt: bool
    values: dict[float, float]


_Found = tuple[NDArray[Any], NDArray[np.float64]]  # of `ARRIVAL`, and the values of those that are whole


def history_of(site: Site, station: Station, holdings: Holdings) -> History:
    """Work out a station's history from its motes' readings.

    Every step is on columns, since a station may have a million readings.
    """
    each = [holdings.columns_of(mote) for mote in station.motes]
    readings = _readings_of(each)
    ats_s, by_s = np.array(readings.at_s, float), taken_by_s(readings, holdings.visits)
    found = np.concatenate(list(map(holdings.layouts_of, station.motes, each)))
    layouts: dict[Origin, list[int]] = {}  # one for each name that the station has had
    revisions = np.full(len(found), UNNAMED)
    for layout in np.intersect1d(found, list(station.origins)).tolist():
        layouts.setdefault(origin := station.origins[layout], []).append(layout)
        revisions[found == layout] = origin.revision
    order = order_of(readings, revisions, by_s, holdings.numbers)
    others = np.flatnonzero(~np.isin(found, list(station.origins)))
    others = others if holdings.metadata.probe else others[np.isin(found[others], list(site.probes))]
    disowned = [mote for mote in station.motes if _is_anothers(site, mote, holdings)]
    others = others[~np.isin(np.array(readings.mote, int)[others], disowned)] if disowned else others
    blocks = [_survey_profiles(site, station, readings, found, others, holdings)]
    for origin, its_layouts in layouts.items():
        places = np.flatnonzero(np.isin(found, its_layouts))
        in_turn = ats_s if origin.revision == UNNAMED else order.turns
        places = places[np.argsort(in_turn[places], kind="stable")]
        blocks.append(_records(station, origin, readings, places, holdings.metadata))
    arrivals, values = map(np.concatenate, zip(*blocks, strict=True))
    whole = np.flatnonzero(arrivals["fault"] == 0)
    by_turn = np.argsort(order.turns[arrivals["first"][whole]])
    whole, values = whole[by_turn], values[by_turn]
    times_s, deployments, in_doubt, firsts, lasts = (
        arrivals[key][whole] for key in ("time_s", "deployment", "in_doubt", "first", "last")
    )
    raw = Raw(
        times_s,
        np.array(readings.mote, int)[firsts],
        deployments,
        revisions[firsts],
        in_doubt,
        taken_s=ats_s[lasts] + _start_s(holdings.metadata),
        taken_by_s=by_s[lasts] + _start_s(holdings.metadata),
        last_turns=np.argsort(np.argsort(order.turns[lasts])),
        numbers=order.numbers[np.stack([firsts, lasts], axis=1)],
        runs=np.where(order.runs[firsts] == order.runs[lasts], order.runs[firsts], SEVERAL_RUNS),
        values=values,
    )
    series, flags = series_of(station, raw)
    arrivals["fault"][whole[(flags != Flag.good).all(axis=1)]] = FAULTS.index("flagged")
    have_slots = ~arrivals["in_doubt"] & (arrivals["deployment"] >= 0)
    have_slots[whole] = has_a_slot(raw, flags)
    gaps = _gaps(site, station, arrivals[have_slots], readings, holdings)
    set_aside_s = np.unique(times_s[~have_slots[whole] & (deployments >= 0)])
    gaps, slotted = [_with_flagged(gap, set_aside_s) for gap in gaps], arrivals[have_slots]
    return History(station, series, raw, flags, gaps, cache(partial(_silences, station, slotted, holdings)))


def _silences(station: Station, arrivals: NDArray[Any], holdings: Holdings) -> list[Gap]:
    readings, found = _readings_of(map(holdings.columns_of, station.motes)), list[Gap]()
    for place, one in enumerate(station.deployments):
        its_own, account = arrivals[arrivals["deployment"] == place], holdings.accounts.get(one.mote)
        found += silences_in(one, its_own, readings, account, _start_s(holdings.metadata))
    return found


def _readings_of(each: Iterable[Readings]) -> Readings:
    return Readings._make(reduce(iadd, parts, []) for parts in zip(*each, strict=True))


def doubts_of(history: History, holdings: Holdings) -> Iterator[str]:
    """Yield warnings about a station's records that an edit of the site file could settle."""
    station, raw, start_s = history.station, history.raw, _start_s(holdings.metadata)
    yield from doubts_of_codes(station, raw)
    yield from doubts_of_earlier_rows(station, raw, has_a_value(history.raw_flags), holdings.visits, start_s)
    yield from doubts_of_origins(station, raw, history.raw_flags, history.series)


def _with_flagged(gap: Gap, set_aside_s: NDArray[np.int64]) -> Gap:
    """The gap, with the cause `flagged` if records of its time did come home, but were withdrawn or are in
    doubt.
    """
    first, end = set_aside_s.searchsorted([gap.from_s, gap.until_s])
    if first == end or "flagged" in gap.cause:
        return gap
    is_all = end - first >= gap.records and gap.cause == "not_offered_then"
    return gap._replace(cause="flagged" if is_all else f"{gap.cause} flagged")


def _records(
    station: Station,
    origin: Origin,
    readings: Readings,
    places: NDArray[np.intp],
    metadata: SurveyMetadata,
) -> _Found:
    """The records and their values in the readings at `places`, which all have this origin."""
    times_s, bodies, firsts, lasts = records.join([readings.payload[place] for place in places.tolist()])
    found = np.zeros(len(times_s), ARRIVAL)
    found["time_s"], found["first"], found["last"], found["deployment"] = (
        times_s,
        places[firsts],
        places[lasts],
        -1,
    )
    found["fault"][[body is None for body in bodies]] = FAULTS.index("incomplete")
    motes = np.array(readings.mote, int)[np.stack([found["first"], found["last"]])]
    for place, one in enumerate(station.deployments):
        if one.may_have_given(origin):
            found["deployment"][one.covers(times_s) & (motes == one.mote).any(axis=0)] = place
    leads_s = times_s - _start_s(metadata) - np.array(readings.at_s)[found["first"]]
    for row in np.flatnonzero(~(np.abs(leads_s) < PLAINLY_POSSIBLE_S)):
        time, first = datetime.fromtimestamp(times_s[row], UTC), _reading_at(readings, places[firsts[row]])
        found["in_doubt"][row] = not is_possible_for(time, first, metadata)
    whole = [body for body in bodies if body is not None]
    unpack = records.unpack_profiles if station.kind == "borehole" else records.unpack_fields
    values = np.full((len(whole), len(station.fields)), np.nan)
    values[:, list(map(list(station.fields).index, origin.channels))] = unpack(whole, len(origin.channels))
    return found, values


def _start_s(metadata: SurveyMetadata) -> float:
    return metadata.start.timestamp() if metadata.start else np.nan


def _reading_at(readings: Readings, place: int) -> Recovered:
    return Recovered._make(getattr(readings, field)[place] for field in Recovered._fields)


def _gaps(
    site: Site, station: Station, arrivals: NDArray[Any], readings: Readings, holdings: Holdings
) -> list[Gap]:
    flown = holdings.metadata.time_of(holdings.flown_s)
    newest_s = arrivals["time_s"].max(initial=0)
    flown_s = flown.timestamp() if flown else newest_s
    gaps = list(between_deployments(station, max(flown_s, newest_s)))
    for place, one in enumerate(station.deployments):
        account, start_s = holdings.accounts.get(one.mote), _start_s(holdings.metadata)
        account = account and account.with_the_latest()
        # All of a deployment is due once a later record has come, as it does through a gateway.
        due_s = one.until_s if flown_s < one.until_s <= newest_s else flown_s
        causes = Causes(account, readings, holdings.flown_s + (due_s - flown_s), start_s)
        found = list(gaps_in(one, arrivals[arrivals["deployment"] == place], causes, due_s))
        if account and (account.holes or account.refusals):
            its_own, probe = holdings.columns_of(one.mote), holdings.metadata.probe
            found = with_proven_losses(found, site, station, one, account, its_own, probe, start_s, due_s)
        gaps += found
        if one.from_s == -np.inf and len(arrivals) and place not in arrivals["deployment"]:
            first_s = int(min(arrivals["time_s"].min(), one.until_s))  # of its station's other loggers
            gaps.append(Gap(first_s, first_s, 0, causes.between(None, None, first_s), one.mote, one.logger))
    return sorted(gaps, key=lambda gap: gap[:2])


def _survey_profiles(
    site: Site,
    station: Station,
    readings: Readings,
    layouts: NDArray[np.uint32],
    places: NDArray[np.intp],
    holdings: Holdings,
) -> _Found:
    """The station's profiles that were packed with no site file, for the survey's depths or their file's."""
    found, rows = [], []
    for place in places.tolist():
        placed = _as_a_survey_profile(site, readings, place, int(layouts[place]), holdings)
        if placed and placed.deployment in station.deployments:
            deployment = station.deployments.index(placed.deployment)
            found.append((placed.time_s, deployment, placed.is_in_doubt, 0, place, place))
            rows.append([placed.values.get(depth) for depth in station.fields])
    return np.array(found, ARRIVAL), np.array(rows, float).reshape(-1, len(station.fields))


def _is_anothers(site: Site, mote: int, holdings: Holdings) -> bool:
    """Whether the mote's records or its name belong to a borehole that the site file does not put on that
    mote.

    The file may then have the wrong mote, so the mote's profiles that name no borehole are not given to any.
    """
    owners = [site.station_of(mote, layout) for layout in np.unique(holdings.layouts_of(mote)).tolist()]
    owners.append(site.stations.get(holdings.metadata.geography.name_of(mote) or ""))
    return any(one and one.kind == "borehole" and mote not in one.motes for one in owners)


def _as_a_survey_profile(
    site: Site, readings: Readings, place: int, layout: int, holdings: Holdings
) -> _Placed | None:
    """A reading that was packed with no site file, as a profile of the one deployment that it fits, or None.

    Such a row names no borehole, so it joins a deployment only if that has `unnamed_rows`. A row that a
    flight of 0.5.0 or earlier brought home needs no such key, since those releases asked for none. Either
    way, just one deployment may have its mote, time and depths.
    """
    reading, metadata = _reading_at(readings, place), holdings.metadata
    probe = site.probes.get(layout, metadata.probe)
    if not (probe and (profile := _profile_in(reading, probe))):
        return None
    if not (time := profile.time or metadata.time_of(reading.at_s)):
        return None
    pairs = zip(probe.depths_m, profile.temperatures_c, strict=True)
    values, time_s = {depth: value for depth, value in pairs if value is not None}, int(time.timestamp())
    deployed = (one for station, one in site.by_mote[reading.mote] if station.kind == "borehole")
    depths_m = set(values if probe == metadata.probe else probe.depths_m)
    fits = [one for one in deployed if one.covers(time_s) and depths_m <= set(one.channels)]
    if ordered := [one for one in fits if one.has_unnamed_rows]:
        fits = ordered
    elif readings.flight[place] not in holdings.visits.earlier_flights:
        return None
    elif probe != metadata.probe and any(one.says_how_to_read for one in fits):
        return None  # the command was not told
    if profile.time:
        is_in_doubt = not is_possible_for(time, reading, metadata)
    else:
        is_in_doubt = reading.is_in_doubt or is_clamped(reading.at_s)
    return _Placed(fits[0], time_s, is_in_doubt, values) if len(fits) == 1 else None


def _profile_in(reading: Recovered, probe: ProbeLayout | None) -> Profile | None:
    with suppress(Malformed):
        return probe.unpack(reading.payload) if probe else None
    return None


def unread_in(site: Site, holdings: Holdings) -> Iterator[Unread]:
    """Yield counts of the readings that are in no series.

    A mote that the site file does not name may have a series of its own, at the survey's depths.
    """
    for mote in holdings.motes:
        layouts, metadata = holdings.layouts_of(mote).tolist(), holdings.metadata
        owners = list(map({one: site.station_of(mote, one) for one in set(layouts)}.get, layouts))
        counts = Counter(owners)
        is_open = mote in site.by_mote and _is_anothers(site, mote, holdings)
        if counts[None] and not is_open and (metadata.probe or not site.probes.keys().isdisjoint(layouts)):
            readings = holdings.columns_of(mote)
            for place, layout in compress(enumerate(layouts), (owner is None for owner in owners)):
                if mote in site.by_mote:
                    counts[None] -= bool(_as_a_survey_profile(site, readings, place, layout, holdings))
                else:
                    counts[None] -= bool(_profile_in(_reading_at(readings, place), metadata.probe))
        for owner, count in counts.items():
            if count and (not owner or mote not in owner.motes):
                yield Unread(mote, count, owner.name if owner else "")
