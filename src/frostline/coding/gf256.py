"""GF(256): bytes are its elements, XOR is its addition, and products come from one table."""

POLYNOMIAL = 0x11D


def _powers_of_two() -> bytes:
    """Two generates the field, so these are its 255 elements other than zero."""
    powers = [1]
    while len(powers) < 255:
        doubled = powers[-1] << 1
        powers.append(doubled ^ POLYNOMIAL if doubled > 0xFF else doubled)
    return bytes(powers)


_POWERS = _powers_of_two()
_LOGARITHMS = bytes(_POWERS.index(element) for element in range(1, 256))


def _multiples(logarithm: int) -> bytes:
    return b"\0" + _LOGARITHMS.translate((_POWERS * 2)[logarithm : logarithm + 256])


# `row.translate(PRODUCTS[factor])` multiplies a whole row.
PRODUCTS = (bytes(256), *map(_multiples, _LOGARITHMS))


def inverse(element: int) -> int:
    if element == 0:
        raise ZeroDivisionError("zero has no inverse")
    return _POWERS[-_LOGARITHMS[element - 1]]
