"""A run's report: everything that the page says, worked out from the run's folder alone."""

import json
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from frostline.assessment.fates import count_fates, headline
from frostline.assessment.gaps import chain_of, gaps_of
from frostline.assessment.ledger import Readings
from frostline.assessment.pending import why_pending
from frostline.assessment.reasons import last_reasons
from frostline.audit.check import check_history
from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.necks import Neck, binding_necks, lasting_split
from frostline.audit.record import read_record, read_unfinished
from frostline.drone.archive import open_archive
from frostline.drone.next_flight import NextFlight, next_flight
from frostline.drone.whereabouts import archive_at
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S
from frostline.record.figures import figures_of
from frostline.record.mote_events import read_mote_events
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
    """With `quick` the flights' answers are not opened. An unfinished or recovered run is not judged."""

    def __init__(
        self, run: Path, jobs: int = 1, quick: bool = False, say: Callable[[str], None] = lambda _: None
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
        home, self.next_flight = self._brought_home(in_answers)
        self.is_home_known = home is not None
        unopened = [] if self.is_home_known else [flight.at for flight in record.flights]
        self.fates = count_fates(history, home, unopened)
        self.waiting = why_pending(history, self._necks, home or (), last_reasons(read_mote_events(run)))
        visits = archive_at(run).with_name("visits.csv")
        self.pulled = motes_pulled(visits, record.flights) if is_live(run) else None
        self.gaps = list(gaps_of(record))
        self.obstacles = [*filter(None, [lasting_split(history)]), *_name_necks(self._necks)]

    def _brought_home(self, in_answers: set[str] | None) -> tuple[set[str] | None, NextFlight]:
        """The readings, if they are known, and when the next flight is due.

        A scenario's flights are the drone's own. A live mesh records more of each flight than the drone took,
        for the checker, so there the archive tells. So does a sound one that has all of a scenario's flights.
        """
        path, survey, now_s = archive_at(self.record.path), self.record.survey, self.record.hours * HOUR_S
        by_the_record = in_answers, next_flight(survey, chain_of(self.record), now_s)
        if not path.exists():
            return by_the_record
        with open_archive(path) as archive, archive.snapshot():
            flown_s = [flight.at_s for flight in archive.flights() if flight.finished]
            has_all = all(
                any(abs(one.at * HOUR_S - at_s) < 1 for at_s in flown_s) for one in self.record.flights
            )
            if not is_live(self.record.path) and not (has_all and archive.is_of(survey)):
                return by_the_record
            archive.check()
            if archive.damage() and not is_live(self.record.path):  # whose page says so
                words = "frostline: %s is damaged, so what came home is counted by the flights' answers"
                logging.getLogger("frostline").warning(words, path)
                return by_the_record
            due = next_flight(survey, archive.chain(), now_s, archive.damaged_hours())
            return {found.reading for found in archive.readings()}, due

    def write(self, warnings: Sequence[str] = (), must_fly: bool = False) -> Path:
        """Those are what a live mesh's page says too."""
        record = self.record
        readings = Readings(self.record)
        path = self.record.path / "report.html"
        write_page(
            path,
            "report.html",
            report=self,
            warnings=warnings,
            must_fly=must_fly,
            calendar=Calendar.of(record.survey),
            basin_map=run_map(self._history, readings, self.energy, self._necks),
            timeline=timeline(record, readings),
            events=events_of(record),
            headline=headline(self.fates),
            plain_words=in_plain_words(record.survey),
            outcomes=Counter(row.outcome for row in record.ledger),
            seal_charts=seal_charts(record, readings),
            rank_charts=[one.chart for one in self.flights.values() if one.chart][-_RANK_CHARTS_MAX:],
        )
        return path

    def summary(self) -> dict[str, object]:
        """For scripts. A figure with nothing behind it is None."""
        lives, duty = self.energy.lives(), self.energy.duty()
        return {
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
    """Those that bound for longest first."""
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
