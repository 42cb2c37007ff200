"""A flight that hears a quorum of sound motes within a window of the last leaves no gap."""

from collections.abc import Sequence
from random import Random

import pytest

from frostline.formats import page_log
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily, started
from tests.support.stages import REPORTED, branch_of, is_owner, stage_of

pytestmark = pytest.mark.slow

OTHERS, WIPED = list(range(6)), [6, 7, 8]


@pytest.mark.longest
def test_motes_stay_current_with_no_fault_and_two_flights_a_day(tmp_path, monkeypatch) -> None:
    """`survey new` reckons that the flash spares twelve hours at this rate, and gives no caution."""
    k, behind = 27, []
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", k)
    for offered in range(1, 84 * k + 1):
        desk.until(offered / k)
        desk.awake()[offered % 6].offer()
        if offered % (12 * k) == 0:
            behind.append(desk.facts("--trust-clock")["motes"]["behind"])
    assert not any(behind)


@pytest.mark.longest
def test_covers_join_though_the_flash_holds_less_than_two_intervals(tmp_path, monkeypatch) -> None:
    desk, rng = (
        started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28, "--window-hours", 46),
        Random(1),
    )
    for first, last in (1, 2), (2, 40), (40, 80), (80, 122):
        offer_steadily(desk, 28, range(first, last), rng=rng)
        gaps = desk.facts("--trust-clock", route=OTHERS)["gaps"]
        assert all(last_hour < 3 for _, last_hour in gaps)
    assert all(oldest_hour(host) > 40 for host in desk.hosts.values())


def oldest_hour(host: MoteHost) -> float:
    records = (one.record for one in host.mote.state.pages.entries(0))
    share = next(record for record in records if record[0] & page_log.KIND_BITS == page_log.SHARE)
    return page_log.tick_in(page_log.name_in(share)) * TICK_S / HOUR_S


def freeze_root(desk: Desk, motes: Sequence[int] = OTHERS) -> None:
    """Once the others have joined its round. Then wait until they have reported."""
    cores = {mote: desk.hosts[mote].mote for mote in motes}
    for _ in range(4 * HOUR_S):
        stages = {mote: stage_of(core) for mote, core in cores.items()}
        owners = {mote for mote, core in cores.items() if stages[mote] and is_owner(core)}
        if all(stages.values()) and len(owners) == 1 and not branch_of(cores[min(owners)]).terms:
            desk.frozen = owners
        if desk.frozen and all(stages[mote] == REPORTED for mote in cores.keys() - owners):
            return
        desk.wait(0.5)
    raise AssertionError("they do not report")


