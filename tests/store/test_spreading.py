"""While nothing can seal, a pending reading reaches the motes that it can, and goes only a few times."""

from collections import Counter
from itertools import cycle, islice
from random import Random

import pytest

from frostline.formats.survey import HOUR_S
from frostline.mote.pages.branch import Branch
from frostline.mote.store.spreading import Spreading
from frostline.mote.store.store import Store
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.seasons_on_a_desk import offer_steadily, started
from tests.support.stages import (
    branch_of,
    is_first_heir,
)
from tests.support.store.thin_mote import Lone, accepted, home, played
from tests.support.unsealed_rounds import UnsealedRounds


@pytest.fixture
def desk(tmp_path, monkeypatch) -> Desk:
    """Half of its motes are dead."""
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 16, "--quorum", 5, motes=range(8))
    desk.until(2)
    return desk


def part(desk: Desk, hours: float, *motes: int) -> None:
    desk.apart = set(motes)
    desk.wait(hours * HOUR_S)


def share_one_round(desk: Desk) -> None:
    """Until mote 0 has heard the end of a wave that all were in, and that began after they met."""
    desk.apart = set()
    earlier = [branch_of(host.mote).wave.name for host in desk.hosts.values()]
    for _ in range(3_000):
        desk.wait(10)
        first, *others = [branch_of(host.mote) for host in desk.hosts.values()]
        is_shared = all(other.wave.name == first.wave.name for other in others)
        if is_shared and first.is_over() and first.wave.name not in earlier:
            return
    raise AssertionError("they never shared a round")


def comes_home_without(desk: Desk, reading: str, *dead: int) -> bool:
    desk.kill(*dead)
    desk.fly("--trust-clock")
    return reading in desk.export()[0]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("side", "hours"),
    [((0,), 20), ((0,), 0), ((0, 1), 20), ((0, 1), 0)],
    ids=["alone", "alone, and it blinks again", "two", "two, and it blinks again"],
)
def test_a_reading_crosses_a_link_that_first_came_back_for_only_one_round(desk: Desk, side, hours) -> None:
    part(desk, 2, *side)
    reading = desk.awake()[0].offer()
    part(desk, 2, *side)
    share_one_round(desk)
    part(desk, 2, *side)
    share_one_round(desk)
    part(desk, hours)
    assert comes_home_without(desk, reading, *side)


@pytest.mark.slow
@pytest.mark.parametrize("side", [2, 3, 4])
@pytest.mark.parametrize("hours", [2, 2.2])
def test_one_round_with_a_quorum_carries_a_reading_that_fewer_had(desk: Desk, side, hours) -> None:
    """Whichever side starts that round. More such meetings cost no more copies."""
    part(desk, 2, *range(side))
    reading = desk.awake()[0].offer()
    part(desk, hours, *range(side))
    share_one_round(desk)
    part(desk, 1, *range(side))
    stored = desk.hosts[1].mote.state.store.pages.end
    for _ in range(2):
        share_one_round(desk)
        part(desk, 1, *range(side))
    assert desk.hosts[1].mote.state.store.pages.end == stored
    desk.apart = set()
    assert comes_home_without(desk, reading, *range(min(side, 3)))


@pytest.mark.slow
def test_an_earlier_partition_costs_a_later_reading_no_turn(desk: Desk) -> None:
    part(desk, 2, 0)
    desk.awake()[0].offer()
    part(desk, 2, 0)
    part(desk, 4)
    part(desk, 2, 0)
    reading = desk.awake()[0].offer()
    part(desk, 2, 0)
    part(desk, 5, 0, 1)
    share_one_round(desk)
    part(desk, 1.5)
    assert comes_home_without(desk, reading, 0, 1)


@pytest.mark.slow
def test_a_round_whose_codewords_reached_nobody_has_spread_nothing(desk: Desk, monkeypatch) -> None:
    close = Branch.close

    def close_and_be_cut_off(self: Branch, terms, *listing) -> None:
        if terms.batches and not desk.apart:
            desk.apart = {self.parent}
        close(self, terms, *listing)

    while not (roots := [mote for mote, host in desk.hosts.items() if is_first_heir(host.mote)]):
        desk.wait(60)
    reading = desk.awake()[roots[0]].offer()
    with monkeypatch.context() as patch:
        patch.setattr(Branch, "close", close_and_be_cut_off)
        while not desk.apart:
            desk.wait(10)
    assert desk.apart == {roots[0]}
    desk.wait(HOUR_S / 3)
    part(desk, 8)
    assert comes_home_without(desk, reading, roots[0])


