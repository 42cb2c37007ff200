"""All that has come home of a station, from its motes' readings."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime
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
from frostline.sites.series import Flag, Raw, Series, series_of
from frostline.sites.stations import Site, Station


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


def history_of(site: Site, station: Station, holdings: Holdings) -> History:
    layouts = {layout: one for one in station.deployments for layout in station.layouts(one)}
    by_layout: dict[int | None, list[Recovered]] = defaultdict(list)
    for mote in station.motes:
        for reading in holdings.readings_of(mote):
            layout = records.layout_in(reading.payload)
            by_layout[layout if layout in layouts else None].append(reading)
    whole, values = _survey_profiles(site, station, by_layout[None], holdings.metadata)
    blocks, partial = [values], []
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
            is_possible = is_possible_for(datetime.fromtimestamp(time_s, UTC), first, holdings.metadata)
            found = _Found(time_s, place, not is_possible, first, last)
            if body is None:
                partial.append(found)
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
    raw = Raw(times_s, motes, deployments, in_doubt.astype(bool), np.concatenate(blocks)[order])
    series, flags = series_of(station, raw)
    arrivals = defaultdict(list)
    for one, has_value in zip(whole, (flags == Flag.good).any(axis=1).tolist(), strict=True):
        if has_value or not one.is_in_doubt:
            arrivals[one.deployment].append(
                Arrival(one.time_s, "" if has_value else "flagged", one.first, one.last)
            )
    for one in partial:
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
    """Those that were packed for the survey's own depths, as before it had a site file.

    They name no borehole, so each counts only where just one deployment has its mote, time and depths.
    """
    found, rows = [], []
    deployed = (
        [one for other in site.stations.values() for one in other.deployments] if metadata.probe else []
    )
    motes = station.motes
    deployed = [one for one in deployed if one.mote in motes]
    for reading in readings:
        if not (metadata.probe and (profile := _profile_in(reading, metadata))):
            continue
        if not (time := profile.time or metadata.time_of(reading.at_s)):
            continue
        pairs = zip(metadata.probe.depths_m, profile.temperatures_c, strict=True)
        values, time_s = {depth: value for depth, value in pairs if value is not None}, int(time.timestamp())
        fits = [
            one
            for one in deployed
            if one.mote == reading.mote and one.covers(time_s) and values.keys() <= set(one.channels)
        ]
        if len(fits) == 1 and fits[0] in station.deployments:
            if profile.time:
                is_in_doubt = not is_possible_for(time, reading, metadata)
            else:
                is_in_doubt = reading.is_in_doubt or is_clamped(reading.at_s)
            found.append(_Found(time_s, station.deployments.index(fits[0]), is_in_doubt, reading, reading))
            rows.append([values.get(depth) for depth in station.fields])
    return found, np.array(rows, float).reshape(-1, len(station.fields))


def _profile_in(reading: Recovered, metadata: SurveyMetadata) -> Profile | None:
    with suppress(Malformed):
        return metadata.probe.unpack(reading.payload) if metadata.probe else None
    return None


def unread_in(site: Site, holdings: Holdings) -> Iterator[Unread]:
    """Profiles at the survey's own depths are in their mote's series, so they never count."""
    owners = {
        layout: station
        for station in site.stations.values()
        for one in station.deployments
        for layout in station.layouts(one)
    }
    for mote in holdings.motes:
        counts: Counter[Station | None] = Counter()
        for reading in holdings.readings_of(mote):
            owner = owners.get(records.layout_in(reading.payload))
            if owner or not _profile_in(reading, holdings.metadata):
                counts[owner] += 1
        for owner, count in counts.items():
            if not owner or mote not in owner.motes:
                yield Unread(mote, count, owner.name if owner else "")
