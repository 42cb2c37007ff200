"""All that has come home of a station, from its motes' readings."""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from functools import reduce
from itertools import compress
from operator import iadd
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive, Readings
from frostline.drone.decode import Recovered
from frostline.drone.sources import Account, accounts_of
from frostline.errors import Malformed
from frostline.exports.boreholes import is_possible_for
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.profiles import PLAINLY_POSSIBLE_S
from frostline.formats.probe import ProbeLayout, Profile
from frostline.formats.reading import is_clamped
from frostline.sites import records
from frostline.sites.gaps import ARRIVAL, FAULTS, Causes, Gap, between_deployments, gaps_in
from frostline.sites.series import (
    Flag,
    Raw,
    Series,
    are_crowded,
    doubts_of_codes,
    has_a_slot,
    series_of,
    sides_in,
)
from frostline.sites.stations import Channel, Deployment, Site, Station
from frostline.sites.turns import NO_VISITS, Visits, taken_by_s, turns_of


class Holdings(NamedTuple):
    """What is needed of an archive."""

    columns_of: Callable[[int], Readings]
    motes: Collection[int]  # that have any
    accounts: Mapping[int, Account]
    flown_s: float  # the last take-off
    metadata: SurveyMetadata
    layouts: dict[int, NDArray[np.uint32]] | None = None  # of each reading, by mote that has been read
    visits: Visits = NO_VISITS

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
    """One station's."""

    station: Station
    series: Series
    raw: Raw
    raw_flags: NDArray[np.int8]
    gaps: list[Gap]

    def between(self, from_s: float, until_s: float) -> "History":
        """By the sensor's time. A gap that reaches into it stays as long as it is."""
        times_s, channels, values, raw, flags = self.series
        rows, given = ((from_s <= one) & (one < until_s) for one in (times_s, self.raw.times_s))
        return History(
            self.station,
            Series(times_s[rows], channels, values[rows], raw[rows], flags[rows]),
            Raw._make(one[given] for one in self.raw),
            self.raw_flags[given],
            [gap for gap in self.gaps if gap.from_s < until_s and from_s < gap.until_s],
        )

    def flag_counts(self) -> dict[str, int]:
        """Of raw values that are not in the series."""
        counts = np.bincount(self.raw_flags.ravel(), minlength=len(Flag))
        return {flag.name: int(counts[flag]) for flag in Flag if flag > Flag.missing and counts[flag]}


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
            f"{said} fit nothing in the site file; if a name, depth, field or unit was edited, put it back."
            " If they went in without --site, submit them with it"
        )


class _Placed(NamedTuple):
    """A profile at the survey's own depths."""

    deployment: Deployment
    time_s: int
    is_in_doubt: bool
    values: dict[float, float]


_Found = tuple[NDArray[Any], NDArray[np.float64]]  # of `ARRIVAL`, and the values of those that are whole


