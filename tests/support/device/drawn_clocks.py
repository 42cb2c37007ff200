"""Seeded histories of flights with right and wrong clocks."""

import random
import shutil
import sys
from collections import Counter
from contextlib import nullcontext, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.archive import ARCHIVE, open_archive
from frostline.drone.merging.merge import merge_archives
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.statements import Field, killed_at_commit

RECKONINGS = 3
_FLIGHT_S = 30


class History:
    options = SIX

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.field, self.rng, self.met = (
            Field(folder, patch, self.options),
            random.Random(seed),
            Counter[str](),
        )
        self.patch = patch
        self.told: list[object] = []
        self.teams = ["drone", "other"][: 1 + seed % 2]
        self.may_damage = seed % 8 >= 6
        self.leads_hours = self.rng.sample([-7.9, -3.7, -1.6, -0.5, 0.7, 2.6, 5.9, 12.5], 8)
        self.right_s: list[float] = []  # the take-offs that are owed a date
        self.wrong_s: list[float] = []  # and those that may have none, each by its own clock
        self.is_witnessed = seed % 4 < 2  # every wrong clock
        self.field.log(9, 0)
        if self.rng.random() < 0.4:  # so that every later date rests on an operator's word
            self.told.append("the boards' clocks are out")
            self.field.restart(*self.field.all, jump_hours=self.rng.choice([-1.1, 1.9]))
        self.fly("drone", None, "--trust-clock")

    def play(self) -> Counter[str]:
        rng = self.rng
        for _ in range(RECKONINGS):
            shutil.rmtree(self.field.folder / "other", ignore_errors=True)
            shutil.copytree(self.field.folder / "drone", self.field.folder / "other")
            self.clocks = [0, *(self.leads_hours.pop() for _ in range(rng.randint(1, 2)))]
            steps = self.steps()
            for step in rng.sample(steps, len(steps)):
                self.wait()
                step()
            self.wait()
            self.reckon()
        return self.met

    def steps(self):
        rng = self.rng
        steps = rng.choices([self.flight, self.flight, self.sorties, self.restart], k=rng.randint(1, 5))
        return steps + rng.sample([self.lose_time, self.merge, self.damage], rng.randint(0, 3))

    def wait(self) -> None:
        self.field.wait(self.rng.uniform(200, 900))
        self.field.log(self.rng.choice([0, 0.5, 2]), 0)

    def route(self, least: int = 1) -> list[int]:
        return self.rng.sample(self.field.all, max(least, self.rng.choice([1, 2, 2, 3, 4, 5, 6, 6])))

    def restart(self) -> None:
        self.told.append(("restart", motes := self.route()))
        self.field.restart(*motes)

    def lose_time(self) -> None:
        mote, hours = self.rng.choice(self.field.all), self.rng.choice([0, -0.23, 0.31, -5.05, 9.15])
        self.told.append(("jump" if hours else "wipe", mote, hours))
        self.field.apart = {mote}
        self.field.log(1, mote)
        self.field.restart(mote, jump_hours=hours, wipes=not hours)
        self.field.apart = set()

    def damage(self) -> None:
        """To both copies of the record, which a backup then makes good."""
        if self.may_damage:
            self.told.append("damage")
            path, backup = self.field.path, self.field.folder / "backup.sqlite"
            shutil.copy(path, backup)
            path.write_bytes(path.read_bytes().replace(b'"standing"', b'"standinG"'))
            merge_archives(path, [backup], self.field.settings)

    def merge(self) -> None:
        if len(self.teams) > 1:
            self.told.append("merge")
            merge_archives(self.field.path, [self.field.folder / "other" / ARCHIVE], self.field.settings)

    def flight(self, *options, team: str = "") -> None:
        options += ("--trust-clock",) * (self.rng.random() < 0.7)
        team = team or self.rng.choice(self.teams)
        lead_hours = self.rng.choice(self.clocks)
        is_whole = self.is_witnessed and lead_hours
        route = self.route(least=3 if is_whole else 1)
        self.fly(team, route, *options, lead_hours=lead_hours, kills=0 if is_whole else 0.15)

    def sorties(self) -> None:
        self.flight("--sortie", "1/2", team=(team := self.rng.choice(self.teams)))
        self.wait()
        with suppress(UserError):  # the first may have ended the flight, or this clock may be before it
            self.flight("--sortie", "2/2", team=team)

    def fly(self, team: str, route, *options, lead_hours: float = 0, kills: float = 0) -> None:
        field, commit = self.field, self.rng.randint(1, 40) * (self.rng.random() < kills)
        shown_s = field.now_s + lead_hours * HOUR_S
        self.told.append((round(shown_s), team, lead_hours, route, *options, commit))
        field.survey.with_name("archives.txt").unlink(missing_ok=True)
        start_over = ["--start-over"] * ("2/2" not in options)
        with killed_at_commit(commit) if commit else nullcontext():
            facts = field.facts(*options, *start_over, out=team, route=route, lead_hours=lead_hours)
            was_set = facts["clock"]["motes"] - len(facts["clock"]["not_set"])
            if facts["is_dated"] and was_set >= field.settings.quorum:
                if lead_hours:
                    self.wrong_s.append(shown_s)
                elif "--sortie" not in options:  # whose other sortie may have been wrong
                    self.right_s.append(shown_s)

    def reckon(self) -> None:
        steps = [self.merge, lambda: self.fly("drone", None, "--trust-clock")]
        for step in self.rng.sample(steps, 2):
            step()
        with open_archive(self.field.path) as archive:
            dated_s = [one.heard_s for one in archive.health() if one.is_dated]

        def is_dated(take_off_s: float) -> bool:
            return any(0 <= at_s - take_off_s < _FLIGHT_S for at_s in dated_s)

        assert not (kept_s := list(filter(is_dated, self.wrong_s))), f"wrong clocks have dates: {kept_s}"
        lost_s = [at_s for at_s in self.right_s if not is_dated(at_s)]
        assert not (lost_s and self.is_witnessed), f"right clocks have none: {lost_s}"
        self.field.hold()
        self.met.update(right=len(self.right_s), wrong=len(self.wrong_s))


def play_seeds(kind: type[History]) -> None:
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patching:
            history = kind(Path(scratch), patching, number)
            try:
                print(number, dict(history.play()), flush=True)
            except Exception as error:
                print(f"{number} BROKEN {error!r}", *history.told, sep="\n  ", flush=True)
