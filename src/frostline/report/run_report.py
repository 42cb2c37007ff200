"""A run's report: everything that the page says, worked out from the run's folder alone."""

import json
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from frostline.assessment.fates import headline
from frostline.assessment.gaps import gaps_of
from frostline.assessment.ledger import Readings
from frostline.assessment.mesh_view import Phase
from frostline.assessment.risks import answer_of
from frostline.assessment.watcher import Sources, Watcher
from frostline.audit.check import check_history
from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.necks import Neck, binding_necks, lasting_split
from frostline.audit.record import read_record, read_unfinished
from frostline.drone.whereabouts import archive_at
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.dates import Calendar
from frostline.formats.probe import ProbeLayout
from frostline.record.figures import figures_of
from frostline.record.run_folder import is_live
from frostline.report.energy import Energy
from frostline.report.flights import FlightSummary, motes_pulled, summarise_flight
from frostline.report.page import write_page
from frostline.report.plain_promises import in_plain_words
from frostline.report.run_map import events_of, run_map, timeline
from frostline.report.seal_charts import seal_charts

_NECKS_NAMED_MAX = 5
_RANK_CHARTS_MAX = 6


class RunReport:
    """The report of one run, which `write` saves as a web page.

    With `quick`, the flights' answers are not decoded. The promises are not checked for a run that is
    unfinished, or whose drone had to start afresh with `--recover`. What is missing and what is at risk come
    from the same `View` as the live page's.
    """

    def __init__(
        self,
        run: Path,
        jobs: int = 1,
        quick: bool = False,
        say: Callable[[str], None] = lambda _: None,
        site: Path | None = None,
        probe: ProbeLayout | None = None,
    ) -> None:
        say("reading the record")
        self.is_finished = (run / "run.json").exists() or not (run / "survey.toml").exists()
        self.record = record = read_record(run) if self.is_finished else read_unfinished(run)
        self.facts = json.loads((run / "run.json").read_text()) if self.is_finished else {}
        self.is_quick = quick and bool(record.flights)
        self._history = history = History(record)
        self._necks = binding_necks(history)
        self.flights: dict[int, FlightSummary] = {}
        recovered: set[str] = set()

        def on_evidence(evidence: FlightEvidence) -> None:
            self.flights[evidence.flight.number] = summarise_flight(evidence)
            recovered.update(evidence.everyone.returned)

        flights = [] if quick else record.flights
        is_judged = self.is_finished and not record.was_recovered
        findings = check_history(history, flights, jobs, say, None, on_evidence) if is_judged else {}
        self.findings = list(findings.values())
        say("drawing")
        self.figures = figures_of(run)
        self.energy = Energy(record)
        in_answers = recovered if len(self.flights) == len(record.flights) else None
        watcher = Watcher(
            Sources(run / "survey.toml", run / "survey.toml", run, site), SurveyMetadata(probe=probe)
        )
        phase: Phase = "finished" if self.is_finished else "unfinished"
        self.view = view = (
            watcher.view() if is_live(run) else watcher.view_of_record(record, phase, in_answers)
        )
        assert view.mesh
        if view.archive and view.archive.damage and not is_live(run) and in_answers is not None:
            words = "frostline: %s is damaged, so what came home is counted by the flights' answers"
            logging.getLogger("frostline").warning(words, archive_at(run))
        self.answer = answer_of(view)
        self.fates, self.waiting = view.mesh.whereabouts, view.mesh.waiting
        self.roll_calls = view.mesh.roll_calls
        self.is_home_known = not view.mesh.unopened
        self.next_flight = view.next_flight or view.deadline(record.survey, view.mesh.chain())
        visits = archive_at(run).with_name("visits.csv")
        self.pulled = motes_pulled(visits, record.flights) if is_live(run) else None
        self.gaps = list(gaps_of(record))
        risks = (risk for risk in self.answer.risks if risk.kind != "gap" or not self.gaps)
        self.warnings = [line for risk in risks for line in risk.describe()]
        self.obstacles = [*filter(None, [lasting_split(history)]), *_name_necks(self._necks)]

    def write(self) -> Path:
        record = self.record
        readings = Readings(self.record)
        path = self.record.path / "report.html"
        write_page(
            path,
            "report.html",
            report=self,
            must_fly=bool(self.view.stoppage),
            calendar=Calendar.of(record.survey),
            basin_map=run_map(self.view, self._history, readings, self.energy, self._necks),
            timeline=timeline(record, readings),
            events=events_of(record, self.roll_calls),
            headline=headline(self.fates),
            plain_words=in_plain_words(record.survey),
            outcomes=Counter(row.outcome for row in record.ledger),
            seal_charts=seal_charts(record, readings),
            rank_charts=[one.chart for one in self.flights.values() if one.chart][-_RANK_CHARTS_MAX:],
        )
        return path

    def summary(self) -> dict[str, object]:
        """The report's figures as a dict, for `--json`. A figure that the run cannot give is None."""
        lives, duty = self.energy.lives(), self.energy.duty()
        return {
            "risks": {risk.kind: risk.headline for risk in self.answer.risks},
            "finished": self.is_finished,
            "readings": {line.fate: line.readings for line in self.fates},
            "next_flight": self.next_flight._asdict(),
            "promises": {finding.promise: finding.verdict for finding in self.findings},
            "figures": self.figures.for_json(),
            "gaps": self.gaps,
            "obstacles": self.obstacles,
            "pending": [waiting._asdict() for waiting in self.waiting],
            "energy": [purpose._asdict() for purpose in self.energy.purposes()],
            "link_layer": self.record.survey.link_layer,
            "duty": duty and duty._asdict(),
            "standing_cost": self.energy.standing._asdict(),
            "batteries": lives and lives._asdict(),
            "deployed_battery_hours": self.energy.deployed_hours,
        }


def _name_necks(necks: Sequence[Neck]) -> list[str]:
    """Describe the bottlenecks that limited sealing, with their hours. Those that did so longest
    come first.
    """
    hours = defaultdict(list)
    for neck in necks:
        hours[neck.description].append(str(neck.hour))
    named = [
        f"in hour{'s' if len(when) > 1 else ''} {', '.join(when)} {description}"
        for description, when in sorted(hours.items(), key=lambda entry: -len(entry[1]))
    ]
    if len(named) > _NECKS_NAMED_MAX + 1:
        named[_NECKS_NAMED_MAX:] = [f"{len(named) - _NECKS_NAMED_MAX} more are in the notes on promise 7"]
    return named
