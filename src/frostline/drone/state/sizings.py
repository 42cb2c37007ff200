"""The drone's record of changes to the survey's rate and window, and of which motes have them
(drone/resizing.py).

A *sizing* is one set of those settings. A *lengthening* records that all motes had a longer window from some
time on (formats/windows.py).

Invariants:
- A sizing that a flight has carried, or a mote has shown with its signature, is never forgotten. So a
  survey's file that is put back from a backup undoes no change.
- A longer window is promised only while every mote that a seal may count is known to have it on its flash,
  and only for the pages that the last of them still had to keep when it got it. If a mote then turns out to
  lack it, that promise ends for good, and a later landing may begin another.
- A mote that has lost a window shows that others may have. None is then known to have it until it is met.

In a merge, the sizings and the lengthenings are pooled. A mote's sizing is that of its likely last visit.
"""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from msgspec import Struct

from frostline.drone.coverage import date_of
from frostline.drone.resizing import resized
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import Sizing
from frostline.formats.windows import Lengthening, Windows

_Settings = tuple[int, int, int]  # those of a `Sizing`


class Sizings(Struct):
    """The sizings that flights have carried, and which one each mote has. It is empty until the survey
    changes.
    """

    made_sizings: set[_Settings] = set()
    mote_sizings: dict[int, _Settings] = {}  # by mote: what its last visit left on its flash
    lengthenings: set[Lengthening] = set()

    def note_made(self, sizing: Sizing) -> None:
        self.made_sizings.add(sizing[:3])

    def note_mote(self, mote: int, sizing: Sizing | None) -> bool:
        """Record the sizing on a mote's flash. Return whether the mote has lost one."""
        before = self.mote_sizings.pop(mote, None)
        if sizing:
            self.note_made(sizing)
            self.mote_sizings[mote] = sizing[:3]
        return before is not None and not self.has(mote, Sizing(*before))

    def forget_all_but(self, motes: Collection[int]) -> None:
        self.mote_sizings = {mote: one for mote, one in self.mote_sizings.items() if mote in motes}

    def has(self, mote: int, sizing: Sizing) -> bool:
        return mote in self.mote_sizings and Sizing(*self.mote_sizings[mote]).covers(sizing)

    def applied_to(self, survey: Survey) -> Survey:
        """The survey with every change that its file lacks, except any that does not fit with the others."""
        for settings in sorted(self.made_sizings, reverse=True):
            with suppress(UserError):
                survey = resized(survey, Sizing(*settings), is_made=True)
        return survey

    def shortest_window_s(self, motes: Collection[int]) -> int:
        """The shortest window, in seconds, that any of `motes` has been given. It is 0 if one has had no
        sizing.
        """
        return HOUR_S * min((self.mote_sizings.get(mote, (0,))[0] for mote in motes), default=0)

    def note_windows(self, promised: Windows, motes: Collection[int], now_s: float) -> None:
        """Record a lengthening from `now_s`, if all of `motes` have a longer window than is `promised`."""
        if (window_s := self.shortest_window_s(motes)) > promised.after(now_s):
            self.lengthenings.add(Lengthening(window_s, date_of(now_s), int(promised.at(now_s))))

    def lapsed(self, motes: Collection[int], flown_s: int) -> set[Lengthening]:
        """A copy of the lengthenings, in which each that some of `motes` turns out to lack is ended at
        `flown_s`.
        """
        shortest_s = self.shortest_window_s(motes)
        return {
            one._replace(until_s=flown_s) if one.until_s is None and one.window_s > shortest_s else one
            for one in self.lengthenings
        }

    def note_lengthenings(self, lengthenings: set[Lengthening]) -> None:
        self.lengthenings = lengthenings

    def bring_back_to(self, now_s: float) -> None:
        """Forget the lengthenings dated after `now_s`, which a fast clock recorded. The next landing records
        them again.
        """
        self.lengthenings = {
            one for one in self.lengthenings if max(one.at_s, one.until_s or 0) <= date_of(now_s)
        }

    def merge(self, teams: Sequence["Sizings"], last_to_meet: Mapping[int, "Sizings"]) -> None:
        self.made_sizings = set[_Settings]().union(*(team.made_sizings for team in teams))
        pooled = set[Lengthening]().union(*(team.lengthenings for team in teams))
        self.lengthenings = pooled - {one._replace(until_s=None) for one in pooled if one.until_s is not None}
        self.mote_sizings = {
            mote: last.mote_sizings[mote] for mote, last in last_to_meet.items() if mote in last.mote_sizings
        }
