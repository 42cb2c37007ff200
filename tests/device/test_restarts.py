"""What a restart of motes costs in verdicts, and why a verdict has a date."""

import shutil
from collections.abc import Sequence
from pathlib import Path

import pytest

from frostline.device.image_flash import ImageFlash
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.mote_host import MoteHost
from tests.support.seasons_on_a_desk import offer_steadily, started

pytestmark = pytest.mark.slow

ALL = range(6)


def what_the_drone_sees(folder: Path, patch: pytest.MonkeyPatch, source: str, seals: bool) -> object:
    """A reading of hour 1 is pending on a flash that is then out of use. Flights meet all six motes, and are
    sure of that hour for two windows. Then the motes only restart, or first seal it and are rolled back."""
    desk = started(folder, patch, *SIX, "--window-hours", 3)
    desk.seal(0)
    listed, mote = desk.survey.read_bytes(), 6 if source == "is not in the drone's file" else 5
    if mote == 6:
        desk.provision("--add", 1)
        desk.survey.write_bytes(listed)
        desk.start(mote)
    desk.until(1.1)
    desk.kill(mote)
    shutil.copytree(folder / "motes", folder / "pending")
    desk.start(mote, out="pending")
    reading = desk.awake()[mote].offer()
    desk.kill(mote)
    if mote in ALL:
        desk.start(mote)
    for hour in 2, 4, 6, 8:
        desk.until(hour)
        desk.fly("--trust-clock")
    assert desk.export()[1][1] == "complete"
    assert not any(host.mote.source.pending_count for host in desk.hosts.values())
    desk.kill(*ALL)
    if seals:
        shutil.copytree(folder / "motes", folder / "later")
        desk.start(*range(mote), out="later")
        desk.start(mote, out="pending")
        desk.until(11)
        assert (reading, "sealed") in desk.hosts[mote].notices
        desk.kill(*desk.hosts)
    desk.until(11)
    desk.start(*ALL)
    desk.fly("--trust-clock")
    readings, hours = desk.export()
    assert reading not in readings and hours[1] == "complete" and 8 <= desk.as_of()[1] < 8.01
    return hours, [host.mote._view.freshness()[:3] for host in desk.hosts.values()]


@pytest.mark.parametrize("source", ["is rolled back to before it", "is not in the drone's file"])
def test_a_restart_of_all_looks_like_the_loss_of_a_late_seal_of_an_old_hour(tmp_path, monkeypatch, source):
    restarted, lost = (what_the_drone_sees(tmp_path / str(n), monkeypatch, source, bool(n)) for n in (0, 1))
    assert restarted == lost


def test_a_restart_of_all_costs_only_the_hours_between_two_flights_and_the_three_before(
    tmp_path, monkeypatch
):
    """As an upgrade makes them."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 6)
    desk.seal(0)
    desk.until(6.5)
    desk.fly("--trust-clock")
    desk.kill(*ALL)
    desk.wait(HOUR_S / 12)
    desk.start(*ALL)
    for hour in 8.5, 12.5, 16.5:
        desk.until(hour)
        said = desk.fly("--trust-clock").stdout
        assert "(hours 3 to 8) of the archive may lack" in said and "OVERDUE" not in said
    as_of = {hour: round(at, 1) for hour, at in desk.as_of().items()}
    assert as_of == dict.fromkeys(range(3), 6.5) | dict.fromkeys(range(9, 17), 16.5)


def test_motes_that_restart_in_turn_with_a_seal_between_cost_no_verdict(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 6)
    desk.seal(0)
    desk.fly("--trust-clock")
    for some in range(3), range(3, 6):
        desk.kill(*some)
        desk.wait(HOUR_S / 12)
        desk.start(*some)
        desk.seal(some[0])
    desk.fly("--trust-clock")
    assert desk.verdicts() == {"complete"}


def restart_in_turn(desk: Desk, motes: Sequence[int]) -> None:
    """Each is off while a reading seals, and so cannot clear its boot."""
    for mote in motes:
        desk.kill(mote)
        desk.seal(min(desk.hosts))
        desk.start(mote)
        desk.seal(mote)
        desk.wait(HOUR_S / 20)


@pytest.mark.parametrize("motes", [range(4), ALL])
def test_nor_do_motes_that_each_miss_a_round(tmp_path, monkeypatch, motes: range) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 24)
    desk.seal(0)
    desk.until(4.3)
    desk.fly("--trust-clock")
    restart_in_turn(desk, motes)
    for _ in range(2):
        flown = desk.fly("--trust-clock")
        assert flown.exit_code == 0 and desk.verdicts() == {"complete"}
        desk.seal(0)


@pytest.mark.parametrize("others", ["rejoin", "stay apart", "stay apart and seal"])
def test_motes_that_stayed_up_vouch_for_no_seal_that_they_missed(tmp_path, monkeypatch, others: str) -> None:
    """Motes 0 to 3 seal a reading without the other two, and are then rolled back to before it."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 24)
    desk.seal(0)
    desk.fly("--trust-clock")
    desk.seal(5)
    images = {mote: bytes(desk.hosts[mote].flash.image) for mote in range(4)}
    desk.apart = {4, 5}
    hour = desk.sealed[lost := desk.seal(0)]
    desk.kill(*images)
    for mote, image in images.items():
        (tmp_path / f"motes/{mote}/flash").write_bytes(image)
    desk.start(*images)
    desk.fly("--trust-clock", route=range(4))  # which admits them, so that their votes count again
    if others == "rejoin":
        desk.apart = set()
    for _ in range(2 * (others != "stay apart")):
        desk.seal(1)
    desk.fly("--trust-clock")
    readings, hours = desk.export()
    assert lost not in readings and hours[hour] == "unconfirmed"


