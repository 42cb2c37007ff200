"""Checking promise 4, that no value or verdict is wrong, on the drone's archive as its export shows it.

Each of the run's flights is replayed through the real drone's code into one scratch archive, which is checked
after each flight.
"""

import math
import tempfile
from pathlib import Path
from typing import NamedTuple

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.promises.p4_times import misdated_in
from frostline.audit.record import FlightRow
from frostline.audit.values import ValueCheck
from frostline.audit.workers import begin
from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.decode import Recovered
from frostline.errors import UserError
from frostline.exports.bulk import write_readings
from frostline.exports.metadata import SurveyMetadata
from frostline.exports.tables import write_hours
from frostline.formats.survey import HOUR_S
from frostline.sim.replayed_motes import fly_again

_SETTLED_HOURS = 3  # after an hour's end, from when a flight's `complete` outlasts later flights
_ROUNDING = 2e-5  # of an hour in the export


class _Export(NamedTuple):
    """An archive as its CSV files show it."""

    at: float  # of the last flight that finished
    verdicts: dict[int, str]
    readings: list[Recovered]
    complete_as_of: dict[int, float]
    take_offs: list[float]
    early: set[int]  # the hours that it names as before the first flight. A run's motes vouch from hour 0

    @property
    def gaps(self) -> set[int]:
        return {hour for hour in range(math.floor(self.at) + 1) if self.verdicts.get(hour) != "complete"}

    def is_dated_rightly(self, hour: int) -> bool:
        as_of = self.complete_as_of.get(hour, -math.inf)
        flights = [at for at in self.take_offs if abs(at - as_of) <= _ROUNDING]
        return any(at == self.take_offs[-1] or at >= hour + 1 + _SETTLED_HOURS for at in flights)


