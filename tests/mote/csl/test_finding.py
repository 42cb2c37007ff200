"""The link layer keeps time and finds its neighbours again by itself. No round runs in any of these."""

from itertools import permutations

import pytest

from frostline.formats.board import Board
from frostline.formats.survey import HOUR_S
from tests.support.csl_field import RADIOS, Field, clique, line, settled

YEAR_S = 365 * 24 * HOUR_S
ODD_S = 1_234.5678  # no whole number of any period
SWEEP_MJ = 300  # at least

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("board", RADIOS.values(), ids=list(RADIOS))]


def unreached(field: Field, links: dict[tuple[int, int], float]) -> list[tuple[int, int]]:
    """Each link is given one message."""
    return [pair for pair in links if not field.reaches(*pair)]


@pytest.mark.parametrize("hours", [0.5, 13, 50])
def test_idle_neighbours_stay_in_step_for_little_more_than_standby(board: Board | None, hours: float) -> None:
    field = settled(clique(3), board)
    settling_mj = field.spent_mj(0)
    field.wait(hours * HOUR_S)
    assert field.spent_mj(0) - settling_mj < 40 * hours
    assert not unreached(field, clique(3))


@pytest.mark.parametrize("down_s", [1, 600, 3 * HOUR_S])
def test_a_pause_costs_no_sweep(board: Board | None, down_s: float) -> None:
    field = settled(clique(3), board).wait(3 * HOUR_S)
    before_mj = field.spent_mj(0)
    field.pause(0, down_s)
    assert not unreached(field.wait(1_800), clique(3))
    assert field.spent_mj(0) - before_mj < SWEEP_MJ


@pytest.mark.parametrize("down_s", [1, 3 * HOUR_S])
def test_nor_does_a_reboot_with_a_hint(board: Board | None, down_s: float) -> None:
    field = settled(clique(3), board).wait(3 * HOUR_S)
    before_mj = field.spent_mj(0)
    field.reboot(0, down_s, has_hint=True)
    assert not unreached(field.wait(1_800), clique(3))
    assert field.spent_mj(0) - before_mj < SWEEP_MJ


def test_a_mote_that_boots_with_nothing_finds_its_neighbours_within_minutes(board: Board | None) -> None:
    field = settled(clique(3), board).wait(3 * HOUR_S)
    field.air.skew(0, ODD_S)
    field.reboot(0, 1, has_hint=False)
    assert not unreached(field.wait(600), clique(3))


@pytest.mark.parametrize("jump_s", [ODD_S, -ODD_S, 9 * YEAR_S + ODD_S, -9 * YEAR_S - ODD_S])
def test_a_mote_whose_clock_jumps_is_back_within_half_an_hour(board: Board | None, jump_s: float) -> None:
    field = settled(clique(3), board).wait(3 * HOUR_S)
    field.air.skew(0, jump_s)
    assert not unreached(field.wait(1_800), clique(3))
    assert not unreached(field.wait(6 * HOUR_S), clique(3))


@pytest.mark.parametrize("seed", range(2, 6))
def test_a_jump_of_years_is_not_taken_for_drift(board: Board | None, seed: int) -> None:
    field = settled(clique(3), board, seed).wait(3 * HOUR_S)
    field.air.skew(0, 9 * YEAR_S + ODD_S)
    assert not unreached(field.wait(1_800), clique(3))


@pytest.mark.parametrize("jump_s", [3.3, -3.3])
def test_a_jump_too_small_to_notice_is_found_out(board: Board | None, jump_s: float) -> None:
    field = settled(clique(3), board).wait(3 * HOUR_S)
    field.air.skew(0, jump_s)
    assert not unreached(field.wait(3 * HOUR_S), clique(3))


def test_a_clock_that_keeps_jumping_is_reached_all_the_same(board: Board | None) -> None:
    field, missed = settled(clique(3), board).wait(HOUR_S), 0
    for turn in range(80):
        field.air.skew(0, ODD_S)
        field.wait(30)
        if turn >= 60:
            missed += len(unreached(field, {(0, 1): 1, (2, 0): 1}))
        field.wait(30)
    assert missed <= 2


@pytest.mark.parametrize("hours", [1, 12, 58])
def test_a_partition_heals_in_time_for_promise_7(board: Board | None, hours: float) -> None:
    """Each side has a neighbour left, so nobody takes itself to be astray."""
    field = settled(line(4), board).wait(3 * HOUR_S)
    field.cut(0, 1)
    field.wait(hours * HOUR_S).heal()
    assert not unreached(field.wait(max(6, 2 * hours) * HOUR_S), line(4))


def test_sides_whose_clocks_were_moved_apart_while_they_were_cut_off_meet_again(board: Board | None) -> None:
    field = settled(line(4), board).wait(3 * HOUR_S)
    field.cut(0, 1)
    for mote in 0, 1:
        field.air.skew(mote, ODD_S)
    field.wait(3 * HOUR_S).heal()
    assert not unreached(field.wait(6 * HOUR_S), line(4))


def test_a_lost_neighbour_is_looked_for_where_the_jump_of_another_would_have_put_it(
    board: Board | None,
) -> None:
    """Motes 0 and 1 jump together, and the link between 0 and 2 is out while they sweep."""
    field = settled(clique(3), board).wait(3 * HOUR_S)
    field.lose(lambda sender, receiver: {sender, receiver} == {0, 2})
    for mote in 0, 1:
        field.air.skew(mote, ODD_S)
    for _ in range(8):
        for node in field.wait(HOUR_S / 2).nodes.values():
            node.layer.note_connected(lacks_motes=False)  # as rounds would, so that nobody searches
        if field.now_s > 4.2 * HOUR_S:
            field.heal()
    assert not unreached(field, clique(3))


def test_the_dead_cost_their_neighbours_little(board: Board | None) -> None:
    field = settled(clique(6), board).wait(3 * HOUR_S)
    for mote in range(2, 6):
        field.switch_off(mote)
    before_mj = field.wait(HOUR_S).spent_mj(0)
    assert field.wait(48 * HOUR_S).spent_mj(0) - before_mj < 48 * 50
    assert not unreached(field, dict.fromkeys(permutations((0, 1)), 1))


@pytest.mark.parametrize("order", [(0, 1, 2, 3, 4), (0, 4, 2, 1, 3)], ids=["along the line", "in patches"])
def test_a_crew_switches_motes_on_over_hours(board: Board | None, order: tuple[int, ...]) -> None:
    field = Field(line(5), board)
    for mote in order:
        field.air.radios[mote].crystal.skew_s = (mote + 1) * ODD_S
        field.wait(0.7 * HOUR_S).switch_on(mote)
    assert not unreached(field.wait(900), line(5))
