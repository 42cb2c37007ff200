"""What one season left behind, and what follows from its faults alone."""

import csv
import math
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

NEVER = math.inf
MINUTE = 1 / 60
DOWN = {"destroy", "drained", "crash", "freeze", "wipe", "rollback"}
FLASH_LOST = {"wipe", "rollback", "corrupt"}


def table(path: Path) -> list[dict]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def time(text: str) -> float:
    return float(text) if text else NEVER


@dataclass
class Offer:
    at: float
    mote: int
    payload: str
    outcome: str
    reading: str
    sealed: float
    expired: float


@dataclass
class Fault:
    at: float
    until: float
    kind: str
    mote: int
    number: str
    to: float
    loss: float
    hours: float


@dataclass
class Flight:
    number: int
    at: float
    roll_call: bool
    states: dict[int, str]
    files: dict[int, Path]


class Record:
    def __init__(self, season: Path):
        given, self.run = season / "scenario", season / "run"
        self.name, self.survey = season.name, self.run / "survey.toml"
        self.scenario = tomllib.loads((given / "scenario.toml").read_text())
        self.hours = self.scenario["hours"]
        self.quorum = -(-115 * self.scenario["readings_per_hour"] // 100)
        self.places = {int(r["id"]): (float(r["x"]), float(r["y"])) for r in table(given / "motes.csv")}
        self.links = {
            (int(r["src"]), int(r["dst"])): float(r["delivery"]) for r in table(given / "links.csv")
        }
        self.sent = [(float(r["at"]), int(r["mote"]), r["payload"]) for r in table(given / "readings.csv")]
        self.offers = [self.offer(row) for row in table(self.run / "ledger.csv")]
        self.faults = [self.fault(row) for row in table(self.run / "faults.csv")]
        self.flights = [self.flight(row) for row in table(self.run / "flights.csv")]
        self.radio = table(self.run / "radio.csv")
        self.faults_of = defaultdict(list)
        for fault in self.faults:
            self.faults_of[fault.mote].append(fault)
        self.rosters = [(0.0, set(self.places))]
        for flight in self.flights:
            roster = self.rosters[-1][1]
            present = len(roster & set(flight.states))
            if flight.roll_call and 2 * present > len(roster) and len(flight.states) >= self.quorum:
                self.rosters.append((flight.at, set(flight.states)))

    @staticmethod
    def offer(row: dict) -> Offer:
        fate = row["outcome"], row["reading"], time(row["sealed_at"]), time(row["expired_at"])
        return Offer(float(row["at"]), int(row["mote"]), row["payload"], *fate)

    @staticmethod
    def fault(row: dict) -> Fault:
        at, kind = float(row["at"]), row["kind"]
        until = at if kind in ("skew", "corrupt") else time(row["until"])
        more = float(row["to"] or 0), float(row["loss"] or 0), float(row["hours"] or 0)
        return Fault(at, until, kind, int(row["mote"]), row["fault"], *more)

    def flight(self, row: dict) -> Flight:
        folder = self.run / "flights" / row["flight"]
        states = {int(r["mote"]): r["state"] for r in table(folder / "answers.csv")}
        files = {mote: folder / f"{mote}.bin" for mote in states}
        return Flight(int(row["flight"]), float(row["at"]), row["roll_call"] == "1", states, files)

    def hit(self, mote: int, kinds: set[str], start: float, end: float) -> bool:
        return any(f.kind in kinds and f.at <= end and f.until >= start for f in self.faults_of[mote])

    def kept_flash(self, mote: int, start: float, end: float) -> bool:
        return not any(
            f.kind in FLASH_LOST and start <= f.at <= end and f.to <= start + MINUTE
            for f in self.faults_of[mote]
        )

    def own_error(self, mote: int, at: float) -> float:
        """Its clock's jumps since the drone last set it, or since hour 0 if that may have been undone."""
        since = max((f.at for f in self.flights if mote in f.states and f.at < at - MINUTE), default=0)
        if self.hit(mote, {"wipe", "rollback"}, since, at):
            since = 0
        return sum(abs(f.hours) for f in self.faults_of[mote] if since - MINUTE <= f.at <= at + MINUTE)

    def written_off(self, mote: int, at: float) -> bool:
        return any(since < at and mote not in roster for since, roster in self.rosters)

    def counting(self, flight: Flight) -> list[int]:
        """All who answered, but for those that are behind and have one of the promised excuses."""
        return [
            mote
            for mote, state in flight.states.items()
            if state == "current"
            or not (self.hit(mote, FLASH_LOST | {"skew"}, 0, flight.at) or self.written_off(mote, flight.at))
        ]

    def owed(self, flight: Flight) -> list[Offer]:
        return [o for o in self.offers if o.sealed <= flight.at and o.at >= flight.at - 48]

    def neighbours(self, at: float) -> dict[int, list[int]]:
        """Motes that are up, and their links that deliver at least half both ways."""
        active = [f for f in self.faults if f.at <= at < f.until]
        good = {mote: [] for mote in set(self.places) - {f.mote for f in active if f.kind in DOWN}}
        side, fog = defaultdict(set), defaultdict(set)
        for fault in active:
            if fault.kind == "partition":
                side[fault.mote].add(fault.number)
            if fault.kind == "loss":
                fog[fault.mote].add((fault.number, fault.loss))
        for (a, b), delivery in self.links.items():
            if a in good and b in good and side[a] == side[b]:
                clear = math.prod(1 - loss for _, loss in fog[a] | fog[b])
                if min(delivery, self.links.get((b, a), 0)) * clear >= 0.5:
                    good[a].append(b)
        return good

    def largest_part(self, at: float) -> set[int]:
        good, largest = self.neighbours(at), set()
        left = set(good)
        while left:
            part = [left.pop()]
            for mote in part:
                found = left.intersection(good[mote])
                left -= found
                part += found
            largest = max(largest, set(part), key=len)
        return largest

    def spells(self) -> list[tuple[float, float, set[int], int]]:
        """(start, end, largest part, number silent) for each stretch in which nothing changes."""
        times = {t for f in self.faults for t in (f.at, f.until)} | {t for t, _ in self.rosters}
        starts = sorted(t for t in times if t < self.hours)
        spells = []
        for start, end in zip(starts, [*starts[1:], self.hours], strict=True):
            part = self.largest_part(start)
            roster = [roster for since, roster in self.rosters if since <= start][-1]
            spells.append((start, end, part, len(roster - part)))
        return spells
