"""A run's folder as it is read back, which is all that a checker may know. Times are survey hours.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it. A reading is
*held* once a quorum of other motes have stored it unsealed.
"""

import json
import math
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from frostline.csv_files import parse_as, read_table
from frostline.errors import UserError
from frostline.formats.board import Board
from frostline.formats.survey import DIRECT, HOUR_S, Survey
from frostline.formats.survey_file import read_survey
from frostline.geo.geography import UNKNOWN, Geography
from frostline.inputs.layouts import layout_of_run
from frostline.inputs.links import read_links
from frostline.record.events import BoardRow, OnTimeRow, RadioRow
from frostline.record.run_folder import COVERED, NEW_KEY, flights_by_recovery, refresh_views, require_whole
from frostline.sim.fading import Fading
from frostline.sim.faults import KINDS, Fault, FlashFailure
from frostline.sim.scenario.resolved import ResolvedScenario, by_pair

# Kinds of fault, by what they do. A battery that runs out is in the record as a fault of the kind "drained".
BOOTS = tuple(name for name, kind in KINDS.items() if kind.reboots)
DATA_LOSSES = tuple(name for name, kind in KINDS.items() if kind.loses_data)
DEATHS = (*(name for name, kind in KINDS.items() if kind.is_fatal), "drained")
FLASH_FAILURES = tuple(name for name, kind in KINDS.items() if issubclass(kind, FlashFailure))
OUTAGES = (*(name for name, kind in KINDS.items() if kind.takes_down), "drained")

Motes = NDArray[np.intp]
Mask = NDArray[np.bool_]  # by mote
Points = NDArray[np.float64]


class LedgerRow(NamedTuple):
    """One reading that a sensor offered, from the ledger.

    The time of an event that never happened is infinity.
    """

    at: float
    mote: int
    payload: bytes
    outcome: str
    reading: str
    sealed_at: float
    expired_at: float
    held_at: float = math.inf

    @property
    def stored_by(self) -> float:
        """The hour at which the reading was first held or sealed, and so known to be on other motes."""
        return min(self.held_at, self.sealed_at)


class FaultRow(NamedTuple):
    """One fault, with all the motes that it hit."""

    kind: str
    at: float
    until: float  # infinite for a kind that has no end
    to: float
    loss: float
    motes: list[int]
    fading: Fading | None = None
    hours: float = 0.0  # of a skew
    blocks: int = 0  # that a corruption took whole
    bits: int = 0  # or that it flipped
    reverts: bool = False  # those blocks went back to hour `to`
    chance: float = 1.0  # that a call to a failing flash fails

    @property
    def end(self) -> float:
        """The hour after which the fault can do no more harm to a mote's flash or clock."""
        return self.until if self.kind in BOOTS else self.at


class FlightRow(NamedTuple):
    """One flight, and who answered it."""

    number: int
    at: float
    roll_call: bool
    current: dict[int, bool]  # of each mote that answered
    retire: tuple[int, ...] = ()
    briefs: tuple[int, ...] | None = None  # if it was cut short
    new_key: bool = False

    @property
    def briefed(self) -> set[int]:
        """The motes to which this flight gave the result of its roll call."""
        return set(self.current) if self.briefs is None else set(self.current).intersection(self.briefs)


