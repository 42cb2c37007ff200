"""What the root of a round decides: whether it can seal, how much it takes on, and when the next begins."""

from math import log, sqrt

from frostline.formats.frames import (
    BATCHES_MAX,
    STARVED_AT_A_NECK,
    Assignment,
    Decision,
    Outcome,
    SubtreeReport,
)
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from frostline.mote.disseminate.base import Disseminator
from frostline.mote.parts import Parts
from frostline.mote.round.relay_cost import LOAD_PER_FOLD, seconds_to_fill_trunk
from frostline.mote.seal_bound import backed_needed, fewest_holders, usual_slack
from frostline.mote.storage.roster import Electorate

FULL_SHARE = 127  # of the backlog

_SEAL_WITHIN_S = 88 * 60  # promise 7 gives 90 minutes
_ROUNDS_TO_SEAL = 2.7  # a reading must outlast a round that fails slowly, and the one that follows
_LONGEST_PERIOD_S = 57 * 60
_REST_S = 90  # after a round, while its verdict travels
_REST_SHARE = 6  # and longer by one part in so many of what the round took
_SLOT_STEPS = 5  # between batches, were no frame ever lost
_YIELD_S = 10 * 60  # at most, to a rival round that had more of the mesh
_WARY_PERIOD_S = 35 * 60  # no closer, or three rounds would draw on one hour's frames
_EASING = 1.4  # from one calm period to the next
_SHORTEST_PERIOD_S = 25 * 60  # for want of frames; any closer, and growing trees would eat the gain
_RELIEF_PERIOD_S = (25 * 60, 50 * 60)  # drawn at random, or the sides of a healed partition might never meet
_LEAST_GROWTH_S = 120  # to grow the tree and take the census,
_GROWTH_PER_MOTE_S = 5.5  # and more for each mote across the basin
_DEAREST = LOAD_PER_FOLD  # no discount makes the busiest neighbourhood cheaper than this
_MOST_DISCOUNT = 1 << 12
_SLACK_AFTER_FAILURE = 0.2  # of a quorum, besides the usual


