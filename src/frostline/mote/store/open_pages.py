"""Finding the *open* pages on a mote's flash: those that were stored and have not sealed
(journal/late-seal.md).

A later round may seal them by a *late vote*. A page's *bound* is a number from which that round's leader
knows how many votes it needs, and a share's *flag* says that it has sealed.

RAM has no table of open pages, however long they wait. Each function reads the log of pages (the `stream`)
from the position `first` on, and what cannot be read counts as absent. That may put a seal off, but never
causes one.
"""

from collections.abc import Iterator

from frostline.coding.primitives import crc32
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.packing import unpack_integers
from frostline.formats.page_log import (
    BOUND,
    CANNOT_SEAL,
    CLOSES_SHARE,
    KIND_BITS,
    OPENS_SHARE,
    SHARE,
    name_in,
)
from frostline.mote.store.stream import Entry, Stream

_OLDER_PAGES = 8  # in a row, at which a search backwards ends. Fewer may be of a leader with a slow clock
_FLAGS_AT_ONCE = 128


def _opens_share(record: bytes) -> bool:
    return record != b"" and record[0] & (KIND_BITS | OPENS_SHARE) == SHARE | OPENS_SHARE


def listable(stream: Stream, first: int) -> Iterator[tuple[bytes, int, bool]]:
    """Yield the name, the bound and the flag of each open page that has a bound.

    A record of a bound applies to the rest of its block, but not past unreadable bytes, which may hide a
    newer one.
    """
    bound = block = 0
    for one in stream.entries(first, skips_unread=True):
        if one.before or one.position // BLOCK_BYTES != block:
            bound, block = 0, one.position // BLOCK_BYTES
        if one.record and one.is_sure:
            if one.record[0] == BOUND:
                bound = sum(unpack_integers(one.record[1:]))
            elif bound and _opens_share(one.record) and one.record[0] & CANNOT_SEAL:
                yield name_in(one.record), bound, one.is_flagged


def _entries_since(stream: Stream, first: int, oldest: bytes) -> Iterator[Entry]:
    """The stream's entries from a little before the page `oldest` to the end.

    The search goes backwards, so that a large flash need not be read whole.
    """
    older = 0
    for segment in reversed(stream.segments):
        last = min(stream.end_of(segment) - 1, stream.end) // BLOCK_BYTES * BLOCK_BYTES
        for start in range(last, max(stream.start_of(segment) - 1, first), -BLOCK_BYTES):
            entries = stream.entries(start, start + BLOCK_BYTES, True)
            for name in reversed([name_in(one.record) for one in entries if _opens_share(one.record)]):
                older = older + 1 if name < oldest else 0
            if older >= _OLDER_PAGES:
                return stream.entries(start, skips_unread=True)
    return stream.entries(first, skips_unread=True)


def _page_of(one: Entry) -> bytes:
    """The name of the page of which this entry is a share, or b"" if the entry is no share or is in doubt."""
    return name_in(one.record) if one.record and one.is_sure and one.record[0] & KIND_BITS == SHARE else b""


def read_back(stream: Stream, first: int, names: list[bytes]) -> tuple[int, bytes, int]:
    """Read back the mote's shares of the pages in `names`, before it votes for them again.

    Returns a bitmap of the pages whose shares are whole, and two things for the vote's record: the name of
    the first of those shares, and a checksum of the names of all shares from there on.
    """
    found, opened, oldest, digest = 0, b"", b"", 0
    for one in _entries_since(stream, first, min(names)) if names else ():
        name = _page_of(one)
        if not oldest and name in names:
            oldest = name
        if oldest:
            digest = crc32(name, digest)
        if _opens_share(one.record):
            opened = name
        elif one.before or name != opened:
            opened = b""
        if opened and one.record[0] & CLOSES_SHARE and opened in names:
            found, opened = found | 1 << names.index(name), b""
    return found, oldest, digest


def unflagged(stream: Stream, first: int, names: list[bytes]) -> Iterator[list[int]]:
    """Yield the positions of those pages' share records that are not yet flagged, a few at a time."""
    positions = []
    for one in _entries_since(stream, first, min(names)) if names else ():
        if not one.is_flagged and _page_of(one) in names:
            positions.append(one.position)
        if positions and (len(positions) == _FLAGS_AT_ONCE or not one.record):
            yield positions
            positions = []
