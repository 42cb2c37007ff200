"""Readings, batches, rosters, answers, requests and survey.toml: each comes back whole, or not at all."""

import random
import tomllib
from dataclasses import replace

import pytest

from frostline.errors import Malformed, UserError
from frostline.formats import page_log
from frostline.formats.answer import (
    SourceReading,
    parse_answer,
)
from frostline.formats.batch import BatchName, batch_capacity, pack_batch
from frostline.formats.batch_check import places_in, unpack_batch
from frostline.formats.exchange import Exchange
from frostline.formats.reading import (
    IN_DOUBT,
    LAST_TICK,
    TICK_S,
    describe_reading,
    is_authentic,
    reading_id,
    sign_reading,
)
from frostline.formats.roster import Roster
from frostline.formats.survey import SOURCES_MAX
from frostline.formats.survey_file import read_survey, write_survey
from frostline.formats.version import FORMAT
from frostline.formats.visit import LogRequest, OpenRequest, TimeSync, parse_request_frame
from tests.support.drone.synthetic import SURVEY, answer_file, draw_batch

KEY = SURVEY.key_of(2999)
NAME = BatchName(0x010203, 0x04050607, 8, 9)
PAYLOAD = bytes(range(64))
READING = sign_reading(KEY, 2999, 0xABC, 3619.9, PAYLOAD)
HALF_ALIKE = [sign_reading(KEY, 2999, 0, 0, PAYLOAD[:23] + bytes([n]) * 40 + PAYLOAD[63:]) for n in range(3)]


def damaged(raw: bytes) -> list[bytes]:
    """With each byte changed in turn, and with a byte too many."""
    return [raw[:at] + bytes([raw[at] ^ 0x10]) + raw[at + 1 :] for at in range(len(raw))] + [raw + b"\1"]


def unlike_any_other(n: int) -> bytes:
    source, salt = divmod(0x01010101 * n, 1 << 12)
    source, salt = source % SOURCES_MAX, salt | source // SOURCES_MAX * IN_DOUBT
    return sign_reading(SURVEY.key_of(source), source, salt, 0x010101 * n * TICK_S, bytes([255 - n]) * 64)


def assert_guards_every_byte(parse, raw: bytes) -> None:
    for wrong in damaged(raw) + [raw[:size] for size in range(len(raw))]:
        with pytest.raises(Malformed):
            parse(wrong)


def test_a_reading_has_the_documented_bytes():
    assert READING[:74] == bytes.fromhex("00bb7000000abc 0000b4") + PAYLOAD
    assert describe_reading(READING)[1:] == (2999, 3600.0, PAYLOAD)
    assert reading_id(READING).startswith("2999-0000b4-abc")
    assert reading_id(READING) == f"2999-0000b4-abc{READING[74:].hex()}"


@pytest.mark.parametrize(("at_s", "wall_s"), [(-1e9, 0), (1e12, LAST_TICK * TICK_S)])
def test_a_wild_clock_is_clamped(at_s, wall_s):
    assert describe_reading(sign_reading(KEY, 1, 0, at_s, PAYLOAD))[2] == wall_s


def test_only_its_source_can_sign_a_reading():
    assert is_authentic(SURVEY, READING)
    assert not is_authentic(SURVEY, sign_reading(KEY, 2998, 0, 0, PAYLOAD))
    assert not any(is_authentic(SURVEY, wrong) for wrong in [b"", *damaged(READING)])


@pytest.mark.parametrize(("generation_size", "symbol_bytes"), [(1, 87), (8, 75), (28, 76), (64, 40)])
def test_a_batch_holds_its_capacity_and_no_more(generation_size, symbol_bytes):
    *readings, extra = map(unlike_any_other, range(batch_capacity(generation_size, symbol_bytes) + 1))
    content = pack_batch(SURVEY.mesh_key, NAME, readings, generation_size)
    assert len(content) % generation_size == 0
    assert (
        len(content)
        <= generation_size * symbol_bytes
        < len(pack_batch(SURVEY.mesh_key, NAME, [*readings, extra], generation_size))
    )
    assert unpack_batch(SURVEY, NAME, content) == readings


def test_bytes_that_all_readings_share_are_written_once():
    readings = [sign_reading(KEY, 2999, 0, 0, bytes([n, 255 - n]) + PAYLOAD[2:]) for n in range(50)]
    content = pack_batch(SURVEY.mesh_key, NAME, readings, 1)
    assert len(content) < 2 * len(readings) + 113
    assert unpack_batch(SURVEY, NAME, content) == readings


@pytest.mark.parametrize("count", [3, 5, 6, 55, 255])
@pytest.mark.parametrize("forgeries", [1, 2, 3])
def test_forgeries_in_a_batch_are_located_or_void_it(count, forgeries):
    rng, readings = random.Random(count), list(map(unlike_any_other, range(count)))
    false = rng.sample(range(count), forgeries)
    given = [rng.choice(damaged(raw)[:-1]) if place in false else raw for place, raw in enumerate(readings)]
    content = pack_batch(SURVEY.mesh_key, NAME, given, 1)
    if forgeries > 2 and count > 5:
        with pytest.raises(Malformed):
            unpack_batch(SURVEY, NAME, content)
    else:
        expected = [None if place in false else raw for place, raw in enumerate(readings)]
        assert unpack_batch(SURVEY, NAME, content) == expected


