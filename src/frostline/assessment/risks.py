"""Whether all is well. The live page, both reports, `status` and the metrics take their word from here.

A *station* is a borehole or another sensor, and a *record* is one row of its values.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from typing import Literal, NamedTuple

from frostline.assessment.outlook import Outlook, outlook_of
from frostline.assessment.view import View
from frostline.assessment.wording import counted, some_of
from frostline.drone.coverage import name_spans
from frostline.formats.dates import minute_of
from frostline.office.alarms import name_motes
from frostline.sites.gaps import Gap, may_lack_more
from frostline.sites.stations import BACKDATE

_LOSSES_MAX = 4  # that are told, of the times at which motes fell silent
MADE_GOOD = (
    "Even so, no borehole or sensor of the site file has a gap on {motes}. Rows that were submitted again are"
    " home under other numbers."
)


class Risk(NamedTuple):
    """One reason why all is not well."""

    kind: str
    headline: str
    details: Sequence[str] = ()  # whole sentences
    alarms: Sequence[str] = ()  # lines for a terminal. If there are any, `status` of a real survey exits 1

    def describe(self) -> Sequence[str]:
        return self.alarms or [" ".join([f"AT RISK: {self.headline}.", *self.details])]


class Answer(NamedTuple):
    """Whether all is well, in one line and in full. The tone is "fine" only while the news is current."""

    tone: Literal["trouble", "unknown", "fine"]
    headline: str
    risks: list[Risk]  # the worst first
    notes: list[str]  # whole sentences that ask nothing of anybody


def answer_of(view: View) -> Answer:
    outlook = outlook_of(view)
    risks = [*_of_the_silent(view), *_of_the_mesh(view, outlook), *_of_the_office(view)]
    risks += [*_of_the_sources(view, outlook), *_of_the_site(view)]
    if view.archive and view.archive.was_first_flight_late:
        why = "It came over a window after hour 0, so the motes may have erased their oldest readings."
        risks.append(Risk("late_first_flight", "The first flight was late", [why]))
    notes = list(_notes(view, outlook))
    if risks:
        return Answer("trouble", risks[0].headline, risks, notes)
    if view.known_at is None:
        return Answer("unknown", f"Not known until a flight{' or a round' * bool(view.office)}", risks, notes)
    if outlook.unopened:
        return Answer("unknown", "Not all was looked at", risks, notes)
    if view.office and view.office.gateways and not view.office.heard and view.are_visits_current:
        return Answer("unknown", "No gateway has reported a round lately", risks, notes)
    if view.mesh:
        return Answer("fine", "No sign of trouble", risks, notes)
    if view.office and view.office.heard and view.office.unknown and not view.are_visits_current:
        return Answer(
            "unknown", f"Nothing is known of {counted(len(view.office.unknown), 'mote')}", risks, notes
        )
    if view.is_current and view.has_sealing_stopped is None:
        return Answer("unknown", "It is not known whether the mesh seals", risks, notes)
    then = (
        f"{view.calendar.date(view.known_at)} UTC"
        if view.calendar.start
        else view.calendar.when(view.known_at)
    )
    if view.survey and not view.is_current:
        return Answer("unknown", f"Nothing is known since {then}", risks, ["Nothing was wrong then.", *notes])
    return Answer("fine" if view.is_current else "unknown", f"No sign of trouble as of {then}", risks, notes)


def _of_the_mesh(view: View, outlook: Outlook) -> Iterator[Risk]:
    archive, mesh = view.archive, view.mesh
    if outlook.lacks_a_quorum and view.survey:
        only, how = counted(outlook.standing, "mote"), "left" if mesh else "answered"
        why = f"Only {only} {how}, and it takes {view.survey.quorum:,} to be sure of what is sealed."
        alarm = f"NO QUORUM: only {only} {how}{'' if mesh else ' when last called'}"
        yield Risk("no_quorum", "Too few motes", [why], [alarm])
    if view.next_flight and view.next_flight.hours_left < 0:
        why = "The flight is overdue, so the motes may be erasing readings that have not come home."
        alarm = f"OVERDUE: the next flight was due {-view.next_flight.hours_left:g} hours ago"
        yield Risk("overdue", "Readings may be erased", [why], [alarm])
    if view.stoppage:
        cause = ". ".join(view.stoppage)
        is_sure = mesh or view.is_sealing_by_the_office is False
        details = [f"Sealing {'is' if is_sure else 'may be'} held up. {cause}"]
        headline = "Sealing has stopped" if is_sure else "Sealing may have stopped"
        if mesh and mesh.split:
            headline, details = "The mesh is split", [*details, f"There is {mesh.split}."]
        yield Risk("not_sealing", headline, details, [f"NOT SEALING: {cause}"])
    if archive and archive.damage:
        yield Risk(
            "damaged", "The archive is damaged", [f"{line}." for line in archive.damage], archive.damage
        )
    if archive and not archive.is_dated:
        why = (
            "The last flight's clock was in doubt, so it vouches for no hour and counts no mote as sound. Set"
            " the drone's clock right, and fly again."
        )
        yield Risk("undated", "The last flight has no date", [why])
    if view.gaps:
        gap = f"{name_spans(view.gaps, view.calendar)} may lack sealed readings"
        details = [f"Gap: {gap}." if archive else f"Gap: {gap}, by this run's own flights."]
        if archive and archive.flights and not archive.flights[-1].finished:
            details.append("The last flight is still in the air, or was cut off.")
        yield Risk("gap", "Hours may be missing", details, [f"GAP: {gap}"])
    if archive and archive.is_old:
        alarm = "OLD ARCHIVE: its flights cover nothing; merge the newest into it, or fly with --recover"
        yield Risk("old_archive", "The archive is an old one", [f"{alarm}."], [alarm])
    if outlook.late:
        waited = f"{counted(outlook.late, 'mote')} had waited over 3 hours for a seal"
        why = (
            f"{waited}. The mesh may be split, or offered more than it can carry. Until they seal, such"
            " readings may come home only if the drone meets their mote."
        )
        is_stalled = view.has_sealing_stopped and not view.stoppage
        yield Risk(
            "late",
            "Sealing is late",
            [why],
            [f"NOT SEALING: {waited}, and nothing had sealed"] if is_stalled else [],
        )
    if outlook.spare == 0:
        only = counted(outlook.sound, "mote")
        why = f"Only {only} can be counted on, and it takes them all to be sure of what is sealed."
        yield Risk("few_sound", "No mote to spare", [why])
    elif outlook.has_too_few_sound:
        yield Risk("few_sound", "Too few motes are sound", [_unsound(outlook)])


def _of_the_silent(view: View) -> Iterator[Risk]:
    """The risks of motes that the office no longer hears, with a line for each group that fell together.

    A few such motes are a risk. Those of one of the office's open alarms are an alarm here too.
    """
    if not (office := view.office):
        return
    for kind, losses, words in (
        ("silent", office.silent, "silent"),
        ("out_of_reach", office.lost, "silent or out of the gateways' reach"),
    ):
        if count := sum(len(one.motes) for one in losses):
            lines = [
                f"{counted(len(motes), 'mote')}, {_last_heard(view, at)}: {name_motes(motes, view.geography)}"
                for motes, at in sorted(losses, key=lambda one: -len(one.motes))[:_LOSSES_MAX]
            ]
            if others := len(losses) - len(lines):
                lines.append(f"Others fell at {counted(others, 'more time')}")
            is_a_region = any(not office.alarmed.isdisjoint(one.motes) for one in losses)
            alarms = [f"{kind.replace('_', ' ').upper()}: {line}" for line in lines if is_a_region]
            headline = f"{counted(count, 'mote')} {'are' if count > 1 else 'is'} {words}"
            yield Risk(kind, headline, [f"{line}." for line in lines], alarms)


def _last_heard(view: View, hour: float | None) -> str:
    return "never heard" if hour is None else f"last heard at {view.calendar.when(hour)}"


def _of_the_office(view: View) -> Iterator[Risk]:
    if not (office := view.office) or not office.gateways:
        return
    label = view.geography.label

    def risk(kind: str, headline: str, label: str, lines: list[str]) -> list[Risk]:
        details = [f"{line[0].upper()}{line[1:]}." for line in lines]
        return [Risk(kind, headline, details, [f"{label}: {line}" for line in lines])] if lines else []

    if not office.is_running:
        since = "" if office.saved_at is None else f" since {view.calendar.when(office.saved_at)}"
        why = f"the office has saved nothing{since}, so it has stopped or its disk is full"
        yield from risk("office_stopped", "The office is not running", "OFFICE STOPPED", [why])
    unheard = [
        f"gateway {label(one.mote)} was {_last_heard(view, one.called_at)}"
        for one in office.gateways
        if one.is_overdue or (not one.is_heard and one.called_at is not None and not office.is_running)
    ]
    yield from risk("gateway_unheard", f"{counted(len(unheard), 'gateway')} not heard", "NOT HEARD", unheard)
    full = [
        f"the disk of gateway {label(one.mote)} is full, so new readings must wait for a flight"
        for one in office.gateways
        if one.is_disk_full
    ]
    yield from risk("gateway_full", "A gateway's disk is full", "DISK FULL", full)
    held_up = [
        f"{one.name} has {counted(one.waiting, 'message')} waiting: {one.trouble}"
        for one in office.publishing
        if one.trouble and one.waiting
    ]
    held_up += [
        f"{one.name} has refused {counted(one.set_aside, 'message')}, such as {one.refusal}"
        for one in office.publishing
        if one.refusal
    ]
    yield from risk("not_publishing", "Publishing is held up", "NOT PUBLISHING", held_up)
    if false := [one.mote for one in office.gateways if one.false_batches]:
        why = (
            f"Gateway {name_motes(false, view.geography)} has sent false readings, which were dropped. It or"
            " another mote may be captured. Once that is settled, withdraw the gateway and admit it anew."
        )
        yield Risk("false_readings", "False readings have come", [why])


def _of_the_sources(view: View, outlook: Outlook) -> Iterator[Risk]:
    for kind, words in ("lost", "lost or in doubt"), ("missing", "missing"), ("refused", "refused"):
        if not (losses := [one for one in view.losses if one.kind == kind]):
            continue
        by_cause = Counter[tuple[str, str]]()
        for one in losses:
            by_cause[one.label, one.remark] += one.readings
        details = [
            f"{label}: {counted(count, 'reading')}. {remark}" for (label, remark), count in by_cause.items()
        ]
        motes = sorted({one.mote for one in losses})
        details.append(f"They are of {_name_motes(view, motes)}.")
        if made_good := [mote for mote in motes if view.is_made_good(mote)]:
            details.append(MADE_GOOD.format(motes=_name_motes(view, made_good)))
        least = "At least " * any(one.is_least for one in losses)
        yield Risk(kind, f"{least}{counted(by_cause.total(), 'reading')} {words}", details)
    if reflashed := _reflashed(view, view.archive.newly_reflashed if view.archive else ()):
        yield Risk(
            "another_flash",
            f"{counted(len(reflashed), 'mote')} may have lost readings",
            [_why_lost(view, reflashed)],
        )
    if faulty := view.giving_error_codes:
        why = (
            f"The latest profile of {_name_motes(view, faulty)} has an error code in place of a temperature."
        )
        yield Risk("error_codes", f"Error codes from {counted(len(faulty), 'mote')}", [why])
    if view.archive and (full := view.archive.full):
        why = (
            f"The flash of {_name_motes(view, full)} had no room when the drone last met it. A full mote"
            " refuses new readings, until some of its own have sealed or have been fetched."
        )
        yield Risk("full", f"{counted(len(full), 'mote')} had a full flash", [why])
    details = []
    if outlook.silent:
        details.append(
            f"{counted(outlook.silent, 'mote')} did not answer, and may be dead. What a dead mote had not"
            " sealed since the drone last heard it may be lost."
        )
    if outlook.unlinked:
        details.append(
            f"{counted(outlook.unlinked, 'mote')} had no good link. Such a mote's readings may not seal, and"
            " then come home only if the drone meets it."
        )
    if details:
        yield Risk(
            "cut_off", f"The readings of {counted(outlook.silent + outlook.unlinked, 'mote')}", details
        )


def _reflashed(view: View, motes: Iterable[int]) -> list[int]:
    """Of these motes with another flash, those that may lack readings for it. A run's ledger knows better."""
    return [] if view.mesh else [mote for mote in sorted(motes) if not view.is_made_good(mote)]


