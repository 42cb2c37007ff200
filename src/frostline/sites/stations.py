"""What a site file declares, once it has been checked. Times are seconds since 1970.

A *station* is a borehole or another sensor, a *channel* is one of its depths or fields, and a *record* is one
row of its values. A *deployment* is one logger's time on one mote. A station's *revision* is a number that
each record carries, by which a correction can apply only to the records that were submitted before it.

A record's *layout* is a number that binds it to its station's name, its channels, its logger and its revision
(records.py). The last three are its *origin*.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, tzinfo
from difflib import get_close_matches
from functools import cached_property
from itertools import takewhile
from typing import Any, Literal, NamedTuple

from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout, seconds_of
from frostline.formats.survey import HOUR_S
from frostline.sites import records

Channel = Any  # a borehole's depth in metres, or the name of another sensor's field
DEPTH_DECIMALS = 4
UNNAMED = 0  # the revision of rows that went in without a site file, or with 0.5.0 or earlier
# A mote takes only the rows of its own deployment, so this is how a dead mote's rows get to its successor.
BACKDATE = "move its `until` and the next deployment's `from` back to the first row that is lacking"
INTERVAL_UNITS_S = {"d": 24 * int(HOUR_S), "h": int(HOUR_S), "min": 60, "s": 1}


class Field(NamedTuple):
    """What a depth or field measures: its unit, its possible range, and its error codes."""

    unit: str
    least: float = -math.inf
    most: float = math.inf
    error_codes: tuple[float, ...] = ()


@dataclass(frozen=True, eq=False)
class Deployment:
    """One logger on one mote, from one time until just before another."""

    mote: int
    from_s: float
    until_s: float
    every_s: int
    channels: tuple[Channel, ...]  # sorted, as a record has them
    logger: str
    # How its file is read: a channel for each column in turn, or by heading. None if the headings say.
    columns: list[Channel | None] | dict[str, Channel] | None
    zone: tzinfo | None
    dates: str | None
    unit: str | None
    trust_units: bool = False  # that its columns are in their fields' units, where a file leaves a doubt
    time_columns: tuple[str, ...] = ()
    ignored: tuple[str, ...] | None = None  # the columns that are left out, if the site file lists them all
    decimals: int | Literal["any"] | None = None
    formerly: tuple[str, ...] = ()  # its logger's earlier labels. "" stands for a time when it had none
    serial: str | None = None  # its logger's serial number
    has_unnamed_rows: bool = False  # the user says that its mote's rows without a site file are its own

    @property
    def says_how_to_read(self) -> bool:
        return any([self.columns, self.zone, self.dates, self.time_columns, self.unit not in (None, "C")])

    def covers(self, times_s: Any) -> Any:
        return (self.from_s <= times_s) & (times_s < self.until_s)

    def meets(self, other: "Deployment") -> bool:
        return self.from_s < other.until_s and other.from_s < self.until_s

    def may_have_given(self, origin: "Origin") -> bool:
        """Whether a record of this origin is this deployment's, given that it has the right mote and time."""
        return origin.channels == self.channels and origin.logger in (None, self.logger, *self.formerly)


class Origin(NamedTuple):
    """What a record's layout says of it, besides its station's name."""

    channels: tuple[Channel, ...]
    logger: str | None  # the label that its deployment had. None in a record of 0.5.0 or earlier
    revision: int  # that its station had when it was packed


class Change(NamedTuple):
    """What a correction does to one channel."""

    gain: float
    offset: float
    moved_to: Channel


class Correction(NamedTuple):
    """A correction in the site file. It is applied as an archive is read, so no raw value ever changes."""

    name: str
    from_s: float
    until_s: float
    changes: dict[Channel, Change]
    discard: bool
    keep: Literal["first", "last"] | None  # of values in conflict
    trust_times: bool
    up_to_revision: int | None  # it is only for records of this revision and earlier ones
    gives_depths: bool  # so that a depth which it leaves as declared undoes an earlier move
    # In a correction of 0.5.0, these two choose among the records of revision 0 (earlier.py).
    taken_until_s: float = math.inf
    written_s: float | None = None

    def covers(self, times_s: Any) -> Any:
        return (self.from_s <= times_s) & (times_s < self.until_s)


