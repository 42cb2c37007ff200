"""A run's folder (docs/formats.md): its log of events, and the CSV files (*views*) that are made from that
log.

Events are timed in survey seconds, and the views in survey hours. radio.csv, kinds.csv and flights.csv grow
with the log. A row of ledger.csv or faults.csv may change later, so those two are written whole, by
`refresh_views`. run.json comes last, so a folder without it is a run that did not finish. It has each file's
number of lines, by which a copy that was cut short is known.

The *ledger* is a run's table of every reading that a sensor offered, and of what became of it.
"""

import fcntl
import json
import re
import shutil
from collections.abc import Iterable, Iterator
from itertools import zip_longest
from math import isfinite
from pathlib import Path

import msgspec

from frostline.atomic_write import atomic_writes
from frostline.csv_files import Cells, append_rows, write_rows
from frostline.drone.dump import MoteDump
from frostline.drone.state import SurveyState
from frostline.drone.state.clocks import Clocks
from frostline.drone.state.stored import to_json
from frostline.errors import UserError, writing
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.record.events import (
    BoardRow,
    CameHome,
    Drained,
    Event,
    Flown,
    GatewayRow,
    HourClosed,
    KindRow,
    MotesJudged,
    OnTimeRow,
    RadioRow,
    RunEvent,
    Started,
    UplinkUsed,
)
from frostline.record.ledger import Ledger
from frostline.record.log import EVENTS, LIVE, EventLog, read_events, require_no_hole, whole_lines
from frostline.record.mote_events import MOTE_EVENTS
from frostline.record.processor import PROCESSOR_FILE
from frostline.record.state import RunState

ROSTERS = "rosters.json"  # in a flight's folder
CLOCKS = "clocks.json"  # in a flight's folder, once any visit has found a clock wrong or in doubt
COVERED = "covered.csv"  # there too on a radio that sleeps, unless it was a roll call
NEW_KEY = "new_key"  # an empty file there, if the flight set out with a new mesh key
_LEDGER_HEADER = "at,mote,payload,outcome,reading,sealed_at,expired_at,fetched_at,held_at"
_FAULTS_HEADER = "at,until,kind,mote,fault"
_ANSWERS_HEADER = "mote,bytes,state,horizon"
_GROWING_VIEWS = {
    "radio.csv": ",".join(RadioRow._fields),
    "kinds.csv": ",".join(KindRow._fields),
    "flights.csv": "flight,at,roll_call,retire,cut_short,briefs",
}
GATEWAYS, HOME, SILENCES, UPLINKS = "gateways.csv", "home.csv", "silences.csv", "uplinks.csv"
_GATEWAYS_VIEWS = {  # only in a run that has any
    GATEWAYS: ",".join(GatewayRow._fields),
    UPLINKS: "at,gateway,bytes,stored",
    HOME: "reading,home_at,gateway",
    SILENCES: "at,mote,state",
}
_OTHER_FILES = "survey.toml", "motes.csv", "links.csv", "faults.csv", "ledger.csv", "run.json", "flights"
_LATER_FILES = "hosts.csv", "report.html", PROCESSOR_FILE
# The log is last, so that a folder whose deletion was cut short is still known for a run's.
RUN_FILES = *_OTHER_FILES, *_GROWING_VIEWS, *_GATEWAYS_VIEWS, "flash", *_LATER_FILES, MOTE_EVENTS, EVENTS
_IN_ITS_FOLDERS = re.compile(
    rf"(flash/\d+\.(bin|at-.*|gateway|gateway-journal)"
    rf"|flights/\d+/(\d+\.bin|answers\.csv|{ROSTERS}|{COVERED}|{NEW_KEY}))(\.part)?"
)
_DECIMALS = 9  # of an hour, so 4 µs: events keep their order, and 20.4 comes back as 20.4


