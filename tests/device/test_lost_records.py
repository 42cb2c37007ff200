"""What the motes say outranks the drone's files: a backup, a lost archive, or a mistyped `--retire`."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.held_pages import HeldPages
from frostline.drone.state import SurveyState
from frostline.drone.streams import Sections
from frostline.drone.visit_client import VisitClient, VisitFailed
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import TimeSync
from frostline.mote.roster import parts_of
from frostline.mote.time.clock import LAST_S
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.met_at_once import meet_at_once
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily
from tests.support.states import with_fields

pytestmark = pytest.mark.long

WINDOW_HOURS = 3


def deploy(folder: Path, patch: pytest.MonkeyPatch, motes: int, holders: int = 3, quorum: int = 3) -> Desk:
    """After a first flight, whose archive is copied to the folder `backup`."""
    settings = *SIX[2:4], "--quorum", quorum, "--holders", holders, "--window-hours", WINDOW_HOURS
    desk = Desk(folder, patch, ("--motes", motes, *settings))
    desk.provision()
    desk.start(*range(motes))
    desk.seal(0)
    assert desk.fly("--trust-clock").exit_code == 0
    shutil.copytree(folder / "drone", folder / "backup")
    return desk


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return deploy(tmp_path, monkeypatch, 6)


@pytest.fixture
def nine(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return deploy(tmp_path, monkeypatch, 9)


def back_up(desk: Desk) -> None:
    shutil.copy(desk.folder / "drone" / "archive.sqlite", desk.folder / "backup")


def restore(desk: Desk) -> None:
    shutil.copy(desk.folder / "backup" / "archive.sqlite", desk.folder / "drone")


def lose(desk: Desk) -> None:
    shutil.rmtree(desk.folder / "drone")
    desk.forget_archives()


def record_of(desk: Desk) -> SurveyState:
    with open_archive(desk.folder / "drone" / "archive.sqlite") as archive:
        return archive.rosters()


def keys_of(desk: Desk, mote: int) -> set[bytes]:
    keys = desk.hosts[mote].mote.keys
    return {keys.key, keys.next_key} - {b""}


def only_opens(host: MoteHost, patch: pytest.MonkeyPatch) -> None:
    """Each of its visits breaks off after the opening."""
    ask = host.ask
    patch.setattr(host, "ask", lambda frame: ask(frame) if frame[:2] == b"\0\0" else [])


def assert_goes_on(desk: Desk, motes: int) -> None:
    """A window later all count again, and a new reading's hour is complete."""
    desk.frozen = desk.apart = set()
    desk.fly("--trust-clock")
    desk.wait((WINDOW_HOURS + 1) * HOUR_S)
    reading = desk.seal(1)
    facts = desk.facts("--trust-clock")
    readings, hours = desk.export()
    assert facts["motes"]["current"] == motes and not facts["has_old_record"]
    assert reading in readings and hours[desk.sealed[reading]] == "complete"


# Rosters


def fork(desk: Desk) -> None:
    """Mote 0 alone is told of a roster of motes 0 to 4, and the backup is then restored."""
    desk.apart, desk.frozen = {0}, {5}
    with pytest.MonkeyPatch.context() as patch:
        for mote in range(1, 5):
            patch.setattr(desk.hosts[mote].mote._visit_server._view, "take_roster_part", lambda _: None)
        desk.fly("--trust-clock", "--roll-call")
    restore(desk)


def test_motes_do_not_take_two_rosters_of_one_version_for_the_same(tmp_path: Path, monkeypatch) -> None:
    """No flight meets mote 0, which the others' roster lacks."""
    desk = deploy(tmp_path, monkeypatch, 6, holders=2)
    fork(desk)
    desk.frozen = {0}
    desk.fly("--trust-clock", "--roll-call")
    desk.frozen, desk.apart = set(), {0, 1, 2}
    reading = desk.awake()[1].offer()
    desk.wait(2.5 * HOUR_S)
    assert (reading, "sealed") not in desk.hosts[1].notices
    desk.apart = set()
    desk.wait(2.5 * HOUR_S)
    assert (reading, "sealed") in desk.hosts[1].notices  # the others do not wait for mote 0
    own = desk.awake()[0].offer()
    assert "OLD ARCHIVE: no mote counts, since motes 0 " in desk.fly("--trust-clock").stdout
    desk.fly("--trust-clock", "--recover", "0-5")
    desk.wait(2.5 * HOUR_S)
    assert (own, "sealed") in desk.hosts[0].notices
    assert_goes_on(desk, 6)


@pytest.mark.parametrize("roll_calls", [1, 2])
def test_a_roster_that_the_archive_never_made_does_not_pass_for_its_own(desk: Desk, roll_calls: int) -> None:
    fork(desk)
    for frozen in [{0}, {0, 5}][:roll_calls]:
        desk.frozen = frozen
        assert not desk.facts("--trust-clock", "--roll-call")["has_old_record"]
    desk.frozen = set()
    said = desk.fly("--trust-clock").stdout
    assert (
        "OLD ARCHIVE: no mote counts, since motes 0 " in said
        and "--recover" in said
        and "complete" not in desk.verdicts()
    )
    assert desk.facts("--trust-clock", "--recover", "0-5")["roster"]["version"] > roll_calls
    assert_goes_on(desk, 6)


def test_a_recovery_with_a_backup_makes_a_roster_above_both(nine: Desk) -> None:
    nine.fly("--trust-clock", "--roll-call", route=range(5))
    nine.fly("--trust-clock")
    restore(nine)
    nine.kill(8)
    assert "OLD ARCHIVE: no mote counts" in nine.fly("--trust-clock").stdout
    version = nine.facts("--trust-clock", "--recover", "0-8")["roster"]["version"]
    assert version > 1 and {host.mote.roster.version for host in nine.hosts.values()} == {version}
    assert "complete" not in nine.verdicts()
    assert_goes_on(nine, 8)


def test_a_mote_that_a_recovery_missed_is_given_the_true_roster_and_is_no_new_alarm(nine: Desk) -> None:
    for missed in range(20):  # more versions than a recovery leaps over
        nine.frozen = {missed % 2}
        nine.fly("--trust-clock", "--roll-call")
    lose(nine)
    nine.frozen = {8}
    nine.fly("--trust-clock", "--recover", "0-8")
    assert_goes_on(nine, 8)
    assert len({host.mote.roster.digest for host in nine.hosts.values()}) == 1


def test_a_backup_that_has_missed_a_flight_counts_nobody_until_most_motes_uphold_it(nine: Desk) -> None:
    nine.wait(HOUR_S)
    nine.fly()
    nine.apart = nine.frozen = {6, 7, 8}
    nine.fly("--roll-call")
    nine.frozen = set()
    nine.seal(0)
    restore(nine)
    for _ in range(2):
        assert (
            "OLD ARCHIVE: it lacks a flight" in nine.fly(route=[6, 7, 8]).stdout
            and "complete" not in nine.verdicts()
        )
    assert "OLD ARCHIVE: no mote counts" in nine.fly().stdout


def miss_a_flight(desk: Desk, *options: object, route: Sequence[int] | None = None) -> None:
    desk.wait(HOUR_S)
    desk.fly(*options, route=route)
    desk.wait(HOUR_S)
    restore(desk)


def test_a_backup_that_has_missed_no_roll_call_goes_on_once_all_do(nine: Desk) -> None:
    miss_a_flight(nine)
    assert "OLD ARCHIVE: it lacks a flight" in nine.fly(route=[0, 1, 2]).stdout
    assert "each of motes 6, 7, 8" in nine.fly(route=[3, 4, 5]).stdout and "complete" not in nine.verdicts()
    assert nine.fly(route=[6, 7, 8]).exit_code == 0 and nine.verdicts() == {"complete"}
    assert nine.fly(route=[0, 1, 2]).exit_code == 0


def test_a_slow_clock_that_is_in_doubt_does_not_date_a_missed_flight(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, is_met_at_once=False)
    desk.provision()
    desk.start(*range(6))
    for hour in 0.5, 2:
        desk.until(hour)
        desk.seal(0)
        desk.fly()
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    miss_a_flight(desk)
    assert not desk.facts(lead_hours=(500 - desk.now_s) / HOUR_S)["is_dated"]
    desk.fly()
    assert desk.export()[1][2] == "complete"


def test_a_flight_that_meets_nearly_all_can_rely_on_a_backup(nine: Desk) -> None:
    miss_a_flight(nine)
    nine.kill(8)
    assert "each of motes 8" in nine.fly().stdout and nine.verdicts() == {"complete"}
    assert "if over half a quorum are wiped or retired first" in nine.fly().stdout
    assert "All motes have now been met" in nine.fly("--retire", 8).stdout
    flown = nine.fly(route=range(3))
    assert flown.exit_code == 0 and "OLD ARCHIVE" not in flown.stdout and nine.verdicts() == {"complete"}


@pytest.mark.parametrize("fate", ["wiped", "retired"])
def test_upholders_may_since_have_had_a_roster_from_a_mote_that_can_no_longer_tell(nine: Desk, fate: str):
    miss_a_flight(nine)
    nine.fly("--trust-clock", route=range(1, 6))
    nine.kill(0)
    if fate == "wiped":
        nine.wipe(0)
        nine.start(0)
    facts = nine.facts("--trust-clock", *["--retire", 0] * (fate == "retired"), route=[6, 7, 8, 0])
    assert facts["yet_to_meet"] == [1, 2, 3, 4, 5] and "complete" not in nine.verdicts()
    assert not nine.facts("--trust-clock", route=range(1, 6))["has_missed_a_flight"]


@pytest.mark.parametrize("fate", ["out of reach", "wiped", "retired"])
def test_most_of_a_roster_do_not_uphold_a_backup_against_those_who_had_the_next(tmp_path, monkeypatch, fate):
    """The roll call heard mote 5, and told only motes 0 to 4."""
    desk = deploy(tmp_path, monkeypatch, 11)
    desk.apart, far = set(range(5, 11)), range(5, 11)
    desk.wait(HOUR_S)
    desk.fly()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(desk.hosts[5].mote._visit_server._view, "take_roster_part", lambda _: None)
        desk.frozen = set(range(6, 11))
        desk.fly("--roll-call")
    desk.frozen = set()
    desk.seal(0)
    restore(desk)
    if fate != "out of reach":
        desk.kill(*range(5))
    if fate == "wiped":
        desk.wipe(*range(5))
        desk.start(*range(5))
        desk.fly("--trust-clock", route=range(5))
    assert not desk.facts("--trust-clock", "--roll-call", route=far)["roll_call"] or fate == "wiped"
    for _ in range(2):
        desk.fly("--trust-clock", *["--retire", "0-4"] * (fate == "retired"), route=far)
        assert desk.export()[1][1] != "complete"
    if fate != "out of reach":
        desk.apart = set()
        desk.fly("--trust-clock", "--roll-call")
        desk.wait((WINDOW_HOURS + 1) * HOUR_S)
        assert desk.facts("--trust-clock")["motes"]["current"] == len(desk.hosts)


