"""A mote's own part in each page (its *stake*): the readings that it sends, its share, and its vote.

All of the round's reads and writes of flash are here, and their order is what makes a seal safe. A share is
synced and read back before each vote for it. A reading is sealed only on a *receipt* that shows it to be in a
page, together with the leader's *decision* that this page has sealed.

The mote *offers* readings by sending them up to the leader, and on that way they are called *cargo*. The
leader *closes* the page by fixing its readings. A *fresh* reading is one that is not part of a backlog. A
*wave* is one flood from the round's leader, which builds a tree. A *stripe* is one of the groups into which a
very large survey's motes are divided.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Final

from frostline.formats.cargo import CARGO_BYTES, RANK_BYTES, cargo_of, first_within, weight_of
from frostline.formats.census import Census
from frostline.formats.limits import HOUR_S
from frostline.formats.marks import HOLDS, SURE
from frostline.formats.waves import ARRIVED, CERTAIN, EARNING, FRESH, OLD, Forecast, Outcome, Terms, Wave
from frostline.mote.events import RoundEnded
from frostline.mote.pages.backlog import Backlog
from frostline.mote.pages.context import Context
from frostline.mote.pages.groups import Groups
from frostline.mote.pages.hearsay import Hearsay
from frostline.mote.pages.late import LateSeals
from frostline.mote.pages.order import VoteOrder
from frostline.mote.pages.page import Page, stripe_of_page
from frostline.mote.pages.resends import Resends
from frostline.mote.store.store import NoRoom

if TYPE_CHECKING:
    from frostline.mote.state import OwnReading
    from frostline.mote.thin_bound import Plan

_STAKES_MAX: Final = 16  # pages, which at the shortest period is as long as a reading is held back
OFFERED_MAX: Final = 512  # readings, in all of those. It is more than a page of full ones
_OFFERED_MIN: Final = 128  # for which earlier offers are forgotten, though their pages may yet be decided
CENSUSES_MAX: Final = 2  # that await their pages' outcomes. A page whose census is forgotten may cost a copy
_TOLD_MAX: Final = 2  # outcomes in a wave, and earlier pages in an offer. One may have passed a mote by
FRESH_S: Final = 75 * 60  # an older reading cannot seal within 90 minutes
_LATE_S: Final = 150 * 60  # a younger one is *late*, and may still seal within three hours
LATE_TIMES: Final = 4  # so much likelier to go than any other old reading, and counted as so many
_HELD_BACK_S: Final = 10 * 60  # once offered, so that a slow page is not stored twice,
_HELD_BACK_CROSSINGS: Final = 3  # and so much longer
_FADING_CROSSINGS: Final = 4  # and longer still, where links fade
_NEEDED_ROUNDS: Final = 2  # a relay of so many in a row, and of the next, cannot be gone round
URGENT_CROSSINGS: Final = 3  # after which an urgent reading goes again, if its page has not been decided
_URGENT_MIN: Final = 8  # readings of one source that go first in a page. The rest take their usual places
# A rank is a kind, plus the reading's age in minutes. The lowest goes first.
_URGENT: Final = 0  # only of a fresh reading
_NEWEST_FIRST: Final = 128
_OLDEST_FIRST: Final = 1 << 14  # its age is counted down
_IS_OLD: Final = 1 << 15  # added to either of those two


def number_of(name: bytes) -> int:
    """The number by which logged events refer to the page with this `name`."""
    return int.from_bytes(name[3:], "big")


def word_for(outcome: Outcome) -> str:
    return "SEALED" if outcome.is_sealed else "STORED_UNSEALED"


def age_minutes(cargo: bytes) -> int:
    rank = int.from_bytes(cargo[:RANK_BYTES], "big") % _IS_OLD
    if rank >= _OLDEST_FIRST:
        return _IS_OLD - 1 - rank
    return rank - _NEWEST_FIRST * (rank >= _NEWEST_FIRST)


def _rank_of(kind: int, minutes: int) -> int:
    """The priority of a reading of this `kind` and age. Readings with lower numbers go first.

    The age is clamped, since a clock that has jumped can make an urgent reading too old for its kind.
    """
    minutes = min(max(minutes, 0), _OLDEST_FIRST - 1 - _NEWEST_FIRST)
    if kind & _OLDEST_FIRST:
        return kind + _OLDEST_FIRST - 1 - minutes
    return max(kind, _NEWEST_FIRST * (minutes >= _NEWEST_FIRST)) + minutes


def counts_in(cargo: list[bytes]) -> tuple[int, int]:
    """How much `cargo` has added to the sums of fresh and of old readings, in a round that can seal."""
    old = [60 * age_minutes(one) for one in cargo if one[0] >= _IS_OLD >> 8]
    late = [age_s for age_s in old if FRESH_S < age_s <= _LATE_S]
    return len(cargo) - len(old), len(old) + (LATE_TIMES - 1) * len(late)


def urgent_in(cargo: list[bytes]) -> int:
    return len([one for one in cargo if not one[0] and one[1] < _NEWEST_FIRST])


def fresh_in(cargo: list[bytes]) -> int:
    """The total bytes of the fresh readings in `cargo`."""
    return weight_of([one for one in cargo if one[0] < _IS_OLD >> 8])


def affordable(cargo: list[bytes], affords: int, lifted: int = 0, lifted_fresh: int = 0) -> list[bytes]:
    """The first readings of `cargo` that a relay has the frames to send up.

    The relay `affords` so many bytes in all, and has sent `lifted`, of which `lifted_fresh` were fresh. Old
    readings may take only half of what fresh ones leave, since more fresh ones may yet need the frames.
    """
    fresh = fresh_in(cargo)
    most = max(fresh, (affords + fresh + lifted_fresh) // 2 - lifted)
    return first_within(cargo, min(affords - lifted, most))


class _Stake:
    """What this mote knows of one page and its own part in it. It is kept in RAM only."""

    def __init__(self, name: bytes) -> None:
        self.name = name
        self.is_closed = self.has_terms = False
        self.could_seal = False  # by its terms
        self.joined_s = 0  # the first of its waves
        self.turn = 0
        self.is_echoed = False  # so that was before it was closed
        self.is_counted = False  # its fresh readings, towards the age of earlier pages
        self.offered: list[OwnReading] = []
        self.offered_s = 0
        self.receipted: list[OwnReading] | None = None  # once its piece has come
        self.plan: Plan | None = None  # likewise
        self.positions: list[int] = []  # of its share
        self.has_list = False  # so a vote for the page is one for the list too
        self.batches = 0  # as a bitmap, if the page could seal
        self.told = -1  # the news of held pages that its terms had (hearsay.py)
        self.outcome: Outcome | None = None


class Stakes:
    """This mote's part in each recent page: it offers readings, stores shares, votes and records seals.

    `on_missed` is called when a page has sealed without this mote.
    """

    def __init__(self, mote: Context, on_missed: Callable[[], None]) -> None:
        self.order = VoteOrder()
        self._has_counted = False  # the fresh readings of any page, in this boot
        self.groups = Groups(mote.config, mote.state.store.registers)
        self.hearsay = Hearsay(mote.state)
        self.late = LateSeals(mote)
        self._resends = Resends(mote)
        self.failures = 0  # pages in a row that did not seal. Those that never could count as one
        self._relayed = 0  # rounds in a row in which this mote has passed a page on to many
        self.may_have_twin = False  # a page has named its id, and no other mote's has heard it alone since
        self._mote = mote
        self._on_missed = on_missed
        self._backlog = Backlog()
        self._stakes: list[_Stake] = []  # the newest last
        self._censuses: list[tuple[bytes, Census]] = []  # of the last pages that it offered readings to
        self._old_max = OFFERED_MAX  # fewer after none got through, since they may hold up the fresh
        self._last_rank = 0, 0, b"", 0  # of the last wave that the mote has joined

    def _stake_in(self, name: bytes) -> _Stake:
        for stake in reversed(self._stakes):
            if stake.name == name:
                return stake
        self._stakes = self._stakes[1 - _STAKES_MAX :] + [_Stake(name)]
        return self._stakes[-1]

    def forget(self) -> None:
        """Forget all recent pages after a change of key, since their receipts and decisions may be forged."""
        self._stakes, self.late, self._resends = [], LateSeals(self._mote), Resends(self._mote)

    def outcome_of(self, name: bytes) -> Outcome | None:
        for stake in reversed(self._stakes):
            if stake.name == name:
                return stake.outcome
        return None

    def is_echoed(self, name: bytes) -> bool:
        """Whether this mote's report to its parent is known to have reached the leader before the page `name`
        was closed.
        """
        return self._stake_in(name).is_echoed

    def news(self) -> list[Outcome]:
        return [stake.outcome for stake in self._stakes if stake.outcome][-_TOLD_MAX:]

    def closed_in(self, stripe: int) -> list[bytes]:
        """The last pages of that stripe that are known to be closed."""
        stripes = self._mote.config.stripes
        closed = [stake.name for stake in self._stakes if stake.is_closed]
        return [name for name in closed if stripe_of_page(name, stripes) == stripe][-_TOLD_MAX:]

    # Readings

    def has_readings_in(self, name: bytes) -> bool:
        return bool(self._stake_in(name).offered) or self._resends.offered_in == name

    def withdraw(self, name: bytes) -> None:
        """Take back the readings offered for page `name`, which is unlikely to close, so that they can go
        again.
        """
        self._stake_in(name).offered = []

    def offer_readings(self, wave: Wave, sums: list[int]) -> list[bytes]:
        """Choose and pack this mote's readings for the round, and add their counts to `sums`."""
        mote, stake = self._mote, self._stake_in(wave.name)
        if wave.is_closed or stake.is_closed:
            return []
        again = self._resends.to_offer(wave)
        if not ((mote.source.pending_count or again) and mote.state.works()):
            return []
        ranked = self._ranked(wave.forecast, sums) if mote.source.pending_count else []
        if again:
            addresses = {one.address for _, one in ranked}
            again = [one for one in again if one.address not in addresses]
            sums[OLD] += len(again)
            ranked += [(_IS_OLD | _OLDEST_FIRST, one) for one in self._admit(again, wave.forecast.old)]
        cargo: list[bytes] = []
        offered, room = [], mote.page_weight
        for kind, reading in ranked:
            if room < CARGO_BYTES and cargo:
                break
            offered += [reading] * (reading not in again)
            if raw := mote.state.readable(reading):
                rank = _rank_of(kind, int(mote.source.age_max_s(reading)) // 60 + 1)
                cargo.append(cargo_of(rank, raw))
                room -= weight_of(cargo[-1:])
        self._make_room(len(offered), stake)
        stake.offered, stake.offered_s = sorted(offered, key=lambda one: one.address), mote.now_s()
        if cargo:
            sums[EARNING] = mote.source.note_assignment(stake.offered)
        return sorted(cargo)

    def _ranked(self, forecast: Forecast, sums: list[int]) -> "list[tuple[int, OwnReading]]":
        """The readings to offer in this round, in order of priority, each with its class of priority.

        - First go the newest urgent readings, up to the mote's fair part of a page.
        - Then go the fresh ones, the oldest first, or the newest if not all can seal in time.
        - While nothing can seal, every reading that no other mote has goes before any that is only being
          repeated.
        - A reading that the drone has fetched is safe, so it goes after every fresh one.
        """
        mote = self._mote
        chosen, left_out = self._chosen(forecast)
        held = self._held(forecast)
        since_s = mote.state.now_s - FRESH_S
        fresh: list[OwnReading] = []
        second: list[OwnReading] = []  # which go after every fresh one, and before the old
        old: list[OwnReading] = []
        for one in [one for one in chosen if one.address not in held]:
            is_young = one.created > since_s
            is_old = not is_young if forecast.can_seal else mote.source.is_stored(one)
            (old if is_old else fresh if is_young and not one.is_fetched else second).append(one)
        fetched = len([one for one in second if one.is_fetched])
        late_s = mote.state.now_s - _LATE_S
        late = [one for one in reversed(old) if forecast.can_seal and one.created > late_s]
        old = [one for one in old if not (late and one.created > late_s)]
        if forecast.can_seal and 0 < len(old) <= mote.page_readings // 2 and self._is_flash_rationed():
            late, old = late + old, []  # or an older upload would take all that little room for days
        sums[FRESH] = len(fresh) + len(second) - fetched
        sums[OLD] = len(old) + fetched + LATE_TIMES * len(late)
        if not forecast.can_seal:  # so that the leader knows what would come if it could (waiting.py)
            sums[ARRIVED] = max(mote.source.pending_count - len(chosen), 0)
        if 2 * len(fresh) > len(chosen):  # so those from the middle are fresh too
            sums[FRESH] += left_out
        most = max(mote.page_readings // mote.config.deployed, _URGENT_MIN)
        urgent = [one for one in fresh if one.is_urgent][-most:]
        fresh = [one for one in fresh if one not in urgent]
        if forecast.is_overloaded:
            fresh.reverse()
        if not (is_counting := forecast.can_seal and forecast.room):
            self._backlog.forget()
        if is_counting:
            quota = self._backlog.quota(len(fresh), forecast, mote.rng.randrange(CERTAIN))
            ages_s = [mote.state.now_s - one.created for one in fresh[quota:]]
            self._backlog.count(len(fresh), ages_s, forecast, sums)
            fresh = fresh[:quota]
            old.reverse()
        elif forecast.can_seal:
            turn_s = mote.period_s - mote.sooner_s + 60
            newest = [
                one for one in fresh if forecast.is_overloaded and one.created > mote.state.now_s - turn_s
            ]
            fresh = newest + self._admit([one for one in fresh if one not in newest], forecast.fresh)
            old.reverse()
        ranked = [(_URGENT, one) for one in urgent]
        ranked += [(_NEWEST_FIRST if forecast.is_overloaded else _OLDEST_FIRST, one) for one in fresh]
        second.reverse()
        if second or not forecast.can_seal:
            ranked += [(_IS_OLD | _NEWEST_FIRST, one) for one in self._admit(second, forecast.fresh)]
        late = self._admit(late, LATE_TIMES * forecast.old)[: self._old_max] if late else []
        old = self._admit(old, forecast.old)[: self._old_max - len(late)]
        ranked += [(_IS_OLD | _NEWEST_FIRST, one) for one in late]
        ranked += [(_IS_OLD | _OLDEST_FIRST, one) for one in old]
        return ranked[: max(OFFERED_MAX - len(held), _OFFERED_MIN)]

    def _is_flash_rationed(self) -> bool:
        """Whether a load over k has left so little spare flash that pages take few old readings."""
        store = self._mote.state.store
        return store.ages.is_over_k() and store.spare_bytes() < 2 * store.room.reserve_bytes()

    def _make_room(self, readings: int, newest: _Stake) -> None:
        """Forget which readings were offered in the oldest rounds, until there is RAM to track so many more
        `readings`.

        The forgotten readings will simply be offered again.
        """
        for stake in reversed(self._stakes):
            readings += len(stake.offered) * (stake is not newest)
            if readings > OFFERED_MAX:
                stake.offered, stake.receipted = [], None if stake.receipted is None else []

    def _chosen(self, forecast: Forecast) -> "tuple[list[OwnReading], int]":
        """Pick the pending readings to offer. Return them, and how many recent ones were left out.

        Old readings are sent to be sealed only while the flash has room for their shares.
        """
        source, state, can_seal = self._mote.source, self._mote.state, bool(forecast.can_seal)
        store = state.store
        has_room = not forecast.can_seal or store.can_take_backlog(state.now_s)
        if can_seal and has_room and store.ages.is_over_k():  # so the reserve is not to spare (closing.py)
            has_room = store.spare_bytes() > store.room.reserve_bytes() + store.room.batch_bytes
        if not forecast.can_seal:
            source.expect_company(forecast.reach)
        try:
            chosen, backlog = source.choose(can_seal, float(has_room), can_seal and self.late.awaits_a_list())
        except OSError:
            return [], 0
        return chosen, max(source.pending_count - backlog - len(chosen), 0)

    def _held(self, forecast: Forecast) -> set[int]:
        """The flash addresses of readings not to offer now, because they are in pages that may yet be
        decided.
        """
        mote = self._mote
        held: set[int] = set()
        crossings = _HELD_BACK_CROSSINGS + _FADING_CROSSINGS * bool(forecast.is_fading or forecast.is_foggy)
        since_s = mote.now_s() - _HELD_BACK_S - crossings * mote.crossing_s
        for stake in self._stakes:
            if stake.offered_s > since_s and not (stake.outcome or forecast.is_early):
                is_overdue = mote.now_s() >= stake.offered_s + URGENT_CROSSINGS * mote.crossing_s
                waiting = stake.offered if stake.receipted is None else stake.receipted
                held.update([one.address for one in waiting if not (one.is_urgent and is_overdue)])
        return held

    def _admit(self, readings: "list[OwnReading]", chance: int) -> "list[OwnReading]":
        return readings[: (len(readings) * chance + self._mote.rng.randrange(CERTAIN)) // CERTAIN]

    def note_relayed(self, is_for_many: bool) -> None:
        self._relayed = (self._relayed + 1) * is_for_many

    def frames_for(self, wave: Wave, spare: int) -> int:
        """How many of its `spare` frames this mote offers for the page of `wave`.

        Trees go round a relay that has spent its frames, so a drain may take them all. One that is in every
        tree offers half, since the fresh readings of the next hour have no other way.
        """
        return spare // 2 if wave.forecast.is_draining and self._relayed >= _NEEDED_ROUNDS else spare

    # Shares and votes

    def _can_store(self, name: bytes) -> bool:
        config, state = self._mote.config, self._mote.state
        return (
            stripe_of_page(name, config.stripes) == config.stripe and state.works() and not state.is_disowned
        )

    def can_vote(self, wave: Wave) -> bool:
        """Whether this mote may store and vote for the page of `wave`.

        A mote that has moved to a newer roster votes for no seal under the old one, so that sealing under the
        old one ends.
        """
        if self.may_have_twin and not wave.depth:  # nobody calls an owner's id, so its twin would go unheard
            return False
        return self._can_store(wave.name) and not self._mote.roster.rules_out(
            wave.roster_version, wave.roster_mark
        )

    def could_vote(self, wave: Wave) -> bool:
        """Whether this mote, as it joins `wave`, expects to be able to vote.

        It cannot if it has not voted since it booted, and the page was closed before it joined (order.py).
        """
        return self.can_vote(wave) and bool(self.order.votes or not wave.is_closed)

    def note_joined(self, wave: Wave) -> None:
        """Record when this mote joined `wave`, so that it can later tell whether another device is using its
        id.

        Only the last hour matters, since a page is closed within a quarter of an hour.
        """
        state, stake = self._mote.state, self._stake_in(wave.name)
        if wave.rank() <= self._last_rank:  # so it has dropped a wave, and cannot tell which it was in
            state.remembers_since_s = state.clock.monotonic_s
        self._last_rank, stake.joined_s = wave.rank(), stake.joined_s or state.now_s
        stake.turn = wave.turn

    def _note_twins(self, stake: _Stake, twins: list[int]) -> None:
        """Handle the leader's list of the ids that joined its round twice (`twins`), and give up this mote's
        id if need be.

        A lone device can also appear twice, by joining twice in one boot or in two. So the mote gives up its
        id only if it is sure that it joined once.
        """
        mote = self._mote
        has_joined_once = stake.is_echoed and stake.joined_s > mote.state.remembers_since_s + HOUR_S
        self.may_have_twin |= mote.config.mote in twins
        if has_joined_once and mote.config.mote in twins:
            mote.give_up_id(number_of(stake.name))

    def vote(self, wave: Wave) -> int:
        """Read this mote's share back, and return the flags of its vote, or 0 if it cannot vote."""
        positions = self._stake_in(wave.name).positions
        with suppress(OSError):
            if positions and self.can_vote(wave) and self._mote.state.pages.reads_back(positions):
                return HOLDS if self._mote.roster.is_in_doubt else HOLDS | SURE
        return 0

    def lacking_in(self, name: bytes) -> bytes:
        """Which of the earlier pages that round `name` lists this mote lacks, as packed counts, if it lists
        any.
        """
        return self.late.lacking_in(name) if self._stake_in(name).has_list else b""

    def take_terms(self, name: bytes, terms: Terms, is_echoed: bool) -> None:
        stake = self._stake_in(name)
        stake.is_echoed |= is_echoed
        self._resends.note_missed(stake.turn, terms.missed)
        is_heavy = terms.earning * HOUR_S > 2 * self._mote.config.readings_per_hour * self._mote.period_s
        is_overloaded = bool(terms.forecast.can_seal and terms.forecast.is_overloaded)
        self._mote.source.note_load(is_overloaded, is_heavy, bool(terms.forecast.is_draining))
        if is_overloaded:
            self._mote.state.overloaded_s = self._mote.state.now_s
        self._note_twins(stake, terms.twins)
        if is_echoed and name == self._last_rank[2]:
            self.hearsay.hear(terms.visited_s)
        if not stake.has_terms:
            stake.told = self.hearsay.told_by(terms)
        if not terms.batches:  # or else only the outcome shows that the source can hear of a seal
            self._mote.source.note_decision([])
        if terms.census.present and not stake.has_terms:
            self._mote.source.note_census(terms.census, stripe_of_page(name, self._mote.config.stripes))
        stake.has_terms, stake.could_seal = True, bool(terms.forecast.can_seal)
        if terms.batches:
            stake.is_closed = True
            if stake.offered and terms.census.present:
                self._censuses = self._censuses[1 - CENSUSES_MAX :] + [(name, terms.census)]
        else:
            stake.offered, self.failures = [], 0
            self._note_fresh(name, terms)

    def take_piece(self, page: Page, piece: bytes, early: tuple[int, int] | None) -> None:
        """Store this mote's share from `piece`, and note which of its readings have receipts there.

        `early` is passed on to `VoteOrder` (order.py).
        """
        state, stake, terms = self._mote.state, self._stake_in(page.name), page.terms
        stake.plan = page.plan
        receipts = set(page.receipts_in(piece))
        stake.receipted = [
            one for one in stake.offered if page.receipt_of(state.readable(one) or b"") in receipts
        ]
        self._resends.take_receipts(stake.turn, page, receipts, stake.receipted)
        if stake.offered:
            self._old_max = (
                min(2 * self._old_max, OFFERED_MAX)
                if stake.receipted
                else 2 + min(self._old_max, _OFFERED_MIN) // 4
            )
        has_share = page.has_share(self._mote.config.mote) and self._can_store(page.name)
        has_share = has_share and self.hearsay.may_store(terms)
        if has_share and self.order.take_turn(page.name, terms.before, early, state.pages.visits):
            can_seal, stake.has_list = bool(terms.forecast.can_seal), bool(terms.has_list)
            with suppress(OSError, NoRoom):
                stake.positions = state.pages.add_share(
                    page.name, page.shares_in(piece), can_seal, state.now_s, True, terms.bound, stake.has_list
                )
                stake.batches = ((1 << terms.batches) - 1) * can_seal
                self.late.vote(page.name)
        self._note_fresh(page.name, terms)
        self._settle(stake)

    def _note_fresh(self, name: bytes, terms: Terms) -> None:
        """Add the page's count of fresh readings to the store's total, from which the store judges how old
        its shares are.

        This is done even if no share is stored, or else a full flash could never learn that its pages are
        old. A page counts once, however often it comes. One that was closed before this boot is not counted,
        since it may have been already.
        """
        state, stake = self._mote.state, self._stake_in(name)
        is_first_time = not stake.is_counted and (stake.is_echoed or self._has_counted)
        stake.is_counted = True
        if is_first_time and (terms.earning or terms.batches) and self._can_store(name):
            self._has_counted = True
            state.store.note_fresh(terms.earning, state.now_s)
            with suppress(OSError):
                state.store.save_marks()

    # Outcomes

    def take_outcome(self, outcome: Outcome) -> bool:
        """Record the leader's decision on a page, and act on it. Return whether the decision was new."""
        mote, stake = self._mote, self._stake_in(outcome.name)
        if stake.outcome:
            return False
        stake.outcome, stake.is_closed = outcome, True
        self._note_twins(stake, outcome.twins)
        self.failures = 0 if outcome.is_sealed else self.failures * stake.could_seal + 1
        if outcome.is_sealed:
            self.hearsay.note_sealed(stake.told)
        if (
            outcome.is_sealed
            and outcome.name not in mote.state.pages.recent
            and self._can_store(outcome.name)
        ):
            self._on_missed()
        self._settle(stake)
        return True

    def _settle(self, stake: _Stake) -> None:
        """Seal this mote's readings in a page, or release them, once both its receipts and the decision have
        come.

        The two may come in either order.
        """
        mote, outcome, receipted = self._mote, stake.outcome, stake.receipted
        if outcome:
            self.late.settle(outcome)
        if outcome is None or receipted is None:
            return
        offered, batches = stake.offered, stake.batches
        stake.offered, stake.receipted, stake.batches = [], [], 0
        sealed = receipted if outcome.is_sealed else []
        with suppress(OSError, NoRoom):
            mote.source.seal(sealed)
            mote.source.note_decision(receipted)
            if not outcome.is_sealed:
                spared = stake.plan.spared(mote.config.quorum) if receipted and stake.plan else 0
                stripe, holders = stripe_of_page(stake.name, mote.config.stripes), max(outcome.holders, 1)
                census = dict(self._censuses).get(stake.name, Census(0, []))
                mote.source.note_spread(receipted, census, stripe, holders, outcome.lacking, spared)
                if outcome.is_held and receipted:  # H3
                    mote.source.note_held(stake.name, receipted, holders + spared)
            if batches:
                passed = batches if outcome.is_sealed else 0
                mote.state.pages.note_outcome(stake.name, stake.positions, batches, passed, mote.state.now_s)
        held_back = max(mote.source.pending_count + len(sealed) - len(offered), 0)
        mote.telemetry.report(
            RoundEnded(number_of(stake.name), word_for(outcome), len(offered), len(sealed), held_back)
        )
