"""A daemon finds a reading's fate in a few reads, whoever else asks, and as the mote's own search does."""

import os
from random import Random

import pytest

from frostline.device.own_index import OwnIndex
from frostline.mote.store.stream import Stream
from tests.support.device.board import Board
from tests.support.device.fates import erased_for_room
from tests.support.device.worn_flash import fail_at
from tests.support.stored import pending_on

pytestmark = pytest.mark.long


@pytest.fixture
def board(tmp_path, monkeypatch):
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        yield board


@pytest.mark.parametrize("asked", ["by two in turn", "at random", "of a wiped flash"])
def test_each_question_costs_a_few_looks(board, monkeypatch, asked) -> None:
    readings, looks, read = [board.offer() for _ in range(200)], [], Stream._read
    monkeypatch.setattr(Stream, "_read", lambda *its, **more: looks.append(1) or read(*its, **more))
    ids = {
        "by two in turn": [one for pair in zip(readings[:100], readings[100:], strict=True) for one in pair],
        "at random": Random(1).sample(readings, 200),
        "of a wiped flash": [one + "0" for one in readings],
    }[asked]
    for one in ids:
        assert board.fate(one) == ("pending" if one in readings else "unknown")
        board.offer()
    assert len(readings) <= len(looks) < 10 * len(readings)


def test_old_seals_are_not_read_for_a_pending_readings_fate(board, monkeypatch) -> None:
    erased_for_room(board)
    board.seal()
    reading, looks, read = board.offer(), [], Stream._read
    monkeypatch.setattr(Stream, "_read", lambda *its, **more: looks.append(1) or read(*its, **more))
    assert board.fate(reading) == "pending" and len(looks) < 100


def test_what_was_misread_for_a_moment_is_read_again(board, monkeypatch) -> None:
    readings, pread = [board.offer() for _ in range(100)], os.pread
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", lambda *its: pread(*its).replace(bytes.fromhex(readings[8][-8:]), b"UUUU"))
        assert board.fate(readings[8]) == "unknown"
    assert set(map(board.fate, readings)) == {"pending"}


def test_a_bad_sector_costs_only_the_answers_for_its_own_readings(board, monkeypatch) -> None:
    readings, looks, read = [board.offer() for _ in range(400)], [], Stream._read
    monkeypatch.setattr(Stream, "_read", lambda *its, **more: looks.append(1) or read(*its, **more))
    with monkeypatch.context() as patch:
        fail_at(patch, "pread", board.folder.flash.read_bytes().index(bytes.fromhex(readings[300][-8:])))
        states = [board.ask(do="fate", reading=one).get("state") for one in readings]
    assert set(states) == {"pending", None} and states.count(None) < 10 and len(looks) < 20 * len(readings)
    assert set(map(board.fate, readings)) == {"pending"}


@pytest.mark.parametrize("seed", range(3))
def test_it_agrees_with_the_motes_own_search_while_readings_seal_move_and_expire(board, seed) -> None:
    rng, readings, seen = Random(seed), [], set()
    source, store = board.mote.source, board.mote.state.store
    index = OwnIndex(source, store)
    del store.chip.free[6:]
    for _ in range(30):
        readings += filter(None, (board.submit().get("reading") for _ in range(rng.randrange(10, 60))))
        source.seal([one for one in pending_on(board.mote) if rng.random() < 0.15])
        board.wait(rng.choice([1, 1, 1, 30 * 3_600]))
        for one in *rng.sample(readings, 10), readings[-1]:
            seen.add(answer := (index.is_pending(one), index.is_sealed(one)))
            assert answer == (source.is_pending(one), source.is_sealed(one))
    assert seen == {(True, False), (False, True), (False, False)}