@dataclass(frozen=True)
class Record:
    """The files of one run, parsed. Answers are read only when they are asked for."""

    path: Path
    survey: Survey
    hours: float
    lag_hours: float
    positions_m: Points
    links: dict[tuple[int, int], float]
    faults: list[FaultRow]
    ledger: list[LedgerRow]
    radio: list[RadioRow]
    flights: list[FlightRow]
    on_times: list[OnTimeRow] = field(default_factory=list)  # one for each row of `radio`, if it `sleeps`
    geography: Geography = UNKNOWN
    board: Board | None = None  # if the run was on one
    board_rows: list[BoardRow] = field(default_factory=list)  # then one for each row of `radio`
    flights_by_recovery: int | None = None  # as in `RunState`

    @property
    def was_recovered(self) -> bool:
        """Whether the drone has flown with `--recover`, and so started afresh with a new roster and key.

        The checkers then lack the earlier rosters and keys, from which they work out what was promised.
        """
        return self.flights_by_recovery is not None

    @property
    def sleeps(self) -> bool:
        """Whether the run was on the cc2420 radio or the board, where clocks drift too."""
        return self.survey.link_layer != DIRECT

    @property
    def radio_model(self) -> str:
        return "board" if self.board else "cc2420" if self.sleeps else "ideal"

    def mask(self, motes: Collection[int] | Motes) -> Mask:
        chosen = np.zeros(self.survey.motes, dtype=np.bool_)
        chosen[list(motes)] = True
        return chosen

    def unreadable_at(self, at: float, chance_over: float = 0) -> Mask:
        """The motes whose flash fails to give what it holds at hour `at`."""
        failures = (one for one in self.faults if one.kind == "unreadable" and one.chance > chance_over)
        during = (fault for fault in failures if fault.at <= at <= fault.until + self.lag_hours)
        return self.mask([mote for fault in during for mote in fault.motes])

    def unread_by(self, flight: FlightRow) -> Mask:
        """The motes that may give this flight less than they hold: their flash fails to read, and they are
        `behind`.
        """
        behind = [mote for mote, current in flight.current.items() if not current]
        return self.unreadable_at(flight.at) & self.mask(behind)

    def covered(self, flight: FlightRow) -> list[int]:
        """The motes that a flight passed over, or an empty list if that was not recorded."""
        if flight.roll_call:
            return list(range(self.survey.motes))
        path = self.path / "flights" / str(flight.number) / COVERED
        return _Reader(self.path, self.survey.motes).motes(path) if path.exists() else []

    def answer(self, flight: FlightRow, mote: int) -> bytes:
        return (self.path / "flights" / str(flight.number) / f"{mote}.bin").read_bytes()


def read_record(path: Path) -> Record:
    if not (path / "run.json").is_file():
        raise UserError(f"{path} holds no finished run (run.json is missing); give the --out of sim or run")
    survey = read_survey(path / "survey.toml")
    try:
        facts = json.loads((path / "run.json").read_text())
        hours = float(facts["hours"])
        lag_hours = float(facts["lag_s"]) / HOUR_S
        board = msgspec.convert(facts["board"], Board) if "board" in facts else None
    except (ValueError, KeyError, TypeError) as error:
        raise UserError(f"{path / 'run.json'} is damaged ({error!r}); run the scenario again") from error
    require_whole(path)
    return _Reader(path, survey.motes).record(survey, hours, lag_hours, board)


def read_unfinished(path: Path) -> Record:
    """Read a run that has no run.json, up to the last thing that it recorded.

    Such a record is not fit to be judged, since the motes may have done more than they had time to report.
    """
    board = refresh_views(path).board
    survey = read_survey(path / "survey.toml")
    record = _Reader(path, survey.motes).record(survey, 0, 0, board)
    times = [row.hour + 1.0 for row in record.radio] + [one.at for one in record.faults]
    times += [one.at for one in record.flights]
    times += [at for row in record.ledger for at in (row.at, row.sealed_at, row.expired_at) if at < math.inf]
    return replace(record, hours=max(times, default=0))


def read_flights(path: Path, survey: Survey) -> list[FlightRow]:
    """The flights that a run has flown so far."""
    return _Reader(path, survey.motes).flights()


def planned_record(scenario: ResolvedScenario, survey: Survey) -> Record:
    """What is known of a run before it is played: its ground and its faults."""
    links = by_pair(scenario.basin.links)
    faults = list(map(fault_row, scenario.faults))
    positions_m = np.array(scenario.basin.positions_m)
    return Record(
        Path(), survey, scenario.hours, 0, positions_m, links, faults, [], [], [], board=scenario.board
    )


def fault_row(fault: Fault) -> FaultRow:
    """The fault as a row of the record, with the end that is planned for it."""
    until = "" if fault.until_s is None else fault.until_s / HOUR_S
    cells = {"kind": fault.kind, "at": fault.at_s / HOUR_S, "until": until, **fault.began(fault.at_s).keys}
    return _fault({key: str(cell) for key, cell in cells.items()})._replace(motes=list(fault.motes))


