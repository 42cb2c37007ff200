"""A view as Prometheus metrics (docs/data.md lists them). Their seconds are survey seconds."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from frostline.assessment.archive_view import CAUSES, ArchiveView
from frostline.assessment.motes import Defect
from frostline.assessment.office_view import OfficeView
from frostline.assessment.risks import answer_of
from frostline.assessment.rounds import RoundOutcome
from frostline.assessment.states import Cause, Whereabouts
from frostline.assessment.view import NOT_FETCHED, View
from frostline.drone.verdicts import Verdict
from frostline.formats.survey import HOUR_S
from frostline.report.states import STATES, VISITS

if TYPE_CHECKING:  # it needs the testbed, and a real survey has none
    from frostline.assessment.mesh_view import MeshView

_FATES = "sealed", "pending", "expired", "refused", "unknown"  # of a reading that was offered
_MOTE_LABELS = "mote", "name"
_VERDICTS = *get_args(Verdict), NOT_FETCHED


def metrics_text(view: View) -> bytes:
    return generate_latest(_ViewCollector(view))


class _ViewCollector(Collector):
    """Gives Prometheus the metrics of the current view. A figure that the view lacks is left out, and is
    never 0.
    """

    def __init__(self, view: View) -> None:
        self._view = view

    def collect(self) -> Iterator[Metric]:
        view = self._view
        yield from _of_any(view)
        yield from _of_each_mote(view)
        if view.metadata.probe or view.site:
            yield from _of_each_probe(view)
        if view.office:
            yield from _of_the_office(view, view.office)
        if view.visited_at is not None or view.stations or view.losses:
            yield from _of_the_losses(view)
        if view.mesh:
            yield from _of_the_mesh(view.mesh)
        if view.archive:
            yield from _of_the_archive(view.archive)


def _of_any(view: View) -> Iterator[Metric]:
    yield _gauge("survey_time_seconds", "Time since hour 0, as far as it is known.", view.hour * HOUR_S)
    verdicts = Counter(hour.verdict for hour in view.hours)
    yield _counts("epochs", "Survey hours since the survey began.", "verdict", _VERDICTS, verdicts)
    meaning = "Survey hours up to the last flight that may lack sealed readings."
    yield _gauge("gap_epochs", meaning, view.gap_hours + view.unwatched_hours)  # alerts compare the two
    meaning = "Of those, the hours that are unconfirmed only as they are before the first flight."
    yield _gauge("unwatched_epochs", meaning, view.unwatched_hours)
    if view.hours_to_fly is not None:
        meaning = "Time left until the next flight must take off: 0 if nothing seals, negative once overdue."
        yield _gauge("next_flight_due_seconds", meaning, view.hours_to_fly * HOUR_S)
    yield _gauge("archived_readings", "Readings in the drone's archive.", view.archived)
    at_risk = GaugeMetricFamily("frostline_at_risk", "1 for each risk that the page names.", labels=["risk"])
    for risk in answer_of(view).risks:
        at_risk.add_metric([risk.kind], 1)
    yield at_risk
    if view.known_at is not None:
        meaning = "The time of the latest news of the motes. Nothing is known of any later time."
        yield _gauge("known_as_of_seconds", meaning, view.known_at * HOUR_S)
    if view.has_sealing_stopped is not None:
        meaning = "1 while the mesh may be unable to seal. It is 0 only while the news is current."
        yield _gauge("sealing_stopped", meaning, view.has_sealing_stopped)
    if not (view.mesh or (view.archive and view.archive.flights)):
        return
    causes = [cause.value[0] for cause in Cause] if view.mesh else CAUSES
    pending = {line.cause: line.readings for line in view.waiting}
    known = causes if view.are_visits_current or not view.survey else pending  # old news shows no 0
    yield _counts("pending_readings", "Readings that await a seal.", "cause", known, pending)
    defects = {defect.value: count for defect, count in view.defects.items()}
    reasons = [defect.value for defect in Defect]
    yield _counts("motes_to_replace", "Motes that the next trip should replace.", "reason", reasons, defects)


def _of_the_mesh(mesh: "MeshView") -> Iterator[Metric]:
    yield _gauge("mesh_running", "1 while a live mesh is up.", mesh.phase == "running")
    states = [style.label for style in STATES]
    yield _counts("motes", "Motes, as the testbed sees them.", "state", states, Counter(mesh.states))
    yield _gauge("silent_motes", "Motes of the roster outside the largest part.", mesh.history.silent[-1])
    yield _gauge("quorum_motes", "How many motes decode everything.", mesh.record.survey.quorum)
    yield _counts("readings", "Readings that sensors have offered.", "state", _FATES, mesh.fates)
    places = Counter(fate.whereabouts for _, fate in mesh.ledger)
    yield _counts("offered_readings", "The same, by where they are.", "where", get_args(Whereabouts), places)
    oldest_hours = max((line.oldest_hours for line in mesh.waiting), default=0)
    yield _gauge("oldest_pending_seconds", "The age of the oldest pending reading.", oldest_hours * HOUR_S)
    outcomes = Counter(one.outcome for one in mesh.rounds)
    yield _gauge("rounds_under_way", "Rounds that have begun and not ended.", outcomes["under way"])
    ended = CounterMetricFamily("frostline_rounds", "Rounds that their roots decided.", labels=["outcome"])
    for outcome in get_args(RoundOutcome):
        if outcome not in ("under way", "abandoned"):  # a root that thaws may yet decide an abandoned one
            ended.add_metric([outcome], outcomes[outcome])
    yield ended


def _of_the_archive(archive: ArchiveView) -> Iterator[Metric]:
    yield _counts("visited_motes", "Motes, as the drone last found them.", "state", VISITS, archive.visits)
    yield CounterMetricFamily("frostline_flights", "Flights in the archive.", len(archive.flights))
    if archive.reports:
        accounts = (one.with_the_latest() for one in archive.accounts.values())
        refused = sum(one.readings for account in accounts for one in account.refusals)
        yield _gauge("refused_readings", "Readings that motes have told of refusing.", refused)
    if len(archive.flights) > len(archive.undated):
        yield _gauge("last_flight_seconds", "When the last dated flight began.", archive.hour * HOUR_S)


def _of_each_mote(view: View) -> Iterator[Metric]:
    for name, meaning, field, scale in (
        ("battery_ratio", "The share of a battery's charge that is left.", "battery_percent", 0.01),
        ("battery_volts", "A battery's voltage.", "battery_mv", 0.001),
        ("battery_left_seconds", "How long a battery will last at its rate so far.", "battery_hours", HOUR_S),
    ):
        family = GaugeMetricFamily(f"frostline_{name}", meaning, labels=_MOTE_LABELS)
        for mote in view.motes:
            if (figure := getattr(mote, field)) is not None:
                family.add_metric(_labels_of(view, mote.mote), scale * figure)
        yield family


def _of_the_losses(view: View) -> Iterator[Metric]:
    missing = sum(one.readings for one in view.losses if one.kind != "refused")
    if missing or view.mesh:  # an archive can show that some are missing, but never that none are
        yield _gauge("missing_readings", "Readings that are known to be lost, or in doubt.", missing)
    lacking = {
        name: one.records_lacking
        for name, one in view.stations.items()
        if one.records_lacking or (one.is_whole and one.row["records"])
    }
    yield _counts(
        "lacking_records", "Records that a station's series lacks, at least.", "station", lacking, lacking
    )


def _of_each_probe(view: View) -> Iterator[Metric]:
    temperatures = GaugeMetricFamily(
        "frostline_ground_temperature_celsius",
        "The latest temperatures in the archive, of a borehole or a mote, however old they are.",
        labels=[*_MOTE_LABELS, "depth_m"],
    )
    ages = GaugeMetricFamily(
        "frostline_ground_temperature_age_seconds", "The time since they were measured.", labels=_MOTE_LABELS
    )
    for mote, borehole, by_depth, age_s in view.temperatures:
        whose = [str(mote), borehole] if borehole else _labels_of(view, mote)
        if age_s is not None:
            ages.add_metric(whose, age_s)
        for depth_m, value in by_depth.items():
            temperatures.add_metric([*whose, f"{depth_m:g}"], value)
    yield from (temperatures, ages)
    values = GaugeMetricFamily(
        "frostline_sensor_value",
        "The latest values of other sensors.",
        labels=[*_MOTE_LABELS, "field", "unit"],
    )
    ages = GaugeMetricFamily("frostline_sensor_age_seconds", "The time since then.", labels=_MOTE_LABELS)
    for one in view.sensor_values:
        if one.age_s is not None:
            ages.add_metric([str(one.mote), one.station], one.age_s)
        for field, value in one.values.items():
            values.add_metric([str(one.mote), one.station, field, one.units[field]], value)
    yield from (values, ages)


def _of_the_office(view: View, office: OfficeView) -> Iterator[Metric]:
    def by_mote(name: str, meaning: str, values: Iterable[tuple[int, float | None]]) -> Metric:
        family = GaugeMetricFamily(f"frostline_{name}", meaning, labels=_MOTE_LABELS)
        for mote, value in values:
            if value is not None:
                family.add_metric(_labels_of(view, mote), value)
        return family

    def age_s(hour: float | None) -> float | None:
        return None if hour is None else max(view.hour - hour, 0) * HOUR_S

    yield _gauge("office_running", "1 while the office saves its news.", office.is_running)
    silent = office.states.count("silent")
    states = {"heard": len(office.heard), "silent": silent, "unknown": len(office.unknown)}
    yield _counts("office_motes", "Motes, as the gateways' rounds show them.", "state", states, states)
    ages_s = ((mote, age_s(at)) for mote, at in enumerate(office.heard_at))
    yield by_mote("mote_heard_age_seconds", "The time since a gateway's round had the mote.", ages_s)
    known = ((mote, state == "silent") for mote, state in enumerate(office.states) if state != "unknown")
    yield by_mote("mote_silent", "1 if the mote is silent, and 0 if it is heard. Left out if unknown.", known)
    gateways = office.gateways
    heard = ((one.mote, one.is_heard) for one in gateways)
    yield by_mote("gateway_heard", "1 while the gateway calls the office.", heard)
    ages_s = ((one.mote, age_s(one.called_at)) for one in gateways)
    yield by_mote("gateway_call_age_seconds", "The time since its last call.", ages_s)
    waiting = ((one.mote, one.waiting_bytes) for one in gateways if one.is_heard)
    yield by_mote("gateway_waiting_bytes", "What it has yet to send.", waiting)
    behind = {one.name: one.waiting + one.set_aside for one in office.publishing}
    yield _counts(
        "unpublished", "Readings and events that a destination lacks.", "destination", behind, behind
    )


def _labels_of(view: View, mote: int) -> list[str]:
    """The labels of a mote's metrics: its id, and its name or "", which Prometheus takes as no label."""
    return [str(mote), view.geography.name_of(mote) or ""]


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"frostline_{name}", meaning, value)


def _counts(name: str, meaning: str, label: str, words: Iterable[str], counts: Mapping[Any, int]) -> Metric:
    """A Prometheus gauge with a series for each of `words`, even if its count is 0, so that alerts see no
    absence.
    """
    family = GaugeMetricFamily(f"frostline_{name}", meaning, labels=[label])
    for word in words:
        family.add_metric([word], counts.get(word, 0))
    return family
