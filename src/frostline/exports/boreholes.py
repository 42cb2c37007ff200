"""Ground temperatures as the permafrost community keeps them: a time series for each borehole.

A mote is a borehole. Its series has one profile for each time, in order, as both `tsp` and CF demand. The
time is the sensor's own if the payload has one, since a mote's stamp is coarser and its clock may be wrong.
Profiles of one time merge by depth. What is no plain measurement has a `Flag`, with the value as given.

A *stamp* is the time that a mote signed into a reading.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import Literal, NamedTuple

from frostline.csv_files import write_rows
from frostline.drone.decode import Recovered
from frostline.errors import Malformed, UserError
from frostline.exports.metadata import SurveyMetadata, iso
from frostline.formats.probe import MEASURED_C_MAX, ProbeLayout, Profile, is_error_code, is_possible
from frostline.formats.reading import is_clamped

Series = dict[datetime, tuple[float | None, ...]]
LeftOut = Counter[Literal["other_payloads", "clashing", "undated"]]


_NAMED_MAX = 5
_FLAG_WORDS = {
    "conflict": ("CONFLICT", "a depth has several values, and the series has the first"),
    "error_code": ("ERROR CODE", f"a value is beyond ±{MEASURED_C_MAX} °C, and is missing from the series"),
    "impossible_time": (
        "IMPOSSIBLE TIME",
        "it does not fit its mote's clock, and is in doubt or has no values",
    ),
}


class Flag(NamedTuple):
    """A value as its sensor gave it, or a whole profile, that is no plain measurement."""

    mote: int
    time: datetime
    depth_m: float | None
    value_c: float | None
    flag: Literal["conflict", "error_code", "impossible_time"]
    reading: str


def by_depth(flags: Iterable[Flag], depths_m: Iterable[float], has_values: Iterable[bool]) -> list[str]:
    """The worst flag of each depth in a profile, or "" where there is none.

    An error code is not flagged if another reading gave a value for that depth.
    """
    found = {(flag.flag, flag.depth_m) for flag in flags}
    worst_first = (
        [("impossible_time", None), ("impossible_time", depth_m), ("conflict", depth_m)]
        + [("error_code", depth_m)] * (not has_a_value)
        for depth_m, has_a_value in zip(depths_m, has_values, strict=True)
    )
    return [next((one[0] for one in its_own if one in found), "") for its_own in worst_first]


class Measurement(NamedTuple):
    """All that a mote has for one time, and the first reading that brought any of it."""

    time: datetime
    temperatures_c: tuple[float | None, ...]
    reading: Recovered
    is_in_doubt: bool  # its time
    flags: tuple[Flag, ...] = ()
    merged: tuple[Recovered, ...] = ()  # further readings, which gave other depths
    between_s: tuple[float, float] | None = None  # as in `Recovered`, if its time is its mote's and in doubt


class Borehole(NamedTuple):
    """One mote's temperature profiles."""

    name: str
    place: tuple[float, float] | None  # longitude and latitude
    depths_m: tuple[float, ...]
    series: Series
    in_doubt: Sequence[datetime] = ()  # those of its times that may be wrong
    flags: Sequence[Flag] = ()
    bounds_s: Sequence[Sequence[float]] = ()  # as in `Profiles`, but since 1970


def site_ids(names: Sequence[str]) -> list[str]:
    """The names as `tsp` can read them, with hyphens for characters such as "=" or a line break.

    Where hyphens would make two names alike, those characters are escaped instead, so that "+" is "%2B".
    """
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
    """One mote's profiles, merged into one measurement for each time, in order."""
    by_time: dict[datetime, list[tuple[Recovered, Profile]]] = {}
    for reading in sorted(readings, key=lambda one: one.is_in_doubt):  # so that those yield in a conflict
        try:
            profile = probe.unpack(reading.payload)
        except Malformed:
            left_out["other_payloads"] += 1
            continue
        if not profile.time and is_clamped(reading.at_s):
            left_out["undated"] += 1
            continue
        time = profile.time or metadata.time_of(reading.at_s)
        if time is None:
            raise UserError(
                f"reading {reading.reading} has no time of its own; give --start, the time of hour 0"
                " (`start` in Python)"
            )
        by_time.setdefault(time, []).append((reading, profile))
    found = [_merged(time, by_time[time], metadata, probe) for time in sorted(by_time)]
    if clashing := sum(any(flag.flag == "conflict" for flag in one.flags) for one in found):
        left_out["clashing"] += clashing
    return found


