"""Plain CSV: the tables of a decode's folder and the motes' health, with UTC times beside survey hours."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from itertools import chain, repeat
from math import inf
from operator import add
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.json import encode
from numpy.typing import ArrayLike

from frostline.csv_files import write_rows
from frostline.drone.archive import Archive, HourVerdict, Readings
from frostline.drone.archive.rows import erase_cycles_of
from frostline.drone.coverage import in_hours
from frostline.drone.exports.metadata import SurveyMetadata, iso
from frostline.drone.exports.profiles import Profiles
from frostline.drone.exports.selection import EVERYTHING, Selection
from frostline.drone.sources import Account, HourDoubts, accounts_of, doubts_by_hour
from frostline.errors import writing
from frostline.formats.health import Battery, Link, Vitals
from frostline.formats.survey import HOUR_S


def write_readings(
    archive: Archive, metadata: SurveyMetadata, path: Path, chosen: Selection = EVERYTHING
) -> Counter[str]:
    """Return how many `readings` it has, and how many `times_in_doubt`."""
    counts = Counter[str]()

    def lines_of(from_s: float, until_s: float) -> Iterable[str]:
        span_s = max(from_s, chosen.from_s), min(until_s, chosen.until_s)
        every = [archive.columns_of(mote, *span_s) for mote in chosen.among(archive.sources())]
        ats_s = np.fromiter(chain.from_iterable(one.at_s for one in every), float)
        distinct_s = np.unique(ats_s).tolist()
        cells = dict(zip(distinct_s, zip(*_time_cells(distinct_s, metadata), strict=True), strict=True))
        lines = list(chain.from_iterable(_reading_lines(one, cells) for one in every))
        counts.update(readings=len(lines), times_in_doubt=sum(sum(one.are_in_doubt()) for one in every))
        return map(lines.__getitem__, np.argsort(ats_s, kind="stable").tolist())

    stretches = (lines_of(*one) for one in archive.stretches() if chosen.touches(*one))
    header = "reading,mote,at,payload,state,batch,time,dating,stamped_at"
    _write_lines(path, header, chain.from_iterable(stretches))
    return counts


def _reading_lines(readings: Readings, cells: Mapping[float, tuple[str, str]]) -> list[str]:
    datings: Iterable[str] = repeat("")
    if any(readings.is_corrected) or any(readings.are_in_doubt()):
        datings = (f"{one.dating},{one.stamp_s / HOUR_S:.5f}" for one in readings.rows())
    times = map(cells.__getitem__, readings.at_s)
    return [
        f"{reading},{mote},{at},{payload.hex()},{state},{batch},{time},{dating or 'stamped,' + at}\n"
        for mote in map(str, readings.mote[:1])
        for reading, (at, time), payload, state, batch, dating in zip(
            readings.reading, times, readings.payload, readings.state, readings.batch, datings, strict=False
        )
    ]


def _time_cells(ats_s: Sequence[float], metadata: SurveyMetadata) -> tuple[list[str], list[str]]:
    """As survey hours, and in UTC."""
    hours = [f"{at_s / HOUR_S:.5f}" for at_s in ats_s]
    if not metadata.start:
        return hours, [""] * len(hours)
    return hours, _in_iso(np.round(ats_s, 6) + metadata.start.timestamp())


def _in_iso(times_s: ArrayLike) -> list[str]:
    """As `iso` gives one."""
    days, seconds = np.divmod(np.floor(times_s).astype(np.int64), 24 * HOUR_S)
    distinct, places = np.unique(days, return_inverse=True)
    dates = np.datetime_as_string(distinct.astype("datetime64[D]")).astype(object)
    texts: list[str] = list(map(add, dates[places].tolist(), map(_time_of_day, seconds.tolist())))
    return texts


@cache
def _time_of_day(seconds: int) -> str:
    return f"T{seconds // HOUR_S:02}:{seconds // 60 % 60:02}:{seconds % 60:02}Z"


def _number_lines(rows: Sequence[Sequence[Any]]) -> list[str]:
    """As the module `csv` writes them, in a tenth of its time. None and NaN are empty."""
    return encode(rows).decode()[2:-2].replace("null", "").split("],[") if rows else []


def _write_lines(path: Path, header: str, lines: Iterable[str]) -> None:
    """For the large tables, none of whose cells can need quotes."""
    with writing(path), path.open("w", newline="", encoding="utf-8", buffering=1 << 20) as file:
        file.write(header + "\n")
        file.writelines(lines)


def write_tsp(
    profiles: Profiles, name: str, place: tuple[float, float] | None, depths_m: Sequence[float], path: Path
) -> None:
    """The wide table that `tsp.read_tsp` reads."""
    facts = {"indexing_variable": "depth", "site_id": name}
    if place:
        facts |= {"longitude": f"{place[0]:.7f}", "latitude": f"{place[1]:.7f}"}
    if in_doubt := [one.time for one in profiles.unusual.values() if one.is_in_doubt]:
        facts["times_in_doubt"] = " ".join(f"{iso(time)}" for time in in_doubt)
    if conflicts := dict.fromkeys(flag.time for flag in profiles.flags if flag.flag == "conflict"):
        facts["times_in_conflict"] = " ".join(f"{iso(time)}" for time in conflicts)
    rows = zip(_in_iso(profiles.times_s), _number_lines(profiles.values_c.tolist()), strict=True)
    preamble = "".join(f"# {key}={value}\n" for key, value in facts.items())
    header = preamble + ",".join(["timestamp", *map(str, depths_m)])
    _write_lines(path, header, ["\n".join(map(",".join, rows)), "\n"])


def write_hours(
    archive: Archive, metadata: SurveyMetadata, path: Path, chosen: Selection = EVERYTHING
) -> None:
    hours = archive.every_hour()
    later = repeat(HourVerdict("unconfirmed", None, 0))
    doubts = doubts_by_hour(accounts_of(archive), len(hours))
    rows = (
        (
            *hour,
            iso(metadata.time_of(hour.hour * HOUR_S)),
            judged.complete_until_flight,
            in_hours(judged.complete_as_of_s),
            int(judged.is_early),
            *of_sources,
        )
        for hour, judged, of_sources in zip(hours, chain(archive.judged(), later), doubts, strict=False)
        if chosen.has_hour(hour.hour)
    )
    header = "hour,verdict,readings,pending,time,complete_until_flight,complete_as_of,before_first_flight"
    write_rows(path, ",".join([header, *HourDoubts._fields]), rows)


def write_missing(accounts: Mapping[int, Account], metadata: SurveyMetadata, path: Path) -> None:
    """Of all times, since a logger may hand its rows over long after it measured them."""
    rows = []
    for mote, account in accounts.items():
        for kind, from_s, until_s, *readings in account.rows():
            ends_s = from_s, until_s if until_s < inf else None
            times = (None if at_s is None else iso(metadata.time_of(at_s)) for at_s in ends_s)
            rows.append([mote, kind, *map(in_hours, ends_s), *times, *readings])
    write_rows(path, "mote,kind,from,until,from_time,until_time,readings,first_number", rows)


def write_health(archive: Archive, metadata: SurveyMetadata, path: Path, chosen: Selection) -> None:
    def lines_of(mote: int) -> Iterable[str]:
        _, flights, heard_s, mv, percent, *vitals = archive.health_columns_of(mote)
        figures = _number_lines(list(zip(mv, percent, map(erase_cycles_of, vitals[0]), *vitals, strict=True)))
        times = _time_cells([at_s or 0 for at_s in heard_s], metadata)
        return [
            f"{mote},{flight},,,{told}\n" if at_s is None else f"{mote},{flight},{at},{time},{told}\n"
            for flight, at_s, at, time, told in zip(flights, heard_s, *times, figures, strict=True)
            if at_s is None or chosen.from_s <= at_s < chosen.until_s
        ]

    header = "mote", "flight", "at", "time", *Battery._fields, "erase_cycles", *Vitals._fields
    _write_lines(path, ",".join(header), chain.from_iterable(map(lines_of, chosen.among(archive.sources()))))


def write_links(archive: Archive, path: Path, chosen: Selection) -> None:
    motes = set(chosen.among(archive.sources()))
    rows = ((mote, *link) for mote, link in archive.links() if mote in motes)
    write_rows(path, ",".join(["mote", *Link._fields]), rows)
