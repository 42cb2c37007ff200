"""One mote's work in a round of the forest, a rival design that spreads a page over several trees.

Every flood leaves a tree, which the motes keep. A *plain* round is otherwise as the default one, and a *bare*
round only grows a tree. In a round of *sheets*, a mote holds its subtree's readings until it has a sheet's
worth (three batches) or has heard from its whole subtree. It makes one sheet at most, announces that as a
*draft*, and passes the other readings up. The parent's offer brings the sheet's number. The mote votes once
it has its share of every sheet, and only then waits for its children.
"""

from bisect import bisect_left
from collections.abc import Callable
from typing import Final

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.cargo import RANK_BYTES, weight_of
from frostline.formats.waves import Offer, Report, Terms, Wave
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.child import Child
from frostline.mote.pages.context import Context, whole_pieces
from frostline.mote.pages.courier import Courier, Transfer
from frostline.mote.pages.stakes import Stakes, age_minutes, fresh_in
from frostline.mote.pages.timetable import Timetable
from frostline.rivals.forest.allotment import merged, own_relay
from frostline.rivals.forest.messages import (
    BARE,
    PLAIN,
    SHEET_BATCHES,
    SHEETS,
    Allotment,
    Spread,
    Stock,
    blank_terms,
    draft_of,
    maker_of,
    parse_allotment,
    parse_stock,
)
from frostline.rivals.forest.sheet import Sheet, batches_of, full_sheet, joined_piece, sheet_terms
from frostline.rivals.forest.spreading import Spreading
from frostline.rivals.forest.trees import Tree, Trees

SHEET_GAP_S: Final = 12  # between the starts of a page's sheets, so that a relay seldom holds several
_KEPT_FRAMES: Final = 10  # for the votes, besides those that no bulk may take
_CREDIT_S: Final = 10 * 60  # into a turn, when most sheets have yet to pass. Frames freed by then are spare
_SHEET_FRAMES: Final = 125  # to send one over a link
_OVERDUE_MINUTES: Final = 40  # a reading of that age has two more turns at most
_LIFTED_SHEETS: Final = 2  # at most. Less than one is usual
_SPENT_FRAMES: Final = 950  # beyond which a relay's own frames count towards its toll
_ASKING_SHARE: Final = 8  # of a quorum
_ANNEX_BYTES_MAX: Final = 300  # that fit a report beside the most cargo
_LATE_GAP_S: Final = 4


