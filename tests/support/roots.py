"""A root on its own, which is told what its tree reported."""

from frostline.formats.frames import Decision, SubtreeReport
from frostline.formats.survey import MoteConfig
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.round.root import Root, SealRule
from frostline.mote.storage.roster import Electorate
from tests.support.mote_host import MoteHost


def root_of(config: MoteConfig, roster: int, report: SubtreeReport, last: Decision) -> Root:
    rounds = MoteHost(config=config).mote.rounds
    parts = rounds.parts
    rule = SealRule(config.quorum, config.holders, Electorate(roster, roster), parts.shape, parts.strategy)
    return rounds.new_root(0, last, rule, report, 100)


def decide(root: Root, votes: int, witnesses: int = 0) -> Decision:
    """The decision when every batch has so many votes."""
    assignment = root.assignment()
    return root.decision(assignment, VoteCount([votes] * assignment.batches, witnesses, 0), 100)
