"""What a drone's archive knows, all of it read at one instant."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from math import floor, inf

from frostline.assessment.batteries import flat_at
from frostline.assessment.off_route import motes_as_shown, unused_ids
from frostline.assessment.profiles import is_ahead, may_be_latest
from frostline.assessment.sealing import has_sealed_lately, stalled_motes
from frostline.assessment.states import Cause, Waiting
from frostline.drone.archive import GOOD_LINK_PERCENT, Archive, MoteRow, Readings
from frostline.drone.archive.sources import Account, accounts_of, doubts_by_hour, source_lines
from frostline.drone.decode import Recovered
from frostline.drone.messengers import MEASURING_S
from frostline.drone.state.devices import Devices
from frostline.drone.waits import VISIT_S_MAX, late_motes
from frostline.exports.metadata import SurveyMetadata
from frostline.formats.probe import own_time_s
from frostline.formats.reading import is_clamped
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.seal_bound import fewest_holders, most_silent

# An archive cannot tell who is dead, so its causes are fewer than a run's, and less sure.
_SILENT = "Its source did not answer", "It may be dead. These were pending when it was last heard."
_NO_LINK = "Its source has no good link", "Move the mote, or place another within its reach."
_TOO_FEW = (
    Cause.TOO_FEW.value[0],
    "A seal needs more holders than answered. Unless the rest were only out of the drone's reach, add motes.",
)
_STALLED = (
    Cause.SILENT.value[0],
    f"Unless they were only out of the drone's reach, readings wait for them. {Cause.SILENT.value[1]}",
)
_NO_ROUND_SEALED = (
    "The motes' last rounds sealed nothing",
    "If motes have died, fly over the whole site with --roll-call. Otherwise look at their links.",
)
LATE = (
    "Its source has waited over 3 hours",
    "A healthy mesh seals within 90 minutes. This one may be split, or offered more than it can carry.",
)
_UNDECIDED = (
    "No round had sealed it yet",
    "A healthy mesh seals within 90 minutes. The next flight will tell.",
)
CAUSES = _SILENT[0], _NO_LINK[0], _TOO_FEW[0], _STALLED[0], LATE[0], _UNDECIDED[0]
_FEW_READINGS = 100  # of one mote, which are as quickly read as searched
_UNHEARD = "silent", "retired"
_TROUBLES = {
    "rounds_left": "it has left a round early since it booted",
    "budget_exhausted": "it has run out of frames since it booted",
    "flash_errors": "its flash has failed since it booted",
}


class ArchiveView:
    """The facts of one archive that the views need.

    Of the readings it keeps only those that may be a mote's latest, since an archive may hold years of them.
    """

    def __init__(self, archive: Archive, metadata: SurveyMetadata) -> None:
        archive.check_recent()
        self.name = archive.survey_name()
        self.damage = archive.damage()
        self.start = archive.start()
        self.depths_m = archive.depths_m()
        self.places = archive.places()
        self.flights = archive.flights()
        self.undated = archive.undated_flights().keys()
        self.is_dated = len(self.flights) - 1 not in self.undated  # the last of them
        self.gaps = archive.gaps()
        self.early_hours = archive.early_hours()
        self.was_first_flight_late = archive.was_first_flight_late()
        self.judged = archive.judged()
        hours = archive.every_hour()
        self.hours, self.later_hours = hours[: len(self.judged)], hours[len(self.judged) :]
        self.accounts = accounts_of(archive)
        flown_s = self.hour * HOUR_S  # a silence that began later is one that every mote has
        begun = {
            mote: one._replace(silences=[span for span in one.silences if span[0] < floor(flown_s)])
            for mote, one in self.accounts.items()
        }
        self.doubts = doubts_by_hour(begun, len(self.judged))
        self.source_lines = source_lines(self.accounts, archive)
        self.chain = archive.chain()
        self.damaged_hours = archive.damaged_hours()
        self.motes = archive.motes()
        self.unused = unused_ids(archive)
        self.reading_counts = archive.reading_counts()
        metadata = metadata.or_else(self.start, self.depths_m)
        self.landings_s = archive.landings_s()
        self.last_readings: list[Recovered] = []
        self.fetched_s: dict[str, float] = {}  # of those
        self.late = late_motes(archive)
        stamps_s = []
        self.state = rosters = archive.rosters()
        self.is_old = rosters is not None and rosters.staleness.is_old
        for mote in self.reading_counts:
            found = _latest_and_pending(archive, mote, metadata, self.landings_s)
            readings, flights = list(found.rows()), dict(zip(found.reading, found.flight, strict=True))
            fetched_s = {reading: self.landings_s.get(flight, inf) for reading, flight in flights.items()}
            for one in may_be_latest(readings, metadata, fetched_s):
                self.last_readings.append(one)
                self.fetched_s[one.reading] = fetched_s[one.reading]
            stamps_s += [one.at_s for one in readings if not is_ahead(one.at_s, fetched_s[one.reading])][-1:]
        self.newest_at = max(stamps_s) / HOUR_S if stamps_s else None  # the hour of its latest reading
        self.stalled = stalled_motes(archive, self.late)
        if all(self.motes[mote].state in _UNHEARD for mote in self.late) or has_sealed_lately(archive):
            self.motes = motes_as_shown(archive)  # or else the stoppage speaks against all that were not met
        self.motes = [_with_seals_since(archive, row) for row in self.motes]
        devices, since_s = rosters.devices if rosters else Devices(), flown_s - archive.windows().longest_s
        self.reflashed = devices.reflashed  # these have had another flash, and the next within a window
        self.newly_reflashed = {
            mote for mote in self.reflashed if devices.replaced_s.get(mote, inf) >= since_s
        }
        self.newly_met = newly_met(archive, self.accounts)
        self.visits = Counter(row.state for row in self.motes)
        members = [row for row in self.motes if rosters is None or row.mote in rosters.members.standing]
        self.sound = {row.mote for row in members if row.state == "current"}
        # A retired mote is waited for like any other, until a roll call writes it off.
        self.silent_members = sum(row.state in _UNHEARD for row in members)
        heard = (row for row in self.motes if row.state not in _UNHEARD)
        self.full = [row.mote for row in heard if row.health and row.health.room_bytes == 0]
        self.reports = archive.last_health()
        self.flat_at = {mote: flat_at(one.discharge) for mote, one in archive.summaries().items()}  # as hours
        linked = {
            mote
            for mote, link in archive.links()
            if min(link.percent_in, link.percent_out) >= GOOD_LINK_PERCENT
        }
        measured = {mote for mote, report in self.reports.items() if report.vitals.up_s >= MEASURING_S}
        self.unlinked = {mote for mote in measured - linked if self.motes[mote].state not in _UNHEARD}

    @property
    def found_gone(self) -> dict[int, float]:
        """The motes that flights have found silent, or have retired, each with the last flight's hour."""
        return {row.mote: self.hour for row in self.motes if row.state in _UNHEARD}

    @property
    def is_sure_since_first_met(self) -> bool:
        """Whether the last flight found a quorum that has lost nothing since the drone first met the motes.

        Those motes may still be listed as `behind`, for a window after that first meeting.
        """
        return any(0 < cover.since_s <= self.chain.unwatched_s for cover in self.chain.covers[-1:])

    @property
    def hour(self) -> float:
        """The survey hour of the last flight, or of the last flight that has a date."""
        return self.flights[-1].at_s / HOUR_S if self.flights else 0.0

    @property
    def known_at(self) -> float | None:
        """The survey hour of the last landing whose date can be trusted, or None."""
        return max((at_s / HOUR_S for at_s in self.landings_s.values() if at_s < inf), default=None)

    def waiting(self, survey: Survey | None) -> list[Waiting]:
        """The pending readings by cause, the largest first, from the motes' own counts when last heard."""
        of_the_mesh = self._lack_of_motes(survey) if survey else None
        sources = defaultdict(list)
        for row in self.motes:
            if row.health and row.health.pending:
                cause = (
                    _SILENT
                    if row.state in _UNHEARD
                    else _NO_LINK
                    if row.mote in self.unlinked
                    else of_the_mesh or (LATE if row.mote in self.late else _UNDECIDED)
                )
                sources[cause].append(row)
        lines = [
            Waiting(*cause, _pending(rows), len(rows), float("nan"), 0, dict(self._troubles(rows)))
            for cause, rows in sources.items()
        ]
        return sorted(lines, key=lambda line: -line.readings)

    def stoppage(self, survey: Survey) -> tuple[str, str] | None:
        """What keeps the mesh from sealing, and its cure, or None.

        If the flight met sources that had waited, their own word says more than the other motes' rounds.
        """
        has_met_one = any(self.motes[mote].state in ("current", "behind") for mote in self.late)
        is_stalled = self.state is not None and self.state.deadline.stalled and not has_met_one
        return self._lack_of_motes(survey) or (_NO_ROUND_SEALED if is_stalled else None)

    def _lack_of_motes(self, survey: Survey) -> tuple[str, str] | None:
        """Why too few motes may be present for a seal, and the cure, or None.

        Motes that no flight has called count as present, since they may well be there.
        """
        if not self.flights:
            return None
        in_service = max(len(self.motes), survey.motes) - self.visits["retired"] - len(self.unused)
        if in_service - self.visits["silent"] < fewest_holders(in_service, 0, survey.holders):
            return _TOO_FEW
        return _STALLED if self.silent_members > most_silent(survey.quorum) else None

    def _troubles(self, rows: list[MoteRow]) -> Iterator[tuple[str, int]]:
        reported = [row for row in rows if row.mote in self.reports]
        for counter, text in _TROUBLES.items():
            if troubled := [row for row in reported if getattr(self.reports[row.mote].vitals, counter)]:
                yield text, _pending(troubled)


