"""Promise 4 for the drone's archive, as its export shows it.

Each of the run's flights is flown again, in frames, into one scratch archive, which is judged after each.
"""

import math
import tempfile
from pathlib import Path
from typing import NamedTuple

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.base import Checker
from frostline.audit.values import ValueCheck
from frostline.csv_files import rows_of
from frostline.drone.archive import open_archive
from frostline.drone.decode import Recovered
from frostline.drone.exports.metadata import SurveyMetadata
from frostline.drone.exports.tables import write_hours, write_readings
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.testbed.replayed_motes import fly_again


class _Export(NamedTuple):
    """An archive as its CSV files show it."""

    at: float  # of the last flight that finished
    verdicts: dict[int, str]
    readings: list[Recovered]

    @property
    def gaps(self) -> set[int]:
        return {hour for hour in range(math.floor(self.at) + 1) if self.verdicts.get(hour) != "complete"}


class ArchiveIntegrity(Checker):
    """Judges the scratch archive after each flight, or else the present state of one that is `given`."""

    promise = "A"
    title = "The archive is never wrong"

    def __init__(self, history: History, jobs: int, given: Path | None) -> None:
        super().__init__(history, jobs)
        self._values = ValueCheck(history)
        self._scratch = tempfile.TemporaryDirectory(prefix="frostline-check-")
        self._is_given = given is not None
        self._last = self._judge(given, str(given)) if given else _Export(-math.inf, {}, [])

    def examine(self, evidence: FlightEvidence) -> None:
        if self._is_given:
            return
        path = Path(self._scratch.name) / "archive.sqlite"
        label = f"the archive after {evidence.name}"
        says_all_is_well = not fly_again(self.record.path, evidence.flight.number, path).gaps
        export = self._judge(path, label)
        self._check_complete(evidence, export, label)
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
        self._last = export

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
        hours = range(math.floor(export.at) + 1)
        self.finding.breach(
            f"{label}: no row", [f"hour {hour}" for hour in hours if hour not in export.verdicts]
        )
        kept = {found.reading for found in export.readings}
        missing = [
            f"hour {int(row.at)} lacks {row.reading}"
            for row in self.history.safely_sealed
            if row.sealed_at <= export.at
            and row.reading not in kept
            and export.verdicts.get(int(row.at)) == "complete"
        ]
        self.finding.breach(f"{label}: called complete with a sealed reading missing", missing)
        return export

    def _check_complete(self, evidence: FlightEvidence, export: _Export, label: str) -> None:
        survey = self.record.survey
        if not survey.is_quorum([mote for mote, current in evidence.flight.current.items() if current]):
            return
        doubted = [
            f"hour {hour}" for hour in sorted(export.gaps) if hour >= math.floor(evidence.window_start)
        ]
        self.finding.breach(f"{label}: not complete from a quorum of current motes", doubted)
        if export.at - self._last.at <= survey.window_hours:
            lapsed = [
                f"hour {hour}" for hour in sorted(export.gaps) if self._last.verdicts.get(hour) == "complete"
            ]
            self.finding.breach(f"{label}: no longer complete, after a timely flight with a quorum", lapsed)

    def _export(self, path: Path) -> _Export:
        hours, readings = Path(self._scratch.name) / "hours.csv", Path(self._scratch.name) / "readings.csv"
        with open_archive(path) as archive, archive.snapshot():
            flown = [flight.at_s / HOUR_S for flight in archive.flights() if flight.finished]
            if not flown or archive.survey_name() != self.record.survey.name:
                raise UserError(f"{path} has no finished flight of this run's survey; name another --archive")
            self.finding.breach("the archive is not as its flights left it", archive.damage())
            write_hours(archive, SurveyMetadata(), hours)
            write_readings(archive, SurveyMetadata(), readings)
        verdicts = {int(row["hour"]): row["verdict"] for row in rows_of(hours)}
        return _Export(max(flown), verdicts, [_recovered(row) for row in rows_of(readings) if row["payload"]])


def _recovered(row: dict[str, str]) -> Recovered:
    value = int(row["mote"]), float(row["at"]) * HOUR_S, bytes.fromhex(row["payload"])
    is_corrected = row["dating"] == "corrected"
    return Recovered(
        row["reading"],
        *value,
        "sealed" if row["state"] == "sealed" else "pending",
        row["batch"],
        is_corrected,
    )