def merge_by_depth(profiles: Iterable[Sequence[float | None]]) -> tuple[float | None, ...]:
    """Merge profiles into one, with the first value that any has for each depth."""
    return tuple(next((one for one in its if one is not None), None) for its in zip(*profiles, strict=True))


def _merged(
    time: datetime, given: list[tuple[Recovered, Profile]], metadata: SurveyMetadata, probe: ProbeLayout
) -> Measurement:
    """Merge the profiles of one time into a measurement, with its flags.

    A sensor that got no reply offers its profile again, and that is no conflict.
    """
    (first, profile), mote = given[0], given[0][0].mote
    temperatures_c, flags, givers = profile.measured_c, [], {first: profile}
    if len(given) > 1 or temperatures_c != profile.temperatures_c:
        temperatures_c = merge_by_depth(its.measured_c for _, its in given)
        for column, depth_m in enumerate(probe.depths_m):
            by_value: dict[float, tuple[Recovered, Profile]] = {}
            for reading, its in given:
                if (value_c := its.temperatures_c[column]) is not None:
                    by_value.setdefault(value_c, (reading, its))
            rivals = sum(not is_error_code(value_c) for value_c in by_value)
            for value_c, (reading, its) in by_value.items():
                if is_error_code(value_c):
                    flags.append(Flag(mote, time, depth_m, value_c, "error_code", reading.reading))
                elif rivals > 1:
                    flags.append(Flag(mote, time, depth_m, value_c, "conflict", reading.reading))
                if value_c == temperatures_c[column]:
                    givers[reading] = its
    impossible = [one for one, its in givers.items() if its.time and not is_possible_for(time, one, metadata)]
    flags += [Flag(mote, time, None, None, "impossible_time", one.reading) for one in impossible]
    if impossible and not is_possible(time, datetime.now(UTC)):  # so it is not the mote's clock that is wrong
        flags += [
            Flag(mote, time, depth_m, value_c, "impossible_time", reading.reading)
            for reading, its in givers.items()
            for depth_m, value_c in zip(probe.depths_m, its.measured_c, strict=True)
            if value_c is not None
        ]
        temperatures_c = (None,) * len(temperatures_c)
    doubted = [one for one, its in givers.items() if one.is_in_doubt and not its.time]
    ends_s = [end_s for one in doubted for end_s in one.between_s or ()]
    between_s = (min(ends_s), max(ends_s)) if ends_s else None
    is_in_doubt = bool(impossible or doubted)
    return Measurement(time, temperatures_c, first, is_in_doubt, tuple(flags), tuple(givers)[1:], between_s)


def is_possible_for(own_time: datetime, reading: Recovered, metadata: SurveyMetadata) -> bool:
    """Whether the time that a sensor gave a reading is possible, given when its mote took that reading.

    If the mote's clock cannot be trusted, the reading is only known to have been taken by now.
    """
    is_stamp_sound = not reading.is_in_doubt and not is_clamped(reading.at_s)
    taken = metadata.time_of(reading.at_s)
    if not taken or not is_stamp_sound:
        taken = max(filter(None, (taken, datetime.now(UTC))))
    return is_possible(own_time, taken)


def name_flags(flags: Iterable[Flag]) -> Iterator[str]:
    """A warning line for each kind of flag, which names the first few by mote and time."""
    places: dict[str, dict[tuple[int, datetime], None]] = {kind: {} for kind in _FLAG_WORDS}
    for flag in flags:
        places[flag.flag][flag.mote, flag.time] = None
    for kind, (title, meaning) in _FLAG_WORDS.items():
        if count := len(places[kind]):
            named = ", ".join(
                f"mote {mote} at {iso(time)}" for mote, time in islice(places[kind], _NAMED_MAX)
            )
            more = f" and {count - _NAMED_MAX:,} more" if count > _NAMED_MAX else ""
            yield f"{title}: {named}{more}: {meaning}"


def write_flags(flags: Iterable[Flag], path: Path) -> None:
    write_rows(path, ",".join(Flag._fields), ((mote, iso(time), *rest) for mote, time, *rest in flags))


def name_left_out(other_payloads: int, clashing: int, undated: int) -> Iterator[str]:
    if other_payloads:
        yield f"{other_payloads:,} payloads not packed for these depths"
    if clashing:
        yield f"{clashing:,} profiles that conflict with an earlier one of their mote and time"
    if undated:
        yield f"{undated:,} profiles with no time of their own, from a mote whose clock was not in the survey"


def name_times_in_doubt(readings: int) -> str:
    return f"TIME IN DOUBT: {readings:,} readings are from motes whose clocks may have been wrong"
