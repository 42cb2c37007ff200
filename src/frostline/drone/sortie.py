"""A flight in frames: the drone visits motes one by one, decodes as it goes, and stops when it is sure.

What it owes is all that was sealed when it set out. Whatever a request brings is saved before the next is
sent, so it can be killed at any instant. The other kind of flight, in `flight.py`, takes whole answers.
"""

import random
import secrets
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from math import floor
from typing import NamedTuple

from frostline.drone.archive import Archive, Health, State
from frostline.drone.catalogues import Catalogues
from frostline.drone.flight import roster_after
from frostline.drone.hold import Hold
from frostline.drone.pulling import CHECKED, OUTRIGHT, THRIFTY, Puller, Thrift
from frostline.drone.routes import Point
from frostline.drone.talk import Link, Lost, Talk
from frostline.drone.unfinished import Unfinished
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL, Verdict, hours_in_window
from frostline.errors import Malformed, UserError
from frostline.formats import visit
from frostline.formats.answer import CHALLENGE_BYTES, Flight
from frostline.formats.reading import READING_BYTES, TICK_S
from frostline.formats.roster import Roster
from frostline.formats.survey import Survey
from frostline.formats.visit import MARK_BYTES, TAIL_BYTES, Goods, in_pieces, mark_in
from frostline.mote.enrolment import parts_of
from frostline.mote.protocols import PROTOCOLS

_CALLS_PER_VISIT = 3  # a mote may reboot in mid-visit, or hear an old hail replayed


class Site(NamedTuple):
    """What the drone is told before it sets out."""

    survey: Survey
    positions_m: Sequence[Point]  # by mote
    roster: Roster  # the standing one
    keep_roster: Callable[[Roster], None]  # must make a new one durable: no mote hears of it before


class Visit(NamedTuple):
    mote: int
    state: State
    codewords: int
    useful: int  # of them: those that added rank


class Outcome(NamedTuple):
    verdicts: dict[int, Verdict]  # by hour; empty if nobody answered
    missing_rank: dict[int, int]  # by undecodable hour
    motes_wanted: int  # the most rank that one batch lacks


