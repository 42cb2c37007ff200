"""Packing the fates of readings into ranges, small enough to wait on the flash while the disk fails.

A reading's *fate* is that it has sealed, is held unsealed by a quorum, or was fetched by a drone. A mote
numbers its readings from each boot, and they mostly meet their fates in that order. So each boot needs about
one *run*, which is a range of numbers with one fate.
"""

from collections.abc import Iterable
from contextlib import suppress
from struct import Struct
from typing import NamedTuple

from frostline.formats.numbers import number_in
from frostline.formats.reading import salt_of, stamp_s_of
from frostline.mote.store.entry import RECORD_BYTES_MAX

_RUN = Struct(">QII")  # the first has the bits of its fate, its first number, and its count
_COUNTS = 1 << 28
_SEALED = 1 << 63
_FETCHED = 1 << 27
_BITS = {"sealed": _SEALED, "fetched": _FETCHED, "held": _SEALED + _FETCHED, "expired": 0}
_STATES = {bits: state for state, bits in _BITS.items()}
RUN_BYTES = _RUN.size
RUNS_MAX = (RECORD_BYTES_MAX - 1) // RUN_BYTES


class Run(NamedTuple):
    """A range of consecutively numbered readings that have one fate.

    It also has their times, since another boot may have used the same numbers.
    """

    state: str
    first: int
    last: int
    earliest_s: int
    latest_s: int

    def includes(self, one: "Run") -> bool:
        """Whether this run has the one reading of the run `one`."""
        return self.first <= one.first <= self.last and self.earliest_s <= one.earliest_s <= self.latest_s


def runs_of(fates: Iterable[tuple[str, str]], known: Iterable[Run] = ()) -> list[Run]:
    """The fewest runs that hold both these fates and the `known` runs, the longest first."""
    parts = list(known)
    for reading, state in fates:
        with suppress(ValueError, IndexError, OverflowError):  # it is no id
            number, at_s = number_in(salt_of(reading)), int(stamp_s_of(reading))
            parts.append(Run(state, number, number, at_s, at_s))
    runs: list[Run] = []
    for part in sorted(parts):
        if runs and (run := runs[-1]).state == part.state and part.first == run.last + 1:
            times_s = min(run.earliest_s, part.earliest_s), max(run.latest_s, part.latest_s)
            runs[-1] = Run(run.state, run.first, part.last, *times_s)
        elif not (runs and runs[-1].state == part.state and part.last <= runs[-1].last):
            runs.append(part)
    return sorted(runs, key=lambda run: run.first - run.last)


def pack_runs(runs: Iterable[Run]) -> bytes:
    return b"".join(
        _RUN.pack(_BITS[state] + first * _COUNTS + last - first, *times_s)
        for state, first, last, *times_s in runs
    )


def parse_runs(packed: bytes) -> list[Run]:
    runs = []
    for head, earliest_s, latest_s in _RUN.iter_unpack(packed[: len(packed) // RUN_BYTES * RUN_BYTES]):
        first, more = divmod(head % _SEALED, _COUNTS)
        state = _STATES[head & (_SEALED + _FETCHED)]
        runs.append(Run(state, first, first + more % _FETCHED, earliest_s, latest_s))
    return runs
