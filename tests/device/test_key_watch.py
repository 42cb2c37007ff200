"""Only a mote that no neighbour shares a key with says so, and every such mote does."""

import pytest

from frostline.device.key_watch import KeyWatch
from frostline.formats.frames import Hello, pack_frame
from frostline.formats.survey import HOUR_S
from tests.support.mote_host import blank

FRIEND, STRANGER = 1, 2


def hear(board, sender, key, times=1):
    for _ in range(times):
        board.daemon._take_frame(sender, pack_frame(key, sender, 0, blank(Hello)))


def says_wrong_key(board):
    return "wrong key" in str(board.ask(do="status")["troubles"])


def test_one_neighbour_without_the_key_is_no_trouble_while_another_has_it(board, caplog):
    hear(board, FRIEND, board.mote.config.mesh_key)
    for _ in range(11):
        board.wait(600)
        hear(board, STRANGER, bytes(16), times=20)
        assert not says_wrong_key(board)
    assert "wrong key" not in caplog.text
    board.wait(2 * HOUR_S)
    assert says_wrong_key(board) and caplog.text.count("wrong key") == 1


@pytest.mark.parametrize(
    "company", [None, 0, 2, 3], ids=["its rounds seal", "all are added", "under a quorum", "a quorum"]
)
def test_motes_that_share_an_old_key_and_are_too_few_say_so(board, company):
    hear(board, FRIEND, board.mote.config.mesh_key)
    board.mote.source.expect_company(company or 0)
    board.mote.source.choose(company is None, 1.0)
    hear(board, STRANGER, bytes(16))
    assert not says_wrong_key(board)
    hear(board, STRANGER + 1, bytes(16))
    assert says_wrong_key(board) == (company in (0, 2))
    hear(board, STRANGER, board.mote.config.mesh_key)
    assert not says_wrong_key(board)


def test_a_mote_whose_neighbours_change_their_key_says_so_at_once(board):
    hear(board, FRIEND, board.mote.config.mesh_key)
    hear(board, FRIEND, bytes(16), times=5)
    assert says_wrong_key(board)
    hear(board, FRIEND, board.mote.config.mesh_key)
    hear(board, STRANGER, bytes(16), times=5)
    assert not says_wrong_key(board)


@pytest.mark.parametrize("has_friend", [False, True])
def test_a_sleeping_mote_that_hears_nobody_names_the_key_as_a_cause(board, caplog, has_friend):
    board.daemon._keys = KeyWatch(board.mote.radio.neighbours.table, sleeps=True)
    for hour in range(6):
        board.daemon._tend()
        assert ("wrong key" in caplog.text) == says_wrong_key(board) == (hour >= 3 and not has_friend)
        hear(board, FRIEND, board.mote.config.mesh_key, times=has_friend)
        board.wait(HOUR_S + 60)
