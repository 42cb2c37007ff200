"""Promise 4 through random seasons on a desk: restarts, rollbacks, partitions and roll calls.

`python -m tests.device.test_random_seasons FIRST LAST` plays more seeds.
"""

import random
import sys
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.archive.sources import accounts_of
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.desk import Desk

ALL = range(6)
STEPS = 60
WINDOW_HOURS = 12


class Season:
    """It keeps its own record of when each reading was taken, and by when its source had sealed it."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.desk = desk = Desk(folder, patch, (*SIX, "--window-hours", WINDOW_HOURS), is_met_at_once=False)
        self.rng, self.met = random.Random(seed), Counter[str]()
        self.path = folder / "drone/archive.sqlite"
        self.taken_s: dict[str, tuple[int, float]] = {}
        self.sealed_s: dict[str, float] = {}
        self.images: list[dict[int, bytes]] = []
        self.lasting: dict[int, float] = {}
        self.given_up: set[str] = set()  # sealed, and not home, though the deadline has moved past them
        self.calls_rolls = seed % 3 == 0
        desk.provision()
        desk.start(*ALL)
        self.fly(None)

    def play(self) -> Counter[str]:
        steps = [self.measure] * 5 + [self.restart, self.roll_back, self.split, self.flight, self.flight]
        for _ in range(STEPS):
            self.images.append({mote: bytes(host.flash.image) for mote, host in self.desk.hosts.items()})
            self.rng.choice(steps)()
        return self.met

    def some(self) -> list[int]:
        return self.rng.sample(ALL, self.rng.choice([1, 1, 1, 2, 3, 4, 6]))

    def measure(self) -> None:
        desk = self.desk
        for mote, host in desk.awake().items():
            if self.rng.random() < 0.4:
                self.taken_s[host.offer()] = mote, desk.now_s
        for _ in range(self.rng.choice([5, 30, 65, 65, 130])):
            desk.wait(60)
            for reading, fate in (notice for host in desk.hosts.values() for notice in host.notices):
                if fate == "sealed":
                    self.sealed_s.setdefault(reading, desk.now_s)

    def restart(self) -> None:
        self.desk.kill(*(motes := self.some()))
        self.measure()
        self.desk.start(*motes)

    def roll_back(self) -> None:
        self.desk.kill(*(motes := self.some()))
        images, self.given_up = self.rng.choice(self.images[-4:]), set()  # an old flash may bring them back
        for mote in motes:
            (self.desk.folder / f"motes/{mote}/flash").write_bytes(images[mote])
        if self.rng.random() < 0.2:
            self.desk.wipe(*motes)
        self.desk.start(*motes)

    def split(self) -> None:
        self.desk.apart = set() if self.desk.apart else set(self.rng.sample(ALL, self.rng.choice([1, 2, 2])))

    def flight(self) -> None:
        route = self.rng.choice([None, None, self.rng.sample(ALL, self.rng.randint(2, 5))])
        self.fly(route, *["--roll-call"] * (self.calls_rolls and self.rng.random() < 0.2))

    def fly(self, route: list[int] | None, *orders: str) -> None:
        facts = self.desk.facts("--trust-clock", *orders, route=route)
        with open_archive(self.path) as archive:
            home = {one.reading for one in archive.readings()}
            judged, accounts = archive.judged(), accounts_of(archive)
        as_of_s = {hour: one.complete_as_of_s for hour, one in enumerate(judged) if one.verdict == "complete"}
        for reading in self.taken_s.keys() - home:
            mote, at_s = self.taken_s[reading]
            assert as_of_s.get(at_s // HOUR_S, -1) < self.sealed_s.get(reading, self.desk.now_s), reading
            assert mote not in accounts or not accounts[mote].is_whole(at_s, at_s + 1), reading
            self.met["missing"] += 1
        assert not self.given_up & home, "a flight that came in time would have been too late for them"
        fetched_s = (facts["next_flight"]["due_at"] - WINDOW_HOURS) * HOUR_S
        self.given_up = {
            reading
            for reading in self.sealed_s.keys() - home
            if self.sealed_s[reading] < fetched_s
            and self.taken_s[reading][1] > (facts["at"] - WINDOW_HOURS) * HOUR_S
        }
        is_lacking = bool(self.sealed_s.keys() - home)
        for hour, at_s in self.lasting.items():
            assert as_of_s.get(hour, -1) >= at_s or (is_lacking and hour not in as_of_s), hour
        self.lasting = {hour: at_s for hour, at_s in as_of_s.items() if at_s >= (hour + 4) * HOUR_S}
        self.met.update(flights=1, complete=len(as_of_s), with_a_sealed_loss=is_lacking)
        self.met.update(given_up=len(self.given_up))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_verdicts_deadlines_and_accounts_are_true_and_verdicts_last(tmp_path, monkeypatch, seed: int):
    met = Season(tmp_path, monkeypatch, seed).play()
    assert met["complete"] and met["flights"] > 5


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patching:
            print(number, dict(Season(Path(scratch), patching, number).play()), flush=True)
