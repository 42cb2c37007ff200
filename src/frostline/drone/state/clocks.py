"""The drone's record of when it set each mote's clock, and of which clocks were found wrong (docs/drone.md).

It is a part of the *survey state*, which the archive keeps between flights. A mote's *stamps* are the times
that it gives its readings. A clock's *lead* is how far it is ahead. *News* is a change that must be saved.

Invariants:
- A sortie is in `in_the_air_s`, on disk, before it tells any mote the time. Only a trusted clock gets there.
- `slow_clocks` always follows from `history`, so `note_history` changes the two together.
- Once a trusted clock has called `bring_back_to`, no setting and no correction is dated in the future.

In a merge of teams' archives, the observations are pooled. A mote's last setting is that of the team which
was likely later.
"""

from collections.abc import Iterable, Sequence
from typing import TypeVar

from msgspec import Struct, field

from frostline.drone.clock_check import AGREES_WITHIN_S, allowed_s
from frostline.drone.clock_errors import ClockErrors, Correction, Doubt
from frostline.drone.clock_history import ClockHistory, Jump
from frostline.drone.coverage import date_of
from frostline.drone.slow_clocks import SlowClocks
from frostline.drone.state.by_mote import bring_back, keep_highest
from frostline.drone.state.team_clocks import TeamClocks

AHEAD_S = 60  # a flight notes that it is in the air so far ahead, to spare a write at each visit

_Seen = TypeVar("_Seen")


