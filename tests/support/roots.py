"""A root on its own, which is told what its tree reported."""

from frostline.formats.frames import Assignment, Decision, SubtreeReport
from frostline.formats.survey import MoteConfig
from frostline.mote.roster import Electorate
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.round.root import Root, SealRule
from frostline.mote.sizes import shape_of
from frostline.mote.thin_bound import Plan, _number
from tests.support.mote_host import MoteHost


def root_of(config: MoteConfig, roster: int, report: SubtreeReport, last: Decision) -> Root:
    rounds = MoteHost(config=config).mote.rounds
    parts = rounds.parts
    rule = SealRule(config.quorum, config.holders, Electorate(roster, roster), parts.shape)
    return rounds.new_root(0, last, rule, report, 100)


def decide(root: Root, votes: int) -> Decision:
    """The decision when every batch has so many votes."""
    assignment = root.assignment()
    return root.decision(assignment, VoteCount([votes] * assignment.batches, 0), 100)


def plan_with(motes_per_row: int) -> int:
    """For `Assignment.motes_per_row`. Each mote stores one sum of one slice."""
    return _number(motes_per_row, 1, 1, 1)


def plan_of(assignment: Assignment, config: MoteConfig) -> Plan:
    return Plan(assignment.indexed, shape_of(config), assignment.motes_per_row)