def history_of(site: Site, station: Station, holdings: Holdings) -> History:
    """Every step is on columns, since a station may have a million readings."""
    each = [holdings.columns_of(mote) for mote in station.motes]
    readings = Readings._make(reduce(iadd, parts, []) for parts in zip(*each, strict=True))
    ats_s, by_s = np.array(readings.at_s, float), taken_by_s(readings, holdings.visits)
    found = np.concatenate(list(map(holdings.layouts_of, station.motes, each)))
    layouts = {layout: one for one in station.deployments for layout in station.layouts(one)}
    others = np.flatnonzero(~np.isin(found, list(layouts)))
    others = others if holdings.metadata.probe else others[np.isin(found[others], list(site.probes))]
    disowned = [mote for mote in station.motes if _is_anothers(site, mote, holdings)]
    others = others[~np.isin(np.array(readings.mote, int)[others], disowned)] if disowned else others
    blocks = [_survey_profiles(site, station, readings, found, others, holdings.metadata)]
    for channels in dict.fromkeys(one.channels for one in station.deployments):  # under any of its names
        places = np.flatnonzero(
            np.isin(found, [its for its, one in layouts.items() if one.channels == channels])
        )
        places = places[np.argsort(ats_s[places], kind="stable")]
        blocks.append(_records(station, channels, readings, places, holdings.metadata))
    arrivals, values = map(np.concatenate, zip(*blocks, strict=True))
    whole = np.flatnonzero(arrivals["fault"] == 0)
    every_turn = turns_of(readings, by_s)
    order = np.argsort(every_turn[arrivals["first"][whole]])
    whole, values = whole[order], values[order]
    times_s, deployments, in_doubt, firsts, lasts = (
        arrivals[key][whole] for key in ("time_s", "deployment", "in_doubt", "first", "last")
    )
    turns = np.argsort(np.argsort(every_turn[lasts]))
    taken_s, latest_s = (one[lasts] + _start_s(holdings.metadata) for one in (ats_s, by_s))
    raw = Raw(
        times_s, np.array(readings.mote, int)[firsts], deployments, in_doubt, taken_s, latest_s, turns, values
    )
    series, flags = series_of(station, raw)
    arrivals["fault"][whole[(flags != Flag.good).all(axis=1)]] = FAULTS.index("flagged")
    have_slots = ~arrivals["in_doubt"] & (arrivals["deployment"] >= 0)
    have_slots[whole] = has_a_slot(raw, flags)
    gaps = _gaps(station, arrivals[have_slots], readings, holdings)
    set_aside_s = np.unique(times_s[~have_slots[whole] & (deployments >= 0)])
    return History(station, series, raw, flags, [_with_flagged(gap, set_aside_s) for gap in gaps])


def doubts_of(history: History, holdings: Holdings) -> Iterator[str]:
    """What the site file has yet to settle."""
    station, raw, start_s = history.station, history.raw, _start_s(holdings.metadata)
    yield from doubts_of_codes(station, raw)
    if len(crowded_s := raw.times_s[are_crowded(station, raw, history.raw_flags)]):
        first, last = (datetime.fromtimestamp(one, UTC) for one in (crowded_s.min(), crowded_s.max()))
        yield (
            f"{station.name}: {len(crowded_s):,} records from {first:%FT%TZ} to {last:%FT%TZ} are closer than"
            " `every` allows. Some may be of another logger, so all are conflicts; mend `every`, or"
            " `discard` the wrong file's rows there by `taken_until`"
        )
    for one in station.corrections:
        if (until_s := one.taken_until_s) == np.inf:
            continue
        until = f"the `taken_until` of {one.name!r}"
        if count := int(sides_in(raw, one).is_open.sum()):
            mend = "add `written`, the true time at which you read it off a clock"
            yield (
                f"{station.name}: a clock went back, so {count:,} records may be from before or after"
                f" {until}, and are withdrawn; {mend if one.written_s is None else 'submit them --again'}"
            )
            continue
        for mote in station.motes if one.written_s is None else ():
            rows = (raw.motes == mote) & (one.from_s <= raw.times_s) & (raw.times_s < one.until_s)
            for since_s, found_s, lead_s in holdings.visits.jumps.get(mote, ()):
                meant_s = until_s + abs(lead_s)  # a visit may correct a slow clock's stamps
                are_spared = rows & (until_s <= raw.taken_s) & (raw.taken_s < meant_s)
                if since_s + min(lead_s, 0) < until_s - start_s < found_s + lead_s and are_spared.any():
                    yield (
                        f"{station.name}: mote {mote}'s clock may have been {abs(lead_s):,} s out at {until}."
                        f" If that misses rows, make it {datetime.fromtimestamp(meant_s, UTC):%FT%TZ}."
                        " Either way add `written`, the true time at which you made the correction"
                    )


def _with_flagged(gap: Gap, set_aside_s: NDArray[np.int64]) -> Gap:
    """Records that are withdrawn or in doubt have no slot, but they were offered."""
    first, end = set_aside_s.searchsorted([gap.from_s, gap.until_s])
    if first == end or "flagged" in gap.cause:
        return gap
    is_all = end - first >= gap.records and gap.cause == "not_offered_then"
    return gap._replace(cause="flagged" if is_all else f"{gap.cause} flagged")


