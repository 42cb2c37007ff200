"""Two row kernels of frostline/coding/reference.py, by logarithms: MicroPython has no `bytes.translate`."""

_POWERS = bytearray(510)  # twice over, so that two logarithms may be added
_LOGARITHMS = bytearray(256)


def _fill_tables() -> None:
    element = 1
    for exponent in range(255):
        _POWERS[exponent] = _POWERS[exponent + 255] = element
        _LOGARITHMS[element] = exponent
        element = element << 1 ^ (0x11D if element & 0x80 else 0)


_fill_tables()


def _add(total: bytearray, to: int, weight: int, rows: bytes | bytearray, start: int, length: int) -> None:
    if weight:
        logarithm = _LOGARITHMS[weight]
        for column in range(length):
            if element := rows[start + column]:
                total[to + column] ^= _POWERS[logarithm + _LOGARITHMS[element]]


def combine(weights: bytes, rows: bytes | bytearray) -> bytes:
    length = len(rows) // len(weights) if weights else 0
    if length * len(weights) != len(rows):
        raise ValueError("there must be one weight for each row")
    total = bytearray(length)
    for place, weight in enumerate(weights):
        _add(total, 0, weight, rows, place * length, length)
    return bytes(total)


def absorb(rows: bytearray, pivots: bytearray, size: int, row: bytes) -> bool:
    length = len(row)
    rest = bytearray(row)
    for place, column in enumerate(pivots):
        _add(rest, 0, row[column], rows, place * length, length)
    pivot = next((column for column in range(size) if rest[column]), size)
    if pivot == size:
        return False
    row = combine(bytes((_POWERS[255 - _LOGARITHMS[rest[pivot]]],)), rest)
    for start in range(0, len(rows), length):
        _add(rows, start, rows[start + pivot], row, 0, length)
    place = sum(column < pivot for column in pivots)
    pivots[place:place] = bytes((pivot,))
    rows[place * length : place * length] = row
    return True
