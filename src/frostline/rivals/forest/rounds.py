"""The forest, a rival design of round, as its mote sees it: which round is next, and where each message goes.

A round has a page of *sheets*, which spread over the trees of earlier floods. Or it is *bare*, and only grows
a tree, or *plain*, as the default round is.
"""

from contextlib import suppress
from typing import Final

from frostline.formats.cargo import CARGO_BYTES, usual_weight
from frostline.formats.config import MoteConfig
from frostline.formats.malformed import Malformed
from frostline.formats.waves import Offer, Outcome, Wave
from frostline.mote.batch_shape import BatchShape
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.context import ARRIVING_BYTES_MIN, usual_period_s
from frostline.mote.pages.courier import AWAKE_S, Transfer
from frostline.mote.pages.owner import Owner
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.rounds import RoundParts
from frostline.rivals.forest.branch import ForestBranch
from frostline.rivals.forest.messages import BARE, PLAIN, SHEETS, Spread, blank_terms, is_spread, parse_spread
from frostline.rivals.forest.owner import ForestOwner
from frostline.rivals.forest.spreading import Spreading
from frostline.rivals.forest.trees import Trees

_PERIOD_S: Final = 990  # so that the frames of a page cease to count as the fourth after it comes
_PAGE_CROSSINGS: Final = 3  # at least, between pages of sheets, so that each is voted for before the next
_TREE_READINGS: Final = 350  # of full length an hour, for which one more tree is wanted
_WANTED_MAX: Final = 14  # a further tree gains less than its bare turn costs
_FIRST_PAGE_SHARE: Final = 4  # of the trees that are wanted, before which a turn has no page


