"""The drone's side of a visit to one mote (formats/visit.py), with no I/O.

A `Dialogue` is a generator that yields each frame to send, and is sent the frames that came back. So it
serves both a drone with one radio and a testbed with many sockets.

- The *survey state*, or *record*, is what the drone remembers of rosters, keys, clocks and devices (state/).
  It is *old* if motes have a roster or key that it never made, and a *recovery* then makes new ones.
- A mote's *horizon* is the time since which it has lost nothing, and so counts towards a quorum.
- A *stamp* is the time that a mote signed into a reading.
- The *opening* is a visit's first exchange.
- A *board* is one physical device. Two may answer under one mote's id, if it was duplicated.
"""

import secrets
from collections.abc import Callable, Collection, Generator, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from math import floor, inf
from typing import TypeVar

from frostline.drone.clock_check import AGREES_WITHIN_S, ClockCheck, allowed_s
from frostline.drone.clock_errors import Correction
from frostline.drone.clock_history import sortie_at
from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.resizing import is_signed, signed, sizing_of
from frostline.drone.rival_boards import Kind, Moment, Sighting
from frostline.drone.state import SurveyState
from frostline.drone.state.devices import Spell
from frostline.drone.state.visit_names import VisitName
from frostline.drone.visit_rows import VisitRow
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.exchange import Exchange, is_last_to_come, join_requests, replies_in
from frostline.formats.health import LINKS_PER_REPLY, Battery, Link, Vitals, parse_health, parse_links
from frostline.formats.numbers import number_in
from frostline.formats.reading import IN_DOUBT
from frostline.formats.records import parse_setting
from frostline.formats.refusals import parse_spells
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.version import FORMAT, NewerFormat
from frostline.formats.visit import (
    STAMP_MAX,
    STAMP_S,
    BootReport,
    Data,
    FreshnessReport,
    KeyGrant,
    KeyReport,
    OpenReply,
    Request,
)
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.resizing import sizing_in
from frostline.mote.roster import digest_of, parts_of
from frostline.mote.time.clock import DRIFT_MAX, LAST_S
from frostline.mote.visit import NO_TIME_S

ATTEMPTS_PER_VISIT = 3  # a mote may reboot in mid-visit
_VALID_REAL_S = 5  # more than twice the longest that the drone waits for a reply
_BAD_REPLIES_MAX = 3
_TRIES_FOR_ANOTHER = 4  # board, which is seldom there, and is sought again while it answers calls
_PROMPT_S = 20  # an opening that takes longer may leave the mote's readings more than a minute out
_WHICH_KEY = KeyGrant(0, 0, 0, b"")  # epoch 0 is new to no mote, so it only tells its newest
_WHICH_SIZING = visit.Sizing(0, 0, 0)  # which no mote takes

# A process flies one sortie. By these a mote tells its openings from recordings, whatever its clock shows.
_SORTIE = secrets.token_bytes(visit.NONCE_PART_BYTES)
_OPENINGS = count()

_Result = TypeVar("_Result")
_Reply = TypeVar("_Reply", OpenReply, FreshnessReport, Data, KeyReport, BootReport)

# It takes no more frames than it needs, so a radio may yield them as they come.
Dialogue = Generator[bytes, Iterable[bytes], _Result]
Expect = Callable[[int, Exchange], None]  # tells a radio which of a mote's frames are worth waiting for


class VisitFailed(Exception):
    """The error for a mote that does not answer, or answers nonsense."""


class BackupCheck:
    """Checks, from what the motes report, whether a real drone's archive is an out-of-date copy.

    One mote may be all that is in reach to say so, and the next flight may meet none. So one mote's report is
    enough, and is saved at once.
    """

    def __init__(
        self,
        survey: Survey,
        rosters: SurveyState,
        keep: Callable[[SurveyState], None],
        is_recovery: bool,
        vouched_for: Collection[int],
        has_made_visit: Callable[[VisitName], bool],
    ) -> None:
        self.sound: set[int] = set()  # the motes that have shown this flight a roster of the record's own
        self.ids: dict[int, int] = {}  # by mote: how many it knows the survey to have
        self.keyless: set[int] = set()  # the motes that wait for the operator's word
        self._epochs: dict[int, int] = {}  # by mote: of its newest key
        self._survey = survey
        self._rosters = rosters
        self._keep = keep
        self._is_recovery = is_recovery
        self._vouched_for = vouched_for
        self._has_made_visit = has_made_visit

    def knows_last_visit(self, mote: int, told: FreshnessReport) -> bool:
        """Whether the archive made the mote's last visit, or a recovery has allowed for it."""
        rosters = self._rosters
        if (name := VisitName.unpack(told.visit_name)) is None:
            within_s = _PROMPT_S if self._survey.is_former else 0  # an upgrade of those flashes blurs it
            return rosters.staleness.knows_unnamed(rosters.clocks, mote, told.visited_s, within_s)
        if self._is_recovery and name.recovered_epoch > rosters.keys.recovered_epoch:
            rosters.staleness.note_reported(mote, told)  # a lost recovery, which this one replaces
            return True
        return self._has_made_visit(name) or name.recovered_epoch < rosters.keys.recovered_epoch

    def has_last_visit(self, told: FreshnessReport, mote: int) -> bool:
        """Whether the archive has what the mote's last visit found. A recovery does not bring that back."""
        name = VisitName.unpack(told.visit_name)
        return self._has_made_visit(name) if name else self.knows_last_visit(mote, told)

    def must_wait_for_key(self, mote: int) -> bool:
        """Whether to withhold the mesh key from this mote: it has never had the one in use, and nobody has
        named it.

        It may be a stolen mote whose retirement this archive lacks. So the operator must name it to the
        flight.
        """
        has_had = max(self._epochs.get(mote, 0), self._rosters.keys.given_epochs.get(mote, 0))
        if has_had >= self._rosters.keys.key_epoch or mote in self._vouched_for:
            self.keyless.discard(mote)
        else:
            self.keyless.add(mote)
        return mote in self.keyless

    def hear(self, mote: int, told: KeyReport) -> None:
        self.ids[mote], self._epochs[mote] = told.roster_ids, told.epoch
        if self._is_recovery and self._rosters.surpass_key(told):
            self._keep(self._rosters)
        if self._rosters.note_strange(mote, told, self._is_recovery) or self._rosters.surpass(self._survey):
            self._keep(self._rosters)
        if self._rosters.members.has_made_roster(told):
            self.sound.add(mote)