def test_a_backup_admits_no_wiped_mote_until_it_is_upheld(nine: Desk) -> None:
    miss_a_flight(nine)
    nine.kill(1)
    nine.wipe(1)
    nine.start(1)
    for route, is_admitted in ([0, 1], False), (range(9), False), ([1], True):
        nine.fly("--trust-clock", route=route)
        assert nine.hosts[1].mote.roster.is_in_doubt != is_admitted


def test_a_stale_copy_is_not_flown_with_while_the_noted_archive_is_there(desk: Desk) -> None:
    desk.fly()
    with pytest.raises(UserError, match="first move it away"):
        desk.fly(out="backup")
    shutil.copytree(desk.folder / "drone", desk.folder / "card")
    assert desk.fly(out="card").exit_code == 0
    (desk.folder / "card").rename(desk.folder / "away")
    assert desk.fly(out="backup").exit_code == 0


def test_the_newest_archive_is_taken_once_the_noted_one_has_proved_old(desk: Desk) -> None:
    desk.fly("--new-key")
    shutil.copytree(desk.folder / "drone", desk.folder / "card")
    desk.wait(600)
    restore(desk)
    assert "OLD ARCHIVE: no mote counts" in desk.fly().stdout
    assert desk.fly(out="card").exit_code == 0


def test_a_backup_of_a_flight_that_never_landed_still_sees_what_it_has_missed(nine: Desk) -> None:
    nine.fly("--sortie", "1/2", route=range(3))
    back_up(nine)
    miss_a_flight(nine, "--sortie", "2/2")
    assert "OLD ARCHIVE: it lacks a flight" in nine.fly("--start-over", route=[6, 7, 8]).stdout


def test_a_backup_that_is_refused_in_the_air_is_no_flight_that_the_newest_has_missed(nine: Desk) -> None:
    nine.fly("--new-key")
    nine.wait(600)
    with pytest.raises(UserError, match="newest archive"):
        nine.fly_with_the_backup("--new-key", "--trust-clock")
    nine.wait(600)
    facts = nine.facts("--roll-call", route=range(5))
    assert not facts["may_lack_retirements"] and facts["roll_call"]["stands"]


@pytest.mark.parametrize("was_in_doubt", [False, True])
def test_a_sortie_from_before_the_missed_flight_upholds_nothing(nine: Desk, was_in_doubt: bool) -> None:
    if was_in_doubt:
        miss_a_flight(nine)
    nine.fly("--trust-clock", "--sortie", "1/2", route=range(6))
    back_up(nine)
    miss_a_flight(nine, "--trust-clock", "--sortie", "2/2", route=[6, 7, 8])
    assert nine.facts("--trust-clock", "--sortie", "2/2", route=[6, 7, 8])["yet_to_meet"] == [*range(6)]


def test_those_who_upheld_a_backup_before_a_second_missed_flight_must_do_so_again(nine: Desk) -> None:
    miss_a_flight(nine)
    nine.fly(route=range(5))
    back_up(nine)
    miss_a_flight(nine)
    assert nine.facts("--trust-clock", route=range(5, 9))["yet_to_meet"] == [*range(5)]
    assert not nine.facts("--trust-clock", route=range(5))["has_missed_a_flight"]


@pytest.mark.parametrize("case", ["added", "replaced", "two flights", "two sorties"])
def test_motes_that_are_added_after_a_missed_flight_cost_no_verdict(desk: Desk, monkeypatch, case) -> None:
    meet_at_once(monkeypatch, False)
    desk.wait((WINDOW_HOURS - 1) * HOUR_S)
    desk.fly()
    back_up(desk)
    assert desk.export()[1][1] == "complete"
    miss_a_flight(desk)
    added = [6] if case == "replaced" else [6, 7]
    desk.provision("--add", len(added))
    desk.start(*added)
    if case == "replaced":
        desk.kill(5)
    if case == "two flights":
        desk.fly("--trust-clock", route=range(3))
    if case == "two sorties":
        desk.fly("--trust-clock", "--sortie", "1/2", route=range(4))
    orders = {"replaced": ("--retire", 5), "two sorties": ("--sortie", "2/2")}.get(case, ())
    desk.fly("--trust-clock", "--roll-call", *orders)
    for _ in range(3):
        desk.wait(2 * HOUR_S)
        desk.fly("--trust-clock")
    assert desk.export()[1][1] == "complete"


def assert_costs_only_the_hours_around(desk: Desk, *orders: object) -> None:
    """The backup's last flight was at hour 6.5, and this one is two hours later."""
    desk.fly("--trust-clock", *orders)
    desk.until(10.5)
    desk.fly("--trust-clock")
    as_of = {hour: round(at, 1) for hour, at in desk.as_of().items()}
    assert as_of == dict.fromkeys(range(3), 6.5) | dict.fromkeys((9, 10), 10.5)


def test_motes_that_are_wiped_after_a_missed_flight_cost_no_earlier_verdict(desk: Desk) -> None:
    desk.until(6.5)
    desk.fly("--trust-clock")
    back_up(desk)
    miss_a_flight(desk)
    desk.kill(4, 5)
    desk.wipe(4, 5)
    desk.start(4, 5)
    assert_costs_only_the_hours_around(desk)


def test_nor_do_ids_that_were_skipped(desk: Desk) -> None:
    desk.provision("--add", 1, "--first-id", 8)
    desk.start(8)
    desk.until(6.5)
    desk.fly("--trust-clock", "--roll-call")
    back_up(desk)
    miss_a_flight(desk)
    assert_costs_only_the_hours_around(desk, "--retire", "6,7")


@pytest.mark.parametrize("cause", ["an earlier release", "visits that broke off"])
def test_motes_that_were_not_told_of_ids_do_not_show_them_to_be_on_no_roster(tmp_path, monkeypatch, cause):
    """The missed roll call heard motes 0 to 2, and gave its roster only to mote 3 and the added ones."""
    desk = deploy(tmp_path, monkeypatch, 7, holders=2, quorum=5)
    desk.until(1)
    desk.fly()
    desk.provision("--add", 3)
    desk.start(7, 8, 9)
    desk.apart, desk.frozen = {3, 7, 8, 9}, {4, 5, 6}
    with pytest.MonkeyPatch.context() as patch:
        for host in map(desk.hosts.get, range(3)):
            if cause == "an earlier release":
                patch.setattr(host.mote._view, "take_ids", lambda _: None)
                patch.setattr(host.mote._view, "take_roster_part", lambda _: None)
            else:
                only_opens(host, patch)
        desk.fly("--trust-clock", "--roll-call")
    desk.frozen = set()
    reading = desk.awake()[3].offer()
    desk.wait(2.5 * HOUR_S)
    if (reading, "sealed") in desk.hosts[3].notices:
        desk.sealed[reading] = 1
    restore(desk)
    if cause == "an earlier release":
        with open_archive(tmp_path / "drone" / "archive.sqlite", create=True) as archive:
            archive.keep_rosters(with_fields(archive.rosters(), tells_ids_s=LAST_S))
    for _ in range(2):
        assert "OLD ARCHIVE: it lacks a flight" in desk.fly("--trust-clock", route=[0, 1, 2, 4, 5, 6]).stdout
        desk.export()


def test_added_motes_that_the_missed_flight_knew_of_may_have_held_its_roster(desk: Desk, monkeypatch) -> None:
    meet_at_once(monkeypatch, False)
    desk.provision("--add", 2)
    miss_a_flight(desk, "--trust-clock")
    desk.start(6, 7)
    assert desk.facts("--trust-clock")["motes"]["current"] == 0


def test_sorties_after_the_missed_flight_uphold_a_backup_together(nine: Desk) -> None:
    miss_a_flight(nine)
    nine.fly("--sortie", "1/2", route=range(5))
    assert nine.fly("--sortie", "2/2", route=range(5, 9)).exit_code == 0 and nine.verdicts() == {"complete"}


@pytest.mark.parametrize("last_flight", ["fast", "an unfinished recovery"])
def test_a_backup_of_an_odd_flight_still_sees_what_it_has_missed(nine: Desk, last_flight: str) -> None:
    if last_flight == "fast":
        nine.fly("--trust-clock", lead_hours=24)
    else:
        lose(nine)
        nine.fly("--trust-clock", "--recover", "0-8", route=range(2, 9))
    back_up(nine)
    miss_a_flight(nine, "--trust-clock", "--retire", 8, route=range(8))
    before = nine.hosts[8].mote.keys.key
    assert "--recover" in nine.fly("--trust-clock", "--new-key").stdout
    assert nine.hosts[8].mote.keys.key == before


def test_a_backup_is_old_if_the_missed_flight_knew_of_more_motes(nine: Desk) -> None:
    old_file = nine.survey.read_bytes()
    nine.provision("--add", 4)
    miss_a_flight(nine)
    nine.survey.write_bytes(old_file)
    assert "OLD ARCHIVE: no mote counts" in nine.fly().stdout and "complete" not in nine.verdicts()
    with pytest.raises(UserError, match="ids run to 12"):
        nine.fly("--recover", "0-8")
    nine.fly("--recover", "0-8", "--retire", "9-12")
    assert_goes_on(nine, 9)


def test_its_own_flight_with_a_fast_clock_is_not_one_that_an_archive_has_missed(desk: Desk) -> None:
    desk.fly("--trust-clock", lead_hours=5)
    for route in range(3), range(3, 6):
        assert not desk.facts("--trust-clock", route=route)["may_lack_retirements"]


@pytest.mark.parametrize("has_forked", [False, True])
def test_a_backup_that_has_missed_a_flight_changes_the_key_only_for_named_motes(nine: Desk, has_forked):
    miss_a_flight(nine, "--retire", 8, *["--new-key"] * has_forked, route=range(3 if has_forked else 8))
    if has_forked:
        nine.fly("--roll-call", route=range(3, 8))
    before = nine.hosts[8].mote.keys.key
    assert "--recover" in nine.fly("--new-key", route=range(8, -1, -1)).stdout
    with pytest.raises(UserError, match="--recover"):
        nine.fly("--new-key")
    nine.fly("--roll-call")
    assert {host.mote.keys.key for host in nine.hosts.values()} == {before}
    nine.fly("--new-key-for", "0-7")
    assert nine.verdicts() == {"complete"}
    assert_goes_on(nine, 8)
    assert keys_of(nine, 0).isdisjoint(keys_of(nine, 8))