class Clocks(Struct):
    """The survey state's facts about the drone's clock and the motes'. A testbed keeps only the motes'
    errors.
    """

    in_the_air_s: dict[int, int] = {}  # by the start of each sortie: until when it may have set clocks
    history: ClockHistory = field(default_factory=ClockHistory, name="clocks")  # of the drones' own clocks
    slow_clocks: SlowClocks = field(default_factory=SlowClocks)  # the dates that the history puts in doubt
    set_s: dict[int, int] = {}  # by mote: when its clock was last set
    set_by: dict[int, tuple[int, int]] = {}  # by mote: a time that two sorties showed, and which set it
    saved_s: dict[int, int] = {}  # by mote: an earlier visit, which may be the last that its flash took
    # By mote whose clock may still be wrong: the visit that did not set it, or whose setting is only in RAM.
    unset_s: dict[int, int] = field(default_factory=dict, name="set_in_ram_s")
    corrections: dict[int, list[Correction]] = {}  # by mote: measurements of its stamps
    doubts: dict[int, list[Doubt]] = {}  # by mote. Only releases up to 0.5.0 wrote these
    steps: dict[int, tuple[int, int]] = {}  # as releases up to 0.6.0 wrote them. They become `jumps`
    jumps: dict[int, list[Jump]] = {}  # by mote: when its clock had stepped, or was out by more than drift

    def __post_init__(self) -> None:
        if self.history == ClockHistory() and self.slow_clocks != SlowClocks():
            self.note_history(
                ClockHistory.of_earlier_release(self.slow_clocks, self.jumps, self.in_the_air_s)
            )
        for mote, (at_s, lead_s) in self.steps.items():  # the last setting of each clock by over ten minutes
            jumps = self.jumps.get(mote, [])
            if not any(min(one[:2]) <= at_s <= one[1] + AGREES_WITHIN_S for one in jumps):
                self.jumps[mote] = sorted([*jumps, (at_s, at_s, lead_s)], key=lambda one: one[1])
        self.steps = {}

    # The drone's clock

    def note_in_the_air(self, since_s: int, now_s: int) -> bool:
        """Record that the sortie begun at `since_s` is still in the air.

        Returns whether that is news, which must be durable before a mote is told the time.
        """
        if is_news := self.in_the_air_s.get(since_s, -1) < now_s:
            self.in_the_air_s[since_s] = now_s + AHEAD_S
        return is_news

    def note_history(self, history: ClockHistory) -> None:
        self.history, self.slow_clocks = history, history.doubts(self.in_the_air_s)

    # The motes' clocks

    def note_set(self, mote: int, at_s: int, sortie: int) -> None:
        self.set_s[mote] = at_s
        self.set_by.pop(mote, None)
        if self.history.setter_of(self.in_the_air_s, at_s, sortie, None) is not None:
            self.set_by[mote] = at_s, sortie

    def note_unsaved_visit(self, mote: int, last_saved_s: int) -> None:
        """Record that the mote could not write this visit's time to its flash, which still has
        `last_saved_s`.
        """
        self.saved_s.setdefault(mote, last_saved_s)

    def note_saved_visit(self, mote: int) -> None:
        self.saved_s.pop(mote, None)

    def note_whether_set(self, mote: int, at_s: int, is_set_for_good: bool) -> bool:
        """Record whether the mote will keep the time that this visit told it. Return whether that is news."""
        if is_set_for_good:
            return self.unset_s.pop(mote, None) is not None
        self.unset_s[mote] = at_s
        return True

    def note_jump(
        self, mote: int, its_clock_s: int, now_s: int, is_wrong: bool = False, set_s: int = 0
    ) -> bool:
        """Compare the mote's clock with the drone's, and record any jump. Return whether the clock has been
        wrong.

        Call this before `note_set`. `set_s` is when the clock was last set, in case this record has no such
        time. The caller may know that the clock `is_wrong`, by a step or by a later setting.
        """
        before_s, lead_s = min(self.set_s.get(mote, set_s), now_s), its_clock_s - now_s
        if has_jumped := is_wrong or abs(lead_s) > allowed_s(now_s - before_s):
            known = self.jumps.setdefault(mote, [])
            if (
                known
                and known[-1][0] == before_s
                and abs(known[-1][2] - lead_s) <= allowed_s(now_s - known[-1][1])
                and mote in self.unset_s
            ):
                del known[-1]  # the visit that found it did not set the clock
            known.append((before_s, now_s, lead_s))
            self.unset_s[mote] = now_s
        return has_jumped

    def note_last_errors(self, visits: Iterable[tuple[int, float, float]]) -> None:
        """Import the clock errors from an archive of release 0.2.0, which kept only each mote's last visit.

        Each of `visits` is a mote, a time, and how far its clock was ahead.
        """
        for mote, at_s, lead_s in visits:
            if abs(lead_s) > allowed_s(at_s):
                self.jumps.setdefault(mote, [(date_of(at_s), date_of(at_s), round(lead_s))])

    def has_missed_its_setting(self, mote: int, visited_s: int) -> bool:
        """Whether the mote's clock is still wrong, because the drone's last correction never took effect.

        `visited_s` is the last visit that the mote itself remembers.
        """
        return visited_s + AGREES_WITHIN_S < self.unset_s.get(mote, 0)

    def was_lately_wrong(self, mote: int, now_s: int, window_s: int) -> bool:
        """Whether the mote's clock was found wrong in the window before it was last set."""
        jumps = self.jumps.get(mote, [])
        return bool(jumps) and self.set_s.get(mote, now_s) <= jumps[-1][1] + window_s

    def note_correction(self, mote: int, correction: Correction, is_by_a_jump: bool = False) -> bool:
        """Record a measurement of how wrong the mote's stamps are, and return whether it is news.

        A visit may record its measurement twice, and the second then replaces the first. The visits at a jump
        and soon after it are kept even if they measured nothing. They have the number of the mote's next
        reading, which tells on which side of the jump a reading lies.
        """
        known = self.corrections.get(mote, [])
        if correction in known or (not is_by_a_jump and any(map(correction.repeats, known))):
            return False
        others = (one for one in known if (one.first_salt, one.made_s) != (correction[0], correction.made_s))
        self.corrections[mote] = [*others, correction]
        return True

    def errors(self) -> dict[int, ClockErrors]:
        """The observed errors of each mote whose clock has ever been wrong or in doubt."""
        motes = {*self.jumps, *self.corrections, *self.doubts, *self.unset_s}
        return {mote: self._errors_of(mote) for mote in sorted(motes)}

    def _errors_of(self, mote: int) -> ClockErrors:
        jumps = self.jumps.get(mote, [])
        set_s, found_s, lead_s = jumps[-1] if jumps else (0, 0, 0)
        is_old = all(one.next_salt is None for one in self.corrections.get(mote, []))
        # Releases up to 0.5.0 show a visit that did not set the clock only in this way.
        is_unset = mote in self.unset_s or (
            is_old and self.set_s.get(mote, 0) == set_s < found_s - AGREES_WITHIN_S
        )
        corrections, doubts = self.corrections.get(mote, []), self.doubts.get(mote, [])
        return ClockErrors(jumps, corrections, doubts, lead_s if is_unset else None)

    def bring_back_to(self, now_s: float) -> None:
        bring_back(self.set_s, now_s)
        for known in self.corrections.values():
            known[:] = [one for one in known if one.made_s <= date_of(now_s)]

    # Merging

    def merge(self, teams: Sequence["Clocks"]) -> None:
        for team in teams:
            keep_highest(self.set_s, team.set_s)
            keep_highest(self.in_the_air_s, team.in_the_air_s)
            keep_highest(self.unset_s, team.unset_s)
            _pool(self.corrections, team.corrections)
            _pool(self.doubts, team.doubts)
            for mote, jumps in team.jumps.items():
                self.jumps[mote] = sorted({*self.jumps.get(mote, []), *jumps})
        self.note_history(ClockHistory.pooled([team.history for team in teams], self.in_the_air_s))
        order = TeamClocks(teams)
        for mote in self.set_s:
            self._merge_setting(mote, [team for team in teams if mote in team.set_s], order)

    def _merge_setting(self, mote: int, teams: Sequence["Clocks"], order: TeamClocks) -> None:
        """Merge the teams' records of when they last set one mote's clock.

        The likely latest is kept. If two cannot be put in order, the mote may remember either.
        """
        last = max(teams, key=lambda team: order.likely_s(team, team.set_s[mote]))
        at_s = self.set_s[mote] = last.set_s[mote]
        unordered = (team for team in teams if order.differ(last, at_s, team, team.set_s[mote]))
        self.saved_s.pop(mote, None)
        if (saved_s := min(team.saved_s.get(mote, team.set_s[mote]) for team in (last, *unordered))) < at_s:
            self.saved_s[mote] = saved_s
        if mote in last.set_by:
            self.set_by[mote] = last.set_by[mote]


def _pool(known: dict[int, list[_Seen]], others: dict[int, list[_Seen]]) -> None:
    for mote, seen in others.items():
        known[mote] = list(dict.fromkeys([*known.get(mote, []), *seen]))
