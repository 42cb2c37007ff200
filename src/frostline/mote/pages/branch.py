"""A mote in one wave, at the top of its branch of that wave's tree.

Marks and readings go up in reports, and pieces come down in offers. There are no states and no deadlines:
after any event the mote serves what it can, and reports once it waits for nothing. What comes late goes late.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.marks import HERE, PLACES_MAX
from frostline.formats.waves import (
    CARGO_BYTES,
    DOUBTING,
    LOAD,
    MOTES,
    NONCE_BYTES,
    SUMS,
    WEAR,
    Offer,
    Report,
    Terms,
    Wave,
)
from frostline.mote.events import DropReason, LeaveReason, LinkDropped, RoundLeft
from frostline.mote.pages.child import REPORT_EVERY_S, SILENCE_S, Child
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import Courier, Transfer
from frostline.mote.pages.flood import Flood
from frostline.mote.pages.marks import Marks
from frostline.mote.pages.page import Page
from frostline.mote.pages.stakes import Stakes, number_of
from frostline.mote.pages.timetable import HEIRS, Timetable, passed_on

_CHILDREN_MAX: Final = 48  # as many as a mote has neighbours
_PARTS_BYTES_MAX: Final = 900  # in a report. With its cargo, that fits a message
_CARGO_MAX: Final = 46  # readings in a report
_LATE_GAP_S: Final = 20  # between reports that nobody waits for, so that stragglers share them
_HELD_UP_SHARE: Final = 40  # of a quorum. A straggler holds up no more, so a page can spare several such
_HELD_UP_MIN: Final = 16  # motes
_LOOK_EVERY_S: Final = 10  # while it waits
_KEPT_FRAMES: Final = 120  # for serving and for votes, which neither cargo nor a page may take


class Branch:
    """An owner is its own `parent`. `on_step` is told after each event."""

    def __init__(
        self,
        mote: Context,
        courier: Courier,
        stakes: Stakes,
        timetable: Timetable,
        wave: Wave,
        parent: int,
        last_peers: list[int],
        on_step: Callable[[], None],
    ) -> None:
        self.wave = wave
        self.parent = parent
        self.nonce = mote.rng.randbytes(NONCE_BYTES)
        self.joined_s = mote.now_s()
        self.flood = Flood(mote, courier, self._pack_wave, self.step)
        self.marks = Marks(PLACES_MAX)
        self.sums = [0] * SUMS  # this and the cargo have yet to be reported
        self.cargo: list[bytes] = []
        self.terms: Terms | None = None
        self.page: Page | None = None
        self.is_stopped = False
        self.is_cut_off = False  # a report has been given up
        self._mote = mote
        self._courier = courier
        self._stakes = stakes
        self._timetable = timetable
        self._last_peers = last_peers
        self._on_step = on_step
        self._children: list[Child] = []
        self._as_joined = stakes.order.votes, mote.state.pages.visits
        self._is_source = self._wants_piece = False
        self._reports = self._offers = self._echo = 0
        self._lifted = 0  # readings
        self._reported_s = self.joined_s
        self._is_awaited = True  # by its parent
        self._has_rest = False  # that the last report had no room for
        self._served_until_s = 0  # while the parent has said that more follows
        self._transfer: Transfer | None = None

    def start(self) -> None:
        mote, own = self._mote, self._mote.config.mote
        self.cargo = self._stakes.offer_readings(self.wave, self.sums)
        self._is_source = self._stakes.has_readings_in(self.wave.name)
        can_vote, vote = self._stakes.can_vote(self.wave), self._stakes.vote(self.wave)
        if can_vote or self._is_source:
            self.marks.add(own, HERE * can_vote | vote)
            self._wants_piece = not vote
        self.sums[MOTES] = 1
        self.sums[DOUBTING] = int(can_vote and mote.roster.is_member and mote.roster.is_in_doubt)
        self.sums[LOAD], self.sums[WEAR] = mote.radio.budget.spent(), mote.wear_mj()
        self.flood.start(self.wave.forecast, self.wave.depth, self._last_peers)
        self.flood.note_joined(self.parent)
        self.step()

    def stop(self) -> None:
        self.is_stopped = True
        self.flood.stop()
        for child in self._children:
            child.stop()
        if self._transfer:
            self._transfer.stop()
        self._mote.timers.cancel(self.step)

    def tell_of_leaving(self, reason: LeaveReason) -> None:
        """Once, and not where its part is done."""
        if not (self.is_cut_off or self.is_over() or (self.terms and self.parent != self._mote.config.mote)):
            state = "COUNTING" if self.terms else "GATHERING"
            self._mote.telemetry.report(RoundLeft(number_of(self.wave.name), state, reason))

    def _pack_wave(self) -> bytes:
        self.wave.due_in_s, self.wave.outcomes = self._timetable.due_in_s(), self._stakes.news()
        return self.wave.pack()

    def is_busy(self) -> bool:
        """Whether more of this branch is to come soon."""
        return (
            self.flood.is_busy or self._is_being_served() or any(one.is_awaited() for one in self._children)
        )

    def _is_being_served(self) -> bool:
        return self._mote.now_s() < self._served_until_s

    def peers(self) -> list[int]:
        """Its neighbours in this tree and, until that has grown, in the last."""
        peers = [self.parent] + [child.id for child in self._children] + self._last_peers * (not self.terms)
        return sorted({one for one in peers[:_CHILDREN_MAX] if one != self._mote.config.mote})

    def motes(self) -> int:
        return 1 + sum([child.motes for child in self._children])

    def has_source(self) -> bool:
        return self._is_source or any(child.has_source for child in self._children)

    def is_over(self) -> bool:
        """Whether nothing depends on it any more. It still serves those who come late."""
        return bool(self._stakes.outcome_of(self.wave.name) or (self.terms and not self.page))

    def held_bytes(self) -> int:
        return CARGO_BYTES * len(self.cargo) + (self.page.held_bytes() if self.page else 0)

    def release(self) -> None:
        """Its room is needed. Votes still go up."""
        self.cargo = []
        if self.page:
            self.page.release()

    # Events

    def take_report(self, sender: int, report: Report) -> None:
        self.flood.note_joined(sender)
        known = [one for one in self._children if one.id == sender and one.nonce == report.nonce]
        child = known[0] if known else Child(self._mote, self._courier, sender, report.nonce, self.step)
        if report.number <= child.reports or (not known and len(self._children) == _CHILDREN_MAX):
            return
        self.marks.merge(report.parts)
        if not known:
            self._children.append(child)
        child.take_report(report)
        self.sums = [self.sums[at] + report.sums[at] for at in range(SUMS)]
        if not self.terms:
            self.cargo = sorted(self.cargo + report.cargo)[: self._mote.page_readings - self._lifted]
        self.step()

    def take_offer(self, offer: Offer) -> None:
        if offer.number <= self._offers:
            return
        if not self.terms:
            self.take_terms(offer.terms, offer.echo)
        self._offers = offer.number
        now_s = self._mote.now_s()
        self._served_until_s = now_s + SILENCE_S if offer.has_more else 0
        if self.page and offer.data:
            self._is_awaited, self._reported_s, self.is_cut_off = True, now_s, False
            if offer.batch:
                self.page.add_batches(offer.batch - 1, offer.data)
            else:
                self.page.add_pieces(offer.data)
        self.step()

    def take_terms(self, terms: Terms, echo: int) -> None:
        if terms.batches:
            self.page = Page(self._mote.config, self._mote.shape, self.wave.name, terms)
        self.terms, self._echo, self.cargo = terms, echo, []
        self._timetable.take_terms(self.wave, terms)
        self._stakes.take_terms(self.wave.name, terms)

    def close(self, terms: Terms) -> None:
        """For the owner. Every report so far has come before the page was closed."""
        for child in self._children:
            child.note_echo(1)
        self.take_terms(terms, 1)

    def step(self) -> None:
        mote, page, own = self._mote, self.page, self._mote.config.mote
        if page and self._wants_piece and page.has_piece(own):
            self._wants_piece = False
            self._stakes.take_piece(page, page.take_piece(own), self._as_joined if self._echo else None)
            if vote := self._stakes.vote(self.wave):
                self.marks.add(own, vote)
        outcome, is_served = self._stakes.outcome_of(self.wave.name), not self._is_being_served()
        for child in self._children:
            if is_served or (page and child.takes_batches(page)):
                child.serve(self.terms, self._echo, page, outcome)
        self._on_step()  # first, so that the report tells how often the mote will sample
        is_busy, can_report = self.is_busy(), self.parent != own and not self.is_cut_off
        if can_report and not self._transfer and self._is_report_due(is_busy):
            self._report(is_busy)
        if is_busy or (can_report and self._has_news()):
            mote.timers.within(_LOOK_EVERY_S, self.step)

    # Reporting

    def _has_news(self) -> bool:
        """Once the page is decided, news need go only as far as a mote that can serve any want."""
        is_of_use = not self.is_over() or (self.page is not None and not self.page.is_whole)
        return is_of_use and (bool(self.cargo) or self.marks.has_news())

    def _is_report_due(self, is_busy: bool) -> bool:
        if not self._reports or self._has_rest or (self._is_awaited and not is_busy):
            return True
        can_wait = is_busy and self.marks.news() <= max(
            self._mote.config.quorum // _HELD_UP_SHARE, _HELD_UP_MIN
        )
        is_time = self._mote.now_s() >= self._reported_s + (REPORT_EVERY_S if can_wait else _LATE_GAP_S)
        return is_time and (self._is_awaited or self._has_news())

    def _report(self, is_busy: bool) -> None:
        self._reports += 1
        report = Report(self.wave.name, self.wave.repeat, self.nonce, self._reports)
        for child in self._children:
            child.note_echo(self._reports)
        if self._reports > 1:
            self._fill(report)
            self._has_rest = self._has_news()
            report.has_more = int(is_busy or self._has_rest)
        self._is_awaited, self._reported_s = bool(report.has_more), self._mote.now_s()
        self._transfer = Transfer(self._courier, self.parent, Report, report.pack(), self._on_reported)

    def _fill(self, report: Report) -> None:
        """Readings that the mote has no frames for are dropped, and their sources send them again."""
        report.has_source, report.affords = int(self.has_source()), self.affords()
        report.sums, self.sums = self.sums, [0] * SUMS
        is_most = 2 * self.motes() > self.wave.forecast.reach * self._mote.config.stripes
        report.candidates = [] if self.terms else passed_on(self.candidates(), is_most)
        report.parts = self.marks.take_frame(_PARTS_BYTES_MAX)
        cargo = self.cargo[: self._spare_frames()]
        report.cargo, self.cargo = cargo[:_CARGO_MAX], cargo[_CARGO_MAX:]
        self._lifted += len(report.cargo)

    def candidates(self) -> list[int]:
        """For the next owner, the best last. A relay does not stand, since it has this page to pay for."""
        found = [one for child in self._children for one in child.candidates]
        return sorted(found + self._timetable.candidacy(self.wave.forecast) if len(found) < HEIRS else found)[
            -HEIRS:
        ]

    def _on_reported(self, has_arrived: bool) -> None:
        self._transfer = None
        if not has_arrived:
            self._mote.telemetry.report(LinkDropped(self.parent, True, DropReason.SILENT))
            self.tell_of_leaving(LeaveReason.PARENT_LOST)
            self.is_cut_off = True
            self.marks.say_again()
        self.step()

    def _spare_frames(self) -> int:
        return max(self._mote.radio.budget.bulk_left() - _KEPT_FRAMES, 0)

    def affords(self) -> int:
        """The readings that this mote can pass on, and so can each relay below that a seal needs."""
        quorum, most = self._mote.config.quorum, self._mote.page_readings
        whole = 1 + quorum // 3  # about so many pieces are as long as the page
        frames = 1  # for a hundred readings, each of which takes about one with its calls
        for child in self._children:
            frames += 10_000 * min(len(child.wants), whole) // (whole * self._courier.ways.percent(child.id))
            if 6 * child.motes > quorum:
                most = min(most, child.affords)
        return min(most, 100 * self._spare_frames() // frames)
