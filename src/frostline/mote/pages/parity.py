"""Spare fragments for a lossy link, each of which stands in for any fragment of its message that is lost.

Where no radio acknowledges and half of all frames are lost, it takes six frames to ask what is missing, and
each repair only halves that. So a burst goes with enough *parities* to be likely to arrive whole. Several
neighbours that share it may each lose other fragments, and the same parities serve them all.

A parity is a weighted sum of all the fragments in GF(256). The weights are a row of a Cauchy matrix, so any n
fragments and parities give back a message of n fragments. A mote of release 0.6.0 takes every parity for the
same stray fragment, and asks for what it lacks as usual.
"""

from collections.abc import Iterator
from math import ceil, sqrt
from typing import Final

from frostline.coding.primitives import combine
from frostline.formats.hops import FIRST_CAR, FRAGMENT_BYTES, FRAGMENTS_MAX

_PARITY: Final = 0  # in place of a fragment's number. The tag, the row and the last fragment's length follow
_HEAD_BYTES: Final = 4
ROWS: Final = 256 - FRAGMENTS_MAX
_SOUND_PRR: Final = 0.75  # over a better link, repairs are too few to be worth the sums
_SOUND_TRIES: Final = 140  # in hundredths
_WORST_PRR: Final = 0.4  # a lower rating may be stale, or the neighbour gone
# In standard deviations of the frames that arrive. One more frame then costs as much as it saves in repairs.
_MARGIN: Final = 0.6
_SHARED_MARGIN: Final = 1.0


def _inverses() -> bytes:
    powers, inverses = b"\1", bytearray(256)
    while len(powers) < 255:
        powers += combine(b"\2", powers[-1:])
    for at, power in enumerate(powers):
        inverses[power] = powers[-at]
    return bytes(inverses)


_INVERSES: Final = _inverses()


def is_lossy(prr: float, usual_tries: int) -> bool:
    """Whether a link that is rated at this `prr` needs parities.

    A rating may be stale or a guess, so the tries that the mote's answers have lately taken must bear it out.
    """
    return prr < _SOUND_PRR and usual_tries > _SOUND_TRIES


def spares_for(fragments: int, prr: float, is_shared: bool) -> int:
    """How many parities should follow so many `fragments`, where this share of all frames arrives."""
    prr = max(prr, _WORST_PRR)
    margin = (_SHARED_MARGIN if is_shared else _MARGIN) * sqrt(fragments * (1 - prr))
    return ceil((fragments + margin) / prr) - fragments


def _weights(row: int, places: list[int]) -> bytes:
    return bytes([_INVERSES[(FRAGMENTS_MAX + row % ROWS) ^ place] for place in places])


def _padded(fragment: bytes) -> bytes:
    return fragment + bytes(-len(fragment) % FRAGMENT_BYTES)


def parities(data: bytes, tag: int, first_row: int, count: int) -> Iterator[bytes]:
    """So many parities of the fragments of `data`."""
    rows = _padded(data)
    places, last_bytes = list(range(len(rows) // FRAGMENT_BYTES)), (len(data) - 1) % FRAGMENT_BYTES + 1
    for row in range(first_row, first_row + count):
        yield bytes((_PARITY, tag, row % ROWS, last_bytes)) + combine(_weights(row, places), rows)


def is_parity(car: bytes) -> bool:
    return len(car) == _HEAD_BYTES + FRAGMENT_BYTES and car[0] == _PARITY


def recover(cars: dict[int, bytes], count: int, sums: list[bytes]) -> None:
    """Fill in the fragments that `cars` lacks of its `count`, from at least as many different parities."""
    known = [at for at in range(count) if 0 < len(cars.get(FIRST_CAR + at, b"")) <= FRAGMENT_BYTES]
    lost = [at for at in range(count) if at not in known][: len(sums)]
    last_bytes, rows = sums[0][3], []
    have = b"".join([_padded(cars[FIRST_CAR + at]) for at in known])
    for _ in lost:
        one = sums.pop()
        rows.append(
            _weights(one[2], lost) + combine(_weights(one[2], known) + b"\1", have + one[_HEAD_BYTES:])
        )
    for at in range(len(lost)):  # Gauss and Jordan's elimination. No pivot of a Cauchy matrix is zero
        pivot = rows[at] = combine(bytes((_INVERSES[rows[at][at]],)), rows[at])
        for other, row in enumerate(rows):
            if other != at:
                rows[other] = combine(bytes((1, row[at])), row + pivot)
    for at in lost:
        cars[FIRST_CAR + at] = rows.pop(0)[len(lost) :][: last_bytes if at == count - 1 else FRAGMENT_BYTES]
