"""No reading of the survey's usual rate is refused for room, or waits for it."""

from contextlib import suppress
from random import Random

import pytest

from frostline.formats import page_log
from frostline.formats.frames import RoundName
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.waves import EARNING
from frostline.mote.pages.stakes import Stakes
from frostline.mote.ports import Refused
from frostline.mote.sizes import room_of
from frostline.mote.store.readings import age_s
from frostline.mote.store.store import Store
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.mote_host import MoteHost
from tests.support.ram_tables import assert_within_caps
from tests.support.scripted_round import (
    has_voted,
    joined,
    report_of,
    serve,
)
from tests.support.seasons_on_a_desk import fates, offer_steadily, share_sealed, started
from tests.support.small_mesh import FULL_SIZE, breaches, play_mesh
from tests.support.stages import (
    is_owner,
)
from tests.support.stored import SUM, pending_on, store_page

ALL = range(6)


@pytest.mark.longest
def test_sealing_goes_on_with_a_long_window_and_every_flight_on_time(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--readings-per-hour", 8, "--window-hours", 168))
    desk.provision()
    desk.start(*ALL)
    share = share_sealed(desk, 3, range(1, 360), flies_every=140)
    assert share >= 0.99


@pytest.mark.longest
def test_sealing_goes_on_for_sixteen_days_with_no_flight_and_all_comes_home(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28)
    readings = offer_steadily(desk, 2, range(1, 384))
    desk.wait(3 * HOUR_S)
    assert fates(desk, readings) == {"sealed": 2 * 383}
    assert_within_caps(desk.hosts[0].mote)
    desk.kill(*ALL)
    desk.start(3, 4, 5)
    desk.fly("--trust-clock")
    assert desk.export()[0] == set(readings)


@pytest.mark.longest
def test_an_upload_does_not_take_the_place_of_the_usual_readings(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, ("--motes", 12, "--readings-per-hour", 12))
    desk.provision()
    desk.start(*range(12))
    for host in list(desk.awake().values()) * 168:
        with suppress(Refused):
            host.offer()
    share = share_sealed(desk, 12, range(1, 53), flies_every=12)
    assert share >= 0.99


@pytest.mark.longest
@pytest.mark.parametrize("uploading", [[0], [0, 1, 2], list(ALL)], ids=["one", "half", "all"])
def test_an_upload_to_a_full_window_is_cut_short_at_once(tmp_path, monkeypatch, uploading: list[int]) -> None:
    desk, rng = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 24), Random(1)
    offer_steadily(desk, 24, range(1, 52), 12, rng)
    for mote in uploading:
        with pytest.raises(Refused):
            for _ in range(1_000):
                desk.awake()[mote].offer(rng.randbytes(64))
    assert len(offer_steadily(desk, 24, range(53, 56), 12, rng)) == 3 * 24
    assert share_sealed(desk, 24, range(56, 110), 12, rng) >= 0.99


@pytest.mark.longest
def test_a_backlog_does_not_take_the_place_of_the_usual_readings(tmp_path, monkeypatch) -> None:
    options, rng = (*SIX, "--readings-per-hour", 28, "--window-hours", 46), Random(1)
    desk = started(tmp_path, monkeypatch, *options, motes=range(3))
    offer_steadily(desk, 28, range(1, 30), 12, rng)
    desk.start(3, 4, 5)
    assert share_sealed(desk, 28, range(30, 82), 12, rng) >= 0.99


@pytest.mark.longest
def test_a_source_that_browns_out_before_each_decision_does_not_fill_the_others_flash(tmp_path, monkeypatch):
    desk, rng = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 26), Random(1)
    decide, until, browned_out = Stakes.take_outcome, desk.until, set()

    def decide_unless_5(self: Stakes, outcome) -> bool:
        if self._mote.config.mote != 5 or is_owner(desk.hosts[5].mote):
            return decide(self, outcome)
        if self.has_readings_in(outcome.name):
            browned_out.add(5)
        return False

    def until_and_restart(hour: float) -> None:
        until(hour)
        desk.kill(*browned_out)
        desk.start(*browned_out)
        browned_out.clear()

    monkeypatch.setattr(Stakes, "take_outcome", decide_unless_5)
    monkeypatch.setattr(desk, "until", until_and_restart)
    states = [desk.hosts[mote].mote.state for mote in range(5)]
    for hour in range(1, 72):
        offer_steadily(desk, 26, range(hour, hour + 1), 12, rng)
        ages_s = [
            age_s(one.record, state.now_s) for state in states for one in state.store.readings.pending()
        ]
        assert max(ages_s, default=0) < 1.5 * HOUR_S


@pytest.mark.parametrize("reboots", [False, True])
def test_a_source_that_hears_no_decisions_holds_its_readings_back_until_it_hears_one(
    host: MoteHost, reboots: bool
) -> None:
    host.offer()
    for number in range(4):
        host.offer()
        host.mote.clock.monotonic_s += 1.1 * HOUR_S  # a wait would let it lead a round of its own
        host.clock_s += 1.1 * HOUR_S
        host.mote.source.note_assignment(pending_on(host.mote))
        host.mote.state.pages.add_share(RoundName(number, 0).pack(), [SUM], True, host.mote.state.now_s)
        host.mote.state.save_state()
        host = host.reboot() if reboots else host
    host.offer()
    chosen, backlog = host.mote.source.choose(can_seal=True, backlog_share=1)
    assert (len(chosen), backlog) == (1, 5)
    host.mote.source.note_decision(chosen)
    assert len(host.mote.source.choose(can_seal=True, backlog_share=1)[0]) == 6


