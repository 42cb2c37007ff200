"""A gateway's part in a round: it collects each whole page for the office (journal/gateway.md).

Its reports to its parent in the round's tree ask for the whole page, and for the leader's list of the motes
that it has heard. Each relay passes that request on, and sends the page once it has the frames to spare
(branch.py). No vote or seal depends on any of this.

Under a heavy load a page goes to one gateway only, and one whose uplink works goes first. If that uplink
fails, the gateway says so in a report, and the nearest relay that knows a better gateway serves that too.

Motes keep a page until the next round begins, so a gateway has that long to make up for what it has missed:
- If a round is overdue, it asks its neighbours for the leader's flood (the *wave*), and joins late.
- If the page does not come, it asks them too, and takes the one that answers as its parent.

It tells a later round of any page that it still lacks, and those readings are sent again (resends.py). A
*batch* is a group of a page's readings that are coded together.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Final

from frostline.formats.batch import BatchName
from frostline.formats.malformed import Malformed
from frostline.formats.marks import ids_in, parse_parts
from frostline.formats.uplink import (
    EMPTY,
    NOT_SEALED,
    SEALED,
    UNDECIDED,
    Item,
    RoundNews,
    TakenBatch,
    bitmap_of,
)
from frostline.formats.waves import MISSED_TURNS, WANTS_NEWS, WANTS_PAGE, WANTS_TO_KEEP, Outcome, Terms, Wave
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.page import stripe_of_page
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.rounds import RoundParts

Keep = Callable[[list[Item]], None]

_ROUNDS_KEPT: Final = 16  # as many as the outcomes that a mote remembers
_LOOK_EVERY_S: Final = 45
_STALLED_S: Final = (
    150  # with no batch of a closed page. It doubles with each new parent, who may cost a page
)
_ASKINGS_MAX: Final = 12  # for each round, so that a gateway in a dead mesh does not drain its neighbours


class _Taken:
    """What the gateway has of one round."""

    def __init__(self, wave: Wave, age_s: int, now_s: int) -> None:
        self.name = wave.name
        self.turn = wave.turn
        self.began_s = now_s - age_s  # at the leader, as the time until the next round shows
        self.came_late = bool(wave.is_closed)  # so that time was already as short as the terms made it
        self.progress_s = now_s  # when the round last brought anything, or the gateway changed its parent
        self.terms: Terms | None = None
        self.batches = 0  # that have gone to the host
        self.listed = b""  # the leader's last list of motes, as it was on the air
        self.heard = b""  # the same as a bitmap
        self.told = -1, b""  # the state and the list in the last news that went to the host
        self.parents: list[int] = []  # that have failed to bring it all

    def lacks_batches(self) -> bool:
        return self.terms is None or self.batches < self.terms.batches


class GatewayRounds(PageRounds):
    """A gateway's rounds, which give `keep` each batch and each piece of news as soon as they have it."""

    def __init__(self, parts: RoundParts, keep: Keep, is_behind: Callable[[], bool]) -> None:
        super().__init__(parts)
        self._keep = keep
        self._is_behind = is_behind
        self._was_behind = False  # at the last look
        self._taken: list[_Taken] = []  # the newest last
        self._askings = 0  # since it last joined a wave
        self._told_turn = -1  # it has told a leader of every page that it lacks, up to this turn's
        self._mote.gateway_wants, self._mote.gateway_misses = self._wants, self._misses

    def start(self, has_resumed: bool) -> None:
        super().start(has_resumed)
        self._mote.timers.after(_LOOK_EVERY_S, self._look)

    def _taken_of(self, name: bytes) -> _Taken | None:
        return next((one for one in self._taken if one.name == name), None)

    def _wants(self, name: bytes) -> int:
        if self._mote.is_heavy:  # also once it has the page, so that relays know when to serve another
            return WANTS_TO_KEEP if self._was_behind else WANTS_PAGE
        taken = self._taken_of(name)
        return WANTS_NEWS if taken and not taken.lacks_batches() else WANTS_PAGE

    def _misses(self, turn: int) -> int:
        """A bitmap of the pages before round `turn` that this gateway lacks and has not yet reported. Each
        bit is an age.
        """
        had = {one.turn for one in self._taken if not one.lacks_batches()}
        ages = range(self._ripe_turns(), min(turn - self._told_turn, MISSED_TURNS))
        return sum([1 << age for age in ages if turn - age not in had])

    def _ripe_turns(self) -> int:
        """The number of rounds after which a page that has not come is given up. All gateways must agree on
        it.
        """
        return 1 + self._mote.has_overlaps

    def _join(self, wave: Wave, parent: int) -> Branch:
        mote, self._askings = self._mote, 0
        if not 0 <= self._told_turn < wave.turn:  # it cannot know what it had before a boot, or a new key
            self._told_turn = wave.turn - 1
        if not self._taken_of(wave.name):
            age_s = max(mote.pace.longest_s(wave.forecast) - wave.due_in_s, 0)
            self._taken = self._taken[1 - _ROUNDS_KEPT :] + [_Taken(wave, age_s, mote.now_s())]
        return super()._join(wave, parent)

    # Handing over

    def _on_step(self) -> None:
        super()._on_step()
        self._hand_over()

    def _take_outcome(self, outcome: Outcome) -> None:
        super()._take_outcome(outcome)
        self._hand_over()

    def _hand_over(self) -> None:
        items: list[Item] = []
        for branch in self._branches:
            if branch.terms and (taken := self._taken_of(branch.wave.name)):
                items += self._take_from(branch, branch.terms, taken)
        for taken in self._taken:
            items += self._news_of(taken)
        if items:
            self._keep(items)

    def _take_from(self, branch: Branch, terms: Terms, taken: _Taken) -> list[Item]:
        """Take whatever has arrived of the page from `branch`, the gateway's state in the tree. Return the
        new batches.
        """
        batches = branch.page.batches[taken.batches :] if branch.page else []
        if taken.came_late and not taken.terms:
            taken.began_s = min(taken.began_s + terms.sooner_s, taken.progress_s)
        if not taken.terms and self._stakes.is_echoed(taken.name):
            self._told_turn = max(self._told_turn, taken.turn - self._ripe_turns())
        if batches or not taken.terms:
            taken.terms, taken.progress_s = terms, self._mote.now_s()
        is_listing = not branch.wave.depth and (branch.is_over() or not branch.heard)
        listed = branch.marks.pack_known() if is_listing else branch.heard
        if listed and listed != taken.listed:
            taken.listed = listed
            with suppress(Malformed):
                parts = parse_parts(listed)
                taken.heard = bitmap_of([one for _, chunk, places in parts for one in ids_in(chunk, places)])
        items: list[Item] = []
        for content in batches:
            name = BatchName.unpack(taken.name + bytes((taken.batches, terms.max_age_hours)))
            items.append(TakenBatch(0, name.start_tick, name.nonce, name.number, name.max_age_hours, content))
            taken.batches += 1
        return items

    def _news_of(self, taken: _Taken) -> list[Item]:
        """A report of this round for the office (whether it sealed, and which motes were heard), or [] if
        unchanged.
        """
        terms, outcome = taken.terms, self._stakes.outcome_of(taken.name)
        if not (terms and (taken.heard or outcome)):
            return []
        state = (SEALED if outcome.is_sealed else NOT_SEALED) if outcome else UNDECIDED
        state = state if terms.batches else EMPTY
        if taken.told == (state, taken.heard) or (state == UNDECIDED and taken.told[0] > UNDECIDED):
            return []
        taken.told = state, taken.heard
        name, age_s = BatchName.unpack(taken.name + bytes(2)), max(self._mote.now_s() - taken.began_s, 0)
        stripe = stripe_of_page(taken.name, self._mote.config.stripes)
        forecast = terms.forecast
        facts = forecast.can_seal, terms.batches, stripe, forecast.is_fading | forecast.is_foggy
        return [RoundNews(age_s, name.start_tick, name.nonce, state, *facts, taken.heard)]

    # Making up for what it has missed

    def _look(self) -> None:
        self._mote.timers.after(_LOOK_EVERY_S, self._look)
        if self._mote.is_heavy and self._is_behind() != self._was_behind:
            self._was_behind = not self._was_behind
            for branch in self._branches:
                self._mote.timers.after(0, branch.step)
        taken = self._stalled()
        is_overdue = not (self._branches and self._timetable.due_in_s())
        if self._askings < _ASKINGS_MAX and (taken or is_overdue):
            links = self._courier.ways.own_list()
            best = sorted([(bool(taken and one in taken.parents), -links[one], one) for one in links])
            if best:
                self._ask_for_the_wave(best[self._askings % len(best)][2])
                self._askings += 1

    def _stalled(self) -> _Taken | None:
        """The newest round, if the gateway lacks some of it and nothing has come for too long."""
        branch = self._branches[-1] if self._branches else None
        taken = self._taken_of(branch.wave.name) if branch and branch.wave.depth else None
        if not (branch and taken):
            return None
        # Under a heavy load the page goes one way only, so another parent would not have it.
        if taken.heard and (self._mote.is_heavy or not taken.lacks_batches()):
            return None
        wait_s = (_STALLED_S << len(taken.parents)) + (0 if taken.terms else 2 * self._mote.crossing_s)
        return taken if self._mote.now_s() > taken.progress_s + wait_s else None

    def _take_wave(self, sender: int, wave: Wave, has_answered: bool = False) -> None:
        taken = self._stalled()
        if taken and wave.is_closed and wave.rank() == self._branches[-1].wave.rank():
            branch = self._branches[-1]
            may_be_below = wave.depth > branch.wave.depth and branch.motes() > 1
            if sender != branch.parent and not may_be_below:
                taken.parents.append(branch.parent)
                taken.progress_s = self._mote.now_s()
                branch.change_parent(sender, wave)
                return
        super()._take_wave(sender, wave, has_answered)
