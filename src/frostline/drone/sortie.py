"""A flight for the archive: the drone visits motes one by one, decodes as it goes, and stops when it is sure.

What it owes is all that was sealed when it set out. Whatever a request brings is saved before the next is
sent, so it can be killed at any instant. A testbed's flight (`flight.py`) makes the same visits.
"""

import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from math import floor
from typing import NamedTuple, Protocol, TypeVar

from frostline.drone.archive import Archive, Health, State
from frostline.drone.catalogues import Catalogues
from frostline.drone.hold import Hold, Leave
from frostline.drone.pulling import CHECKED, OUTRIGHT, THRIFTY, Puller, Thrift
from frostline.drone.rosters import RollCall, Rosters
from frostline.drone.routes import Point
from frostline.drone.talk import Dialogue, Errand, Talk, hold_dialogue, pay_visit
from frostline.drone.unfinished import Unfinished
from frostline.drone.verdicts import WITNESSES_OF_A_SEAL, Verdict, hours_in_window
from frostline.errors import UserError
from frostline.formats.answer import FlightId
from frostline.formats.survey import Survey
from frostline.formats.visit import short_id_of
from frostline.mote.protocols import PROTOCOLS

# With a third of all frames lost, this takes a living mote for silent once in ten thousand times.
FRUITLESS_TRIES = 16

_Result = TypeVar("_Result")
_Whom = Callable[[Unfinished], set[int]]  # the motes that are to be asked for a batch


class Link(Protocol):
    """All that the drone knows of the world."""

    def now_s(self) -> float:
        """True survey time."""

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        """Send one frame, and return those that came back."""


class Site(NamedTuple):
    """What the drone is told before it sets out."""

    survey: Survey
    positions_m: Sequence[Point]  # by mote
    rosters: Rosters  # which a flight changes
    keep: Callable[[Rosters], None]  # must make them durable


class Visit(NamedTuple):
    """What one flight had of one mote."""

    mote: int
    state: State
    codewords: int
    useful: int  # of them: those that added rank


class Outcome(NamedTuple):
    """What the archive says once a flight has landed."""

    verdicts: dict[int, Verdict]  # by hour of the window
    missing_rank: dict[int, int]  # by undecodable hour
    motes_wanted: int  # the most rank that one batch of those hours lacks
    gaps: list[tuple[int, int]]  # the first and last of each run of hours, since hour 0, that is not complete


