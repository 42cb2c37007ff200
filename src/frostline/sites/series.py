"""A station's records as one series, with a flag for each value. It holds only values that are good.

A *station* is a borehole or another sensor, and a *record* is one row of its values. A *correction* in the
site file may change values, or *withdraw* them.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.formats.probe import MEASURED_C_MAX, STEPS_PER_DEGREE
from frostline.inputs.loggers.units import CONVERTED_DECIMALS, celsius
from frostline.sites.earlier import Sides, may_be_of_two_loggers, sides_in
from frostline.sites.raw import SEVERAL_RUNS, Raw
from frostline.sites.stations import UNNAMED, Channel, Correction, Station
from frostline.sites.swaps import may_be_of_the_next_logger

_CORRECTED_DECIMALS = 10  # of values from 1 up, and more of smaller ones. It hides the arithmetic's noise
# A profile at the survey's depths is rounded more than a record, so one row can differ from itself by this.
_ROUNDING_C = 0.51 / STEPS_PER_DEGREE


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
    withdrawn = 8  # discarded with its revision. This outweighs all but `missing`


class Series(NamedTuple):
    """A station's values, with a row for each time, in order, and a column for each depth or field."""

    times_s: NDArray[np.int64]
    channels: list[Channel]
    values: NDArray[np.float64]  # corrected, and NaN unless good
    raw: NDArray[np.float64]
    flags: NDArray[np.int8]


class _Judged(NamedTuple):
    """The raw values after their corrections, with their flags. Each array is shaped as `Raw.values`."""

    values: NDArray[np.float64]
    flags: NDArray[np.int8]
    columns: NDArray[np.int16]  # of the series
    keeps: NDArray[np.int8]  # of rival values: 1 for the first, -1 for the last, 0 for neither


