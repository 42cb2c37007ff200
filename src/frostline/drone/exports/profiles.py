"""One mote's temperatures as arrays, for exports and tables of millions of them.

`measurements_of` has the rules. Most motes need none of those, and their payloads are unpacked all at once.
"""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.drone.archive import Readings
from frostline.drone.exports.boreholes import Borehole, Flag, LeftOut, Measurement, measurements_of
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.formats import probe as layout
from frostline.formats.probe import MEASURED_C_MAX, ProbeLayout, is_possible
from frostline.formats.reading import is_clamped
from frostline.formats.survey import PAYLOAD_BYTES


class Profiles(NamedTuple):
    """A row for each time, in order."""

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

    def flag_codes(self, depths_m: Sequence[float], names: Sequence[str]) -> NDArray[np.int8]:
        """By row and depth: the place of its flag in `names`, whose first stands for none."""
        codes = np.zeros(self.values_c.shape, np.int8)
        for row, one in self.unusual.items():
            for flag in one.flags:
                depths = slice(None) if flag.depth_m is None else depths_m.index(flag.depth_m)
                codes[row, depths] = names.index(flag.flag)
        return codes

    def between(self, from_s: float, until_s: float) -> "Profiles":
        first, stop = map(int, np.searchsorted(self.times_s, [from_s, until_s]))
        unusual = {row - first: one for row, one in self.unusual.items() if first <= row < stop}
        return Profiles(
            self.times_s[first:stop], self.values_c[first:stop], self.readings[first:stop], unusual
        )

    def as_borehole(
        self, name: str, place: tuple[float, float] | None, depths_m: tuple[float, ...]
    ) -> Borehole:
        times = [datetime.fromtimestamp(time_s, UTC) for time_s in self.times_s.tolist()]
        values_c = self.values_c.astype(object)
        values_c[np.isnan(self.values_c)] = None
        series = dict(zip(times, map(tuple, values_c.tolist()), strict=True))
        in_doubt = [one.time for one in self.unusual.values() if one.is_in_doubt]
        return Borehole(name, place, depths_m, series, in_doubt, self.flags)


def profiles_of(
    readings: Readings, metadata: SurveyMetadata, probe: ProbeLayout, left_out: LeftOut
) -> Profiles:
    if plain := _if_plain(readings, metadata, probe):
        return plain
    found = measurements_of(readings.rows(), metadata, probe, left_out)
    places = {reading: place for place, reading in enumerate(readings.reading)}
    return Profiles(
        np.array([one.time.timestamp() for one in found]),
        np.array([one.temperatures_c for one in found], float).reshape(-1, len(probe.depths_m)),
        np.array([places[one.reading.reading] for one in found], np.intp),
        {row: one for row, one in enumerate(found) if one.flags or one.is_in_doubt or one.merged},
    )


def _if_plain(readings: Readings, metadata: SurveyMetadata, probe: ProbeLayout) -> Profiles | None:
    """Unless some reading is no profile, shares its time, or has anything to flag or to doubt."""
    if not (readings.at_s and metadata.start) or any(map(is_clamped, (readings.at_s[0], readings.at_s[-1]))):
        return None
    if any(readings.are_in_doubt()) or not probe.has_packed(readings.payload):
        return None
    raw = np.frombuffer(b"".join(readings.payload), np.uint8).reshape(-1, PAYLOAD_BYTES)
    own_s = raw[:, layout.CHECK_BYTES : layout.VALUES_START].copy().view(">u4").ravel()
    taken_s = np.array(readings.at_s) + metadata.start.timestamp()
    times_s = np.where(own_s, own_s, taken_s)
    order = np.argsort(times_s, kind="stable")
    cells = raw[:, layout.VALUES_START :][:, : layout.VALUE_BYTES * len(probe.depths_m)]
    high, middle, low = np.moveaxis(cells.reshape(len(raw), -1, layout.VALUE_BYTES), 2, 0)
    steps = high.astype(np.int8).astype(np.int32) << 16 | middle.astype(np.int32) << 8 | low
    values_c = np.where(steps == layout.MISSING, np.nan, steps / layout.STEPS_PER_DEGREE)
    furthest = np.argmin(times_s - taken_s), np.argmax(times_s - taken_s)
    if (
        not np.diff(times_s[order]).all()
        or (np.abs(values_c) > MEASURED_C_MAX).any()
        or not all(is_possible(_time(times_s[row]), _time(taken_s[row])) for row in furthest)
    ):
        return None
    return Profiles(times_s[order], values_c[order], order, {})


def _time(unix_s: float) -> datetime:
    return datetime.fromtimestamp(unix_s, UTC)