@pytest.mark.slow
def test_sources_that_keep_restarting_do_not_crowd_out_a_dead_motes_readings(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, "--readings-per-hour", 20, motes=range(7))
    rng = Random(1)
    readings = [desk.awake()[6].offer(rng.randbytes(64)) for _ in range(30)]
    desk.until(4)
    desk.kill(6)
    for hour in range(4, 44):
        readings += offer_steadily(desk, 18, range(hour, hour + 1), 0, rng)
        desk.kill(hour % 6)
        desk.start(hour % 6)
    desk.wait(2 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert set(readings) <= set(desk.export()[0])


def test_rounds_in_which_a_source_was_alone_do_not_pass_for_having_spread_its_readings(
    tmp_path, monkeypatch
) -> None:
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    for mote in range(1, 7):
        desk.kill(mote)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer(bytes(64)))
        desk.wait(HOUR_S)
    for mote in range(1, 7):
        desk.start(mote)
    desk.kill(0)
    desk.start(0)
    desk.wait(8 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert set(readings) <= set(desk.export()[0])


@pytest.mark.slow
@pytest.mark.parametrize("hours_apart", [2, 0], ids=["while cut off", "as they rejoin"])
def test_what_two_motes_took_while_cut_off_is_spread_though_its_source_restarts_with_little_room(
    tmp_path, monkeypatch, hours_apart: int
) -> None:
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    desk.until(2)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer())
        part(desk, 1, 0, 1)
    desk.kill(0)
    desk.start(0)
    part(desk, hours_apart, 0, 1)
    part(desk, 8)
    desk.kill(0, 1)
    desk.fly("--trust-clock")
    assert set(readings) <= set(desk.export()[0])


@pytest.mark.slow
def test_a_source_that_restarts_after_its_only_partner_has_died_spreads_what_the_two_held(
    tmp_path, monkeypatch
) -> None:
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(7))
    desk.until(2)
    readings = []
    for _ in range(8):
        readings.append(desk.awake()[0].offer())
        part(desk, 1, 0, 1)
    desk.kill(0, 1)
    desk.start(0)
    part(desk, 3, 0)
    part(desk, 8)
    assert comes_home_without(desk, readings[0], 0)


@pytest.mark.slow
@pytest.mark.parametrize("is_told", [True, False])
def test_however_often_a_link_has_blinked_two_rounds_in_a_row_carry_a_reading(
    desk: Desk, monkeypatch, is_told
) -> None:
    """Also if no wave tells the source who is there, as when the owner has no frames to flood again."""
    if not is_told:
        monkeypatch.setattr(Spreading, "expect", lambda *_: None)
    part(desk, 2, 0, 1)
    reading = desk.awake()[0].offer()
    part(desk, 2, 0, 1)
    stored = desk.hosts[1].mote.state.store.pages.end
    for _ in range(5):
        share_one_round(desk)
        part(desk, 2, 0, 1)
    assert (desk.hosts[1].mote.state.store.pages.end != stored) == is_told
    share_one_round(desk)
    part(desk, 1)
    assert comes_home_without(desk, reading, 0, 1)


