"""Motes with real stores, whose rounds the test plays by the rules of the late seal, and a real drone.

Any two shares decode a page. So it seals once all of the roster but two have voted, and a quorum is four.
"""

import random
from dataclasses import dataclass, field, replace
from functools import cache

from frostline.drone import dump
from frostline.drone.archive import open_archive
from frostline.drone.coverage import date_of
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.state import SurveyState
from frostline.drone.streams import pack_items
from frostline.drone.verdicts import window_start_s
from frostline.drone.visit_client import VisitContext
from frostline.formats import page_log
from frostline.formats.answer import NONCE_BYTES, Answer, BatchState, FlightId, pack_answer
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.reading import reading_id
from frostline.mote.store.pages import Pages
from frostline.mote.visit import VisitServer
from frostline.sim.drone_link import DroneLink
from frostline.sim.flash import BLANK
from frostline.sim.replayed_motes import AnswerView
from tests.support.drone import flights, synthetic
from tests.support.store.desk import Desk

MOTES, QUORUM, MAY_LACK = 11, 4, 2
SURVIVORS = range(7)


@dataclass
class Page:
    batch: synthetic.Batch
    at_s: int
    is_open: bool
    sealed_s: float | None = None
    voters: set[int] = field(default_factory=set)  # those that its seal counted

    @property
    def name(self):
        return self.batch.name.pack()[: page_log.PAGE_NAME_BYTES]

    @property
    def readings(self):
        return set(map(reading_id, self.batch.readings))


