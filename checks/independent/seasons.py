"""The field seasons: basins, links, readings and faults, all drawn from fixed seeds."""

import json
import math
import random
from collections.abc import Callable
from pathlib import Path

SPACING = 50
ODD_PAYLOADS = [bytes(64), b"\xff" * 64, bytes(63) + b"\x01", b"FROST\x00A1" * 8]


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {item}" for key, item in value.items()) + " }"
    return json.dumps(value)


class ResolvedScenario:
    """A scenario under construction, at the brief's load of k = 4n/15."""

    def __init__(self, seed: int, motes: int, hours: float, ground: Callable, grey: float):
        self.seed, self.hours, self.k = seed, hours, math.ceil(4 * motes / 15)
        self.random = random.Random(seed)
        cells = [(x, y) for x in range(-40, 41) for y in range(-40, 41)]
        self.places = [
            (SPACING * (x + 40 + self.jitter()), SPACING * (y + 40 + self.jitter()))
            for x, y in sorted(cells, key=lambda cell: ground(*cell))[:motes]
        ]
        self.random.shuffle(self.places)
        self.links = self.draw_links(grey)
        self.faults: list[dict] = []
        self.flights: list[dict] = []
        self.used: set[int] = set()
        self.weak: list[int] = []

    def jitter(self) -> float:
        return self.random.uniform(-0.3, 0.3)

    def draw_links(self, grey: float) -> list[tuple[int, int, float]]:
        """Near links are good; a share of the far ones are poor, each direction by itself."""
        links = []
        for a, here in enumerate(self.places):
            for b, there in enumerate(self.places):
                reach = math.dist(here, there) / SPACING
                if a != b and reach < 1.95:
                    poor = reach > 1.4 and self.random.random() < grey
                    low, high = (0.03, 0.6) if poor else (0.75, 1)
                    links.append((a, b, round(self.random.uniform(low, high), 3)))
        return links

    def patch(self, x: float, y: float, count: int) -> list[int]:
        centre = (SPACING * (x + 40), SPACING * (y + 40))
        order = sorted(range(len(self.places)), key=lambda m: math.dist(self.places[m], centre))
        return order[:count]

    def claim(self, motes: list[int]) -> list[int]:
        self.used.update(motes)
        return motes

    def some(self, count: int) -> list[int]:
        """Motes that nothing has claimed yet."""
        free = [m for m in range(len(self.places)) if m not in self.used]
        return self.claim(self.random.sample(free, count))

    def fault(self, at: float, kind: str, motes: list[int], **more: float) -> None:
        self.faults.append({"at": at, "kind": kind, "motes": sorted(motes), **more})

    def look(self, *times: float) -> None:
        """Flights that reach everyone but are no roll call."""
        self.flights += [{"at": at, "disc": {"x": 0, "y": 0, "fraction": 1.0}} for at in times]

    def roll_call(self, *times: float) -> None:
        self.flights += [{"at": at} for at in times]

    def readings(self) -> list[tuple[float, int, str]]:
        """k an hour to motes not destroyed; every fourth hour crowds them on a few."""
        rows = []
        for hour in range(math.ceil(self.hours)):
            gone = {
                mote
                for fault in self.faults
                if fault["kind"] == "destroy" and fault["at"] < hour + 1
                for mote in fault["motes"]
            }
            pool = [m for m in range(len(self.places)) if m not in gone]
            if hour % 4 == 2:
                pool = self.random.sample(pool, self.k // 5)
            for slot in self.random.sample(range(1, 1000), self.k):
                odd = self.random.random() < 0.05
                payload = self.random.choice(ODD_PAYLOADS) if odd else self.random.randbytes(64)
                rows.append((round(hour + slot / 1000, 3), self.random.choice(pool), payload.hex()))
        return sorted(row for row in rows if row[0] < self.hours - 0.05)

    def write(self, name: str, folder: Path) -> Path:
        folder.mkdir(parents=True)
        motes = [
            (m, round(x, 1), round(y, 1), 1.5 if m in self.weak else 20000)
            for m, (x, y) in enumerate(self.places)
        ]
        for file, header, rows in [
            ("motes.csv", "id,x,y,battery_j", motes),
            ("links.csv", "src,dst,delivery", self.links),
            ("readings.csv", "at,mote,payload", self.readings()),
        ]:
            lines = [header, *(",".join(map(str, row)) for row in rows)]
            (folder / file).write_text("\n".join(lines) + "\n")
        lines = [f'name = "{name}"', f"seed = {self.seed}", f"hours = {self.hours}"]
        lines += [f"readings_per_hour = {self.k}", '[basin]\nlayout = "motes.csv"']
        lines += ['[radio]\nlinks = "links.csv"', '[traffic]\nreadings = "readings.csv"']
        for table, entries in [("fault", self.faults), ("flight", self.flights)]:
            for entry in sorted(entries, key=lambda entry: entry["at"]):
                lines += [f"[[{table}]]", *(f"{key} = {toml(v)}" for key, v in entry.items())]
        (folder / "scenario.toml").write_text("\n".join(lines) + "\n")
        return folder / "scenario.toml"


def square(x: int, y: int) -> int:
    return max(abs(x), abs(y))


def landslide() -> ResolvedScenario:
    """40% die at once, a contiguous quarter among them; then a roll call and more trouble."""
    s = ResolvedScenario(101, 360, 11.2, square, grey=0.3)
    quarter = s.claim(s.patch(-6, 5, 90))
    s.fault(3.4, "destroy", quarter + s.some(54))
    s.weak = s.some(2)
    for at in (0.9, 1.2, 1.9, 2.2, 2.9, 6.1, 7.2, 8.3):
        s.fault(at, "crash", s.some(5), until=round(at + 0.25, 2))
        s.fault(at, "freeze", s.some(3), until=round(at + 0.2, 2))
    s.fault(4.2, "crash", s.some(20), until=4.3)
    s.look(1.6, 2.6, 3.38, 3.42, 6.5, 8.7)
    s.roll_call(4.9, 11.1)
    return s


def silence() -> ResolvedScenario:
    """A long tongue is cut in two, heals, and then has 55 of a quorum of 92 silent for hours."""
    s = ResolvedScenario(202, 300, 11.2, lambda x, y: max(abs(x) / 3.5, abs(y)), grey=0.5)
    s.fault(1.6, "partition", s.patch(-40, 0, 130), until=2.8)
    s.fault(3.2, "partition", s.claim(s.patch(18, 0, 25)), until=8.6)
    s.fault(3.2, "freeze", s.some(12), until=8.4)
    s.fault(3.2, "crash", s.some(12), until=8.8)
    for at in range(12):
        start = round(3.3 + at * 0.45, 2)
        s.fault(start, "crash" if at % 2 else "freeze", s.some(6), until=round(start + 0.4, 2))
    s.fault(0.5, "echo", s.patch(0, 0, 60), until=9, chance=0.2, delay=2)
    s.fault(4, "loss", s.patch(-8, 0, 60), until=7, loss=0.15)
    s.look(1.55, 2.7, 4.4, 5.6, 6.9, 8.3, 8.85)
    s.roll_call(11.1)
    return s


def amnesia() -> ResolvedScenario:
    """Wipes, rollbacks, damage and wrong clocks on a ring, across roll calls."""
    s = ResolvedScenario(303, 420, 11.2, lambda x, y: abs(math.hypot(x, y) - 9.5), grey=0.3)
    s.fault(4.4, "rollback", s.claim(s.patch(9, 0, 30)), until=4.7, to=1.9)
    s.fault(3.1, "wipe", s.claim(s.patch(-9, 0, 15)), until=3.9)
    s.fault(3.2, "skew", s.claim(s.patch(0, 9, 12)), hours=100)
    s.fault(2.4, "wipe", s.some(4), until=2.5)
    s.fault(3.3, "rollback", s.some(4), until=3.8, to=1.2)
    s.fault(3.3, "freeze", s.some(4), until=4.2)
    s.fault(3.3, "destroy", s.some(10))
    for at, hours in [(1.3, -30), (2.2, 0.7), (2.8, 9000), (4.1, -2), (5.2, 49)]:
        skewed = s.some(4)
        s.fault(at, "skew", skewed, hours=hours)
        s.fault(round(at + 0.4, 1), "crash", skewed[:2], until=round(at + 0.5, 1))
    s.fault(2.9, "corrupt", s.some(6), bits=3)
    s.fault(5.4, "corrupt", s.some(6), bits=400)
    s.fault(7.4, "wipe", s.some(4), until=7.5)
    s.fault(7.4, "rollback", s.some(4), until=7.5, to=5)
    s.fault(2, "echo", s.patch(0, -9, 80), until=8, chance=0.1, delay=3)
    s.look(2.55, 3.95, 4.73, 5.7, 7.53, 9)
    s.roll_call(3.5, 6.5, 11.1)
    return s


def window() -> ResolvedScenario:
    """Longer than the window: expiry, stale motes becoming current, and a late landslide."""
    s = ResolvedScenario(404, 300, 58.2, lambda x, y: math.hypot(x / 1.5, y), grey=0.3)
    quarter = s.claim(s.patch(9, 3, 75))
    s.fault(0.5, "partition", s.claim(s.patch(-12, 0, 8)), until=54)
    s.fault(57.3, "destroy", quarter + s.some(45))
    s.fault(3.2, "wipe", s.some(3), until=3.6)
    s.fault(3.2, "rollback", s.some(3), until=3.6, to=1.5)
    s.fault(2.2, "skew", s.some(3), hours=60)
    s.fault(2.2, "skew", s.some(3), hours=-60)
    s.fault(2.5, "freeze", s.some(2), until=53)
    s.fault(2.5, "crash", s.some(2), until=53)
    for at in range(5, 55, 4):
        s.fault(at + 0.1, "crash", s.some(3), until=at + 0.9)
    s.fault(50.2, "rollback", s.some(3), until=50.4, to=1.5)
    s.look(7, 49.5, 57.2, 57.31)
    s.roll_call(58.1)
    return s


def churn(count: int, turns: int, hours: int) -> ResolvedScenario:
    """Never more than `count` are down, but they are others every 6 minutes."""
    s = ResolvedScenario(5, 300, hours, square, grey=0.3)
    for turn in range(turns):
        at, motes = round(0.2 + turn * 0.1, 2), s.random.sample(range(300), count)
        s.fault(at, "crash" if turn % 2 else "freeze", motes, until=round(at + 0.09, 2))
    s.roll_call(round(hours - 0.1, 1))
    return s


def heavy_churn() -> ResolvedScenario:
    """14 down at a time, just under a sixth of a quorum."""
    s = churn(14, 130, 14)
    s.look(3, 6, 9)
    return s


def light_churn() -> ResolvedScenario:
    return churn(5, 75, 8)


def ribbon() -> ResolvedScenario:
    """No fault at all, on ground 4 motes wide whose links deliver 0.6 at best."""
    s = ResolvedScenario(8, 300, 10, lambda x, y: max(abs(x) / 13, abs(y)), grey=0.3)
    s.links = [(a, b, min(delivery, 0.6)) for a, b, delivery in s.links]
    s.look(3, 6)
    s.roll_call(9.9)
    return s


def fog() -> ResolvedScenario:
    """No fault at all, and every link only just good enough to count."""
    s = ResolvedScenario(7, 300, 10, square, grey=0.3)
    s.links = [(a, b, 0.52) for a, b, _ in s.links]
    s.look(3, 6)
    s.roll_call(9.9)
    return s


def blackout() -> ResolvedScenario:
    """Every mote loses power at once."""
    s = ResolvedScenario(3, 300, 9, square, grey=0.3)
    s.fault(2.4, "crash", list(range(300)), until=3.6)
    s.look(3.7, 5.5)
    s.roll_call(8.9)
    return s


# Real processes take at least 8 s an hour, so not every season uses them. The two hardest use both.
SEASONS = {
    "landslide": ("run", landslide),
    "silence": ("run", silence),
    "amnesia": ("run", amnesia),
    "heavy-churn-processes": ("run", heavy_churn),
    "ribbon-processes": ("run", ribbon),
    "window": ("sim", window),
    "heavy-churn": ("sim", heavy_churn),
    "light-churn": ("sim", light_churn),
    "ribbon": ("sim", ribbon),
    "fog": ("sim", fog),
    "blackout": ("sim", blackout),
}