def test_a_blackout_just_after_a_seal_leaves_its_witnesses(tmp_path, monkeypatch) -> None:
    def sync(flash: ImageFlash) -> None:
        synced[id(flash)] = bytes(flash.image)

    synced: dict[int, bytes] = {}
    monkeypatch.setattr(ImageFlash, "sync", sync)
    desk = started(tmp_path, monkeypatch, *SIX)
    for source in range(4):
        desk.seal(source)
        for host in desk.hosts.values():
            booted = MoteHost(ImageFlash(synced[id(host.flash)]), host.clock_s, host.config)
            assert sum(one.is_flagged for one in booted.mote.state.pages.entries(0)) == source + 1


@pytest.mark.parametrize("mote_5", ["is met", "is out of reach", "cannot read its flash"])
def test_a_flight_that_takes_all_from_every_mote_puts_the_next_off(tmp_path, monkeypatch, mote_5) -> None:
    """Otherwise that mote may hold what the others have lost, so haste can help."""

    def fail(*_: object) -> bytes:
        raise OSError("the flash cannot be read")

    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 6)
    desk.seal(0)
    due_at = desk.facts("--trust-clock")["next_flight"]["due_at"]
    desk.until(2)
    desk.kill(*ALL)
    desk.start(*ALL)
    if mote_5 == "cannot read its flash":
        monkeypatch.setattr(desk.hosts[5].flash, "read", fail)
    for hour in 3, 5, 7:
        desk.until(hour)
        facts = desk.facts("--trust-clock", route=range(5 if mote_5 == "is out of reach" else 6))
        assert not facts["motes"]["current"] and desk.export()[1][0] == "unconfirmed"
        assert facts["next_flight"]["due_at"] == (hour + 6 if mote_5 == "is met" else due_at)
        assert facts["awaited"] == ([] if mote_5 == "is met" else [5])


@pytest.mark.long
@pytest.mark.parametrize("fault", ["restart", "wipe", "rollback"])
def test_a_mote_that_has_lost_pages_is_behind_though_earlier_flights_fetched_them(
    tmp_path, monkeypatch, fault
):
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 24)
    offer_steadily(desk, 2, range(1, 4), flies_every=3)
    image = bytes(desk.hosts[5].flash.image)
    offer_steadily(desk, 2, range(4, 13), flies_every=3)
    desk.wait(2 * HOUR_S)
    desk.kill(5)
    if fault != "restart":
        (tmp_path / "motes/5/flash").write_bytes(image if fault == "rollback" else b"\xff" * len(image))
    desk.start(5)
    current = []
    for hour in range(15, 50, 5):
        offer_steadily(desk, 2, range(hour, hour + 5))
        current.append(desk.facts("--trust-clock")["motes"]["current"])
    assert current[:4] == [6 if fault == "restart" else 5] * 4 and current[-2:] == [6, 6]
    assert desk.verdicts() == {"complete"}
