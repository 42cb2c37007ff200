"""GF(65,536), built on GF(256) so that the same kernels, and the same decoder, serve both.

An element is a + b·y, where y² = y + 32. A vector is all its a's, then all its b's. The vectors v and y·v
span over GF(256) what v alone spans over GF(65,536).
"""

from frostline.coding.primitives import combine

Y_SQUARED_LESS_Y = 32  # y² + y takes this value nowhere in GF(256), which is what makes a field
_NEW_A, _NEW_B = bytes((0, Y_SQUARED_LESS_Y)), b"\1\1"  # as weights of the old a and b


def times_y(vector: bytes) -> bytes:
    return combine(_NEW_A, vector) + combine(_NEW_B, vector)


def powers(x: int, count: int) -> bytes:
    """The vector (1, x, x², …), where the low byte of x is its a and the high byte its b."""
    low, high = bytes((1, x & 0xFF)), bytes((0, x >> 8))
    while len(low) < count:  # the powers so far, times the last of them, are as many more
        both = low[1:] + high[1:]
        product = combine(low[-1:] + high[-1:], both + times_y(both)) if x >> 8 else combine(low[-1:], both)
        half = len(both) // 2
        low, high = low + product[:half], high + product[half:]
    return low[:count] + high[:count]
