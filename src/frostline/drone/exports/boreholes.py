"""Ground temperatures as the permafrost community keeps them: a time series for each borehole.

A mote is a borehole. Its series has one profile for each time, in order, as both `tsp` and CF demand. The
time is the sensor's own if the payload has one, since a mote's stamp is coarser and its clock may be wrong.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Literal, NamedTuple

from frostline.csv_files import write_rows
from frostline.drone.archive import Archive, MoteRow
from frostline.drone.decode import Recovered
from frostline.drone.exports.metadata import SurveyMetadata, iso
from frostline.errors import Malformed, UserError
from frostline.formats.probe import ProbeLayout
from frostline.formats.reading import is_clamped

Series = dict[datetime, tuple[float | None, ...]]
LeftOut = Counter[Literal["other_payloads", "clashing", "undated"]]


class Measurement(NamedTuple):
    """One profile, and the reading that brought it."""

    time: datetime
    temperatures_c: tuple[float | None, ...]
    reading: Recovered
    is_in_doubt: bool  # its time, which is then its mote's


class Borehole(NamedTuple):
    """One mote's temperature profiles."""

    name: str
    place: tuple[float, float] | None  # longitude and latitude
    depths_m: tuple[float, ...]
    series: Series
    in_doubt: Sequence[datetime] = ()  # those of its times that may be wrong by any amount


def read_boreholes(
    archive: Archive, motes: Sequence[MoteRow], metadata: SurveyMetadata, left_out: LeftOut
) -> Iterator[tuple[int, Borehole]]:
    """Each mote that has a profile, one at a time, so that years of them need little memory."""
    if metadata.probe is None:
        return
    survey = archive.survey_name()
    site_ids = _site_ids([f"{survey}-{metadata.geography.title(row.mote)}" for row in motes])
    for (mote, x_m, y_m, *_), site_id in zip(motes, site_ids, strict=True):
        found = measurements_of(archive.readings_of(mote), metadata, metadata.probe, left_out)
        if series := {one.time: one.temperatures_c for one in found}:
            place = (
                metadata.origin.locate(x_m, y_m)
                if metadata.origin and x_m is not None and y_m is not None
                else None
            )
            in_doubt = [one.time for one in found if one.is_in_doubt]
            yield mote, Borehole(site_id, place, metadata.probe.depths_m, series, in_doubt)


def _site_ids(names: Sequence[str]) -> list[str]:
    """`tsp` cannot read a name with "=" or a line break. Where hyphens would make two alike, "+" is "%2B"."""
    plain = [re.sub(r"\W+", "-", name) for name in names]
    counts = Counter(plain)
    return [
        one if counts[one] == 1 else re.sub(r"[^\w-]", lambda found: _escaped(found[0]), name)
        for name, one in zip(names, plain, strict=True)
    ]


def _escaped(letter: str) -> str:
    return "".join(f"%{byte:02X}" for byte in letter.encode())


def measurements_of(
    readings: Iterable[Recovered], metadata: SurveyMetadata, probe: ProbeLayout, left_out: LeftOut
) -> list[Measurement]:
    """Of one mote: one for each time, in order."""
    by_time: dict[datetime, Measurement] = {}
    for reading in sorted(readings, key=lambda one: one.is_in_doubt):  # so that those yield in a clash
        try:
            temperatures_c, own_time = probe.unpack(reading.payload)
        except Malformed:
            left_out["other_payloads"] += 1
            continue
        if not own_time and is_clamped(reading.at_s):
            left_out["undated"] += 1
            continue
        time = own_time or metadata.time_of(reading.at_s)
        if time is None:
            raise UserError(
                f"reading {reading.reading} has no time of its own; give --start, the time of hour 0"
                " (`start` in Python)"
            )
        # A sensor that got no reply offers its profile again, and that is no clash.
        first = by_time.setdefault(
            time, Measurement(time, temperatures_c, reading, reading.is_in_doubt and not own_time)
        )
        if first.temperatures_c != temperatures_c:
            left_out["clashing"] += 1
    return [by_time[time] for time in sorted(by_time)]


def name_left_out(other_payloads: int, clashing: int, undated: int) -> Iterator[str]:
    if other_payloads:
        yield f"{other_payloads:,} payloads not packed for these depths"
    if clashing:
        yield f"{clashing:,} profiles with the mote and time of an earlier one"
    if undated:
        yield f"{undated:,} profiles with no time of their own, from a mote whose clock was not in the survey"


def name_times_in_doubt(readings: int) -> str:
    return f"TIME IN DOUBT: {readings:,} readings are from motes that may have lost their clocks' setting"


def write_tsp(borehole: Borehole, path: Path) -> None:
    """The wide table that `tsp.read_tsp` reads."""
    facts = {"indexing_variable": "depth", "site_id": borehole.name}
    if borehole.place:
        longitude, latitude = borehole.place
        facts |= {"longitude": f"{longitude:.7f}", "latitude": f"{latitude:.7f}"}
    if borehole.in_doubt:
        facts["times_in_doubt"] = " ".join(f"{iso(time)}" for time in borehole.in_doubt)
    rows = ((iso(time), *temperatures_c) for time, temperatures_c in borehole.series.items())
    preamble = "".join(f"# {key}={value}\n" for key, value in facts.items())
    write_rows(path, preamble + ",".join(["timestamp", *map(str, borehole.depths_m)]), rows)
