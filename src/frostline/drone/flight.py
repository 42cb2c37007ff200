"""A flight for the archive: the drone visits motes one by one, decodes as it goes, and stops when it is sure.

It must bring home all that was sealed when it set out. Whatever a request brings is saved before the next is
sent, so it can be killed at any instant. The mesh's time may run on meanwhile: a batch that had sealed by
the take-off was voted for before every visit, and one that seals later is left to the next flight.
A testbed's flight (`dump.py`) makes the same visits.

A flight's *cover* is the span of time for which it fetched all that sealed. The *survey state* is what the
drone remembers of rosters, keys, clocks and devices (state/). A mote's *horizon* is the time since which it
has lost nothing.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from math import floor, inf
from typing import NamedTuple, Protocol, TypeVar

from frostline.drone.archive import Archive, Health, HealthRow, MoteState
from frostline.drone.clock_check import AGREES_WITHIN_S, ClockCheck
from frostline.drone.collector import Collector, HeardSoFar, VisitEnd
from frostline.drone.coverage import Cover, date_of, whole_hour_s
from frostline.drone.encounters import Encounters, Meet, in_turn
from frostline.drone.messengers import messengers
from frostline.drone.next_flight import leaves_nothing, unfetched_since_s
from frostline.drone.notices import NoticeGate
from frostline.drone.resizing import sizing_of
from frostline.drone.state import SurveyState
from frostline.drone.state.survey_state import RollCall
from frostline.drone.state.visit_names import VisitName
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL, Verdict, hours_in_window
from frostline.drone.visit_client import (
    BackupCheck,
    Dialogue,
    Expect,
    VisitClient,
    VisitContext,
    VisitFailed,
    run_dialogue,
    visit_mote,
)
from frostline.errors import Malformed, UserError
from frostline.formats.survey import HOUR_S, Survey, ids_max
from frostline.formats.visit import WAS_OVERLOADED
from frostline.geo.geography import UNKNOWN, Geography, Point
from frostline.mote.protocols import is_a_round

# With a third of all frames lost, this takes a living mote for silent once in ten thousand times.
TRIES_PER_REQUEST = 16
_OPENINGS = 3  # of one visit, if the drone is paused or the link is slow while it opens
MERGE_THE_NEWEST = (
    "add the survey's newest archive to this one with `frostline archive merge`; do not replace this one,"
    " since each may have the only copy of some readings"
)
WAY_ON = f"{MERGE_THE_NEWEST}. If the newest is lost, fly with --recover and the ids of all your motes"

_Result = TypeVar("_Result")


class RadioLink(Protocol):
    """The interface to the drone's clock and radio, which are all that a flight knows of the world."""

    def now_s(self) -> float:
        """The time by the drone's clock, in seconds since the survey began."""

    def ask(self, mote: int, frame: bytes) -> Iterable[bytes]:
        """Send one frame, and return those that came back."""


class FlightSetup(NamedTuple):
    """What the drone is told before it sets out."""

    survey: Survey
    positions_m: Sequence[Point | None]  # by mote, for as many as it is told
    rosters: SurveyState  # which a flight changes
    keep: Callable[[SurveyState], None]  # a testbed's own durable copy. The archive always gets one first
    geography: Geography = UNKNOWN
    clock: ClockCheck | None = None  # a real drone's. A testbed's clock is true, and never goes back
    roster_witnesses: float = WITNESSES_OF_A_SEAL  # so many motes with a newer roster prove `rosters` old
    may_be_a_backup: bool = False  # as a real archive may. Then one mote proves it, by a roster or a key
    expect: Expect = lambda _mote, _exchange: None
    is_recovery: bool = False  # `rosters` was recovered for this very sortie, so no copy of it has flown
    vouched_for: Collection[int] = ()  # the operator's word that these may be given the key in use
    calls_roll: bool = True  # as in a `VisitContext`
    nonce_lead_s: float = 0  # likewise
    has_later_sorties: bool = False  # one of which may call the roll

    @property
    def placed(self) -> dict[int, Point]:
        return {mote: place_m for mote, place_m in enumerate(self.positions_m) if place_m}


@dataclass(slots=True)
class VisitSummary:
    """What one flight got from one mote."""

    mote: int
    state: MoteState = "silent"
    codewords: int = 0
    useful: int = 0  # of them: those that added rank


class PausedFlight(NamedTuple):
    """What a flight must remember from one sortie to the next. Each sortie must check its own clock again."""

    at_s: float
    heard: HeardSoFar
    visits: list[VisitSummary]
    answered: set[int]
    without_time: set[int]
    other_formats: dict[int, int]
    newer_rosters: set[int]
    replaced: set[int]
    without_key: frozenset[int]
    was_overruled: bool  # most motes of some sortie disagreed with its confirmed clock
    twins: frozenset[int]
    told_ids: int
    keyless: frozenset[int]  # as in a `BackupCheck`
    replied: frozenset[int] = frozenset()  # to a probe


class FlightResult(NamedTuple):
    """What the archive says once a flight has landed."""

    verdicts: dict[int, Verdict]  # by hour of the window
    missing_rank: dict[int, int]  # by undecodable hour
    motes_wanted: int  # the most rank that one batch of those hours lacks
    gaps: list[tuple[int, int]]  # the first and last of each run of hours, since hour 0, that is a gap
    open_gaps: list[tuple[int, int]]  # what is left of them without the hours that an earlier flight gave up
    has_a_cover: bool  # it heard a quorum that counts, by a clock and a record that it could trust
    awaited: list[int]  # the motes that may hold what it could not fetch, if it has put no deadline off
    may_hold: list[int]  # the motes that may have held readings which it has not fetched (held_pages.py)