def lapsed_hours(folder, patch, is_first_in_mid_round: bool) -> set[int]:
    """Flight 1 dates a wipe. Flight 2 meets the others in a dead root's round, and flight 3 the wiped."""
    desk = started(folder, patch, *SIX, "--motes", 9, "--window-hours", 3, motes=range(9))
    desk.seal(0)
    desk.fly("--trust-clock")
    desk.until(5)
    desk.kill(*WIPED)
    desk.wipe(*WIPED)
    desk.start(*WIPED)
    desk.apart = set(WIPED)
    for _ in range(100):  # late in an hour, so that flight 2 comes soon after it
        desk.frozen = set()
        desk.wait(10 * 60)
        if is_first_in_mid_round:
            freeze_root(desk)
        if desk.now_s % HOUR_S > 0.6 * HOUR_S and bool(desk.frozen) == is_in_a_round(desk):
            break
    desk.fly("--trust-clock", route=[mote for mote in OTHERS + WIPED if mote not in desk.frozen])
    first_hour = int(desk.now_s // HOUR_S)
    desk.frozen = set()
    desk.until(first_hour + 1.1)
    freeze_root(desk)
    desk.fly("--trust-clock", route=[mote for mote in OTHERS if mote not in desk.frozen])
    complete = {hour for hour, verdict in desk.export()[1].items() if verdict == "complete"}
    assert first_hour in complete
    desk.until(first_hour + 4.05)
    assert desk.facts("--trust-clock", route=WIPED)["motes"]["current"] == 3
    return {hour for hour, verdict in desk.export()[1].items() if verdict != "complete"} & complete


def is_in_a_round(desk: Desk) -> bool:
    return any(stage_of(desk.hosts[mote].mote) for mote in OTHERS)


@known_bug("A14")
@pytest.mark.parametrize("is_first_in_mid_round", [False, True])
def test_a_round_whose_root_dies_during_a_flight_leaves_no_gap(
    tmp_path, monkeypatch, is_first_in_mid_round
) -> None:
    lapsed = lapsed_hours(tmp_path, monkeypatch, is_first_in_mid_round)
    with promised():
        assert not lapsed


@pytest.mark.longest
@pytest.mark.parametrize("sorties", [[OTHERS], [OTHERS[:3], OTHERS[3:]]])
def test_covers_join_though_the_first_mote_on_the_route_is_cut_off(tmp_path, monkeypatch, sorties) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28, "--window-hours", 46)
    desk.seal(0)
    desk.apart, rng = {0}, Random(1)
    for first, last in (2, 3), (3, 40), (40, 80), (80, 120):
        for number in range(28 * first, 28 * last):
            desk.until(number / 28)
            desk.awake()[1 + number % 5].offer(rng.randbytes(64))
        for number, route in enumerate(sorties, 1):
            facts = desk.facts("--trust-clock", "--sortie", f"{number}/{len(sorties)}", route=route)
            desk.wait(60 * (len(sorties) - number))
        assert all(last_hour < 4 for _, last_hour in facts["gaps"])


def gaps_of_a_full_flash(folder, patch, apart: set[int], sorties, is_in_mid_round: bool) -> list:
    """The flight at hour 40 is in those `sorties`, and the others meet only sound motes. A quorum is 4."""
    k, rng, sound = 28, Random(1), sorted({*OTHERS} - apart)
    desk = started(folder, patch, *SIX, "--quorum", 4, "--readings-per-hour", k, "--window-hours", 46)
    desk.seal(0)
    desk.apart = apart
    for first, last in (2, 3), (3, 40), (41, 80):
        for number in range(k * first, k * last):
            desk.until(number / k)
            desk.awake()[sound[number % len(sound)]].offer(rng.randbytes(64))
        if last == 40 and is_in_mid_round:
            freeze_root(desk, sound)
        routes = sorties if last == 40 else [sound]
        for number, route in enumerate(routes, 1):
            awake = [mote for mote in route if mote not in desk.frozen]
            facts = desk.facts("--trust-clock", "--sortie", f"{number}/{len(routes)}", route=awake)
        desk.frozen = set()
    return [gap for gap in facts["gaps"] if gap[1] >= 4]


@pytest.mark.longest
@pytest.mark.parametrize(("apart", "is_in_mid_round"), [({0}, True), ({0, 1}, False)])
def test_covers_join_if_a_sound_mote_is_met_first(tmp_path, monkeypatch, apart, is_in_mid_round) -> None:
    assert not gaps_of_a_full_flash(tmp_path, monkeypatch, apart, [OTHERS[::-1]], is_in_mid_round)


@pytest.mark.longest
@pytest.mark.parametrize(
    ("apart", "sorties", "is_in_mid_round"),
    [({0}, [OTHERS], True), ({0, 1}, [OTHERS], False), ({0}, [[0], OTHERS[1:]], False)],
    ids=["in a round", "too few follow", "in a later sortie"],
)
def test_and_wherever_the_first_sound_mote_is(tmp_path, monkeypatch, apart, sorties, is_in_mid_round) -> None:
    assert not gaps_of_a_full_flash(tmp_path, monkeypatch, apart, sorties, is_in_mid_round)