@dataclass(frozen=True, slots=True)
class VisitContext:
    """What all the visits of one flight share."""

    survey: Survey
    rosters: SurveyState
    now_s: Callable[[], float]  # true survey time
    window_start_s: int
    tries: int  # of a request that brings nothing, before the mote is taken for silent
    openings: int = 1  # of a visit, until one is prompt. Where visits go in step, a second is no prompter
    other_formats: dict[int, int] = field(default_factory=dict)  # by mote with which no visit could open
    clock: ClockCheck = field(default_factory=lambda: ClockCheck(is_trusted=True))  # of `now_s`
    roster_witnesses: float = inf  # so many motes with a newer roster prove `rosters` old. Fewer may lie
    newer_rosters: set[int] = field(default_factory=set)  # the motes that showed one
    backup_check: BackupCheck | None = None
    replaced: set[int] = field(default_factory=set)  # the motes that had another flash when last met
    keep_news: Callable[[bool], None] = lambda _: None  # of the clocks' votes, and of `rosters` if it has any
    name_visit: Callable[[], bytes] = bytes  # before a mote is told the time. The name is then on disk
    keep_visit: Callable[[VisitRow], None] = lambda _: None  # it is on disk with the next save
    expect: Expect = lambda _mote, _exchange: None
    twins: set[int] = field(default_factory=set)  # the motes that are sure that another device has their id
    own_boards: set[int] = field(default_factory=set)  # the motes that have answered from no dismissed board
    sized: set[int] = field(default_factory=set)  # the motes whose sizings this flight has asked about
    take_off_s: int = 0
    flight: int = 0  # its number in the archive
    pace: float = 1  # survey seconds to a real one, in a testbed whose clock is not held for a flight
    nonce_lead_s: float = 0  # on a clock that is before the last flight, whose nonces would look recorded
    calls_roll: bool = True  # as far as it knows yet
    has_archive: bool = False  # or else it only dumps each mote's answer to a file

    @property
    def valid_s(self) -> float:
        """For how long a request is valid. After that, a recording of it gets no answer."""
        return _VALID_REAL_S * self.survey.clock_speed * self.pace

    @property
    def has_old_record(self) -> bool:
        return self.rosters.staleness.is_old or len(self.newer_rosters) >= self.roster_witnesses

    @property
    def tells_time(self) -> bool:
        """Whether this flight may set the motes' clocks: its own clock is trusted, and its survey state is
        not old.

        A setting by an old archive would make the newest archive believe that it has missed a flight.
        """
        return self.clock.is_trusted and not self.rosters.staleness.is_old

    @property
    def took_off_by_s(self) -> int:
        """The latest time at which this flight may have taken off. If its clock is in doubt, that is the
        survey's end.
        """
        return self.take_off_s if self.clock.is_trusted else LAST_S

    def trusted_now_s(self) -> float | None:
        return self.now_s() if self.clock.is_trusted else None