def test_a_readings_place_holds_its_own_bytes_and_no_others():
    """Promise 1's checker counts a reading's holders by this."""
    content = pack_batch(SURVEY.mesh_key, NAME, HALF_ALIKE, 8)
    for number, reading in enumerate(HALF_ALIKE):
        assert bytes(content[at] for at in places_in(content)[number]) == reading[33:73]
    alone = pack_batch(SURVEY.mesh_key, NAME, [READING], 8)
    assert bytes(alone[at] for at in places_in(alone)[0]) == READING[:74]


@pytest.mark.parametrize("readings", [[READING, READING], HALF_ALIKE], ids=["alike", "half alike"])
def test_a_batchs_digest_binds_its_name_and_every_byte(readings):
    content = pack_batch(SURVEY.mesh_key, NAME, readings, 8)
    for wrong in [b"", content.rstrip(b"\0")[:-1], *damaged(content)]:
        with pytest.raises(Malformed):
            unpack_batch(SURVEY, NAME, wrong)
    assert BatchName.unpack(bytes(range(1, 10))) == NAME
    assert_guards_every_byte(lambda name: unpack_batch(SURVEY, BatchName.unpack(name), content), NAME.pack())


@pytest.mark.parametrize("deployed", [1, 8, 9, 3000])
def test_a_roster_knows_its_members(deployed):
    assert Roster.everyone(deployed) == Roster.of(0, range(deployed), deployed)
    motes = sorted(random.Random(1).sample(range(deployed), deployed // 2))
    roster = Roster.of(1, motes, deployed)
    assert [mote for mote in range(-9, deployed + 9) if mote in roster] == motes
    assert roster.size == len(motes)


def test_an_answer_file_is_bound_to_its_survey():
    share, own = draw_batch(random.Random(1), 1).at_row(0), [SourceReading(READING, True)]
    raw = answer_file(3, 1.5, [share], own, current=False)
    file = parse_answer(SURVEY, raw)
    assert (file.flight.at_s, file.current, file.horizon_s) == (5400, False, float("inf"))
    assert [one.share for one in file.shares] == [share.share(3)] and file.readings == own
    assert_guards_every_byte(lambda raw: parse_answer(SURVEY, raw), raw)
    with pytest.raises(Malformed):
        parse_answer(replace(SURVEY, master_key=bytes(32)), raw)


@pytest.mark.parametrize("sent", [OpenRequest(FORMAT, b"nonce"), TimeSync(12, 13, 8)])
def test_a_request_is_for_one_mote(sent):
    raw = Exchange(KEY, b"challenge", sent).request_frame(5)
    exchange, had, _ = parse_request_frame(KEY, b"challenge", raw)
    assert (exchange.request, had) == (sent, 5)
    assert_guards_every_byte(lambda raw: parse_request_frame(KEY, b"challenge", raw), raw)
    with pytest.raises(Malformed):
        parse_request_frame(SURVEY.key_of(0), b"challenge", raw)


def test_survey_toml_comes_back_whatever_the_name(tmp_path):
    survey, path = replace(SURVEY, name='"Jökull"\\ \n\x7f 🧊'), tmp_path / "survey.toml"
    write_survey(path, survey)
    assert read_survey(path) == survey
    assert tomllib.loads(path.read_text(encoding="utf-8"))["field_polynomial"] == 0x11D


def test_a_chosen_quorum_cannot_be_edited_either_nor_its_check_taken_out(tmp_path):
    survey, path = replace(SURVEY, chosen_quorum=30), tmp_path / "survey.toml"
    write_survey(path, survey)
    written = path.read_text()
    path.write_text(written.replace("quorum = 30", "quorum = 23"))
    with pytest.raises(UserError, match="cannot change"):
        read_survey(path)
    path.write_text(written.replace("mac =", "# mac ="))
    with pytest.raises(UserError, match="cannot change"):
        read_survey(path)


@pytest.mark.parametrize(
    ("right", "wrong", "named"),
    [
        ("285", "283", "field_polynomial"),
        ("quorum = 23", "quorum = 2", "quorum"),
        ("quorum = 23", "quorum = 0", "quorum"),
        ("quorum = 23", "quorum = 3001", "quorum"),
        ("holders = 40", "holders = 0", "holders"),
        ("3000", '"3000"', "deployed"),
        ('master_key = "', 'master_key = "00', "master_key"),
        ("name =", "name", "line 2"),
    ],
)
def test_a_broken_survey_toml_says_what_to_mend(tmp_path, right, wrong, named):
    path = tmp_path / "survey.toml"
    write_survey(path, SURVEY)
    path.write_text(path.read_text().replace(right, wrong))
    with pytest.raises(UserError, match=f"survey.toml: .*{named}"):
        read_survey(path)


@pytest.mark.parametrize("matched", [0, 1, 2])
def test_a_reading_that_only_its_source_gives_passes_three_macs_of_32_bits(matched: int) -> None:
    """Its payload is changed on the way, and so many of the outer MACs happen to fit."""
    true = sign_reading(SURVEY.key_of(0), 0, 0, 60, bytes(64))
    false = true[:20] + b"\x01" + true[21:]
    exchange = Exchange(SURVEY.key_of(0), b"challenge", LogRequest(page_log.READINGS, 0))
    (frame,) = exchange.fragments([b"\x02" + (false if matched == 2 else true)], 0)
    frame = frame.replace(true, false)
    if matched:
        frame = exchange._frame(frame[0], frame[1:-4])
    if matched < 2:
        with pytest.raises(Malformed):
            exchange.join(dict([exchange.open_frame(frame)]))
    else:
        given = exchange.join(dict([exchange.open_frame(frame)]))
        assert given.raw == false and not is_authentic(SURVEY, given.raw)