def _why_lost(view: View, motes: Sequence[int]) -> str:
    return (
        f"The drone found {_name_motes(view, motes)} with another flash, as after a wipe or a restore."
        " Readings that had not sealed before that may be lost, and nothing can count them."
    )


def _of_the_site(view: View) -> Iterator[Risk]:
    if view.site_error:
        yield Risk("site_file", "The site file cannot be read", [f"{view.site_error}."])
    if stopped := [name for name, one in view.stations.items() if one.has_stopped]:
        why = f"No recent values have come from {some_of(stopped)}."
        yield Risk("site_stopped", f"{counted(len(stopped), 'logger')} stopped", [why])
    if empty := [name for name, one in view.stations.items() if one.is_empty]:
        why = f"Nothing has come home from a logger of {some_of(empty)}."
        yield Risk("site_no_data", f"No data from {counted(len(empty), 'logger')}", [why])
    if faulty := [f"{name} ({some_of(one.faulty)})" for name, one in view.stations.items() if one.faulty]:
        why = (
            f"The latest records of {some_of(faulty)} have only error codes, empty cells or impossible values"
            " there. If a sensor is known to be broken, discard its values in the site file."
        )
        yield Risk("site_faulty", f"No good values from sensors of {counted(len(faulty), 'station')}", [why])
    gapped = {name: one for name, one in view.stations.items() if one.lacking and not one.is_empty}
    if gaps := {name: one.counted_gaps for name, one in gapped.items()}:
        advice = list(_advice_on(gaps))
        if replaced := [name for name, one in gapped.items() if one.lacks_rows_of_a_former_mote]:
            advice.append(f"If the former mote of {some_of(replaced)} is dead, first {BACKDATE}.")
        is_open = any(one.is_open for one in gapped.values())
        yield Risk("site_gaps", _name_lacking(gaps, is_open), advice)
    if view.site and (unread := view.site.unread):
        readings = counted(sum(one.readings for one in unread), "reading")
        yield Risk("site_unread", f"{readings} in no series", [f"{unread[0]}."])


