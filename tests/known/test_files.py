"""Open bugs of the files that people bring, and of the commands that read them."""

from types import SimpleNamespace

from frostline.mote import source
from frostline.sites.gaps import Causes
from tests.device.board import Board
from tests.sites.camp import Camp
from tests.support.known import known_bug, promised


@known_bug("A45")
def test_a_refusal_is_counted_though_its_sensor_was_killed_before_it_could_retry(
    tmp_path, monkeypatch
) -> None:
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        assert board.fill()
        board.wait(3 * 3_600)
        with promised():
            assert board.mote.source.refusals


@known_bug("T38")
def test_two_sensors_that_ask_after_their_rows_in_turn_cost_a_few_looks_for_each(
    tmp_path, monkeypatch
) -> None:
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        readings, looks, id_in = [board.offer() for _ in range(200)], [], source._id_in
        monkeypatch.setattr(source, "_id_in", lambda record: looks.append(1) or id_in(record))
        for pair in zip(readings[:100], readings[100:], strict=True):
            assert [board.ask(do="fate", reading=one)["state"] for one in pair] == ["pending"] * 2
        with promised():
            assert len(looks) < 10 * len(readings)


@known_bug("T36")
def test_rows_that_went_with_a_wipe_before_a_boreholes_first_may_be_lacking(tmp_path, monkeypatch) -> None:
    readings = SimpleNamespace(reading=[Camp(tmp_path, monkeypatch).take(0, b"")], at_s=[9_000])
    account = SimpleNamespace(rows=[("silent", 3_000, 8_000, None, None)].copy)
    cause = Causes(account, readings, 10_000, 0).before(0)
    with promised():
        assert cause == "silent"
