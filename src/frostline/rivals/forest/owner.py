"""The leader's side of a round of the forest, a rival design whose page is made of *sheets* of a few batches.

Other motes make the sheets and announce them as *drafts*, so the leader never sees most of its page. It
chooses the coding, gives the best drafts their numbers and trees, and counts the votes as the default round
does. A *bare* round only grows a tree, and a *plain* round is as the default one.
"""

from collections.abc import Callable
from typing import Final

from frostline.formats.cargo import RANK_BYTES
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import PLACES_MAX
from frostline.formats.waves import CERTAIN, EARNING, TAG_BYTES, Terms, Wave
from frostline.mote.events import Obstacle
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.context import Context
from frostline.mote.pages.owner import Owner
from frostline.mote.pages.page import Page
from frostline.mote.pages.stakes import Stakes
from frostline.mote.pages.tally import Tally
from frostline.mote.pages.timetable import Timetable
from frostline.rivals.forest.allotment import allot
from frostline.rivals.forest.branch import ForestBranch, age_hours_in
from frostline.rivals.forest.messages import (
    PLAIN,
    SHEET_BATCHES,
    SHEETS,
    SHEETS_MAX,
    TREES_MAX,
    Allotment,
    age_hours_of,
    draft_of,
    maker_of,
)
from frostline.rivals.forest.sheet import batch_counts, batches_of, full_sheet

_GATHERING_CROSSINGS: Final = 2
# Of the usual page. A larger one would spend relays that have not reported, and starve the next pages.
_LARGEST_PERCENT: Final = 130
_LARGEST_MIN: Final = 8  # sheets
_ASKING_S: Final = 150  # after sheets are overdue, by when the leader has heard that one is asked for again
_OWN: Final = 0xFF  # four of these and a count stand for the leader's own sheets, in place of a nonce