def test_a_mote_that_a_missed_flight_may_have_retired_waits_for_the_operators_word(nine: Desk):
    nine.fly("--new-key", route=range(7))
    back_up(nine)
    miss_a_flight(nine, "--retire", 8, route=range(7))
    assert "repeat any such --retire" in nine.fly(route=range(9)).stdout
    nine.fly("--retire", 8, "--give-key", 7, "--roll-call", route=range(9))
    assert keys_of(nine, 7) == keys_of(nine, 0) and keys_of(nine, 8).isdisjoint(keys_of(nine, 0))


@pytest.mark.parametrize("is_waiting", [False, True])
def test_a_key_that_a_retired_mote_had_before_any_told_of_a_missed_flight_is_replaced(nine: Desk, is_waiting):
    nine.fly("--new-key", route=range(2 if is_waiting else 8))
    back_up(nine)
    miss_a_flight(nine, "--roll-call", route=range(8))
    nine.fly("--retire", 8, route=range(8))
    restore(nine)
    assert "--recover" in nine.fly(route=range(8, -1, -1)).stdout
    nine.fly("--recover", "0-7")
    assert keys_of(nine, 8).isdisjoint(keys_of(nine, 0))


@pytest.mark.parametrize("were_retired", [False, True])
def test_motes_that_a_backup_has_written_off_may_have_held_a_missed_roster(
    tmp_path, monkeypatch, were_retired
):
    desk, far = deploy(tmp_path, monkeypatch, 9, holders=2, quorum=4), range(5, 9)
    desk.fly("--trust-clock", "--roll-call", *["--retire", "5-8"] * were_retired, route=range(5))
    desk.until(1)
    desk.fly("--trust-clock", route=range(5))
    back_up(desk)
    desk.until(2)
    desk.apart = set(far)
    orders = "--roll-call", *["--reinstate", "5-8"] * were_retired
    desk.fly("--trust-clock", *orders, "--sortie", "1/2", route=range(3))
    desk.frozen = set(range(5))
    desk.fly("--trust-clock", "--sortie", "2/2")
    desk.frozen = set()
    reading = desk.seal(5)
    desk.kill(*far)
    restore(desk)
    for orders in (), ("--retire", "5-8"):
        desk.fly("--trust-clock", *orders)
        assert desk.export()[1][desk.sealed[reading]] != "complete"


@pytest.mark.parametrize("orders", [("--new-key",), ("--recover", "0-8")])
def test_a_backup_whose_waiting_key_has_come_into_use_is_old(nine: Desk, orders: tuple[str, ...]) -> None:
    if "--recover" in orders:
        lose(nine)
    nine.fly("--trust-clock", *orders, route=range(2))
    back_up(nine)
    miss_a_flight(nine, "--trust-clock", "--roll-call")
    assert "OLD ARCHIVE: no mote counts" in nine.fly("--trust-clock").stdout
    nine.fly("--trust-clock", "--recover", "0-7")
    assert_goes_on(nine, 8)
    assert keys_of(nine, 8).isdisjoint(keys_of(nine, 0))


def test_a_key_that_a_backup_has_declined_stops_no_seal_and_is_taken_back(nine: Desk) -> None:
    """The missed flight has left no trace at the first half of the route."""
    miss_a_flight(nine, route=range(9))
    nine.kill(8)
    assert "fly the roll call again" in nine.fly("--retire", 8, "--new-key", route=range(8)).stdout
    nine.seal(0)
    assert nine.facts("--roll-call", route=range(8))["roster"]["motes"] == 8
    nine.seal(0)
    assert not any(host.mote.keys.next_key for host in nine.hosts.values())


@pytest.mark.parametrize("route", [None, range(9)])
def test_a_key_that_a_backup_has_declined_does_not_make_the_newest_archive_old(nine: Desk, route) -> None:
    nine.wait(HOUR_S)
    nine.fly(route=route)
    nine.wait(HOUR_S)
    assert "NOT changed" in nine.fly_with_the_backup("--new-key", route=route).stdout
    nine.wait(HOUR_S)
    assert not nine.facts(out="drone")["has_old_record"] and nine.verdicts() == {"complete"}
    nine.seal(0)  # the key may be another team's, so only a roll call takes it back
    facts = nine.facts("--roll-call", out="drone")
    assert facts["roll_call"]["stands"] and not facts["has_old_record"] and nine.verdicts() == {"complete"}
    assert not any(host.mote.keys.next_key for host in nine.hosts.values())


@pytest.mark.parametrize("shown_by", ["a roster", "a visit", "a visit, and the others are retired"])
def test_a_flight_that_could_not_know_the_archive_to_be_old_keeps_no_cover(nine: Desk, shown_by: str) -> None:
    """It meets only the motes that a missed roll call wrote off."""
    nine.until(1)
    nine.fly("--trust-clock", route=[5])
    nine.apart = nine.frozen = {5, 6, 7, 8}
    nine.fly("--roll-call")
    nine.frozen = set()
    hour = nine.sealed[nine.seal(0)]
    restore(nine)
    nine.wait(HOUR_S)
    nine.fly("--trust-clock", route=[6, 7, 8])
    orders = ("--retire", "0-4") if "retired" in shown_by else ()
    nine.fly("--trust-clock", route=[4 if shown_by == "a roster" else 5])
    nine.fly("--trust-clock", *orders, route=range(5, 9))
    with open_archive(nine.folder / "drone" / "archive.sqlite") as archive:
        assert archive.judged()[hour].complete_until_flight in (None, 0)


def lose_a_roster_of_four(desk: Desk) -> None:
    """Its flight meets mote 3, and tells only motes 0 to 2, which then seal by themselves."""
    desk.wait(HOUR_S)
    desk.fly("--trust-clock")
    back_up(desk)
    desk.wait(600)
    desk.apart = {0, 1, 2}
    desk.fly("--trust-clock", "--roll-call", "--sortie", "1/2", route=[3])
    desk.frozen = {3, 4, 5, 6}
    desk.fly("--trust-clock", "--sortie", "2/2")
    desk.frozen = set()
    desk.seal(1)
    restore(desk)
    desk.wait(600)
    desk.frozen = {0, 1, 2}