class VisitClient:
    """One visit to one mote, from `open` on. Every dialogue may raise `VisitFailed`."""

    report: OpenReply
    freshness: FreshnessReport

    def __init__(self, context: VisitContext, mote: int) -> None:
        self.mote = mote
        self._own_horizon_s = inf  # by the rosters
        self._met_s = 0  # when the drone first met this flash, if it is a real one
        self.was_told_time = False
        self.mark = self._dismissal = b""  # as a `BoardRequest` says. Only a real drone asks
        self.is_another_board = False
        self.had_stopped = False  # it is another board, and the drone knows of all that it did as the mote
        self.voids_last_visit = False  # to its id, by showing another flash or a second board that has run
        self.has_newest_key = False
        self.opened_s = 0.0  # when the mote's reply to the opening came
        self._was_awaited = False  # an earlier visit had left another board under this id unemptied
        self._are_boards_told_apart = False  # by their radios: this visit's and the last one's
        self._context = context
        self._own_key = context.survey.key_of(mote)
        self._nonce = self._challenge = b""
        self._bracket_s = 0, 0
        self._before: FreshnessReport | None = None  # as the opening found the mote, once it has been asked
        self._boot: BootReport | None = None  # likewise
        self._had_a_missed_visit = False  # its last visit is one that the archive lacks
        self._has_last_visit = True  # the archive has what that visit found
        self._began_s = 0.0
        self._stamp = 0
        self._ahead: dict[bytes, visit.VisitReply] = {}  # by packed request: replies that have come early

    def now_s(self) -> float:
        return self._context.now_s()

    @property
    def horizon_s(self) -> float:
        """The time since which the drone's records let this mote count towards a quorum.

        Its log of pages may still show a later loss.
        """
        return max(self._own_horizon_s, self._met_s)

    @property
    def claimed_horizon_s(self) -> float:
        """The mote's horizon, if the first flash that the drone met there is assumed to be its
        original one.
        """
        return self.horizon_s if self.mote in self._context.rosters.devices.reflashed else self._own_horizon_s

    def open(self) -> Dialogue[None]:
        """Open the visit, and open it again if that took too long.

        The mote's clock will be set only as exactly as the moment of the last opening is known.
        """
        for _ in range(self._context.openings):
            self._began_s = self._context.now_s()
            self._nonce = _nonce_at(self._began_s + self._context.nonce_lead_s)
            yield from self._open_once()
            earliest_s, latest_s = self._bracket_s
            if latest_s - earliest_s <= _PROMPT_S:
                return

    def turn_to_own_board(self) -> Dialogue[None]:
        """Open the visit again if a duplicate board has answered, so that the mote's own board gets its turn.

        A board that has already had a request does not answer a repeat of the same opening.
        """
        told = yield from self._ask(
            visit.BoardRequest(self._context.rosters.devices.boards_of(self.mote).own), Data
        )
        if any(told.raw[:1]):
            with suppress(VisitFailed):  # it is alone
                yield from self._open_once()

    def turn_from(self, marks: Collection[bytes]) -> Dialogue[bool]:
        """Open the visit again until a board answers that has not been visited yet. Return whether one has.

        `marks` identify the boards that have.
        """
        for _ in marks:
            if (yield from self._ask_mark()) not in marks:
                return True
            try:
                yield from self._open_once(_TRIES_FOR_ANOTHER)
            except VisitFailed:
                return False
        return not marks or (yield from self._ask_mark()) not in marks

    def _ask_mark(self) -> Dialogue[bytes]:
        told = (yield from self._ask(visit.BoardRequest(visit.WHICH_BOARD), Data)).raw
        self.mark, self._dismissal = told[: visit.MARK_BYTES], told[visit.MARK_BYTES :]
        return self.mark

    def _open_once(self, tries: int = 0) -> Dialogue[None]:
        context, request = self._context, visit.OpenRequest(FORMAT, self._nonce)
        try:
            self.report = yield from self._ask(request, OpenReply, tries)
        except NewerFormat as newer:
            context.other_formats[self.mote] = newer.found
            raise VisitFailed from newer
        if self.report.format < FORMAT:  # which has refused this drone
            context.other_formats[self.mote] = self.report.format
            raise VisitFailed
        self.opened_s = max(context.now_s(), self._began_s)
        self._bracket_s = date_of(self._began_s), date_of(self.opened_s)
        self._challenge = self.report.challenge

    def synchronise(self) -> Dialogue[None]:
        """Give the mote the newest roster if it lacks that, any new key or settings, and the time."""
        context = self._context
        rosters = self._context.rosters
        is_believed = not rosters.is_shut_out(self.mote)
        if is_believed:
            self._note_report()
            yield from self._compare_clocks()
        check = context.backup_check if is_believed or rosters.may_be_overlooked(self.mote) else None
        if check and self.report.roster_version > rosters.members.standing.version:
            check.sound.discard(self.mote)
        if check:
            yield from self._ask_ahead(self._first_requests(check))
            self._note_last_setting((yield from self._last_visit_s()))
            yield from self._check_last_visit(check)
        yield from self._check_record(check)
        is_another = context.backup_check is not None and (yield from self._is_another_board())
        if is_believed and rosters.devices.lives.get(self.mote, self.report.life) != self.report.life:
            self._note_replaced()
        yield from self._hand_roster(self.report.roster_version)
        # From an old record, a key would make the mote drop its true roster, and an admission may be false.
        must_wait = context.has_old_record or (check is not None and check.must_wait_for_key(self.mote))
        if self.mote not in rosters.members.retired and not must_wait and not is_another:
            self.has_newest_key = not rosters.keys.key_epoch or (
                yield from self._hand_key(rosters.keys.key_epoch)
            )
            if self.has_newest_key and rosters.keys.newest_key_epoch > rosters.keys.key_epoch:
                rosters.keys.note_next_key(self.mote, may_have_it=True)
                self.has_newest_key = yield from self._hand_key(rosters.keys.newest_key_epoch)
            yield from self._check_record(check)  # a key replaces a roster that was left from before it
            if check and self.has_newest_key and check.ids.get(self.mote, inf) < context.survey.motes:
                yield from self._ask(visit.IdsNotice(context.survey.motes), Data)
        if check:
            context.keep_news(rosters.note_missed_ids(context.survey, check.ids))
        is_strange = is_another or (check is not None and self.mote not in check.sound)
        is_in_doubt = context.has_old_record or is_strange or rosters.staleness.upholders is not None
        newest = (
            0 if is_in_doubt or self.mote in rosters.members.retired else rosters.members.standing.version + 1
        )
        bracket_s = self._bracket_s if context.tells_time else NO_TIME_S
        # The record is of the mote. A board that is known to have stopped changes nothing of that.
        is_recorded = not self.had_stopped
        is_replaced = is_recorded and check is not None and (yield from self._is_another_device())
        # Setting the clock wipes out its vote, and starts the window after which a new flash must count.
        is_new = is_recorded and rosters.note_life(self.mote, self.report.life, context.trusted_now_s())
        context.keep_news(is_new)
        if is_replaced:
            self._note_another_device()  # now, since the setting wipes out that sign too
        was_wrong, has_row = False, context.has_archive and bool(self.report.has_health)
        tells_of_boot = has_row and bool((yield from self._as_found()).marks & visit.TELLS_OF_BOOT)
        if tells_of_boot and not (yield from self._last_visit_s()):  # so its drift counts from its start
            self._boot = yield from self._ask(visit.BootRequest(), BootReport)
        if bracket_s != NO_TIME_S and has_row:
            was_wrong = yield from self._keep_wrong_clock()
        is_named = bracket_s != NO_TIME_S and context.backup_check is not None
        sync = visit.TimeSync(*bracket_s, newest, context.name_visit() if is_named else b"")
        if asks_of_boot := tells_of_boot and not self._boot:
            yield from self._ask_ahead([sync, visit.BootRequest()])
        self.freshness = yield from self._ask(sync, FreshnessReport)
        self.was_told_time = bracket_s != NO_TIME_S
        if asks_of_boot:
            self._boot = yield from self._ask(visit.BootRequest(), BootReport)
        if has_row and not is_another:
            context.keep_visit(row := self._row(was_wrong))
            if row.righted_s > row.set_s and not row.is_righting_known and self.was_told_time:
                # Its readings since the visit that this archive lacks can then be shown to be right.
                rosters.clocks.note_correction(self.mote, self._measured(self.freshness), is_by_a_jump=True)
        is_twin = bool(self.freshness.marks & visit.IS_TWIN)
        speaks_for_its_id = not (is_another and self.mote in context.own_boards)
        if is_twin and speaks_for_its_id:
            context.twins.add(self.mote)
            if not is_another:  # which disowns itself
                self._note_twin()
        context.keep_news(speaks_for_its_id and rosters.devices.note_twin(self.mote, is_twin))
        if not is_recorded:
            return
        if has_missed_a_visit := is_replaced or self._lacks_a_saved_visit(self.freshness.visited_s):
            self._note_replaced()
        self.voids_last_visit = is_new or has_missed_a_visit or is_twin or is_another
        if self.was_told_time:
            self._note_setting(was_wrong if context.has_archive else self._note_jump(self.freshness))
        if self.was_told_time and self.report.life:
            rosters.staleness.note_named(self.mote)
            rosters.clocks.note_set(self.mote, sync.earliest_s, context.clock.began_s)
            if self.freshness.marks & visit.HAS_UNSAVED_VISIT:
                rosters.clocks.note_unsaved_visit(self.mote, self.freshness.visited_s)
            else:
                rosters.clocks.note_saved_visit(self.mote)
        now_s = context.trusted_now_s()
        if not is_strange:
            rosters.members.note_version(context.survey, self.mote, self.freshness.roster_version, now_s)
        if has_missed_a_visit:
            self._note_another_device()  # which saves this visit too, so that the other device has missed one
        # One that is yet to be dated was met by now, and no cover rests on a clock that stays in doubt.
        self._met_s = min(rosters.devices.replaced_s.get(self.mote, 0), date_of(context.now_s()))
        if not (is_strange or is_twin):
            self._own_horizon_s = rosters.members.horizon_s(self.mote, self.freshness.roster_version)
        if not is_another and self.mote not in rosters.members.retired:
            yield from self._hand_sizing()

    def _first_requests(self, check: BackupCheck) -> list[Request]:
        """The requests for what a real drone must know before it hands anything over."""
        requests: list[Request] = [visit.FreshnessRequest()] if self._before is None else []
        if self.mote not in check.sound:
            requests.append(_WHICH_KEY)
        own = self._context.rosters.devices.boards_of(self.mote).own
        return [*requests, visit.BoardRequest(own), visit.BoardRequest(visit.WHICH_BOARD)]

    def _is_another_board(self) -> Dialogue[bool]:
        """Whether the board that answered is a duplicate, and not the mote's own. Its radio's address is
        recorded.

        A board knows that from its settings, or from being told which radio the drone met first.
        """
        context, rosters = self._context, self._context.rosters
        told = (yield from self._ask(visit.BoardRequest(rosters.devices.boards_of(self.mote).own), Data)).raw
        is_another = self.is_another_board = any(told[:1])
        yield from self._ask_mark()
        noted = rosters.devices.boards_of(self.mote).dismissal
        self._was_awaited = rosters.devices.boards_of(self.mote).is_awaited
        self.had_stopped = is_another and self._dismissal in (b"", noted)
        own = rosters.devices.boards_of(self.mote).own
        parted_s = min((yield from self._last_visit_s()), rosters.clocks.set_s.get(self.mote, 0))
        follows_a_copy = rosters.devices.boards_of(self.mote).other is not None
        if is_another and not self.had_stopped:  # so it ran as the mote until it was dismissed
            own_life = None if follows_a_copy else rosters.devices.lives.get(self.mote)
            found = self._sighting("dismissed", parted_s, told[1:])._replace(own_life=own_life)
            rosters.devices.note_sightings(self.mote, found)
        elif not is_another and follows_a_copy and told[1:] == own:
            lives = [one.own_life for one in rosters.devices.sightings.get(self.mote, []) if one.own_life]
            if lives and lives[-1] != self.report.life:
                self._note_replaced()
        elif not is_another and own and told[1:] not in (b"", own):  # an earlier release has moved it
            rosters.devices.note_sightings(self.mote, self._sighting("moved", parted_s, own))
        self._are_boards_told_apart = is_another or rosters.devices.boards_of(self.mote).other is not None
        if not is_another and self.mote not in context.own_boards:
            context.own_boards.add(self.mote)
            if self._are_boards_told_apart:  # so it was the copy that only relayed
                context.twins.discard(self.mote)
        now_s = context.trusted_now_s()
        context.keep_news(rosters.note_board(self.mote, told[1:], is_another, now_s, self.had_stopped))
        return is_another

    def release_board(self) -> Dialogue[None]:
        """Tell a duplicate board that the drone has all its data. Call this once that data is on disk, and
        dated.
        """
        if self.is_another_board and self.was_told_time:
            word = visit.EMPTIED_AGAIN if self._was_awaited else visit.EMPTIED
            told = yield from self._ask(visit.BoardRequest(word), Data)
            self._context.rosters.devices.note_board_read(self.mote, self._dismissal, stays=not told.raw)

    def _has_missed_a_visit(self, visited_s: int) -> bool:
        return visited_s + _PROMPT_S < self._context.rosters.clocks.set_s.get(self.mote, 0)

    def _lacks_a_saved_visit(self, visited_s: int) -> bool:
        """Whether the mote has forgotten a visit that it is known to have written to its flash.

        Forgetting other visits proves nothing. A restart loses those that were not written, and a merge may
        misorder two.
        """
        saved_s = self._context.rosters.clocks.saved_s.get(self.mote, inf)
        return self._has_missed_a_visit(visited_s) and visited_s + _PROMPT_S < saved_s

    def _is_another_device(self) -> Dialogue[bool]:
        """Whether the mote's flash has been replaced or rolled back, as shown by its having forgotten a
        visit.

        If the flash's random id has changed, that is recorded too.
        """
        devices = self._context.rosters.devices
        visited_s = yield from self._last_visit_s()
        lives = devices.lives.get(self.mote, self.report.life), self.report.life
        if lives[0] != lives[1] and not self._are_boards_told_apart:
            devices.note_sightings(self.mote, self._sighting("changed", visited_s)._replace(lives=lives))
        return self._lacks_a_saved_visit(visited_s)

    def _note_twin(self) -> None:
        rosters, lives = self._context.rosters, (self.report.life,)
        if not any(one.lives == lives for one in rosters.devices.sightings.get(self.mote, [])):
            since_s = rosters.clocks.set_s.get(self.mote, 0)
            rosters.devices.note_sightings(self.mote, self._sighting("twin", since_s)._replace(lives=lives))

    def _sighting(self, kind: Kind, shared_s: int, eui64: bytes | None = None) -> Sighting:
        return Sighting(
            Moment(self._context.flight, self.opened_s), self.report.wall_s, kind, shared_s, eui64
        )

    def _note_replaced(self) -> None:
        """Record that the mote's flash has changed, so that the operator is told to look for a second board.

        That is not needed if the radios' addresses have already shown such a board.
        """
        if not self._are_boards_told_apart:
            self._context.replaced.add(self.mote)
            if self._context.backup_check:  # so that a kill does not take the warning with it
                self._context.rosters.devices.note_replaced(self.mote)

    def _note_another_device(self) -> None:
        context = self._context
        self._note_replaced()
        now_s = context.trusted_now_s()
        context.keep_news(context.rosters.note_life(self.mote, self.report.life, now_s, is_another=True))

    def _keep_wrong_clock(self) -> Dialogue[bool]:
        """Check the mote's clock before the drone sets it, and return whether it was wrong.

        If so, the error is measured and saved at once. Setting the clock destroys that evidence, and the
        mote's reply to the setting may never come.
        """
        if was_wrong := self._note_jump((yield from self._as_found())):
            told = yield from self._ask(visit.FreshnessRequest(), FreshnessReport)  # it may have logged since
            measured = self._measured(told)
            self._context.rosters.clocks.note_correction(self.mote, measured, is_by_a_jump=True)
        self._context.keep_news(was_wrong)
        return was_wrong

    def _measured(self, told: FreshnessReport) -> Correction:
        """Measure how wrong the times of the mote's newest readings are.

        Only a mote on Linux can notice that its clock has stopped. Any other's may have stopped after it took
        its readings, so their times are corrected only if the mote itself marked them as in doubt.
        """
        is_trusted = self.report.life or told.run_salt & IN_DOUBT
        return Correction.of(told if is_trusted else told._replace(run_readings=0), *self._bracket_s)

    def _note_jump(self, told: FreshnessReport) -> bool:
        """Record any jump of the mote's clock, and return whether the clock has been wrong since it was last
        set.
        """
        clocks, wall_s = self._context.rosters.clocks, self.report.wall_s
        is_unset = clocks.has_missed_its_setting(self.mote, told.visited_s)
        nearest_s = self._nearest_s
        set_s = 0 if self.report.life else told.visited_s or nearest_s  # a testbed's record keeps no settings
        return bool(self.report.has_health) and clocks.note_jump(
            self.mote, wall_s, nearest_s, is_unset or self._is_wrong(told), set_s
        )

    @property
    def _nearest_s(self) -> int:
        """The time of the opening, by the drone's clock, that is nearest to what the mote's clock showed."""
        return min(max(self.report.wall_s, self._bracket_s[0]), self._bracket_s[1])

    def _is_wrong(self, told: FreshnessReport) -> bool:
        """Whether the mote's clock has stepped, or is further out than drift explains.

        Drift counts from the last setting that the mote remembers, or else from its start.
        """
        now_s, context = self._nearest_s, self._context
        if told.visited_s:
            drifted_s = now_s - told.visited_s
        elif self._boot:
            drifted_s = self._boot.ran_s
        else:  # a mote of release 0.6.0, or a testbed's. An added one was not there at hour 0
            drifted_s = now_s if self.mote < context.survey.deployed else 0
        return bool(told.marks & visit.HAS_STEPPED) or abs(self.report.wall_s - now_s) > allowed_s(drifted_s)

    def heard_of_held_s(self) -> float:
        """The latest time at which a round can last have told the mote of pages that may be held.

        It is -inf if none has, and inf for a mote of release 0.6.0. Call it after `synchronise`.
        """
        if not self._boot:
            return inf
        ago_s = self._boot.held_ago_s
        return self.opened_s - (ago_s - 1) * (1 - DRIFT_MAX) if ago_s else -inf

    def _row(self, was_wrong: bool) -> VisitRow:
        """What this visit has seen. Call it after the `TimeSync`, and before that is noted."""
        context, told, boot = self._context, self.freshness, self._boot
        correction_s, was_in_doubt, _ = parse_setting(boot.setting if boot else 0)
        # A mote of release 0.6.0 does not say what its visits found, so a lacking one may have set it right.
        righted_s = boot.righted_s if boot else told.visited_s * (not self._has_last_visit)
        return VisitRow(
            self.mote,
            context.flight,
            self.opened_s,
            is_emptied=False,
            set_s=context.rosters.clocks.set_s.get(self.mote, 0),
            visited_s=told.visited_s,
            lead_s=self.report.wall_s - self._nearest_s,
            was_wrong=was_wrong or self._is_wrong(told),
            was_in_doubt=was_in_doubt or bool(not boot and told.run_salt & IN_DOUBT),
            was_set=self.was_told_time,
            correction_s=correction_s,
            righted_s=righted_s if context.backup_check else 0,  # a testbed misses no visit
            is_righting_known=self._has_last_visit and righted_s == told.visited_s,
            up_s=boot.up_s if boot else 0,
            first_number=boot.first_number if boot else None,
            next_number=number_in(told.next_salt),
        )

    def _note_setting(self, was_wrong: bool) -> None:
        """After setting the mote's clock, record how wrong its newest stamps were, and whether it will keep
        the setting.
        """
        if not self.report.has_health:  # so it is a finished run's, and has no clock
            return
        clocks, told, (earliest_s, latest_s) = self._context.rosters.clocks, self.freshness, self._bracket_s
        is_by_a_jump = was_wrong or clocks.was_lately_wrong(
            self.mote, earliest_s, self._context.survey.window_s
        )
        has_news, measured = False, self._measured(told)
        if is_by_a_jump or (told.run_readings and told.run_salt & IN_DOUBT):
            has_news = clocks.note_correction(self.mote, measured, is_by_a_jump)
        is_loose = was_wrong and latest_s - earliest_s > AGREES_WITHIN_S
        is_set_for_good = not (is_loose or told.marks & visit.IS_SET_IN_RAM)
        has_news |= clocks.note_whether_set(self.mote, earliest_s, is_set_for_good)
        self._context.keep_news(has_news)

    def _as_found(self) -> Dialogue[FreshnessReport]:
        if self._before is None:
            self._before = yield from self._ask(visit.FreshnessRequest(), FreshnessReport)
        return self._before

    def _last_visit_s(self) -> Dialogue[int]:
        return (yield from self._as_found()).visited_s

    def _check_last_visit(self, check: BackupCheck) -> Dialogue[None]:
        """If the archive lacks the mote's last visit, save that fact now, before this visit overwrites the
        mote's record.
        """
        context, told = self._context, (yield from self._as_found())
        self._had_a_missed_visit = not check.knows_last_visit(self.mote, told)
        self._has_last_visit = check.has_last_visit(told, self.mote)
        if self._had_a_missed_visit:
            true_s = self._by_this_clock_s(told.visited_s)
            context.keep_news(
                context.rosters.note_missed_visit(self.mote, told, true_s, context.took_off_by_s)
            )

    def _by_this_clock_s(self, visited_s: int) -> int:
        """Convert `visited_s`, the time of the mote's last visit by some other drone's clock, to this drone's
        clock.

        That drone set the mote, so the mote's clock has the same error. If the error is unknown, the visit
        may have come at any time since this archive's own last visit.
        """
        clock, set_s = self._context.clock, self._context.rosters.clocks.set_s.get(self.mote, 0)
        if self.mote in clock.agreeing:
            return visited_s
        true_s = visited_s + floor(clock.leads_s[self.mote]) if self.mote in clock.last_set else None
        if clock.is_trusted and true_s is not None:
            return max(true_s, 0)
        return max(true_s or 0, set_s + SURELY_LATER_S)

    def _note_report(self) -> None:
        """Note if the reply to the opening shows a newer roster than the drone's."""
        context, report = self._context, self.report
        if report.roster_version > context.rosters.members.standing.version and not context.backup_check:
            context.newer_rosters.add(self.mote)

    def _compare_clocks(self) -> Dialogue[None]:
        """Compare the mote's clock with the drone's, as one vote on whether the drone's is right.

        The mote may be asked when it was last set, since an archive that was lost or restored does not know
        that.
        """
        clock, clocks_s = self._context.clock, (self.report.wall_s, *self._bracket_s)
        if self.report.has_health:
            rosters, set_s = self._context.rosters, 0
            wrong = {} if clock.is_trusted else rosters.clocks.history.misdated(rosters.clocks.in_the_air_s)
            if wrong or clock.agrees_only_by_drift(self.mote, *clocks_s):
                set_s = yield from self._last_visit_s()
                if sortie_at(rosters.clocks.in_the_air_s, set_s) in wrong:
                    clock.misled.add(self.mote)
            clock.hear(self.mote, *clocks_s, set_s)

    def _note_last_setting(self, set_s: int) -> None:
        clock, rosters = self._context.clock, self._context.rosters
        lead_s = None if self.mote in clock.agreeing else clock.leads_s.get(self.mote)
        setter = rosters.clocks.history.setter_of(rosters.clocks.in_the_air_s, set_s, clock.began_s, lead_s)
        at_s, sortie = rosters.clocks.set_by.get(self.mote, (0, clock.began_s))
        is_noted = sortie != clock.began_s and abs(set_s - at_s) <= _PROMPT_S
        clock.note_last_setting(self.mote, set_s, sortie if is_noted else setter)

    def _check_record(self, check: BackupCheck | None) -> Dialogue[None]:
        context, rosters = self._context, self._context.rosters
        may_have_declined_key = rosters.keys.may_lack_retirements and self.mote in rosters.keys.given_next_key
        if check and (self.mote not in check.sound or may_have_declined_key):
            told = yield from self._ask(_WHICH_KEY, KeyReport)
            is_stray = rosters.is_stray_key(told)
            if is_stray and rosters.keys.stray_epochs.get(self.mote) != told.epoch:
                has_told_when = self._had_a_missed_visit and rosters.staleness.has_missed_a_flight
                rosters.note_stray_key(self.mote, told, context.took_off_by_s, has_told_when)
                context.keep_news(True)
            if is_stray and not context.calls_roll and rosters.may_leave_key(told):
                told = told._replace(epoch=told.epoch_in_use)
            else:
                if is_stray or rosters.is_declined_key(told):
                    told = yield from self._ask(KeyGrant(told.epoch, 0, 0, b""), KeyReport)
                rosters.keys.note_no_stray(self.mote)
            rosters.keys.note_next_key(self.mote, may_have_it=False)
            check.hear(self.mote, told)

    def _hand_roster(self, its_version: int) -> Dialogue[None]:
        """Send the newest roster if the mote lacks it. An old survey state sends none, since its roster may
        conflict.
        """
        rosters = self._context.rosters
        is_due = its_version < rosters.members.standing.version and not rosters.staleness.is_old
        for part in parts_of(rosters.members.standing) if is_due else ():
            yield from self._ask(part, Data)

    def _hand_sizing(self) -> Dialogue[None]:
        """If the survey's rate or window has been changed, send the new settings, and record which the mote
        then has.

        A drone that knows of no change learns of it from the mote, and can trust it by its signature.
        """
        context, sizings = self._context, self._context.rosters.sizings
        is_resized = self.freshness.marks & visit.IS_RESIZED
        context.sized.add(self.mote)
        if not is_resized:
            self._note_sizing(None)
        elif len({window_hours for window_hours, _, _ in sizings.made_sizings}) > 1:
            # It may have gone back to an earlier change, which the offer would hide.
            self._note_sizing(sizing_in((yield from self._ask(_WHICH_SIZING, Data)).raw))
        if not (is_resized or sizings.made_sizings):
            return
        for _ in range(2):  # again if the mote has shown a change that is news
            survey = sizings.applied_to(context.survey)
            offered = signed(survey, sizing_of(survey)) if sizings.made_sizings else _WHICH_SIZING
            told = sizing_in((yield from self._ask(offered, Data)).raw)
            self._note_sizing(told)
            if sizings.applied_to(survey) == survey or told == offered:
                return

    def _note_sizing(self, told: visit.Sizing | None) -> None:
        """Record the sizing on the mote's flash.

        Whatever took a longer window from this mote may have taken it from those that the flight has not met.
        """
        context, sizings = self._context, self._context.rosters.sizings
        sizing = told if told and is_signed(context.survey, told) else None
        window_s = sizing.window_hours * HOUR_S if sizing else context.survey.windows.first_s
        if sizings.shortest_window_s([self.mote]) > window_s:
            sizings.forget_all_but(context.sized)
        if sizings.note_mote(self.mote, sizing):
            context.keep_news(True)

    def _hand_key(self, epoch: int) -> Dialogue[bool]:
        """Send the mesh key with this version number (`epoch`), and return whether the mote has it.

        A mote with a false roster drops that, and is then sent the true roster first.
        """
        rosters = self._context.rosters
        if self._context.backup_check:
            self._context.keep_news(rosters.keys.note_key_given(self.mote, epoch))
        wrapped = visit.wrap_key(self._own_key, epoch, self._context.survey.mesh_key_of(epoch))
        body = digest_of(parts_of(rosters.members.standing)) + wrapped
        grant = KeyGrant(epoch, epoch == rosters.keys.key_epoch, rosters.members.standing.version, body)
        told = yield from self._ask(grant, KeyReport)
        if told.epoch < epoch:
            yield from self._hand_roster(told.roster_version)
            told = yield from self._ask(grant, KeyReport)
        return told.epoch >= epoch

    def fetch(self, request: Request) -> Dialogue[Data]:
        return (yield from self._ask(request, Data))

    def fetch_health(self) -> Dialogue[tuple[Vitals, Battery]]:
        """Fetch the mote's vitals and battery. Raises `Malformed` if the reply is nonsense."""
        if self.report.neighbours:
            yield from self._ask_ahead([visit.HealthRequest(), visit.LinksRequest(0)])
        return parse_health((yield from self._ask(visit.HealthRequest(), Data)).raw)

    def count_refusals(self) -> Dialogue[int | None]:
        """Ask how many readings the mote has refused since it booted. Returns None if the reply is nonsense.

        Call it after `synchronise`.
        """
        if not self.freshness.marks & visit.HAS_REFUSED:
            return 0
        with suppress(Malformed):
            return parse_health((yield from self._ask(visit.HealthRequest(), Data)).raw)[0].readings_refused
        return None

    def fetch_refusals(self, has_new_ones: bool = False) -> Dialogue[list[Spell]]:
        """Fetch the intervals in which the mote refused readings.

        Raises `Malformed` if the reply is nonsense.
        """
        if not (has_new_ones or self.freshness.marks & visit.HAS_REFUSED):
            return []
        return parse_spells((yield from self._ask(visit.RefusalsRequest(), Data)).raw)

    def fetch_links(self) -> Dialogue[list[Link]]:
        """Fetch the mote's links to its neighbours. Raises `Malformed` if a reply is nonsense."""
        links: list[Link] = []
        while len(links) < min(self.report.neighbours, NEIGHBOURS_MAX):
            first = links[-1].neighbour + 1 if links else 0
            some = parse_links((yield from self._ask(visit.LinksRequest(first), Data)).raw)
            links += some
            if len(some) < LINKS_PER_REPLY:
                break
        return links[:NEIGHBOURS_MAX]

    def _ask_ahead(self, requests: list[Request]) -> Dialogue[None]:
        """Send several coming requests in one exchange, and keep their replies for when they are needed.

        A reply that does not fit is fetched by itself later.
        """
        data = yield from self._ask(join_requests(requests), Data)
        with suppress(Malformed):
            self._ahead = dict(zip(map(visit.REQUESTS.pack, requests), replies_in(data), strict=False))

    def _ask(self, request: Request, kind: type[_Reply], tries: int = 0) -> Dialogue[_Reply]:
        if isinstance(early := self._ahead.pop(visit.REQUESTS.pack(request), None), kind):
            return early
        exchange = Exchange(self._own_key, self._challenge, request)
        for _ in range(_BAD_REPLIES_MAX):
            with suppress(Malformed):
                if isinstance(reply := (yield from self._gather(exchange, tries)), kind):
                    return reply
        raise VisitFailed

    def _next_stamp(self) -> int:
        until_s = self._context.now_s() + self._context.valid_s - self._began_s
        self._stamp = max(self._stamp + 1, int(until_s / STAMP_S))
        if self._stamp > STAMP_MAX:
            raise VisitFailed
        return self._stamp

    def _gather(self, exchange: Exchange, tries: int) -> Dialogue[object]:
        """Repeat a request until every fragment of its reply is in."""
        parts: dict[int, bytes] = {}
        fruitless = 0
        self._context.expect(self.mote, exchange)
        while True:
            fruitless += 1
            if fruitless > (tries or self._context.tries):
                raise VisitFailed
            had = sum(1 << place for place in parts)
            for frame in (yield exchange.request_frame(had, self._next_stamp())):
                try:
                    place, part = exchange.open_frame(frame)
                except Malformed:
                    continue
                if place not in parts:
                    parts[place] = part
                    fruitless = 0
                    if (reply := exchange.join(parts)) is not None:
                        return reply
                    if is_last_to_come(place, parts):  # so the others were lost
                        break


