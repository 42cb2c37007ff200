"""How one record lies on flash, and how it is found again after damage (docs/flash-log.md).

An entry is a commit marker, a length, the record and a CRC-32. The checksum also covers the entry's
*position*, so bytes left from an earlier lap of the ring, or quoted inside another record, are never taken
for an entry.
"""

from zlib import crc32

from frostline.mote.store.entry import flipped_bit

RECORD_BYTES_MAX = 200
OVERHEAD_BYTES = 6
COMMIT_MARKER = b"\x00"

_CHECK_BYTES = 4
_RESIDUE = 0x2144DF1C  # the CRC-32 of any message followed by its own CRC-32


def pack(record: bytes, position: int) -> bytes:
    """The entry without its commit marker, which is programmed later."""
    body = bytes([len(record)]) + record
    return body + crc32(body, crc32(position.to_bytes(8))).to_bytes(_CHECK_BYTES, "little")


def is_committed(marker: int) -> bool:
    """The bits of the marker vote, since some may have flipped."""
    return marker.bit_count() <= 4


def unpack(data: bytes, start: int, position: int, repair: bool = True) -> bytes | None:
    """The record of the entry at `data[start]`, with one flipped bit put right if `repair` allows."""
    if start + OVERHEAD_BYTES > len(data):
        return None
    seed = crc32(position.to_bytes(8))
    length = data[start + 1]
    end = start + length + OVERHEAD_BYTES
    if length <= RECORD_BYTES_MAX and end <= len(data):
        syndrome = crc32(data[start + 1 : end], seed) ^ _RESIDUE
        if not syndrome:
            return data[start + 2 : end - _CHECK_BYTES]
        if repair and (bit := flipped_bit(syndrome, length + _CHECK_BYTES)) is not None:
            mended = bytearray(data[start + 2 : end])
            mended[bit >> 3] ^= 1 << (bit & 7)
            return bytes(mended[:length])
    return _unpack_with_other_length(data, start, seed) if repair else None


def _unpack_with_other_length(data: bytes, start: int, seed: int) -> bytes | None:
    for bit in range(8):
        length = data[start + 1] ^ (1 << bit)
        end = start + length + OVERHEAD_BYTES
        if length > RECORD_BYTES_MAX or end > len(data):
            continue
        if crc32(bytes([length]) + data[start + 2 : end], seed) == _RESIDUE:
            return data[start + 2 : end - _CHECK_BYTES]
    return None


def search(data: bytes, starts: range, base: int) -> tuple[int, bytes] | None:
    """The first entry at any of `starts`. Repair is tried only behind a perfect marker: tried at every
    byte, it would sooner or later mend noise into a record."""
    for start in starts:
        record = unpack(data, start, base + start, repair=data[start] == COMMIT_MARKER[0])
        if record is not None:
            return start, record
    return None
