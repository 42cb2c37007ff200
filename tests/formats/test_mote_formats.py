"""Frames and flash records: they come back as they went, and a frame's MAC binds all that it should."""

import random
from typing import get_args

import pytest

from frostline.errors import Malformed
from frostline.formats.frames import KINDS, Hello, open_frame, pack_frame
from frostline.formats.records import RECORDS, FlashRecord, KeyRecord
from frostline.formats.survey import FRAME_BYTES
from frostline.sim.eavesdropping import kind_of
from tests.support.hostile import invent
from tests.support.mote_host import blank

KEY = bytes(32)


@pytest.mark.parametrize("kind", KINDS, ids=lambda kind: kind.__name__)
def test_a_frame_comes_back_as_it_went_unless_it_is_too_long(kind: type) -> None:
    rng = random.Random(1)
    for sequence in range(300):
        message = invent(rng, kind, [0])
        frame = pack_frame(KEY, 7, sequence, message)
        opened = open_frame(KEY, 7, frame)
        if len(frame) > FRAME_BYTES:
            assert opened is None
        else:
            assert opened == (message, sequence % 256)
            assert type(opened[0]) is kind_of(frame) is kind


def test_a_frame_with_any_bit_flipped_or_any_end_cut_is_not_opened() -> None:
    frame = pack_frame(KEY, 7, 0, blank(Hello, flags=5, links=(1, 2)))
    flips = [(int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame)) for bit in range(8 * len(frame))]
    cuts = [frame[:size] for size in range(len(frame))]
    assert not any(open_frame(KEY, 7, damaged) for damaged in flips + cuts)


def test_a_frame_belongs_to_its_key_and_its_sender() -> None:
    hello = pack_frame(KEY, 7, 0, blank(Hello))
    assert not open_frame(b"another key", 7, hello)
    assert not open_frame(KEY, 8, hello)
    assert open_frame(KEY, 7, hello)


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
