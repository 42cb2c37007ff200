"""Open bugs of an archive that was restored from a backup."""

import shutil
from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from tests.device.test_lost_records import deploy, keys_of, lose, miss_a_flight, restore
from tests.support.desk import Desk
from tests.support.known import known_bug, promised


@pytest.fixture
def nine(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return deploy(tmp_path, monkeypatch, 9)


def back_up(desk: Desk) -> None:
    shutil.copy(desk.folder / "drone" / "archive.sqlite", desk.folder / "backup")


def assert_a_lost_retirement_gets_no_key(desk: Desk) -> None:
    back_up(desk)
    miss_a_flight(desk, "--trust-clock", "--retire", 8, route=range(8))
    before = keys_of(desk, 8)
    desk.fly("--trust-clock", "--new-key")
    with promised():
        assert desk.hosts[8].mote.keys.key in before


@known_bug("A20")
def test_a_backup_of_a_recovery_that_missed_two_motes_gives_no_key_to_one_retired_since(nine: Desk) -> None:
    lose(nine)
    nine.fly("--trust-clock", "--recover", "0-8", route=range(2, 9))
    assert_a_lost_retirement_gets_no_key(nine)


@known_bug("A20")
def test_a_backup_of_a_flight_with_a_fast_clock_gives_no_key_to_a_mote_retired_since(nine: Desk) -> None:
    nine.fly("--trust-clock", lead_hours=24)
    assert_a_lost_retirement_gets_no_key(nine)


@known_bug("A21")
def test_motes_that_get_a_missed_roster_after_they_upheld_a_backup_make_no_hour_complete(nine: Desk) -> None:
    """The lost roll call told only mote 0, which passes the roster on to motes 1 to 5 and dies."""
    far = {6, 7, 8}
    nine.wait(HOUR_S)
    nine.apart, nine.frozen = {0}, far
    with pytest.MonkeyPatch.context() as patch:
        for mote in range(1, 6):
            patch.setattr(nine.hosts[mote].mote._visit_server._view, "take_roster_part", lambda _: None)
        nine.fly("--trust-clock", "--roll-call")
    nine.wait(HOUR_S)
    restore(nine)
    assert "MISSED FLIGHT" in nine.fly("--trust-clock", route=range(1, 6)).stdout
    nine.apart, nine.frozen = far, set()
    nine.seal(0)
    nine.seal(1)
    assert nine.hosts[1].mote.freshness.roster.version == 1
    nine.kill(0)
    nine.wait(HOUR_S)
    nine.fly("--trust-clock", "--retire", 0, route=sorted(far))
    with promised():
        nine.export()


@known_bug("A22")
def test_the_newest_archive_flies_after_a_backup_was_called_old(nine: Desk) -> None:
    nine.fly("--trust-clock", "--new-key")
    shutil.copytree(nine.folder / "drone", nine.folder / "card")
    restore(nine)
    assert "OLD ARCHIVE" in nine.fly("--trust-clock").stdout
    refusal = ""
    try:
        nine.fly("--trust-clock", out="card")
    except UserError as error:
        refusal = str(error)
    with promised():
        assert not refusal