class ForestClosing(Closing):
    """Fixes a page's contents and coding in the forest. Plain rounds use it too, to say if the next may have
    sheets.

    `next_in_s` gives the time from this round's start to the next, given how many trees are usable.
    """

    def __init__(
        self,
        mote: Context,
        branch: ForestBranch,
        tally: Tally,
        has_failed: bool,
        announced_s: int,
        next_in_s: Callable[[int], int],
    ) -> None:
        super().__init__(mote, branch, tally, has_failed, announced_s)
        self._forest = branch
        self._next_in_s = next_in_s

    def _suits_sheets(self) -> bool:
        """Whether the next round may use sheets.

        It may not while links are failing, or while a gateway or a vote on earlier pages needs the page to
        travel whole.
        """
        branch = self._forest
        return self.can_seal and not (branch.claim() or branch.has_gateway() or self._is_sparse())

    def obstacle(self) -> Obstacle:
        return Obstacle.NONE if self.can_seal and self._forest.kind != PLAIN else super().obstacle()

    def close(self, before: list[bytes]) -> tuple[Terms, list[bytes]]:
        if self._forest.kind == PLAIN:
            terms, batches = super().close(before)
        else:
            terms, batches = self._close_sheets(before), []
        terms.forecast.annex = SHEETS if self._suits_sheets() else PLAIN
        return terms, batches

    def _close_sheets(self, before: list[bytes]) -> Terms:
        mote, branch, stock = self._mote, self._forest, self._forest.stock()
        own = self._own_drafts()
        drafts = sorted(stock.drafts + list(own))
        ages = [age for age in range(TREES_MAX) if not stock.unfit >> age & 1]
        room = self._flash_batches(self._sealing[0]) if self._sealing and branch.motes() > 1 else 0
        each = SHEET_BATCHES * mote.shape.readings_of(mote.config.record_bytes)
        usual = mote.config.readings_per_hour * mote.period_s // HOUR_S
        most = min(max(_LARGEST_PERCENT * usual // (100 * each), _LARGEST_MIN), SHEETS_MAX)
        chosen = allot(stock.relays, ages, min(len(drafts), most, -(-room // SHEET_BATCHES)))
        drafts = drafts[: len(chosen)]
        branch.allotment = allotment = Allotment(stock.unfit, chosen)
        allotment.strays = stock.strays

        readings = len(chosen) * each
        in_s = self._next_in_s(len(ages)) if self._suits_sheets() else mote.period_s - mote.sooner_s
        self._waiting.note_page(readings)
        terms = Terms(self._forecast(readings, readings, in_s))
        terms.forecast.whole = self._whole()
        if self._suits_sheets():
            terms.forecast.fresh = terms.forecast.old = CERTAIN
        terms.forecast.is_overloaded &= branch.kind == SHEETS
        terms.sooner_s, terms.tag = max(self._announced_s - in_s, 0), branch.wave.name[-TAG_BYTES:]
        terms.heirs = [one % PLACES_MAX for one in reversed(branch.candidates())]
        terms.earning, terms.visited_s = self._sums[EARNING], branch.visited_s
        if not self.can_seal:
            terms.census = self._census(None)
        if drafts and self._sealing:
            terms.plan, (terms.ids, terms.gaps), terms.before = (
                self._sealing[0].number,
                self._sealing[1],
                before,
            )
            terms.max_age_hours = max([age_hours_of(one) for one in drafts])
            self._number(terms, allotment, drafts, own)
        return terms

    def _own_drafts(self) -> dict[bytes, list[bytes]]:
        """Divide the readings that have reached the leader into sheets, by draft. Only the last
        may be short.
        """
        cargo = self._forest.cargo
        drafts: dict[bytes, list[bytes]] = {}
        while cargo:
            count = full_sheet(cargo, self._mote.shape) or len(cargo)
            nonce = bytes([_OWN] * 4 + [len(drafts)])
            drafts[draft_of(cargo[0][:RANK_BYTES], age_hours_in(cargo[:count]), nonce)] = cargo[:count]
            cargo = cargo[count:]
        return drafts

    def _number(
        self, terms: Terms, allotment: Allotment, drafts: list[bytes], own: dict[bytes, list[bytes]]
    ) -> None:
        """Give each draft a number. The leader's last sheet goes last, since it may be short."""
        mote, shape = self._mote, self._mote.shape
        last = [one for one in list(own)[-1:] if one in drafts]
        drafts = [one for one in drafts if one not in last] + last
        terms.batches = SHEET_BATCHES * len(drafts)
        terms.symbol_bytes = terms.last_symbol_bytes = shape.symbol_bytes
        for number, draft in enumerate(drafts):
            if draft in own:
                self._forest.grant(number, own[draft])
            else:
                allotment.grants[maker_of(draft)] = number
        if last:
            cargo = own[last[0]]
            terms.batches -= SHEET_BATCHES - len(batch_counts(cargo, shape))
            batches = batches_of(mote, self._forest.wave.name, terms.max_age_hours, 0, list(cargo))
            terms.last_symbol_bytes = len(batches[-1]) // shape.generation_size


class ForestOwner(Owner):
    """The leader of one round of this `kind`. `next_in_s` gives the time to the next round, as in
    `ForestClosing`.
    """

    def __init__(
        self,
        mote: Context,
        stakes: Stakes,
        timetable: Timetable,
        join: Callable[[Wave], Branch],
        is_asked: bool,
        kind: int,
        next_in_s: Callable[[int], int],
    ) -> None:
        super().__init__(mote, stakes, timetable, join, is_asked)
        self._forecast.annex = kind
        self._forecast.is_quiet *= kind == PLAIN  # a sheet may come from any neighbour
        self._next_in_s = next_in_s

    def _new_closing(self, branch: Branch, tally: Tally) -> Closing:
        assert isinstance(branch, ForestBranch)
        has_failed = self._stakes.failures > 0
        return ForestClosing(self._mote, branch, tally, has_failed, self._period_s, self._next_in_s)

    def _gather(self, branch: Branch, tally: Tally, is_still: bool) -> None:
        """Wait for reports before closing the page, and longer than the default round does, for a fuller
        tree.

        The oldest readings come last, since they are too few to make sheets on the way.
        """
        is_short = branch.is_busy or tally.heard() < min(self._forecast.reach, tally.members)
        has_time = self._mote.now_s() < branch.joined_s + _GATHERING_CROSSINGS * self._mote.crossing_s
        if self._forecast.annex == PLAIN or is_still or not (is_short and has_time):
            super()._gather(branch, tally, is_still)

    def _count(self, branch: Branch, tally: Tally, page: Page, is_still: bool) -> None:
        """Count the votes. While sheets spread no mote reports, so that silence does not count as a stall."""
        is_spreading = isinstance(branch, ForestBranch) and self._mote.now_s() < branch.spread_s + _ASKING_S
        super()._count(branch, tally, page, is_still and not is_spreading)