def foreign_files(run: Path) -> list[Path]:
    """The files in a run's own folders that no run writes. A folder that is a link is not searched."""
    folders = [run / name for name in RUN_FILES if (run / name).is_dir() and not (run / name).is_symlink()]
    files = (path for folder in folders for path in folder.rglob("*") if not path.is_dir())
    return sorted(path for path in files if not _IN_ITS_FOLDERS.fullmatch(path.relative_to(run).as_posix()))


class RunFolder:
    """Writes a run's folder, as its only writer. With `durable`, each event is on the disk when `add`
    returns.
    """

    def __init__(self, path: Path, durable: bool = False) -> None:
        """Open a folder that has a log, and write the views anew from it."""
        self.path = path
        self.state = RunState()
        self.started, past = _read_log(path)
        self._log = EventLog(path / EVENTS, durable)
        self._next_hour = 0
        self._lost_event: UserError | None = None
        more = OnTimeRow._fields if self.started.link_layer != DIRECT else ()
        more_of_radio = (*more, *BoardRow._fields) if self.started.board else more
        for name, header in _GROWING_VIEWS.items():
            write_rows(path / name, ",".join((header, *(more_of_radio if name == "radio.csv" else ()))), [])
        for name, header in _GATEWAYS_VIEWS.items() if self.started.gateways else ():
            if name in (GATEWAYS, UPLINKS) or self.started.runner != "live":  # whose office is a real one
                write_rows(path / name, header, self.started.gateways if name == GATEWAYS else [])
        for event in past:
            self._apply(event)
        refresh_views(self.path)

    @classmethod
    def create(cls, path: Path, started: Started, durable: bool = False) -> "RunFolder":
        for name in RUN_FILES:  # it may write any of them, and `--overwrite` deletes them all
            if (path / name).exists():
                raise UserError(f"{path} already holds a run ({name} is there); choose another --out")
        with writing(path):
            path.mkdir(parents=True, exist_ok=True)
            (path / EVENTS).touch(exist_ok=False)  # of two runs that race for a folder, one fails here
        EventLog(path / EVENTS, durable).append(started)
        return cls(path, durable)

    def add(self, event: Event) -> None:
        try:
            self._log.append(event)
        except UserError as error:
            self._lost_event = error
            raise
        self._apply(event)

    def add_flight(
        self, flight: Flown, rosters: SurveyState, pulled: Iterable[MoteDump], clocks: Clocks | None = None
    ) -> None:
        """Write a flight's folder, with each mote's answer from `pulled`, and log the flight.

        `rosters` is what the drone remembered of rosters and keys at take-off, and is written first. `clocks`
        has what the visits found of the motes' clocks, unless `rosters` has that by then.
        """
        folder = self.path / "flights" / str(flight.number)
        shutil.rmtree(folder, ignore_errors=True)  # of a flight that was broken off
        with writing(folder):
            folder.mkdir(parents=True)
            (folder / ROSTERS).write_bytes(to_json(rosters))
            if flight.new_key:
                (folder / NEW_KEY).touch()
        answers = []
        for mote, file, current, horizon_s in pulled:
            with writing(folder / f"{mote}.bin"):
                (folder / f"{mote}.bin").write_bytes(file)
            horizon = _hours(horizon_s) if isfinite(horizon_s) else ""
            answers.append((mote, len(file), "current" if current else "behind", horizon))
        if (clocks := clocks or rosters.clocks).errors():
            with writing(folder / CLOCKS):
                (folder / CLOCKS).write_bytes(msgspec.json.encode(clocks))
        write_rows(folder / "answers.csv", _ANSWERS_HEADER, sorted(answers))
        self.add(flight)

    def add_coverage(self, flight: Flown, motes: Iterable[int]) -> None:
        """Record which `motes` a flight went over, whether they answered or not."""
        write_rows(self.path / "flights" / str(flight.number) / COVERED, "mote", ([mote] for mote in motes))

    def finish(self, end_s: float, lag_s: float = 0.0, **more: object) -> None:
        """Write the views and run.json, at the end of the run. Any `more` is added to run.json.

        `lag_s` is the furthest that the run fell behind its clock, in survey seconds.
        """
        refresh_views(self.path)
        if self._lost_event:  # a record with a hole must not pass for a whole one
            raise self._lost_event
        facts = {
            "name": self.started.name,
            "seed": self.started.seed,
            "protocol": self.started.protocol,
            "runner": self.started.runner,
            "hours": _hours(end_s),
            "lag_s": lag_s,
        }
        if self.started.link_layer != DIRECT:
            facts |= {"radio": "cc2420", "link_layer": self.started.link_layer}
        if self.started.board:
            facts |= {"radio": "board", "board": msgspec.to_builtins(self.started.board)}
        more["lines"] = {name: _lines_in(self.path / name) for name in _counted_files(self.path)}
        with writing(self.path / "run.json"), atomic_writes() as draft:
            draft(self.path / "run.json").write_text(json.dumps(facts | more, indent=2) + "\n")

    def _apply(self, event: Event) -> None:
        self.state.apply(event)
        # A live mesh that was killed just after it closed an hour closes that hour again when it resumes.
        if isinstance(event, HourClosed) and event.hour >= self._next_hour:
            self._next_hour = event.hour + 1
            append_rows(self.path / "kinds.csv", event.kinds)
            rows = zip_longest(event.radio, event.on_times, event.board_rows, fillvalue=())
            append_rows(self.path / "radio.csv", ((*row, *on, *board) for row, on, board in rows))
        elif isinstance(event, Flown):
            when = event.number, _hours(event.at_s), int(event.roll_call)
            outcome = _ids(event.retire), int(event.briefs is not None), _ids(event.briefs or ())
            append_rows(self.path / "flights.csv", [(*when, *outcome)])
        elif isinstance(event, UplinkUsed):
            append_rows(
                self.path / UPLINKS, [(_hours(event.at_s), event.gateway, event.size, int(event.is_stored))]
            )
        elif isinstance(event, CameHome):
            append_rows(
                self.path / HOME, ((one, _hours(event.at_s), event.gateway) for one in event.readings)
            )
        elif isinstance(event, MotesJudged):
            append_rows(self.path / SILENCES, ((_hours(event.at_s), one, event.state) for one in event.motes))