def age_hours_in(cargo: list[bytes]) -> int:
    return min(-(-max([0] + [age_minutes(one) for one in cargo]) // 60), AGE_HOURS_MAX)


class ForestChild(Child):
    """A child in the forest's tree, which also reports its subtree's drafts, and its relays that are short of
    frames.

    `allotment_for` packs the sheets' numbers and trees for the motes in a subtree that made drafts. That is
    empty in a plain round.
    """

    def __init__(
        self,
        mote: Context,
        courier: Courier,
        child: int,
        nonce: bytes,
        on_sent: Callable[[], None],
        allotment_for: Callable[[list[bytes]], bytes],
    ) -> None:
        super().__init__(mote, courier, child, nonce, on_sent)
        self.stock = Stock()
        self.has_voted = False  # or has at least reported since it was sent the terms
        self._stock_number = self._stock_bytes = 0  # of the report that had it, and its size
        self._allotment_for = allotment_for

    def held_bytes(self) -> int:
        return super().held_bytes() + self._stock_bytes

    def take_report(self, report: Report) -> None:
        if report.annex and report.number > self._stock_number:
            self.stock = parse_stock(report.annex)
            self._stock_number, self._stock_bytes = report.number, len(report.annex)
        self.has_voted |= report.number > 1 and not report.sums
        super().take_report(report)

    def await_vote(self) -> None:
        if self.is_ready and not self.has_voted:
            self._await()

    def _send(self, offer: Offer, awaits_report: bool, is_batch: bool = False) -> None:
        if allotment := self._allotment_for([maker_of(one) for one in self.stock.drafts]):
            offer.data, self.wants, self.kept = allotment, [], []
            self.stock.relays, self.stock.strays, self._stock_bytes = [], {}, 0
        super()._send(offer, awaits_report, is_batch)


class ForestBranch(Branch):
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
        trees: Trees,
        spreading: Spreading,
    ) -> None:
        super().__init__(mote, courier, stakes, timetable, wave, parent, last_peers, on_step)
        self.kind = wave.forecast.annex
        self.allotment: Allotment | None = None
        self.spread_s = 0  # by when all the sheets should have come
        self.has_sheets = False  # all of them
        self._trees = trees
        self._spreading = spreading
        self._tree = Tree(-1) if wave.is_closed else trees.plant(wave.turn, parent if wave.depth else -1)
        self._draft: list[bytes] = []  # the readings of its own sheet
        self._announced = b""  # that draft
        self._granted: list[tuple[int, list[bytes]]] = []  # the number and readings of each sheet to spread
        self._granted_s = 0
        self._asked_for = 0  # a bit for each sheet that has been asked for again
        self._tried_readings = 0  # of cargo, which made no sheet
        self._is_voting = self._has_new_stock = False
        self._told_digest = Stock().digest()

    def _forest_children(self) -> list[ForestChild]:
        return [one for one in self._children if isinstance(one, ForestChild)]

    def _new_child(self, neighbour: int, nonce: bytes) -> Child:
        return ForestChild(self._mote, self._courier, neighbour, nonce, self.step, self._allotment_for)

    def _allotment_for(self, makers: list[bytes]) -> bytes:
        return self.allotment.pack_for(makers) if self.allotment else b""

    def _own_cargo(self) -> list[bytes]:
        return [] if self.kind == BARE else super()._own_cargo()

    def _whole(self) -> int:
        return whole_pieces(self._mote.config, self.wave.forecast.whole)

    def _foreseen_frames(self) -> int:
        """The load, in frames, for which this mote delays passing the flood on, so that it gets fewer
        children.

        It is what the kept trees will cost the mote, or more if the mote is short of frames.
        """
        if self.kind == PLAIN:
            return super()._foreseen_frames()
        budget, planned = self._mote.radio.budget, self._trees.toll_frames(self.wave.turn, self._whole())
        spent = budget.spent() - budget.freed_within(_CREDIT_S)
        return self.wave.forecast.load - budget.spent() + max(planned, 2 * (spent - _SPENT_FRAMES))

    def owed_frames(self) -> int:
        return super().owed_frames() if self.kind == PLAIN else 0

    def held_bytes(self) -> int:
        granted = sum([weight_of(cargo) for _, cargo in self._granted])
        return super().held_bytes() + weight_of(self._draft) + granted

    def stop(self) -> None:
        super().stop()
        self._mote.timers.cancel(self._spread_own)
        self._mote.timers.cancel(self._begin_voting)
        self._mote.timers.cancel(self._note_overdue)

    def is_spreading(self) -> bool:
        """Whether a sheet, or the page's size and coding, may arrive at any moment, so that the mote must
        keep listening.
        """
        is_due = self.kind != PLAIN and not (self.has_sheets or self.is_over())
        return is_due and (not self.terms or self._mote.now_s() < self.spread_s + self._mote.crossing_s)

    # Up to the leader

    def _take_parent(self, parent: int, wave: Wave) -> None:
        super()._take_parent(parent, wave)
        self._tree.parent = parent

    def take_report(self, sender: int, report: Report) -> None:
        if report.life == self.wave.life and report.number > 1:
            self._tree.add(sender, report.parts)
            self._has_new_stock |= bool(report.annex) and not (self._is_awaited or self.terms)
            if self.allotment and self.page and not report.sums:
                self._mote.timers.within(0, self._begin_voting)
        super().take_report(sender, report)

    def stock(self) -> Stock:
        mote, turn, own = self._mote, self.wave.turn, Stock()
        own.unfit, budget = self._trees.unfit(turn), mote.radio.budget
        if self.kind == SHEETS:
            credit_s = _CREDIT_S - mote.period_s + self._timetable.due_in_s()
            spare = budget.bulk_left() + budget.freed_within(credit_s) - _KEPT_FRAMES
            spare -= self.owed_before() + weight_of(self.cargo) * self._tries_up() // 10_000
            spare -= _SHEET_FRAMES * bool(self._draft)
            own.relays = own_relay(spare, self._trees.costs(turn, self._whole()))
            own.drafts = [self._announced] if self._announced else []
        if lacking := self._trees.lacking(turn):
            own.strays = {mote.config.mote: lacking}
        return merged([own] + [one.stock for one in self._forest_children() if one.motes()], len(self._trees))

    def note_new_stock(self) -> None:
        self._has_new_stock = self.kind != PLAIN and not self.terms and self.wave.depth > 0
        self.step()

    def _is_holding(self) -> bool:
        """Whether this mote keeps its subtree's readings for now, since more may come and fill a sheet."""
        is_early = self._mote.now_s() < self.joined_s + self._mote.crossing_s
        return self.kind == SHEETS and self.is_busy and is_early and not self._draft

    def _has_news(self) -> bool:
        """Whether there is anything new to report. News of late motes always goes up, since they belong in
        the tree.
        """
        if self._is_holding() or self.kind == BARE:
            return self.marks.has_news() or self._has_new_stock
        return super()._has_news() or self._has_new_stock

    def _lifts(self) -> int:
        return (
            super()._lifts()
            if self.kind == PLAIN
            else _LIFTED_SHEETS * SHEET_BATCHES * self._mote.shape.readings
        )

    def _fill(self, report: Report) -> None:
        self._has_new_stock = False
        if not self.terms and self.kind != PLAIN:
            stock = self.stock()
            if (digest := stock.digest()) != self._told_digest:
                report.annex, self._told_digest = stock.pack(), digest
        held: list[bytes] = []
        if self._is_holding() or len(report.annex) > _ANNEX_BYTES_MAX:
            held, self.cargo = self.cargo, []
        super()._fill(report)
        self.cargo += held
        if self.kind != PLAIN:  # no batch is abridged, and a full RAM would turn children's trains away
            self._lifted = []

    def _say_again(self) -> None:
        super()._say_again()
        self._told_digest = -1

    def _report_due_s(self) -> int:
        """When the next report is due. A late mote is reported almost at once, since the tree will be used
        for hours.
        """
        due_s = super()._report_due_s()
        is_late = due_s > 0 and self.kind != PLAIN and not (self.is_busy or self.page)
        return min(due_s, self._reported_s + _LATE_GAP_S) if is_late else due_s

    def step(self) -> None:
        is_open = self.kind == SHEETS and self.wave.depth > 0 and not (self.terms or self._draft)
        is_open = is_open and self._mote.radio.budget.bulk_left() > 2 * _SHEET_FRAMES
        if is_open and len(self.cargo) != self._tried_readings:
            self._make_draft()
        super().step()

    def _make_draft(self) -> None:
        """Set aside enough waiting readings for one sheet, if there are so many, and announce it as a draft.

        Readings that have waited long get sheets of their own, so that the leader can put them first.
        """
        cargo, self._tried_readings = self.cargo, len(self.cargo)
        overdue = bisect_left(
            cargo, True, key=lambda one: age_minutes(one) < _OVERDUE_MINUTES or not fresh_in([one])
        )
        for start, end in (0, overdue), (overdue, len(cargo)):
            if count := full_sheet(cargo[start:end], self._mote.shape):
                self._draft, self.cargo = cargo[start : start + count], cargo[:start] + cargo[start + count :]
                self._announced = draft_of(cargo[start][:RANK_BYTES], age_hours_in(self._draft), self.nonce)
                self._has_new_stock = True
                break

    # Down from the leader

    def take_offer(self, offer: Offer) -> None:
        if self.kind != PLAIN:
            allotment, offer.data = parse_allotment(offer.data), b""
            if not self.terms and -(-offer.terms.batches // SHEET_BATCHES) == len(allotment.ages):
                self.allotment = allotment
                if self._draft and self.nonce in allotment.grants:
                    self._granted = [(allotment.grants[self.nonce], self._draft)]
        super().take_offer(offer)

    def grant(self, number: int, cargo: list[bytes]) -> None:
        """Queue `cargo` to be spread as sheet `number`. The leader does this with the readings
        that reach it.
        """
        self._granted.append((number, cargo))

    def take_terms(self, terms: Terms, echo: int, listed: bytes = b"") -> None:
        is_repeat = self.wave.is_closed and self.wave.repeat
        super().take_terms(terms, echo, listed)
        if allotment := self.allotment:
            mote, self._draft, self._lifted = self._mote, [], []
            self._trees.give_up(self.wave.turn, allotment.unfit)
            self._granted_s = mote.now_s()
            spread_s = SHEET_GAP_S * len(allotment.ages) + 3 * mote.crossing_s // 2
            self.spread_s = mote.now_s() + spread_s * (not is_repeat)
            mote.timers.after(0, self._spread_own)
            if terms.batches:
                mote.timers.after(self.spread_s - mote.now_s(), self._note_overdue)

    def _spread_own(self) -> None:
        mote, terms, allotment = self._mote, self.terms, self.allotment
        while terms and allotment and self._granted:
            number, cargo = self._granted[0]
            if (wait_s := self._granted_s + SHEET_GAP_S * number - mote.now_s()) > 0:
                mote.timers.after(wait_s, self._spread_own)
                break
            self._granted.pop(0)
            head = Spread(
                self.wave.name, self.wave.turn, number, allotment.ages[number], sheet_terms(terms, number)
            )
            sheet = Sheet(mote.config, mote.shape, head.page, head.terms)
            sheet.fill(batches_of(mote, head.page, terms.max_age_hours, number, cargo))
            strays = [one for one, ages in sorted(allotment.strays.items()) if ages >> head.age & 1]
            self._spreading.begin(head, sheet, strays)
        self.collect()

    def collect(self) -> None:
        """Join this mote's shares of the sheets into its share of the page, and start voting, once all have
        come.
        """
        page, allotment = self.page, self.allotment
        if page and allotment and not self.has_sheets:
            parts = self._spreading.own_parts(page.name)
            if all(number in parts for number in range(len(allotment.ages))):
                self.has_sheets = True
                ordered = [parts[number] for number in range(len(allotment.ages))]
                page.add_pieces(joined_piece(self._mote.config.mote, ordered))
                self._is_voting = False
                self._begin_voting()

    def _missing(self) -> list[tuple[int, Tree]]:
        """The numbers of the sheets that have not come, each with its tree, for the trees that this mote is
        in.
        """
        parts, ages = (
            self._spreading.own_parts(self.wave.name),
            self.allotment.ages if self.allotment else b"",
        )
        trees = [(number, self._trees.of_turn(self.wave.turn - age)) for number, age in enumerate(ages)]
        return [(number, tree) for number, tree in trees if tree and number not in parts]

    def _note_overdue(self) -> None:
        """Stop waiting for sheets, and start voting. Missing sheets are asked for again if many motes lack
        them.
        """
        if not (self.has_sheets or self.is_over()):
            for number, tree in self._missing():
                if _ASKING_SHARE * tree.size() > self._mote.config.quorum:
                    self.ask_again(number)
            self._begin_voting()

    def ask_again(self, number: int) -> None:
        """Pass a request to spread sheet `number` again on towards the mote that made it, but only once."""
        terms, allotment = self.terms, self.allotment
        if not (terms and allotment) or self._asked_for >> number & 1 or number >= len(allotment.ages):
            return
        self._asked_for |= 1 << number
        self.spread_s = max(self.spread_s, self._mote.now_s() + 3 * self._mote.crossing_s // 2)
        below = [
            child.id
            for child in self._forest_children()
            if any(allotment.grants.get(maker_of(one)) == number for one in child.stock.drafts)
        ]
        # It goes to the leader too, which then waits longer for the votes.
        for to in below[:1] + [self.parent] * bool(self.wave.depth):
            request = Spread(self.wave.name, self.wave.turn, number, 0, terms=blank_terms())
            Transfer(self._courier, to, Offer, request.pack_head())
        self._spreading.begin_again(self.wave.name, number)

    def _begin_voting(self) -> None:
        """Start waiting for the children's votes. Until now they were not expected, since sheets take an
        unknown time.
        """
        if not self._is_voting:
            self._is_voting = self._is_awaited = True
            self._reported_s = self._mote.now_s()
            for child in self._forest_children():
                child.await_vote()
            self.step()

    def note_missed_sheets(self) -> None:
        """Count a miss against the tree of each sheet that never came, now that the page has sealed without
        this mote.

        The motes that make sheets will later send it its shares another way.
        """
        for _, tree in self._missing():
            tree.misses += 1
