"""All that a mote has to give the drone, and the file in which the drone keeps it.

The file has the drone's time and its judgement of the mote, and then the items of the mote's pages and of its
own readings (page_log.py), under a key that no mote has.
"""

import struct
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from math import isfinite
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats import page_log
from frostline.formats.envelope import add_mac, strip_mac
from frostline.formats.page_log import CANNOT_SEAL, FLAGGED, KIND_BITS, NAMED_BYTES, OUTCOME, SHARE, UNSURE
from frostline.formats.reading import MAC_BYTES, READING_BYTES
from frostline.formats.survey import Survey

NONCE_BYTES = 16
EVERY_BATCH = -1  # as a bitmap
_MAGIC = b"FROST\x00A4"
_HEAD = struct.Struct(f">{len(_MAGIC)}sd{NONCE_BYTES}s?ddIHII")


class BatchState(IntEnum):
    """What one mote knows of whether a batch sealed."""

    OPEN = 0  # this mote does not know the outcome
    SEALED = 1
    UNSEALED = 2


class SourceReading(NamedTuple):
    """One of the mote's own readings that is still on its flash."""

    raw: bytes
    sealed: bool

    @property
    def short_id(self) -> bytes:
        """Its MAC, which tells it from its mote's other readings."""
        return self.raw[-MAC_BYTES:]


class FlightId(NamedTuple):
    """Tells one flight from all others."""

    at_s: float  # when it began, by true time
    nonce: bytes


class HeldShare(NamedTuple):
    """One record of a mote's share of a page."""

    name: bytes
    share: bytes  # as share.py packs it
    sealed: int | None  # a bitmap of the page's batches, to be read only at those of this share
    is_sure: bool = True  # or else its mote has mended it, perhaps wrongly


@dataclass(frozen=True)
class Answer:
    flight: FlightId
    current: bool  # as the drone judged it
    horizon_s: float  # likewise: it counts for every page that was assigned after this. It may be infinite
    mote: int
    roster_version: int
    visited_s: int  # the latest true time of this visit
    page_items: bytes
    reading_items: bytes
    on_rosters_s: float = 0  # its horizon by the rosters alone

    @cached_property
    def _records(self) -> list[tuple[bytes, int]]:
        """Those of pages, each with its marks."""
        return list(page_log.parse_items(self.page_items))

    @cached_property
    def shares(self) -> list[HeldShare]:
        """`sealed` is None where the mote has not heard the page's outcome."""
        items = [item for item in self._records if len(item[0]) >= NAMED_BYTES]
        outcomes = {
            page_log.name_in(record): page_log.sealed_in(record)
            for record, _ in items
            if record[0] & KIND_BITS == OUTCOME
        }
        return [
            HeldShare(
                name := page_log.name_in(record),
                record[NAMED_BYTES:],
                EVERY_BATCH if marks & FLAGGED else 0 if record[0] & CANNOT_SEAL else outcomes.get(name),
                not marks & UNSURE,
            )
            for record, marks in items
            if record[0] & KIND_BITS == SHARE
        ]

    @cached_property
    def copies(self) -> list[bytes]:
        """The records, which are of other motes' shares."""
        return [record for record, _ in self._records if page_log.is_copy(record)]

    @cached_property
    def readings(self) -> list[SourceReading]:
        return [
            SourceReading(raw, bool(marks & FLAGGED))
            for cut, marks in page_log.parse_items(self.reading_items)
            if cut and len(raw := page_log.whole_reading(cut)) == READING_BYTES
        ]


def state_of(sealed: int | None, number: int) -> BatchState:
    if sealed is None:
        return BatchState.OPEN
    return BatchState.SEALED if sealed >> number & 1 else BatchState.UNSEALED


def pack_answer(survey: Survey, answer: Answer) -> bytes:
    judgement = answer.current, answer.horizon_s, answer.on_rosters_s
    told = answer.mote, answer.roster_version, answer.visited_s, len(answer.page_items)
    head = _HEAD.pack(_MAGIC, *answer.flight, *judgement, *told)
    return add_mac(survey.master_key, b"file", head + answer.page_items + answer.reading_items)


def parse_answer(survey: Survey, raw: bytes) -> Answer:
    if not raw.startswith(_MAGIC):
        raise Malformed("it is not an answer file")
    signed = strip_mac(survey.master_key, b"file", raw)
    _, at_s, nonce, current, horizon_s, on_rosters_s, *told, size = _HEAD.unpack_from(signed)
    mote, version, visited_s = told
    if not isfinite(at_s) or at_s < 0:
        raise Malformed("the flight's time is not a time")
    items = signed[_HEAD.size : _HEAD.size + size], signed[_HEAD.size + size :]
    return Answer(FlightId(at_s, nonce), current, horizon_s, mote, version, visited_s, *items, on_rosters_s)
