"""Whether all is well. The live page, both reports, `status` and the metrics take their word from here."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from frostline.assessment.outlook import Outlook, outlook_of
from frostline.assessment.view import View
from frostline.assessment.wording import counted
from frostline.drone.coverage import name_spans

_NAMED_MAX = 3


class Risk(NamedTuple):
    """One reason why all is not well."""

    kind: str
    headline: str
    lines: Sequence[str] = ()  # that say more
    fails: bool = False  # `status`, of a real survey

    def describe(self) -> Sequence[str]:
        return self.lines if self.fails else [". ".join([f"AT RISK: {self.headline}", *self.lines])]


def risks_of(view: View) -> list[Risk]:
    """The worst first."""
    outlook = outlook_of(view)
    risks = [*_of_the_mesh(view, outlook), *_of_the_sources(view, outlook), *_of_the_site(view)]
    if view.archive and view.archive.was_first_flight_late:
        risks.append(Risk("late_first_flight", "The first flight was late"))
    return risks


def _of_the_mesh(view: View, outlook: Outlook) -> Iterator[Risk]:
    archive, mesh = view.archive, view.mesh
    if outlook.lacks_a_quorum:
        line = (
            f"NO QUORUM: only {counted(outlook.standing, 'mote')}"
            f" {'left' if mesh else 'answered when last called'}"
        )
        yield Risk("no_quorum", "Too few motes", [line], True)
    if view.next_flight and view.next_flight.hours_left < 0:
        line = f"OVERDUE: the next flight was due {-view.next_flight.hours_left:g} hours ago"
        yield Risk("overdue", "Readings may be erased", [line], True)
    if view.stoppage:
        headline = "Sealing has stopped" if mesh else "Sealing may have stopped"
        line = f"NOT SEALING: {'. '.join(view.stoppage)}"
        yield Risk("not_sealing", "The mesh is split" if mesh and mesh.split else headline, [line], True)
    if archive and archive.damage:
        yield Risk("damaged", "The archive is damaged", archive.damage, True)
    if archive and not archive.is_dated:
        yield Risk("undated", "The last flight has no date")
    if view.gaps:
        line = f"GAP: {name_spans(view.gaps, view.calendar)} may lack sealed readings"
        yield Risk("gap", "Hours may be missing", [line], True)
    if archive and archive.is_old:
        line = "OLD ARCHIVE: its flights cover nothing; merge the newest into it, or fly with --recover"
        yield Risk("old_archive", "The archive is an old one", [line], True)
    if outlook.late:
        yield Risk("late", "Sealing is late")
    if outlook.spare == 0 or outlook.has_too_few_sound:
        yield Risk("few_sound", "No mote to spare" if outlook.spare == 0 else "Too few motes are sound")


def _of_the_sources(view: View, outlook: Outlook) -> Iterator[Risk]:
    if lost := sum(line.readings for line in outlook.in_doubt) - outlook.made_good:
        yield Risk("lost", f"{counted(lost, 'reading')} lost or in doubt")
    if view.archive and not view.mesh:  # a run has these among the lost
        for kind, readings in ("missing", view.archive.lacking), ("refused", view.archive.refused):
            if readings:
                yield Risk(kind, f"{counted(readings, 'reading')} {kind}")
    if motes := outlook.silent + outlook.unlinked:
        why = f"{outlook.silent:,} did not answer, and {outlook.unlinked:,} had no good link"
        yield Risk("cut_off", f"The readings of {counted(motes, 'mote')}", [why])


def _of_the_site(view: View) -> Iterator[Risk]:
    if isinstance(site := view.site, str):
        yield Risk("site_file", "The site file cannot be read", [site])
    elif site:
        if site.stopped:
            line = f"No recent values have come from {_named(site.stopped)}"
            yield Risk("site_stopped", f"{counted(len(site.stopped), 'logger')} stopped", [line])
        if site.empty:
            line = f"Nothing has come home from a logger of {_named(site.empty)}"
            yield Risk("site_no_data", f"No data from {counted(len(site.empty), 'logger')}", [line])
        if site.unread:
            unread = counted(sum(one.readings for one in site.unread), "reading")
            yield Risk("site_unread", f"{unread} in no series", [str(site.unread[0])])


def _named(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED_MAX]) + " and others" * (len(names) > _NAMED_MAX)
