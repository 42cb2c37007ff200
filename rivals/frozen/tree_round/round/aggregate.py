"""The sums that climb the tree: first of reports, then of votes."""

from typing import NamedTuple

from frostline.formats.batch import AGE_HOURS_MAX
from frostline.formats.frames import ACCEPTED_MAX, Graft, SubtreeReport, Vote, batches_in
from frostline.formats.survey import MOTES_MAX

_SHORTFALLS_MAX = 27  # what fits a frame; further batches are counted as held by nobody
_SUM_MAX = 1 << 34  # larger ones would overfill the parent's frame
NO_REPORT = SubtreeReport(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)


def add_reports(own: SubtreeReport, below: list[SubtreeReport]) -> SubtreeReport:
    reports = [own, *below]
    return own._replace(
        motes=sum(report.motes for report in reports),
        relay_only=sum(report.relay_only for report in reports),
        members=sum(report.members for report in reports),
        in_doubt=sum(report.in_doubt for report in reports),
        uncounted=sum(report.uncounted for report in reports),
        twin=max(report.twin for report in reports),
        batches=sum(report.batches for report in reports),
        max_age_hours=min(max(report.max_age_hours for report in reports), AGE_HOURS_MAX),
        backlog=sum(report.backlog for report in reports),
        log_load_sum=sum(report.log_load_sum for report in reports),
        log_load_max=max(report.log_load_max for report in reports),
        faded=sum(report.faded for report in reports),
    )


def without_sums(report: SubtreeReport | Graft) -> SubtreeReport:
    """What a parent keeps of a report once it has added it up. The rest of its room goes to the vote."""
    return NO_REPORT._replace(
        join_nonce=report.join_nonce,
        motes=report.motes,
        relay_only=report.relay_only,
        members=report.members,
        batches=report.batches,
        readings=report.readings,
    )


def is_plausible(report: SubtreeReport, deployed: int, batch_readings: int) -> bool:
    """A mote that rebooted and rejoined can be in two reports, which wastes an index and no more."""
    return (
        report.in_doubt <= report.members <= report.indexed
        and max(report.faded, report.uncounted) <= report.motes
        and report.twin <= MOTES_MAX
        and 0 < report.motes <= 2 * deployed
        and report.readings < batch_readings
        and max(report.batches, report.backlog, report.log_load_sum, report.log_load_max) < _SUM_MAX
    )


def is_within(vote: Vote, report: SubtreeReport) -> bool:
    """Whether a subtree's vote counts no more motes than it reported."""
    return vote.backed <= report.members and vote.non_voting <= report.indexed


class VoteCount(NamedTuple):
    """The votes of a subtree. `backed` has, for each batch, the members with a codeword of it on flash."""

    backed: list[int]
    non_voting: int
    accepted: int = 0
    sample: int = 0

    def as_vote(self, join_nonce: int) -> Vote:
        best = max(self.backed, default=0)
        short = [number for number, count in enumerate(self.backed) if count < best]
        return Vote(
            join_nonce=join_nonce,
            backed=best,
            non_voting=self.non_voting,
            accepted=self.accepted,
            sample=self.sample,
            short=sum(1 << number for number in short),
            shortfalls=tuple(best - self.backed[number] for number in short[:_SHORTFALLS_MAX]),
        )


def add_votes(batches: int, votes: list[Vote]) -> VoteCount:
    backed, sample = [0] * batches, 0
    for vote in votes:
        sample |= vote.sample
        shortfalls = dict(zip(batches_in(vote.short), vote.shortfalls, strict=False))
        for number in range(batches):
            shortfall = shortfalls.get(number, vote.backed) if vote.short >> number & 1 else 0
            backed[number] += max(vote.backed - shortfall, 0)
    return VoteCount(
        backed=backed,
        non_voting=sum(vote.non_voting for vote in votes),
        accepted=min(sum(vote.accepted for vote in votes), ACCEPTED_MAX),
        sample=0 if any(backed) else sample,  # a frame has no room for both
    )
