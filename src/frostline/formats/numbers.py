"""How a source numbers its readings, in the 36 bits of their salt and so under its MAC.

Each boot draws a random *base*, whose lowest nine bits are 0. Its nth reading has the base plus 2n, counting
from 0, plus 1 if the source has refused a reading since the one before. So two readings with consecutive
numbers prove that nothing was accepted or refused between them, with no quorum and no clock. That those of
two boots pass for consecutive has a chance of 2⁻³⁵.
"""

BASE_STEP = 512
NUMBERS = 1 << 35


def salt_of(number: int, follows_refusal: bool) -> int:
    return 2 * (number % NUMBERS) + follows_refusal


def number_in(salt: int) -> int:
    return salt // 2 % NUMBERS


def follows_refusal(salt: int) -> bool:
    return salt & 1 == 1


def surely_before(number: int) -> int:
    """The least number of readings that the same boot had accepted before the one with this number."""
    return number % (BASE_STEP // 2)


def serial_of(salt: int) -> int:
    """The *serial* by which a receipt names a reading: its number, plus `NUMBERS` if its salt is odd.

    The number alone would not do, since 0.2.0 counted salts by ones, and so gave two readings each number.
    """
    return number_in(salt) + NUMBERS * (salt & 1)


def range_name(start: int, end: int) -> str:
    """A name for the readings with serials from `start` to just before `end`, for a notice to the sensor.

    It stands where a reading's id would, but is not one.
    """
    return f"#{start:x}-{end:x}"


def range_in(name: str) -> range:
    """The serials that a name from `range_name` stands for. The range is empty for a reading's own id."""
    start, _, end = name[1:].partition("-")
    return range(int(start, 16), int(end, 16)) if name.startswith("#") else range(0)
