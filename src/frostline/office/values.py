"""The messages that the office publishes: one for each record, and one for each event (docs/gateway.md).

A record is read by the same code as in an export, so it has the site file's names, corrections and flags. It
is judged alone, as it arrives: what later flights show of its time is only in the archive. Only a database,
which keeps one value for each time, gets it as judged beside the other records of that time.

A *record* is one row of a logger's values, and may take several readings, which are its *parts*. The *site
file* is where the user describes the survey's boreholes and other sensors.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from hashlib import blake2b
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.archive.office_file import Arrival
from frostline.drone.archive.true_times import VISIT_S_MAX
from frostline.errors import Malformed
from frostline.exports.boreholes import is_possible_for
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.probe import is_error_code
from frostline.formats.reading import is_clamped, is_marked_in_doubt, is_marked_urgent
from frostline.formats.survey import HOUR_S
from frostline.office.alarms import Event, describe
from frostline.office.store import Dating
from frostline.sites import records
from frostline.sites.history import Holdings, history_of
from frostline.sites.series import Flag, Series
from frostline.sites.stations import Channel, Site, Station, name_channel

CELSIUS = "°C"
_RECORDS_KEPT = 2_000


class Values(Struct, kw_only=True):
    """The message for one record. Its last three fields are by channel: a depth in metres, or a field."""

    id: str  # the same whenever this record is published again
    survey: str
    station: str  # its name in the site file, or else its mote's name or id
    kind: Literal["borehole", "sensor", "payload"]  # a payload is one that nothing declared can read
    mote: int
    time: str | None  # of the measurement, in UTC. It is None in a rehearsal that has no dates
    time_in_doubt: bool
    hour: float  # the survey hour at which its mote took it
    received: str | None
    urgent: bool
    readings: list[str]  # the ids of the readings that hold it, as in an export
    payload: str | None = None  # in hex, if that is its kind
    values: dict[str, float | None] = {}  # None unless its flag is "good"
    units: dict[str, str] = {}
    flags: dict[str, str] = {}


class Revised(Values, kw_only=True):
    """The values of a record's channels, as an export judges them beside other records of the same time.

    They replace any that a database has for those channels.
    """


class Notice(Struct, kw_only=True):
    """The message for one event."""

    id: str  # the same whenever this event is published again
    survey: str
    kind: str
    alarm: bool
    text: str
    time: str | None
    hour: float
    since: str | None
    motes: list[int]
    names: list[str]  # of those motes, and of the stations on them
    record: Values | None = None  # of an urgent reading


class Reader:
    """Turns readings and events into messages, by one version of the survey's file and the site file."""

    def __init__(self, survey: str, metadata: SurveyMetadata, site: Site | None) -> None:
        self._survey, self._metadata, self._site = survey, metadata, site
        # Two destinations mostly want the same records at about the same time.
        self.values_of = lru_cache(_RECORDS_KEPT)(self._values_of)

    def other_parts(self, one: Arrival) -> int:
        """How many other readings belong to the same record as this one."""
        return int(records.parts_around([one.payload]).sum()) if self._station_of(one) else 0

    def has_its_own_time(self, one: Arrival) -> bool:
        """Whether this reading, which is a whole record, has values and a time of measurement."""
        return any(one.payload[4:8]) and self.values_of((one,)).kind != "payload"

    def completed_by(self, one: Arrival, earlier: Sequence[Arrival]) -> list[Arrival]:
        """All parts of a record, if `one` is the part that completes it, or else [].

        `earlier` must include the record's parts that have already arrived.
        """
        layout = records.layouts_in([one.payload]).item()
        parts = {
            other.payload: other
            for other in earlier
            if records.layouts_in([other.payload]).item() == layout
            and records.is_of_one_record(one.payload, other.payload)
        }
        if one.payload in parts or records.join([*parts, one.payload]).bodies == [None]:
            return []
        return [*parts.values(), one]

    def goes_by_order(self, mote: int) -> bool:
        """Whether the site file picks among the rival values of some station on this mote."""
        deployed = self._site.by_mote.get(mote, ()) if self._site else ()
        return any(one.keep for station, _ in deployed for one in station.corrections)

    def revised(
        self,
        parts: Sequence[Arrival],
        of_its_time: Sequence[Arrival],
        numbers_of: Callable[[int], NDArray[np.int64]],
    ) -> Values:
        """The message for a database, given all of the mote's readings with that time, its `parts` too.

        `numbers_of` returns the serial numbers of all of a mote's readings, which show the rivals' order.
        """
        message = self.values_of(tuple(parts))
        if len(of_its_time) == len(parts) or message.time_in_doubt or message.kind == "payload":
            return message
        revised = msgspec.convert(msgspec.to_builtins(message), Revised)
        if self._site and message.time and (station := self._site.stations.get(message.station)):
            numbers = numbers_of(message.mote) if self.goes_by_order(message.mote) else None
            holdings = self._holdings(_as_readings(of_its_time))._replace(numbers=numbers)
            _, series, *_ = history_of(self._site, station, holdings)
            time_s = datetime.fromisoformat(message.time).timestamp()
            for row in np.flatnonzero(series.times_s == time_s).tolist():
                for channel, value, flag in _cells(series, row):
                    if (name := name_channel(channel)) in revised.flags:
                        _add(revised, name, value, revised.units[name], Flag(flag))
        return revised

    def _holdings(self, readings: Readings) -> Holdings:
        """What `history_of` needs of an archive that has only these readings, which are of one mote."""
        own = readings.mote[0]
        return Holdings(lambda mote: readings if mote == own else Readings(), (), {}, 0, self._metadata)

    def _values_of(self, parts: tuple[Arrival, ...], dating: Dating | None = None) -> Values:
        """The message for a whole record. The last of `parts` is the one that arrived last.

        `dating` is for a record of one part that has no time of its own.
        """
        one, metadata, readings = parts[-1], self._metadata, _as_readings(parts)
        if dating:
            one, bounds_s = one._replace(at_s=dating.at_s), (0, one.came_s + VISIT_S_MAX)
            is_in_doubt = dating.is_in_doubt or dating.at_s > bounds_s[1]
            readings = readings._replace(at_s=[dating.at_s], between_s=[bounds_s if is_in_doubt else None])
        message = Values(
            id=one.reading,
            survey=self._survey,
            station=metadata.geography.name_of(one.mote) or str(one.mote),
            kind="payload",
            mote=one.mote,
            time=iso(metadata.time_of(one.at_s)),
            time_in_doubt=any(readings.between_s) or is_clamped(one.at_s),
            hour=round(one.at_s / HOUR_S, 5),
            received=iso(metadata.time_of(one.came_s)),
            urgent=any(is_marked_urgent(part.reading) for part in parts),
            readings=sorted(readings.reading),
        )
        if not (self._read_by_the_site(message, one, readings) or self._read_as_a_profile(message, readings)):
            message.payload = one.payload.hex()
        return message

    def notice_of(self, event: Event, record: Values | None) -> Notice:
        metadata, stations = self._metadata, self._site.by_mote if self._site else {}
        names = [metadata.geography.name_of(mote) for mote in event.motes]
        names += [station.name for mote in event.motes for station, _ in stations.get(mote, ())]
        return Notice(
            id=_digest(repr((event.kind, event.at_s, event.motes, event.reading)).encode()),
            survey=self._survey,
            kind=event.kind,
            alarm=event.is_alarm,
            text=f"{self._survey}: {describe(event, metadata.geography, metadata.calendar)}",
            time=iso(metadata.time_of(event.at_s)),
            hour=round(event.at_s / HOUR_S, 5),
            since=None if event.since_s is None else iso(metadata.time_of(event.since_s)),
            motes=list(event.motes),
            names=list(dict.fromkeys(filter(None, names))),
            record=record,
        )

    def _station_of(self, one: Arrival) -> Station | None:
        return (
            self._site.station_of(one.mote, records.layouts_in([one.payload]).item()) if self._site else None
        )

    def _read_by_the_site(self, message: Values, one: Arrival, readings: Readings) -> bool:
        if not self._site:
            return False
        own = self._station_of(one)
        holdings = self._holdings(readings)
        for station in [own] if own else {one for one, _ in self._site.by_mote.get(one.mote, ())}:
            _, series, raw, raw_flags, *_ = history_of(self._site, station, holdings)
            if not len(raw.times_s):
                continue
            if len(series.times_s):
                cells = _cells(series, 0)
            else:  # its time is in doubt or outside every deployment, so it has no good value
                cells = zip(station.fields, raw.values[0].tolist(), raw_flags[0].tolist(), strict=True)
            logged = (
                station.fields if raw.deployments[0] < 0 else station.deployments[raw.deployments[0]].channels
            )
            for channel, value, flag in cells:
                if flag == Flag.missing and channel not in logged:  # it is another logger's
                    continue
                unit = CELSIUS if station.kind == "borehole" else station.fields[channel].unit
                _add(message, name_channel(channel), value, unit, Flag(flag))
            message.station, message.kind = station.name, station.kind
            message.time = iso(datetime.fromtimestamp(int(raw.times_s[0]), UTC))
            message.time_in_doubt = bool(raw.in_doubt[0])
            if own:  # a row that is submitted again makes other readings, with the same payloads
                message.id = _digest(b"".join([one.mote.to_bytes(4), *sorted(readings.payload)]))
            return True
        return False

    def _read_as_a_profile(self, message: Values, readings: Readings) -> bool:
        """Fill in the message if these readings are a plain temperature profile at the survey's own depths.

        Return whether they are.
        """
        probe, [reading, *_] = self._metadata.probe, readings.rows()
        names = message.station, str(reading.mote)
        # The site file has not taken it as a station's, so it must not go under that station's name.
        name = next((one for one in names if not (self._site and one in self._site.stations)), None)
        with suppress(Malformed):
            if probe and name:
                profile = probe.unpack(reading.payload)
                if profile.time:
                    message.id = _digest(reading.mote.to_bytes(4) + reading.payload)
                    message.time = iso(profile.time)
                    message.time_in_doubt = not is_possible_for(profile.time, reading, self._metadata)
                for depth_m, value in zip(probe.depths_m, profile.temperatures_c, strict=True):
                    flag = Flag.time_in_doubt if message.time_in_doubt else Flag.good
                    flag = (
                        Flag.missing if value is None else Flag.error_code if is_error_code(value) else flag
                    )
                    _add(message, name_channel(depth_m), value, CELSIUS, flag)
                message.station, message.kind = name, "borehole"
                return True
        return False


def _cells(series: Series, row: int) -> Iterator[tuple[Channel, float, int]]:
    return zip(series.channels, series.values[row].tolist(), series.flags[row].tolist(), strict=True)


def _add(message: Values, channel: str, value: float | None, unit: str, flag: Flag) -> None:
    message.values[channel] = value if flag is Flag.good else None
    message.units[channel], message.flags[channel] = unit, flag.name


def _as_readings(parts: Sequence[Arrival]) -> Readings:
    """The arrivals as the archive would give them.

    A time is in doubt if its source says so, or if it is later than the reading's arrival.
    """
    rows = []
    for one in parts:
        latest_s = one.came_s + VISIT_S_MAX
        is_in_doubt = is_marked_in_doubt(one.reading) or one.at_s > latest_s
        rows.append((*one[:4], "pending", "", False, (0, latest_s) if is_in_doubt else None, 0))
    return Readings._make(map(list, zip(*rows, strict=True)))


def _digest(raw: bytes) -> str:
    return blake2b(raw, digest_size=12).hexdigest()