class Sortie:
    """Perhaps `retire`, exhaust `fly`, perhaps exhaust `call_roll`, and then `land`."""

    def __init__(self, site: Site, link: Link, archive: Archive) -> None:
        survey = site.survey
        if survey.protocol not in PROTOCOLS:
            raise UserError(f"the survey's protocol {survey.protocol!r} is unknown to this drone")
        self.at_s = float(link.now_s())
        self.hours = hours_in_window(survey, self.at_s)
        self.rosters = site.rosters
        self.roll_call: RollCall | None = None
        self.visits: dict[int, Visit] = {}  # in the order of meeting
        self._site, self._survey, self._link, self._archive = site, survey, link, archive
        # The same flight always goes alike, yet no mote can foresee its checks and searches.
        self._rng = random.Random(survey.master_key + self.at_s.hex().encode())
        self._catalogues = Catalogues()
        self._roster_versions: dict[int, int] = {}  # by mote that answered
        with archive.saving():
            self.number = archive.begin_flight(survey, site.positions_m, self.at_s)
        generation_size = PROTOCOLS[survey.protocol].shape(survey.config_of(0)).coefficient_bytes
        self.hold = Hold(survey, generation_size, archive, FlightId(self.at_s, b""), self._rng)
        self._errand = Errand(survey, self.rosters, link.now_s, self.hold.window_start_s, FRUITLESS_TRIES)

    def retire(self, motes: Iterable[int]) -> None:
        self.rosters.retire(self._survey, motes, self._link.now_s())
        self._site.keep(self.rosters)

    def fly(
        self, route: Sequence[int], to_the_end: bool = False, thrift: Thrift = THRIFTY
    ) -> Iterator[Visit]:
        """Meet these motes in turn."""
        hold, quorum = self.hold, self._survey.quorum
        for place, mote in enumerate(route, 1):
            motes_to_come = min(len(route) - place, max(quorum - len(hold.reaching), 0))
            yield self._visit(mote, thrift, motes_to_come)
            if not to_the_end and hold.is_sure():
                return
        yield from self._go_back(CHECKED, lambda batch: batch.rested_past)
        # A check can err. Only a mote that owes nothing counts towards a quorum; short of one, the error
        # matters only to a batch that lacks a single rank.
        most_missing = hold.generation_size if hold.has_heard_a_quorum() else 1
        yield from self._go_back(OUTRIGHT, partial(hold.owing, most_missing=most_missing))
        with self._archive.saving():
            hold.tidy(at_any_cost=True)
            hold.salvage()
        if not hold.is_sure():  # so a source's own copy may be the only one
            for mote in hold.heard:
                self._call_on(mote, partial(self._pull_own, sealed_too=True))
                yield self.visits[mote]

    def call_roll(self) -> Iterator[int]:
        """After flying over the whole basin to the end. Yields each mote that it goes back to."""
        versions, old = self._roster_versions, self.rosters.standing
        if sum(version > old.version for version in versions.values()) >= WITNESSES_OF_A_SEAL:
            raise UserError("motes have a newer roster than the drone's, so it may not call the roll")
        self.roll_call = self.rosters.call_roll(self._survey, versions.keys(), self._link.now_s())
        if self.rosters.standing == old:
            return
        self._site.keep(self.rosters)
        # The old roster closes as its members move on, and only then can the others be admitted.
        for mote in sorted(versions, key=lambda mote: mote not in old):
            self._call_on(mote, Talk.greet)  # if that fails, its neighbours will tell it
            yield mote

    def land(self) -> Outcome:
        hold, archive, retired = self.hold, self._archive, self.rosters.retired
        cover = hold.cover()
        missing = hold.missing(cover)
        tried_all = len(self.visits.keys() | retired) == self._survey.deployed
        with archive.saving():
            archive.end_flight(cover, missing, hold.window_start_s, tried_all)
        self._site.keep(self.rosters)
        judged = archive.judged()
        ranks = {hour: one.missing_rank for hour, one in enumerate(judged) if one.missing_rank}
        short = (
            one.rank for one in missing if any(one.first_hour <= hour <= one.last_hour for hour in ranks)
        )
        verdicts = {hour: judged[hour].verdict for hour in self.hours}
        return Outcome(verdicts, ranks, max(short, default=0), archive.gaps())

    def _go_back(self, thrift: Thrift, passed_over: _Whom) -> Iterator[Visit]:
        hold = self.hold
        for mote in reversed(list(hold.heard)):
            if any(mote in passed_over(batch) for batch in hold.wanted()) and not hold.is_sure():
                yield self._visit(mote, thrift, 0, passed_over if thrift == OUTRIGHT else None)

    def _call_on(self, mote: int, business: Callable[[Talk], Dialogue[_Result]]) -> _Result | None:
        return hold_dialogue(pay_visit(self._errand, mote, business), partial(self._link.ask, mote))

    def _visit(self, mote: int, thrift: Thrift, motes_to_come: int, only: _Whom | None = None) -> Visit:
        self.visits.setdefault(mote, Visit(mote, "silent", 0, 0))
        health = self._call_on(mote, partial(self._pull, thrift, motes_to_come, only))
        with self._archive.saving():
            self._archive.note_mote(mote, self.visits[mote].state, health)
            self.hold.tidy()
        return self.visits[mote]

    def _pull(self, thrift: Thrift, motes_to_come: int, only: _Whom | None, talk: Talk) -> Dialogue[Health]:
        mote, hailed_s = talk.mote, self._link.now_s()
        self._roster_versions[mote] = talk.report.roster_version
        self.visits[mote] = self.visits[mote]._replace(state="behind")  # until the visit's end shows better
        catalogue = yield from self._catalogues.greet(talk)
        puller = Puller(self.hold, talk, thrift, motes_to_come, self._rng)
        for batches in self.hold.hear(talk, catalogue):
            for some, checks in puller.requests([one for one in batches if not only or mote in only(one)]):
                rows = yield from puller.fetch(some, checks)
                with self._archive.saving():
                    self._count(mote, *puller.take(some, checks, rows))
        if talk.standing.pending:  # which may be in no batch yet
            yield from self._pull_own(talk, sealed_too=False)
        yield from talk.take_leave()
        self.hold.let_go(mote, Leave(talk.horizon_s, talk.in_round_s))
        if talk.is_current:
            self.visits[mote] = self.visits[mote]._replace(state="current")
        return _health_of(talk, hailed_s, sum(line.held.bit_count() for line in catalogue))

    def _count(self, mote: int, codewords: int, useful: int) -> None:
        so_far = self.visits[mote]
        self.visits[mote] = Visit(mote, so_far.state, so_far.codewords + codewords, so_far.useful + useful)

    def _pull_own(self, talk: Talk, sealed_too: bool) -> Dialogue[None]:
        """The mote's own readings that the archive lacks."""
        known = {short_id_of(found.reading) for found in self._archive.readings_of(talk.mote)}
        marks = yield from talk.fetch_marks(sealed_too)
        wanted = [mark for mark in marks if mark not in known]
        readings = yield from talk.fetch_readings(wanted)
        with self._archive.saving():
            self.hold.take_own(talk.mote, readings)


def _health_of(talk: Talk, hailed_s: float, codewords: int) -> Health:
    report = talk.report
    health = Health(hailed_s, talk.standing.pending, codewords, None, None, None, report.roster_version)
    if not report.has_health:
        return health
    error_s = report.wall_s - floor(hailed_s)
    return health._replace(room_bytes=report.room_bytes, neighbours=report.neighbours, clock_error_s=error_s)
