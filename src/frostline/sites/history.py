"""All that has come home of a station, from its motes' readings."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Archive
from frostline.drone.decode import Recovered
from frostline.drone.exports.boreholes import is_possible_for
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.drone.sources import Account, accounts_of
from frostline.errors import Malformed
from frostline.formats.probe import Profile
from frostline.formats.reading import is_clamped
from frostline.sites import records
from frostline.sites.gaps import Arrival, Gap, between_deployments, gaps_in
from frostline.sites.series import Flag, Raw, Series, has_a_slot, series_of
from frostline.sites.stations import Deployment, Site, Station

_PLAINLY_POSSIBLE_S = 86_400  # between a sensor's time and its mote's. Most records need no closer look


class Holdings(NamedTuple):
    """What is needed of an archive."""

    readings_of: Callable[[int], Iterable[Recovered]]
    motes: Collection[int]  # that have any
    accounts: Mapping[int, Account]
    flown_s: float  # the last take-off
    metadata: SurveyMetadata

    @classmethod
    def of(cls, archive: Archive, metadata: SurveyMetadata) -> "Holdings":
        flown_s = max((flight.at_s for flight in archive.flights()), default=0)
        return cls(
            archive.readings_of, sorted(archive.reading_counts()), accounts_of(archive), flown_s, metadata
        )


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
        return f"{said} fit nothing in the site file; if a name, depth, field or unit was edited, put it back"


class _Found(NamedTuple):
    """A record, whole or not."""

    time_s: int
    deployment: int  # as in `Raw`
    is_in_doubt: bool
    first: Recovered
    last: Recovered


class _Placed(NamedTuple):
    """A profile at the survey's own depths."""

    deployment: Deployment
    time_s: int
    is_in_doubt: bool
    values: dict[float, float]


def history_of(site: Site, station: Station, holdings: Holdings) -> History:
    layouts = {layout: one for one in station.deployments for layout in station.layouts(one)}
    by_layout: dict[int | None, list[Recovered]] = defaultdict(list)
    for mote in station.motes:
        for reading in holdings.readings_of(mote):
            layout = records.layout_in(reading.payload)
            by_layout[layout if layout in layouts else None].append(reading)
    whole, values = _survey_profiles(site, station, by_layout[None], holdings.metadata)
    start_s = holdings.metadata.start.timestamp() if holdings.metadata.start else np.nan
    blocks, in_part = [values], []
    for layout, deployment in layouts.items():
        readings, bodies = sorted(by_layout[layout], key=_as_taken), []
        alike = [
            (place, one)
            for place, one in enumerate(station.deployments)
            if one.channels == deployment.channels
        ]
        for time_s, body, places in records.join(one.payload for one in readings):
            first, last = readings[places[0]], readings[places[-1]]
            place = next((place for place, one in alike if one.from_s <= time_s < one.until_s), -1)
            is_possible = abs(time_s - start_s - first.at_s) < _PLAINLY_POSSIBLE_S or is_possible_for(
                datetime.fromtimestamp(time_s, UTC), first, holdings.metadata
            )
            found = _Found(time_s, place, not is_possible, first, last)
            if body is None:
                in_part.append(found)
            else:
                whole.append(found)
                bodies.append(body)
        unpack = records.unpack_profiles if station.kind == "borehole" else records.unpack_fields
        blocks.append(np.full((len(bodies), len(station.fields)), np.nan))
        columns = list(map(list(station.fields).index, deployment.channels))
        blocks[-1][:, columns] = unpack(bodies, len(columns))
    order = sorted(range(len(whole)), key=lambda row: _as_taken(whole[row].first))
    whole = [whole[row] for row in order]
    table = np.array(
        [(one.time_s, one.first.mote, one.deployment, one.is_in_doubt) for one in whole], np.int64
    )
    times_s, motes, deployments, in_doubt = table.reshape(-1, 4).T
    taken_s = np.array([one.last.at_s for one in whole]) + start_s
    raw = Raw(times_s, motes, deployments, in_doubt.astype(bool), taken_s, np.concatenate(blocks)[order])
    series, flags = series_of(station, raw)
    arrivals = defaultdict(list)
    have_values, have_slots = (flags == Flag.good).any(axis=1).tolist(), has_a_slot(raw, flags).tolist()
    for one, has_value, has_slot in zip(whole, have_values, have_slots, strict=True):
        if has_slot:
            arrivals[one.deployment].append(
                Arrival(one.time_s, "" if has_value else "flagged", one.first, one.last)
            )
    for one in in_part:
        if not one.is_in_doubt:
            arrivals[one.deployment].append(Arrival(one.time_s, "incomplete", one.first, one.last))
    return History(station, series, raw, flags, _gaps(station, arrivals, holdings))


