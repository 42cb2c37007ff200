"""Rank over GF(256), and a search for blind sets: motes that lack full rank for some batch.

The batches of a page have the same coefficients, and several rules ask about each, so answers are remembered.
"""

from hashlib import blake2b

import numpy as np

POLYNOMIAL = 0x11D


def _products():
    table = np.zeros((256, 256), np.uint8)
    shifted = np.arange(256)
    for bit in range(8):
        table ^= np.outer(shifted, np.arange(256) >> bit & 1).astype(np.uint8)
        shifted = shifted << 1 ^ (shifted >> 7) * POLYNOMIAL
    return table


TIMES = _products()
INVERSE = (TIMES == 1).argmax(axis=1)
_ANSWERS = {}


def _remembered(function, *arrays):
    key = function, *((one.shape, blake2b(one.tobytes()).digest()) for one in map(np.asarray, arrays))
    if key not in _ANSWERS:
        _ANSWERS[key] = function(*arrays)
    return _ANSWERS[key]


def _matrix(rows_of, motes):
    rows = [row for mote in motes for row in rows_of.get(mote, [])]
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1 if rows else 0)


def _eliminate(rows, pivot):
    """The rows modulo the pivot, one column shorter."""
    column = pivot.nonzero()[0][0]
    unit = TIMES[INVERSE[pivot[column]], pivot]
    reduced = np.ascontiguousarray(TIMES[unit].T).take(rows[:, column], axis=0)
    reduced ^= rows
    reduced[:, column] = reduced[:, -1]
    return reduced[:, :-1]


def has_full_rank(rows_of, motes):
    return _remembered(_has_full_rank, _matrix(rows_of, sorted(motes)))


def _has_full_rank(rows):
    while rows.any():
        rows = _eliminate(rows, rows[rows.any(axis=1).argmax()])
    return len(rows) > 0 and rows.size == 0


def blind_set(rows_of, motes, places, centre, wanders):
    """Those of `motes` whose rows all lie in one hyperplane, which is grown to take in as many as it can.

    Each step takes the commonest direction left, and among equals the one nearest to the centre. A search
    that wanders moves its centre to the mote that it took last.
    """
    owners = np.array([mote for mote in motes for _ in rows_of.get(mote, [])], int)
    return set(motes) - _remembered(_left_outside, _matrix(rows_of, motes), owners, places, centre, wanders)


def _left_outside(rows, owners, places, centre, wanders):
    while (is_left := rows.any(axis=1)).any():
        if not is_left.all():
            owners, rows = owners[is_left], rows[is_left]
        if rows.shape[1] == 1:
            return set(owners.tolist())
        counts = _parallel_counts(rows)
        commonest = np.flatnonzero(counts == counts.max())
        best = commonest[np.hypot(*(places[owners[commonest]] - centre).T).argmin()]
        centre = places[owners[best]] if wanders else centre
        rows = _eliminate(rows, rows[best])
    return set()


def _parallel_counts(rows):
    """For each row, how many have its direction. A few columns tell most rows apart, and cost far less."""
    scales = INVERSE[rows[np.arange(len(rows)), (rows != 0).argmax(axis=1)]][:, None]
    counts = _equal_counts(TIMES[scales, rows[:, np.linspace(0, rows.shape[1] - 1, 8, dtype=int)]], np.uint64)
    if (alike := counts > 1).any():
        counts[alike] = _equal_counts(TIMES[scales[alike], rows[alike]], f"V{rows.shape[1]}")
    return counts


def _equal_counts(rows, row_type):
    _, kind, counts = np.unique(np.ascontiguousarray(rows).view(row_type).ravel(), False, True, True)
    return counts[kind]