def newly_met(archive: Archive, accounts: Mapping[int, Account]) -> set[int]:
    """The motes that are `behind` only because the drone first met them less than a window ago."""
    if not archive.chain().unwatched_s:  # the testbed's motes are `current` from their first hour
        return set()
    summaries, window_s, found = archive.summaries(), archive.windows().longest_s, set()
    for row in archive.motes():
        if row.state == "behind" and (
            reports := summaries[row.mote].reports if row.mote in summaries else ()
        ):
            first, last, account = reports[0], reports[-1], accounts[row.mote]
            has_broken_off = any(first.heard_s < until_s < inf for _, until_s in account.silences)
            has_lost = account.holes or last.vitals.flash_errors or last.vitals.damage_found
            if last.heard_s < first.heard_s + window_s + HOUR_S and not (has_broken_off or has_lost):
                found.add(row.mote)
    return found


def _latest_and_pending(
    archive: Archive, mote: int, metadata: SurveyMetadata, landings_s: dict[int, float]
) -> Readings:
    """Load just enough of the mote's readings to find its latest one and all its pending ones.

    The older readings are packed in blocks. Those are skipped if the last reading is plainly later, by every
    clock.
    """
    summary, probe = archive.summaries()[mote], metadata.probe
    measured_s = at_s = summary.last_s
    if probe and summary.last_own_s:
        measured_s = summary.last_own_s - metadata.start.timestamp() if metadata.start else -inf
    since_s = measured_s - HOUR_S  # for another logger's depths of that time
    is_plain = (
        not (summary.moved or summary.in_doubt or is_clamped(at_s)) and measured_s <= at_s + VISIT_S_MAX
    )
    closed_until_s = archive.closed_until_s(mote)
    has_many = closed_until_s > -inf or summary.readings > _FEW_READINGS  # the office's are in no block
    if is_plain and has_many and closed_until_s < since_s:
        found = archive.pending_or_since(mote, since_s)
        payload = found.payload[-1]
        is_latest = not probe or (probe.has_packed([payload]) and own_time_s(payload) == summary.last_own_s)
        if is_latest and at_s <= landings_s.get(found.flight[-1], inf) + VISIT_S_MAX:
            return found
    return archive.columns_of(mote)


def _with_seals_since(archive: Archive, row: MoteRow) -> MoteRow:
    """The row of a mote that is no longer heard, less the pending readings that have proved sealed."""
    if not (row.state in _UNHEARD and row.health and row.health.pending):
        return row
    visits = archive.visits_of(row.mote)
    if not any(one.is_emptied and one.flight == visits[-1].flight for one in visits):  # some may not be home
        return row
    still = archive.pending_or_since(row.mote, inf).state.count("pending")
    return row._replace(health=row.health._replace(pending=min(row.health.pending, still)))


def _pending(rows: list[MoteRow]) -> int:
    return sum(row.health.pending for row in rows if row.health)