def _as_taken(reading: Recovered) -> tuple[float, str]:
    """Within a tick, a boot's ids go by their numbers."""
    return reading.at_s, reading.reading


def _gaps(station: Station, arrivals: Mapping[int, list[Arrival]], holdings: Holdings) -> list[Gap]:
    flown = holdings.metadata.time_of(holdings.flown_s)
    latest_s = max(
        (one.time_s for place, some in arrivals.items() if place >= 0 for one in some), default=-inf
    )
    due_s = flown.timestamp() if flown else latest_s
    gaps = list(between_deployments(station, due_s))
    for place, one in enumerate(station.deployments):
        gaps += gaps_in(
            one, arrivals.get(place, []), holdings.accounts.get(one.mote), holdings.flown_s, due_s
        )
    return sorted(gaps, key=lambda gap: gap[:2])


def _survey_profiles(
    site: Site, station: Station, readings: Iterable[Recovered], metadata: SurveyMetadata
) -> tuple[list[_Found], NDArray[np.float64]]:
    """Those that were packed for the survey's own depths, as before it had a site file."""
    found, rows = [], []
    for reading in readings:
        placed = _as_a_survey_profile(site, reading, metadata)
        if placed and placed.deployment in station.deployments:
            place = station.deployments.index(placed.deployment)
            found.append(_Found(placed.time_s, place, placed.is_in_doubt, reading, reading))
            rows.append([placed.values.get(depth) for depth in station.fields])
    return found, np.array(rows, float).reshape(-1, len(station.fields))


def _as_a_survey_profile(site: Site, reading: Recovered, metadata: SurveyMetadata) -> _Placed | None:
    """It names no borehole, so it counts only where just one deployment has its mote, time and depths."""
    if not (metadata.probe and (profile := _profile_in(reading, metadata))):
        return None
    if not (time := profile.time or metadata.time_of(reading.at_s)):
        return None
    pairs = zip(metadata.probe.depths_m, profile.temperatures_c, strict=True)
    values, time_s = {depth: value for depth, value in pairs if value is not None}, int(time.timestamp())
    deployed = site.by_mote[reading.mote]
    fits = [one for _, one in deployed if one.covers(time_s) and values.keys() <= set(one.channels)]
    if profile.time:
        is_in_doubt = not is_possible_for(time, reading, metadata)
    else:
        is_in_doubt = reading.is_in_doubt or is_clamped(reading.at_s)
    return _Placed(fits[0], time_s, is_in_doubt, values) if len(fits) == 1 else None


def _profile_in(reading: Recovered, metadata: SurveyMetadata) -> Profile | None:
    with suppress(Malformed):
        return metadata.probe.unpack(reading.payload) if metadata.probe else None
    return None


def unread_in(site: Site, holdings: Holdings) -> Iterator[Unread]:
    """A mote that the site file does not name may have a series of its own, at the survey's depths."""
    for mote in holdings.motes:
        counts: Counter[Station | None] = Counter()
        as_a_profile = partial(_as_a_survey_profile, site) if mote in site.by_mote else _profile_in
        for reading in holdings.readings_of(mote):
            owner = site.by_layout.get(records.layout_in(reading.payload))
            if owner or not as_a_profile(reading, holdings.metadata):
                counts[owner] += 1
        for owner, count in counts.items():
            if not owner or mote not in owner.motes:
                yield Unread(mote, count, owner.name if owner else "")