def _nonce_at(now_s: float) -> bytes:
    size = visit.NONCE_PART_BYTES
    began = min(max(date_of(now_s), 0), 256**size - 1).to_bytes(size)
    return began + next(_OPENINGS).to_bytes(size) + _SORTIE + secrets.token_bytes(size)


def probe_for(survey: Survey, now_s: float, mote: int) -> Exchange:
    """Make a *probe*: a request that opens no visit, and whose signed reply shows that the mote is in reach.

    A mote of an earlier release takes it for an opening.
    """
    return Exchange(survey.key_of(mote), b"", visit.OpenRequest(FORMAT, _nonce_at(now_s) + visit.PROBE_MARK))


def visit_mote(
    context: VisitContext, mote: int, work: Callable[[VisitClient], Dialogue[_Result]]
) -> Dialogue[_Result | None]:
    """Open a visit and return the result of `work`, starting again if it breaks off.

    None if it never ends.
    """
    for _ in range(ATTEMPTS_PER_VISIT):
        client = VisitClient(context, mote)
        try:
            yield from client.open()
        except VisitFailed:
            break
        with suppress(VisitFailed, Malformed):
            return (yield from work(client))
    return None


def run_dialogue(dialogue: Dialogue[_Result], ask: Callable[[bytes], Iterable[bytes]]) -> _Result:
    """Run a dialogue to its end, and return its result. `ask` sends one frame, and returns the replies."""
    try:
        frame = next(dialogue)
        while True:
            frame = dialogue.send(ask(frame))
    except StopIteration as end:
        result: _Result = end.value
        return result
