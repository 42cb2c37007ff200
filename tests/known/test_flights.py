"""Open bugs of provisioning, the archive and flights."""

import errno
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import pytest

from frostline.device import ledger
from frostline.drone.flight import Flight
from frostline.errors import UserError, writing
from frostline.formats.survey import HOUR_S
from tests.drone.overflight import Killed
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.known import known_bug, promised

ALL = range(6)


@pytest.fixture
def new(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    return Desk(tmp_path, monkeypatch)


def running(folder: Path, patch: pytest.MonkeyPatch, options: Iterable[object] = SIX, motes: int = 6) -> Desk:
    desk = Desk(folder, patch, options)
    desk.provision()
    desk.start(*range(motes))
    return desk


@known_bug("A10")
def test_the_ledger_of_a_new_survey_does_not_vouch_for_a_restored_file(new: Desk) -> None:
    new.provision()
    backup = new.survey.read_bytes()
    shutil.rmtree(new.survey.parent)
    frostline("survey", "new", new.survey.parent, *SIX)
    new.survey.write_bytes(backup)
    with suppress(UserError):
        new.provision(out="again")
    with promised():
        assert not list(new.folder.glob("again/*/first-flash.img"))


@known_bug("A10")
def test_a_disk_that_fills_as_the_ledger_is_replaced_costs_no_first_image(new: Desk) -> None:
    renew, renewed = ledger._renew, []

    def fill_at_the_second(stamp: Path) -> None:
        renewed.append(stamp)
        with writing(stamp):
            if len(renewed) == 2:
                raise OSError(errno.ENOSPC, "No space left on device")
        renew(stamp)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ledger, "_renew", fill_at_the_second)
        for _ in range(2):
            with suppress(UserError):
                new.provision()
    with promised():
        assert len(list(new.folder.glob("motes/*/first-flash.img"))) == len(ALL)


@known_bug("A11")
def test_a_right_flight_undoes_what_a_slow_clock_that_was_confirmed_dated(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch)
    desk.seal(0)
    desk.until(3.02)
    reading = desk.seal(0)
    desk.kill(*ALL)
    desk.wipe(3, 4, 5)
    desk.start(3, 4, 5)
    for lead_hours in -2, 0, 0:
        desk.fly("--trust-clock", lead_hours=lead_hours)
    hour = desk.sealed.pop(reading)  # so that the desk leaves the judging to this test
    readings, verdicts = desk.export()
    with promised():
        assert reading in readings or verdicts[hour] != "complete"


@known_bug("A12")
def test_a_batch_that_decoded_is_not_called_undecodable(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch, (*SIX, "--quorum", 2))
    readings = {desk.seal(0), desk.seal(1)}
    desk.frozen = {1, 2, 3, 4, 5}
    desk.fly()
    home, verdicts = desk.export()
    assert readings <= home
    with promised():
        assert "undecodable" not in verdicts.values()


@known_bug("A13")
def test_a_killed_flight_remembers_the_flashes_that_it_met(tmp_path, monkeypatch) -> None:
    def kill(_: Flight) -> None:
        raise Killed

    desk = running(tmp_path, monkeypatch, (*SIX, "--window-hours", 2))
    desk.seal(1)
    desk.fly("--trust-clock")
    desk.kill(0)
    desk.wipe(0)
    desk.start(0)
    desk.wait(60)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Flight, "land", kill)
        desk.fly("--trust-clock")
    desk.wait(3.1 * HOUR_S)
    facts = desk.facts("--trust-clock")
    with promised():
        assert facts["motes"]["behind"] == 0


@known_bug("A14")
def test_motes_stay_current_with_no_fault_and_two_flights_a_day(tmp_path, monkeypatch) -> None:
    """`survey new` reckons that the flash spares twelve hours at this rate, and gives no caution."""
    k, behind = 27, []
    desk = running(tmp_path, monkeypatch, (*SIX, "--readings-per-hour", k))
    for offered in range(1, 84 * k + 1):
        desk.until(offered / k)
        desk.awake()[offered % 6].offer()
        if offered % (12 * k) == 0:
            behind.append(desk.facts("--trust-clock")["motes"]["behind"])
    with promised():
        assert not any(behind)
