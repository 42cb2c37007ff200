"""Seeded histories in which two teams fly apart, and merge."""

from contextlib import suppress

from frostline.drone.visit_client import VisitFailed
from frostline.errors import UserError
from tests.support.device.drawn_clocks import History


class SplitHistory(History):
    """Sealed readings are often out of reach at a reckoning, so that a verdict can be false."""

    options = "--motes", 9, "-k", 9, "--quorum", 3, "--holders", 3

    def steps(self):
        self.clocks = [4 * hours if hours > 0 else hours for hours in self.clocks]
        self.caller = self.rng.choice(self.teams)
        self.field.apart = set(self.rng.sample(self.field.all, self.rng.choice([0, 3, 3])))
        return self.rng.choices([self.flight, self.flight, self.sorties, self.call_roll, self.merge], k=5)

    def wait(self) -> None:
        self.field.wait(self.rng.uniform(200, 900))
        self.field.log(self.rng.choice([0.5, 2, 5]), self.rng.choice(self.field.all))

    def route(self, least: int = 1) -> list[int]:
        sides = self.field.apart, set(self.field.all) - self.field.apart
        return self.rng.sample(sorted(self.rng.choice(sides[:1] + sides) or self.field.all), 3)

    def call_roll(self) -> None:
        field, lead_hours = self.field, self.rng.choice(self.clocks)
        field.frozen = set(field.apart)
        with suppress(UserError):
            self.fly(self.caller, None, "--trust-clock", "--roll-call", lead_hours=lead_hours)
        field.frozen = set()
        if field.apart and self.rng.random() < 0.7:
            self.wait()
            self.fly(self.teams[self.teams.index(self.caller) - 1], sorted(field.apart), "--trust-clock")

    def reckon(self) -> None:
        """A flight first puts every clock right, but its visits break off before they bring anything."""
        with self.patch.context() as patch:
            patch.setattr("frostline.drone.collector.Collector.pull_shares", lambda *_: _break_off())
            steps = [self.merge, lambda: self.fly(self.rng.choice(self.teams), None, "--trust-clock")]
            for step in *self.rng.sample(steps, 2), self.merge:
                step()
        complete = self.field.hold()
        self.met.update(complete=len(complete), not_home=len(self.field.sealed_s.keys() - self.field.home))
        self.field.apart = set()
        self.fly("drone", None, "--trust-clock", "--roll-call")
        self.field.hold()


def _break_off():
    raise VisitFailed
