"""The row kernel of frostline/coding/reference.py, by logarithms: MicroPython has no `bytes.translate`."""

_POWERS = bytearray(510)  # twice over, so that two logarithms may be added
_LOGARITHMS = bytearray(256)


def _fill_tables() -> None:
    element = 1
    for exponent in range(255):
        _POWERS[exponent] = _POWERS[exponent + 255] = element
        _LOGARITHMS[element] = exponent
        element = element << 1 ^ (0x11D if element & 0x80 else 0)


_fill_tables()


def combine(weights: bytes, rows: bytes | bytearray) -> bytes:
    length = len(rows) // len(weights) if weights else 0
    if length * len(weights) != len(rows):
        raise ValueError("there must be one weight for each row")
    total = bytearray(length)
    for at, element in enumerate(rows):
        if element and (weight := weights[at // length]):
            total[at % length] ^= _POWERS[_LOGARITHMS[weight] + _LOGARITHMS[element]]
    return bytes(total)
