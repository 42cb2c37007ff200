"""The root as the coordinator of the commit: whether a round can seal, what it takes on, and what seals."""

from typing import NamedTuple

from frostline.formats.frames import (
    BATCHES_MAX,
    STARVED_AT_A_NECK,
    Assignment,
    Decision,
    Outcome,
    SubtreeReport,
)
from frostline.formats.share import HEAD_BYTES_MAX, WIDTH_BYTES_MAX
from frostline.mote import thin_bound
from frostline.mote.batch_shape import BatchShape
from frostline.mote.events import Obstacle, RoundDecided, Telemetry
from frostline.mote.roster import Electorate
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.round.pacing import Pacing
from frostline.mote.seal_bound import backed_needed, fewest_holders, usual_slack
from frostline.mote.store.spreading import has_grown
from frostline.mote.thin_bound import Plan

_SLACK_IN_TROUBLE = 0.2  # of a quorum, besides the usual


class SealRule(NamedTuple):
    """The inequality of seal_bound.py, for one round's roster. `motes_per_row` is a `Plan.number`."""

    quorum: int
    holders: int
    electorate: Electorate
    shape: BatchShape

    def spare_holders(self, indexed: int, motes_per_row: int) -> int:
        return thin_bound.spare_holders(self.holders, Plan(indexed, self.shape, motes_per_row).coding)

    def blind_max(self, indexed: int, motes_per_row: int) -> int:
        return Plan(indexed, self.shape, motes_per_row).blind_max()

    def votes_needed(self, assignment: Assignment, spare: int, non_voting: int, in_doubt: int = 0) -> int:
        members, in_service = self.electorate.members, self.electorate.in_service
        blind = self.blind_max(assignment.indexed, assignment.motes_per_row)
        return backed_needed(
            in_service, members, self.quorum, blind, self.holders, spare, non_voting, in_doubt
        )

    def cannot_seal(self, assignment: Assignment, lost: int) -> bool:
        """Whether the loss of so many votes leaves too few, in a round that set out to seal something."""
        if not lost or not assignment.can_seal or not assignment.batches:
            return False
        return assignment.indexed - lost < self.votes_needed(assignment, 0, 0)


