"""What `status` and `report` say of a real survey, which is known only by its drone's archive."""

from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from frostline.assessment.risks import answer_of
from frostline.assessment.view import View
from frostline.assessment.wording import counted
from frostline.formats.survey import HOUR_S
from frostline.report.page import write_page
from frostline.watch.office_status import office_facts, office_lines

_NAMED_MAX = 8


def status_facts(view: View) -> dict[str, Any]:
    archive = view.archive
    return {
        "survey": view.name,
        "hour": view.hour,
        "known_as_of": view.known_at,
        "flights": len(archive.flights) if archive else 0,
        "last_flight_at": archive.hour if archive and archive.flights and archive.is_dated else None,
        "readings": view.archived,
        "hours": dict(Counter(hour.label for hour in view.hours)),
        "gaps": view.gaps,
        "motes": dict(archive.visits) if archive else {},
        "to_replace": {one.mote: one.defect and one.defect.value for one in view.to_replace},
        "next_flight": view.next_flight._asdict() if view.next_flight else None,
        "change": view.change and view.change._asdict(),
        "risks": {risk.kind: risk.headline for risk in answer_of(view).risks},
        "troubles": list(troubles(view)),
        "remarks": list(remarks(view)),
    } | office_facts(view)


def status_lines(view: View) -> list[str]:
    return [*overview(view), *troubles(view), *remarks(view)]


def overview(view: View) -> Iterator[str]:
    archive, when = view.archive, view.calendar.when
    if archive and archive.flights:
        last = archive.flights[-1]
        yield (
            f"{view.name} at {when(view.hour)}: {counted(view.archived, 'reading')} from"
            f" {counted(len(archive.reading_counts), 'mote')}, in {counted(len(archive.flights), 'flight')}"
        )
        date = f"at {when(last.at_s / HOUR_S)}" if archive.is_dated else "undated"
        end = "" if last.finished else "; it has not landed"
        yield f"last flight: {date}, with {counted(last.new_readings, 'new reading')}{end}"
        if not (answer := answer_of(view)).risks:
            yield f"at risk: {answer.headline}"
        yield f"hours: {_tally(Counter(hour.label for hour in view.hours))}"
        yield f"motes, as last heard: {_tally(archive.visits)}"
    elif view.office:
        yield f"{view.name} at {when(view.hour)}: {counted(view.archived, 'reading')}, and no flight yet"
        if not (answer := answer_of(view)).risks:
            yield f"at risk: {answer.headline}"
    else:
        yield f"{view.name} at {when(view.hour)}: no flight yet, so nothing is known of its motes"
    yield from office_lines(view)
    if view.change:
        yield from view.change.lines(partial(_some_motes, view))
    if view.next_flight:
        yield f"next flight: {'now, since nothing seals' if view.stoppage else view.next_flight.describe()}"


def troubles(view: View) -> Iterator[str]:
    """The lines of warning that the team must act on, or bear in mind when it uses the readings."""
    return (line for risk in answer_of(view).risks if risk.alarms for line in risk.describe())


def remarks(view: View) -> Iterator[str]:
    yield from (line for risk in answer_of(view).risks if not risk.alarms for line in risk.describe())
    yield from view.archive.source_lines if view.archive else ()
    for line in view.waiting:
        yield f"pending: {counted(line.readings, 'reading')} on {counted(line.motes, 'mote')}. {line.cause}"
    for defect, count in view.defects.items():
        named = [view.geography.label(one.mote) for one in view.to_replace if one.defect is defect]
        more = f" and {count - _NAMED_MAX:,} more" if count > _NAMED_MAX else ""
        yield f"to replace, {defect.value}: motes {', '.join(named[:_NAMED_MAX])}{more}"


def write_report(view: View, path: Path) -> None:
    lines = {one.__name__: list(one(view)) for one in (overview, troubles, remarks)}
    write_page(path, "survey.html", view=view, answer=answer_of(view), **lines)


def _some_motes(view: View, motes: Sequence[int]) -> str:
    more = f" and {len(motes) - _NAMED_MAX:,} more" if len(motes) > _NAMED_MAX else ""
    return ", ".join(map(view.geography.label, motes[:_NAMED_MAX])) + more


def _tally(counts: Counter[Any]) -> str:
    return ", ".join(f"{count:,} {kind}" for kind, count in counts.most_common())
