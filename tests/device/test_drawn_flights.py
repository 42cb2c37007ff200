"""Drawn histories of flights, sorties, kills, wrong clocks and restarts, held to the archive's statements.

A confirmed clock that is wrong excuses the archive until the next good flight has met two motes that it set.
`python -m tests.device.test_drawn_flights FIRST LAST` plays more seeds.
"""

import random
import shutil
import sys
from collections import Counter
from contextlib import nullcontext, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from tests.support.commands import frostline
from tests.support.statements import Field, killed_at_commit

STEPS = 30


class History:
    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.field, self.rng, self.met = Field(folder, patch), random.Random(seed), Counter[str]()
        self.images: list[dict[int, bytes]] = []
        self.lasting: dict[int, float] = {}
        self.given_up: set[str] = set()  # sealed, and not home, though the deadline has moved past them
        self.told: list[object] = []
        self.field.log(7, 0)
        self.fly(None, "--trust-clock")

    def play(self) -> Counter[str]:
        faults = [self.restart, self.roll_back, self.split, self.jump]
        flights = [self.flight, self.sorties, self.doubted_flight, self.wrong_flight, self.calm_spell]
        for _ in range(STEPS):
            self.images.append({mote: bytes(host.flash.image) for mote, host in self.field.hosts.items()})
            self.measure()
            self.told.append((step := self.rng.choice(faults + flights)).__name__)
            step()
            self.hold()
        return self.met

    def some(self, least: int = 1) -> list[int]:
        self.told.append(
            motes := self.rng.sample(self.field.all, max(least, self.rng.choice([1, 1, 2, 3, 4, 6])))
        )
        return motes

    def lead_hours(self) -> float:
        self.told.append(hours := self.rng.choice([-1, 1]) * self.rng.uniform(0.3, 6))
        return hours

    def measure(self) -> None:
        rng, field = self.rng, self.field
        field.wait(rng.uniform(60, 900))
        if rng.random() < 0.2:
            field.refuse(rng.choice(field.all))
        field.log(rng.choice([0.5, 1, 2]), *(mote for mote in field.all if rng.random() < 0.4))

    def restart(self) -> None:
        self.field.restart(*self.some(), down_hours=self.rng.choice([0, 1]), wipes=self.rng.random() < 0.3)

    def roll_back(self) -> None:
        field, images = self.field, self.rng.choice(self.images[-3:])
        for mote in self.some():
            field.hosts[mote].flash.image[:] = images[mote]
            field.restart(mote)
        self.given_up = set()  # an old flash may bring them back

    def split(self) -> None:
        self.field.apart = set() if self.field.apart else set(self.some()[:2])

    def jump(self) -> None:
        mote = self.some()[0]
        if self.rng.random() < 0.5:
            self.field.jump(self.lead_hours(), mote)
        else:
            self.field.restart(mote, jump_hours=self.lead_hours())

    def fly(self, route, *options, kills: float = 0, is_other_team: bool = False, **keys) -> None:
        field, commit = self.field, self.rng.randint(1, 40) * (self.rng.random() < kills)
        self.told.append((round(field.now_s / HOUR_S, 2), route, options, keys, commit, is_other_team))
        start_over = ["--start-over"] * ("2/2" not in options)
        with killed_at_commit(commit) if commit else nullcontext():
            (field.fly_with_the_backup if is_other_team else field.fly)(
                *options, *start_over, route=route, **keys
            )
        self.met.update(flights=1, killed=bool(commit))

    def flight(self) -> None:
        self.fly(self.rng.choice([None, self.some()]), *["--trust-clock"] * self.rng.randint(0, 1), kills=0.3)

    def sorties(self) -> None:
        self.fly(self.some(), "--trust-clock", "--sortie", "1/2", kills=0.3)
        self.hold()
        self.measure()
        with suppress(UserError):  # the first may have ended the flight, or this clock may be before it
            lead_hours = self.rng.choice([0, 0, self.lead_hours()])
            self.fly(self.some(2), "--sortie", "2/2", kills=0.3, lead_hours=lead_hours)

    def doubted_flight(self) -> None:
        self.fly(self.some(2), kills=0.7, lead_hours=self.lead_hours())

    def wrong_flight(self) -> None:
        field, route, is_other_team = self.field, self.some(2), self.rng.random() < 0.3
        shutil.rmtree(field.folder / "backup", ignore_errors=True)
        shutil.copytree(field.folder / "drone", field.folder / "backup")
        self.fly(route, "--trust-clock", lead_hours=self.lead_hours())
        for _ in range(self.rng.randint(1, 4)):
            self.measure()
        self.fly(self.rng.choice([None, route]), "--trust-clock", is_other_team=is_other_team)
        if is_other_team:
            frostline("archive", "merge", field.survey.parent, field.folder / "backup/archive.sqlite")
        self.met.update(wrong=1)

    def calm_spell(self) -> None:
        """Promise 4 owes the hours between two flights that meet all motes, with no fault in between."""
        self.field.apart = set()
        self.fly(None, "--trust-clock")
        first = int(self.field.now_s + 60) // HOUR_S + 1
        self.field.log(5, 0)
        self.fly(None)
        assert set(range(first, int(self.field.now_s - 60) // HOUR_S + 1)) <= self.hold().keys()

    def hold(self) -> dict[int, float]:
        field = self.field
        as_of_s = field.hold()
        assert not self.given_up & field.home, "a flight that came in time would have been too late for them"
        lacking = field.sealed_s.keys() - field.home
        self.given_up = {
            reading
            for reading in lacking
            if field.sealed_s[reading] < field.fetched_s < field.taken_s[reading][1] + field.settings.window_s
        }
        for hour in self.lasting.keys() - as_of_s.keys():
            assert lacking, f"the verdict of hour {hour} has not lasted"
        self.lasting = {hour: at_s for hour, at_s in as_of_s.items() if at_s >= (hour + 4) * HOUR_S}
        self.met.update(complete=len(as_of_s), not_home=len(field.taken_s.keys() - field.home))
        return as_of_s


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(12), 17, 35, 58, 68, 161, 206, 329])  # the last ones found faults
def test_the_archive_says_all_that_it_owes_and_nothing_false(tmp_path, monkeypatch, seed: int):
    met = History(tmp_path, monkeypatch, seed).play()
    assert met["complete"] and met["not_home"] and met["flights"] > 10


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patching:
            history = History(Path(scratch), patching, number)
            try:
                print(number, dict(history.play()), flush=True)
            except Exception as error:
                print(number, "BROKEN", repr(error), *history.told, sep="\n  ", flush=True)
