"""One mote's temperatures as arrays, for exports and tables of millions of them.

`measurements_of` has the rules for merging and flagging readings. Most readings need none of those, and are
unpacked here all at once.
"""

from collections.abc import Sequence
from datetime import UTC, datetime
from functools import cache
from typing import NamedTuple
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.exports.boreholes import Borehole, Flag, LeftOut, Measurement, by_depth, measurements_of
from frostline.exports.metadata import SurveyMetadata
from frostline.formats import probe as layout
from frostline.formats.probe import MEASURED_C_MAX, ProbeLayout, is_possible
from frostline.formats.reading import LAST_TICK, TICK_S
from frostline.formats.survey import PAYLOAD_BYTES

PLAINLY_POSSIBLE_S = 86_400  # between a sensor's time and its mote's. Most records need no closer look


class Profiles(NamedTuple):
    """One mote's temperature profiles as arrays, with a row for each time, in order."""

    times_s: NDArray[np.float64]  # since 1970
    values_c: NDArray[np.float64]  # by depth, and NaN for none
    readings: NDArray[np.intp]  # the place among the mote's of the first that brought it
    unusual: dict[int, Measurement]  # by row: those that are flagged, in doubt, or of several readings

    @property
    def flags(self) -> list[Flag]:
        return [flag for one in self.unusual.values() for flag in one.flags]

    @property
    def are_in_doubt(self) -> NDArray[np.bool_]:
        are_so = np.zeros(len(self.times_s), bool)
        are_so[list(self.unusual)] = [one.is_in_doubt for one in self.unusual.values()]
        return are_so

    @property
    def bounds_s(self) -> NDArray[np.float64]:
        """Each row's earliest and latest true time in survey seconds, where its mote's time is in doubt.

        They are NaN for any other row, and the latest is infinite if no dated flight has yet followed.
        """
        bounds_s = np.full((len(self.times_s), 2), np.nan)
        for row, one in self.unusual.items():
            bounds_s[row] = one.between_s or np.nan
        return bounds_s

    def unix_bounds_s(self, metadata: SurveyMetadata) -> NDArray[np.float64]:
        """`bounds_s` in whole seconds since 1970, rounded outwards, with NaN for any bound that
        is not known.
        """
        bounds_s = self.bounds_s + (metadata.start.timestamp() if metadata.start else np.nan)
        bounds_s[np.isinf(bounds_s)] = np.nan
        return np.column_stack([np.floor(bounds_s[:, 0]), np.ceil(bounds_s[:, 1])])

    def flag_codes(self, depths_m: Sequence[float], names: Sequence[str]) -> NDArray[np.int8]:
        """The index in `names` of each row's and depth's flag. Index 0 stands for no flag."""
        codes = np.zeros(self.values_c.shape, np.int8)
        for row, one in self.unusual.items():
            has_values = ~np.isnan(self.values_c[row])
            codes[row] = [
                names.index(name) if name else 0 for name in by_depth(one.flags, depths_m, has_values)
            ]
        return codes

    def between(self, from_s: float, until_s: float) -> "Profiles":
        first, stop = map(int, np.searchsorted(self.times_s, [from_s, until_s]))
        unusual = {row - first: one for row, one in self.unusual.items() if first <= row < stop}
        return Profiles(
            self.times_s[first:stop], self.values_c[first:stop], self.readings[first:stop], unusual
        )

    def as_borehole(
        self,
        name: str,
        place: tuple[float, float] | None,
        depths_m: tuple[float, ...],
        metadata: SurveyMetadata,
    ) -> Borehole:
        times = [datetime.fromtimestamp(time_s, UTC) for time_s in self.times_s.tolist()]
        values_c = self.values_c.astype(object)
        values_c[np.isnan(self.values_c)] = None
        series = dict(zip(times, map(tuple, values_c.tolist()), strict=True))
        in_doubt = [one.time for one in self.unusual.values() if one.is_in_doubt]
        return Borehole(
            name, place, depths_m, series, in_doubt, self.flags, self.unix_bounds_s(metadata).tolist()
        )


