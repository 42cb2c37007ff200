"""A share: all that one mote stores of one page, but for the page's name and outcome, which its record has.

    byte 0    generation size less 1 (6 bits), then `max_age_hours`, or 3 if a later byte has it (2 bits)
    byte 1    slices less 1 (5 bits), sums less 1 (2 bits), and whether the rows are spelt out (1 bit)
    rows      the mote's row in a byte. Spelt out: twice the rows each, plus 1 over GF(65,536), in a byte,
              then the row in two and, if each mote has several, the rows in use in two
    age       `max_age_hours`, if it is 3 or more
    widths    runs of batches, by number, whose sums have one width. A width of 0 is a batch not held.
              A run is 0, its length less 1 (3 bits) and its width (4 bits), or 15 if the next byte has that.
              The last is 1 and its length (7 bits), and its width is what the data leaves
    data      the first sum of each batch held, then the second of each, and so on

So a usual page has five or six bytes besides its data, and a page of one batch has four.
"""

from frostline.coding.shares import Coding
from frostline.formats.malformed import Malformed

GENERATION_SIZE_MAX = 64
SLICES_MAX = 32
SUMS_MAX = 4
BATCHES_MAX = 127  # in a page
WIDTH_MAX = 255
HEAD_BYTES_MAX = 8  # before the widths
WIDTH_BYTES_MAX = 2  # for each batch
_AGE_FOLLOWS = 3
_WIDTH_FOLLOWS = 15
_RUN_MAX = 8
_LAST_RUN = 0x80


class Share:
    """A share that has been parsed."""

    def __init__(self, coding: Coding, row: int, max_age_hours: int, widths: bytes, data: bytes) -> None:
        self.coding = coding
        self.row = row  # the mote's first
        self.max_age_hours = max_age_hours  # which is part of each batch's name (batch.py)
        self.widths = widths  # by batch number, up to the last that it holds
        self.data = data

    @property
    def held(self) -> int:
        """The batches that it holds, as a bitmap."""
        return sum([1 << number for number, width in enumerate(self.widths) if width])

    def parts(self) -> list[bytes]:
        """What `pack_share` was given, up to the last batch held."""
        length = len(self.data) // self.coding.sums
        parts = []
        start = 0
        for width in self.widths:
            starts = range(start, start + len(self.data), length)
            parts.append(b"".join([self.data[at : at + width] for at in starts]))
            start += width
        return parts


