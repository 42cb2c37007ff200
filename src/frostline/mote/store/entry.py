"""How one record lies on flash, as an *entry*: a flag, a length, the record and a CRC-32.

The checksum also covers a *seed*, which says where the entry belongs. So bytes that are left from an earlier
use of a block, or are quoted inside another record, are never taken for an entry. It does not cover the flag,
which is written blank and may be set later, to a value that neither all zeros nor all ones can give.

Noise could still give that value. So a reading's seal is recorded by a longer *mark*: the flag and 19 more
bits, of which at most one may be wrong. Those bits take the place of its source's id, which is *common* to
all readings of a segment of flash, and is kept in that segment's headers instead. The first of them
overwrites the reading's flag of urgency, which the checksum gives back. The checksum is of the record as it
was given, and so holds whatever becomes of the mark.
"""

from frostline.coding.primitives import crc32

RECORD_BYTES_MAX = 250
OVERHEAD_BYTES = 6
ENTRY_BYTES_MAX = RECORD_BYTES_MAX + OVERHEAD_BYTES
CHECK_BYTES = 4
FLAG_SET = b"\x10"
FLAG_ACCEPTED = b"\xf8"  # of a reading that has been read back, so that damage to it is no torn write
FLAG_PROBED = b"\x7f"  # it still counts as blank, and can still be set
_KEPT_BIT = FLAG_SET[0]
NOTHING_COMMON = -1
_COMMON_BITS = 0x7FFFF0  # of the three bytes from here on, in an entry
_URGENT = 0x400000  # of those bits
_COMMON_AT, _COMMON_END = 4, 7
_MARK_ONES, _MARK_ZEROS = 0x010110, 0x020220  # so that none of its bytes is blank or zero

_RESIDUE = 0x2144DF1C  # the CRC-32 of any message followed by its own CRC-32
_POLYNOMIAL = 0xEDB88320  # of CRC-32, lowest power first. It is the syndrome of a flip in the very last bit


def pack(record: bytes, seed: int) -> bytes:
    """The bytes of the entry for `record`, without its flag: the length, the record and the checksum."""
    body = bytes((len(record),)) + record
    return body + crc32(body, seed).to_bytes(CHECK_BYTES, "little")


def is_cleared(flag: int) -> bool:
    """Whether at most one bit of the byte is still 1. That is how a flag was set up to format 8."""
    return flag & (flag - 1) == 0


def is_blank(flag: int) -> bool:
    """Whether the byte is blank (0xFF), but for one bit at most."""
    return is_cleared(flag ^ 0xFF)


def is_set(flag: int) -> bool:
    """Whether a flag is set: the bit of `FLAG_SET` is still 1, and at least six of the others are cleared."""
    return flag & _KEPT_BIT != 0 and is_cleared(flag ^ _KEPT_BIT)


def common_in(record: bytes) -> int:
    if len(record) < _COMMON_END:
        return NOTHING_COMMON
    return _bits_in(bytes(2) + record[:_COMMON_END]) & ~_URGENT


def _bits_in(data: bytes) -> int:
    return int.from_bytes(data[_COMMON_AT:_COMMON_END], "big") & _COMMON_BITS


def with_common(data: bytes, bits: int = _COMMON_BITS) -> bytes:
    """The entry `data`, with `bits` written where its source's id or its seal mark goes."""
    others = int.from_bytes(data[_COMMON_AT:_COMMON_END], "big") & ~_COMMON_BITS
    return data[:_COMMON_AT] + (others | bits).to_bytes(_COMMON_END - _COMMON_AT, "big") + data[_COMMON_END:]


def _mark_of(record: bytes, seed: int) -> int:
    return (crc32(record, seed) | _MARK_ONES) & (_COMMON_BITS ^ _MARK_ZEROS)


def marked(record: bytes, seed: int) -> bytes:
    """The first bytes of the record's entry once it is marked as sealed.

    If a power cut interrupts the marking, writing them again completes it.
    """
    return with_common(FLAG_SET + bytes((len(record),)) + record, _mark_of(record, seed))[:_COMMON_END]


def has_mark(data: bytes, record: bytes, seed: int) -> bool:
    return is_cleared(data[0] ^ _KEPT_BIT) and is_cleared(
        (data[0] ^ _KEPT_BIT) << 19 | (_bits_in(data) ^ _mark_of(record, seed)) >> 4
    )


def unpack(data: bytes, seed: int, common: int = NOTHING_COMMON) -> bytes | None:
    """The record of the entry with which `data` begins, or None if that entry is not intact."""
    if common != NOTHING_COMMON:
        record = unpack(with_common(data, common), seed) or unpack(with_common(data, common | _URGENT), seed)
        return record or unpack(data, seed)
    length = data[1]
    end = length + OVERHEAD_BYTES
    if 0 < length <= RECORD_BYTES_MAX and end <= len(data) and crc32(data[1:end], seed) == _RESIDUE:
        return data[2 : end - CHECK_BYTES]
    return None


def mend(data: bytes, seed: int, common: int = NOTHING_COMMON) -> bytes | None:
    """The record of the entry with which `data` begins, with one flipped bit corrected, or None.

    Noise passes for such an entry 5 times in 10 million.
    """
    if common != NOTHING_COMMON:
        record = mend(with_common(data, common), seed) or mend(with_common(data, common | _URGENT), seed)
        return record or mend(data, seed)
    length = data[1]
    end = length + OVERHEAD_BYTES
    if 0 < length <= RECORD_BYTES_MAX and end <= len(data):
        bit = flipped_bit(crc32(data[1:end], seed) ^ _RESIDUE, length + CHECK_BYTES)
        if bit is not None:
            mended = bytearray(data[2:end])
            mended[bit >> 3] ^= 1 << (bit & 7)
            return bytes(mended[:length])
    for place in range(8):
        record = unpack(bytes((0, length ^ 1 << place)) + data[2:], seed)
        if record:
            return record
    return None


def flipped_bit(syndrome: int, size: int) -> int | None:
    """The position of the one flipped bit, in the last `size` bytes, that would explain a CRC's error
    (`syndrome`).

    Returns None if no single bit would. A CRC is linear, so a flip changes it by an amount that depends only
    on its distance from the end. A table of those amounts would be quicker, but it would have 2,032 entries,
    and damage is rare.
    """
    change = _POLYNOMIAL
    for bit in range(8 * size - 1, -1, -1):
        if change == syndrome:
            return bit
        change = change >> 1 ^ _POLYNOMIAL if change & 1 else change >> 1
    return None
