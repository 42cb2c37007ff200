"""Open bugs of the files that people bring, and of the commands that read them."""

from contextlib import suppress

from frostline.errors import UserError
from tests.device.board import Board
from tests.plan.test_terrain import terrain_of
from tests.support.known import known_bug, promised


@known_bug("T39")
def test_a_map_of_kelvin_that_names_no_unit_is_no_terrain(tmp_path) -> None:
    taken = None
    with suppress(UserError):
        taken = terrain_of(tmp_path, lambda x, y: 272 + x / 200 + y / 300)
    with promised():
        assert taken is None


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