def refresh_views(run: Path) -> Started:
    """Rewrite ledger.csv and faults.csv from the log. Any process may do so, even while the run goes on."""
    require_whole(run, EVENTS)  # or the views would be the only copy of what it has lost
    with (run / EVENTS).open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # so that an older view never replaces a newer
        started, events = _read_log(run)
        state = _state_after(events)
        keys = started.fault_keys
        write_rows(run / "ledger.csv", _LEDGER_HEADER, _ledger_rows(state.ledger))
        write_rows(run / "faults.csv", ",".join([_FAULTS_HEADER, *keys]), _fault_rows(state, keys))
    return started


def flights_by_recovery(run: Path) -> int | None:
    """How many flights the run had had by its last `fly --recover`, or None if it has had no recovery.

    Only a live mesh can have had one. It is read from the log, since no CSV file tells of it.
    """
    if not (run / EVENTS).is_file():
        return None
    with (run / EVENTS).open("rb") as log:
        keeps_rosters = any(line.startswith(b'["RostersKept"') for line in log)
    return _state_after(_read_log(run)[1]).flights_by_recovery if keeps_rosters else None


def require_whole(run: Path, *names: str) -> None:
    """Raise `UserError` if one of the named files of a finished run has been cut short.

    By default every file but the log is checked. A live mesh's log is also refused if it has a hole, finished
    or not.
    """
    if EVENTS in names and (run / LIVE).is_dir() and (run / EVENTS).is_file():
        require_no_hole(run / EVENTS)
    try:
        lines = msgspec.json.decode((run / "run.json").read_bytes(), type=_Finished).lines
    except FileNotFoundError:
        return
    except msgspec.DecodeError as error:
        raise UserError(f"{run / 'run.json'} is damaged ({error}); run the scenario again") from error
    if lines is None:
        lines = _lines_by_the_log(run)
    for name in names or sorted(lines.keys() - {EVENTS}):
        if (found := _lines_in(run / name)) < lines.get(name, 0):
            raise UserError(
                f"{run / name} is cut short or missing: it has {found:,} of its {lines[name]:,} lines;"
                " restore it, or remove run.json to take what is left as an unfinished run"
            )


