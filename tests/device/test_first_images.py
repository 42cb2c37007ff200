"""No flash vouches for the time before the drone first met it, since a first image may be a copy."""

import shutil
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest

from frostline.drone.archive import ARCHIVE, MissingBatch, open_archive
from frostline.drone.flight import Flight
from frostline.formats.batch import NAME_BYTES, BatchName
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.watch.watching import Watched

pytestmark = pytest.mark.slow

ALL = range(6)


def deployed(folder: Path, patch: pytest.MonkeyPatch, *options: object) -> Desk:
    desk = Desk(folder, patch, (*SIX, "--window-hours", 6, *options), is_met_at_once=False)
    desk.provision()
    shutil.copytree(folder / "motes", folder / "copies")
    desk.start(*ALL)
    return desk


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return deployed(tmp_path, monkeypatch)


@pytest.mark.parametrize("had_flown", ["never", "with an archive that is lost", "with this one"])
def test_boards_that_are_all_set_up_again_from_copies_hide_no_loss(desk: Desk, had_flown: str) -> None:
    if had_flown != "never":
        desk.fly()
    if had_flown == "with an archive that is lost":
        shutil.rmtree(desk.folder / "drone")
        desk.forget_archives()
    desk.until(1)
    lost = desk.seal(2)
    desk.kill(*ALL)
    desk.start(*ALL, out="copies")
    later = desk.seal(3)
    assert desk.fly().exit_code == (had_flown == "with this one")  # or else nothing shows an earlier flight
    readings, verdicts = desk.export()
    assert later in readings and lost not in readings and verdicts[1] == "unconfirmed"


def test_a_flight_straight_after_deploying_costs_only_its_own_hour(desk: Desk) -> None:
    first = desk.fly()
    assert first.exit_code == 0 and "GAP" not in first.stdout and "before the first flight" in first.stdout
    for hour, current in (4, 0), (8, 6):
        reading = desk.seal(1)
        desk.until(hour)
        facts = desk.facts()
        readings, verdicts = desk.export()
        assert reading in readings and list(verdicts.values()) == ["unconfirmed", *["complete"] * hour]
        assert not facts["gaps"] and facts["motes"]["current"] == current
        assert facts["next_flight"]["hours_left"] > 5.5
        watched = Watched(desk.survey)
        assert "No sign of trouble" in watched.words("header") and "Gap" not in watched.words("header")
        assert "Before the first flight" in watched.words("header")
        assert watched.metric("gap_epochs") == watched.metric("unwatched_epochs") == 1


def test_a_late_first_flight_returns_all_and_leaves_no_gap(desk: Desk) -> None:
    reading = desk.seal(1)
    desk.until(9.5)
    first = desk.fly()
    assert first.exit_code == 0 and "OVERDUE" not in first.stdout and reading in desk.export()[0]
    desk.until(11.5)
    assert desk.fly().exit_code == 0
    assert list(desk.export()[1].values()) == [*["unconfirmed"] * 10, "complete", "complete"]


def _fill_the_flashes_for_a_day(desk: Desk, rng, *, knows_window: bool) -> str:
    """Seal a reading whose source then dies, and fly after a day's load over k. Return that reading."""
    for mote, host in desk.hosts.items():
        del host.mote.state.store.chip.free[12 if mote == 1 else 9 :]
        host.mote.state.store.ages.knows_window |= knows_window
    lost = desk.seal(0)
    desk.kill(0)
    while desk.now_s < 24 * HOUR_S:
        for _ in range(20):
            with nullcontext() if knows_window else suppress(Refused):  # a mote that cannot erase refuses
                desk.awake()[1].offer(rng.randbytes(64))
        desk.wait(HOUR_S)
    desk.fly()
    return lost


def test_a_late_first_flight_says_that_readings_may_have_been_erased(desk: Desk, rng) -> None:
    """With little room, motes that know their window erase pages from before it."""
    assert _fill_the_flashes_for_a_day(desk, rng, knows_window=True) not in desk.export()[0]
    assert "may have been erased" in desk.fly().stdout


def test_motes_that_may_have_lost_a_longer_window_erase_nothing_under_a_load_over_k(desk: Desk, rng) -> None:
    assert _fill_the_flashes_for_a_day(desk, rng, knows_window=False) in desk.export()[0]


def test_a_late_first_flight_is_no_trouble_if_the_survey_had_taken_no_reading(desk: Desk) -> None:
    desk.until(8)
    desk.seal(0)
    desk.until(9.5)
    desk.fly()
    watched = Watched(desk.survey)
    assert "Hours may be missing" not in watched.words("header")
    assert watched.metric("gap_epochs") == watched.metric("unwatched_epochs") == 10


def test_or_only_a_trial_reading_that_came_home(desk: Desk) -> None:
    reading = desk.seal(0)
    desk.kill(*ALL)
    desk.until(9)
    desk.start(*ALL)
    desk.fly("--trust-clock")
    desk.seal(0)
    desk.until(12)
    desk.fly("--trust-clock")
    assert reading in desk.export()[0]
    assert "Hours may be missing" not in Watched(desk.survey).words("header")


def test_or_no_mote_had_erased_anything(desk: Desk) -> None:
    reading = desk.seal(0)
    desk.until(9.5)
    desk.fly()
    watched = Watched(desk.survey)
    assert reading in desk.export()[0] and "Hours may be missing" not in watched.words("header")
    assert watched.metric("gap_epochs") == watched.metric("unwatched_epochs") == 10