def pack_share(coding: Coding, row: int, max_age_hours: int, parts: list[bytes]) -> bytes:
    """`parts` has by batch number what `sums_of` gave, or nothing for a batch that the mote lacks.

    There is no share of nothing, so at least one must be held.
    """
    widths = [len(part) // coding.sums for part in parts]
    while widths and not widths[-1]:
        widths.pop()
    is_whole = sum(widths) * coding.sums == sum([len(part) for part in parts])
    if not (is_whole and 0 < len(widths) <= BATCHES_MAX and max(widths) <= WIDTH_MAX):
        raise ValueError("these parts make no share")
    if not _is_sound(coding, row):
        raise ValueError("no share has this coding and row")
    raw = _pack_head(coding, row, max_age_hours) + _pack_widths(widths)
    for place in range(coding.sums):
        for number, width in enumerate(widths):
            raw.extend(parts[number][place * width : (place + 1) * width])
    return bytes(raw)


def pack_shares(
    coding: Coding, row: int, max_age_hours: int, parts: list[bytes], most_bytes: int
) -> list[bytes]:
    """The same in pieces of at most this size, each a share of some of the batches. There may be none."""
    shares = []
    waiting = [number for number, part in enumerate(parts) if part]
    while waiting:
        count = total = 0
        while count < len(waiting) and total + len(parts[waiting[count]]) < most_bytes:
            count, total = count + 1, total + len(parts[waiting[count]])
        while True:
            if not count:
                raise ValueError("a batch's part does not fit")
            taken = [b""] * waiting[0] + parts[waiting[0] : waiting[count - 1] + 1]
            if len(raw := pack_share(coding, row, max_age_hours, taken)) <= most_bytes:
                break
            count -= 1
        shares.append(raw)
        waiting = waiting[count:]
    return shares


def parse_share(raw: bytes) -> Share:
    try:
        coding, row, max_age_hours, at = _parse_head(raw)
        widths, at = _parse_widths(raw, at, coding.sums)
    except IndexError:
        raise Malformed("a share ends early") from None
    if not _is_sound(coding, row):
        raise Malformed("a share's coding is impossible")
    return Share(coding, row, max_age_hours, widths, raw[at:])


def row_place(raw: bytes) -> tuple[int, int]:
    """Where a share has its row, which is all that differs between motes before the data, as a rule."""
    return (3, 5) if raw[1:2] and raw[1] & 1 else (2, 3)


def _is_sound(coding: Coding, row: int) -> bool:
    rows_max = (1 << 8 * coding.degree) - 1
    return (
        coding.degree in (1, 2)
        and 0 < coding.rows_each <= coding.generation_size <= GENERATION_SIZE_MAX
        and 0 < coding.slices <= SLICES_MAX
        and coding.slices % coding.degree == 0
        and 0 < coding.sums <= SUMS_MAX
        and (coding.rows_each == 1 or coding.rows_each <= coding.rows <= rows_max)
        and coding.has_row(row)
    )


def _pack_head(coding: Coding, row: int, max_age_hours: int) -> bytearray:
    is_spelt_out = coding.degree > 1 or coding.rows_each > 1
    head = bytearray()
    head.append((coding.generation_size - 1) << 2 | min(max_age_hours, _AGE_FOLLOWS))
    head.append((coding.slices - 1) << 3 | (coding.sums - 1) << 1 | int(is_spelt_out))
    if is_spelt_out:
        head.append(coding.rows_each << 1 | (coding.degree - 1))
        head.extend(row.to_bytes(2, "big"))
        if coding.rows:
            head.extend(coding.rows.to_bytes(2, "big"))
    else:
        head.append(row)
    if max_age_hours >= _AGE_FOLLOWS:
        head.append(max_age_hours)
    return head


def _parse_head(raw: bytes) -> tuple[Coding, int, int, int]:
    degree, rows_each, rows, row, at = 1, 1, 0, raw[2], 3
    if raw[1] & 1:
        degree, rows_each, row, at = 1 + (raw[2] & 1), raw[2] >> 1, raw[3] << 8 | raw[4], 5
        if rows_each > 1:
            rows, at = raw[5] << 8 | raw[6], 7
    max_age_hours = raw[0] & 3
    if max_age_hours == _AGE_FOLLOWS:
        max_age_hours, at = raw[at], at + 1
    coding = Coding(1 + (raw[0] >> 2), degree, 1 + (raw[1] >> 3), 1 + (raw[1] >> 1 & 3), rows_each, rows)
    return coding, row, max_age_hours, at


def _pack_widths(widths: list[int]) -> bytearray:
    last = len(widths) - 1  # where the last run begins
    while last and widths[last - 1] == widths[-1]:
        last -= 1
    runs = bytearray()
    start = 0
    while start < last:
        width, count = widths[start], 1
        while count < _RUN_MAX and widths[start + count] == width:
            count += 1
        runs.append((count - 1) << 4 | min(width, _WIDTH_FOLLOWS))
        if width >= _WIDTH_FOLLOWS:
            runs.append(width)
        start += count
    runs.append(_LAST_RUN | (len(widths) - last))
    return runs


def _parse_widths(raw: bytes, at: int, sums: int) -> tuple[bytes, int]:
    widths = b""
    while raw[at] < _LAST_RUN and len(widths) < BATCHES_MAX:
        count, width, at = 1 + (raw[at] >> 4), raw[at] & 15, at + 1
        if width == _WIDTH_FOLLOWS:
            width, at = raw[at], at + 1
        widths += bytes((width,)) * count
    count, at = raw[at] - _LAST_RUN, at + 1
    left = len(raw) - at - sums * sum(widths)
    if not 0 < count <= BATCHES_MAX - len(widths) or left % (sums * count):
        raise Malformed("a share's size is not what its widths say")
    if not 0 < left <= WIDTH_MAX * sums * count:
        raise Malformed("a share's last batches have no width")
    return widths + bytes((left // (sums * count),)) * count, at
