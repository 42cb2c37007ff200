"""Refusals and a source's silence stand beside the verdicts, in `fly`, `export` and `health`."""

import json
from contextlib import suppress
from math import inf
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.archive.sources import Account, accounts_of
from frostline.drone.collector import Collector
from frostline.drone.state import SurveyState
from frostline.drone.state.devices import Devices
from frostline.drone.visit_client import VisitClient, VisitFailed
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.seasons_on_a_desk import started
from tests.support.small_mesh import fail

pytestmark = pytest.mark.slow


@pytest.fixture
def desk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Desk:
    """After a flight at hour 1.5."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 6)
    desk.seal(0)
    desk.until(1.5)
    desk.fly("--trust-clock")
    return desk


def account_of(desk: Desk, mote: int) -> Account:
    with open_archive(desk.folder / "drone/archive.sqlite") as archive:
        return accounts_of(archive)[mote]


def whole_hours(desk: Desk, mote: int) -> list[int]:
    account = account_of(desk, mote)
    return [hour for hour in range(1, 20) if account.is_whole(hour * HOUR_S, (hour + 1) * HOUR_S)]


def column(desk: Desk, name: str) -> list[int]:
    desk.export()
    return [int(row[name]) for row in rows_of(desk.folder / "exports/hours.csv")]


def flood(desk: Desk, mote: int, offers: int) -> int:
    """Return how many are refused."""
    taken = 0
    for _ in range(offers):
        with suppress(Refused):
            taken += bool(desk.awake()[mote].offer())
    assert taken < offers
    return offers - taken


def test_a_healthy_survey_is_whole_up_to_its_last_flight(desk: Desk) -> None:
    desk.seal(3)
    desk.until(5.5)
    said = desk.fly("--trust-clock").stdout
    assert "SILENT" not in said and "REFUSED" not in said
    assert whole_hours(desk, 3) == [1, 2, 3, 4]
    assert column(desk, "silent_sources") == [0, 0, 0, 0, 0, 6] and not any(column(desk, "refusing_sources"))


@pytest.mark.long
@pytest.mark.parametrize("then", ["stays up", "restarts", "tells only its counter"])
def test_refusals_are_named_beside_hours_that_are_complete(desk: Desk, monkeypatch, then: str) -> None:
    desk.until(3.2)
    refused = flood(desk, 2, 3_000)
    if then == "restarts":
        desk.kill(2)
        desk.start(2)
    if then == "tells only its counter":  # as in an archive of an earlier release
        monkeypatch.setattr(Devices, "note_refusals", lambda *_: False)
    desk.until(5.5)
    desk.fly("--trust-clock")
    desk.until(6.5)
    flown = desk.fly("--trust-clock")
    exported = frostline("export", desk.survey, "--out", desk.folder / "out")
    health = frostline("health", desk.survey, "--json")
    for said in flown.stdout, exported.stdout, health.stderr:
        assert f"REFUSED: motes 2 refused {refused:,} readings" in said
    assert [mote["refused"] for mote in json.loads(health.stdout)] == [0, 0, refused, 0, 0, 0]
    hours = range(1, 6) if then == "tells only its counter" else [3]
    assert column(desk, "refusing_sources") == [hour in hours for hour in range(7)]
    assert desk.verdicts() == {"complete"} and not set(whole_hours(desk, 2)).intersection(hours)
    rows = [row for row in rows_of(desk.folder / "out/missing.csv") if row["kind"] == "refused"]
    assert [(row["mote"], row["readings"]) for row in rows] == [("2", str(refused))]


def test_spells_that_a_mote_merges_or_forgets_are_counted_once() -> None:
    rosters = SurveyState.at_deployment(1)
    for told, known in [
        ([(10, 20, 5)], [(10, 20, 5)]),
        ([(10, 30, 7), (90, 90, 1)], [(10, 30, 7), (90, 90, 1)]),
        ([(10, 90, 8), (200, 200, 1)], [(10, 30, 7), (90, 90, 1), (200, 200, 1)]),
        ([(300, 310, 2)], [(10, 30, 7), (90, 90, 1), (200, 200, 1), (300, 310, 2)]),
    ]:
        assert rosters.devices.note_refusals(0, told) and rosters.devices.refusals[0] == known
        assert not rosters.devices.note_refusals(0, told)


def test_a_source_that_dies_with_readings_pending_is_not_whole_since_its_last_visit(desk: Desk) -> None:
    desk.until(3.5)
    desk.fly("--trust-clock")
    desk.seal(4)
    lost = desk.awake()[4].offer()
    desk.kill(4)
    desk.until(6.5)
    said = desk.fly("--trust-clock").stdout
    assert lost not in desk.export()[0] and desk.verdicts() == {"complete"}
    assert "SILENT: motes 4 gave the last flight no report" in said and "(hours 3 to 6)" in said
    assert whole_hours(desk, 4) == [1, 2] and account_of(desk, 4).silences[-1][1] == inf
    assert column(desk, "silent_sources") == [0, 0, 0, 1, 1, 1, 6]


@pytest.mark.parametrize("loss", ["wiped", "rolled back"])
def test_nor_is_one_that_may_have_lost_them_at_a_boot(desk: Desk, loss: str) -> None:
    image = bytes(desk.hosts[4].flash.image)
    desk.apart = {4}
    desk.until(2.5)
    lost = desk.awake()[4].offer()
    desk.until(3.5)
    desk.kill(4)
    desk.wipe(4)
    if loss == "rolled back":
        (desk.folder / "motes/4/flash").write_bytes(image)
    desk.start(4)
    desk.until(6.5)
    assert "SILENT: motes 4 restarted" in desk.fly("--trust-clock").stdout
    assert lost not in desk.export()[0] and whole_hours(desk, 4) == [4, 5]


def test_a_long_visit_does_not_date_a_boot_too_early(desk: Desk, monkeypatch) -> None:
    def slowly(client: VisitClient):
        desk.wait(120)
        return (yield from fetch_health(client))

    fetch_health = VisitClient.fetch_health
    desk.kill(4)
    desk.until(3)
    desk.start(4)
    desk.until(4.5)
    monkeypatch.setattr(VisitClient, "fetch_health", slowly)
    desk.fly("--trust-clock", route=[4])
    assert account_of(desk, 4).silences[-2][1] == pytest.approx(3 * HOUR_S, abs=2)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_nor_one_that_was_frozen_at_a_time_that_it_cannot_tell(desk: Desk, has_restarted: bool) -> None:
    """Its sensor's offers went unanswered from hour 4 to hour 6."""
    if has_restarted:
        desk.kill(4)
        desk.start(4)
    desk.until(4)
    desk.frozen = {4}
    desk.until(6)
    desk.frozen = set()
    desk.until(7.4)
    assert "SILENT: motes 4 " in desk.fly("--trust-clock").stdout
    assert whole_hours(desk, 4) == [] and whole_hours(desk, 3) == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("mishap", ["flash", "visit"])
def test_nor_one_whose_readings_the_visit_did_not_get(desk: Desk, monkeypatch, mishap: str) -> None:
    def nothing(*_: object):
        yield b""
        raise VisitFailed

    desk.apart = {4}
    desk.until(2.5)
    desk.awake()[4].offer()
    desk.until(4.5)
    if mishap == "flash":
        monkeypatch.setattr(desk.hosts[4].flash, "read", fail)
    else:
        monkeypatch.setattr(Collector, "pull_own", nothing)
    assert "SILENT" in desk.fly("--trust-clock", "--wait", 0.3).stdout
    assert not whole_hours(desk, 4)


def test_nor_the_time_that_was_over_a_window_before_its_next_visit(desk: Desk) -> None:
    desk.until(10.5)
    desk.fly("--trust-clock")
    assert whole_hours(desk, 4) == [5, 6, 7, 8, 9]