class ArchiveIntegrity(Checker):
    """Checks the verdicts and readings of the scratch archive after each flight, or of an archive that is
    `given`.
    """

    promise = "A"
    title = "The archive is never wrong"

    def __init__(self, history: History, jobs: int, given: Path | None) -> None:
        super().__init__(history, jobs)
        self._values = ValueCheck(history)
        self._scratch = tempfile.TemporaryDirectory(prefix="frostline-check-")
        self._path = Path(self._scratch.name) / "archive.sqlite"
        self._is_given = given is not None
        self._current: set[int] = set()  # at the last flight
        self._last = self._judge(given, str(given)) if given else _Export(-math.inf, {}, [], {}, [], set())

    def prepare(self, flight: FlightRow, jobs: int) -> None:
        if not self._is_given:
            self._is_all_well = begin(
                lambda: not fly_again(self.record.path, flight.number, self._path).gaps, jobs
            )

    def examine(self, evidence: FlightEvidence) -> None:
        if self._is_given:
            return
        label = f"the archive after {evidence.name}"
        says_all_is_well = self._is_all_well()
        export = self._judge(self._path, label)
        self._check_complete(evidence, export, label)
        self._check_lasting(export, label)
        kept = {found.reading for found in export.readings}
        left = [
            row.reading
            for row in evidence.sealed
            if row.reading in evidence.everyone.returned and row.reading not in kept
        ]
        self.finding.breach(f"{label}: sealed and in the motes' answers, yet not brought home", left)
        if says_all_is_well:
            found = [f"hour {hour}" for hour in sorted(export.gaps)]
            self.finding.breach(f"{label}: the flight would exit 0 with a gap", found)
        self._last, self._current = export, _current_in(evidence)

    def conclude(self) -> None:
        self._scratch.cleanup()
        if verdicts := self._last.verdicts:
            complete = sum(verdict == "complete" for verdict in verdicts.values())
            self.finding.figures.update(hours=len(verdicts), complete_hours=complete)
            self.finding.margin = (
                f"{complete:,} of {len(verdicts):,} hours complete, {len(self._last.readings):,} readings;"
                f" exports judged: {self.finding.figures['exports']:,}"
            )

    def _judge(self, path: Path, label: str) -> _Export:
        export = self._export(path)
        self.finding.count("exports")
        self._values.check(self.finding, label, export.readings)
        misdated_readings = misdated_in(self.history, export.readings, export.take_offs, _ROUNDING)
        self.finding.breach(f"{label}: a time is neither true nor marked", misdated_readings)
        hours = range(math.floor(export.at) + 1)
        self.finding.breach(
            f"{label}: no row", [f"hour {hour}" for hour in hours if hour not in export.verdicts]
        )
        kept = {found.reading for found in export.readings}
        missing = [
            f"hour {int(row.at)} lacks {row.reading}"
            for row in self.history.safely_sealed
            if row.sealed_at <= export.complete_as_of.get(int(row.at), export.at) + _ROUNDING / 2
            and row.reading not in kept
            and export.verdicts.get(int(row.at)) == "complete"
        ]
        self.finding.breach(f"{label}: called complete with a sealed reading missing", missing)
        complete = [hour for hour, verdict in export.verdicts.items() if verdict == "complete"]
        misdated = [f"hour {hour}" for hour in complete if not export.is_dated_rightly(hour)]
        self.finding.breach(f"{label}: called complete as of no flight that may say so", misdated)
        self.finding.breach(f"{label}: a gap is put down to the first flight", sorted(map(str, export.early)))
        return export

    def _check_complete(self, evidence: FlightEvidence, export: _Export, label: str) -> None:
        survey = self.record.survey
        if not survey.is_quorum(current := _current_in(evidence)):
            return
        # As of this flight, since it is the latest that could confirm them.
        behind = {
            hour
            for hour in range(math.floor(export.at) + 1)
            if hour in export.gaps or export.complete_as_of.get(hour, 0) < export.at - _ROUNDING
        }
        doubted = [f"hour {hour}" for hour in sorted(behind) if hour >= math.floor(evidence.window_start)]
        self.finding.breach(f"{label}: not complete from a quorum of current motes", doubted)
        last = self._last
        if export.at - last.at <= survey.window_hours:
            fresh = {hour for hour, as_of in last.complete_as_of.items() if as_of >= last.at - _ROUNDING}
            if not survey.is_quorum(current & self._current):  # it may reach only its own window
                behind &= export.gaps
            lapsed = [f"hour {hour}" for hour in sorted(behind & fresh)]
            self.finding.breach(f"{label}: no longer complete, after a timely flight with a quorum", lapsed)

    def _check_lasting(self, export: _Export, label: str) -> None:
        """Check that no hour has lost a `complete` that should have been final.

        A verdict is final once given three hours after the hour's end. Here only a reading that sealed later
        may undo it, since this archive has no damage and no wrong clock.
        """
        kept = {found.reading for found in export.readings}
        sealed = (row for row in self.history.safely_sealed if row.sealed_at <= export.at + _ROUNDING)
        lacking_hours = {int(row.at) for row in sealed if row.reading not in kept}
        replaced = [
            f"hour {hour}"
            for hour, as_of in self._last.complete_as_of.items()
            if as_of >= hour + 1 + _SETTLED_HOURS
            and (hour in export.gaps or export.complete_as_of.get(hour, 0) < as_of)
            and not (export.verdicts.get(hour) == "undecodable" and hour in lacking_hours)
        ]
        self.finding.breach(f"{label}: a verdict was replaced for no cause", replaced)

    def _export(self, path: Path) -> _Export:
        hours, readings = Path(self._scratch.name) / "hours.csv", Path(self._scratch.name) / "readings.csv"
        with open_archive(path) as archive, archive.snapshot():
            archive.check()
            flown = [flight.at_s / HOUR_S for flight in archive.flights() if flight.finished]
            take_offs = [flight.at_s / HOUR_S for flight in archive.flights()]
            if not flown or archive.survey_name() != self.record.survey.name:
                raise UserError(f"{path} has no finished flight of this run's survey; name another --archive")
            self.finding.breach("the archive is not as its flights left it", archive.damage())
            write_hours(archive, SurveyMetadata(), hours)
            write_readings(archive, SurveyMetadata(), readings)
        rows = {int(row["hour"]): row for row in rows_of(hours)}
        return _Export(
            max(flown),
            {hour: row["verdict"] for hour, row in rows.items()},
            [_recovered(row) for row in rows_of(readings) if row["payload"]],
            {hour: float(row["complete_as_of"]) for hour, row in rows.items() if row["complete_as_of"]},
            take_offs,
            {hour for hour, row in rows.items() if row["before_first_flight"] == "1"},
        )


def _recovered(row: dict[str, str]) -> Recovered:
    value = int(row["mote"]), float(row["at"]) * HOUR_S, bytes.fromhex(row["payload"])
    is_corrected = row["dating"] == "corrected" or row["at"] != row["stamped_at"]
    between_s = None
    if row["dating"] == "in doubt":
        between_s = float(row["earliest"]) * HOUR_S, float(row["latest"] or math.inf) * HOUR_S
    return Recovered(
        row["reading"],
        *value,
        "sealed" if row["state"] == "sealed" else "pending",
        row["batch"],
        is_corrected,
        between_s,
    )


def _current_in(evidence: FlightEvidence) -> set[int]:
    return {mote for mote, is_current in evidence.flight.current.items() if is_current}