class Flight:
    """One flight of the drone, which writes to the archive as it goes.

    Call `retire` if need be, exhaust `fly` or `fly_past`, perhaps `call_roll`, and then `land`. Or call
    `pause` after `fly_past`, and give its result to the next sortie's `Flight`.
    """

    def __init__(
        self, setup: FlightSetup, link: RadioLink, archive: Archive, paused: PausedFlight | None = None
    ) -> None:
        if setup.survey.first_window_hours:
            setup.rosters.sizings.note_made(sizing_of(setup.survey))
        setup.rosters.end_lapsed_windows()
        survey = setup.rosters.as_changed(setup.survey)
        if not is_a_round(survey.protocol):
            raise UserError(f"the survey's protocol {survey.protocol!r} is unknown to this drone")
        take_off_s = _take_off_s(paused, archive) if paused else None
        self.at_s = float(link.now_s()) if take_off_s is None else take_off_s
        self.hours = hours_in_window(survey, self.at_s)
        self.rosters = setup.rosters
        self.rosters.facts.note_survey(survey)
        self._first_version = self.rosters.members.standing.version
        self.roll_call: RollCall | None = None
        self.briefed: set[int] | None = None  # told a roll call's news, if it had any, and able to pass it on
        self.visits: dict[int, VisitSummary] = {}  # in the order of meeting
        self.answered: set[int] = set()  # the motes that opened a visit. A roll call takes in these
        self.clock = setup.clock or ClockCheck(is_trusted=True)
        self.misdated: list[int] = []  # the earlier flights whose clocks it has shown to be wrong
        self.without_time: set[int] = set()  # the motes that were met only while the clock was in doubt
        self.with_declined_key: set[int] = set()  # the motes for whose sake it called no roll
        # By mote, and by the mark of each board that this sortie has emptied: whether it is owed no more.
        self._emptied: dict[int, dict[bytes, bool]] = {}
        self._counted: set[int] = set()  # the motes whose own board has had a visit that is to stand
        self._copies: dict[int, bytes] = {}  # this sortie's `other_boards`
        self._without_key: set[int] = set()  # of `answered`: those that may lack the newest
        self._paused, self._set_before_s = paused, dict(self.rosters.clocks.set_s)
        self._is_dated = setup.clock is None
        self._is_real = setup.clock is not None
        self._began_s = date_of(self.at_s if take_off_s is None else link.now_s())  # this sortie
        self.clock.began_s = self._began_s
        self._take_off_s = date_of(self.at_s)  # which stays if it lands undated
        self._clocks_before, self._votes = self.rosters.clocks.history, 0
        self._dated_after: list[int] = []  # the earlier flights that were
        self._undated_before = set(archive.undated_flights())
        self._survey = survey
        self._told_ids = paused.told_ids if paused else survey.motes  # to every mote that it has met
        self._link = link
        self._archive = archive
        self._keep_copy = setup.keep
        self._may_give_orders = setup.calls_roll or setup.has_later_sorties
        self._name_of_news: VisitName | None = None  # of the last save that was more than a routine visit's
        self._replied: set[int] = set()  # to a probe, under their own keys
        self._near: set[int] = set()  # as in `Encounters`
        self._has_reported: set[int] = set()  # their health
        self.overloaded: set[int] = set()  # motes that say that their mesh could not keep up
        unplaced = [None] * (survey.motes - len(setup.positions_m))
        places_m = [*setup.positions_m, *unplaced]
        with archive.saving():
            self.number = (
                archive.resume_flight(places_m)
                if paused
                else archive.begin_flight(survey, places_m, self.at_s, is_provisional=not self._is_dated)
            )
            if setup.geography != UNKNOWN:
                archive.keep_geography(setup.geography)
            if self._is_real and not self.rosters.deadline.has_retried_gaps:
                archive.retry_gaps()
                self.rosters.deadline.note_gaps_retried()
        if self._is_real and not self.rosters.clocks.in_the_air_s:  # an earlier release did not note them
            for at_s, heard_s in archive.times_in_the_air():
                self.rosters.clocks.note_in_the_air(date_of(at_s), date_of(heard_s))
        self._note_numbering()
        self._date_once_trusted()
        self.notices = NoticeGate(archive, self._is_stale)
        self.has_lacked_a_flight = False  # its archive did, even if this flight has then met all motes
        self.decoder = Collector(survey, self.rosters, archive, self.number, self.at_s, self.notices)
        check = BackupCheck(
            survey, self.rosters, self._keep, setup.is_recovery, setup.vouched_for, archive.has_made_visit
        )
        self._context = VisitContext(
            survey,
            self.rosters,
            link.now_s,
            self.decoder.window_start_s,
            TRIES_PER_REQUEST,
            _OPENINGS,
            clock=self.clock,
            roster_witnesses=setup.roster_witnesses,
            backup_check=check if setup.may_be_a_backup else None,
            keep_news=self._keep_news,
            name_visit=self._name_visit,
            keep_visit=archive.note_visit,
            expect=setup.expect,
            take_off_s=date_of(self.at_s),
            flight=self.number,
            calls_roll=setup.calls_roll,
            nonce_lead_s=setup.nonce_lead_s,
            has_archive=True,
        )
        self.replaced.update(self.rosters.devices.newly_replaced)
        if paused:
            self._resume(paused)

    @property
    def other_formats(self) -> dict[int, int]:
        """The format of each mote whose format differs from the drone's, so that one side refused
        the visit.
        """
        return self._context.other_formats

    @property
    def newer_rosters(self) -> set[int]:
        """The motes that showed a newer roster or an unknown key, to this flight or an earlier one."""
        return self._context.newer_rosters | self.rosters.staleness.outdated_by

    @property
    def has_met_a_newer_roster(self) -> bool:
        """Whether motes have shown a newer roster or key than the archive's, so that it must be an old copy
        or a new one.
        """
        return self._context.has_old_record

    def _is_stale(self) -> bool:
        return self.has_met_a_newer_roster or self.rosters.staleness.has_missed_a_flight

    @property
    def has_two_clocks(self) -> bool:
        """Whether this flight's sorties had clocks that disagree, in which case nobody knows when it took
        off.
        """
        if self._take_off_s in self.rosters.clocks.history.misdated_flights_s(
            self.rosters.clocks.in_the_air_s
        ):
            return True
        if not (paused := self._paused):
            return False
        set_s = self._set_before_s
        set_earlier = {mote for mote in paused.answered if set_s.get(mote, 0) >= self._take_off_s}
        return self.clock.differs_from_earlier(set_earlier, paused.was_overruled)

    @property
    def replaced(self) -> set[int]:
        """The motes whose flash is not the one that the drone last met, as after a wipe or a repair."""
        return self._context.replaced

    @property
    def twins(self) -> set[int]:
        """The motes that have found another device using their id, and so only relay."""
        return self._context.twins

    @property
    def other_boards(self) -> dict[int, bytes]:
        """The motes whose id answered from a radio other than their own, each with that radio's address if it
        has one.
        """
        others = {mote: self.rosters.devices.boards_of(mote).other for mote in self.answered}
        return self._copies | {mote: eui64 for mote, eui64 in others.items() if eui64 is not None}

    @property
    def newcomers(self) -> set[int]:
        """The motes that answered with an id which the drone did not know at take-off, apart from retired
        ones.
        """
        return {mote for mote in self.answered if mote >= self._told_ids} - self.rosters.members.retired

    @property
    def _with_unwanted_key(self) -> set[int]:
        return (
            self.rosters.keys.with_unwanted_key
            & (self.answered - self._without_key) - self.rosters.members.retired
        )

    @property
    def keyless(self) -> set[int]:
        """The motes that missed a change of key, and do not get the new one until the operator names them."""
        check = self._context.backup_check
        rosters = self.rosters
        # A recovery sent them a key, then made a higher one, and could not go back.
        outdone = {
            one
            for one in self._without_key
            if 0 < rosters.keys.given_epochs.get(one, 0) < rosters.keys.key_epoch
        }
        return (check.keyless | outdone) - rosters.members.retired if check else set()

    def retire(self, motes: Iterable[int]) -> None:
        """Retire these motes, and save the survey state with whatever else the operator's orders have
        changed.
        """
        self.rosters.retire(self._survey, motes, self._context.trusted_now_s())
        self.rosters.note_emptied(self._survey, self._emptied_s(), has_left_nothing=False)
        self._keep(self.rosters)

    def fly(self, route: Sequence[int], to_the_end: bool = False) -> Iterator[VisitSummary]:
        """Visit these motes in turn, and yield a summary of each visit.

        Afterwards it goes back to any mote whose own readings could not be decoded from the others' shares.
        """
        decoder = self.decoder
        for mote in route:
            self._visit(mote, sealed_too=False)
            yield self.visits[mote]
            if not to_the_end and decoder.is_sure(route):
                break
        decoder.finish_decoding()
        for mote in decoder.with_readings_left():
            self._call_on(mote, partial(decoder.pull_own, sealed_too=True))
            yield self.visits[mote]

    def fly_past(
        self, encounters: Encounters, is_last_sortie: Callable[[], bool] = lambda: True
    ) -> Iterator[VisitSummary]:
        """Visit every mote that comes into reach, and yield a summary of each visit.

        The drone cannot go back, so each visit fetches everything that might be needed.
        """
        encounters.on_verified = self._note_speaking  # the reply to a probe is under the mote's own key too
        self._note_speaking(encounters.verified)
        self._replied, self._near = encounters.verified, encounters.near
        motes = [mote for mote in range(self._survey.motes) if mote not in self.rosters.members.retired]
        encounters.awaits_a_board = lambda: any(
            self.rosters.devices.boards_of(mote).is_awaited for mote in motes
        )
        encounters.lacks_a_board = self._lacks_a_board
        is_guest = partial(_is_an_id, self._survey)
        for mote in encounters.meet(
            motes, self._visit_for_good, is_guest, partial(self._visit, sealed_too=True)
        ):
            if mote in self.visits:
                yield self.visits[mote]
        if is_last_sortie() and not encounters.is_cut_short():
            with self._archive.saving():
                for mote in motes:
                    if mote not in self.visits:
                        self.visits[mote] = VisitSummary(mote)
                        self._archive.note_mote(mote, "silent", None)
        for mote in encounters.meet(self._note_outdone_keys(), partial(self._brief, set())):
            yield self.visits[mote]
        self.clock.conclude()
        self._date_once_trusted()
        if self._context.tells_time:  # those that it met before it knew that are owed the time too
            untold = self.decoder.untold_boots
            agreeing = sorted(untold.keys() & self.clock.agreeing)
            self.rosters.devices.note_untold_boots({mote: untold[mote] for mote in agreeing})
            for mote in encounters.meet(sorted(self.without_time), partial(self._brief, set())):
                yield self.visits[mote]
        if owed := self.decoder.erased.with_news():  # which can wait for the next flight, unless in reach
            for mote in sorted(set(encounters.call(())).intersection(owed)):
                self._brief(set(), mote)

    def call_roll(self, meet: Meet = in_turn) -> Iterator[int]:
        """Call the roll, and yield each mote that the drone goes back to with the new roster.

        Call this only after flying over the whole basin to the end.
        """
        old, news = self.rosters.members.standing, self.rosters.news
        if self.has_met_a_newer_roster:
            raise UserError(
                f"{why_old(self.newer_rosters)}, so the drone may neither call the roll nor change the key;"
                f" {WAY_ON}"
            )
        if not self.clock.is_trusted or self.has_two_clocks:  # it could not say when the old roster closed
            return
        if not self._uphold():  # its roster would spread, and hide the one that it may have missed
            return
        if self._with_unwanted_key:
            yield from meet(
                sorted(self._with_unwanted_key), partial(self._brief, set())
            )  # which takes it back
            self.with_declined_key = self._with_unwanted_key
            if self.with_declined_key:  # a new roster would not reach them, and neither might then seal
                return
        self._note_outdone_keys()
        # One that lacks the newest key would be a member that is cut off. All have the deployment's.
        answered = self.answered - self._without_key if self.rosters.keys.next_key_epoch else self.answered
        heard = answered - self.twins - self.newcomers
        if not self._survey.is_quorum(heard - self._without_key - self.rosters.members.retired):
            heard &= self.rosters.members.in_service(
                self._survey
            )  # too few were told of new ids to show a backup so
        living = self._replied - self.answered - self.other_formats.keys()
        self.rosters.members.note_called(self._survey, self.at_s)
        self.roll_call = self.rosters.call_roll(self._survey, heard, self._link.now_s(), living)
        if self.rosters.news == news:
            return
        self._keep(self.rosters)
        self.briefed = briefed = set[int]()
        # The old roster closes as its members move on, and only then do the others count.
        motes = [mote for mote in self.visits if mote in self.answered]
        yield from meet(sorted(motes, key=lambda mote: mote not in old), partial(self._brief, briefed))
        briefed -= self.rosters.members.retired | (
            self._without_key if self.rosters.keys.key_epoch else set()
        )
        briefed -= self.other_boards.keys() - self._context.own_boards
        if self._is_real:
            briefed &= messengers(self._archive, briefed, answered - self.rosters.members.retired)

    def pause(self) -> PausedFlight:
        """End this sortie, and return what the next one needs. The flight confirms no hour until it has
        landed.
        """
        self.decoder.finish_decoding()
        self._uphold()
        self._keep(self.rosters)
        return self.so_far()

    def so_far(self) -> PausedFlight:
        return PausedFlight(
            self.at_s,
            self.decoder.heard_so_far(),
            list(self.visits.values()),
            self.answered,
            self.without_time,
            self.other_formats,
            self._context.newer_rosters,
            self.replaced,
            frozenset(self._without_key),
            self.clock.has_overruled or bool(self._paused and self._paused.was_overruled),
            frozenset(self.twins),
            self._told_ids,
            frozenset(self.keyless),
            frozenset(self._replied - self.rosters.members.retired),
        )

    def land(self) -> FlightResult:
        """End the flight, and return the archive's verdicts.

        All is saved in one commit, since the cover is true only with what the flight has learnt of the
        rosters.
        """
        self.decoder.finish_decoding()  # however the flight ended, since its cover counts on that
        with self._archive.saving():
            result = self._conclude()
        self._keep_copy(self.rosters)
        return result

    def _conclude(self) -> FlightResult:
        archive = self._archive
        self._is_dated &= not self.has_two_clocks
        is_upheld = self._is_dated and self._uphold()
        if self.rosters.deadline.reopened_s is not None:  # so that it builds on no cover that is void
            self._save(self.rosters)
        self._revise_horizons()
        decoder = self.decoder
        certain_s = decoder.certain_since_s(self._survey)
        cover = decoder.cover() if is_upheld else Cover(self.at_s)
        self._note_current(decoder.current() if is_upheld else ())
        missing = decoder.missing(cover)
        tried_all = self._has_tried_all()
        given_up_s = archive.given_up_s()
        with archive.saving():
            if not self._is_dated:
                self.at_s = archive.undate_flight(self.number)
                self.hours = hours_in_window(self._survey, self.at_s)
                # By the earlier of the drone's clock and the motes', since one of them may be right.
                now_s, lead_s = self._link.now_s(), self.clock.median_lead_s
                self.rosters.staleness.date_recovery(
                    now_s - (max(lead_s, 0) if self._began_s >= 0 else lead_s)
                )
            if not is_upheld:
                # What it found sealed stays as it was noted. Its clock and its horizons can add nothing.
                missing = [one._replace(spoils=False, due_in_flights=None) for one in missing]
            archive.end_flight(cover, missing, self.decoder.window_start_s, tried_all)
            archive.keep_frontier(decoder.frontier() if is_upheld else ())
        if self._is_dated and self.rosters.deadline.unwatched_s is None:
            self._note_first_flight()
        self.rosters.note_ids(self._survey)
        self.rosters.deadline.note_join(self.number, cover.since_s, decoder.joins_from_s)
        self.rosters.deadline.note_lacking(archive.lacking_pages())
        if cover.since_s < inf and certain_s < inf:
            self.rosters.deadline.note_certain(self.number, certain_s, decoder.certain_frontier)
        awaited = self._note_fetched(cover)
        debts, may_hold = decoder.held_debts(self._is_dated)
        self.rosters.deadline.note_debts(debts)
        self._note_stalled()
        if is_upheld:
            self.rosters.begin_longer_window(self._survey, self._link.now_s())
        self.rosters.members.note_landing()
        self.rosters.devices.note_landing()
        self._save(self.rosters)
        archive.mark_misdated()
        judged = archive.judged()
        ranks = {hour: one.missing_rank for hour, one in enumerate(judged) if one.missing_rank}
        short = (
            one.rank for one in missing if any(one.first_hour <= hour <= one.last_hour for hour in ranks)
        )
        verdicts = {hour: judged[hour].verdict for hour in self.hours}
        gaps, given_up_hour = archive.gaps(), int(given_up_s // HOUR_S)
        open_gaps = [(max(first, given_up_hour), last) for first, last in gaps if last >= given_up_hour]
        return FlightResult(
            verdicts, ranks, max(short, default=0), gaps, open_gaps, cover.since_s < inf, awaited, may_hold
        )

    def _has_tried_all(self) -> bool:
        """Whether this flight has asked every mote that may still hold something.

        A real drone does not know where it has flown. To it a mote that it did not hear may be off the route,
        until a roll call has written that mote off.
        """
        members = self.rosters.members
        if not self._is_real:
            return members.in_service(self._survey) <= self.visits.keys()
        motes = {mote for mote in members.in_service(self._survey) if mote in members.standing}
        return motes <= self.decoder.emptied()

    def _note_stalled(self) -> None:
        """Record the motes whose last rounds have sealed nothing, for `fly` and every status to report.

        An earlier flight's finding stands until those motes or a quorum are met, or the roster changes.
        """
        deadline, met = self.rosters.deadline, self.decoder.emptied()
        earlier = set() if self._survey.is_quorum(met) else deadline.stalled - met
        stalled = (earlier | self.decoder.stalled()) - self.rosters.members.retired
        is_cured = self.rosters.members.standing.version != self._first_version
        deadline.note_stalled(set() if is_cured else stalled)

    def _note_numbering(self) -> None:
        """Record since when the motes have numbered their readings, so that older ids are not taken for
        numbers.
        """
        if (since_s := self._archive.numbered_s()) is None:
            since_s = date_of(self.at_s) if self._survey.is_former else 0
        self.rosters.facts.note_numbered(since_s)

    def _uphold(self) -> bool:
        """Whether this flight may rely on the drone's roster, even if the archive has missed some other
        flight.

        It may once enough motes have shown that they know of no newer roster.
        """
        if self.has_met_a_newer_roster:
            return False
        staleness = self.rosters.staleness
        if staleness.has_missed_a_flight and staleness.surely_lacks_a_flight(self.rosters.clocks):
            self.has_lacked_a_flight = True
        check, heard = self._context.backup_check, self.decoder.heard.keys()
        met = heard & check.sound if check else heard  # an earlier sortie may have been before that flight
        return self.rosters.uphold(self._survey, met, check.ids if check else {}, self._link.now_s())

    def _note_first_flight(self) -> None:
        """Record that the hours up to a real survey's first flight cannot be confirmed.

        The drone cannot know what real motes lost before it first met them. If the archive is new only
        because the old one was lost, those hours count as a gap instead.
        """
        rosters, archive = self.rosters, self._archive
        if rosters.devices.lives and not rosters.keys.recovered_epoch and not rosters.staleness.is_old:
            undated = archive.undated_flights()
            first = next(
                one.flight for one in archive.flights() if one.finished and one.flight not in undated
            )
            # After its last report it may have gone back to set clocks, and only that dates a mote's run.
            set_s = max(rosters.clocks.set_s.values(), default=0) if first == self.number else 0
            rosters.deadline.note_unwatched(whole_hour_s(date_of(max(archive.landings_s()[first], set_s))))

    def _note_fetched(self, cover: Cover) -> list[int]:
        """Record how much this flight has fetched, which moves the next flight's deadline.

        Returns the motes that may still hold unfetched readings, and so keep the deadline from moving.
        """
        rosters, archive, survey = self.rosters, self._archive, self._survey
        fetched_s = unfetched_since_s(survey, archive.chain_if_upheld(), archive.damaged_hours())
        if cover.since_s < inf and leaves_nothing(
            survey, self.at_s, self.decoder.claimed_since_s(), fetched_s
        ):
            rosters.deadline.note_claimed(fetched_s := self.at_s)
        emptied_s = self._emptied_s()
        rosters.note_emptied(survey, emptied_s, has_left_nothing=fetched_s >= self.at_s)
        holders = set() if fetched_s >= self.at_s else rosters.deadline.holders or set()
        return sorted(mote for mote in holders if emptied_s.get(mote, 0) < self.at_s)

    def _emptied_s(self) -> dict[int, float]:
        """When each mote last gave a flight all that it held. A mote is left out if its last visit was to a
        duplicate.
        """
        pairs = self._archive.emptied_s().items()
        return {mote: at_s for mote, at_s in pairs if self.rosters.devices.boards_of(mote).other is None}

    def _resume(self, paused: PausedFlight) -> None:
        self.decoder.recall(paused.heard)
        self.visits |= {visit.mote: visit for visit in paused.visits}
        self.answered |= paused.answered
        # A sortie that was killed saved no visit, so its motes do not count. But they did answer.
        for mote in self._archive.reported_to(self.number):
            if mote not in self.answered:
                self.answered.add(mote)
                self.visits[mote] = VisitSummary(mote, "behind")
                self.twins.update({mote} & self.rosters.devices.twins)
                if self.rosters.keys.may_lack_newest_key(mote):
                    self._without_key.add(mote)
        self.without_time |= paused.without_time
        self.other_formats.update(paused.other_formats)
        self._context.newer_rosters.update(paused.newer_rosters)
        self.replaced.update(paused.replaced)
        self.twins.update(paused.twins)
        self._context.own_boards.update(paused.answered - paused.twins)
        self._context.sized.update(paused.answered)
        self._counted |= {visit.mote for visit in paused.visits if visit.state == "current"}
        self._without_key |= paused.without_key
        if check := self._context.backup_check:
            check.keyless |= paused.keyless

    def _date_once_trusted(self) -> None:
        if self.clock.is_sure and not self._is_dated:
            self._is_dated = True
            with self._archive.saving():
                self._dated_after += self._archive.date_flight(self.at_s)
                self.misdated = sorted({*self.misdated, *self._dated_after})
                if self._paused:  # its first sortie may have been killed with no date
                    self.rosters.staleness.date_recovery(self._paused.at_s)
                self.rosters.bring_back_to(self._link.now_s())
                self.rosters.staleness.note_flown_by(self.at_s)
                now_s = date_of(self._link.now_s())
                for mote in sorted(
                    self.without_time & self.clock.leads_s.keys()
                ):  # their reports have dates now
                    self.rosters.clocks.note_jump(mote, now_s - round(self.clock.leads_s[mote]), now_s)
                self._keep_news(True)

    def _keep_news(self, has_news: bool) -> None:
        """Save the survey state if a visit has changed it (`has_news`), so that the change
        survives a crash.
        """
        self._date_once_trusted()
        rosters, clock, clocks = self.rosters, self.clock, self.rosters.clocks.history
        if self._is_real and clock.is_trusted:
            now_s = date_of(self._link.now_s())
            has_news |= rosters.clocks.note_in_the_air(min(self._began_s, now_s), now_s)
        votes = len(clock.leads_s) + len(clock.last_set) + len(clock.steady) + clock.is_sure
        has_set_any = clock.is_trusted or self._votes > 0
        if self._is_real and has_set_any and self._votes != votes:
            self._votes, before = votes, self._clocks_before
            clocks = before.after(clock, self._began_s, self._take_off_s, rosters.clocks.in_the_air_s)
            if not clock.is_sure:  # so it may yet be outvoted
                clocks = replace(clocks, disputes=before.disputes)
        is_disputing = clocks.disputes != rosters.clocks.history.disputes
        if clocks != rosters.clocks.history:
            rosters.clocks.note_history(clocks)
            has_news = True
        if has_news:
            self._keep(rosters)
        if is_disputing:
            shown = self._archive.dates().misdated - self._undated_before - {self.number}
            self.misdated = sorted(shown.union(self._dated_after))
            self.decoder.plan()

    def _revise_horizons(self) -> None:
        """Work out the visited motes' horizons again, since later visits may have put a roster or a clock in
        doubt.
        """
        rosters = self.rosters
        for mote, end in self.decoder.heard.items():
            if end:
                doubted_s = rosters.members.doubted_until_s(mote)
                revised = (max(rosters.clocks.slow_clocks.latest_s(at_s), doubted_s) for at_s in end)
                self.decoder.end_visit(mote, VisitEnd(*revised))

    def _note_current(self, motes: Collection[int]) -> None:
        """Record that just these motes are `current`, and that the others which answered are `behind`.

        That is known only at the end, since a mote that has booted is judged by comparison with all the
        others.
        """
        with self._archive.saving():
            for mote, visit in self.visits.items():
                if visit.state != "silent" and (visit.state == "current") != (mote in motes):
                    visit.state = "current" if mote in motes else "behind"
                    self._archive.note_mote(mote, visit.state, None)

    def _keep(self, rosters: SurveyState) -> None:
        self._save(rosters)
        self._keep_copy(rosters)

    def _name_visit(self) -> bytes:
        """Save the survey state, and return the name of that save, which the next visit leaves with its mote.

        A copy of the archive that does not know the name can then tell that it has missed a flight. A routine
        flight reuses the name of its last important change. A flight that may yet call the roll uses a new
        name for each visit.
        """
        name = self._save(self.rosters, may_stay_in_log=self._name_of_news is not None)
        return (name if self._may_give_orders else self._name_of_news or name).pack()

    def _save(self, rosters: SurveyState, may_stay_in_log: bool = False) -> VisitName:
        rosters.note_ids(self._survey)
        with self._archive.saving():
            if rosters.deadline.reopened_s is not None:
                self._archive.void_covers(rosters.deadline.reopened_s, rosters)
                rosters.deadline.note_voided()
            name = self._archive.keep_rosters(rosters, may_stay_in_log)
        if not may_stay_in_log:
            self._name_of_news = name
        return name

    def _brief(self, briefed: set[int], mote: int) -> bool:
        """Give a mote the drone's roster, key and time. If that works, add it to `briefed` and return True.

        If it fails, the mote's neighbours will give it the roster.
        """

        def synchronise(client: VisitClient) -> Dialogue[None]:
            if mote in self._copies or self.rosters.devices.boards_of(mote).is_awaited:
                yield from client.turn_to_own_board()
            yield from client.synchronise()
            if client.is_another_board and mote in self._context.own_boards:
                return
            briefed.add(mote)
            self._note_key(client)
            if client.was_told_time:
                self.without_time.discard(mote)
            yield from self.decoder.erased.settle(client)

        self._call_on(mote, synchronise)
        return mote in briefed

    def _visit_for_good(self, mote: int) -> bool:
        """Visit the mote and fetch all that it has. Return whether that visit came to its end.

        If the visit shows that a second board uses the same id, that board is visited too.
        """
        is_first = not self._emptied.get(mote)
        has_ended = self._visit(mote, sealed_too=True)
        if has_ended and is_first and self._lacks_a_board(mote):  # before the drone moves on
            self._visit(mote, sealed_too=True)
        self._date_once_trusted()
        return has_ended

    def _lacks_a_board(self, mote: int) -> bool:
        """Whether a second board that uses this mote's id may still be waiting for a visit.

        The drone cannot know how many duplicates there are, since one that restarts looks like a new one.
        """
        return mote in self.twins or (mote in self._copies and mote not in self._counted)

    def _call_on(self, mote: int, work: Callable[[VisitClient], Dialogue[_Result]]) -> _Result | None:
        result = run_dialogue(visit_mote(self._context, mote, work), partial(self._link.ask, mote))
        if mote in self.other_formats:  # a refusal is under its own key too
            self._note_speaking([mote])
        return result

    def _visit(self, mote: int, sealed_too: bool) -> bool:
        """Visit one mote, and return whether the visit came to its end."""
        visit = self.visits.setdefault(mote, VisitSummary(mote))
        has_ended = bool(self._call_on(mote, partial(self._pull, sealed_too)))
        if mote >= self._survey.motes:  # it did not answer under its own key, so there may be no such mote
            del self.visits[mote]
        elif not has_ended:
            with self._archive.saving():
                self._archive.note_mote(mote, visit.state, None)
        if has_ended and mote not in self._copies:
            self.rosters.members.note_whole_visit(mote)
        return has_ended

    def _note_answer(self, mote: int) -> None:
        """Record that the mote has answered under its own key.

        That proves that it exists and is alive, even if the survey's file lacks it or it was retired.
        """
        rosters = self.rosters
        if mote not in self.answered:
            self.answered.add(mote)
            self._without_key.add(mote)
            self.clock.motes += mote >= self._survey.motes or mote in rosters.members.retired
        if mote >= self._survey.motes:
            self._survey = replace(self._survey, added=mote + 1 - self._survey.deployed)
            rosters.retire_the_unnamed(self._survey)
            with self._archive.saving():
                self._archive.place_motes([None] * self._survey.motes)
        self._note_speaking([mote])

    def _note_key(self, client: VisitClient) -> None:
        """Record whether the mote has the newest key.

        This is asked at each visit, since the mote may have been wiped since an earlier one of this flight.
        """
        if client.has_newest_key:
            self._without_key.discard(client.mote)
        else:
            self._without_key.add(client.mote)

    def _note_outdone_keys(self) -> list[int]:
        """Mark and return the motes whose key from this recovery is already out of date.

        A recovery is a flight that makes a new roster and key after the archive was lost. It replaces its key
        if it meets a mote with a higher one.
        """
        if not (
            self.rosters.keys.is_recovering and self._context.backup_check
        ):  # a testbed notes no keys given
            return []
        outdone = sorted(filter(self.rosters.keys.may_lack_newest_key, self.answered - self._without_key))
        self._without_key.update(outdone)
        return outdone

    def _note_speaking(self, motes: Collection[int]) -> None:
        if self._is_real:  # another team may have retired them
            self.rosters.members.note_answers(mote for mote in motes if mote not in self._has_reported)
        for mote in sorted(self.rosters.members.retired.intersection(motes) - self.rosters.members.speaking):
            self.rosters.note_speaking(self._survey, mote)
            self._keep(self.rosters)

    def _pull(self, sealed_too: bool, client: VisitClient) -> Dialogue[bool]:
        """Run one visit: give the mote the roster and the time, and fetch its shares, readings and health.

        If several boards use the mote's id, each is emptied once in a sortie.
        """
        emptied, tells_time = self._emptied.setdefault(client.mote, {}), self._context.tells_time
        if not (yield from client.turn_from([mark for mark in emptied if emptied[mark] or not tells_time])):
            return True
        opened_s = client.opened_s
        self._note_answer(client.mote)
        visit = self.visits[client.mote]
        if client.mote not in self._counted:
            visit.state = "behind"  # until the visit's end shows better
        decoder = self.decoder
        yield from client.synchronise()
        self._note_briefing(client)
        if counts := client.mote not in self._counted or client.voids_last_visit:
            visit.state = "behind"
        elif not (emptied or client.is_another_board):  # an earlier sortie has found it current
            emptied[client.mark] = True
            return True
        refused = (yield from client.count_refusals()) if client.report.has_health else None
        codewords, fetched = yield from decoder.pull_shares(client, counts)
        visit.codewords, visit.useful = visit.codewords + fetched, visit.useful + fetched
        # A pending reading may be in no batch yet, and a retired mote's seals may be on no mote that counts.
        sealed_too |= client.mote in self.rosters.members.retired
        # A report stands for all that its source kept (sources.py), whatever the verdicts are.
        is_report_due = bool(client.report.has_health) and client.mote not in self._has_reported
        is_report_due &= not client.is_another_board  # which knows nothing of what the mote has done since
        sealed_too |= is_report_due
        yield from decoder.pull_own(client, sealed_too)
        yield from decoder.erased.settle(client)
        self.overloaded.update([client.mote] if client.freshness.marks & WAS_OVERLOADED else [])
        if client.report.has_health:  # at every visit, since the last may have been to another board
            with suppress(Malformed):  # which says nothing of its codewords
                yield from self._pull_refusals(client)
                if is_report_due:
                    yield from self._pull_health(client, opened_s, refused)
        if sealed_too and client.is_another_board and self.notices.may_tell(client.mote):
            yield from client.release_board()
        if counts:
            decoder.end_visit(client.mote, VisitEnd(client.horizon_s, client.claimed_horizon_s))
            if client.horizon_s <= decoder.window_start_s and decoder.is_unbroken(client.mote):
                visit.state = "current"
            health = None if client.had_stopped else _health_of(client, opened_s, codewords)
            with self._archive.saving():
                self._archive.note_mote(client.mote, visit.state, health)
        if client.mark:
            emptied[client.mark] = client.was_told_time or not client.is_another_board
            self._counted.update(() if client.is_another_board else [client.mote])
        return True

    def _note_briefing(self, client: VisitClient) -> None:
        if client.is_another_board:
            self._copies[client.mote] = self.rosters.devices.boards_of(client.mote).other or b""
            if client.mote in self._context.own_boards:
                return
        self._note_key(client)
        if client.was_told_time:
            self.without_time.discard(client.mote)
        else:
            self.without_time.add(client.mote)

    def _pull_refusals(self, client: VisitClient, has_new_ones: bool = False) -> Dialogue[bool]:
        """Fetch and record the mote's refusals. Return whether it has reported any."""
        told = yield from client.fetch_refusals(has_new_ones)
        # An old last visit shows no rollback by itself, since later ones may have told it no time.
        visited_s = client.freshness.visited_s if client.mote in self.replaced else 0
        self._keep_news(self.rosters.devices.note_told_refusals(client.mote, told, visited_s))
        return bool(told)

    def _pull_health(self, client: VisitClient, opened_s: float, refused: int | None) -> Dialogue[None]:
        """Fetch and store the mote's health report and links.

        `refused` is how many readings it had refused when the visit began. Any more are left for the next
        report to count.
        """
        vitals, battery = yield from client.fetch_health()
        has_new_ones = refused is not None and refused < vitals.readings_refused
        if has_new_ones and (yield from self._pull_refusals(client, has_new_ones)):
            vitals = vitals._replace(readings_refused=refused or 0)
        # The report is dated by the opening, and the mote's boot would seem earlier by the visit's length.
        vitals = vitals._replace(up_s=max(vitals.up_s - max(floor(self._link.now_s() - opened_s), 0), 0))
        links = yield from client.fetch_links()
        self._near.clear()
        self._near.update(link.neighbour for link in links)
        report = HealthRow(client.mote, self.number, opened_s, battery, vitals)
        if client.mote in self.clock.last_set.keys() - self.clock.agreeing and self._is_steady(report):
            self.clock.steady.add(client.mote)
            self._keep_news(False)
        with self._archive.saving():
            self._archive.note_health(report, links)
        self._has_reported.add(client.mote)

    def _is_steady(self, report: HealthRow) -> bool:
        """Whether the mote has had no restart and no step of its clock since it was last set."""
        set_s = self.clock.last_set[report.mote][0] + self.clock.leads_s[report.mote]
        gaps = [one.vitals.clock_gaps for one in self._archive.health_of(report.mote)[-1:]]
        return report.booted_s <= set_s + AGREES_WITHIN_S and report.vitals.clock_gaps in (0, *gaps)


def find_a_mote(
    setup: FlightSetup,
    link: RadioLink,
    encounters: Encounters,
    motes: Sequence[int],
    other_formats: dict[int, int],
) -> bool:
    """Wait until some mote accepts a visit, and return whether one did. No flight is recorded until then.

    Motes that refuse, because they run another release, are added to `other_formats`. A retired mote's reply
    is recorded too.
    """
    survey, rosters, opened = setup.survey, setup.rosters, set[int]()
    context = VisitContext(
        survey,
        rosters,
        link.now_s,
        0,
        TRIES_PER_REQUEST,
        other_formats=other_formats,
        expect=setup.expect,
        nonce_lead_s=setup.nonce_lead_s,
    )

    def replies(mote: int) -> bool:
        with suppress(VisitFailed):
            run_dialogue(VisitClient(context, mote).open(), partial(link.ask, mote))
            opened.add(mote)
        return mote in opened or mote in other_formats

    met = encounters.meet(motes, replies, partial(_is_an_id, survey))
    is_found = any(opened or rosters.members.retired & other_formats.keys() for _ in met)
    return is_found or bool(encounters.verified & rosters.members.retired)


def _take_off_s(paused: PausedFlight, archive: Archive) -> float | None:
    """When a paused flight took off, or None if all its sorties were killed before their clocks
    were trusted.
    """
    if paused.visits:
        return paused.at_s
    last = archive.flights()[-1]
    return None if last.flight in archive.undated_flights() else last.at_s


def why_old(motes: Collection[int]) -> str:
    if not motes:
        return "damage has taken the archive's record of rosters, or a merge has found two that conflict"
    return f"mote {min(motes)} has a newer roster or key than the drone's, or one that it never made"


def _is_an_id(survey: Survey, mote: int) -> bool:
    return mote < ids_max(survey.deployed)


def _health_of(client: VisitClient, opened_s: float, codewords: int) -> Health:
    report = client.report
    health = Health(opened_s, client.freshness.pending, codewords, None, None, None, report.roster_version)
    if not report.has_health:
        return health
    error_s = report.wall_s - floor(opened_s)
    return health._replace(room_bytes=report.room_bytes, neighbours=report.neighbours, clock_error_s=error_s)
