"""Open bugs of provisioning, the archive and flights."""

from collections.abc import Iterable
from pathlib import Path

import pytest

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