@dataclass(frozen=True, eq=False)
class Station:
    """A borehole or another sensor. Its series goes on when a mote, a logger or a thermistor string is
    replaced.
    """

    kind: Literal["borehole", "sensor"]
    name: str
    formerly: tuple[str, ...]
    place: tuple[float, float] | None  # longitude and latitude
    elevation_m: float | None
    fields: dict[Channel, Field]
    deployments: tuple[Deployment, ...]  # by their beginnings
    corrections: tuple[Correction, ...]

    @property
    def file_name(self) -> str:
        """The station's name with nothing in it that is special to a shell, a file system or a
        spreadsheet.
        """
        return re.sub(r"\W+", "-", self.name).strip("-")

    @property
    def motes(self) -> list[int]:
        return list(dict.fromkeys(one.mote for one in self.deployments))

    @property
    def revision(self) -> int:
        """The revision that newly submitted records get. It is above that of every correction with
        `up_to_revision`.
        """
        return 1 + max((one.up_to_revision or 0 for one in self.corrections), default=0)

    @cached_property
    def origins(self) -> dict[int, Origin]:
        """Every origin that the station's records may have, by layout.

        The next revision is included, since the computer in the field may have a newer site file than this
        one.
        """
        origins = [Origin(one.channels, None, UNNAMED) for one in self.deployments]
        origins += (
            Origin(one.channels, label, revision)
            for one in self.deployments
            for label in (one.logger, *one.formerly)
            for revision in range(1, self.revision + 2)
        )
        names = self.name, *self.formerly
        return {self._layout_of(name, one): one for one in dict.fromkeys(origins) for name in names}

    def layout(self, deployment: Deployment) -> int:
        """The layout of the records that this deployment gives now."""
        others = (one for one in self.deployments if one.logger != deployment.logger)
        origin = Origin(deployment.channels, deployment.logger, self.revision)
        if any(one.mote == deployment.mote and one.may_have_given(origin) for one in others):
            raise UserError(
                f"mote {deployment.mote} has several loggers in {self.name}; give each deployment a `logger`"
                " label that no other has had"
            )
        return self._layout_of(self.name, origin)

    def _layout_of(self, name: str, origin: Origin) -> int:
        words = [
            f"{one:.{DEPTH_DECIMALS}f}" if self.kind == "borehole" else f"{one} {self.fields[one].unit}"
            for one in origin.channels
        ]
        if origin.logger is not None:
            words += "", origin.logger, str(origin.revision)
        return records.layout_of(name, words)

    def lengths(self, deployment: Deployment) -> list[int]:
        lengths = records.profile_lengths if self.kind == "borehole" else records.field_lengths
        return lengths(len(deployment.channels))

    def body_of(self, deployment: Deployment, values: Mapping[Channel, float | None]) -> bytes:
        given = (values.get(channel) for channel in deployment.channels)
        pack = records.pack_profile if self.kind == "borehole" else records.pack_fields
        return pack([None if one is None or math.isnan(one) else float(one) for one in given])

    def pack(self, values: Mapping[Channel, float | None], time: datetime) -> list[bytes]:
        """The payloads of one record, all of which go to its mote. `values` are by depth or by field."""
        time_s = seconds_of(time)
        for one in self.deployments:
            if one.covers(time_s) and values.keys() <= set(one.channels):
                return records.split(self.layout(one), time, self.body_of(one, values))
        raise UserError(
            f"{self.name} has no deployment with {list(values)} at {time}; add one to the site file"
        )


class About(NamedTuple):
    """What a data centre wants to know of the site. Each is empty if it is not declared."""

    name: str
    summary: str
    institution: str
    contact: str
    email: str
    url: str
    licence: str
    acknowledgement: str
    contributors: str
    program: str
    references: str


class Traffic(NamedTuple):
    """The load of readings that the site's loggers give their motes at the busiest time."""

    readings_per_hour: float
    payload_bytes: int  # their mean, without trailing zeros
    busiest_mote_per_hour: float
    motes: int