def _name_lacking(gaps: Mapping[str, Sequence[Gap]], is_open: bool) -> str:
    """A headline that names the stations (boreholes or other sensors) which lack records.

    `gaps` is by station. A station whose gaps have no count may have lost nothing, so it is named apart.
    """
    sure = [name for name, its_own in gaps.items() if any(gap.records for gap in its_own)]
    unsure = [name for name in gaps if name not in sure]
    if not sure:
        return f"{some_of(unsure)} may lack records"
    every = [gap for name in sure for gap in gaps[name]]
    records = "at least " * (is_open or may_lack_more(every)) + counted(
        sum(gap.records for gap in every), "record"
    )
    lacks = f"{some_of(sure)} {'lack' if len(sure) > 1 else 'lacks'} {records}"
    return f"{lacks}, and {some_of(unsure)} may lack some" if unsure else lacks


def _advice_on(gaps: Mapping[str, Sequence[Gap]]) -> Iterator[str]:
    """Yield advice to the user on how to fill these gaps in the stations' records.

    A gap of no length stands for the time before a station's first record, which cannot be filled.
    """
    if dated := [gap for its_own in gaps.values() for gap in its_own if gap.from_s < gap.until_s]:
        latest = minute_of(datetime.fromtimestamp(max(gap.from_s for gap in dated), UTC))
        which = f"The latest of {len(dated):,} gaps" if len(dated) > 1 else "The gap"
        yield f"{which} begins at {latest} UTC. If the logger has those rows, submit its file with --again."
    if undated := [
        name for name, its_own in gaps.items() if any(gap.from_s == gap.until_s for gap in its_own)
    ]:
        yield (
            f"Rows from before the first record of {some_of(undated)} may be lost. To settle that, give each"
            " deployment its `from` in the site file."
        )