@pytest.fixture
def seven(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return deploy(tmp_path, monkeypatch, 7, holders=2)


def test_a_missed_flight_shows_while_the_key_of_a_recovery_waits(seven: Desk) -> None:
    seven.fly("--trust-clock", "--recover", "0-6", route=range(3))
    seven.fly("--trust-clock")
    seven.wait(HOUR_S)
    lose_a_roster_of_four(seven)
    assert (
        "OLD ARCHIVE: it lacks a flight" in seven.fly("--trust-clock").stdout
        and "complete" not in seven.verdicts()
    )


@pytest.mark.parametrize("orders", [(), ("--new-key-for", "0-6")])
def test_a_recovery_whose_key_was_declined_excuses_no_strange_roster(seven: Desk, orders) -> None:
    seven.fly("--trust-clock", "--recover", "0-6", route=range(3))
    back_up(seven)
    miss_a_flight(seven, "--trust-clock")
    for earlier in (), ("--roll-call",), ():
        seven.fly("--trust-clock", *earlier)
    seven.wait((WINDOW_HOURS + 1) * HOUR_S)
    seven.fly("--trust-clock")
    back_up(seven)
    seven.wait(600)
    seven.frozen = {4, 5, 6}
    seven.fly("--trust-clock", "--roll-call")
    seven.frozen = set()
    seven.seal(1)  # the others hear of that roster from their neighbours
    seven.apart = {4, 5, 6}
    reading = seven.seal(1)
    restore(seven)
    with suppress(UserError):  # which refuses the roll call
        seven.fly("--trust-clock", *orders, route=[4, 5, 6])
    assert record_of(seven).staleness.is_old and seven.export()[1].get(seven.sealed[reading]) != "complete"
    seven.apart = set()
    seven.fly("--trust-clock", "--recover", "0-6")
    assert_goes_on(seven, 7)


def test_a_backup_from_while_a_recovery_waits_excuses_no_later_roster(seven: Desk) -> None:
    """The motes that show it have had no visit since the recovery."""
    seven.fly("--trust-clock", "--recover", "0-6", route=range(3))
    back_up(seven)
    miss_a_flight(seven, "--trust-clock", route=range(3))
    seven.frozen = {4, 5, 6}
    for orders in (), ("--retire", "4-6"), ("--roll-call",):
        seven.fly("--trust-clock", *orders)
    seven.frozen = set()
    seven.seal(1)  # the others hear of that roster from their neighbours
    seven.apart = {4, 5, 6}
    restore(seven)
    assert "OLD ARCHIVE: no mote counts" in seven.fly("--trust-clock", route=[4, 5, 6]).stdout
    seven.apart = set()
    seven.fly("--trust-clock", "--recover", "0-6")
    assert_goes_on(seven, 7)


def forge_a_roster(desk: Desk, version: int, motes: Sequence[int] = range(7)) -> None:
    for held in (desk.hosts[mote].mote.roster for mote in motes):
        for part in parts_of(replace(Roster.everyone(7), version=version)):
            if roster := held.take(part):
                held.commit(roster)
        assert held.version == version


@pytest.mark.parametrize("is_forged_first", [False, True])
def test_a_forged_roster_does_not_make_the_drones_later_ones_pass_for_forged(seven: Desk, is_forged_first):
    """The recovery that leaps over it is the backup's own, or a later one."""
    if is_forged_first:
        forge_a_roster(seven, 32_760)
    seven.fly("--trust-clock", "--recover", "0-6", route=range(3))
    back_up(seven)
    if not is_forged_first:
        forge_a_roster(seven, 32_760, range(3))
        seven.fly("--trust-clock", "--recover", "0-6", route=range(3))
        shutil.copytree(seven.folder / "drone", seven.folder / "later")
    seven.wait(HOUR_S)
    seven.fly("--trust-clock", route=range(3))
    shutil.copy(
        seven.folder / ("backup" if is_forged_first else "later") / "archive.sqlite", seven.folder / "drone"
    )
    seven.wait(HOUR_S)
    seven.frozen = {4, 5, 6}
    for orders in (), ("--retire", "4-6"), ("--roll-call",):
        seven.fly("--trust-clock", *orders)
    seven.frozen = set()
    seven.seal(1)  # the others hear of that roster from their neighbours
    assert seven.hosts[4].mote.roster.version == record_of(seven).members.standing.version > 32_768
    seven.apart = {4, 5, 6}
    restore(seven)
    for hours in 0, 0, WINDOW_HOURS + 1:
        seven.wait(hours * HOUR_S)
        seven.fly("--trust-clock", route=[4, 5, 6])
    seven.wait(HOUR_S)
    hour = seven.sealed[seven.seal(1)]
    said = seven.fly("--trust-clock", route=[4, 5, 6]).stdout
    assert seven.export()[1][hour] != "complete" and "OLD ARCHIVE: no mote counts" in said
    seven.apart = set()
    seven.fly("--trust-clock", "--recover", "0-6")
    assert_goes_on(seven, 7)


def test_a_high_roster_that_only_a_later_sortie_meets_takes_one_more_recovery(seven: Desk) -> None:
    seven.apart = {0, 1, 2}
    forge_a_roster(seven, 40_000, range(3, 7))
    recover = "--trust-clock", "--recover", "0-6", "--sortie", "1/2", "--start-over"
    seven.fly(*recover, route=range(3))
    with pytest.raises(UserError, match="--recover"):
        seven.fly("--trust-clock", "--sortie", "2/2", route=range(3, 7))
    seven.fly(*recover, route=range(3))
    assert seven.facts("--trust-clock", "--sortie", "2/2", route=range(3, 7))["roll_call"]["stands"]
    assert_goes_on(seven, 7)


def test_a_recovery_in_sorties_gets_past_a_roster_that_is_too_high_to_be_the_drones(seven: Desk) -> None:
    forge_a_roster(seven, 40_000)
    seven.fly("--trust-clock", "--recover", "0-6", "--sortie", "1/2", route=range(3))
    assert seven.fly("--sortie", "2/2", route=range(3, 7)).exit_code != 2
    assert_goes_on(seven, 7)


@pytest.mark.parametrize("is_restored", [False, True])
def test_an_undated_recovery_allows_only_for_the_flights_before_it(seven: Desk, is_restored: bool) -> None:
    seven.wait(HOUR_S)
    lose(seven)
    assert not seven.facts("--recover", "0-6", lead_hours=24)["is_dated"]
    back_up(seven)
    if is_restored:
        miss_a_flight(seven, "--trust-clock")
    assert seven.facts("--trust-clock", route=range(3))["has_missed_a_flight"] == is_restored


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_recovery_that_dies_undated_allows_for_no_later_flight(
    seven: Desk, monkeypatch, is_restored
) -> None:
    def fall(_: TimeSync) -> None:
        raise UserError("the drone falls")

    seven.wait(HOUR_S)
    lose(seven)
    with monkeypatch.context() as patch, pytest.raises(UserError, match="falls"):
        patch.setattr(seven.hosts[0].mote._view, "take_time_sync", fall)
        seven.fly("--recover", "0-6")
    back_up(seven)
    if is_restored:
        miss_a_flight(seven, "--trust-clock")
    said = seven.fly("--trust-clock", route=range(1, 4)).stdout
    assert ("OLD ARCHIVE: it lacks a flight" in said and "--recover" in said) == is_restored
    assert is_restored or "complete" not in seven.verdicts()
    assert not seven.facts("--recover", "0-6")["may_lack_retirements"]
    assert_goes_on(seven, 7)


def test_a_missed_flight_shows_though_a_visit_breaks_off_at_the_setting(seven: Desk, monkeypatch) -> None:
    lose_a_roster_of_four(seven)
    view = seven.hosts[3].mote._view

    def take_and_fall(sync: TimeSync, take=view.take_time_sync) -> None:
        take(sync)
        raise UserError("the drone falls")

    with monkeypatch.context() as patch, pytest.raises(UserError, match="falls"):
        patch.setattr(view, "take_time_sync", take_and_fall)
        seven.fly("--trust-clock")
    assert (
        "OLD ARCHIVE: it lacks a flight" in seven.fly("--trust-clock").stdout
        and "complete" not in seven.verdicts()
    )


@pytest.mark.parametrize("is_killed", [False, True])
def test_another_device_of_one_id_shows_though_a_visit_breaks_off_at_the_setting(
    desk, monkeypatch, is_killed
):
    """Two copies of mote 2 share a life. A seal counts one, and the drone meets the other."""

    def take_and_fall(sync: TimeSync) -> None:
        take(sync)
        raise UserError("the drone falls")

    copy = desk.hosts[2]
    desk.kill(2)
    desk.start(2)
    for hours in 1, 2, 2:
        desk.wait(hours * HOUR_S)
        desk.fly("--trust-clock")
    desk.frozen = {0, 1}
    hour = desk.sealed[desk.seal(3)]
    desk.hosts[2], desk.frozen = copy, {3, 4, 5}
    take = copy.mote._view.take_time_sync
    if is_killed:
        with monkeypatch.context() as patch, pytest.raises(UserError, match="falls"):
            patch.setattr(copy.mote._view, "take_time_sync", take_and_fall)
            desk.fly("--trust-clock")
    facts = desk.facts("--trust-clock")
    assert desk.export()[1][hour] != "complete" and facts["motes"]["current"] == 2


def test_a_recovery_vouches_for_nothing_though_an_earlier_doubt_has_ended(seven: Desk) -> None:
    miss_a_flight(seven)
    seven.fly("--trust-clock")
    lose_a_roster_of_four(seven)
    seven.fly("--trust-clock", "--recover", "0-6", route=[4, 5, 6])
    assert "complete" not in seven.verdicts()


def test_named_motes_get_a_key_at_no_cost_once_the_last_to_meet_is_retired(seven: Desk) -> None:
    miss_a_flight(seven)
    seven.fly(route=range(6))
    with pytest.raises(UserError, match="first meet or --retire"):
        seven.fly("--new-key-for", "0-5")
    seven.kill(6)
    seven.fly("--retire", 6)
    assert seven.facts("--new-key-for", "0-5")["key"]["in_use"] and seven.verdicts() == {"complete"}


def test_an_undated_recovery_awaits_no_fewer_motes_than_none(seven: Desk) -> None:
    assert seven.facts("--recover", "0-6", lead_hours=24)["awaits_recovery"] == 0


def test_no_key_is_made_for_named_motes_while_a_missed_flight_is_in_doubt(seven: Desk) -> None:
    miss_a_flight(seven)
    seven.fly(route=range(3))
    with pytest.raises(UserError, match="--recover"):
        seven.fly("--new-key-for", "0-5")
    seven.fly("--recover", "0-5")
    assert_goes_on(seven, 6)


@pytest.mark.parametrize("case", ["a roll call", "sorties"])
def test_a_doubt_that_ends_in_mid_flight_holds_the_key_back_until_the_landing(seven: Desk, case: str) -> None:
    seven.fly("--new-key", route=range(6))
    back_up(seven)
    miss_a_flight(seven, "--retire", 6, route=range(6))
    if case == "sorties":
        seven.fly("--sortie", "1/2")
    orders = ("--sortie", "2/2") if case == "sorties" else ("--retire", 5, "--roll-call")
    assert "repeat any such --retire" in seven.fly(*orders).stdout
    assert keys_of(seven, 6).isdisjoint(keys_of(seven, 0))


@pytest.mark.parametrize("missed", [(), ("--roll-call",)])
def test_a_mote_that_a_missed_flight_retired_gets_no_key_by_being_met_first(seven: Desk, missed) -> None:
    seven.fly("--new-key", route=range(1, 7))
    back_up(seven)
    miss_a_flight(seven, "--retire", 0, *missed, route=range(1, 6))
    seven.fly(route=range(7))
    assert keys_of(seven, 0).isdisjoint(keys_of(seven, 1))


@pytest.mark.parametrize("last_route", [[0, 1], [0]])
@pytest.mark.parametrize("is_backed_up_between", [False, True])
def test_nor_by_being_met_first_in_a_later_sortie(
    seven: Desk, is_backed_up_between: bool, last_route
) -> None:
    seven.fly("--new-key", route=range(1, 7))
    if is_backed_up_between:
        seven.fly("--sortie", "1/2", route=[1, 2])
    back_up(seven)
    miss_a_flight(seven, "--trust-clock", "--retire", 0, "--start-over", route=range(1, 6))
    if not is_backed_up_between:
        seven.fly("--sortie", "1/2", route=[0])
    facts = seven.facts("--sortie", "2/2", route=last_route)
    assert keys_of(seven, 0).isdisjoint(keys_of(seven, 1))
    assert facts["owed_key"] == [0]


UNAWARES = pytest.mark.parametrize("case", ["after one that knows nothing", "alone", "owed the key"])


def meet_a_retired_mote_unawares(desk: Desk, case: str, *orders: object) -> None:
    """Mote 0 has missed a change of key. The flight that retired it is lost, and did not meet mote 6."""
    desk.fly("--new-key", route=range(1, 7))
    if case == "owed the key":
        desk.fly(route=range(7))
    back_up(desk)
    miss_a_flight(desk, "--retire", 0, route=range(1, 6))
    desk.frozen = set(range(1, 7)) if case == "alone" else set()
    desk.fly(*orders, route={"alone": None, "owed the key": [0, 1]}.get(case, [6, 0, 1]))
    desk.frozen = set()


@UNAWARES
def test_nor_by_being_met_before_any_that_knows_of_that_flight(seven: Desk, case: str) -> None:
    meet_a_retired_mote_unawares(seven, case)
    assert keys_of(seven, 0).isdisjoint(keys_of(seven, 1))


@UNAWARES
def test_a_retired_mote_that_was_given_the_key_is_named_until_it_is_changed(seven: Desk, case: str) -> None:
    meet_a_retired_mote_unawares(seven, case, "--give-key", 0)
    for orders, first in (("--retire", 0), 1), ((), 0):
        said = seven.fly(*orders, route=range(first, 7)).stdout
        assert "retired with the key: motes 0 " in said and "get no key" not in said
    assert "with the key" not in seven.fly("--new-key-for", "1-6").stdout
    assert keys_of(seven, 0).isdisjoint(keys_of(seven, 1))


@pytest.mark.parametrize("mishap", ["killed", "started over"])
def test_it_is_named_though_the_flight_that_retired_it_never_landed(seven: Desk, monkeypatch, mishap) -> None:
    def fall(_: TimeSync) -> None:
        raise UserError("the drone falls")

    meet_a_retired_mote_unawares(seven, "alone", "--give-key", 0)
    if mishap == "killed":
        with monkeypatch.context() as patch, pytest.raises(UserError, match="falls"):
            patch.setattr(seven.hosts[1].mote._view, "take_time_sync", fall)
            seven.fly("--retire", 0, route=range(1, 7))
    else:
        seven.fly("--retire", 0, "--sortie", "1/2", route=range(1, 4))
    assert "retired with the key: motes 0 " in seven.fly("--start-over", route=range(1, 7)).stdout
    assert "with the key" not in seven.fly(route=range(1, 7)).stdout


@pytest.mark.parametrize("case", ["in reach", "alone", "passed"])
def test_a_mote_that_missed_a_change_of_key_gets_it_by_the_words_that_fly_prints(seven: Desk, case: str):
    seven.fly("--new-key", route=range(3, 7))
    new_key = keys_of(seven, 3) - keys_of(seven, 0)
    for _ in range(2):
        assert "fly over them with --give-key 0-2, and" in seven.fly().stdout
    seven.frozen = set(range(3, 7)) if case == "alone" else set()
    facts = seven.facts("--give-key", "0,2", "--roll-call", route=range(7) if case == "passed" else None)
    assert keys_of(seven, 0) == keys_of(seven, 2) == new_key and keys_of(seven, 1).isdisjoint(new_key)
    assert facts["owed_key"] == [1] and (case == "alone" or facts["roster"]["motes"] == 6)


def test_the_word_is_not_kept_for_a_later_flight(seven: Desk) -> None:
    """A backup would have it too."""
    seven.fly("--new-key", route=range(1, 7))
    seven.fly("--give-key", 0, route=range(1, 7))
    assert seven.facts()["owed_key"] == [0] and keys_of(seven, 0).isdisjoint(keys_of(seven, 1))


@pytest.mark.parametrize("orders", [("--give-key", 0), ("--give-key", 7), ("--give-key", 1, "--retire", 1)])
def test_it_is_refused_for_a_mote_that_is_retired_or_unknown(seven: Desk, orders) -> None:
    seven.fly("--retire", 0, "--new-key", route=range(1, 7))
    with pytest.raises(UserError, match="--give-key"):
        seven.fly(*orders)


@pytest.mark.parametrize("place", [0, 1, 2])
def test_motes_that_a_sortie_meets_alone_are_given_the_key(seven: Desk, place: int) -> None:
    seven.fly("--new-key", route=range(2, 7))
    routes = [[2, 3], [4, 5, 6]]
    routes.insert(place, [0, 1])
    for word in (), ("--give-key", "0-1"):
        for number, route in enumerate(routes, 1):
            said = seven.fly("--roll-call", *word, "--sortie", f"{number}/3", route=route).stdout
        assert ("CHECK MOTES: motes 0, 1 missed a change of key" in said) == (not word)
    assert keys_of(seven, 0) == keys_of(seven, 2) and record_of(seven).members.standing.size == 7


def test_a_mote_that_a_later_sortie_gives_the_key_is_not_owed_it(seven: Desk) -> None:
    seven.fly("--new-key", route=range(2, 7))
    seven.fly("--sortie", "1/2", route=[0, 1])
    assert seven.facts("--sortie", "2/2", "--give-key", "0,1", route=[2, 0])["owed_key"] == [1]
    assert keys_of(seven, 0) == keys_of(seven, 2)


def test_a_stray_key_at_a_mote_that_the_backup_never_met_costs_no_verdict(desk: Desk, monkeypatch) -> None:
    desk.provision("--add", 1)
    desk.start(6)
    miss_a_flight(desk, "--trust-clock", "--new-key", route=[6, 1])
    desk.fly("--trust-clock", route=[6, *range(6)])
    assert desk.verdicts() == {"complete"}


def test_a_recovery_does_not_make_the_next_flight_overdue(desk: Desk) -> None:
    for _ in range(2):
        desk.wait(2 * HOUR_S)
        due_at = desk.facts("--trust-clock")["next_flight"]["due_at"]
    for orders in ("--recover", "0-5"), ():
        assert desk.facts("--trust-clock", *orders)["next_flight"]["due_at"] == due_at


def test_nor_does_the_recovery_of_a_lost_archive(desk: Desk) -> None:
    for _ in range(2):
        desk.wait(2 * HOUR_S)
        assert "OVERDUE" not in desk.fly("--trust-clock").stdout
    lose(desk)
    said = desk.fly("--trust-clock", "--recover", "0-5").stdout
    desk.wait(HOUR_S)
    said += desk.fly("--trust-clock").stdout
    assert desk.export()[1][0] == "unconfirmed"
    assert "OVERDUE" not in said


@pytest.mark.parametrize("mishap", [lose, back_up])
def test_each_flight_after_a_recovery_puts_the_next_off_by_a_window(desk: Desk, monkeypatch, mishap) -> None:
    meet_at_once(monkeypatch, False)
    mishap(desk)
    for orders in ("--recover", "0-5"), (), (), ():
        desk.wait((WINDOW_HOURS - 1) * HOUR_S)
        hours_left = desk.facts("--trust-clock", *orders)["next_flight"]["hours_left"]
        assert hours_left > WINDOW_HOURS - 0.2


@pytest.mark.parametrize("case", ["no quorum", "too few for the recovery", "wiped since", "undated"])
def test_but_not_one_that_may_have_left_readings_behind(desk: Desk, monkeypatch, case: str) -> None:
    meet_at_once(monkeypatch, False)
    met = range(4 if case == "too few for the recovery" else 6)
    due_at = desk.facts("--trust-clock", "--recover", "0-5", route=met)["next_flight"]["due_at"]
    desk.wait(2 * HOUR_S)
    if case == "wiped since":
        desk.kill(*range(4))
        desk.wipe(*range(4))
        desk.start(*range(4))
        met = range(5)  # mote 5 may hold what they have lost
    orders, lead_hours = ((), 24) if case == "undated" else (("--trust-clock",), 0)
    facts = desk.facts(*orders, route=range(2) if case == "no quorum" else met, lead_hours=lead_hours)
    assert facts["next_flight"]["due_at"] == due_at


@pytest.mark.parametrize("mishap", [lose, back_up])
def test_nor_one_that_ends_a_recovery_over_motes_that_hold_nothing(seven: Desk, monkeypatch, mishap) -> None:
    meet_at_once(monkeypatch, False)
    mishap(seven)
    seven.apart = {4, 5, 6}
    for orders in ("--recover", "0-6"), ():  # the second tells them of the roll call
        seven.fly("--trust-clock", *orders, route=range(4))
    hour = seven.sealed[reading := seven.seal(0)]
    seven.until(hour + WINDOW_HOURS - 1)
    due_at = seven.facts("--trust-clock", route=range(4, 7))["next_flight"]["due_at"]
    assert reading not in seven.export()[0]
    assert due_at < hour + 1 + WINDOW_HOURS


# A lost archive


def test_a_new_archive_vouches_for_nothing_until_every_earlier_roster_is_seen_closed(nine: Desk) -> None:
    nine.frozen = {0, 1, 2}
    nine.fly("--trust-clock", "--roll-call")
    nine.seal(3)
    nine.wait((WINDOW_HOURS + 1) * HOUR_S)
    nine.frozen = set()
    nine.fly("--trust-clock", "--new-key")
    nine.seal(0)
    lose(nine)
    nine.frozen = set(range(3, 9))
    assert "OLD ARCHIVE: no mote counts" in nine.fly("--trust-clock").stdout
    with pytest.raises(UserError, match="--recover"):
        nine.fly("--trust-clock", "--new-key")
    assert "no mote counts until 5 more" in nine.fly("--trust-clock", "--recover", "0-8").stdout
    nine.wait((WINDOW_HOURS + 1) * HOUR_S)
    assert nine.facts("--trust-clock")["motes"]["current"] == 0 and "complete" not in nine.verdicts()
    nine.frozen = set()
    nine.fly("--trust-clock", "--roll-call")
    assert_goes_on(nine, 9)


@pytest.mark.parametrize("mishap", [lose, restore])
def test_a_recovery_gives_the_key_only_to_the_motes_that_are_named(desk: Desk, mishap) -> None:
    desk.fly("--trust-clock", "--retire", 5, "--new-key", route=range(5))
    mishap(desk)
    desk.fly("--trust-clock", route=range(5))
    with pytest.raises(UserError, match="--recover"):
        desk.fly("--trust-clock", "--new-key")
    before = keys_of(desk, 0)
    assert "retired but speaking: motes 5." in desk.fly("--trust-clock", "--recover", "0-4").stdout
    assert_goes_on(desk, 5)
    assert keys_of(desk, 0).isdisjoint(keys_of(desk, 5) | before)
    desk.provision("--add", 1)
    desk.start(6)
    assert "--reinstate" in desk.fly("--trust-clock", route=[6]).stdout
    assert keys_of(desk, 6).isdisjoint(keys_of(desk, 0))
    assert desk.facts("--trust-clock", "--reinstate", 6, "--roll-call")["roster"]["motes"] == 6
    assert keys_of(desk, 6) == keys_of(desk, 0)


def test_a_new_archive_is_not_taken_for_the_newest(desk: Desk) -> None:
    desk.fly("--trust-clock", "--retire", 5, "--roll-call", route=range(5))
    lose(desk)
    desk.fly("--trust-clock", route=range(5))
    with pytest.raises(UserError, match="--recover"):
        desk.fly("--trust-clock", "--new-key")
    desk.fly("--trust-clock", "--recover", "0-4")
    assert_goes_on(desk, 5)
    assert keys_of(desk, 0).isdisjoint(keys_of(desk, 5))


def test_a_later_sortie_of_a_recovery_gives_no_key_to_an_id_that_is_new_to_it(desk: Desk) -> None:
    lose(desk)
    desk.fly("--trust-clock", "--recover", "0-5", "--sortie", "first", route=range(3))
    desk.provision("--add", 1)
    desk.start(6)
    before = keys_of(desk, 6)
    assert desk.facts("--trust-clock", "--sortie", "last", route=range(3, 7))["roster"]["motes"] == 6
    assert keys_of(desk, 6) == before


def test_motes_seal_after_a_recovery_that_met_them_once_with_a_high_version(desk: Desk) -> None:
    for call in range(18):
        desk.frozen = set() if call % 2 else {5}
        desk.fly("--trust-clock", "--roll-call")
    lose(desk)
    desk.kill(5)
    desk.fly("--trust-clock", "--recover", "0-4", "--sortie", "first", route=range(3))
    desk.fly("--trust-clock", "--sortie", "last", route=[3, 4])
    desk.seal(0)
    assert_goes_on(desk, 5)


@pytest.mark.parametrize("way", [("--roll-call",), ("--recover", "0-5")])
def test_a_recovery_does_not_overlook_motes_that_the_surveys_file_lacks(desk: Desk, way: tuple[str]) -> None:
    """Motes 5 to 11 can seal under the lost roster, out of the drone's reach."""
    old_file = desk.survey.read_bytes()
    desk.provision("--add", 6)
    desk.start(*range(6, 12))
    for missed in {0, 1}, {0, 1, 2}:
        desk.frozen = missed
        desk.fly("--trust-clock", "--roll-call")
    restore(desk)
    desk.survey.write_bytes(old_file)
    desk.frozen, desk.apart, near = set(), set(range(5, 12)), range(5)
    if "--roll-call" in way:
        desk.fly("--trust-clock", route=near)
    with pytest.raises(UserError, match="--recover"):
        desk.fly("--trust-clock", *way, route=near)
    assert desk.facts("--trust-clock", "--recover", "0-11", route=near)["awaits_recovery"]
    desk.wait(HOUR_S)
    desk.seal(9)
    desk.wait(HOUR_S)
    desk.fly("--trust-clock", route=near)
    assert "complete" not in desk.verdicts()
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 12)


