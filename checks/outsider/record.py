"""What was sent, what came back and what was done to the motes. The judges see nothing else."""

import json
import math
import tomllib
from dataclasses import dataclass, field

from program import read_table

MINUTE = 1 / 60
SPOILS_FLASH = {"wipe", "rollback", "corrupt"}
HOLDS_DOWN = {"destroy", "drained", "crash", "freeze", "wipe", "rollback"}


@dataclass
class Offer:
    at: float
    mote: int
    payload: str
    outcome: str
    reading: str = ""
    sealed_at: float = math.inf
    expired_at: float = math.inf


@dataclass
class Fault:
    at: float
    until: float
    kind: str
    mote: int
    group: str = ""
    loss: float = 0
    hours: float = 0  # of a skew


@dataclass
class Decode:
    label: str
    motes: set  # those of this flight whose true answers were among the files
    readings: list
    verdicts: dict
    exit: int


@dataclass
class Flight:
    number: int
    at: float
    roll_call: bool
    states: dict
    retire: set = field(default_factory=set)
    cut_short: bool = False
    missed: set = field(default_factory=set)  # answered the recorder, but not the drone's roll call
    rows: dict = field(default_factory=dict)  # batch -> mote -> coefficient vectors
    batches: dict = field(default_factory=dict)  # sealed batch -> the owed offers in it
    sealed: set = field(default_factory=set)  # batches, from before the window too
    decodes: list = field(default_factory=list)  # the first is of every answer


@dataclass
class Archive:
    """The export of the drone's archive, as one `fly` left it."""

    label: str
    exit: int | None  # None if it was interrupted
    outcome: dict
    integrity: str = "ok"
    at: float = -1  # of the last flight that it holds, landed or not
    readings: dict = field(default_factory=dict)  # id -> (mote, payload, state)
    verdicts: list = field(default_factory=list)  # (hour, verdict)
    says_gap: bool = False

    @property
    def complete(self):
        return {hour for hour, verdict in self.verdicts if verdict == "complete"}


@dataclass
class Record:
    survey: dict
    end: float
    lag_s: float
    places: dict
    links: dict
    offers: list
    faults: list
    flights: list
    radio: list
    archives: list = field(default_factory=list)
    troubles: list = field(default_factory=list)  # what the clients saw go wrong on the spot
    lone: list = field(default_factory=list)  # motes that lost their flash while their neighbours kept theirs
    untimed: str = ""  # why promise 7 does not apply
    rest: float = 0  # a mote is counted silent for this long after it was down; promise 7 allows an hour

    @property
    def quorum(self):
        return -(-115 * self.survey["readings_per_hour"] // 100)

    @property
    def window(self):
        return self.survey["window_hours"]

    def sealed(self, at):
        return [offer for offer in self.offers if offer.sealed_at <= at]

    def owed(self, at):
        return [offer for offer in self.sealed(at) if at <= offer.at + self.window]

    def retired(self, at):
        return {mote for flight in self.flights if flight.at <= at for mote in flight.retire}

    def rosters(self):
        """(since, members) of the deployment and of each roll call that stood."""
        rosters = [(0, set(self.places))]
        for flight in (flight for flight in self.flights if flight.roll_call):
            counted, heard = rosters[-1][1] - self.retired(flight.at), set(flight.states) - flight.missed
            if (2 * len(heard & counted) > len(counted) or not counted) and len(heard) >= self.quorum:
                rosters.append((flight.at, heard))
        return rosters

    def written_off(self, since, until):
        """Those that were off the standing roster at some time between the two."""
        rosters = [(at, members) for at, members in self.rosters() if at <= until]
        ends = [at for at, _ in rosters[1:]] + [math.inf]
        standing = [members for (_, members), end in zip(rosters, ends, strict=True) if end >= since]
        return set(self.places) - set.intersection(*standing)

    def hit(self, kinds, since=0, until=math.inf):
        return {f.mote for f in self.faults if f.kind in kinds and f.at <= until and f.until >= since}

    def current(self, flight):
        return {mote for mote, state in flight.states.items() if state == "current"}

    def absent(self, flight):
        return (set(self.places) - set(flight.states)) | flight.missed

    def counting(self, flight):
        """Every mote that answered, less those that are behind for one of the permitted reasons."""
        excused = self.hit(SPOILS_FLASH | {"skew"}, until=flight.at)
        for earlier in self.flights:
            if earlier.roll_call and earlier.number <= flight.number:
                excused |= self.absent(earlier) & (
                    set(self.places) if earlier is not flight else flight.missed
                )
        return self.current(flight) | (set(flight.states) - excused)

    def nearest(self, centre, motes):
        return sorted(motes, key=lambda mote: math.dist(self.places[mote], self.places[centre]))


def hours(text):
    return float(text) if text.strip() else math.inf


def read_offer(row):
    times = hours(row["sealed_at"]), hours(row["expired_at"])
    return Offer(float(row["at"]), int(row["mote"]), row["payload"], row["outcome"], row["reading"], *times)


def read_fault(row):
    until = hours(row["at"] if row["kind"] in ("corrupt", "skew") else row["until"])
    keys = float(row["loss"] or 0), float(row["hours"] or 0)
    return Fault(float(row["at"]), until, row["kind"], int(row["mote"]), row["fault"], *keys)


def read_flight(run, row):
    answers = read_table(run / "flights" / row["flight"] / "answers.csv")
    states = {int(answer["mote"]): answer["state"] for answer in answers}
    word = set(map(int, row["retire"].split())), row["cut_short"] == "1"
    return Flight(int(row["flight"]), float(row["at"]), row["roll_call"] == "1", states, *word)


def read_run(run):
    summary = json.loads((run / "run.json").read_text())
    return Record(
        survey=tomllib.loads((run / "survey.toml").read_text()),
        end=summary["hours"],
        lag_s=summary["lag_s"],
        places={int(r["id"]): (float(r["x"]), float(r["y"])) for r in read_table(run / "motes.csv")},
        links={(int(r["src"]), int(r["dst"])): float(r["delivery"]) for r in read_table(run / "links.csv")},
        offers=[read_offer(row) for row in read_table(run / "ledger.csv")],
        faults=[read_fault(row) for row in read_table(run / "faults.csv")],
        flights=[read_flight(run, row) for row in read_table(run / "flights.csv")],
        radio=read_table(run / "radio.csv"),
    )