def profiles_of(
    readings: Readings, metadata: SurveyMetadata, probe: ProbeLayout, left_out: LeftOut
) -> Profiles:
    plain = plain_profiles(readings, metadata, probe)
    if len(plain.readings) == len(readings.at_s):
        return plain
    others = np.delete(np.arange(len(readings.at_s)), plain.readings).tolist()
    count = len(others)
    others = [place for place in others if probe.has_packed(readings.payload[place : place + 1])]
    if len(others) < count:  # a site file's records, which it would be slow to sort and to unpack in vain
        left_out["other_payloads"] += count - len(others)
    found = measurements_of(readings.at(others).rows(), metadata, probe, left_out)
    places = {readings.reading[place]: place for place in others}
    times_s = np.append([one.time.timestamp() for one in found], plain.times_s)
    values_c = np.array([one.temperatures_c for one in found], float).reshape(-1, len(probe.depths_m))
    firsts = np.array([places[one.reading.reading] for one in found], np.intp)
    order = np.argsort(times_s, kind="stable")
    rows = zip(np.flatnonzero(order < len(found)).tolist(), found, strict=True)
    return Profiles(
        times_s[order],
        np.concatenate([values_c, plain.values_c])[order],
        np.append(firsts, plain.readings)[order],
        {row: one for row, one in rows if one.flags or one.is_in_doubt or one.merged},
    )


def plain_profiles(readings: Readings, metadata: SurveyMetadata, probe: ProbeLayout) -> Profiles:
    """The profiles of those readings that are alone at their times, and have nothing to flag or to doubt."""
    if not metadata.start or set(map(len, readings.payload)) != {PAYLOAD_BYTES}:
        return Profiles(np.empty(0), np.empty((0, len(probe.depths_m))), np.empty(0, np.intp), {})
    raw = np.frombuffer(b"".join(readings.payload), np.uint8).reshape(-1, PAYLOAD_BYTES)
    checks, own_s = raw[:, : layout.VALUES_START].view(">u4").T
    ats_s = np.array(readings.at_s)
    taken_s = ats_s + metadata.start.timestamp()
    times_s = np.where(own_s, own_s, taken_s)
    cells = raw[:, layout.VALUES_START :][:, : layout.VALUE_BYTES * len(probe.depths_m)]
    high, middle, low = np.moveaxis(cells.reshape(len(raw), -1, layout.VALUE_BYTES), 2, 0)
    steps = high.astype(np.int8).astype(np.int32) << 16 | middle.astype(np.int32) << 8 | low
    values_c = np.where(steps == layout.MISSING, np.nan, steps / layout.STEPS_PER_DEGREE)
    is_plain = checks == crcs_of(raw[:, layout.CHECK_BYTES :], probe.seed())
    is_plain &= (ats_s >= TICK_S) & (ats_s < LAST_TICK * TICK_S)
    is_plain[np.flatnonzero(np.abs(values_c) > MEASURED_C_MAX) // len(probe.depths_m)] = False
    if any(in_doubt := readings.are_in_doubt()):
        is_plain[in_doubt] &= own_s[in_doubt] > 0  # a sensor's own time stands, unless it is impossible
        taken_s[in_doubt] = np.maximum(taken_s[in_doubt], datetime.now(UTC).timestamp())
    leads_s = times_s - taken_s
    if not all(
        is_possible(_time(times_s[row]), _time(taken_s[row])) for row in (leads_s.argmin(), leads_s.argmax())
    ):
        for row in np.flatnonzero(np.abs(leads_s) > PLAINLY_POSSIBLE_S):
            is_plain[row] &= is_possible(_time(times_s[row]), _time(taken_s[row]))
    order = np.argsort(times_s, kind="stable")
    shared = np.flatnonzero(np.diff(times_s[order]) == 0)
    is_plain[order[shared]] = is_plain[order[shared + 1]] = False
    order = order[is_plain[order]]
    return Profiles(times_s[order], values_c.take(order, axis=0), order, {})


def crcs_of(bodies: NDArray[np.uint8], seed: int = 0) -> NDArray[np.uint32]:
    """The CRC-32 of each row of `bodies`, computed for all rows at once.

    A CRC is linear, so it is the CRC of a row of zeros, with a looked-up change for each byte's value and
    place.
    """
    crcs = np.full(len(bodies), crc32(bytes(bodies.shape[1]), seed), np.uint32)
    for place in np.flatnonzero(bodies.max(axis=0, initial=0)).tolist():
        crcs ^= _crc_changes(bodies.shape[1] - place).take(bodies[:, place])
    return crcs


@cache
def _crc_changes(from_the_end: int) -> NDArray[np.uint32]:
    crcs = np.array([crc32(byte.to_bytes(from_the_end, "little")) for byte in range(256)], np.uint32)
    return crcs ^ crcs[:1]


def _time(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)
