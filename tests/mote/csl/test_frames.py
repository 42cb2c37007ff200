"""The bytes of calls, acknowledgements and beacons."""

import random

import pytest

from frostline.formats.csl import (
    MESSAGES_BYTES,
    NOTICES_BYTES,
    Ack,
    Beacon,
    Call,
    Train,
    is_authentic,
    open_ack,
    open_beacon,
    open_call,
    pack_ack,
    pack_beacon,
    pack_call,
    pack_probe,
    pack_tables,
    unpack_tables,
)
from frostline.formats.survey import FRAME_BYTES, MOTES_MAX
from frostline.mote.link.neighbours import NEIGHBOURS_MAX, NeighbourTable
from frostline.mote.link.orders import ticks
from frostline.mote.link.timed_orders import ACK_BYTES_MAX
from frostline.mote.link_layers.csl.timing import CYCLE, STANDBY

KEY, NEXT_KEY = bytes(16), bytes(range(16))
SENDER, RECEIVER = MOTES_MAX - 1, 3


def call_with(**fields: object) -> Call:
    zeros = dict.fromkeys(("level", "is_unsteady", "stamp", "sequence", "percent_in"), 0)
    return Call(**zeros | {"train": None, "messages": []} | fields)


LONGEST_TRAIN = Train(56, ticks(7), ticks(0.25), ticks(7), channel=7)
CALL = call_with(level=STANDBY, stamp=CYCLE - 1, sequence=255, train=LONGEST_TRAIN, messages=[b"a", b"bc"])
ACK = Ack(3, True, CYCLE - 1)
BEACON = Beacon(True, False, CYCLE - 1, session=255, number=33, lists_all=False, links=(MOTES_MAX - 2, 100))
FRAMES = {
    "call": pack_call(KEY, SENDER, RECEIVER, CALL),
    "ack": pack_ack(KEY, SENDER, ACK),
    "beacon": pack_beacon(KEY, SENDER, BEACON),
}


def opened(frame: bytes, key: bytes = KEY, sender: int = SENDER, receiver: int = RECEIVER) -> list[object]:
    as_each = (
        open_call(key, sender, receiver, frame),
        open_ack(key, sender, frame),
        open_beacon(key, sender, frame),
    )
    return [each for each in as_each if each is not None]


def test_each_frame_opens_as_what_it_is_and_as_nothing_else() -> None:
    assert [opened(frame) for frame in FRAMES.values()] == [[CALL], [ACK], [BEACON]]


@pytest.mark.parametrize("stamp", [None, 0])
def test_an_acknowledgement_tells_no_stamp_from_a_stamp_of_zero(stamp: int | None) -> None:
    assert opened(pack_ack(KEY, SENDER, Ack(0, False, stamp))) == [Ack(0, False, stamp)]


@pytest.mark.parametrize("frame", FRAMES.values(), ids=list(FRAMES))
def test_a_frame_that_is_changed_or_cut_short_or_from_another_does_not_open(frame: bytes) -> None:
    whole = int.from_bytes(frame)
    spoiled = [(whole ^ 1 << bit).to_bytes(len(frame)) for bit in range(8 * len(frame))]
    for each in spoiled + [frame[:length] for length in range(len(frame))]:
        assert not opened(each) and not is_authentic(KEY, SENDER, RECEIVER, each)
    assert not opened(frame, key=NEXT_KEY) and not opened(frame, sender=SENDER - 1)
    assert is_authentic(KEY, SENDER, RECEIVER, frame)


@pytest.mark.parametrize("tables", [(bytes(range(8, 16)), b""), (b"", bytes([1] + [0] * 7))])
def test_a_call_carries_what_its_ends_tell_each_other_of_channels(tables: tuple[bytes, bytes]) -> None:
    call = call_with(stamp=CYCLE - 1, train=Train(3, 700, 400, 0, channel=7), messages=[b"a"])
    call.meeting, call.lacks_tables = 5, True
    call.invitation, call.tables = CYCLE - 1, pack_tables(*tables)
    frame = pack_call(KEY, SENDER, RECEIVER, call)
    assert opened(frame) == [call] and unpack_tables(call.tables) == tables
    assert (
        len(frame) - len(pack_call(KEY, SENDER, RECEIVER, call_with(train=call.train))) == 2 + NOTICES_BYTES
    )


def test_a_probe_is_authentic_and_opens_as_no_other_frame() -> None:
    assert is_authentic(KEY, SENDER, RECEIVER, pack_probe(KEY, SENDER)) and not opened(
        pack_probe(KEY, SENDER)
    )


def test_a_call_opens_only_at_its_callee() -> None:
    assert not opened(FRAMES["call"], receiver=RECEIVER + 1)


def test_a_beacon_opens_under_the_next_key_but_does_not_show_that_key_to_be_in_use() -> None:
    frame = pack_beacon(KEY, SENDER, BEACON, NEXT_KEY)
    assert opened(frame) == opened(frame, key=NEXT_KEY) == [BEACON]
    for length in range(len(frame) + 1):  # or anyone could cut off the outer MAC
        assert not is_authentic(NEXT_KEY, SENDER, RECEIVER, frame[:length])


def test_the_longest_of_each_fits_the_radio(rng: random.Random) -> None:
    fullest = call_with(train=LONGEST_TRAIN, messages=[rng.randbytes(MESSAGES_BYTES - 1)])
    assert len(pack_call(KEY, SENDER, RECEIVER, fullest)) <= FRAME_BYTES
    assert len(FRAMES["ack"]) <= ACK_BYTES_MAX
    table = NeighbourTable(SENDER)
    for mote in range(MOTES_MAX - 1 - NEIGHBOURS_MAX, MOTES_MAX - 1):
        table.meet(mote).note_beacons(90, 90)
    links, _ = table.links_to_tell()
    assert len(pack_beacon(KEY, SENDER, Beacon(*BEACON.fields()[:-2], links), NEXT_KEY)) <= FRAME_BYTES
