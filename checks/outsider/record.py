"""What was sent, what came back and what was done to the motes. The judges see nothing else."""

import json
import math
import tomllib
from dataclasses import dataclass, field

from program import read_table

WINDOW_HOURS = 48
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
    missed: set = field(default_factory=set)  # answered the recorder, but not the drone's roll call
    rows: dict = field(default_factory=dict)  # batch -> mote -> coefficient vectors
    batches: dict = field(default_factory=dict)  # sealed batch -> sources of the owed readings in it
    decodes: list = field(default_factory=list)  # the first is of every answer


@dataclass
class Archive:
    """The drone's archive as one `fly` left it."""

    label: str
    exit: int | None  # None if it was interrupted
    integrity: str
    readings: dict  # id -> (mote, payload, state)
    verdicts: list  # (the flight's time, hour, verdict)
    outcome: dict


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

    @property
    def quorum(self):
        return -(-115 * self.survey["readings_per_hour"] // 100)

    def owed(self, at):
        return [offer for offer in self.offers if offer.sealed_at <= at <= offer.at + WINDOW_HOURS]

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
    return Fault(
        float(row["at"]), until, row["kind"], int(row["mote"]), row["fault"], float(row["loss"] or 0)
    )


def read_flight(run, row):
    answers = read_table(run / "flights" / row["flight"] / "answers.csv")
    states = {int(answer["mote"]): answer["state"] for answer in answers}
    return Flight(int(row["flight"]), float(row["at"]), row["roll_call"] == "1", states)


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