def _notes(view: View, outlook: Outlook) -> Iterator[str]:
    if outlook.made_good:
        yield f"{counted(outlook.made_good, 'lost reading')} had a row that was submitted again, and is home."
    if view.archive and (earlier := _reflashed(view, view.archive.reflashed - view.archive.newly_reflashed)):
        yield _why_lost(view, earlier)
    if outlook.unopened:
        yield (
            f"Not looked at: {counted(outlook.unopened, 'reading')} that the run's own flights may have"
            " brought. `frostline report` tells which."
        )
    if outlook.on_the_motes:
        unsealed = f", of which {outlook.unsealed:,} can be lost with one mote until sealed"
        how = unsealed if outlook.unsealed else "" if view.losses else ", all sealed"
        yield f"Still on the motes: {counted(outlook.on_the_motes, 'reading')}{how}."
    elif not view.mesh and view.office and view.office.heard:
        yield "New readings come through the gateways. Only a flight can show that none is lacking."
    elif not view.mesh:
        since = "the start" if view.known_at is None else view.calendar.when(view.known_at)
        yield f"All that was measured since {since} is only on the motes, and cannot be seen from here."
    if view.office and (new := [one.mote for one in view.office.gateways if one.called_at is None]):
        yield f"Gateway {name_motes(new, view.geography)} is admitted, and has never called."
    is_a_risk = outlook.lacks_a_quorum or outlook.has_too_few_sound
    if outlook.spare:
        when = "are sound" if view.mesh else "were sound when last heard"
        sound = f"{counted(outlook.sound, 'mote')} that {when}"
        yield f"Sealed readings would outlast the loss of {outlook.spare:,} of the {sound}."
    elif outlook.spare is None and outlook.is_young:
        yield "A mote is behind until a window after the drone first met it."
    elif outlook.spare is None and outlook.standing > outlook.sound and not is_a_risk:
        yield _unsound(outlook)


def _unsound(outlook: Outlook) -> str:
    motes = counted(outlook.standing - outlook.sound, "mote")
    return f"{motes} may have lost data, or missed some while off the roster, or cannot read it."


def _name_motes(view: View, motes: Sequence[int]) -> str:
    return f"mote{'s' * (len(motes) > 1)} {some_of(list(map(view.geography.label, motes)))}"