def test_a_reading_outlives_three_sets_of_holders_within_a_window(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--motes", 14, motes=range(3))
    reading = desk.hosts[0].offer()
    for first in 1, 3, 5:
        desk.wait(3 * HOUR_S)
        desk.kill(first, first + 1)
        desk.start(first + 2, first + 3)
    desk.wait(3 * HOUR_S)
    assert comes_home_without(desk, reading, 0)


@pytest.mark.slow
def test_a_reading_goes_again_when_only_distant_holders_are_replaced(tmp_path) -> None:
    """Each of a file of 60 hears two on either side. Those of one end go, and those of the other come."""
    ids = range(60)
    (tmp_path / "motes.csv").write_text("id,x,y\n" + "".join(f"{n},{50 * n},0\n" for n in ids))
    links = [f"{a},{b},1\n" for a in ids for b in ids if 0 < abs(a - b) <= 2]
    (tmp_path / "links.csv").write_text("src,dst,delivery\n" + "".join(links))
    (tmp_path / "readings.csv").write_text(f"at,mote,payload\n1,30,{'ab' * 64}\n")
    faults = [
        {"at": 0, "kind": "destroy", "motes": [*range(10), *range(51, 60)]},
        {"at": 0, "kind": "crash", "until": 5, "motes": [*range(34, 51)]},
        {"at": 5, "kind": "destroy", "motes": [*range(10, 27)]},
        {"at": 9, "kind": "destroy", "motes": [*range(27, 34)]},
    ]
    files = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv")},
        "traffic": {"readings": str(tmp_path / "readings.csv")},
    }
    run = played(tmp_path / "run", k=10, quorum=15, hours=10, fault=faults, flight=[{"at": 10}], **files)
    assert home(run) == accepted(run) and len(accepted(run)) == 1


@pytest.mark.long
def test_new_readings_are_spread_while_days_of_old_ones_go_again(tmp_path, monkeypatch) -> None:
    options = *SIX, "--motes", 16, "--quorum", 5, "--readings-per-hour", 28, "--flash-bytes", 1 << 20
    desk, rng = started(tmp_path, monkeypatch, *options, "--window-hours", 168, motes=range(4)), Random(1)
    old = offer_steadily(desk, 28, range(1, 100), 0, rng)
    desk.start(4, 5, 6, 7)
    new = []
    for _ in range(16):
        desk.wait(HOUR_S / 4)
        new.append(desk.awake()[0].offer(rng.randbytes(64)))
    desk.wait(3 * HOUR_S)
    desk.kill(0)
    desk.fly("--trust-clock")
    assert {*old, *new} <= desk.export()[0]


def rounds_of(companies: list[range | list[int]]) -> Counter[int]:
    """How often each reading is stored, of one that is taken before each round. No root spares a round."""
    lone, mesh, sent = Lone(), UnsealedRounds(), Counter[int]()
    for company in companies:
        lone.offer()
        sent.update(mesh.hold(lone, company))
    return sent


@pytest.mark.parametrize("up", [[1], [2], [1, 3], [1, 4], [1, 3, 6], [1, 3, 6, 12, 24]])
def test_no_rhythm_of_a_link_sends_a_reading_often(up: list[int]) -> None:
    rhythm = [range(motes) for rounds in up for motes in (2, *[4] * rounds)]
    sent = rounds_of(list(islice(cycle(rhythm), 90)))
    assert max(sent.values()) <= 6 and sent.total() <= 3 * len(sent)  # with 4 more turns in 90 rounds


@pytest.mark.parametrize(("rounds", "times"), [(1, 5), (2, 3), (5, 3)])
def test_nor_do_neighbours_that_come_and_go(rounds: int, times: int) -> None:
    """Each of three pairs gets it once, unless none stays for a second round."""
    turns = [[0, first, first + 1] for first in (1, 3, 5) for _ in range(rounds)]
    sent = rounds_of(list(islice(cycle(turns), 90)))
    assert 3 <= max(sent.values()) <= times and sent.total() <= 3 * len(sent)


def test_a_change_of_holders_waits_for_room_and_growth_does_not(monkeypatch) -> None:
    changed, grown = [[0, 1], *[[0, 2]] * 3], [[0, 1], *[range(4)] * 3]
    assert max(rounds_of(changed).values()) == 2
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    assert (max(rounds_of(changed).values()), max(rounds_of(grown).values())) == (1, 2)


@pytest.mark.parametrize("first", [1, 2])
def test_a_small_first_round_after_a_boot_does_not_send_all_again_where_there_is_no_room(
    host, monkeypatch, first: int
) -> None:
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    host.offer()
    mesh = UnsealedRounds()
    assert len(mesh.hold(host, range(6))) == 1
    booted = host.reboot()
    assert not any(mesh.hold(booted, range(motes)) for motes in (first, 6, 6, 6, 6))
