"""How a source numbers its readings, so that the drone can tell when one is missing.

The number is in the reading's *salt*, a field of 36 bits that its signature covers. Each boot of the mote
draws a random *base*, whose lowest nine bits are 0. Its nth reading has the salt base + 2n, counting from 0,
plus 1 if the source has refused a reading since the one before. So two readings with consecutive numbers
prove that nothing was accepted or refused between them, with no quorum and no clock. The chance that readings
of two boots pass for consecutive is 2⁻³⁵.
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
    """A lower bound on how many readings the same boot had accepted before the one with this number."""
    return number % (BASE_STEP // 2)


def serial_of(salt: int) -> int:
    """The *serial* of the reading with this salt: a number by which a mote can still name it after erasing
    it.

    It is the reading's number, plus `NUMBERS` if the salt is odd. That keeps the two salts of one number
    apart, which matters because release 0.2.0 gave them to different readings.
    """
    return number_in(salt) + NUMBERS * (salt & 1)


def range_name(start: int, end: int) -> str:
    """A name for all the readings with serial numbers from `start` to just before `end`.

    A notice to the sensor uses it in place of one reading's id.
    """
    return f"#{start:x}-{end:x}"


def range_in(name: str) -> range:
    """The serials that a name from `range_name` stands for. The range is empty for a reading's own id."""
    start, _, end = name[1:].partition("-")
    return range(int(start, 16), int(end, 16)) if name.startswith("#") else range(0)