class LateField:
    """Each round and each flight takes an hour."""

    def __init__(self, folder, seed=0, window_hours=48):
        self.rng = random.Random(seed)
        self.survey = replace(flights.SURVEY, deployed=MOTES, chosen_quorum=QUORUM, window_hours=window_hours)
        self.rosters = SurveyState.at_deployment(MOTES)
        self.roster = set(range(MOTES))
        self.path = folder / f"{seed}.sqlite"
        self.now_s = HOUR_S // 2
        self.desks = [Desk() for _ in range(MOTES)]
        self.streams = [Pages(desk.store) for desk in self.desks]
        self.pages = []
        for stream in self.streams:
            stream.note_visit(0, 0)

    # Rounds

    def store(self, motes, has_list=False, row_of=int):
        """A round with these motes. It seals if it can."""
        self.now_s += HOUR_S
        can_seal = len(self.roster.difference(motes)) <= MAY_LACK
        page = Page(synthetic.draw_batch(self.rng, self.now_s / HOUR_S, 2), self.now_s, not can_seal)
        self.pages.append(page)
        for mote in motes:
            share = page.batch.at_row(row_of(mote), BatchState.OPEN).share(mote)
            self.streams[mote].add_share(page.name, [share], can_seal, 0, bound=2, has_list=has_list)
        if can_seal and not has_list:
            self._seal(page, motes, motes)
        return page

    def vote_late(self, motes, listed, hear=None, between=lambda: None):
        """A round with a list. Only the motes in `hear` get its outcome."""
        own = self.store(motes, has_list=True)
        assert not own.is_open
        between()
        voters = {page.name: set() for page in listed}
        for mote in motes:
            found = self.streams[mote].vote_late(own.name, list(voters), 0)
            for place, some in enumerate(voters.values()):
                some.update([mote] * (found >> place & 1))
        self._seal(own, motes, motes)
        for page in listed:
            if page.sealed_s is None and len(self.roster - voters[page.name]) <= MAY_LACK:
                self._seal(page, voters[page.name], motes if hear is None else hear)
        return own

    def _seal(self, page, voters, hear):
        page.sealed_s, page.voters = self.now_s, set(voters)
        for mote in page.voters.intersection(hear):
            if page.is_open:
                self.streams[mote].note_sealed([page.name])
            else:
                self.streams[mote].note_outcome(page.name, [self.positions(mote)[page.name]], 1, 1, 0)

    def positions(self, mote):
        """By page of which the mote has a sound share, in the order of its stream."""
        entries = (one for one in self.streams[mote].entries(0) if one.record and one.is_sure)
        shares = (one for one in entries if one.record[0] & page_log.KIND_BITS == page_log.SHARE)
        return {page_log.name_in(one.record): one.position for one in shares}

    def call_roll(self, motes=SURVIVORS):
        """The motes are met and told the time, but no share is fetched."""
        self.now_s += HOUR_S
        self.visit(motes)
        assert self.rosters.call_roll(self.survey, motes, self.now_s).stands
        self.roster = set(motes)

    def visit(self, motes):
        for mote in motes:
            self.streams[mote].note_visit(self.now_s, 0)

    # Faults

    def boot(self, mote, image=None):
        if image:
            self.desks[mote].flash.restore(image)
        self.streams[mote] = Pages(self.desks[mote].boot())

    def wipe(self, mote):
        self.boot(mote, BLANK)

    def image(self, mote):
        return self.desks[mote].flash.snapshot()

    def lose(self, mote, page):
        """Damage that no checksum can mend."""
        if (position := self.positions(mote).get(page.name)) is not None:
            self._clear(mote, position + 3)

    def tear(self, mote):
        """The power goes in the midst of a write."""
        self._clear(mote, self.desks[mote].store.pages.end + 1)
        self.boot(mote)

    def _clear(self, mote, position):
        desk = self.desks[mote]
        address = desk.store.pages._address_of(position // BLOCK_BYTES)
        if address >= 0 and position % BLOCK_BYTES < BLOCK_BYTES - 100:
            desk.flash.program(address + position % BLOCK_BYTES, bytes(9))
            desk.flash.sync()

    def begin_segment(self, motes=range(MOTES)):
        for mote in motes:
            self.desks[mote].store.pages.close_segment()

    def erase_oldest(self, motes):
        for stream in (self.desks[mote].store.pages for mote in motes):
            if len(stream.segments) > 1:
                stream.drop(stream.segments[0])

    # The drone

    def items(self, mote):
        return pack_items((one.record, one.marks) for one in self.streams[mote].entries(0))

    def fly(self, route, to_the_end=True, lands=True):
        """Into the archive. Returns the flight."""
        self.now_s += HOUR_S

        @cache
        def server(mote):
            self.visit([mote])
            view = AnswerView(self.rosters.members.standing.version, self.items(mote), synthetic.END)
            return VisitServer(self.survey.key_of(mote), view, random.Random(mote))

        link = DroneLink(
            lambda mote, frame: b"".join(server(mote).serve(frame)), lambda: self.now_s, 0, self.rng
        )
        with open_archive(self.path, create=True, scratch=True) as archive:
            flight = Flight(FlightSetup(self.survey, [], self.rosters, lambda _: None), link, archive)
            list(flight.fly(list(route), to_the_end))
            if lands:
                flight.land()
            self.judged = archive.judged()
            self.home = {one.reading: one.state for one in archive.readings()}
        return flight

    def answers(self, motes):
        """By mote: the file that a testbed's flight would make now, and whether the mote is `current`."""
        flight, members = FlightId(self.now_s, bytes(NONCE_BYTES)), self.rosters.members
        version, start_s = members.standing.version, window_start_s(self.survey, self.now_s)
        given = [
            Answer(flight, False, 0, mote, version, date_of(self.now_s), self.items(mote), synthetic.END)
            for mote in motes
        ]
        given = [replace(one, on_rosters_s=members.horizon_s(one.mote, version)) for one in given]
        context = VisitContext(self.survey, self.rosters, lambda: self.now_s, start_s, 1)
        return {one.mote: (pack_answer(self.survey, one), one.current) for one in dump.judged(context, given)}

    # What is true

    def falsely_complete(self):
        """The hours of the archive that lack a page which had sealed by the date of their verdict."""
        return [
            hour
            for page in self.pages
            if (hour := page.at_s // HOUR_S) < len(self.judged) and self.judged[hour].verdict == "complete"
            if page.sealed_s and page.sealed_s <= self.judged[hour].complete_as_of_s
            if not page.readings <= self.home.keys()
        ]

    def lacks_a_vote(self, mote):
        """Whether the mote has lost a share of the window on which a seal has counted."""
        start_s, held = window_start_s(self.survey, self.now_s), self.positions(mote)
        return any(mote in one.voters and one.at_s >= start_s and one.name not in held for one in self.pages)

    def verdicts(self):
        return [one.verdict for one in self.judged]
