"""What a root says of the next round: when it begins, at which root, and how much of the backlog it takes.

None of this bears on the safety of a seal.
"""

from math import log, sqrt
from random import Random
from typing import NamedTuple

from frostline.formats.frames import (
    AGE_MIN_MINUTES_MAX,
    BATCHES_MAX,
    FULL_SHARE,
    OVERLOADED,
    STARVED_AT_A_NECK,
    Assignment,
    Decision,
    Outcome,
    SubtreeReport,
)
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.round.relay_cost import LOAD_PER_E_FOLD, seconds_to_fill_backbone
from frostline.mote.round.retry_times import RetryTimes
from frostline.mote.seal_bound import usual_slack

_SEAL_WITHIN_S = 88 * 60  # promise 7 gives 90 minutes
_ROUNDS_TO_SEAL = 2.7  # a reading must outlast a round that fails slowly, and the one that follows
_PERIOD_MAX_S = 57 * 60
_PERIOD_MIN_S = 25 * 60  # for want of frames; any closer, and growing trees would eat the gain
_WARY_PERIOD_S = 35 * 60  # no closer, or three rounds would draw on one hour's frames
_SECOND_TREE_S = 14 * 60
_SPACING_S_PER_CODEWORD = 2.4  # so that a round of an hour's batches is not followed within 20 minutes
_CALLED_SLOTS = 1.6  # times as long, since a fork must call each of its peers twice for a batch
_FULL_ROUND_SHARE = 0.8  # of the batches that a round can take, which narrow ones soon come to
_FORK_MARGIN = 0.85  # since the next tree's busiest fork may be busier
_CAUTIOUS_GROWTH = 1.1
_FADING_PERIOD_S = 25 * 60  # a round is then slow, and half of what it costs is not for its batches
_FADING_BATCHES_MAX = 12  # the busiest relay, by detours that no report foresees, spends 100 frames on each
_CALLED_FADING_BATCHES_MAX = 8  # where each neighbour must be called
_FADING_SHARE_INVITED = 0.8  # the root's last batch is short, and some sources never hear the least age
_FADING_BATCHES_INVITED = 6.5  # at least, since the next tree may well have more frames than this one
_OVERLOAD_HOURS = 1.5  # of traffic; a round that turns more away leaves readings that cannot all be in time
_PERIOD_GROWTH = 1.4  # from one calm period to the next
_UNSEALED_PERIOD_S = 25 * 60, 50 * 60  # drawn at random, or the sides of a healed partition might never meet
_REST_S = 90  # after a round, while its decision travels
_REST_SHARE = 6  # and longer by one part in so many of what the round took
_FADING_REST_S = 4 * 60  # at least, where the decision must go round dead links
_YIELD_S = 10 * 60  # at most, to a rival round that had more of the mesh
_BRANCH_SHARE = 0.02  # of the motes; the readings of fewer are not worth an earlier round
_RETRY_MARGIN_S = 60  # since ticks and the link layer both round a wait down
_SLOT_STEPS = 5  # between batches, were no frame ever lost
_GROWTH_MIN_S = 120  # to grow the tree and collect the reports,
_GROWTH_PER_MOTE_S = 5.5  # and more for each mote across the basin
_SLEEPY_GROWTH = 2.0  # times as long, where each hop must wait for its neighbour to wake
_BUSIEST_LOAD_MIN = LOAD_PER_E_FOLD  # no offset makes the busiest neighbourhood cheaper than this
_COST_OFFSET_MAX = 1 << 12
_QUEUE_PERIOD_S = 19 * 60  # while rounds lag, where calls leave a relay the frames for fewer batches
_INVITED_PERIODS = 2  # of traffic, which is a little more than a round then takes
_QUEUED_S_MAX = 70 * 60  # of traffic in one round, which is more than any period brings
_CALM = Decision(Outcome.SEALED, passed=1, due_ticks=_PERIOD_MAX_S // TICK_S)  # assumed after a boot


class FlashRoom(NamedTuple):
    """What a round may take of each mote's flash."""

    batches: int
    spare_batches: int  # beyond what the usual rate will need
    batch_bytes: int  # that a full batch may cost if it is to seal. A round that would need more only stores
    share_bytes: int  # for the whole share, with its head


class Pacing:
    """Works from the whole tree's `report`, the `last` decision, and how long the tree took to grow."""

    def __init__(
        self,
        config: MoteConfig,
        shape: BatchShape,
        rng: Random,
        radio: Transceiver,
        retry_times: RetryTimes,
        room: FlashRoom,
        last: Decision | None,
        report: SubtreeReport,
        grew_s: float,
    ) -> None:
        self.report = report
        self.last = last or _CALM
        self.room = room
        self._config = config
        self._shape = shape
        self._rng = rng
        self._neighbours = radio.neighbours
        self._is_addressed = radio.is_addressed
        self._retry_times = retry_times
        self._grew_s = grew_s

    @property
    def batch_budget(self) -> int:
        budget = self.report.batch_budget
        most = _CALLED_FADING_BATCHES_MAX if self._is_addressed else _FADING_BATCHES_MAX
        return min(budget, most) if self.report.is_fading else budget

    @property
    def affords_more_rows(self) -> bool:
        """Where each peer must be called, no relay has the frames for further rows to every leaf."""
        return not self._is_addressed

    @property
    def _batch_s(self) -> float:
        """In which the survey's usual traffic fills a batch."""
        return HOUR_S * self._shape.readings / self._config.readings_per_hour

    def _rest_s(self, took_s: float) -> float:
        least_s = _FADING_REST_S if self.report.is_fading else 0
        return max(_REST_S + took_s / _REST_SHARE, least_s)

    def slot_steps(self) -> int:
        return round(
            (_CALLED_SLOTS if self._is_addressed else 1) * _SLOT_STEPS / self._neighbours.typical_prr**2
        )

    def after_abort(self, decision: Decision, absent: float) -> Decision:
        """Of two rounds that split the mesh, the one from which fewer are `absent` should retry first."""
        wait_s = self._rest_s(0) + absent * self._rng.uniform(0, _YIELD_S)
        if self._retry_times.every_s:  # rivals that retry at once merge as their trees grow
            wait_s = self._retry_wait_s(0)
        # A report that lacks a branch understates what waits.
        if decision.is_fading:
            minutes = max(self._age_min_minutes(decision, wait_s), self.last.age_min_s // 60)
            decision = decision._replace(starved=minutes)
        return self._with_costs(decision._replace(due_ticks=int(wait_s // TICK_S)))

    def after_votes(
        self, decision: Decision, assignment: Assignment, backed: list[int], took_s: float
    ) -> Decision:
        soonest_s = max(took_s + self._rest_s(took_s), self._spacing_s(assignment))
        backlog_share = 0
        if decision.outcome != Outcome.SEALED:
            period_s = max(self._period_unsealed_s(soonest_s), soonest_s)
            backlog_share = self._share_stored_again(assignment)
        elif decision.passed != assignment.every_batch:
            period_s = soonest_s
        else:
            period_s = max(self._period_sealed_s(assignment, backed, took_s), soonest_s)
            backlog_share = self._backlog_share(assignment, period_s)
        next_root = 1 + self._rng.randrange(assignment.indexed)
        if self._retry_times.every_s:
            has_failed = decision.outcome != Outcome.SEALED or decision.passed != assignment.every_batch
            if has_failed or self._has_lost_branch(decision, backed):
                period_s = self._period_of_retry_s(decision, period_s, soonest_s, took_s)
            if has_failed and self._has_lost_branch(decision, backed):
                next_root = 1  # itself, since any other may lie in that branch
        age_min_s = self._queue_age_min_s(decision, assignment, period_s)
        is_overloaded = self._is_overloaded(assignment) or age_min_s > self._age_min_max_s(decision)
        if decision.outcome == Outcome.SEALED and is_overloaded:
            decision = decision._replace(starved=OVERLOADED)
            backlog_share = 0  # the next round will count the backlog that this makes
        elif decision.is_fading:
            decision = decision._replace(starved=self._age_min_minutes(decision, period_s))
        elif age_min_s > 0:
            minutes = min(int(age_min_s // 60), AGE_MIN_MINUTES_MAX)
            decision = decision._replace(starved=max(minutes, decision.starved))
        return self._with_costs(decision)._replace(
            due_ticks=int(period_s // TICK_S),
            took_ticks=round(took_s / TICK_S),
            next_root=next_root,
            backlog_share=backlog_share,
        )

    def _has_lost_branch(self, decision: Decision, backed: list[int]) -> bool:
        members = self.report.members
        lost = max(decision.absent - self.last.absent, 0) + members - min(backed, default=members)
        return lost > _BRANCH_SHARE * members

    def _period_of_retry_s(
        self, decision: Decision, period_s: float, soonest_s: float, took_s: float
    ) -> float:
        """Those that were lost will hear no decision, and expect the next round at a retry time."""
        if decision.outcome == Outcome.SEALED:  # their readings have waited for a period already
            left_s = _SEAL_WITHIN_S - self.last.due_ticks * TICK_S - _ROUNDS_TO_SEAL * took_s
            period_s = min(period_s, max(left_s, soonest_s, _SECOND_TREE_S))
        return took_s + self._retry_wait_s(period_s - took_s - self._retry_times.every_s / 2)

    def _retry_wait_s(self, least_s: float) -> float:
        return self._retry_times.round_up(max(least_s, _REST_S)) + _RETRY_MARGIN_S

    def _spacing_s(self, assignment: Assignment) -> float:
        """Where calls take frames too, heavy rounds that follow closely leave no relay with enough."""
        if not self._is_addressed:
            return 0.0
        return (
            _SPACING_S_PER_CODEWORD * assignment.batches * self._shape.generation_size / self._config.stripes
        )

    def _turned_away(self, assignment: Assignment) -> int:
        """The readings for which this round had no room."""
        return (self.report.batches - assignment.batches) * self._shape.readings

    def _is_overloaded(self, assignment: Assignment) -> bool:
        return self._turned_away(assignment) > _OVERLOAD_HOURS * self._config.readings_per_hour

    def _age_min_minutes(self, decision: Decision, period_s: float) -> int:
        """A batch mixes readings of all ages, so only their sources can let the oldest go first."""
        if decision.outcome == Outcome.STORED_UNSEALED:
            return 0
        left = self.report.batches - decision.passed.bit_count()
        left_s = left * self._batch_s
        if decision.outcome == Outcome.ABORTED and not self._is_addressed:
            left_s = max(left_s, self.last.due_ticks * TICK_S)  # what a lost branch has, no report says
        waiting_s = self.last.age_min_s + left_s + period_s  # of traffic, by the next round
        invited = max(_FADING_SHARE_INVITED * self.batch_budget, _FADING_BATCHES_INVITED)
        return min(max(int((waiting_s - invited * self._batch_s) // 60), 0), AGE_MIN_MINUTES_MAX)

    @property
    def _is_queueing(self) -> bool:
        """Whether readings take turns by age while rounds lag. Fading has a rule of its own."""
        return self._is_addressed and self._config.stripes == 1 and not self.report.is_fading

    def _queue_age_min_s(self, decision: Decision, assignment: Assignment, period_s: float) -> float:
        """The next round is offered what this one left, and only as many younger readings as should fit."""
        lags = self._turned_away(assignment) or self.last.age_min_s
        if not self._is_queueing or not lags or decision.outcome != Outcome.SEALED:
            return 0.0
        met_s = max(self._met(), 0) / self._shape.readings * self._batch_s
        if met_s > _QUEUED_S_MAX and not self._are_many_silent(decision):
            return 0.0  # this may be a burst, which a queue would hide
        left_s = met_s * (1 - decision.passed.bit_count() / max(self.report.batches, 1))
        invited_s = max(_INVITED_PERIODS * period_s, self.batch_budget * self._batch_s)
        return self.last.age_min_s + period_s - max(invited_s - left_s, 0)

    def _age_min_max_s(self, decision: Decision) -> float:
        """Beyond this, readings that wait their turn have no time left for two rounds."""
        return _SEAL_WITHIN_S * (2 if self._are_many_silent(decision) else 1) - 2 * _QUEUE_PERIOD_S

    def _are_many_silent(self, decision: Decision) -> bool:
        """Promise 7 then allows twice as long."""
        return 6 * decision.absent > self._config.quorum

    def _met(self) -> float:
        """The readings that this round was offered, other than backlog."""
        backlog = self.report.backlog * self.last.backlog_share / FULL_SHARE
        return self.report.batches * self._shape.readings - backlog

    def _with_costs(self, decision: Decision) -> Decision:
        """Relay costs are paid in time. Where they make the tree slow to grow, all are lowered alike."""
        target_s = _GROWTH_MIN_S + _GROWTH_PER_MOTE_S * sqrt(self._config.deployed)
        target_s *= _SLEEPY_GROWTH if self._is_addressed else 1
        offset = self.last.cost_offset + round(LOAD_PER_E_FOLD * log(max(self._grew_s, 1) / target_s))
        mean = self.report.log_load_sum // self.report.motes
        offset_max = min(self.report.log_load_max - mean - _BUSIEST_LOAD_MIN, _COST_OFFSET_MAX)
        return decision._replace(mean_log_load=mean, cost_offset=max(min(offset, offset_max), 0))

    def _period_unsealed_s(self, soonest_s: float) -> float:
        """The trouble may be brief, so the first rounds that cannot seal come soon after one another."""
        before_s = self.last.due_ticks * TICK_S if self.last.outcome == Outcome.STORED_UNSEALED else 0
        soon_s = max(2 * before_s, soonest_s) + self._rng.uniform(0, _YIELD_S / 2)
        return min(soon_s, self._rng.uniform(*_UNSEALED_PERIOD_S) / self._config.stripes)

    def _share_stored_again(self, assignment: Assignment) -> int:
        """Of the readings that are due to reach more motes. No report counts them, so it feels its way."""
        share = self.last.backlog_share if self.last.outcome == Outcome.STORED_UNSEALED else FULL_SHARE
        if self._turned_away(assignment):
            return share * assignment.batches // (2 * self.report.batches)
        return min(share + share // 2 + 1, FULL_SHARE)

    def _period_sealed_s(self, assignment: Assignment, backed: list[int], took_s: float) -> float:
        report = self.report
        stripes = self._config.stripes
        if report.backlog and self.last.outcome == Outcome.STORED_UNSEALED:
            return 0.0
        has_backlog = self._backlog_that_fits(assignment) > self._shape.readings
        has_backlog |= self._is_overloaded(assignment)
        if assignment.is_fading and self._is_addressed and not has_backlog:
            # A tree costs every mote many calls, so the next comes only when it can be filled.
            batches = _FADING_BATCHES_INVITED - (report.batches - assignment.batches)
            fills_s = HOUR_S * batches * self._shape.readings / self._config.readings_per_hour
            return min(fills_s - self.last.age_min_s, _FADING_PERIOD_S / stripes)
        if assignment.is_fading:
            is_behind = has_backlog or report.batches > assignment.batches or self.last.age_min_s
            return 0.0 if is_behind else _FADING_PERIOD_S / stripes
        is_retry = not self.last.sealed and self.last.starved < STARVED_AT_A_NECK
        if is_retry and report.batches > assignment.batches > 0:
            return 0.0  # what it turned away has already waited for a round that failed
        filling_s = seconds_to_fill_backbone(self._config, self._shape, self._neighbours.typical_prr)
        period_s = min(
            _SEAL_WITHIN_S - _ROUNDS_TO_SEAL * took_s,
            self._period_max_s(backed) / stripes,
            max(min(filling_s, _FULL_ROUND_SHARE * BATCHES_MAX * self._batch_s), _PERIOD_MIN_S / stripes),
        )
        if self._is_addressed:
            period_s = min(period_s, self._period_with_calls_s(assignment, took_s) / stripes)
        lags_again = self.last.age_min_s or (self.last.starved and report.batches > assignment.batches)
        if self._is_queueing and (has_backlog or lags_again):
            # Each tree costs a relay about two batches, so a spent neck passes more in fewer rounds.
            is_spent = report.batch_budget * self._batch_s < _QUEUE_PERIOD_S
            return _PERIOD_MIN_S if is_spent else min(period_s, _QUEUE_PERIOD_S)
        if has_backlog or report.batches > assignment.batches:
            # A round takes no more than one relay can pass on, so only more trees can clear a backlog sooner.
            longest_s = _PERIOD_MIN_S if has_backlog else _WARY_PERIOD_S
            return max(min(period_s, longest_s / stripes), self._back_off_s())
        return period_s

    def _period_with_calls_s(self, assignment: Assignment, took_s: float) -> float:
        """Calls take frames too, so the busiest fork of a tree has only just enough for an hour's batches."""
        last_s = self.last.due_ticks * TICK_S * self._config.stripes
        if self.report.batches > assignment.batches:  # another tree will take those that were turned away
            left_s = _SEAL_WITHIN_S - last_s - _ROUNDS_TO_SEAL * took_s
            return max(min(left_s, _PERIOD_MIN_S), _SECOND_TREE_S)
        fits_s = (
            HOUR_S * self.report.batch_budget * self._shape.readings / self._config.stripe_readings_per_hour
        )
        grown_s = _CAUTIOUS_GROWTH * max(last_s, _WARY_PERIOD_S)
        return max(min(_FORK_MARGIN * fits_s, grown_s), _WARY_PERIOD_S)

    def _back_off_s(self) -> float:
        """With stripes, rounds come so close that their trees alone would use up a spent neck's frames."""
        usual = self._config.stripe_readings_per_hour / self._shape.readings
        is_starved = 2 * self.report.batch_budget < min(self.report.batches, usual)
        return min(2 * self.last.due_ticks * TICK_S, _PERIOD_MIN_S) if is_starved else 0

    def _period_max_s(self, backed: list[int]) -> float:
        """For one stripe. Trouble seldom comes alone: after any, rounds come closer, so that two may fail."""
        members = self.report.members
        troubled = members - min(backed, default=members)
        if self.last.outcome != Outcome.SEALED or 2 * troubled > usual_slack(self._config.quorum):
            return _WARY_PERIOD_S
        last_s = self.last.due_ticks * TICK_S * self._config.stripes
        return min(max(_PERIOD_GROWTH * last_s, _WARY_PERIOD_S), _PERIOD_MAX_S)

    def _backlog_that_fits(self, assignment: Assignment) -> int:
        """On flash, after this round. The rest waits, or it would take the place of later readings."""
        size, backlog = self._shape.readings, self.report.backlog
        return (
            backlog
            if backlog <= size
            else min(max(self.room.spare_batches - assignment.batches, 0) * size, backlog)
        )

    def _backlog_share(self, assignment: Assignment, period_s: float) -> int:
        """At a neck any two rounds in a row draw on one budget, so each may take half of it."""
        report = self.report
        two_rounds = self.batch_budget + self.last.passed.bit_count()
        batches = min(two_rounds / 2, self.room.batches, BATCHES_MAX)
        size = self._shape.readings
        # Room is kept for as many new readings as this round met, or a narrow neck would have none to spare.
        met = self._met()
        fresh = min(self._config.readings_per_hour * period_s / HOUR_S, max(met, 0))
        # Those of them that it turned away will come again.
        fresh += max(met, 0) * self._turned_away(assignment) / max(report.batches * size, 1)
        if self._is_queueing:  # and so will those that were too young for it
            fresh += self._config.readings_per_hour * self.last.age_min_s / HOUR_S
        # Some always goes, or the last few readings, too few to hurry for, could wait for ever.
        spare = max(batches * size - fresh, size)
        if (fitting := self._backlog_that_fits(assignment)) < report.backlog:
            spare = min(spare, fitting)
        share = FULL_SHARE * spare / max(report.backlog, 1)
        if 0 < share < 1:  # less than a decision can name, so the least that it can is named now and then
            return int(self._rng.random() < share)
        return min(max(int(share), 0), FULL_SHARE)