class ForestRounds(PageRounds):
    """The forest's rounds. Every 16.5 minutes a leader closes a page of sheets.

    While few trees are kept, bare rounds come between.
    """

    def __init__(self, parts: RoundParts) -> None:
        super().__init__(parts)
        mote = self._mote
        self._trees = Trees(mote, self._courier.ways)
        self._spreading = Spreading(
            mote, self._courier, self._trees, self._stakes.has_readings_in, self._on_spread, self._ask_again
        )
        self._page_s = -_PERIOD_S  # when the mote last joined a turn that was not bare
        self._allow_short_periods()

    def resize(self, config: MoteConfig) -> None:
        super().resize(config)
        self._allow_short_periods()

    def _allow_short_periods(self) -> None:
        """Let bare and plain rounds follow each other as quickly as rounds do in the default design."""
        mote = self._mote
        mote.sooner_s = max(mote.sooner_s, mote.period_s - usual_period_s(mote.config, mote.shape))
        mote.soonest_s = max(mote.soonest_s, mote.sooner_s)
        mote.has_overlaps = mote.period_s - mote.sooner_s < 2 * mote.crossing_s

    @staticmethod
    def period_s(config: MoteConfig, shape: BatchShape) -> int:
        return max(usual_period_s(config, shape), _PERIOD_S)

    def held_bytes(self) -> int:
        return super().held_bytes() + self._trees.held_bytes() + self._spreading.held_bytes()

    def on_key_change(self) -> None:
        super().on_key_change()
        self._spreading.forget()

    # Turns

    def _trees_wanted(self) -> int:
        config = self._mote.config
        readings = config.readings_per_hour * usual_weight(config.record_bytes) // CARGO_BYTES
        return min(readings // _TREE_READINGS, _WANTED_MAX)

    def _next_kind(self, is_asked: bool) -> int:
        mote, last = self._mote, self._timetable.forecast
        is_first = not self._timetable.turn
        if is_asked or mote.config.stripes > 1 or self._stakes.failures > 1:
            return PLAIN
        if not (is_first or (last.can_seal and last.annex != PLAIN)):
            return PLAIN
        has_few = _FIRST_PAGE_SHARE * (len(self._trees) + 1) < self._trees_wanted()
        gap_s = min(_PAGE_CROSSINGS * mote.crossing_s, mote.period_s - mote.crossing_s // 2)
        return BARE if has_few or mote.now_s() < self._page_s + gap_s else SHEETS

    def _next_in_s(self, trees: int) -> int:
        mote = self._mote
        if trees < self._trees_wanted():
            return mote.period_s - mote.sooner_s
        return max(self._page_s + mote.period_s - mote.pace.joined_s, mote.period_s - mote.sooner_s)

    def _new_owner(self, is_asked: bool) -> Owner:
        kind = self._next_kind(is_asked)
        return ForestOwner(
            self._mote, self._stakes, self._timetable, self._join_own, is_asked, kind, self._next_in_s
        )

    def _join(self, wave: Wave, parent: int) -> Branch:
        """Join the flood `wave` below `parent`. If the leader floods again for the same page, its choice of
        trees is kept.
        """
        last, branch = self._forest_branches(wave.name), super()._join(wave, parent)
        if last and wave.is_closed and not wave.depth and isinstance(branch, ForestBranch):
            branch.allotment = last[0].allotment
        return branch

    def _new_branch(self, wave: Wave, parent: int, peers: list[int]) -> Branch:
        mote, stakes = self._mote, self._stakes
        if wave.forecast.annex != BARE and not wave.is_closed:
            self._page_s = mote.now_s()
        if wave.turn > 1 and not (wave.is_closed or len(self._trees)):
            self._tell_forgotten(wave)
        return ForestBranch(
            mote,
            self._courier,
            stakes,
            self._timetable,
            wave,
            parent,
            peers,
            self._on_step,
            self._trees,
            self._spreading,
        )

    def _forest_branches(self, page: bytes) -> list[ForestBranch]:
        return [one for one in self._branches if isinstance(one, ForestBranch) and one.wave.name == page]

    # Messages

    def _take_message(self, sender: int, kind: type, raw: bytes) -> None:
        if kind is not Offer or not is_spread(raw):
            super()._take_message(sender, kind, raw)
            return
        with suppress(Malformed, OSError):
            spread = parse_spread(raw)
            if not spread.data and spread.has_more:
                self._take_forgotten(sender, spread.turn)
            elif not spread.data:
                self._ask_again(spread.page, spread.number)
            elif self._forest_branches(spread.page) or spread.turn > self._timetable.turn:
                self._spreading.take(sender, spread)
        self._make_room()

    def _tell_forgotten(self, wave: Wave) -> None:
        """Tell the neighbours that this mote has lost its older trees. Only they know whether it was a relay
        in them.
        """
        notice = Spread(wave.name, wave.turn, 0, 0, blank_terms())
        notice.has_more = 1
        for neighbour in self._courier.ways.own_list(True):
            Transfer(self._courier, neighbour, Offer, notice.pack_head(), is_brief=True)

    def _take_forgotten(self, sender: int, turn: int) -> None:
        self._trees.note_forgotten(sender, turn)
        for branch in self._branches[-1:]:
            if isinstance(branch, ForestBranch):
                branch.note_new_stock()

    def _ask_again(self, page: bytes, number: int) -> None:
        for branch in self._forest_branches(page):
            if not branch.is_over():
                branch.ask_again(number)

    def _on_spread(self, page: bytes) -> None:
        for branch in self._forest_branches(page):
            branch.collect()
        self._on_step()

    def _take_outcome(self, outcome: Outcome) -> None:
        if outcome.is_sealed and not self._stakes.outcome_of(outcome.name):
            for branch in self._forest_branches(outcome.name):
                branch.note_missed_sheets()
        self._spreading.release_made(outcome.name)
        super()._take_outcome(outcome)

    def _make_room(self) -> None:
        """Free RAM until the round is within its limit. Sheets are dropped late, but before a
        whole round is.
        """
        if self._ram.excess_bytes():
            self._ram.release_readings(0)
        if self._ram.excess_bytes():
            self._spreading.release_made()
            while self._ram.excess_bytes() and self._courier.release():
                pass
            while self._ram.excess_bytes() > ARRIVING_BYTES_MIN // 2 and self._spreading.release():
                pass
        super()._make_room()

    def _period_for(self, branch: Branch) -> float:
        if self._spreading.is_busy() or (isinstance(branch, ForestBranch) and branch.is_spreading()):
            return AWAKE_S
        return super()._period_for(branch)
