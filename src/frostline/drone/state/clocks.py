"""When the drone set each mote's clock, and which clocks were found wrong (docs/drone.md).

Invariants:
- A sortie is in `in_the_air_s`, on disk, before it tells any mote the time. Only a trusted clock gets there.
- `slow_clocks` always follows from `history`, so `note_history` changes the two together.
- Once a trusted clock has called `bring_back_to`, no setting and no correction is dated in the future.

In a merge, the observations are pooled. A mote's last setting is that of the team which was likely later.
"""

from collections.abc import Sequence

from msgspec import Struct, field

from frostline.drone.clock_check import allowed_s
from frostline.drone.clock_history import ClockHistory, Jump
from frostline.drone.corrections import Correction, Doubt
from frostline.drone.coverage import date_of
from frostline.drone.slow_clocks import SlowClocks
from frostline.drone.state.by_mote import bring_back, keep_highest
from frostline.drone.state.team_clocks import TeamClocks
from frostline.mote.time.clock import LAST_S

AHEAD_S = 60  # a flight notes that it is in the air so far ahead, to spare a write at each visit
_STEP_S_MIN = 10 * 60  # a smaller setting hardly changes how long a reading seems to have waited


class Clocks(Struct):
    """The drone's clock and the motes'. A testbed's flights keep only `corrections`."""

    in_the_air_s: dict[int, int] = {}  # by the start of each sortie: until when it may have set clocks
    history: ClockHistory = field(default_factory=ClockHistory, name="clocks")  # of the drones' own clocks
    slow_clocks: SlowClocks = field(default_factory=SlowClocks)  # the dates that the history puts in doubt
    set_s: dict[int, int] = {}  # by mote: when its clock was last set
    set_by: dict[int, tuple[int, int]] = {}  # by mote: a time that two sorties showed, and which set it
    saved_s: dict[int, int] = {}  # by mote: an earlier visit, which may be the last that its flash took
    set_in_ram_s: dict[int, int] = {}  # by mote whose flash did not take its setting: its time at that visit
    set_in_ram_flight: dict[int, int] = {}  # by such a mote: the first flight that found it so
    corrections: dict[int, list[Correction]] = {}  # by mote: of its readings' times
    doubts: dict[int, list[Doubt]] = {}  # by mote: of its readings' times
    steps: dict[int, tuple[int, int]] = {}  # by mote: when its clock was last set by much, and its lead then
    jumps: dict[int, list[Jump]] = {}  # by mote: when its clock was further out than drift explains

    def __post_init__(self) -> None:
        if self.history == ClockHistory() and self.slow_clocks != SlowClocks():
            self.note_history(
                ClockHistory.of_earlier_release(self.slow_clocks, self.jumps, self.in_the_air_s)
            )

    # The drone's clock

    def note_in_the_air(self, since_s: int, now_s: int) -> bool:
        """Return whether it is news, which must be durable before a mote is told the time."""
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
        """The mote's flash has not taken the time of this visit."""
        self.saved_s.setdefault(mote, last_saved_s)

    def note_saved_visit(self, mote: int) -> None:
        self.saved_s.pop(mote, None)

    def note_set_in_ram(self, mote: int, its_clock_s: int, flight: int) -> None:
        self.set_in_ram_s.setdefault(mote, its_clock_s)
        self.set_in_ram_flight.setdefault(mote, flight)

    def note_set_on_flash(self, mote: int) -> None:
        self.set_in_ram_s.pop(mote, None)
        self.set_in_ram_flight.pop(mote, None)

    def note_setting(self, mote: int, its_clock_s: int, now_s: int) -> None:
        if abs(its_clock_s - now_s) > _STEP_S_MIN:
            self.steps[mote] = now_s, its_clock_s - now_s

    def note_jump(self, mote: int, its_clock_s: int, now_s: int) -> bool:
        """Call this before `note_set` has the visit. Return whether the mote's clock has jumped."""
        before_s, lead_s = min(self.set_s.get(mote, 0), now_s), its_clock_s - now_s
        if has_jumped := abs(lead_s) > allowed_s(now_s - before_s):
            known = self.jumps.setdefault(mote, [])
            if (
                known
                and known[-1][0] == before_s
                and abs(known[-1][2] - lead_s) <= allowed_s(now_s - known[-1][1])
            ):
                del known[-1]  # the visit that found it did not set the clock
            known.append((before_s, now_s, lead_s))
        return has_jumped

    def jumps_of(self, mote: int) -> list[Jump]:
        """The jumps of the mote's clock. The last has no end, if no visit has put it right."""
        known = self.jumps.get(mote, [])
        if known and self.set_s.get(mote, 0) == known[-1][0] < known[-1][1] - allowed_s(0):
            return [*known[:-1], (known[-1][0], LAST_S, known[-1][2])]
        return known

    def note_correction(self, mote: int, correction: Correction) -> bool:
        """Return whether it is news. The first of a run stands, since the clock has drifted least by then.

        If a later one contradicts it, some clock was wrong, and the run is left in doubt.
        """
        known = {old.first_salt: old for old in self.sound_corrections(mote)}
        first = known.setdefault(correction.first_salt, correction)
        if first.contradicts(correction):
            known[first.first_salt] = first._replace(readings=0)
        elif 0 < first.readings < correction.readings:  # the run went on, as that visit did not set the clock
            known[first.first_salt] = correction
        is_news = self.corrections.get(mote) != [*known.values()]
        self.corrections[mote] = [*known.values()]
        return is_news

    def sound_corrections(self, mote: int) -> list[Correction]:
        """The mote's corrections, without those that a wrong clock may have made."""
        made = self.corrections.get(mote, [])
        return [one for one in made if not self.slow_clocks.may_be_wrong(one.made_s)]

    def note_doubt(self, mote: int, doubt: Doubt) -> None:
        """A visit may note one doubt twice, and knows more the second time."""
        self.doubts[mote] = [*(old for old in self.doubts.get(mote, []) if old[:2] != doubt[:2]), doubt]

    def all_doubts(self, mote: int) -> list[Doubt]:
        """A setting that is in RAM alone may be lost at any time, and only the next visit can tell."""
        if mote not in self.set_in_ram_s:
            return self.doubts.get(mote, [])
        still_open = Doubt(self.set_in_ram_s[mote], LAST_S, from_flight=self.set_in_ram_flight.get(mote, 0))
        return [*self.doubts.get(mote, []), still_open]

    def bring_back_to(self, now_s: float) -> None:
        bring_back(self.set_s, now_s)
        self.steps = {mote: step for mote, step in self.steps.items() if step[0] <= date_of(now_s)}
        for known in self.corrections.values():
            known[:] = [one for one in known if one.made_s <= date_of(now_s)]

    # Merging

    def renumber(self, numbers: Sequence[int]) -> None:
        """`numbers` has each flight's number in a merged archive.

        A doubt from one flight on takes in all that other teams flew since the flight before.
        """

        def since(flight: int) -> int:
            return numbers[:flight][-1] + 1 if flight > 0 else 0

        self.set_in_ram_flight = {mote: since(flight) for mote, flight in self.set_in_ram_flight.items()}
        for doubts in self.doubts.values():
            doubts[:] = [one._replace(from_flight=since(one.from_flight)) for one in doubts]

    def merge(self, teams: Sequence["Clocks"]) -> None:
        for team in teams:
            keep_highest(self.set_s, team.set_s)
            keep_highest(self.in_the_air_s, team.in_the_air_s)
            self.set_in_ram_s = team.set_in_ram_s | self.set_in_ram_s
            self.set_in_ram_flight = team.set_in_ram_flight | self.set_in_ram_flight
            for mote, corrections in team.corrections.items():
                self._merge_corrections(mote, corrections)
            for mote, doubts in team.doubts.items():
                self.doubts[mote] = list(dict.fromkeys([*self.doubts.get(mote, []), *doubts]))
            for mote, jumps in team.jumps.items():
                self.jumps[mote] = sorted({*self.jumps.get(mote, []), *jumps})
        self.note_history(ClockHistory.pooled([team.history for team in teams], self.in_the_air_s))
        order = TeamClocks(teams)
        for mote in self.set_s:
            self._merge_setting(mote, [team for team in teams if mote in team.set_s], order)

    def _merge_corrections(self, mote: int, corrections: Sequence[Correction]) -> None:
        for correction in corrections:
            self.note_correction(mote, correction)
        spoilt = {one.first_salt for one in corrections if not one.readings}
        known = self.corrections.setdefault(mote, [])
        known[:] = [one._replace(readings=0) if one.first_salt in spoilt else one for one in known]

    def _merge_setting(self, mote: int, teams: Sequence["Clocks"], order: TeamClocks) -> None:
        """Where nothing orders two teams' last visits to a mote, it may remember either."""
        last = max(teams, key=lambda team: order.likely_s(team, team.set_s[mote]))
        at_s = self.set_s[mote] = last.set_s[mote]
        unordered = (team for team in teams if order.differ(last, at_s, team, team.set_s[mote]))
        self.saved_s.pop(mote, None)
        if (saved_s := min(team.saved_s.get(mote, team.set_s[mote]) for team in (last, *unordered))) < at_s:
            self.saved_s[mote] = saved_s
        if mote in last.set_by:
            self.set_by[mote] = last.set_by[mote]