class Root:
    """Makes the assignment and the decision of the round `nonce`. `previous` is the round before it."""

    def __init__(
        self, nonce: int, previous: int, rule: SealRule, pacing: Pacing, telemetry: Telemetry
    ) -> None:
        self._nonce = nonce
        self._previous = previous
        self._rule = rule
        self._pacing = pacing
        self._most_bytes = pacing.room.batch_bytes
        self._report: SubtreeReport = pacing.report
        self._last = pacing.last
        self._absent = max(rule.electorate.members - pacing.report.members, 0)
        self._telemetry = telemetry

    @property
    def _blind_allowed(self) -> int:
        rule, report = self._rule, self._report
        return rule.quorum - 1 - (rule.electorate.members - report.members + report.uncounted)

    def assignment(self) -> Assignment | None:
        """Return None to abort the round, since one relay that dies meanwhile can hide half the basin.

        A second tree costs far less than a round that cannot seal, or than one that sends far more rank.
        """
        rule = self._rule
        report = self._report
        indexed = max(report.indexed, 1)
        blind_allowed = self._blind_allowed
        motes_per_row = self._motes_per_row(indexed, blind_allowed)
        has_enough = self._has_enough_members(rule.spare_holders(indexed, motes_per_row))
        can_seal = has_enough and rule.blind_max(indexed, motes_per_row) <= blind_allowed
        is_suddenly_costly = 2 * motes_per_row < self._last.motes_per_row
        if self._last.outcome == Outcome.SEALED and (is_suddenly_costly or not can_seal):
            return None
        if not can_seal:
            had = rule.electorate.members - self._last.absent
            if self._last.outcome == Outcome.STORED_UNSEALED and has_grown(indexed, had, rule.quorum):
                return None  # it may have readings that are meant for those who have gone
            motes_per_row = self._motes_per_row_unsealed(indexed)
        room = self._flash_batches(indexed, motes_per_row)
        return Assignment(
            can_seal=can_seal,
            previous=self._previous,
            indexed=indexed,
            batches=min(report.batches, self._pacing.batch_budget, room, BATCHES_MAX),
            motes_per_row=motes_per_row,
            slot_steps=self._pacing.slot_steps(),
            max_age_hours=report.max_age_hours,
            is_fading=report.is_fading,
            twin=report.twin,
        )

    def _flash_batches(self, indexed: int, motes_per_row: int) -> int:
        each_bytes = Plan(indexed, self._rule.shape, motes_per_row).batch_bytes + WIDTH_BYTES_MAX
        return min(
            self._pacing.room.batches, max(self._pacing.room.share_bytes - HEAD_BYTES_MAX, 0) // each_bytes
        )

    def _motes_per_row_unsealed(self, indexed: int) -> int:
        rule = self._rule
        roster = rule.electorate.members
        return thin_bound.choose_unsealed(indexed, roster, rule.shape, rule.quorum, self._most_bytes).number

    def _sealing(self, indexed: int, most_bytes: int) -> Plan | None:
        rule = self._rule
        absent = rule.quorum - 1 - self._blind_allowed
        return thin_bound.choose_with_slack(indexed, absent, rule.shape, rule.quorum, most_bytes)

    def _with_room(self, indexed: int, blind_allowed: int, usual: int) -> int | None:
        """Room for trouble may cost half as much flash again."""
        rule = self._rule
        most_bytes = min(self._most_bytes, 3 * Plan(indexed, rule.shape, usual).batch_bytes // 2)
        plan = thin_bound.choose(indexed, blind_allowed, rule.shape, rule.quorum, most_bytes)
        return plan.number if plan else None

    def _has_enough_members(self, spare: int) -> bool:
        members, in_service = self._rule.electorate.members, self._rule.electorate.in_service
        if members < self._rule.quorum:  # no quorum exists, so the bound would let the whole roster be blind
            return False
        non_voting = self._report.indexed - self._report.members
        holders = fewest_holders(
            in_service, members, self._rule.holders, spare, non_voting, self._report.in_doubt
        )
        return self._report.members - self._report.uncounted >= holders

    def _motes_per_row(self, indexed: int, blind_allowed: int) -> int:
        """In trouble more motes may fail unnoticed, but not so many as would double the rank to send."""
        rule = self._rule
        last = self._last
        has_failed = last.outcome == Outcome.ABORTED or (last.outcome == Outcome.SEALED and not last.passed)
        are_dying = 2 * (self._absent - last.absent) > usual_slack(rule.quorum)
        is_in_trouble = has_failed or are_dying or self._report.is_fading
        extra = int(rule.quorum * _SLACK_IN_TROUBLE) if is_in_trouble else 0
        blind_allowed -= usual_slack(rule.quorum)
        usual = (self._sealing(indexed, self._most_bytes) or thin_bound.thinnest(indexed, rule.shape)).number
        usual_rows = Plan(indexed, rule.shape, usual).coding.rows_each
        while extra:
            motes_per_row = self._with_room(indexed, blind_allowed - extra, usual)
            if motes_per_row is not None and 2 * motes_per_row >= usual:
                adds_rows = Plan(indexed, rule.shape, motes_per_row).coding.rows_each > usual_rows
                if self._pacing.affords_more_rows or not adds_rows:
                    return motes_per_row
            extra //= 2
        return usual

    def abort(self) -> Decision:
        absent = max(1 - self._report.members / max(self._rule.electorate.members, 1), 0)
        decision = Decision(Outcome.ABORTED, starved=self._last.starved, is_fading=self._report.is_fading)
        decision = self._pacing.after_abort(decision, absent)
        self._explain(decision, self._shortage(), 0, 0)
        return decision

    def decision(self, assignment: Assignment, count: VoteCount, took_s: float) -> Decision:
        """A batch seals if, and only if, enough members have voted for it."""
        is_starved = self._report.batch_budget < self._report.batches
        decision = Decision(
            outcome=Outcome.STORED_UNSEALED,
            passed=assignment.every_batch,
            starved=min(self._last.starved + 1, STARVED_AT_A_NECK) if is_starved else 0,
            motes_per_row=assignment.motes_per_row,
            is_fading=assignment.is_fading,
            absent=self._absent,
            accepted=count.accepted,
            sample=count.sample,
        )
        if assignment.can_seal:
            spare = self._rule.spare_holders(assignment.indexed, assignment.motes_per_row)
            needed = self._rule.votes_needed(assignment, spare, count.non_voting, self._report.in_doubt)
            needed += self._report.uncounted
            passed = sum(1 << number for number, votes in enumerate(count.backed) if votes >= needed)
            decision = decision._replace(outcome=Outcome.SEALED, passed=passed)
            self._explain(decision, self._obstacle(assignment, passed), min(count.backed, default=0), needed)
        else:
            self._explain(decision, self._shortage(), 0, 0)
        decision = self._pacing.after_votes(decision, assignment, count.backed, took_s)
        if assignment.batches and not assignment.can_seal:  # sources go by the motes that have them all
            return decision._replace(absent=max(self._rule.electorate.members - count.non_voting, 0))
        return decision

    def _shortage(self) -> Obstacle:
        """Why a round did not set out to seal."""
        rule, indexed = self._rule, max(self._report.indexed, 1)
        thickest = self._sealing(indexed, thin_bound.PART_BYTES_MAX)
        if (
            thickest
            and not self._sealing(indexed, self._most_bytes)
            and self._has_enough_members(rule.spare_holders(indexed, thickest.number))
        ):
            return Obstacle.FLASH_FULL
        half = self._rule.electorate.members // 2
        is_for_doubt = self._report.members - self._report.in_doubt <= half < self._report.members
        return Obstacle.ROSTER_IN_DOUBT if is_for_doubt else Obstacle.TOO_FEW_MOTES

    def _obstacle(self, assignment: Assignment, passed: int) -> Obstacle:
        if passed != assignment.every_batch:
            return Obstacle.TOO_FEW_VOTES
        if assignment.batches == self._report.batches:
            return Obstacle.NONE
        if assignment.batches == BATCHES_MAX:
            return Obstacle.ROUND_FULL
        return (
            Obstacle.RELAY_BUDGET if assignment.batches == self._pacing.batch_budget else Obstacle.FLASH_FULL
        )

    def _explain(self, decision: Decision, obstacle: Obstacle, votes: int, needed: int) -> None:
        event = RoundDecided(
            round=self._nonce,
            outcome=Outcome(decision.outcome).name,
            obstacle=obstacle,
            batches=self._report.batches,
            sealed=decision.sealed.bit_count(),
            members=self._report.members,
            votes=votes,
            votes_needed=needed,
        )
        self._telemetry.report(event)