def count_in_next_vote(host: MoteHost, nonce: int) -> int:
    serve(joined(host, nonce=nonce))
    assert has_voted(host)
    return report_of(host).sums[EARNING]


@pytest.mark.parametrize("is_set_back", [False, True])
def test_a_boot_counts_the_readings_since_the_last_vote_and_no_others(
    host: MoteHost, is_set_back: bool
) -> None:
    host.offer()
    assert count_in_next_vote(host, 6) == 1
    host.wait(60)
    if is_set_back:  # which makes the first reading look as young as a later one
        host.jump(-600)
        host.wait(60)
    host.offer()
    assert count_in_next_vote(host.reboot(), 7) == 1


@pytest.mark.longest
def test_a_backlog_gets_the_room_that_quiet_hours_leave(tmp_path, monkeypatch) -> None:
    desk, rng = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 27, motes=range(3)), Random(1)
    backlog = offer_steadily(desk, 26, range(1, 20), 12, rng)
    desk.start(3, 4, 5)
    offer_steadily(desk, 1, range(20, 44), 12, rng)
    assert fates(desk, backlog) == {"sealed": 26 * 19}


def test_a_root_that_has_the_window_only_as_copies_finds_no_more_room_than_the_others() -> None:
    voter, copier = (MoteHost(config=FULL_SIZE).mote for _ in range(2))
    for tick in range(30):
        store_page(voter, RoundName(tick, 0), 20)
    for one in list(voter.state.store.pages.entries())[1:-1]:
        copier.state.holdings.add_copy(page_log.copy_record(1, one.record), copier.state.now_s)
    assert copier.state.store.spare_bytes() <= voter.state.store.spare_bytes()


@pytest.mark.longest
def test_a_backlog_seals_in_time_with_the_longest_window_that_is_allowed(tmp_path, monkeypatch) -> None:
    longest = room_of(Survey("", 6, 28, "", b"", 48, 3, 3).config_of(0)).longest_window_hours()
    options, rng = (*SIX, "--readings-per-hour", 28, "--window-hours", longest), Random(1)
    desk = started(tmp_path, monkeypatch, *options, motes=range(3))
    backlog = offer_steadily(desk, 28, range(1, 5), 0, rng)
    desk.start(3, 4, 5)
    offer_steadily(desk, 28, range(5, 15), 0, rng)
    assert fates(desk, backlog) == {"sealed": 4 * 28}


@pytest.mark.longest
def test_sealing_goes_on_after_a_restart_of_all_on_full_flashes_that_one_flight_has_met(
    tmp_path, monkeypatch
):
    desk = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 26)
    assert share_sealed(desk, 26, range(1, 63), flies_every=40) >= 0.99
    desk.kill(*ALL)
    desk.start(*ALL)
    assert share_sealed(desk, 26, range(66, 84), flies_every=40) >= 0.99


@pytest.mark.longest
def test_sealing_goes_on_after_full_flashes_were_off_for_over_a_window(tmp_path, monkeypatch):
    desk, rng = started(tmp_path, monkeypatch, *SIX, "--readings-per-hour", 28), Random(1)
    assert share_sealed(desk, 28, range(1, 80), 0, rng) >= 0.99
    assert len(desk.hosts[0].mote.state.store.chip.free) <= 2
    desk.kill(*ALL)
    desk.until(140)
    desk.start(*ALL)
    desk.fly("--trust-clock")
    assert share_sealed(desk, 28, range(141, 155), 0, rng) >= 0.99


@pytest.mark.slow
def test_a_source_that_is_full_of_a_backlog_logs_again_though_nothing_is_to_spare(tmp_path, monkeypatch):
    options, rng = (*SIX, "--readings-per-hour", 28, "--window-hours", 56), Random(1)
    desk = started(tmp_path, monkeypatch, *options, motes=range(3))
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)

    def offer_for(hours: int) -> int:
        refused = 0
        for _ in range(25 * hours):
            desk.wait(HOUR_S / 25)
            try:
                desk.hosts[0].offer(rng.randbytes(64))
            except Refused:
                refused += 1
        return refused

    assert offer_for(24)
    desk.start(3, 4, 5)
    offer_for(3)
    assert not offer_for(3)


@pytest.mark.longest
@known_bug("S10")
def test_a_backlog_that_is_larger_than_the_spare_room_seals_within_twice_its_wait(tmp_path):
    longest = room_of(Survey("", 24, 90, "", b"", 48, 16, 4).config_of(0)).longest_window_hours()
    survey = {"motes": 24, "k": 90, "quorum": 16, "holders": 4, "window_hours": longest}
    play_mesh(
        tmp_path,
        **survey,
        hours=122,
        fault=[{"at": 1, "kind": "partition", "motes": [*range(12)], "until": 41}],
    )
    found = breaches(tmp_path)
    assert found.keys() <= {"7"} and all("backlog" in line for line in found.get("7", ()))
    with promised():
        assert not found
