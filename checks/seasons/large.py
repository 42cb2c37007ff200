"""Seasons of 300 to 420 motes at the full-size basin's load, k = 4n/15. All is drawn from fixed seeds."""

import math
import random

from checks.seasons.plan import SPACING_M, Plan, spans

ODD_PAYLOADS = [bytes(64), b"\xff" * 64, bytes(63) + b"\x01", b"FROST\x00A1" * 8]


def square(x, y):
    return max(abs(x), abs(y))


class LargePlan(Plan):
    """A plan for the cells of a grid at which `ground` is least. A share `grey` of its far links is poor."""

    def __init__(self, seed, motes, hours, ground=square, grey=0.3):
        self.dice = random.Random(seed)
        self.claimed = set()
        cells = [(x, y) for x in range(-40, 41) for y in range(-40, 41)]
        cells = sorted(cells, key=lambda cell: ground(*cell))[:motes]
        places = [tuple(SPACING_M * (c + 40 + self.dice.uniform(-0.3, 0.3)) for c in cell) for cell in cells]
        self.dice.shuffle(places)
        super().__init__(seed, math.ceil(4 * motes / 15), hours, places, {})
        for one, other, span in spans(places):
            if span < 1.95:
                is_poor = span > 1.4 and self.dice.random() < grey
                self.links[one, other] = round(self.dice.uniform(*((0.03, 0.6) if is_poor else (0.75, 1))), 3)

    def patch(self, x, y, count):
        return self.nearest((SPACING_M * (x + 40), SPACING_M * (y + 40)), self.motes)[:count]

    def claim(self, motes):
        self.claimed.update(motes)
        return motes

    def some(self, count):
        """Motes that nothing has claimed yet."""
        return self.claim(self.dice.sample([m for m in self.motes if m not in self.claimed], count))

    def traffic(self):
        """k readings an hour to motes that are not destroyed. Every fourth hour crowds them on a few."""
        for hour in range(math.ceil(self.hours)):
            destroyed = [f["motes"] for f in self.faults if f["kind"] == "destroy" and f["at"] < hour + 1]
            pool = sorted(set(self.motes).difference(*destroyed))
            if hour % 4 == 2:
                pool = self.dice.sample(pool, self.hourly // 5)
            for slot in self.dice.sample(range(1, 1000), self.hourly):
                is_odd = self.dice.random() < 0.05
                payload = self.dice.choice(ODD_PAYLOADS) if is_odd else self.dice.randbytes(64)
                yield round(hour + slot / 1000, 3), self.dice.choice(pool), payload.hex()

    def write(self, folder):
        self.offers = sorted(offer for offer in self.traffic() if offer[0] < self.hours - 0.05)
        self.places = [(round(x, 1), round(y, 1)) for x, y in self.places]
        self.faults = [f | {"motes": sorted(f["motes"])} for f in sorted(self.faults, key=lambda f: f["at"])]
        return super().write(folder)


def landslide():
    """40% die at once, a contiguous quarter among them; then a roll call and more trouble."""
    plan = LargePlan(101, 360, 11.2)
    quarter = plan.claim(plan.patch(-6, 5, 90))
    plan.fault(3.4, "destroy", quarter + plan.some(54))
    plan.weak = plan.some(2)
    for at in (0.9, 1.2, 1.9, 2.2, 2.9, 6.1, 7.2, 8.3):
        plan.fault(at, "crash", plan.some(5), until=round(at + 0.25, 2))
        plan.fault(at, "freeze", plan.some(3), until=round(at + 0.2, 2))
    plan.fault(4.2, "crash", plan.some(20), until=4.3)
    plan.look(1.6, 2.6, 3.38, 3.42, 6.5, 8.7)
    plan.roll_call(4.9, 11.1)
    return plan


def silence():
    """A long tongue is cut in two, heals, and then has 55 of a quorum of 92 silent for hours."""
    plan = LargePlan(202, 300, 11.2, lambda x, y: max(abs(x) / 3.5, abs(y)), grey=0.5)
    plan.fault(1.6, "partition", plan.patch(-40, 0, 130), until=2.8)
    plan.fault(3.2, "partition", plan.claim(plan.patch(18, 0, 25)), until=8.6)
    plan.fault(3.2, "freeze", plan.some(12), until=8.4)
    plan.fault(3.2, "crash", plan.some(12), until=8.8)
    for at in range(12):
        start = round(3.3 + at * 0.45, 2)
        plan.fault(start, "crash" if at % 2 else "freeze", plan.some(6), until=round(start + 0.4, 2))
    plan.fault(0.5, "echo", plan.patch(0, 0, 60), until=9, chance=0.2, delay=2)
    plan.fault(4, "loss", plan.patch(-8, 0, 60), until=7, loss=0.15)
    plan.look(1.55, 2.7, 4.4, 5.6, 6.9, 8.3, 8.85)
    plan.roll_call(11.1)
    return plan


def amnesia():
    """Wipes, rollbacks, damage and wrong clocks on a ring, across roll calls."""
    plan = LargePlan(303, 420, 11.2, lambda x, y: abs(math.hypot(x, y) - 9.5))
    plan.fault(4.4, "rollback", plan.claim(plan.patch(9, 0, 30)), until=4.7, to=1.9)
    plan.fault(3.1, "wipe", plan.claim(plan.patch(-9, 0, 15)), until=3.9)
    plan.fault(3.2, "skew", plan.claim(plan.patch(0, 9, 12)), hours=100)
    plan.fault(2.4, "wipe", plan.some(4), until=2.5)
    plan.fault(3.3, "rollback", plan.some(4), until=3.8, to=1.2)
    plan.fault(3.3, "freeze", plan.some(4), until=4.2)
    plan.fault(3.3, "destroy", plan.some(10))
    for at, hours in [(1.3, -30), (2.2, 0.7), (2.8, 9000), (4.1, -2), (5.2, 49)]:
        skewed = plan.some(4)
        plan.fault(at, "skew", skewed, hours=hours)
        plan.fault(round(at + 0.4, 1), "crash", skewed[:2], until=round(at + 0.5, 1))
    plan.fault(2.9, "corrupt", plan.some(6), bits=3)
    plan.fault(5.4, "corrupt", plan.some(6), bits=400)
    plan.fault(7.4, "wipe", plan.some(4), until=7.5)
    plan.fault(7.4, "rollback", plan.some(4), until=7.5, to=5)
    plan.fault(2, "echo", plan.patch(0, -9, 80), until=8, chance=0.1, delay=3)
    plan.look(2.55, 3.95, 4.73, 5.7, 7.53, 9)
    plan.roll_call(3.5, 6.5, 11.1)
    return plan


def window():
    """Longer than the window: old pending readings, stale motes becoming current, and a late landslide."""
    plan = LargePlan(404, 300, 58.2, lambda x, y: math.hypot(x / 1.5, y))
    quarter = plan.claim(plan.patch(9, 3, 75))
    plan.fault(0.5, "partition", plan.claim(plan.patch(-12, 0, 8)), until=54)
    plan.fault(57.3, "destroy", quarter + plan.some(45))
    plan.fault(3.2, "wipe", plan.some(3), until=3.6)
    plan.fault(3.2, "rollback", plan.some(3), until=3.6, to=1.5)
    plan.fault(2.2, "skew", plan.some(3), hours=60)
    plan.fault(2.2, "skew", plan.some(3), hours=-60)
    plan.fault(2.5, "freeze", plan.some(2), until=53)
    plan.fault(2.5, "crash", plan.some(2), until=53)
    for at in range(5, 55, 4):
        plan.fault(at + 0.1, "crash", plan.some(3), until=at + 0.9)
    plan.fault(50.2, "rollback", plan.some(3), until=50.4, to=1.5)
    plan.look(7, 49.5, 57.2, 57.31)
    plan.roll_call(58.1)
    return plan


def churn(count, turns, hours):
    """Never more than `count` are down, but they are others every 6 minutes."""
    plan = LargePlan(5, 300, hours)
    for turn in range(turns):
        at = round(0.2 + turn * 0.1, 2)
        motes = plan.dice.sample(plan.motes, count)
        plan.fault(at, "crash" if turn % 2 else "freeze", motes, until=round(at + 0.09, 2))
    plan.roll_call(round(hours - 0.1, 1))
    return plan


def heavy_churn():
    """14 down at a time, just under a sixth of a quorum."""
    plan = churn(14, 130, 14)
    plan.look(3, 6, 9)
    return plan


def light_churn():
    return churn(5, 75, 8)


def ribbon():
    """No fault at all, on ground 4 motes wide whose links deliver 0.6 at best."""
    plan = LargePlan(8, 300, 10, lambda x, y: max(abs(x) / 13, abs(y)))
    plan.links = {ends: min(delivery, 0.6) for ends, delivery in plan.links.items()}
    plan.look(3, 6)
    plan.roll_call(9.9)
    return plan


def fog():
    """No fault at all, and every link only just good enough to count."""
    plan = LargePlan(7, 300, 10)
    plan.links = dict.fromkeys(plan.links, 0.52)
    plan.look(3, 6)
    plan.roll_call(9.9)
    return plan


def blackout():
    """Every mote loses power at once."""
    plan = LargePlan(3, 300, 9)
    plan.fault(2.4, "crash", plan.motes, until=3.6)
    plan.look(3.7, 5.5)
    plan.roll_call(8.9)
    return plan
