"""What the motes' processors spent, in a run on a radio that sleeps (docs/results.md).

`frostline sim --processor` counts a sample of motes and hours exactly, and leaves processor.csv. All other
bytecodes are estimated from what the radio did.
"""

from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import groupby
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from frostline.csv_files import parse_as, read_table
from frostline.formats.csl import CHANNELS_USED, SWEEPS
from frostline.formats.survey_file import read_survey
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.record.events import RadioRow

PROCESSOR_FILE = "processor.csv"
MJ_PER_BYTECODE = 35e-6  # an estimate for MicroPython on an nRF52840
# Fitted to exact counts on the board (journal/rate-and-energy.md). `benchmarks.processor` refits them.
_HOURLY_BYTECODES = 51_000
_SENT_FRAME_BYTECODES, _HEARD_FRAME_BYTECODES = 11_000, 2_670
_SENT_BYTE_SAVES, _HEARD_BYTE_SAVES = 82, 29  # since long frames go in trains, of one order each
# Motes that boot together sound in the first hour, and the probes of a sweep take only one order.
_HEARD_PROBES_PERCENT, _HEARD_PROBES_MAX = 75, 900  # of the frames that a mote hears in that hour

_ByHourAndMote = dict[tuple[int, int], float]


class ProcessorRow(NamedTuple):
    """One row of processor.csv: the bytecodes that one mote ran in one hour."""

    hour: int
    mote: int
    bytecodes: int
    visit_bytecodes: int  # for the drone, which are not among the others
    is_busy: int  # it was counted for being among the busiest, and so says little of the rest


def estimated_bytecodes(row: RadioRow) -> int:
    sent = _SENT_FRAME_BYTECODES * row.tx_frames - _SENT_BYTE_SAVES * row.tx_bytes
    heard = _HEARD_FRAME_BYTECODES * row.rx_frames - _HEARD_BYTE_SAVES * row.rx_bytes
    if row.hour == 0 and row.tx_frames > CHANNELS_USED * SWEEPS:  # so it has sounded
        probes_heard = min(_HEARD_PROBES_PERCENT * row.rx_frames // 100, _HEARD_PROBES_MAX)
        sent -= _SENT_FRAME_BYTECODES * (CHANNELS_USED - 1) * SWEEPS
        heard -= _HEARD_FRAME_BYTECODES * probes_heard * (CHANNELS_USED - 1) // CHANNELS_USED
    return _HOURLY_BYTECODES + max(sent + heard, 0)


class Processors(NamedTuple):
    energies_mj: list[float]  # one for each row of the radio's
    counted_motes: int


def processors_of(run: Path, radio: Sequence[RadioRow]) -> Processors | None:
    """The energy of the motes' processors in a run, counted or estimated.

    Return None on the ideal radio, and for a rival link layer that was not counted, since the estimate was
    not fitted to it.
    """
    path = run / PROCESSOR_FILE
    rows = read_table(path, partial(parse_as, ProcessorRow)) if path.exists() else []
    survey = run / "survey.toml"
    if not (rows or (survey.exists() and read_survey(survey).link_layer == DEFAULT_SLEEPING)):
        return None
    bytecodes = {(row.hour, row.mote): float(estimated_bytecodes(row)) for row in radio}
    for is_first in True, False:  # the first hour has the boots, and is like no other
        part = {cell: estimate for cell, estimate in bytecodes.items() if (cell[0] == 0) == is_first}
        bytecodes |= _corrected(part, [row for row in rows if row[:2] in part])
    return Processors(
        [MJ_PER_BYTECODE * count for count in bytecodes.values()], len({row.mote for row in rows})
    )


def _corrected(estimates: _ByHourAndMote, rows: Sequence[ProcessorRow]) -> _ByHourAndMote:
    """Scale the estimated bytecodes of each mote and hour to agree with the sample that was counted exactly.

    A counted mote's other hours are scaled by its own sample, and other motes by those that are about as
    busy.
    """

    def level_and_scale(some: Sequence[ProcessorRow]) -> tuple[float, float]:
        level = fmean(estimates[row[:2]] for row in some)
        return level, fmean(row.bytecodes for row in some) / level

    if not rows:
        return estimates
    (low, usual), (high, busy) = (
        level_and_scale([row for row in rows if row.is_busy == is_busy] or rows) for is_busy in (0, 1)
    )
    by_mote = groupby(sorted(rows, key=lambda row: row.mote), lambda row: row.mote)
    own = {mote: level_and_scale([*some])[1] for mote, some in by_mote}

    def scale(mote: int, estimate: float) -> float:
        busyness = min(max((estimate - low) / (high - low), 0), 1) if high > low else 0
        return own.get(mote, usual + busyness * (busy - usual))

    scaled = {cell: estimate * scale(cell[1], estimate) for cell, estimate in estimates.items()}
    return scaled | {row[:2]: row.bytecodes for row in rows}


def method_of(counted_motes: int) -> str:
    """A phrase that says whether the processors' energy was counted or estimated, to print beside it."""
    return f"counted on {counted_motes:,} motes" if counted_motes else "estimated from the frames"


def means_by_mote(radio: Sequence[RadioRow], amounts: Sequence[float]) -> dict[int, float]:
    """Each mote's mean of `amounts`, which has one value for each row of `radio`, over the hours
    it was up.
    """
    hourly = defaultdict(list)
    for row, amount in zip(radio, amounts, strict=True):
        hourly[row.mote].append(amount)
    return {mote: fmean(own) for mote, own in hourly.items()}
