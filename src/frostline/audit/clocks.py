"""How wrong each mote's clock may be: by its own drift and jumps since the drone last set it, and no more.

A *skew* is a fault that makes a clock jump. A *setting* is a visit at which the drone sets the mote's clock.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

from frostline.audit.record import BOOTS, FaultRow
from frostline.audit.timeline import Timeline
from frostline.formats.survey import BLOCK_BYTES
from frostline.sim.board_crystal import drift_max
from frostline.sim.crystal import DRIFT_MAX

_TO_AND_FRO_HOURS = 4 / 60  # jumps that never gain more than this between them make no time pass
_COPIES = 2  # of the drone's setting, on a mote's flash


class Jumps(NamedTuple):
    """How far a clock has jumped back and how far forward, in hours, each 0 or more."""

    back: float
    forward: float


class Clocks:
    """Each mote's clock jumps, and the flights that set its clock."""

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._lag_hours = timeline.record.lag_hours
        board = timeline.record.board
        self._drift = drift_max(board) if board else DRIFT_MAX if timeline.record.sleeps else 0
        self._settings: dict[int, list[float]] = defaultdict(list)
        for flight in timeline.record.flights:
            for mote in flight.current:
                self._settings[mote].append(flight.at)
        self._times: dict[int, list[float]] = {}
        self._totals: dict[int, list[Jumps]] = {}
        for mote in range(timeline.record.survey.motes):
            if skews := sorted(timeline.faults_of(mote, ["skew"]), key=lambda fault: fault.at):
                back = accumulate((max(-fault.hours, 0) for fault in skews), initial=0.0)
                forward = accumulate((max(fault.hours, 0) for fault in skews), initial=0.0)
                self._times[mote] = [fault.at for fault in skews]
                self._totals[mote] = list(map(Jumps, back, forward))

    def jumps(self, mote: int, after: float, by: float) -> Jumps:
        if mote not in self._times:
            return Jumps(0, 0)
        times = self._times[mote]
        totals = self._totals[mote]
        first = totals[bisect_right(times, after - self._lag_hours)]
        last = totals[bisect_right(times, by + self._lag_hours)]
        return Jumps(last.back - first.back, last.forward - first.forward)

    def gained(self, mote: int, after: float, by: float) -> float:
        """The hours by which the mote's clock jumped forward between the hours `after` and `by`.

        Small steps to and fro count as 0.
        """
        skews = self._timeline.faults_of(mote, ["skew"], by + self._lag_hours)
        lead = most = 0.0
        for skew in sorted(skews, key=lambda fault: fault.at):
            if skew.at > after - self._lag_hours:
                lead = max(lead + skew.hours, 0)
                most = max(most, lead)
        return self.jumps(mote, after, by).forward if most > _TO_AND_FRO_HOURS else 0.0

    def error(self, mote: int, at: float, is_marked: bool = True) -> Jumps:
        """How far the mote's clock may be behind at hour `at`, and how far ahead.

        `is_marked` says that the reading's time is marked as in doubt. Only then may damage to the flash have
        undone the drone's setting of the clock.
        """
        set_at = self.set_at(mote, at, is_marked)
        back, forward = self.jumps(mote, set_at, at)
        drift = self._drift * (at - max(set_at, 0))
        return Jumps(back + drift, forward + drift)

    def error_once_corrected(self, mote: int, at: float) -> Jumps:
        """How far a reading's time may still be behind and ahead, once the archive has corrected it by the
        next visit.

        The archive corrects no reading across a long jump of the clock, so each jump adds only a few minutes
        here.
        """
        by = min(self.next_setting(mote, at), self._timeline.record.hours)
        skews = self._timeline.faults_of(mote, ["skew"], by + self._lag_hours)
        steps = [skew.hours for skew in skews if skew.at > at - self._lag_hours]
        back, forward = (sum(min(max(way * step, 0), _TO_AND_FRO_HOURS) for step in steps) for way in (-1, 1))
        return Jumps(forward + self._drift * (by - at), back + self._drift * (by - at))

    def set_at(self, mote: int, at: float, is_marked: bool = True) -> float:
        """The hour at which the drone last set the mote's clock before `at`, leaving out settings that a
        fault undid.
        """
        for setting in reversed(self._settings[mote]):
            if setting + self._lag_hours < at and not self._may_be_undone(mote, setting, at, is_marked):
                return setting
        return -math.inf

    def next_setting(self, mote: int, since: float) -> float:
        return next((at for at in self._settings[mote] if at >= since + self._lag_hours), math.inf)

    def _may_be_undone(self, mote: int, setting: float, by: float, is_marked: bool) -> bool:
        """Whether a fault up to hour `by` may have undone the drone's setting of the mote's clock at hour
        `setting`.

        The setting is kept in RAM and in two blocks of flash. So it is lost only if the mote reboots and both
        blocks are damaged. One flipped bit may spoil a block, if another had flipped there before.
        """
        timeline = self._timeline
        if not (boots := timeline.faults_of(mote, BOOTS, by + self._lag_hours)):
            return False
        if self._was_never_written(mote, setting, boots):
            return True
        losses = timeline.losses_of(mote, setting, max(boot.until for boot in boots))
        copies = sum(one.blocks + one.bits for one in losses)
        is_whole = any(one.kind != "corrupt" for one in losses) or self._may_be_rollback(
            mote, setting, losses
        )
        return is_whole or (is_marked and copies >= _COPIES)

    def _was_never_written(self, mote: int, setting: float, boots: list[FaultRow]) -> bool:
        """Whether the drone's setting of the mote's clock was lost, because its flash took no write until it
        rebooted.
        """
        return any(
            fault.chance == 1 and fault.at <= setting <= boot.at <= fault.until
            for fault in self._timeline.faults_of(mote, ["unwritable"])
            for boot in boots
        )

    def _may_be_rollback(self, mote: int, setting: float, losses: list[FaultRow]) -> bool:
        """Whether faults may have undone every write since the drone set the mote's clock at hour `setting`.

        The mote could not notice that. Those writes are the setting's own two blocks, and as many more as the
        meter shows.
        """
        reversions = [one for one in losses if one.reverts and one.to <= setting + self._lag_hours]
        if not reversions:
            return False
        after, before = setting + self._lag_hours, min(one.at for one in reversions) - self._lag_hours
        used = [used for closed, used in self._flash_bytes[mote] if after < closed < before]
        written = max(_COPIES, math.ceil((used[-1] - used[0]) / BLOCK_BYTES) if used else 0)
        return sum(one.blocks for one in reversions) >= written

    @cached_property
    def _flash_bytes(self) -> dict[int, list[tuple[int, int]]]:
        """For each mote, pairs of an hour's end and the bytes of its flash that were written by then."""
        by_mote = defaultdict(list)
        for row in sorted(self._timeline.record.radio, key=lambda row: row.hour):
            by_mote[row.mote].append((row.hour + 1, row.flash_bytes))
        return by_mote