class Root:
    def __init__(
        self,
        parts: Parts,
        spread: type[Disseminator],
        census: SubtreeReport,
        electorate: Electorate,
        last: Decision | None,
        grew_s: float,
    ) -> None:
        self._parts, self._spread, self._census = parts, spread, census
        self._roster_size, self._in_service = electorate
        self._last = last or Decision(
            Outcome.SEALED, 1, 0, _LONGEST_PERIOD_S // TICK_S, 0, 0, 0, 0, 0, 0, 0, ()
        )
        self._flash_batches = self._flash_room()
        # Prices are paid in time. Where they make the tree slow to grow, all are lowered alike.
        target_s = _LEAST_GROWTH_S + _GROWTH_PER_MOTE_S * sqrt(parts.config.deployed)
        discount = self._last.discount + round(LOAD_PER_FOLD * log(max(grew_s, 1) / target_s))
        mean_level = census.levels // census.motes
        most = min(census.top_level - mean_level - _DEAREST, _MOST_DISCOUNT)
        self._prices = mean_level, max(min(discount, most), 0)

    def plan(self, stripe: int) -> Assignment | None:
        """None to call the round off: one relay that dies during the census can hide half the basin.

        A second census costs far less than a round that cannot seal, or than one at full rank.
        """
        config, census, shape, last = self._parts.config, self._census, self._parts.shape, self._last
        seats = max(census.seats, 1)
        allowed = config.quorum - 1 - (self._roster_size - census.members)
        share = self._share_for(seats, allowed)
        if not share and last.shared and last.ending == Outcome.SEALED:
            return None
        can_seal = True
        guests = census.seats - census.members
        too_few = census.members < fewest_holders(
            self._in_service, self._roster_size, shape.spare_holders, guests
        )
        if too_few or self._spread.most_blind(seats, shape, share) > allowed:
            if last.ending == Outcome.SEALED:
                return None
            can_seal, share = False, self._spread.share_for(seats, shape, min(config.quorum, seats // 2))
        batches = min(census.batches, census.can_carry, self._flash_batches, BATCHES_MAX)
        slot_steps = round(_SLOT_STEPS / self._parts.neighbours.usual**2)
        return Assignment(
            can_seal,
            self._parts.freshness.last_round_of(stripe),
            seats,
            batches,
            share,
            slot_steps,
            census.reach_hours,
            position=0,
            first_batch=0,
            children=(),
        )

    def _share_for(self, seats: int, allowed: int) -> int:
        """After a failure more motes may fail unnoticed, but only as many as do not take full rank."""
        quorum, last = self._parts.config.quorum, self._last
        after_failure = last.ending == Outcome.CALLED_OFF or (
            last.ending == Outcome.SEALED and not last.passed
        )
        extra = after_failure * int(quorum * _SLACK_AFTER_FAILURE)
        while True:
            share = self._spread.share_for(seats, self._parts.shape, allowed - usual_slack(quorum) - extra)
            if share or not extra:
                return share
            extra //= 2

    def call_off(self) -> Decision:
        """Of two rounds that split the mesh between them, the larger should try again first."""
        absent = max(1 - self._census.members / max(self._roster_size, 1), 0)
        wait_s = _REST_S + absent * self._parts.rng.uniform(0, _YIELD_S)
        return Decision(
            Outcome.CALLED_OFF, 0, 0, int(wait_s // TICK_S), 0, 0, 0, *self._prices, self._last.starved, 0, ()
        )

    def _flash_room(self) -> int:
        """Batches that fit now and still leave room, in every hour to come, for the survey's usual rate.

        Stripes take turns, so the root's own flash stands for that of any.
        """
        store, shape = self._parts.store, self._parts.shape
        if not store.has_index_room():
            return 0
        retention_s = store.retention.period_s
        bytes_per_s = store.retention.flash_bytes / retention_s
        room = least = store.room_bytes()
        age_s = self._parts.clock.age_s
        expiries = sorted(
            (max(retention_s - age_s(index.created), 0), index.pinned_bytes) for index in store.protected()
        )
        for left_s, freed in expiries:
            least = min(least, int(room - left_s * bytes_per_s))
            room += freed
        least = min(least, int(room - retention_s * bytes_per_s))
        usual = min(int(HOUR_S * bytes_per_s), store.room_bytes())
        return max(least, usual, 0) // shape.footprint

    def verdict(
        self, plan: Assignment, counts: list[int], witnesses: int, guests: int, took_s: float
    ) -> Decision:
        config, rng, census = self._parts.config, self._parts.rng, self._census
        everything = (1 << plan.batches) - 1
        rest_s = _REST_S + took_s / _REST_SHARE
        if plan.can_seal:
            blind = self._spread.most_blind(plan.seats, self._parts.shape, plan.share)
            spare = self._parts.shape.spare_holders
            needed = backed_needed(self._in_service, self._roster_size, config.quorum, blind, spare, guests)
            ending, passed = Outcome.SEALED, sum((count >= needed) << n for n, count in enumerate(counts))
            period_s = min(
                _SEAL_WITHIN_S - _ROUNDS_TO_SEAL * took_s,
                self._longest_period_s(counts) / config.stripes,
                max(seconds_to_fill_trunk(self._parts), _SHORTEST_PERIOD_S / config.stripes),
            )
            if passed != everything or (census.backlog and self._last.ending == Outcome.SPREAD):
                period_s = 0.0
            elif census.backlog > self._parts.shape.readings or census.batches > plan.batches:
                period_s = max(min(period_s, _WARY_PERIOD_S / config.stripes), self._back_off_s())
        else:
            # The trouble may be brief, so the first rounds that cannot seal come soon after one another.
            before_s = self._last.due_ticks * TICK_S if self._last.ending == Outcome.SPREAD else 0
            soon_s = max(2 * before_s, took_s + rest_s) + rng.uniform(0, _YIELD_S / 2)
            ending, passed = Outcome.SPREAD, everything
            period_s = min(soon_s, rng.uniform(*_RELIEF_PERIOD_S) / config.stripes)
        period_s = max(period_s, took_s + rest_s)
        share = self._backlog_share(period_s) if plan.can_seal and passed == everything else 0
        successor = 1 + rng.randrange(plan.seats)
        ticks = int(period_s // TICK_S), round(took_s / TICK_S)
        starved = min(self._last.starved + 1, STARVED_AT_A_NECK) if census.can_carry < census.batches else 0
        load = *self._prices, starved, plan.share > 0
        return Decision(ending, passed, witnesses >= config.quorum, *ticks, successor, share, *load, ())

    def _back_off_s(self) -> float:
        """With stripes, rounds come so close that their trees alone would use up a spent neck's frames."""
        usual = self._parts.config.stripe_readings_per_hour / self._parts.shape.readings
        is_starved = 2 * self._census.can_carry < min(self._census.batches, usual)
        return min(2 * self._last.due_ticks * TICK_S, _SHORTEST_PERIOD_S) if is_starved else 0

    def _longest_period_s(self, counts: list[int]) -> float:
        """For one stripe. Trouble seldom comes alone: after any, rounds come closer, so that two may fail."""
        census, last = self._census, self._last
        shaken = max(census.unproven, census.members - min(counts, default=census.members))
        if last.ending != Outcome.SEALED or 2 * shaken > usual_slack(self._parts.config.quorum):
            return _WARY_PERIOD_S
        last_s = last.due_ticks * TICK_S * self._parts.config.stripes
        return min(max(_EASING * last_s, _WARY_PERIOD_S), _LONGEST_PERIOD_S)

    def _backlog_share(self, period_s: float) -> int:
        """At a neck any two rounds in a row draw on one budget, so each may take half of it."""
        two_rounds = self._census.can_carry + self._last.passed.bit_count()
        batches = min(two_rounds / 2, self._flash_batches, BATCHES_MAX)
        size = self._parts.shape.readings
        # Room is kept for as many new readings as this round met, or a narrow neck would have none to spare.
        met = self._census.batches * size - self._census.backlog * self._last.backlog_share / FULL_SHARE
        fresh = min(self._parts.config.readings_per_hour * period_s / HOUR_S, max(met, 0))
        # Some always goes, or the last few readings, too few to hurry for, could wait for ever.
        spare = max(batches * size - fresh, size)
        return min(max(int(FULL_SHARE * spare / max(self._census.backlog, 1)), 0), FULL_SHARE)