def _records(
    station: Station,
    channels: tuple[Channel, ...],
    readings: Readings,
    places: NDArray[np.intp],
    metadata: SurveyMetadata,
) -> _Found:
    """From the readings at these places, which have these channels."""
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
        if one.channels == channels:  # and on its mote: an earlier one may run on, out of the ground
            found["deployment"][one.covers(times_s) & (motes == one.mote).any(axis=0)] = place
    leads_s = times_s - _start_s(metadata) - np.array(readings.at_s)[found["first"]]
    for row in np.flatnonzero(~(np.abs(leads_s) < PLAINLY_POSSIBLE_S)):
        time, first = datetime.fromtimestamp(times_s[row], UTC), _reading_at(readings, places[firsts[row]])
        found["in_doubt"][row] = not is_possible_for(time, first, metadata)
    whole = [body for body in bodies if body is not None]
    unpack = records.unpack_profiles if station.kind == "borehole" else records.unpack_fields
    values = np.full((len(whole), len(station.fields)), np.nan)
    values[:, list(map(list(station.fields).index, channels))] = unpack(whole, len(channels))
    return found, values


def _start_s(metadata: SurveyMetadata) -> float:
    return metadata.start.timestamp() if metadata.start else np.nan


def _reading_at(readings: Readings, place: int) -> Recovered:
    return Recovered._make(getattr(readings, field)[place] for field in Recovered._fields)


def _gaps(station: Station, arrivals: NDArray[Any], readings: Readings, holdings: Holdings) -> list[Gap]:
    flown = holdings.metadata.time_of(holdings.flown_s)
    due_s = flown.timestamp() if flown else arrivals["time_s"].max(initial=0)
    gaps = list(between_deployments(station, due_s))
    for place, one in enumerate(station.deployments):
        causes = Causes(
            holdings.accounts.get(one.mote), readings, holdings.flown_s, _start_s(holdings.metadata)
        )
        gaps += gaps_in(one, arrivals[arrivals["deployment"] == place], causes, due_s)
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
    metadata: SurveyMetadata,
) -> _Found:
    """Those that were packed with no site file: for the survey's depths, or else for their file's."""
    found, rows = [], []
    for place in places.tolist():
        placed = _as_a_survey_profile(site, _reading_at(readings, place), int(layouts[place]), metadata)
        if placed and placed.deployment in station.deployments:
            deployment = station.deployments.index(placed.deployment)
            found.append((placed.time_s, deployment, placed.is_in_doubt, 0, place, place))
            rows.append([placed.values.get(depth) for depth in station.fields])
    return np.array(found, ARRIVAL), np.array(rows, float).reshape(-1, len(station.fields))


def _is_anothers(site: Site, mote: int, holdings: Holdings) -> bool:
    """Whether its records or its name in the survey are of a borehole that the site file denies it.

    Then the file may have the wrong mote, and cannot say whose its profiles at the survey's depths are.
    """
    owners = [site.by_layout.get(layout) for layout in np.unique(holdings.layouts_of(mote)).tolist()]
    owners.append(site.stations.get(holdings.metadata.geography.name_of(mote) or ""))
    return any(one and one.kind == "borehole" and mote not in one.motes for one in owners)


def _as_a_survey_profile(
    site: Site, reading: Recovered, layout: int, metadata: SurveyMetadata
) -> _Placed | None:
    """It names no borehole, so it counts only where just one deployment has its mote, time and depths."""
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
    if probe != metadata.probe and any(one.says_how_to_read for one in fits):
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
    """A mote that the site file does not name may have a series of its own, at the survey's depths."""
    for mote in holdings.motes:
        layouts, metadata = holdings.layouts_of(mote).tolist(), holdings.metadata
        owners = list(map(site.by_layout.get, layouts))
        counts = Counter(owners)
        is_open = mote in site.by_mote and _is_anothers(site, mote, holdings)
        if counts[None] and not is_open and (metadata.probe or not site.probes.keys().isdisjoint(layouts)):
            rows = zip(holdings.columns_of(mote).rows(), layouts, strict=True)
            for one, layout in compress(rows, (owner is None for owner in owners)):
                if mote in site.by_mote:
                    counts[None] -= bool(_as_a_survey_profile(site, one, layout, metadata))
                else:
                    counts[None] -= bool(_profile_in(one, metadata.probe))
        for owner, count in counts.items():
            if count and (not owner or mote not in owner.motes):
                yield Unread(mote, count, owner.name if owner else "")