class _Finished(msgspec.Struct):
    """What is read of run.json."""

    lines: dict[str, int] | None = None  # earlier releases did not count them


def _counted_files(run: Path) -> list[str]:
    of_flights = sorted(str(path.relative_to(run)) for path in run.glob("flights/*/*.csv"))
    of_gateways = [name for name in _GATEWAYS_VIEWS if (run / name).exists()]
    return [EVENTS, "links.csv", "ledger.csv", "faults.csv", *_GROWING_VIEWS, *of_gateways, *of_flights]


def _lines_in(path: Path) -> int:
    """The number of whole lines in a file. Half a line does not count, nor does anything after zeros."""
    return whole_lines(path, 0).count(b"\n") if path.is_file() else 0


def _lines_by_the_log(run: Path) -> dict[str, int]:
    """How many lines each view should have by the run's log, with its header."""
    if not (run / EVENTS).is_file():
        return {}
    _, events = _read_log(run)
    state = _state_after(events)
    hours = {event.hour: event for event in reversed(events) if isinstance(event, HourClosed)}.values()
    rows = {
        "ledger.csv": len(state.ledger),
        "faults.csv": len(list(_fault_rows(state, []))),
        "radio.csv": sum(len(hour.radio) for hour in hours),
        "kinds.csv": sum(len(hour.kinds) for hour in hours),
        "flights.csv": len(state.flights),
    }
    return {name: 1 + count for name, count in rows.items()}


def _state_after(events: Iterable[Event]) -> RunState:
    state = RunState()
    for event in events:
        state.apply(event)
    return state


def _read_log(run: Path) -> tuple[Started, list[Event]]:
    events, _ = read_events(run / EVENTS, RunEvent)
    if not events or not isinstance(events[0], Started):
        raise UserError(f"{run / EVENTS} has lost its beginning; restore it, or start a new run")
    return events[0], events


def _fault_rows(state: RunState, keys: list[str]) -> Iterator[Cells]:
    """Yield the rows of faults.csv, one for each mote of each fault, with the times at which it really acted.

    A fault that is still in force has the end that was planned for it.
    """
    for fault in state.faults:
        if isinstance(fault, Drained):
            yield _hours(fault.at_s), "", "drained", fault.mote, "", *[""] * len(keys)
            continue
        until = _hours(state.ended_s.get(fault.number, fault.until_s))
        cells = [round(fault.keys[key], _DECIMALS) if key in fault.keys else "" for key in keys]
        for mote in fault.motes:
            at_s = state.browned_out_s.get((fault.number, mote), fault.at_s)
            yield _hours(at_s), until, fault.kind, mote, fault.number, *cells


def _ledger_rows(ledger: Ledger) -> Iterator[Cells]:
    for (at_s, mote, payload), outcome, reading, *times_s in ledger:
        yield _hours(at_s), mote, payload.hex(), outcome, reading, *map(_hours, times_s)


def _ids(motes: Iterable[int]) -> str:
    return " ".join(map(str, motes))


def _hours(time_s: float | None) -> float | None:
    return None if time_s is None else round(time_s / HOUR_S, _DECIMALS)


def home_of(run: Path) -> Path:
    """The subfolder of a run in which a live mesh keeps its own files."""
    return run / LIVE


def is_live(run: Path) -> bool:
    return (home_of(run) / "checkpoint").exists()