def series_of(station: Station, raw: Raw) -> tuple[Series, NDArray[np.int8]]:
    """A station's corrected series, and the flag of each raw value."""
    moved_to = {change.moved_to for one in station.corrections for change in one.changes.values()}
    channels = sorted({*station.fields, *moved_to}) if station.kind == "borehole" else list(station.fields)
    judged = _judged(station, raw, channels)
    is_mixed = may_be_of_two_loggers(station, raw, has_a_value(judged.flags))
    is_mixed |= may_be_of_the_next_logger(station, raw, stand(judged.flags), measured(judged.flags))
    judged.flags[is_mixed[:, None] & (judged.flags == Flag.good)] = Flag.conflict
    rows = np.flatnonzero(has_a_slot(raw, judged.flags))
    times_s, at_time = np.unique(raw.times_s[rows], return_inverse=True)
    cells = np.full(raw.values.shape, -1)  # of the series, where each raw value belongs
    cells[rows] = at_time[:, None] * len(channels) + judged.columns[rows]
    cells[judged.flags == Flag.missing] = -1
    chosen = _chosen(
        cells.ravel(),
        raw,
        judged.flags.ravel(),
        judged.keeps.ravel(),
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
    """For each record, whether its time gets a row in the series.

    The time of a record that is in doubt or withdrawn may be wrong, so such a record makes no empty row.
    """
    is_suspect = raw.in_doubt | (flags == Flag.withdrawn).any(axis=1)
    return np.asarray((raw.deployments >= 0) & (has_a_value(flags) | ~is_suspect))


def measured(flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    """For each raw value, whether it is a measurement, though perhaps of another logger."""
    return np.isin(flags, (Flag.good, Flag.conflict))


def stand(flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    """For each record, whether it has not been withdrawn."""
    return np.asarray((flags != Flag.withdrawn).all(axis=1))


def has_a_value(flags: NDArray[np.int8]) -> NDArray[np.bool_]:
    return np.asarray(((flags == Flag.good) | (flags == Flag.conflict)).any(axis=1))


def _judged(station: Station, raw: Raw, channels: Sequence[Channel]) -> _Judged:
    shape = raw.values.shape
    judged = _Judged(
        raw.values.astype(float),
        np.zeros(shape, np.int8),
        np.empty(shape, np.int16),
        np.zeros(shape, np.int8),
    )
    spans, are_open = [], np.zeros(shape, bool)
    for one in station.corrections:
        rows, is_open = reach_of(one, raw)
        spans.append(rows)
        are_open[is_open] |= [channel in one.changes for channel in station.fields]
    in_doubt, (discarded, withdrawn) = (
        np.repeat(raw.in_doubt[:, None], shape[1], 1),
        np.zeros((2, *shape), bool),
    )
    for column, channel in enumerate(station.fields):
        values = judged.values[:, column]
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
                (discarded if correction.up_to_revision is None else withdrawn)[rows, column] = True
            in_doubt[:, column] &= ~(rows & correction.trust_times)
    least, most = np.array([(field.least, field.most) for field in station.fields.values()]).T
    reasons = {
        Flag.missing: np.isnan(raw.values),
        Flag.withdrawn: withdrawn | are_open,
        Flag.error_code: _are_codes(station, raw),
        Flag.discarded: discarded,
        Flag.time_in_doubt: in_doubt,
        Flag.not_deployed: raw.deployments < 0,
        Flag.out_of_range: ~np.isfinite(judged.values) | (judged.values < least) | (judged.values > most),
    }
    for flag, has_it in reversed(reasons.items()):  # so that the first one stands
        judged.flags[has_it] = flag
    return judged


def _are_codes(station: Station, raw: Raw) -> NDArray[np.bool_]:
    """Whether each raw value is an error code. Fields that have the same codes are judged together."""
    columns_with: dict[tuple[float, ...], list[int]] = {}
    for column, field in enumerate(station.fields.values()):
        columns_with.setdefault(tuple(field.error_codes), []).append(column)
    are_codes = np.empty(raw.values.shape, bool)
    for codes, columns in columns_with.items():
        given = raw.values[:, columns]
        is_code = np.isin(given, codes)
        for place, deployment in enumerate(station.deployments):
            if deployment.unit:
                its_own = raw.deployments == place  # whose codes are in the logger's unit
                is_code[its_own] = np.isin(given[its_own], _in_celsius(codes, deployment.unit))
        if station.kind == "borehole":
            is_code |= np.isin(given, _from_fahrenheit([*codes, *_in_celsius(codes, "F")]))
            is_code |= np.abs(given) > MEASURED_C_MAX
        are_codes[:, columns] = is_code
    return are_codes


def reach_of(one: Correction, raw: Raw) -> Sides:
    """The records to which a correction surely applies, and those that are withdrawn because it only may
    apply.
    """
    rows = one.covers(raw.times_s)
    if one.up_to_revision is not None:
        rows &= raw.revisions <= one.up_to_revision
    if one.taken_until_s == np.inf:
        return Sides(rows, np.zeros_like(rows))
    # Only a mote's clock could say whether a later record was taken before that time.
    is_before, is_open = sides_in(raw, one)
    return Sides(is_before, is_open | (rows & (raw.revisions != UNNAMED)))


def _corrected(values: NDArray[np.float64], gain: float, offset: float) -> NDArray[np.float64]:
    sizes = np.fmax(np.abs(gain * values), abs(offset))
    scales = 10.0 ** (_CORRECTED_DECIMALS - np.floor(np.log10(np.clip(sizes, 1e-200, 1))))
    return np.asarray(np.rint((gain * values + offset) * scales) / scales + 0.0)


def _in_celsius(codes: Sequence[float], unit: str) -> list[float]:
    """Error codes converted from `unit` to °C, and rounded as a record has them."""
    return [round(one, CONVERTED_DECIMALS) for code in codes if (one := celsius(code, unit)) is not None]


def _from_fahrenheit(codes_c: Sequence[float]) -> list[float]:
    """Those error codes in °C whose many decimals show that they were converted from °F.

    They count as error codes whatever unit the site file states.
    """
    return [one for one in codes_c if round(one, CONVERTED_DECIMALS - 1) != one]


def doubts_of_codes(station: Station, raw: Raw) -> list[str]:
    """Warnings for deployments that seem to log in °F, whose true values may then pass for error codes.

    A record does not say in which unit it was written, and a code may be declared after the record was taken.
    """
    codes = [code for field in station.fields.values() for code in field.error_codes]
    codes = [code for code in codes if not _from_fahrenheit([code])]  # or it was given as it is stored
    if station.kind != "borehole" or not codes:
        return []
    places = raw.deployments[np.isin(raw.values, [*codes, *_in_celsius(codes, "F")]).any(axis=1)]

    def were_converted(values_c: NDArray[np.float64]) -> bool:
        """Whether the values came from °F: some are no whole thousandths of °C, and all are whole thousandths
        of °F.
        """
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
    raw: Raw,
    flags: NDArray[np.int8],
    keeps: NDArray[np.int8],
    rounding: float,
) -> NDArray[np.intp]:
    """For each time and channel that has any value, the index of the raw value that goes into the series.

    Good values that differ from each other are flagged as conflicts.
    """
    found, given, width = np.flatnonzero(cells >= 0), raw.values.ravel(), raw.values.shape[1]
    has_rivals = np.bincount(cells[found])[cells[found]] > 1
    rivals = found[has_rivals]
    in_turn = np.where(keeps[rivals] < 0, -1 - raw.last_turns[rivals // width], rivals)
    rivals = rivals[np.lexsort((in_turn, flags[rivals] != Flag.good, cells[rivals]))]
    _, firsts, of_cell = np.unique(cells[rivals], return_index=True, return_inverse=True)
    best, is_good = rivals[firsts][of_cell], flags[rivals] == Flag.good
    differs = is_good & (np.abs(given[rivals] - given[best]) > rounding)
    row, best_row, end = rivals // width, best // width, (keeps[best] < 0).astype(int)
    is_ordered = np.where(
        (raw.runs[row] == raw.runs[best_row]) & (raw.runs[row] != SEVERAL_RUNS),
        # Numbers contradict the revisions if a row went in with an outdated site file.
        (raw.numbers[row, end] < raw.numbers[best_row, end]) == end,
        raw.revisions[row] != raw.revisions[best_row],
    )
    is_open = np.isin(of_cell, of_cell[differs & ~(is_ordered & (keeps[best] != 0))])
    flags[rivals[differs | (is_open & is_good)]] = Flag.conflict
    return np.concatenate([found[~has_rivals], rivals[firsts]])
