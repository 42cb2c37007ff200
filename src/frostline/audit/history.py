"""All that the checkers infer from a run's record: its timeline, and what follows from that."""

import math
from functools import cached_property

from frostline.audit.clocks import Clocks
from frostline.audit.excuses import Excuses
from frostline.audit.knowledge import RosterKnowledge
from frostline.audit.record import LedgerRow
from frostline.audit.timeline import Timeline


class History(Timeline):
    """A timeline, with each mote's clock error, excuses and knowledge of rosters worked out on demand."""

    @cached_property
    def clocks(self) -> Clocks:
        return Clocks(self)

    @cached_property
    def excuses(self) -> Excuses:
        return Excuses(self.record, self.rosters)

    @cached_property
    def knowledge(self) -> RosterKnowledge:
        return RosterKnowledge(self)

    @cached_property
    def may_be_silent(self) -> list[int]:
        """By interval: the members outside `settled`, of the drone's roster or of the newest known there.

        A part too small for promise 1 can seal nothing, so then all are silent.
        """
        holders = self.record.survey.holders
        counts = []
        for interval, part in enumerate(self.settled):
            known = self.rosters.versions[self.knowledge.roster_of(interval, part)]
            silent = max((self.roster[interval] & ~part).sum(), (known.members & ~part).sum())
            quarter = int(known.in_service.sum()) // 4
            can_spread = part.sum() > max(holders, quarter + math.ceil(holders / 2))
            counts.append(int(silent) if can_spread else max(len(part), self.record.survey.quorum))
        return counts

    @cached_property
    def without_a_majority(self) -> list[tuple[float, float]]:
        """While half of the roster is silent, or was wiped and has not met the drone since."""
        sure = self.joined & self.roster
        for fault in (one for one in self.record.faults if one.kind == "wipe"):
            for mote in fault.motes:
                visits = (one.at for one in self.rosters.flights if one.at > fault.at and mote in one.current)
                met = min(visits, default=math.inf)
                sure[[fault.at <= start < met for start in self.starts], mote] = False
        return self.stretches(2 * sure.sum(axis=1) <= self.roster.sum(axis=1))

    @cached_property
    def safely_sealed(self) -> list[LedgerRow]:
        """Every sealed reading, but for those sealed where and while safety's last assumption failed."""
        sealed = (row for row in self.record.ledger if row.sealed_at < math.inf)
        return [row for row in sealed if not self.knowledge.is_sealed_in_a_split_brain(row)]