class Sortie:
    """Exhaust `fly`, perhaps `call_roll`, and then `land`."""

    def __init__(self, site: Site, link: Link, archive: Archive) -> None:
        survey = site.survey
        if survey.protocol not in PROTOCOLS:
            raise UserError(f"the survey's protocol {survey.protocol!r} is unknown to this drone")
        self.at_s = float(link.now_s())
        self.roster = site.roster
        self.visits: dict[int, Visit] = {}  # in the order of meeting
        self._site, self._survey, self._link, self._archive = site, survey, link, archive
        # The same flight always goes alike, yet no mote can foresee its checks and searches.
        self._rng = random.Random(survey.master_key + self.at_s.hex().encode())
        self._catalogues = Catalogues()
        self._roster_versions: dict[int, int] = {}  # by mote that answered
        with archive.saving():
            self.number = archive.begin_flight(survey, site.positions_m, self.at_s)
        width = PROTOCOLS[survey.protocol].shape(survey.rom(0)).coefficient_bytes
        self.hold = Hold(survey, width, archive, Flight(self.at_s, b""), self._rng)

    @property
    def hours(self) -> range:
        """Those that were in the window when it set out, and still are."""
        return range(hours_in_window(self._link.now_s()).start, hours_in_window(self.at_s).stop)

    def fly(
        self, route: Sequence[int], to_the_end: bool = False, thrift: Thrift = THRIFTY
    ) -> Iterator[Visit]:
        """Meet these motes in turn."""
        hold, quorum = self.hold, self._survey.quorum
        for place, mote in enumerate(route, 1):
            motes_to_come = min(len(route) - place, max(quorum - len(hold.current), 0))
            yield self._visit(mote, thrift, motes_to_come)
            if not to_the_end and hold.is_sure():
                return
        yield from self._go_back(CHECKED, lambda batch: batch.rested_past)
        if self._survey.is_quorum(hold.current):  # it holds all that is sealed, so a check has erred
            yield from self._go_back(OUTRIGHT, lambda batch: hold.words[batch.name].owing)
        with self._archive.saving():
            hold.tidy(at_any_cost=True)

    def call_roll(self) -> Iterator[int]:
        """After flying over the whole basin to the end. Yields each mote that it goes back to."""
        versions = self._roster_versions
        if sum(version > self.roster.version for version in versions.values()) >= WITNESSES_OF_A_SEAL:
            raise UserError("motes have a newer roster than the drone's, so it may not call the roll")
        called = roster_after(self.roster, versions.keys(), self._survey)
        if called != self.roster:
            self._site.keep_roster(called)
            self.roster = called
        for mote, version in versions.items():
            if version < called.version:
                with suppress(Lost):  # its neighbours will tell it
                    talk = self._hail(mote)
                    for part in parts_of(called) if talk.report.roster_version < called.version else []:
                        talk.ask(part, Goods)
                yield mote

    def land(self) -> Outcome:
        verdicts = {hour: verdict for hour, verdict in self.hold.verdicts().items() if hour in self.hours}
        missing_rank, motes_wanted = Counter[int](), 0
        for batch in self.hold.missed():
            for hour in batch.name.hours():
                if verdicts.get(hour) == "undecodable":
                    missing_rank[hour] += batch.missing_rank
                    motes_wanted = max(motes_wanted, batch.missing_rank)
        with self._archive.saving():
            self._archive.end_flight(verdicts, missing_rank)
        return Outcome(verdicts, dict(sorted(missing_rank.items())), motes_wanted)

    def _go_back(self, thrift: Thrift, passed_over: Callable[[Unfinished], set[int]]) -> Iterator[Visit]:
        hold = self.hold
        for mote in reversed(list(hold.heard)):
            if any(mote in passed_over(batch) for batch in hold.missed()) and not hold.is_sure():
                yield self._visit(mote, thrift, 0)

    def _hail(self, mote: int) -> Talk:
        nonce = secrets.token_bytes(CHALLENGE_BYTES)
        return Talk(self._link, mote, self._survey.key_of(mote), nonce, self._catalogues.expected)

    def _visit(self, mote: int, thrift: Thrift, motes_to_come: int) -> Visit:
        _, state, codewords, useful = self.visits.get(mote, Visit(mote, "silent", 0, 0))
        health = None
        for _ in range(_CALLS_PER_VISIT):
            try:
                talk = self._hail(mote)
            except Lost:
                break
            state, health = self._judge(talk)
            puller = Puller(self.hold, talk, thrift, motes_to_come, self._rng)
            try:
                catalogue = self._catalogues.of(talk)
                health = health._replace(codewords=sum(line.held.bit_count() for line in catalogue))
                for batches in self.hold.hear(mote, state == "current", catalogue):
                    for some, checks in puller.requests(batches):
                        with self._archive.saving():
                            puller.pull(some, checks)
                self._pull_pending(talk)
            except (Lost, Malformed):
                continue
            finally:
                codewords, useful = codewords + puller.codewords, useful + puller.useful
            self._set_clock(talk, health)
            break
        with self._archive.saving():
            self._archive.note_mote(mote, state, health)
            self.hold.tidy()
        self.visits[mote] = Visit(mote, state, codewords, useful)
        return self.visits[mote]

    def _judge(self, talk: Talk) -> tuple[State, Health]:
        report, now_s = talk.report, self._link.now_s()
        self._roster_versions[talk.mote] = report.roster_version
        on_roster = report.roster_version == self.roster.version and talk.mote in self.roster
        health = Health(now_s, report.pending, 0, None, None, None, report.roster_version)
        if report.flags & visit.GAUGED:
            health = health._replace(
                room_bytes=report.room_bytes,
                neighbours=report.neighbours,
                clock_error_s=report.stamp_s - floor(now_s),
            )
        return "current" if report.flags & visit.CURRENT and on_roster else "behind", health

    def _pull_pending(self, talk: Talk) -> None:
        """The mote's own, which may be in no batch yet."""
        if not talk.report.pending:
            return
        known = {mark_in(found.reading) for found in self._archive.readings_of(talk.mote)}
        marks = in_pieces(talk.ask(visit.WantMarks(), Goods).raw, MARK_BYTES)
        wanted = b"".join(mark for mark in marks if mark not in known)
        for some in in_pieces(wanted, TAIL_BYTES - TAIL_BYTES % MARK_BYTES):
            readings = in_pieces(talk.ask(visit.FetchReadings(some), Goods).raw, READING_BYTES)
            with self._archive.saving():
                self.hold.take_own(talk.mote, readings)

    def _set_clock(self, talk: Talk, health: Health) -> None:
        if not talk.report.flags & visit.EXACT or abs(health.clock_error_s or 0) > TICK_S:
            with suppress(Lost):  # it is taken once, so a lost reply cannot be had again
                talk.ask(visit.SetTime(floor(self._link.now_s())), Goods)
