"""Times and losses, when readings come home late or never, and archives lack flights.

The desk keeps each reading's true time. `python -m tests.device.test_drawn_evidence FIRST LAST` plays more
seeds of both histories.
"""

import random
import shutil
from collections import Counter
from pathlib import Path

import pytest

from frostline.formats import visit
from tests.support.device.drawn_clocks import play_seeds
from tests.support.device.late_field import LateField

SOUND = 5  # nothing ever befalls this mote's clock
LEGS = 3  # each ends with a flight over all motes


class Times:
    """Each mote's clock steps only one way unless its host sees the step, or else no visit could find it.

    With an even seed, some readings reach the office too.
    """

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.field, self.rng, self.told = LateField(folder, patch), random.Random(seed), []
        self.field.fly_as("drone", "--trust-clock")
        self.uplink = None if seed % 2 else random.Random(seed)
        self.back_up(0)
        shutil.copytree(folder / "drone", folder / "other")

    def play(self) -> Counter[str]:
        field, rng = self.field, self.rng
        steps = [self.step, self.step, self.step_and_back, self.restart, self.add, self.flight, self.flight]
        steps += [self.other_flight, self.undated_flight, self.merge, self.back_up, self.restore]
        for _ in range(LEGS):
            for _ in range(rng.randint(3, 8)):
                step, mote = rng.choice(steps), rng.randrange(3)
                self.told.append((round(field.now_s), step.__name__, mote))
                step(mote)
                self.log()
            self.fly("drone", None)
            assert not field.misdated(), field.misdated()
        field.withheld.clear()
        self.fly("drone", None)
        assert not field.misdated(), field.misdated()
        home = field.at_home().values()
        assert not any(one.is_in_doubt for one in home if one.mote == SOUND)
        field.path.write_bytes(field.path.read_bytes().replace(b'"standing"', b'"standinG"'))
        assert not field.misdated(), ("with both copies of the survey state lost", field.misdated())
        return Counter(one.dating for one in home)

    def log(self) -> None:
        field, rng = self.field, self.rng
        for _ in range(rng.randint(1, 3)):
            taken = [field.offer(mote) for mote in field.hosts if rng.random() < 0.7]
            field.withheld.update(one for one in taken if rng.random() < 0.3)
            field.wait(rng.uniform(200, 1500))
            if self.uplink:
                field.send_to_the_office(self.uplink.sample(list(field.taken_s), min(len(field.taken_s), 3)))

    def hours(self, mote: int) -> float:
        return (-1) ** mote * self.rng.choice([0.1, 1, 5, 100]) * self.rng.uniform(0.8, 1.2)

    def step(self, mote: int) -> None:
        self.field.jump(self.hours(mote), mote)

    def step_and_back(self, mote: int) -> None:
        """The host sees only the second step, and then restarts the mote."""
        field, hours = self.field, self.hours(mote)
        field.jump(hours, mote)
        self.log()
        field.jump(-hours, mote)
        field.awake()[mote].mote.doubt_clock(has_stepped=True)
        field.restart(mote)

    def restart(self, mote: int) -> None:
        self.field.restart(mote, jump_hours=self.rng.choice([0, self.hours(mote)]))

    def add(self, _: int) -> None:
        self.field.provision("--add", 1)
        self.field.start(mote := len(self.field.hosts), lead_hours=self.hours(mote))

    def fly(self, team: str, route) -> None:
        field = self.field
        field.withheld = {one for one in sorted(field.withheld) if self.rng.random() < 0.7}
        field.fly_as(team, "--trust-clock", route=route)

    def flight(self, mote: int) -> None:
        self.fly("drone", [mote, *self.rng.sample([3, 4, 5], 2)])

    def other_flight(self, mote: int) -> None:
        self.fly("other", self.rng.choice([None, [mote, 3, 4]]))

    def undated_flight(self, _: int) -> None:
        self.field.fly_as("other", lead_hours=self.rng.choice([-0.4, 24]))

    def merge(self, _: int) -> None:
        self.field.merge("other")

    def back_up(self, _: int) -> None:
        shutil.copy(self.field.path, self.field.folder / "backup.sqlite")

    def restore(self, _: int) -> None:
        shutil.copy(self.field.folder / "backup.sqlite", self.field.path)


class Losses:
    """With an odd seed, the motes do not report their boots' first numbers, like those of release 0.6.0."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, seed: int) -> None:
        self.field, self.rng, self.told = LateField(folder, patch), random.Random(seed), []
        self.tells_of_boots = seed % 2 == 0
        patch.setattr(visit, "TELLS_OF_BOOT", visit.TELLS_OF_BOOT * self.tells_of_boots)

    def play(self) -> Counter[str]:
        field, rng, met = self.field, self.rng, set()
        field.fly_as("drone", "--trust-clock")
        for _ in range(LEGS):
            for mote in range(3):
                running = self.log(mote)
                while rng.random() < 0.4:
                    field.restart(mote)
                    running = self.log(mote)
                met.update(running)
            field.fly_as("drone", "--trust-clock")
            kinds = field.losses()
            assert all(kinds.values()), [(one, field.taken_s[one]) for one in kinds if not kinds[one]][:3]
            if self.tells_of_boots:
                assert {kinds[one] for one in met & kinds.keys()} <= {"missing"}
        return Counter(kinds.values())

    def log(self, mote: int) -> list[str]:
        """Take some stretches of readings, each of which is lost in whole, in part or not at all."""
        field, rng, taken = self.field, self.rng, []
        field.wait(300)
        for _ in range(rng.randint(1, 3)):
            count, chance = rng.choice([(256, 1), (256, 1), (3, 1), (8, 0.5), (2, 0), (2, 0)])
            self.told.append((round(field.now_s), mote, count, chance))
            taken += (some := [field.offer(mote) for _ in range(count)])
            field.withheld.update(one for one in some if rng.random() < chance)
            field.wait(300)
        # Such a mote always gives the drone its newest reading, since it erases the oldest first.
        return taken + [field.offer(mote) for _ in range(not self.tells_of_boots)]


@pytest.mark.long
@pytest.mark.parametrize("seed", [*range(12), 47])  # 7 and 47 found faults
def test_each_time_is_right_or_within_its_bounds(tmp_path, monkeypatch, seed: int):
    met = Times(tmp_path, monkeypatch, seed).play()
    assert met["stamped"] and met["in doubt"]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_each_absent_reading_is_named_or_lies_in_a_named_time(tmp_path, monkeypatch, seed: int):
    assert Losses(tmp_path, monkeypatch, seed).play()["missing"]


if __name__ == "__main__":
    play_seeds(Times)
    play_seeds(Losses)
