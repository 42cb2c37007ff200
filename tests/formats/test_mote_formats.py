"""Frames and flash records: they come back as they went, and a frame's MAC binds all that it should."""

import random
from typing import get_args

import pytest

from frostline.errors import Malformed
from frostline.formats.frames import (
    ACCEPTED_MAX,
    BATCHES_MAX,
    CODED_BYTES,
    FRAGMENT_BYTES,
    HELPERS_MAX,
    KINDS,
    Coded,
    Decision,
    Detour,
    Fragment,
    Hello,
    kind_of,
    open_frame,
    pack_frame,
    pack_inner,
)
from frostline.formats.records import RECORDS, FlashRecord, KeyRecord
from frostline.formats.survey import FRAME_BYTES
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.store.spreading import SAMPLE_BITS
from tests.fuzz.hostile import invent
from tests.support.mote_host import blank

KEY, ROUND = bytes(32), b"round 1"


@pytest.mark.parametrize("kind", [*KINDS, Coded], ids=lambda kind: kind.__name__)
def test_a_frame_comes_back_as_it_went_unless_it_is_too_long(kind: type) -> None:
    rng = random.Random(1)
    for sequence in range(300):
        message = invent(rng, kind, [0])
        if kind is Coded:
            message = message._replace(number=message.number % 64, is_repeated=message.number & 64 > 0)
        frame = pack_frame(KEY, ROUND, 7, sequence, message)
        opened = open_frame(KEY, ROUND, 7, frame)
        if len(frame) > FRAME_BYTES:
            assert opened is None
        else:
            assert opened == (message, -1 if kind is Coded else sequence % 256)
            assert type(opened[0]) is kind_of(frame) is kind


def test_a_full_codeword_fills_a_frame_exactly_and_so_does_a_fragment_on_the_longest_detour() -> None:
    fragment = pack_inner(Fragment(41, bytes(FRAGMENT_BYTES)))
    detour = Detour.along(127, 29_999, HELPERS_MAX, (16_383,) * (HELPERS_MAX + 1), fragment)
    for message in Coded(41, bytes(CODED_BYTES)), detour:
        assert len(pack_frame(KEY, ROUND, 7, 0, message)) == FRAME_BYTES


def test_a_frame_with_any_bit_flipped_or_any_end_cut_is_not_opened() -> None:
    frame = pack_frame(KEY, ROUND, 7, 0, blank(Decision, passed=5, children=(1, 2)))
    flips = [(int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame)) for bit in range(8 * len(frame))]
    cuts = [frame[:size] for size in range(len(frame))]
    assert not any(open_frame(KEY, ROUND, 7, damaged) for damaged in flips + cuts)


def test_a_frame_belongs_to_its_key_its_sender_and_its_round() -> None:
    decision, hello = (pack_frame(KEY, ROUND, 7, 0, blank(kind)) for kind in (Decision, Hello))
    assert not open_frame(b"another key", ROUND, 7, decision)
    assert not open_frame(KEY, ROUND, 8, decision)
    assert not open_frame(KEY, b"round 2", 7, decision)
    assert open_frame(KEY, b"round 2", 7, hello)


@pytest.mark.parametrize("kind", get_args(FlashRecord), ids=lambda kind: kind.__name__)
def test_a_record_comes_back_as_it_went(kind: type) -> None:
    rng = random.Random(1)
    for record in (invent(rng, kind, [0]) for _ in range(300)):
        unpacked = RECORDS.unpack(RECORDS.pack(record))
        assert type(unpacked) is kind and unpacked == record


def test_bytes_that_are_no_record_are_malformed() -> None:
    raw = RECORDS.pack(KeyRecord(1, 300, b""))
    for bad in b"", b"\x7f", raw[:-1], raw[:2], raw[:1] + b"\xff" * 20:
        with pytest.raises(Malformed):
            RECORDS.unpack(bad)


def test_the_longest_votes_fit_a_frame() -> None:
    """At 30,000 motes, in a round that can seal and in one that cannot."""
    sealing = VoteCount([30_000] + [0] * (BATCHES_MAX - 1), 30_000, ACCEPTED_MAX)
    storing = VoteCount([0] * BATCHES_MAX, 30_000, ACCEPTED_MAX, (1 << SAMPLE_BITS) - 1)
    for count in sealing, storing:
        assert len(pack_frame(KEY, ROUND, 7, 0, count.as_vote(1 << 34))) <= FRAME_BYTES
