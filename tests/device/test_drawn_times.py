"""Promise 4's times, through drawn steps, drifts, restarts, wipes, rollbacks and wrong drones.

After each good flight, every reading has its true time or lies within its bounds, and every loss lies within
the stretch that names it. Every flight with a wrong clock has lost its date, and no `complete` is false.
`python -m tests.device.test_drawn_times FIRST LAST` plays more seeds.
"""

import random
import sys
from collections import Counter
from contextlib import nullcontext
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.clock_check import allowed_s
from frostline.formats import numbers
from frostline.formats.reading import salt_of
from frostline.formats.survey import HOUR_S
from tests.support.statements import Field, killed_at_commit

SOUND = 5  # nothing ever befalls this mote's clock
LEGS = 6  # from one good flight to the next
MINUTE_S = 61


class History:
    """A leg in which a mote's clock goes wrong ends with it wrong, since no visit could find it otherwise."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.field, self.rng, self.met = Field(folder, patch), random.Random(seed), Counter[str]()
        self.rates = dict.fromkeys(self.field.all, 0.0)
        self.images: list[dict[int, bytes]] = []
        self.troubled: dict[int, list[tuple[float, float]]] = {mote: [] for mote in self.field.all}
        self.wrong: set[int] = set()  # in this leg
        self.wrong_flights: set[int] = set()
        self.told: list[object] = []

    def play(self) -> Counter[str]:
        field, rng = self.field, self.rng
        steps = [self.step, self.drift, self.restart, self.wipe, self.roll_back, self.split, self.flight]
        steps.append(self.lose)
        for leg in range(LEGS):
            began_s, self.wrong = field.now_s, set()
            for _ in range(rng.randint(1, 6)):
                self.images.append({mote: bytes(host.flash.image) for mote, host in field.hosts.items()})
                step = rng.choice([*steps, *steps[:3], *[self.wrong_flight] * (leg > 0)])
                self.told.append((round(field.now_s / HOUR_S, 2), step.__name__, mote := rng.randrange(3)))
                step(mote)
                self.log()
            self.fly(None)
            for mote in self.wrong:
                self.troubled[mote].append((began_s, field.now_s))
            self.hold()
        return self.met

    def hours(self) -> float:
        self.told.append(hours := self.rng.choice([-1, 1]) * self.rng.choice([0.05, 0.5, 5, 5, 300]))
        return hours * self.rng.uniform(0.8, 1.2)

    def error_s(self, mote: int) -> float:
        host = self.field.awake()[mote]
        return host.clock_s + host.mote.clock.correction_s - self.field.now_s

    def log(self) -> None:
        field, rng = self.field, self.rng
        for _ in range(rng.choice([0, 1, 3, 6])):
            for mote in field.all:
                if abs(self.error_s(mote)) > 25:
                    self.wrong.add(mote)
                if rng.random() < 0.6:
                    field.offer(mote)
            if rng.random() < 0.1:
                field.refuse(rng.choice(field.all))
            for _ in range(15):
                field.wait(120)
                field.note_seals()
                for mote, rate in self.rates.items():
                    field._leads_s[mote] += 120 * rate
        field.wait(rng.uniform(100, 200))

    def step(self, mote: int) -> None:
        self.field.jump(self.hours(), mote)
        self.wrong.add(mote)

    def drift(self, mote: int) -> None:
        """A crystal keeps the sign of its error."""
        self.rates[mote] = (-1) ** mote * self.rng.choice([0, 0.005, 0.02, 0.3])
        self.told.append(self.rates[mote])

    def restart(self, mote: int) -> None:
        self.field.restart(
            mote, down_hours=self.rng.choice([0, 0.5]), jump_hours=self.rng.choice([0, self.hours()])
        )
        if self.rng.random() < 0.3:  # as on a board with no real-time clock
            self.field.awake()[mote].mote.doubt_clock()
            self.wrong.add(mote)

    def wipe(self, mote: int) -> None:
        self.field.restart(mote, wipes=True)
        self.wrong.add(mote)

    def roll_back(self, mote: int) -> None:
        self.field.hosts[mote].flash.image[:] = self.rng.choice(self.images[-5:])[mote]
        self.field.restart(mote)
        self.wrong.add(mote)

    def lose(self, mote: int) -> None:
        """A number is spent as if damage had taken its reading, and the next reading shows that."""
        source = self.field.awake()[mote].mote.source
        self.field.taken_s[f"{mote}-0-{2 * source.next_number:x}00000000"] = mote, self.field.now_s
        source.next_number += 1
        self.field.wait(300)
        self.field.offer(mote)

    def split(self, mote: int) -> None:
        self.field.apart = set() if self.field.apart else {mote}

    def flight(self, _: int) -> None:
        """Over some motes, and perhaps cut short."""
        route, commit = self.rng.sample(self.field.all, 3), self.rng.choice([0, self.rng.randint(1, 30)])
        self.told.append((route, commit))
        with killed_at_commit(commit) if commit else nullcontext():
            self.fly(route)

    def wrong_flight(self, _: int) -> None:
        """It sets two sound motes, so that the next good flight finds it out. It is the last of its leg."""
        hours = self.rng.choice([-1, 1]) * self.rng.uniform(0.3, 5)
        if not self.wrong & {3, 4} and self.field.now_s + hours * HOUR_S > HOUR_S:
            self.told.append(hours)
            self.field.fly("--trust-clock", "--start-over", lead_hours=hours, route=[3, 4])
            self.wrong |= {3, 4}
            self.met.update(wrong_flights=1)
            with open_archive(self.field.path) as archive:
                self.wrong_flights.add(len(archive.flights()) - 1)

    def fly(self, route) -> None:
        for mote in sorted({*(route or self.field.all)} & {0, 1, 2}):
            if abs(self.error_s(mote)) > 25:
                self.wrong.add(mote)
            if mote in self.wrong and abs(self.error_s(mote)) < 120:
                self.field.jump(0.1 if self.rates[mote] >= 0 else -0.1, mote)
        self.field.fly("--trust-clock", "--start-over", route=route)

    def hold(self) -> None:
        field = self.field
        field.export()
        rows = {row["reading"]: row for row in rows_of(field.folder / "exports/readings.csv")}
        with open_archive(field.path) as archive:
            assert self.wrong_flights <= archive.undated_flights().keys()
        as_of = field.as_of()
        for reading in field.sealed_s.keys() - rows.keys():
            assert as_of.get(field.taken_s[reading][1] // HOUR_S, -1) * HOUR_S < field.sealed_s[reading]
        for reading, row in rows.items():
            mote, at_s = field.taken_s[reading]
            self.met[row["dating"]] += 1
            if row["dating"] == "in doubt":
                earliest_s, latest_s = float(row["earliest"]) * HOUR_S, float(row["latest"]) * HOUR_S
                assert earliest_s <= at_s <= latest_s <= field.now_s + 600, (at_s, row)
                assert mote != SOUND and (self.troubled[mote] or mote in self.wrong), (at_s, row)
                self.met["needless"] += not any(first <= at_s <= last for first, last in self.troubled[mote])
            else:
                assert abs(float(row["at"]) * HOUR_S - at_s) <= allowed_s(at_s), (at_s, row)
        named = rows_of(field.folder / "exports/missing.csv")
        named = [row | {"mote": int(row["mote"])} for row in named if row["kind"] != "unchecked"]
        for reading in field.taken_s.keys() - rows.keys():
            mote, at_s = field.taken_s[reading]
            its, number = [row for row in named if row["mote"] == mote], numbers.number_in(salt_of(reading))
            holes = [
                row
                for row in its
                if row["kind"] == "missing" and 0 <= number - int(row["first_number"]) < int(row["readings"])
            ]
            assert any(_has(row, at_s) for row in holes or its), (reading, at_s, its)
            self.met["missing" if holes else "silent"] += 1
        for mote, at_s in field.refused_s:
            assert any(row["mote"] == mote and _has(row, at_s) for row in named), (mote, at_s)


def _has(row, at_s: float) -> bool:
    return float(row["from"]) * HOUR_S - MINUTE_S <= at_s <= float(row["until"] or inf) * HOUR_S + MINUTE_S


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(12), 108])  # the last found a fault
def test_each_reading_and_each_loss_lies_within_its_bounds(tmp_path, monkeypatch, seed: int):
    met = History(tmp_path, monkeypatch, seed).play()
    assert met["stamped"] and met["in doubt"]


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patching:
            history = History(Path(scratch), patching, number)
            try:
                print(number, dict(history.play()), flush=True)
            except Exception as error:
                print(number, "BROKEN", repr(error), history.told, sep="\n  ", flush=True)