class _Reader:
    """Parses the tables of one folder, and refuses any row that names an unknown mote."""

    def __init__(self, path: Path, deployed: int) -> None:
        self._path = path
        self._deployed = deployed

    def record(self, survey: Survey, hours: float, lag_hours: float, board: Board | None) -> Record:
        positions_m, _, geography = layout_of_run(self._path)
        if len(positions_m) != self._deployed:
            raise UserError(f"{self._path / 'motes.csv'} lacks some motes; run the scenario again")
        record = Record(
            self._path,
            survey,
            hours,
            lag_hours,
            positions_m=np.array(positions_m),
            links=by_pair(read_links(self._path / "links.csv", "", self._deployed)),
            faults=self._faults(),
            ledger=read_table(self._path / "ledger.csv", self._offered),
            radio=read_table(self._path / "radio.csv", self._radio_hour),
            flights=self.flights(),
            geography=geography,
            board=board,
            flights_by_recovery=flights_by_recovery(self._path),
        )
        if record.sleeps:
            record.on_times.extend(read_table(self._path / "radio.csv", lambda row: parse_as(OnTimeRow, row)))
        if board:
            record.board_rows.extend(
                read_table(self._path / "radio.csv", lambda row: parse_as(BoardRow, row))
            )
        return record

    def motes(self, path: Path) -> list[int]:
        return read_table(path, lambda row: self._mote(row["mote"]))

    def flights(self) -> list[FlightRow]:
        return read_table(self._path / "flights.csv", self._flight)

    def _mote(self, cell: str) -> int:
        if not 0 <= int(cell) < self._deployed:
            raise ValueError(f"no mote {cell}")
        return int(cell)

    def _faults(self) -> list[FaultRow]:
        faults: dict[tuple[str, ...], FaultRow] = {}

        def add(row: dict[str, str]) -> None:
            mote = self._mote(row.pop("mote"))
            cells = tuple(row.values())
            if cells not in faults:
                faults[cells] = _fault(row)
            faults[cells].motes.append(mote)

        read_table(self._path / "faults.csv", add)
        return list(faults.values())

    def _offered(self, row: dict[str, str]) -> LedgerRow:
        offer = float(row["at"]), self._mote(row["mote"]), bytes.fromhex(row["payload"])
        times = (_time(row["sealed_at"]), _time(row["expired_at"]), _time(row.get("held_at", "")))
        return LedgerRow(*offer, row["outcome"], row["reading"], *times)

    def _radio_hour(self, row: dict[str, str]) -> RadioRow:
        return parse_as(RadioRow, row)._replace(mote=self._mote(row["mote"]))

    def _flight(self, row: dict[str, str]) -> FlightRow:
        number = int(row["flight"])
        answers = self._path / "flights" / str(number) / "answers.csv"
        states = read_table(answers, lambda row: (self._mote(row["mote"]), row["state"] == "current"))
        retire, briefs = (tuple(map(self._mote, row[key].split())) for key in ("retire", "briefs"))
        when = number, float(row["at"]), row["roll_call"] == "1"
        new_key = (answers.parent / NEW_KEY).exists()
        return FlightRow(*when, dict(states), retire, briefs if row["cut_short"] == "1" else None, new_key)


def _fault(row: dict[str, str]) -> FaultRow:
    """Parse one row of faults.csv. The list of motes is left empty."""
    to, loss, hours = (float(row.get(key) or 0) for key in ("to", "loss", "hours"))
    fading = None
    if row["kind"] == "fade":
        fading = Fading(float(row["chance"]), 60 * float(row["minutes"]), int(row["seed"]))
    blocks, bits = (int(row.get(key) or 0) for key in ("blocks", "bits"))
    chance = float(row["chance"]) if row["kind"] in FLASH_FAILURES else 1.0
    damage = blocks, bits, bool(blocks and row.get("to")), chance
    return FaultRow(row["kind"], float(row["at"]), _time(row["until"]), to, loss, [], fading, hours, *damage)


def _time(cell: str) -> float:
    return float(cell) if cell else math.inf
