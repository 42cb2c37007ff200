"""A station's records as one series, with a flag for each value. It holds only values that are good."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.formats.probe import MEASURED_C_MAX, STEPS_PER_DEGREE
from frostline.inputs.loggers.columns import CONVERTED_DECIMALS, celsius
from frostline.sites.gaps import LATE
from frostline.sites.stations import Channel, Correction, Station
from frostline.sites.turns import Sides, sides_of

_CORRECTED_DECIMALS = 10  # of values from 1 up, and more of smaller ones. It hides the arithmetic's noise
# A profile at the survey's depths is rounded more than a record, so one row can differ from itself by this.
_ROUNDING_C = 0.51 / STEPS_PER_DEGREE
_JITTER_MAX = LATE - 1  # of an interval


class Flag(IntEnum):
    """Why a value is not in the series. Of several reasons, the first here is given."""

    good = 0
    missing = 1
    error_code = 2
    discarded = 3
    time_in_doubt = 4
    not_deployed = 5
    out_of_range = 6
    conflict = 7
    withdrawn = 8  # discarded by when it was taken, or that is open. This outweighs all but `missing`


class Raw(NamedTuple):
    """A row for each whole record, as its sensor gave it, in the order in which motes took them."""

    times_s: NDArray[np.int64]
    motes: NDArray[np.int64]
    deployments: NDArray[np.int64]  # its place among the station's, or -1 if none has that time
    in_doubt: NDArray[np.bool_]
    taken_s: NDArray[np.float64]  # when a mote last took it. NaN in a survey without dates
    taken_by_s: NDArray[np.float64]  # the same, unless visits show that stamp to be wrong
    last_turns: NDArray[np.intp]  # its place in the order in which they were last taken
    values: NDArray[np.float64]  # a column for each of the station's fields


class Series(NamedTuple):
    """A row for each time, in order, and a column for each channel."""

    times_s: NDArray[np.int64]
    channels: list[Channel]
    values: NDArray[np.float64]  # corrected, and NaN unless good
    raw: NDArray[np.float64]
    flags: NDArray[np.int8]


class _Judged(NamedTuple):
    """Each is shaped as `Raw.values`."""

    values: NDArray[np.float64]
    flags: NDArray[np.int8]
    columns: NDArray[np.int16]  # of the series
    keeps: NDArray[np.int8]  # of rival values: 1 for the first, -1 for the last, 0 for neither


def series_of(station: Station, raw: Raw) -> tuple[Series, NDArray[np.int8]]:
    """And the flag of each raw value."""
    moved_to = {change.moved_to for one in station.corrections for change in one.changes.values()}
    channels = sorted({*station.fields, *moved_to}) if station.kind == "borehole" else list(station.fields)
    judged = _judged(station, raw, channels)
    judged.flags[are_crowded(station, raw, judged.flags)[:, None] & (judged.flags == Flag.good)] = (
        Flag.conflict
    )
    rows = np.flatnonzero(has_a_slot(raw, judged.flags))
    times_s, at_time = np.unique(raw.times_s[rows], return_inverse=True)
    cells = np.full(raw.values.shape, -1)  # of the series, where each raw value belongs
    cells[rows] = at_time[:, None] * len(channels) + judged.columns[rows]
    cells[judged.flags == Flag.missing] = -1
    chosen = _chosen(
        cells.ravel(),
        raw.values.ravel(),
        judged.flags.ravel(),
        judged.keeps.ravel(),
        raw.last_turns,
        _ROUNDING_C * (station.kind == "borehole"),
    )
    shape, at = (len(times_s), len(channels)), cells.ravel()[chosen]
    values, given, flags = (
        np.full(shape, np.nan),
        np.full(shape, np.nan),
        np.full(shape, Flag.missing, np.int8),
    )
    values.put(at, judged.values.take(chosen))
    given.put(at, raw.values.take(chosen))
    flags.put(at, judged.flags.take(chosen))
    values[flags != Flag.good] = np.nan
    # A depth from which a correction has moved every value is none of the series.
    used = (
        np.flatnonzero(np.bincount(judged.columns[rows].ravel())) if len(rows) else np.arange(len(channels))
    )
    kept = [channels[column] for column in used]
    return Series(times_s, kept, values[:, used], given[:, used], flags[:, used]), judged.flags


def has_a_slot(raw: Raw, flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    """By record. The time of one that is in doubt or withdrawn may be wrong, so it makes no empty row."""
    is_suspect = raw.in_doubt | (flags == Flag.withdrawn).any(axis=1)
    return np.asarray((raw.deployments >= 0) & (_has_a_value(flags) | ~is_suspect))


def _has_a_value(flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    return np.asarray(((flags == Flag.good) | (flags == Flag.conflict)).any(axis=1))


def are_crowded(station: Station, raw: Raw, flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    """By record, whether it is among more than one logger gives, where another's could pass for its own.

    A record does not name its logger, so nothing says which of them are whose. A spell of them passes for one
    file's only if it was taken in order, and does not reach the swap.
    """
    found = np.zeros(len(raw.times_s), bool)
    for place, one in enumerate(station.deployments):
        if not (others := [other for other in station.deployments if other.may_pass_for(one)]):
            continue
        rows = (raw.deployments == place) & _has_a_value(flags)
        times_s, turns, at_time = np.unique(raw.times_s[rows], return_index=True, return_inverse=True)
        is_crowded = np.zeros(len(times_s), bool)
        for steps in 1, 2:  # each step between two loggers that are half an interval apart passes for jitter
            firsts = np.flatnonzero(times_s[steps:] - times_s[:-steps] < (steps - _JITTER_MAX) * one.every_s)
            is_crowded[firsts[:, None] + np.arange(steps + 1)] = True
        is_suspect = np.diff(turns, prepend=0) < 0
        is_suspect[1:] &= is_crowded[:-1]
        is_suspect[:1] |= others[0].from_s < one.from_s
        is_suspect[-1:] |= others[-1].from_s > one.from_s
        spells = np.cumsum(~is_crowded)
        found[rows] = (is_crowded & np.isin(spells, spells[is_crowded & is_suspect]))[at_time]
    return found


def _judged(station: Station, raw: Raw, channels: Sequence[Channel]) -> _Judged:
    shape = raw.values.shape
    judged = _Judged(
        np.empty(shape), np.empty(shape, np.int8), np.empty(shape, np.int16), np.zeros(shape, np.int8)
    )
    spans = [(one.from_s <= raw.times_s) & (raw.times_s < one.until_s) for one in station.corrections]
    are_open = np.zeros(shape, bool)
    for one, rows in zip(station.corrections, spans, strict=True):
        if one.taken_until_s < np.inf:
            rows[:], is_open = sides_in(raw, one)
            are_open[is_open] |= [channel in one.changes for channel in station.fields]
    for column, (channel, field) in enumerate(station.fields.items()):
        given = raw.values[:, column].copy()
        values, in_doubt = given.copy(), raw.in_doubt.copy()
        discarded, withdrawn = np.zeros((2, len(given)), bool)
        judged.columns[:, column] = channels.index(channel)
        for correction, rows in zip(station.corrections, spans, strict=True):
            if not (change := correction.changes.get(channel)):
                continue
            if (change.gain, change.offset) != (1, 0):
                values[rows] = _corrected(values[rows], change.gain, change.offset)
            if correction.gives_depths:
                judged.columns[rows, column] = channels.index(change.moved_to)
            if correction.keep:
                judged.keeps[rows, column] = 1 if correction.keep == "first" else -1
            if correction.discard:
                (discarded if correction.taken_until_s == np.inf else withdrawn)[rows] = True
            in_doubt &= ~(rows & correction.trust_times)
        is_code = np.isin(given, field.error_codes)
        for place, deployment in enumerate(station.deployments):
            if deployment.unit:
                its_own = raw.deployments == place  # whose codes are in the logger's unit
                is_code[its_own] = np.isin(given[its_own], _in_celsius(field.error_codes, deployment.unit))
        if station.kind == "borehole":
            is_code |= np.isin(
                given, _from_fahrenheit([*field.error_codes, *_in_celsius(field.error_codes, "F")])
            )
            is_code |= np.abs(given) > MEASURED_C_MAX
        reasons = {
            Flag.missing: np.isnan(given),
            Flag.withdrawn: withdrawn | are_open[:, column],
            Flag.error_code: is_code,
            Flag.discarded: discarded,
            Flag.time_in_doubt: in_doubt,
            Flag.not_deployed: raw.deployments < 0,
            Flag.out_of_range: ~np.isfinite(values) | (values < field.least) | (values > field.most),
        }
        judged.values[:, column] = values
        judged.flags[:, column] = np.select(list(reasons.values()), list(reasons), Flag.good)
    return judged


def sides_in(raw: Raw, one: Correction) -> Sides:
    """Records outside its times are on neither."""
    sides = Sides(*np.zeros((2, len(raw.times_s)), bool))
    for mote in np.unique(raw.motes):
        rows = raw.motes == mote
        sides.is_before[rows], sides.is_open[rows] = sides_of(
            raw.taken_s[rows], raw.taken_by_s[rows], raw.last_turns[rows], one.taken_until_s, one.written_s
        )
    return Sides._make(side & (one.from_s <= raw.times_s) & (raw.times_s < one.until_s) for side in sides)


def _corrected(values: NDArray[np.float64], gain: float, offset: float) -> NDArray[np.float64]:
    sizes = np.fmax(np.abs(gain * values), abs(offset))
    scales = 10.0 ** (_CORRECTED_DECIMALS - np.floor(np.log10(np.clip(sizes, 1e-200, 1))))
    return np.asarray(np.rint((gain * values + offset) * scales) / scales + 0.0)


def _in_celsius(codes: Sequence[float], unit: str) -> list[float]:
    """As a record has them."""
    return [round(one, CONVERTED_DECIMALS) for code in codes if (one := celsius(code, unit)) is not None]


def _from_fahrenheit(codes_c: Sequence[float]) -> list[float]:
    """Those that have as many decimals as only a conversion gives. They are codes whatever `unit` says."""
    return [one for one in codes_c if round(one, CONVERTED_DECIMALS - 1) != one]


def doubts_of_codes(station: Station, raw: Raw) -> list[str]:
    """A record does not say in which unit it was written, and a code may be declared after it was taken."""
    codes = [code for field in station.fields.values() for code in field.error_codes]
    codes = [code for code in codes if not _from_fahrenheit([code])]  # or it was given as it is stored
    if station.kind != "borehole" or not codes:
        return []
    places = raw.deployments[np.isin(raw.values, [*codes, *_in_celsius(codes, "F")]).any(axis=1)]

    def were_converted(values_c: NDArray[np.float64]) -> bool:
        """Some are no whole thousandths of °C, and all are of °F."""
        values_c = values_c[np.abs(values_c) <= MEASURED_C_MAX]
        off_c, off_f = (np.abs(one - np.rint(one)) for one in (1_000 * values_c, 1_800 * values_c))
        return bool((off_c > 0.05).any() and (off_f < 0.1).all())

    return [
        f"{station.name} seems to log in °F on mote {one.mote}, and once in °C true values pass for codes;"
        ' add `unit = "F"` to that deployment'
        for place, one in enumerate(station.deployments)
        if not one.unit and place in places and were_converted(raw.values[raw.deployments == place])
    ]


def _chosen(
    cells: NDArray[np.int64],
    given: NDArray[np.float64],
    flags: NDArray[np.int8],
    keeps: NDArray[np.int8],
    last_turns: NDArray[np.intp],
    rounding: float,
) -> NDArray[np.intp]:
    """The raw value that stands for each cell that has any. It flags good ones that differ as conflicts."""
    found = np.flatnonzero(cells >= 0)
    has_rivals = np.bincount(cells[found])[cells[found]] > 1
    rivals = found[has_rivals]
    rows = rivals * len(last_turns) // len(cells)
    in_turn = np.where(keeps[rivals] < 0, -1 - last_turns[rows], rivals)
    rivals = rivals[np.lexsort((in_turn, flags[rivals] != Flag.good, cells[rivals]))]
    _, firsts, of_cell = np.unique(cells[rivals], return_index=True, return_inverse=True)
    best, is_good = rivals[firsts][of_cell], flags[rivals] == Flag.good
    differs = is_good & (np.abs(given[rivals] - given[best]) > rounding)
    is_open = np.isin(of_cell, of_cell[differs]) & (keeps[best] == 0)
    flags[rivals[differs | (is_open & is_good)]] = Flag.conflict
    return np.concatenate([found[~has_rivals], rivals[firsts]])
