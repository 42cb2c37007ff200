"""Finding the late votes in a mote's log that no longer count, because it has since lost a share.

A *late vote* is for shares that the mote stored in earlier rounds, perhaps weeks before
(journal/late-seal.md). Its record names the first of those shares, and has a checksum of the names of all
shares from there on.

The drone reads the log as an *index* of its entries. A *hole* is a place in that at which an entry may be
missing. A boot is a break in the index, but no hole. A late vote is *void* if there is a hole after the first
share that it covers, and the checksum differs.
"""

import zlib
from typing import NamedTuple

from frostline.formats import page_log
from frostline.formats.page_log import AWAITS_LATE_VOTE, CANNOT_SEAL, CLOSES_SHARE, OPENS_SHARE


class VoidVote(NamedTuple):
    """A late vote that may cover a share which the mote no longer has."""

    round: bytes  # the name of the round in which it was cast
    since_s: float  # the mote has lost no share of a page that was assigned after this true time
    was_offered: bool  # an earlier visit offered this archive every share that may have been lost


class LateVoteReader:
    """Reads one mote's index from its start, and finds its void votes.

    The caller numbers the runs, which are the unbroken parts of the index (runs.py).
    """

    def __init__(self) -> None:
        self.void: dict[bytes, int] = {}  # by round: the run that follows the last hole before the vote
        self.reaches_further = False  # a vote may cover a share from before the index begins
        self.has_open_pages = False  # of rounds that could not seal, so that a list may yet name them
        self.has_inner_hole = False  # between two shares
        self._names: list[bytes] = []  # of each share's records, in order
        self._starts: dict[bytes, int] = {}  # by page: where its share first opens in `_names`
        self._hole_at = -1  # how many of `_names` lie before the last hole
        self._hole_run = 0
        self._awaited = b""  # the round whose share has been read, and whose late vote record may follow

    def note_break(self, run: int, is_hole: bool) -> None:
        """Note a break in the index, after which the unbroken part numbered `run` begins.

        If the break is a hole, a late vote's record may be missing there, or shares that one covers.
        """
        if self._awaited:
            self._judge(self._awaited, b"", None)
        if is_hole:
            self._hole_at, self._hole_run = len(self._names), run

    def note_share(self, record: bytes) -> None:
        name, marks = page_log.name_in(record), record[0]
        if marks & OPENS_SHARE:
            self._starts.setdefault(name, len(self._names))
        self._names.append(name)
        self.has_inner_hole |= self._hole_at > 0
        self.has_open_pages |= bool(marks & CANNOT_SEAL)
        self._awaited = name if marks & AWAITS_LATE_VOTE and marks & CLOSES_SHARE else b""

    def note_vote(self, record: bytes) -> None:
        self._judge(page_log.name_in(record), *page_log.covered_by(record))

    def _judge(self, round_name: bytes, first_page: bytes, checksum: int | None) -> None:
        self._awaited = b""
        start = self._starts.get(first_page, -1)
        self.reaches_further |= start < 0
        if self._hole_at > start and (start < 0 or zlib.crc32(b"".join(self._names[start:])) != checksum):
            self.void[round_name] = self._hole_run
