"""The writer of a run's folder (docs/scenarios.md): all that was seen of a run from outside the motes.

Runners speak survey seconds; the files speak survey hours. Rows are on disk when a call returns, and
run.json comes last, so a folder without it is a run that did not finish.
"""

import csv
import json
from collections.abc import Iterable, Sequence
from math import isfinite
from pathlib import Path

import msgspec

from frostline.drone.concurrent import MeshLink
from frostline.drone.dump import Drone, MoteDump
from frostline.drone.rosters import Rosters
from frostline.errors import UserError, writing
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.survey_file import write_survey
from frostline.testbed.ledger import Entry
from frostline.testbed.meter import KindRow, RadioRow
from frostline.testbed.scenario.resolved import Fault, FlightPlan, ResolvedScenario
from frostline.testbed.scenario.schema import KEYS_OF_KIND

LEDGER_HEADER = ("at", "mote", "payload", "outcome", "reading", "sealed_at", "expired_at")
ROSTERS = "rosters.json"  # in a flight's folder
_ANSWERS_HEADER = ("mote", "bytes", "state", "horizon", "in_round_s")
_FAULT_DETAILS = ("to", "bits", "loss", "chance", "delay", "hours", "minutes", "seed")
_HEADERS = {
    "motes.csv": ("id", "x", "y", "battery_j"),
    "links.csv": ("src", "dst", "delivery"),
    "faults.csv": ("at", "until", "kind", "mote", "fault", *_FAULT_DETAILS),
    "ledger.csv": LEDGER_HEADER,
    "radio.csv": RadioRow._fields,
    "kinds.csv": KindRow._fields,
    "flights.csv": ("flight", "at", "roll_call", "retire", "cut_short", "briefs"),
}


class RunFolder:
    def __init__(self, path: Path, season: ResolvedScenario, survey: Survey) -> None:
        """Claim the folder and write what is known before the start."""
        self.path = path
        self._season, self._survey = season, survey
        for name in (*_HEADERS, "survey.toml", "run.json", "flights"):
            if (path / name).exists():
                raise UserError(f"{path} already holds a run ({name} is there); choose another --out")
        with writing(path):
            path.mkdir(parents=True, exist_ok=True)
        for name, header in _HEADERS.items():
            self._add_rows(name, [header], mode="x")
        with writing(path / "survey.toml"):
            write_survey(path / "survey.toml", survey)
        basin = season.basin
        self._add_rows(
            "motes.csv",
            ((mote, *position, basin.batteries_j[mote]) for mote, position in enumerate(basin.positions_m)),
        )
        self._add_rows(
            "links.csv", ((sender, *link) for sender, links in enumerate(basin.links) for link in links)
        )

    def add_fault(self, fault: Fault) -> None:
        details = {
            "to": _hours(fault.to_s),
            "bits": fault.bits,
            "loss": fault.loss,
            "chance": fault.chance,
            "delay": _hours(fault.delay_s),
            "hours": _hours(fault.skew_s),
            "minutes": fault.spell_s / 60,
            "seed": fault.seed,
        }
        keys = KEYS_OF_KIND[fault.kind] + ("seed",) * (fault.kind == "fade")
        cells = [details[key] if key in keys else "" for key in _FAULT_DETAILS]
        at, until = _hours(fault.at_s), _hours(fault.until_s)
        self._add_rows(
            "faults.csv", ((at, until, fault.kind, mote, fault.number, *cells) for mote in fault.motes)
        )

    def add_drained(self, mote: int, at_s: float) -> None:
        self._add_rows("faults.csv", [(_hours(at_s), "", "drained", mote, "", *[""] * len(_FAULT_DETAILS))])

    def add_radio(self, rows: Iterable[RadioRow]) -> None:
        self._add_rows("radio.csv", rows)

    def add_kinds(self, rows: Iterable[KindRow]) -> None:
        self._add_rows("kinds.csv", rows)

    def add_table(self, name: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
        """A file that only some runners write."""
        self._add_rows(name, [header, *rows], mode="w")

    def fly(self, flight: FlightPlan, drone: Drone, link: MeshLink) -> None:
        """Make a flight of a season, with the clock held, and add it."""
        drone.rosters.retire(self._survey, flight.retire, link.now_s())
        self.add_flight(flight, drone.rosters, drone.fly(flight.motes, link, flight.roll_call, flight.briefs))

    def add_flight(self, flight: FlightPlan, rosters: Rosters, pulled: Iterable[MoteDump]) -> None:
        """Exhaust `pulled`. `rosters` are as the drone had them at take-off, and are written first."""
        folder = self.path / "flights" / str(flight.number)
        with writing(folder):
            folder.mkdir(parents=True)
            (folder / ROSTERS).write_bytes(msgspec.json.encode(rosters))
        answers = []
        for mote, file, current, horizon_s, in_round_s in pulled:
            with writing(folder / f"{mote}.bin"):
                (folder / f"{mote}.bin").write_bytes(file)
            horizon = _hours(horizon_s) if isfinite(horizon_s) else ""
            answers.append((mote, len(file), "current" if current else "behind", horizon, in_round_s))
        self._add_rows(f"flights/{flight.number}/answers.csv", [_ANSWERS_HEADER, *sorted(answers)])
        when = flight.number, _hours(flight.at_s), int(flight.roll_call)
        outcome = _ids(flight.retire), int(flight.briefs is not None), _ids(flight.briefs or ())
        self._add_rows("flights.csv", [(*when, *outcome)])

    def write_ledger(self, ledger: Iterable[Entry]) -> None:
        self._add_rows("sorted-ledger.csv", [LEDGER_HEADER, *map(ledger_row, ledger)], mode="w")
        (self.path / "sorted-ledger.csv").replace(self.path / "ledger.csv")

    def finish(
        self, ledger: Iterable[Entry], end_s: float, runner: str, lag_s: float = 0.0, **more: object
    ) -> None:
        """`lag_s` is the furthest that the runner fell behind, in survey seconds. `more` goes in run.json."""
        self.write_ledger(ledger)
        facts = {
            "name": self._season.name,
            "seed": self._season.seed,
            "protocol": self._survey.protocol,
            "runner": runner,
            "hours": _hours(end_s),
            "lag_s": lag_s,
        }
        with writing(self.path / "run.json"):
            (self.path / "run.json").write_text(json.dumps(facts | more, indent=2) + "\n")

    def _add_rows(self, name: str, rows: Iterable[Sequence[object]], mode: str = "a") -> None:
        with writing(self.path / name), (self.path / name).open(mode, newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(rows)


def ledger_row(entry: Entry) -> tuple[object, ...]:
    (at_s, mote, payload), outcome, reading, sealed_at_s, expired_at_s = entry
    return _hours(at_s), mote, payload.hex(), outcome, reading, _hours(sealed_at_s), _hours(expired_at_s)


def _ids(motes: Iterable[int]) -> str:
    return " ".join(map(str, motes))


def _hours(time_s: float | None) -> float | None:
    """To 4 µs: fine enough to keep the order of events, and coarse enough that 20.4 comes back as 20.4."""
    return None if time_s is None else round(time_s / HOUR_S, 9)
