"""Open bugs of provisioning, the archive and flights."""

from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import pytest

from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneRadio
from frostline.errors import UserError
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.known import known_bug, promised

ALL = range(6)


def running(folder: Path, patch: pytest.MonkeyPatch, options: Iterable[object] = SIX, motes: int = 6) -> Desk:
    desk = Desk(folder, patch, options)
    desk.provision()
    desk.start(*range(motes))
    return desk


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


@known_bug("A15")
def test_a_sortie_that_is_left_out_writes_no_living_mote_off(tmp_path, monkeypatch) -> None:
    desk = running(tmp_path, monkeypatch, (*SIX, "--motes", 9), motes=9)
    desk.seal(0)
    desk.fly("--trust-clock", "--roll-call", "--sortie", "first", route=[0, 1, 2])
    with suppress(UserError):
        desk.fly("--trust-clock", "--sortie", "last", route=[6, 7, 8])
    desk.seal(4)
    facts = desk.facts("--trust-clock", route=[3, 4, 5])
    with promised():
        assert facts["motes"]["current"] == 3


@known_bug("A16")
def test_frames_with_no_mac_do_not_lengthen_the_drones_wait() -> None:
    link = DroneRadio(SimpleNamespace(send=lambda *_: None, receive=lambda: (7, b"xx")), SurveyClock(0))
    least_s = link.quiet_s
    for _ in range(10):
        list(islice(link.ask(7, b"request"), 2))
    with promised():
        assert link.quiet_s == least_s