@pytest.mark.parametrize(("lead", "waited"), [(-5, 0.1), (-5, 4), (5, 0.1), (5, 4)])
def test_a_wait_for_a_seal_is_told_rightly_after_the_clocks_are_set(desk: Desk, lead: int, waited: float):
    desk.kill(*ALL)
    desk.until(8)
    desk.start(*ALL, lead_hours=lead)
    desk.apart = {0, 1}
    desk.awake()[0].offer()
    desk.fly("--trust-clock")
    desk.wait(waited * HOUR_S)
    desk.fly()
    assert ("Sealing is late" in Watched(desk.survey).words("header")) == (waited > 3)


def test_an_undecodable_hour_before_the_first_flight_is_a_gap(desk: Desk) -> None:
    desk.until(2.5)
    desk.fly()
    with open_archive(desk.folder / "drone" / ARCHIVE, create=True) as archive, archive.saving():
        archive.resume_flight([])
        lacking = MissingBatch(BatchName.unpack(bytes(NAME_BYTES)), 1, 1, True, 1)
        archive.end_flight(archive.chain().covers[-1], [lacking], 0, tried_all=False)
        assert archive.judged()[1].verdict == "undecodable"
    watched = Watched(desk.survey)
    assert "Hours may be missing" in watched.words("header")
    assert (watched.metric("gap_epochs"), watched.metric("unwatched_epochs")) == (3, 2)


def test_the_first_flight_of_a_new_archive_excuses_no_hour_if_motes_tell_of_an_earlier(desk: Desk) -> None:
    desk.until(1)
    desk.fly()
    shutil.rmtree(desk.folder / "drone")
    desk.forget_archives()
    desk.until(3.5)
    facts = desk.facts()
    assert (facts["gaps"], facts["early_hours"]) == ([[0, 3]], [])


def test_a_first_flight_that_hears_no_quorum_fails(desk: Desk) -> None:
    flown = desk.fly("--trust-clock", route=[0, 1])
    assert flown.exit_code == 1 and "GAP" not in flown.stdout and "must hear 3" in flown.stdout


@pytest.mark.parametrize("orders", [(), ("--roll-call",)])
@pytest.mark.parametrize("loss", ["wiped", "set up again", None])
def test_a_first_flight_puts_the_next_off_only_if_it_has_what_sealed(desk: Desk, loss, orders) -> None:
    """Motes 0 to 3 are cut off, and no flight meets the other two."""
    desk.until(2)
    reading = desk.seal(5)
    desk.until(5)
    desk.apart = met = {0, 1, 2, 3} if orders else {0, 1, 2}
    if loss:
        desk.kill(*met)
        if loss == "wiped":
            desk.wipe(*met)
        desk.start(*met, out="motes" if loss == "wiped" else "copies")
    for _ in range(2):
        facts = desk.facts("--trust-clock", *orders, route=sorted(met))
        assert (reading in desk.export()[0]) == (not loss)
        assert facts["next_flight"]["due_at"] == (6 if loss else 11)
        assert facts["awaited"] == (sorted({*ALL} - met) if loss else [])


def test_flights_over_one_quorum_are_never_overdue_in_the_first_window(desk: Desk) -> None:
    desk.fly("--trust-clock", route=range(3))
    for hour in range(2, 12, 2):
        desk.seal(5)
        desk.until(hour)
        assert desk.facts("--trust-clock", route=range(3))["next_flight"]["due_at"] == hour + 6


def test_a_later_gap_is_not_excused_by_the_first(desk: Desk) -> None:
    desk.fly()
    desk.until(2)
    desk.kill(*ALL)
    desk.wipe(*ALL)
    desk.start(*ALL)
    assert desk.fly().exit_code == 1
    assert "Hours may be missing" in Watched(desk.survey).words("header")


def test_motes_that_are_met_before_the_clock_is_trusted_vouch_from_that_flight_too(tmp_path, monkeypatch):
    """They are never told the time, and the quorum needs one of them."""
    desk = deployed(tmp_path, monkeypatch, "--quorum", 4)
    desk.seal(0)
    for _ in range(2):
        desk.fly(route=ALL)
        desk.wait(2 * HOUR_S)
    assert list(desk.export()[1].values()) == ["unconfirmed", "complete", "complete"]


def test_copies_that_pass_for_a_new_survey_clear_no_other_motes_rollback(desk: Desk) -> None:
    """Motes 4 and 5 never vote, mote 3 forgets that it has, and the drone does not meet the copies."""
    desk.fly()
    before_its_vote = bytes(desk.hosts[3].flash.image)
    desk.frozen = {4, 5}
    desk.until(1)
    lost = desk.seal(2)
    desk.kill(0, 1, 2, 3)
    (desk.folder / "motes/3/flash").write_bytes(before_its_vote)
    desk.frozen = set()
    desk.start(3)
    desk.start(0, 1, 2, out="copies")
    later = desk.seal(1)
    desk.fly(route=[3, 4, 5])
    readings, verdicts = desk.export()
    assert later in readings and lost not in readings and verdicts[1] == "unconfirmed"


def test_a_first_flight_that_goes_back_to_set_clocks_in_the_next_hour_leaves_no_gap(desk: Desk, monkeypatch):
    def brief_later(flight, *rest):
        desk.until(2.1)
        return brief(flight, *rest)

    brief = Flight._brief
    monkeypatch.setattr(Flight, "_brief", brief_later)
    desk.until(1.9)
    desk.fly()
    assert desk.now_s > 2 * HOUR_S
    desk.seal(0)
    desk.until(4.5)
    flown = desk.fly("--trust-clock", route=range(3))  # which it had met before it trusted its clock
    assert flown.exit_code == 0 and "GAP" not in flown.stdout