@pytest.mark.parametrize("is_named_at_once", [False, True])
def test_a_recovery_does_not_overlook_added_motes_whose_roster_is_out_of_reach(desk: Desk, is_named_at_once):
    old_file = desk.survey.read_bytes()
    desk.provision("--add", 6)
    desk.start(*range(6, 12))
    desk.apart, near = set(range(5, 12)), range(5)
    with pytest.MonkeyPatch.context() as patch:
        for mote in near:
            patch.setattr(desk.hosts[mote].mote._visit_server._view, "take_roster_part", lambda _: None)
        for missed in {0, 1}, {0, 1, 2}:
            desk.frozen = missed
            desk.fly("--trust-clock", "--roll-call")
    lose(desk)
    desk.survey.write_bytes(old_file)
    desk.frozen = set()
    desk.kill(*near)
    desk.start(*near)
    for advice in () if is_named_at_once else ("--recover", "name each of motes 6-11"):
        with pytest.raises(UserError, match=advice):
            desk.fly("--trust-clock", "--recover", "0-5", route=near)
    desk.fly("--trust-clock", "--recover", "0-11", route=near)
    desk.fly("--trust-clock", route=near)
    desk.wait((WINDOW_HOURS + 1) * HOUR_S)
    reading = desk.awake()[9].offer()
    desk.wait(HOUR_S)
    assert (reading, "sealed") in desk.hosts[9].notices
    desk.fly("--trust-clock", route=near)
    readings, hours = desk.export()
    assert reading in readings or hours[int(desk.now_s // HOUR_S) - 1] != "complete"
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 12)


@pytest.mark.parametrize("has_sorties", [False, True])
def test_no_mote_joins_a_roster_before_the_others_are_told_of_its_id(desk: Desk, has_sorties: bool) -> None:
    """The drone has the survey's file from before it was added."""
    old_file = desk.survey.read_bytes()
    desk.provision("--add", 1)
    desk.start(6)
    desk.survey.write_bytes(old_file)
    if has_sorties:
        desk.fly("--trust-clock", "--roll-call", "--sortie", "1/2", route=[0, 1, 6, 2])
    said = desk.fly("--trust-clock", "--roll-call", *["--sortie", "2/2"] * has_sorties).stdout
    assert "join at the next roll call" in said and 6 not in record_of(desk).members.standing
    assert desk.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 7
    assert {host.mote.state.ids for host in desk.hosts.values()} == {7}


def test_a_mote_that_a_recovery_overlooked_is_believed_once(desk: Desk) -> None:
    """All the motes that knew of it were wiped."""
    old_file = desk.survey.read_bytes()
    desk.provision("--add", 1)
    desk.start(6)
    desk.fly("--trust-clock", "--roll-call")
    lose(desk)
    desk.survey.write_bytes(old_file)
    desk.kill(*range(6))
    desk.wipe(*range(6))
    desk.start(*range(6))
    desk.frozen = {6}
    desk.fly("--trust-clock", "--recover", "0-5")
    desk.frozen = set()
    assert "OLD ARCHIVE: no mote counts, since motes 6 " in desk.fly("--trust-clock", route=[6]).stdout
    desk.fly("--trust-clock", "--recover", "0-5", "--retire", 6)
    assert_goes_on(desk, 6)


def test_a_backup_that_is_called_the_newest_gives_no_key_to_a_mote_retired_since(desk: Desk) -> None:
    desk.fly("--trust-clock", "--retire", 5, "--roll-call", route=range(5))
    restore(desk)
    desk.fly("--trust-clock", route=range(5))
    before = keys_of(desk, 5)
    with pytest.raises(UserError, match="--recover"):
        desk.fly("--trust-clock", "--new-key")
    desk.fly("--trust-clock", "--recover", "0-4")
    assert_goes_on(desk, 5)
    assert keys_of(desk, 5) == before and before.isdisjoint(keys_of(desk, 0))


def test_a_recovery_does_not_presume_silent_a_named_id_that_an_earlier_one_did_not_know(desk: Desk) -> None:
    desk.fly("--trust-clock", "--recover", "0-5")
    desk.provision("--add", 3)
    desk.fly("--trust-clock")
    assert desk.facts("--trust-clock", "--recover", "0-8")["awaits_recovery"]
    assert not desk.facts("--trust-clock", "--retire", "6-8")["awaits_recovery"]


def test_nor_one_that_a_lost_flight_had_reinstated(tmp_path: Path, monkeypatch) -> None:
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.frozen = {3, 4}
    desk.fly("--trust-clock", "--retire", "3,4", "--roll-call")
    back_up(desk)
    desk.fly("--trust-clock", "--reinstate", "3,4")
    desk.frozen = set()
    assert desk.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 5
    desk.provision("--add", 1)
    desk.start(5)
    restore(desk)
    desk.apart = {2, 3, 4}
    for orders in ("--recover", "0-5"), ():
        desk.fly("--trust-clock", *orders, route=[0, 1, 5])
    desk.wait(HOUR_S)
    desk.seal(2)
    said = desk.fly("--trust-clock", route=[0, 1, 5]).stdout
    assert "complete" not in desk.verdicts() and "motes 3, 4 are retired" in " ".join(said.split())
    desk.apart = set()
    desk.fly("--trust-clock", "--reinstate", "3,4", "--give-key", 2, "--roll-call")
    assert_goes_on(desk, 6)


@pytest.mark.parametrize("way_on", ["--reinstate", "--retire"])
def test_nor_does_an_archive_that_has_missed_that_flight(tmp_path: Path, monkeypatch, way_on: str) -> None:
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart = desk.frozen = {2, 3, 4}
    for orders in ("--retire", "2-4", "--roll-call"), ():
        desk.fly("--trust-clock", *orders)
    back_up(desk)
    miss_a_flight(desk, "--trust-clock", "--reinstate", "2-4")
    for _ in range(2):
        said = desk.fly("--trust-clock").stdout
        desk.wait(HOUR_S)
    desk.frozen = set()
    desk.seal(2)
    desk.fly("--trust-clock", route=[0, 1, 5])
    assert "complete" not in desk.verdicts() and "motes 2, 3, 4 are retired" in " ".join(said.split())
    desk.apart = set()
    if way_on == "--retire":
        desk.fly("--trust-clock")  # for their reading
        desk.kill(2, 3, 4)
    desk.fly("--trust-clock", way_on, "2-4", "--roll-call")
    assert_goes_on(desk, 3 if way_on == "--retire" else 6)


def test_a_new_key_for_motes_that_the_archive_has_as_retired_is_refused(desk: Desk) -> None:
    desk.frozen = {4, 5}
    desk.fly("--trust-clock", "--retire", "4,5", "--roll-call")
    with pytest.raises(UserError, match="motes 4, 5 as retired"):
        desk.fly("--trust-clock", "--new-key-for", "0-5")
    desk.frozen = set()
    assert desk.facts("--trust-clock", "--new-key-for", "0-5", "--reinstate", "4,5")["roster"]["motes"] == 6


def test_a_second_recovery_takes_in_the_named_motes_that_stopped_the_first(desk: Desk) -> None:
    old_file = desk.survey.read_bytes()
    desk.provision("--add", 2)
    desk.start(6, 7)
    desk.fly("--trust-clock", "--roll-call")
    lose(desk)
    desk.survey.write_bytes(old_file)
    with pytest.raises(UserError, match="--recover"):
        desk.fly("--trust-clock", "--recover", "0-5")
    assert desk.facts("--trust-clock", "--recover", "0-7")["retired"] == 0
    assert_goes_on(desk, 8)


def test_a_mote_that_is_reinstated_after_a_recovery_shows_no_ids_but_the_archives_own(desk: Desk) -> None:
    lose(desk)
    desk.fly("--trust-clock", "--recover", "0-5")
    for mote in 6, 7:
        desk.provision("--add", 1)
        desk.start(mote)
        desk.fly("--trust-clock", "--roll-call")
        assert desk.facts("--trust-clock", "--roll-call", "--reinstate", mote)["roster"]["motes"] == mote + 1
    assert_goes_on(desk, 8)


def test_a_new_archive_allows_a_clock_no_more_drift_than_since_it_was_set(
    tmp_path: Path, monkeypatch
) -> None:
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.until(1_000)  # 100 ppm of which is 0.1 hours
    desk.start(*range(6))
    desk.fly()
    lose(desk)
    assert not desk.facts(lead_hours=0.05)["is_dated"] and abs(desk.error_s(0)) < 60


def test_an_archive_that_has_lost_its_record_to_damage_must_recover(desk: Desk) -> None:
    path = desk.folder / "drone" / "archive.sqlite"
    path.write_bytes(path.read_bytes().replace(b'"standing"', b'"stending"'))
    said = desk.fly("--trust-clock").stdout
    assert "record of rosters" in said and "--recover" in said and "complete" not in desk.verdicts()
    desk.fly("--trust-clock", "--recover", "0-5")
    assert_goes_on(desk, 6)


# Keys


def test_a_backup_makes_no_key_again_after_one_was_made_by_a_fast_clock(desk: Desk) -> None:
    desk.fly("--new-key", lead_hours=1_000)
    desk.fly("--trust-clock", "--roll-call")
    shutil.copy(desk.folder / "drone" / "archive.sqlite", desk.folder / "backup")
    desk.fly("--trust-clock", "--new-key", route=[4])
    restore(desk)
    desk.frozen = {4}
    key = desk.facts("--trust-clock", "--retire", 4, "--new-key")["key"]
    assert key["in_use"] == key["next"] and keys_of(desk, 0).isdisjoint(keys_of(desk, 4))


@pytest.mark.parametrize("missed", [("--new-key",), ("--retire", 5, "--roll-call")])
def test_a_backup_that_is_refused_does_not_make_the_true_archive_look_old(desk: Desk, missed) -> None:
    """It has by then given its own key to a wiped mote, which could not know better."""
    desk.fly("--trust-clock", *missed)
    desk.kill(0)
    desk.wipe(0)
    desk.start(0)
    with pytest.raises(UserError, match="newest archive"):
        desk.fly_with_the_backup("--trust-clock", "--new-key", route=[0, 1])
    assert not desk.facts("--trust-clock")["has_old_record"]
    desk.kill(0)
    desk.start(0)
    assert keys_of(desk, 0) == keys_of(desk, 1)
    desk.seal(0)


def test_two_copies_that_each_made_a_key_go_on_by_a_recovery(desk: Desk) -> None:
    """Either may be the one that knows of a theft."""
    desk.fly("--trust-clock", "--new-key", route=[0])
    restore(desk)
    desk.fly("--trust-clock", "--new-key", route=[1])
    assert "OLD ARCHIVE: no mote counts, since motes 0 " in desk.fly("--trust-clock").stdout
    desk.fly("--trust-clock", "--recover", "0-5")
    assert_goes_on(desk, 6)


def test_a_key_that_waits_is_not_put_to_use_once_a_mote_that_has_it_is_retired(desk: Desk) -> None:
    desk.fly("--trust-clock", "--new-key", route=[3, 4])
    desk.frozen = {3}
    key = desk.facts("--trust-clock", "--retire", 3, "--roll-call")["key"]
    assert key["in_use"] == key["next"] and keys_of(desk, 0).isdisjoint(keys_of(desk, 3))


@pytest.mark.parametrize("is_later", [False, True])
def test_a_mote_whose_visit_ends_before_it_has_the_new_key_is_not_on_the_roster(desk, monkeypatch, is_later):
    if is_later:
        desk.fly("--trust-clock", "--new-key", route=range(5))
    only_opens(desk.hosts[5], monkeypatch)
    facts = desk.facts("--trust-clock", "--roll-call" if is_later else "--new-key")
    assert facts["motes"]["behind"] == 1 and facts["roster"]["motes"] == 5


# Motes that the drone's files lack, or call retired


def test_a_mote_that_the_surveys_file_lacks_is_heard_out(nine: Desk) -> None:
    """It alone can tell that the archive is old."""
    old_file = nine.survey.read_bytes()
    nine.provision("--add", 1)
    nine.start(9)
    nine.frozen = {0, 1, 2}
    nine.fly("--trust-clock", "--roll-call")
    reading = nine.seal(9)
    restore(nine)
    nine.survey.write_bytes(old_file)
    nine.frozen, nine.apart = set(range(3, 9)), {9}
    assert "OLD ARCHIVE: no mote counts, since motes 9 " in nine.fly("--trust-clock").stdout
    readings, hours = nine.export()
    assert reading in readings and "complete" not in hours.values()


def test_a_call_that_is_answered_under_a_made_up_id_adds_no_mote(desk: Desk, monkeypatch) -> None:
    link = "tests.support.desk._Link"
    monkeypatch.setattr(f"{link}.call", lambda self, _: self._desk.wait(0.25) or {*range(6), 900, 901})
    facts = desk.facts("--trust-clock", "--roll-call")
    assert facts["complete"] and facts["motes"] == {"current": 6, "behind": 0, "silent": 0}
    with open_archive(desk.folder / "drone" / "archive.sqlite") as archive:
        assert len(archive.motes()) == 6


@pytest.mark.parametrize("option", ["--roll-call", "--new-key"])
@pytest.mark.parametrize("typed", ["0-4", "0-5"])
def test_motes_that_were_retired_by_mistake_are_heard_out_and_can_be_reinstated(desk: Desk, option, typed):
    desk.kill(0, 4)
    reading, before = desk.seal(1), keys_of(desk, 1)
    said = desk.fly("--trust-clock", "--retire", typed, option).stdout
    assert "retired but speaking: motes 1, 2, 3" in said and "--reinstate" in said
    assert reading in desk.export()[0] and keys_of(desk, 1) == before
    facts = desk.facts("--trust-clock", "--reinstate", "1-3,5", "--roll-call")
    assert facts["complete"] and facts["roster"]["motes"] == 4 and facts["retired"] == 2
    assert_goes_on(desk, 4)


@pytest.mark.parametrize("are_heard", ["at once", "later"])
def test_a_retired_mote_that_answers_keeps_its_roster_open(tmp_path: Path, monkeypatch, are_heard) -> None:
    """Motes 0 to 2 are most of the first roster, which takes no account of the added mote."""
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart = {0, 1, 2}
    desk.fly(
        "--trust-clock", "--roll-call", "--retire", "1,2", route=range(1 if are_heard == "at once" else 3, 6)
    )
    for _ in range(3):
        desk.wait(2 * HOUR_S)
        desk.fly("--trust-clock", route=[3, 4, 5])
    if are_heard == "later":
        desk.seal(0)
        desk.fly("--trust-clock", route=range(1, 6))
        desk.export()
    assert (
        desk.facts("--trust-clock", route=[3, 4, 5])["motes"]["current"] == 2 and record_of(desk).members.open
    )
    desk.kill(1, 2)
    desk.fly("--trust-clock", "--retire", "1,2", route=[3, 4, 5])
    assert not record_of(desk).members.open


def test_a_retired_mote_of_another_format_keeps_its_roster_open(tmp_path: Path, monkeypatch) -> None:
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart = {0, 1, 2}
    desk.fly("--trust-clock", "--roll-call", "--retire", "1,2", route=range(3, 6))
    desk.fly("--trust-clock", route=[3, 4, 5])
    assert not record_of(desk).members.open
    for mote in 1, 2:
        view = desk.hosts[mote].mote._visit_server._view
        monkeypatch.setattr(view, "report", lambda told=view.report: told()._replace(format=2))
    desk.frozen = {0}
    assert "motes 1, 2 refused this drone" in desk.fly("--trust-clock").stdout
    assert record_of(desk).members.open


def test_a_roster_that_an_earlier_release_closed_opens_again_at_a_reinstatement(tmp_path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart = desk.frozen = {0, 1, 2}
    desk.fly("--trust-clock", "--roll-call", "--retire", "0-2")
    with open_archive(tmp_path / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    desk.fly("--trust-clock", "--reinstate", "0-2")
    for _ in range(2):
        desk.wait(2 * HOUR_S)
        desk.fly("--trust-clock")
    desk.frozen = set()
    desk.seal(0)
    desk.fly("--trust-clock", route=[3, 4, 5])
    assert "complete" not in desk.verdicts()
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 6)


@pytest.mark.parametrize("were_seen_to_leave", [False, True])
def test_so_it_does_with_members_that_never_got_the_next(tmp_path, monkeypatch, were_seen_to_leave) -> None:
    """Motes 3 and 4 answer the roll call. With mote 2 they are most of the first roster."""
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart, desk.frozen = {2, 3, 4}, {2}
    with monkeypatch.context() as patch:
        for mote in () if were_seen_to_leave else (3, 4):
            patch.setattr(desk.hosts[mote].mote._visit_server._view, "take_roster_part", lambda _: None)
        desk.fly("--trust-clock", "--roll-call", "--retire", 2)
        desk.fly("--trust-clock")
    with open_archive(tmp_path / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    desk.fly("--trust-clock", "--reinstate", 2, route=[0, 1, 5])
    desk.frozen = set()
    desk.wait(HOUR_S)
    desk.seal(0 if were_seen_to_leave else 3)
    desk.fly("--trust-clock", route=[0, 1, 5])
    assert ("complete" in desk.verdicts()) == were_seen_to_leave
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 6)


@pytest.mark.parametrize("is_added", [False, True])
def test_and_it_bears_only_on_a_mote_that_is_added_after_the_upgrade(tmp_path, monkeypatch, is_added) -> None:
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.apart, desk.frozen = {2, 3, 4}, {3, 4}
    with monkeypatch.context() as patch:
        patch.setattr(desk.hosts[2].mote._visit_server._view, "take_roster_part", lambda _: None)
        desk.fly("--trust-clock", "--roll-call", "--retire", "3,4")
    with open_archive(tmp_path / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    desk.wait(HOUR_S)
    desk.frozen = {2, 3, 4}
    desk.fly("--trust-clock")
    if is_added:
        desk.provision("--add", 1)
        desk.start(5)
        desk.fly("--trust-clock", "--roll-call")
    desk.fly("--trust-clock", "--reinstate", "3,4")
    desk.frozen = set()
    desk.wait(HOUR_S)
    desk.seal(3)
    desk.fly("--trust-clock", route=[0, 1, 5] if is_added else range(5))
    assert ("complete" in desk.verdicts()) != is_added
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 5 + is_added)


@pytest.mark.parametrize("spares", [0, 1])
def test_but_visits_since_the_upgrade_show_that_members_have_left_it(desk: Desk, spares: int) -> None:
    desk.kill(2)
    desk.provision("--add", 1 + spares)
    desk.start(6)
    desk.fly("--trust-clock", "--retire", 2, "--roll-call")
    with open_archive(desk.folder / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    for orders in (), (), ("--reinstate", 2):
        desk.wait(2 * HOUR_S)
        desk.fly("--trust-clock", *orders)
    assert desk.verdicts() == {"complete"}


@pytest.mark.parametrize("version", [1, 2])
def test_dead_motes_keep_it_open_only_if_it_is_not_known_and_that_is_said(seven: Desk, version: int) -> None:
    for dead in ([6], [4, 5]) if version == 2 else ([4, 5, 6],):
        seven.kill(*dead)
        seven.fly("--trust-clock", "--retire", 6, "--roll-call")
    with open_archive(seven.folder / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    seven.fly("--trust-clock")
    seven.provision("--add", 3)
    seven.start(7, 8, 9)
    for orders in ("--roll-call",), (), ("--reinstate", 6):
        said = seven.fly("--trust-clock", *orders).stdout
    assert ("an old roster is open again" in said) == (version == 2)
    if version == 2:
        assert "open again" not in seven.fly("--trust-clock", "--retire", "4,5").stdout
    assert_goes_on(seven, 7)


@pytest.mark.parametrize("case", ["upgraded", "was sure", "neither", "recovered", "only named"])
def test_flights_that_a_reinstatement_voids_put_the_next_off_no_more(tmp_path, monkeypatch, case) -> None:
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.apart = desk.frozen = {0, 1, 2}
    desk.fly("--trust-clock", "--roll-call", "--retire", "0-2")
    path = tmp_path / "drone" / "archive.sqlite"
    if case == "upgraded":
        with open_archive(path, create=True) as archive:
            archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    desk.frozen = set()
    hour = desk.sealed[reading := desk.seal(0)]
    for _ in range(3):
        desk.wait(2 * HOUR_S)
        facts = desk.facts("--trust-clock", route=[3, 4, 5])
    assert facts["next_flight"]["due_at"] > hour + 1 + WINDOW_HOURS
    if case == "was sure":  # as a flight with no cover may leave it
        with open_archive(path, create=True) as archive:
            archive.keep_rosters(with_fields(archive.rosters(), claimed_s=desk.now_s, emptied_s=desk.now_s))
    orders = ["--reinstate", "0-2"] * (case != "only named")
    orders += ["--recover", "0-5"] * (case in ("recovered", "only named"))
    facts = desk.facts("--trust-clock", *orders, route=[3, 4, 5])
    assert reading not in desk.export()[0] and facts["next_flight"]["due_at"] < hour + 1 + WINDOW_HOURS


@pytest.mark.parametrize("is_heard_first", [False, True])
@pytest.mark.parametrize("after", ["an upgrade", "a recovery"])
def test_motes_that_were_not_presumed_silent_open_no_roster_by_coming_back(nine: Desk, after, is_heard_first):
    nine.kill(7, 8)
    nine.provision("--add", 1)
    nine.start(9)
    nine.fly("--trust-clock", "--retire", 8, "--roll-call")
    if after == "an upgrade":
        with open_archive(nine.folder / "drone" / "archive.sqlite", create=True) as archive:
            archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    else:
        nine.fly("--trust-clock", "--recover", "0-6,9")
    for _ in range(3):
        nine.wait(2 * HOUR_S)
        hour = nine.sealed[nine.seal(0)]
        nine.fly("--trust-clock")
    nine.frozen = {3, 4}
    nine.fly("--trust-clock", "--retire", "3,4", "--roll-call")
    assert record_of(nine).members.presumed_closed and nine.export()[1][hour] == "complete"
    nine.frozen = set()
    if is_heard_first:
        assert "retired but speaking" in nine.fly("--trust-clock").stdout
    nine.fly("--trust-clock", "--reinstate", "3,4", "--roll-call")
    assert nine.export()[1][hour] == "complete"


def test_a_rollback_to_an_earlier_releases_briefing_shows_no_missed_flight(desk: Desk) -> None:
    desk.kill(5)
    desk.wait(HOUR_S)
    desk.fly("--trust-clock", "--roll-call", "--wait", 300)
    image = bytes(desk.hosts[1].flash.image)
    desk.wait(HOUR_S)
    desk.fly("--trust-clock")
    desk.kill(1)
    (desk.folder / "motes" / "1" / "flash").write_bytes(image)
    desk.start(1)
    with open_archive(desk.folder / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(
            with_fields(archive.rosters(), in_the_air_s={}, tells_ids_s=LAST_S)
        )  # as in 0.2.0
    said = desk.fly("--trust-clock").stdout
    assert "OLD ARCHIVE: it lacks a flight" not in said


def test_a_roster_that_closes_after_a_lost_reinstatement_does_not_count_on_silence(tmp_path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.apart = desk.frozen = {2, 3, 4}
    desk.fly("--trust-clock", "--retire", "2-4")
    back_up(desk)
    miss_a_flight(desk, "--trust-clock", "--reinstate", "2-4")
    desk.fly("--trust-clock")
    desk.provision("--add", 1)
    desk.start(5)
    for orders in ("--roll-call",), ():
        said = desk.fly("--trust-clock", *orders).stdout
        desk.wait(HOUR_S)
    desk.frozen = set()
    desk.seal(2)
    desk.fly("--trust-clock", route=[0, 1, 5])
    assert "complete" not in desk.verdicts() and "motes 2, 3, 4 are retired" in " ".join(said.split())
    desk.apart = set()
    desk.fly("--trust-clock", "--reinstate", "2-4", "--roll-call")
    assert_goes_on(desk, 6)


@pytest.mark.parametrize("has_flown_on", [False, True])
def test_flights_of_an_archive_that_then_proves_old_put_the_next_off_no_more(
    nine: Desk, monkeypatch, has_flown_on: bool
):
    """The backup meets only motes that the lost roll call wrote off."""
    # The partition would keep the deadline anyway, for the sake of held readings.
    monkeypatch.setattr(HeldPages, "debts", lambda *_: [])
    nine.wait(HOUR_S)
    due_at = nine.facts("--trust-clock")["next_flight"]["due_at"]
    back_up(nine)
    nine.apart = nine.frozen = {6, 7, 8}
    miss_a_flight(nine, "--trust-clock", "--roll-call")
    nine.frozen = set()
    nine.seal(0)
    for _ in range(2 * has_flown_on):
        nine.wait(2 * HOUR_S)
        assert nine.facts("--trust-clock", route=[6, 7, 8])["next_flight"]["due_at"] > due_at + 2
    facts = nine.facts("--trust-clock", route=[0])
    assert facts["has_old_record"] and facts["next_flight"]["due_at"] == due_at
    facts = nine.facts("--trust-clock", "--recover", "0-8", route=[6, 7, 8])
    assert facts["next_flight"]["due_at"] == due_at


@pytest.mark.parametrize("breaks_off", [False, True])
def test_a_closing_that_is_made_certain_hides_no_seal_from_before(tmp_path, monkeypatch, breaks_off: bool):
    """Motes 0 to 2 seal under the first roster after it has closed on the silence of 1 and 2."""

    def read_index(cache: Sections, client: VisitClient, tick: int):
        index = yield from read(cache, client, tick)
        if breaks_off and client.mote == 0:
            raise VisitFailed
        return index

    desk, read = deploy(tmp_path, monkeypatch, 5, holders=2), Sections.read_index
    desk.provision("--add", 1)
    desk.start(5)
    desk.fly("--trust-clock")
    desk.until(4.95)
    desk.apart = desk.frozen = {0, 1, 2}
    desk.fly("--trust-clock", "--roll-call", "--retire", "1,2")
    desk.frozen = set()
    desk.until(5.01)
    reading = desk.seal(1)
    assert desk.now_s < 5.9 * HOUR_S and record_of(desk).members.presumed_closed
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Sections, "read_index", read_index)
        desk.fly("--trust-clock", route=[3, 4, 5, 0])
    assert not record_of(desk).members.presumed_closed
    desk.fly("--trust-clock", "--reinstate", "1,2", route=[3, 4, 5])
    assert (reading in desk.export()[0]) != breaks_off
    for _ in range(2):
        desk.wait(2 * HOUR_S)
        desk.fly("--trust-clock", route=[3, 4, 5])
        hours = desk.export()[1]
    assert hours[5] == "unconfirmed" and hours[7] == "complete"


def test_an_added_mote_that_is_retired_at_an_upgrade_was_on_no_earlier_roster(tmp_path: Path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, 6, holders=2)
    desk.kill(5)
    desk.fly("--trust-clock", "--retire", 5, "--roll-call")
    desk.provision("--add", 1)
    desk.start(6)
    desk.apart = desk.frozen = {2, 3, 4}
    for orders in ("--retire", "2-4", "--roll-call"), ():
        desk.fly("--trust-clock", *orders)
    desk.fly("--trust-clock", "--retire", 6, route=[0, 1])
    with open_archive(tmp_path / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    desk.fly("--trust-clock", "--reinstate", "2-4,6")
    desk.wait(HOUR_S)
    desk.frozen = set()
    desk.seal(2)
    desk.fly("--trust-clock", route=[0, 1, 6])
    assert "complete" not in desk.verdicts()
    desk.apart = set()
    desk.fly("--trust-clock", "--roll-call")
    assert_goes_on(desk, 6)


def test_nor_was_a_mote_that_an_earlier_release_had_written_off(nine: Desk) -> None:
    """Mote 8 rejoins after the upgrade, while motes 2 to 7 seal under the roster that had left it out."""
    nine.frozen = {8}
    nine.fly("--trust-clock", "--retire", 8, "--roll-call")
    nine.apart, nine.frozen = set(range(2, 8)), set(range(3, 9))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(nine.hosts[2].mote._view, "take_roster_part", lambda _: None)
        nine.fly("--trust-clock", "--retire", "3-7", "--roll-call")
    with open_archive(nine.folder / "drone" / "archive.sqlite", create=True) as archive:
        archive.keep_rosters(with_fields(archive.rosters(), presumed_closed=[], digests={}))
    nine.frozen = set(range(2, 8))
    for orders in ("--reinstate", "3-8", "--roll-call"), ():
        nine.fly("--trust-clock", *orders)
        nine.wait(HOUR_S)
    nine.frozen = set()
    nine.wait(HOUR_S)
    hour = nine.sealed[nine.seal(3)]
    nine.fly("--trust-clock", route=[0, 1, 8])
    assert nine.export()[1][hour] == "unconfirmed"


@pytest.mark.parametrize("routes", [[[0, 1, 5]], [[0, 1, 5, 2]], [[0, 1, 5], [2, 3], [0, 1, 5]]])
def test_a_lost_reinstatement_of_one_mote_hides_no_seal(tmp_path: Path, monkeypatch, routes) -> None:
    """The first roster has closed on the silence of mote 4, which then seals under it with motes 2 and 3."""
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.fly("--trust-clock")
    desk.apart, desk.frozen = {2, 3, 4}, {3, 4}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(desk.hosts[2].mote._view, "take_roster_part", lambda _: None)
        desk.fly("--trust-clock", "--retire", 4, "--roll-call")
    assert record_of(desk).members.presumed_closed
    desk.frozen = {2, 3, 4}
    back_up(desk)
    miss_a_flight(desk, "--trust-clock", "--reinstate", 4)
    desk.frozen = set()
    hour = desk.sealed[reading := desk.seal(4)]
    for route in routes:
        desk.fly("--trust-clock", route=route)
        readings, hours = desk.export()
        assert reading in readings or hours[hour] != "complete"


@pytest.mark.parametrize("mishap", ["a recovery", "an old backup"])
def test_verdicts_of_flights_that_met_nearly_all_outlast_any_doubt_of_rosters(
    desk: Desk, mishap: str
) -> None:
    for hour, route in (2, range(6)), (4.5, range(6)), (7, range(1, 6)), (9, range(4)):
        desk.seal(0)
        desk.until(hour)
        desk.fly("--trust-clock", route=route)
    assert desk.verdicts() == {"complete"}
    if mishap == "an old backup":
        back_up(desk)
        desk.frozen = {5}
        miss_a_flight(desk, "--trust-clock", "--roll-call")
        desk.frozen = set()
        assert "OLD ARCHIVE: no mote counts" in desk.fly("--trust-clock").stdout
    desk.fly("--trust-clock", "--recover", "0-5")
    assert {hour: round(at) for hour, at in desk.as_of().items()} == dict.fromkeys(range(4), 7)


def test_a_roster_that_a_missed_flight_opens_does_not_make_the_next_overdue(tmp_path: Path, monkeypatch):
    desk = deploy(tmp_path, monkeypatch, 5, holders=2)
    desk.provision("--add", 1)
    desk.start(5)
    desk.kill(2, 3, 4)
    for orders in ("--retire", "2-4", "--roll-call"), (), (), (), ():
        desk.wait(HOUR_S)
        said = desk.fly("--trust-clock", *orders).stdout
    assert "OVERDUE" not in said
    back_up(desk)
    miss_a_flight(desk, "--trust-clock")
    said = desk.fly("--trust-clock").stdout
    assert "OVERDUE" not in said


def test_verdicts_outlast_a_recovery_though_their_flights_read_only_new_pages(desk: Desk) -> None:
    offer_steadily(desk, 4, range(1, 49), flies_every=8)
    desk.fly("--trust-clock", "--recover", "0-5")
    assert desk.as_of().keys() == set(range(45))
