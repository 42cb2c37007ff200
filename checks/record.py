"""What was sent, what came back and what was done to the motes. The rules see nothing else."""

import json
import math
import tomllib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from checks.program import read_table

MINUTE = 1 / 60
NEVER = math.inf
ROUNDING = 2e-5  # of an hour in an export
SETTLED = 4  # hours from the start of an hour to the first take-off whose `complete` lasts
SPOILS_FLASH = {"wipe", "rollback", "corrupt"}
HOLDS_DOWN = {"destroy", "drained", "crash", "freeze", "wipe", "rollback"}


@dataclass
class Offer:
    """One reading that was offered to a mote, and what became of it."""

    at: float
    mote: int
    payload: str
    outcome: str
    reading: str = ""
    sealed_at: float = NEVER
    expired_at: float = NEVER


@dataclass
class Fault:
    """One fault, as it hit one mote."""

    at: float
    until: float
    kind: str
    group: str = ""  # the same for all the motes that it hit
    loss: float = 0
    hours: float = 0  # of a skew
    to: float = 0  # the hour whose flash a rollback brings back


@dataclass
class Flight:
    """The answers that one flight got, and what `inspect` and `decode` make of them."""

    number: int
    at: float
    roll_call: bool
    retire: set
    cut_short: bool
    states: dict  # mote -> "current" or "behind"
    files: dict  # mote -> its answer
    missed: set = field(default_factory=set)  # answered the recorder, but not the drone's roll call
    rows: dict = field(default_factory=dict)  # batch -> mote -> coefficient vectors
    sealed: set = field(default_factory=set)  # batches, from before the window too
    decodes: dict = field(default_factory=dict)  # by label; "all" is of every answer

    def __str__(self):
        return f"flight {self.number} at {self.at:.2f}"

    @property
    def current(self):
        return {mote for mote, state in self.states.items() if state == "current"}


@dataclass
class Record:
    """One season, and what follows from its faults and its roll calls alone. Times are survey hours."""

    run: Path
    plan: object
    survey: dict
    summary: dict
    offers: list
    faults: defaultdict  # mote -> its faults
    flights: list
    radio: list
    archives: list = field(default_factory=list)
    troubles: list = field(default_factory=list)  # what the clients saw go wrong on the spot

    def hit(self, mote, kinds, since=0, until=NEVER):
        return [f for f in self.faults[mote] if f.kind in kinds and f.at <= until and f.until >= since]

    def struck(self, kinds, since=0, until=NEVER):
        return {mote for mote in self.plan.motes if self.hit(mote, kinds, since, until)}

    def kept_flash(self, offer, until):
        """Whether the source still has what it wrote when it took the reading."""
        return all(f.to > offer.at + MINUTE for f in self.hit(offer.mote, SPOILS_FLASH, offer.at, until))

    def sealed(self, at):
        return [offer for offer in self.offers if offer.sealed_at <= at]

    def sealed_in(self, hours, at):
        return [offer for offer in self.sealed(at) if math.floor(offer.at) in hours]

    def owed(self, at):
        return [offer for offer in self.sealed(at) if at <= offer.at + self.plan.window]

    def never_accepted(self, values):
        """Those of the (id, mote, payload) that no mote accepted. An offer with no reply has no id."""
        taken = {(o.reading, o.mote, o.payload) for o in self.offers if o.outcome != "refused"}
        return [value for value in values if value not in taken and ("", *value[1:]) not in taken]

    def window_hours(self, at):
        return set(range(max(0, math.floor(at - self.plan.window)), math.floor(at) + 1))

    def batches(self, flight):
        """The offers that are owed at this flight, by the batch that the decode of all answers names."""
        named = {row["reading"]: row["batch"] for row in flight.decodes["all"].rows}
        batches = defaultdict(list)
        for offer in self.owed(flight.at):
            batches[named.get(offer.reading)].append(offer)
        return {batch: offers for batch, offers in batches.items() if batch in flight.rows}

    def serving(self, at):
        return set(self.plan.motes).difference(*(flight.retire for flight in self.flights if flight.at <= at))

    def rosters(self, until=NEVER):
        """(since, members) of the deployment and of each roll call that stood."""
        rosters = [(0, set(self.plan.motes))]
        for flight in (flight for flight in self.flights if flight.roll_call and flight.at <= until):
            counted = rosters[-1][1] & self.serving(flight.at)
            heard = set(flight.states) - flight.missed
            if (2 * len(heard & counted) > len(counted) or not counted) and len(heard) >= self.plan.quorum:
                rosters.append((flight.at, heard))
        return rosters

    def written_off(self, since, until):
        """Those that were off the standing roster at some time between the two."""
        rosters = self.rosters(until)
        ends = [at for at, _ in rosters[1:]] + [NEVER]
        standing = [members for (_, members), end in zip(rosters, ends, strict=True) if end >= since]
        return set(self.plan.motes) - set.intersection(*standing)

    def absent(self, flight):
        return (set(self.plan.motes) - set(flight.states)) | flight.missed

    def counting(self, flight):
        """Every mote that answered, less those that are behind for one of the permitted reasons."""
        excused = self.struck(SPOILS_FLASH | {"skew"}, until=flight.at) | self.written_off(0, flight.at)
        return flight.current | (set(flight.states) - excused)


def _read_offer(row):
    times = float(row["sealed_at"] or NEVER), float(row["expired_at"] or NEVER)
    return Offer(float(row["at"]), int(row["mote"]), row["payload"], row["outcome"], row["reading"], *times)


def _read_faults(rows):
    faults = defaultdict(list)
    for row in rows:
        until = row["at"] if row["kind"] in ("corrupt", "skew") else row["until"] or NEVER
        keys = {key: float(row[key] or 0) for key in ("loss", "hours", "to")}
        fault = Fault(float(row["at"]), float(until), row["kind"], row["fault"], **keys)
        faults[int(row["mote"])].append(fault)
    return faults


def _read_flight(run, row):
    folder = run / "flights" / row["flight"]
    states = {int(answer["mote"]): answer["state"] for answer in read_table(folder / "answers.csv")}
    files = {mote: folder / f"{mote}.bin" for mote in states}
    orders = row["roll_call"] == "1", set(map(int, row["retire"].split())), row["cut_short"] == "1"
    return Flight(int(row["flight"]), float(row["at"]), *orders, states, files)


def read_run(run, plan):
    return Record(
        run,
        plan,
        survey=tomllib.loads((run / "survey.toml").read_text()),
        summary=json.loads((run / "run.json").read_text()),
        offers=[_read_offer(row) for row in read_table(run / "ledger.csv")],
        faults=_read_faults(read_table(run / "faults.csv")),
        flights=[_read_flight(run, row) for row in read_table(run / "flights.csv")],
        radio=read_table(run / "radio.csv"),
    )