@dataclass(frozen=True, eq=False)
class Site:
    """The checked contents of a site file: its stations, and what a data centre wants to know of them."""

    about: About
    stations: dict[str, Station]  # by name

    def __getitem__(self, name: str) -> Station:
        if name not in self.stations:
            likely = get_close_matches(str(name), self.stations, 1, 0)[0]
            raise UserError(f"the site file has no borehole or sensor {name!r:.70}; did you mean {likely}?")
        return self.stations[name]

    @cached_property
    def by_layout(self) -> dict[int, Station]:
        return {layout: station for station in self.stations.values() for layout in station.origins}

    def station_of(self, mote: int, layout: int) -> Station | None:
        """The station whose records have this layout, or None.

        The stations on `mote` are tried first, since two stations' layouts may be equal by chance.
        """
        own = (station for station, _ in self.by_mote.get(mote, []) if layout in station.origins)
        return next(own, self.by_layout.get(layout))

    @cached_property
    def by_mote(self) -> dict[int, list[tuple[Station, Deployment]]]:
        found: dict[int, list[tuple[Station, Deployment]]] = {}
        for station in self.stations.values():
            for one in station.deployments:
                found.setdefault(one.mote, []).append((station, one))
        return found

    @cached_property
    def probes(self) -> dict[int, ProbeLayout]:
        """The packings of plain profiles that these strings' files would get if submitted with no site file.

        That applies in a survey that declares no depths. The keys are as `layouts_in` gives them.
        """
        boreholes, found = (one for one in self.stations.values() if one.kind == "borehole"), {}
        for depths_m in {one.channels for station in boreholes for one in station.deployments}:
            with suppress(ValueError):  # or it cannot be
                probe = ProbeLayout(depths_m)
                found[records.layouts_in([probe.pack([None] * len(depths_m))]).item()] = probe
        return found

    def places_of(self, motes: int) -> list[tuple[float, float]]:
        """The place of each of the first `motes` motes, from its first station with one.

        Empty unless all have one.
        """
        placed = ([one.place for one, _ in self.by_mote.get(mote, []) if one.place] for mote in range(motes))
        places = [its_own[0] for its_own in takewhile(bool, placed)]
        return places if len(places) == motes else []

    def as_motes(self, names: Iterable[int | str], known: Container[int] | None = None) -> list[int | str]:
        """`names`, with each station's name replaced by the ids of its motes, or of those that
        are `known`.
        """
        motes: list[int | str] = []
        for name in names:
            station = self.stations.get(name) if isinstance(name, str) else None
            motes += [one for one in station.motes if known is None or one in known] if station else [name]
        return motes

    def describe(self) -> str:
        return name_stations(self.stations.values())

    def lacking_for_data_centres(self) -> list[str]:
        """The keys that the site file lacks and that ACDD, a convention for data centres'
        metadata, asks for.
        """
        optional = "summary", "contributors", "program", "references"
        lacking = [key for key, text in self.about._asdict().items() if not text and key not in optional]
        boreholes = [one for one in self.stations.values() if one.kind == "borehole"]
        lacking += ["longitude", "latitude"] * any(not one.place for one in boreholes)
        lacking += ["elevation_m"] * any(one.elevation_m is None for one in boreholes)
        return [f"`{key}`" for key in lacking]

    def corrections_of(self, mote: int, time_s: float, taken_s: float) -> list[Correction]:
        """The corrections for a row without a site file, measured at `time_s` and taken by the mote at
        `taken_s`.
        """
        return [
            one
            for station, deployment in self.by_mote.get(mote, [])
            for one in station.corrections
            if deployment.covers(time_s) and one.covers(time_s) and taken_s < one.taken_until_s
        ]

    def traffic(self) -> Traffic:
        changes = []
        for station in self.stations.values():
            for one in station.deployments:
                lengths, rate = station.lengths(one), HOUR_S / one.every_s
                for at_s, sign in (one.from_s, 1), (one.until_s, -1):
                    changes.append((at_s, sign * rate * len(lengths), sign * rate * sum(lengths), one.mote))
        by_mote: dict[int, float] = defaultdict(float)
        readings = volume = most_readings = most_volume = busiest = 0.0
        for _, more_readings, more_volume, mote in sorted(changes):
            readings, volume = readings + more_readings, volume + more_volume
            by_mote[mote] += more_readings
            most_readings, most_volume = max(most_readings, readings), max(most_volume, volume)
            busiest = max(busiest, by_mote[mote])
        mean_bytes = math.ceil(round(most_volume / most_readings, 6))
        return Traffic(round(most_readings, 6), mean_bytes, round(busiest, 6), max(by_mote) + 1)


def name_stations(stations: Iterable[Station]) -> str:
    counts = Counter(one.kind for one in stations)
    return " and ".join(f"{count:,} {kind}{'s' * (count > 1)}" for kind, count in counts.items()) or "nothing"


def name_interval(every_s: int) -> str:
    return next(f"{every_s // size}{unit}" for unit, size in INTERVAL_UNITS_S.items() if every_s % size == 0)


def name_channel(channel: Channel) -> str:
    return channel if isinstance(channel, str) else f"{channel:.10g}"
