"""The drone's record of rosters, and its judgement of who is `current` (docs/drone.md).

A roster that has been replaced is *open* while enough of its members may still hold it to seal under it.
Such a seal takes no account of motes that are not on it. So the record keeps each open roster, and for every
mote the time at which the last roster without it was known to be closed.

It is plain data. Whoever keeps it must make a new roster or key durable before any mote hears of it. The rest
may be saved late, since to forget that a roster closed only makes the drone more careful.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace
from math import inf
from typing import NamedTuple

from frostline.drone.coverage import date_of
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.stripes import stripe_sizes
from frostline.formats.survey import Survey
from frostline.formats.visit import FreshnessReport
from frostline.mote.time.clock import LAST_S

_DATED_EPOCH_MAX = 1 << 31  # an epoch has four bytes, and a wrong date must leave room for later ones


class RollCall(NamedTuple):
    """How one went. It stands if more than half of the roster answered, and a quorum in all."""

    stands: bool
    members: int  # of the roster before it, less the retired
    members_heard: int
    heard: int  # in all, less the retired


@dataclass(slots=True)
class OpenRoster:
    """One that has been replaced, but under which a round may still be planned and sealed."""

    roster: Roster
    moved: set[int]  # its members that hold a later version, or are retired
    wanted: list[int]  # by stripe: how many more must move before the rest are no majority


@dataclass(slots=True)
class Rosters:
    """All that the drone must remember of its roll calls."""

    standing: Roster
    retired: set[int] = field(default_factory=set)
    open: list[OpenRoster] = field(default_factory=list)
    off_until_s: dict[int, int] = field(default_factory=dict)  # by mote that a closed roster left out
    added: set[int] = field(default_factory=set)  # later motes that have answered a roll call which stood
    key_epoch: int = 0  # of the mesh key in use
    next_key_epoch: int = 0  # if higher, of the key that the next roll call to stand will put to use
    key_epochs: list[int] = field(default_factory=lambda: [0])  # all that were ever made, in order
    # Of real devices only, by mote:
    outdated_by: set[int] = field(default_factory=set)  # it showed a roster or a key that this record lacks
    set_s: dict[int, int] = field(default_factory=dict)  # when its clock was last set
    lives: dict[int, int] = field(default_factory=dict)  # the `life` of the flash that it was last met with
    replaced_s: dict[int, int] = field(default_factory=dict)  # when that was found in place of another

    @classmethod
    def at_deployment(cls, deployed: int) -> "Rosters":
        return cls(Roster.everyone(deployed))

    @property
    def news(self) -> tuple[int, int]:
        """It changes when a roll call leaves the drone with something to tell the motes."""
        return self.standing.version, self.key_epoch

    def in_service(self, survey: Survey) -> set[int]:
        """The motes that are thought to be in the basin. A spare is not, until a roll call has heard it."""
        return self.added.union(range(survey.deployed)) - self.retired

    def change_key(self, now_s: float = 0) -> None:
        """Make a mesh key that no mote which is retired by now will ever be given (docs/upkeep.md).

        A record that may be a backup takes the time for its epoch, since a count would repeat.
        """
        self.next_key_epoch = max(self.next_key_epoch + 1, min(int(now_s), _DATED_EPOCH_MAX))
        self.key_epochs.append(self.next_key_epoch)

    def is_shut_out(self, mote: int) -> bool:
        """Whether the drone must not call on it. A change of key says that a retired mote may be captured."""
        return self.next_key_epoch > 0 and mote in self.retired

    def retire(self, survey: Survey, motes: Iterable[int], now_s: float | None) -> None:
        """Take the operator's word that these will never speak again."""
        named = set(motes)
        if unknown := [mote for mote in named if not 0 <= mote < survey.motes]:
            raise UserError(f"there is no mote {min(unknown)} to retire; ids run to {survey.motes - 1}")
        self.retired |= named
        for mote in sorted(named):
            self.note_version(survey, mote, self.standing.version, now_s)

    def call_roll(self, survey: Survey, answered: Collection[int], now_s: float) -> RollCall:
        """Those who answered become the roster, under the newest key. If too few did, nothing changes."""
        old = self.standing
        heard = set(answered) - self.retired
        members = old.size - sum(mote in old for mote in self.retired)
        members_heard = sum(mote in old for mote in heard)
        stands = (2 * members_heard > members or not members) and survey.is_quorum(heard)
        if stands:
            self.added.update(mote for mote in heard if mote >= survey.deployed)
            self.key_epoch = self.next_key_epoch
        called = Roster.of(old.version + 1, heard, survey.deployed)
        called = replace(called, in_service=len(self.in_service(survey)))
        if stands and (called.members, called.in_service) != (old.members, old.in_service):
            sizes = stripe_sizes(survey.mesh_key, survey.stripes, old.members)
            self.open.append(OpenRoster(old, set(), [size - size // 2 for size in sizes]))
            self.standing = called
            self.retire(survey, self.retired, now_s)
        return RollCall(stands, members, members_heard, len(heard))

    def note_version(self, survey: Survey, mote: int, version: int, now_s: float | None) -> None:
        """The mote has said that this version is on its flash. No roster closes until the time is known."""
        for one in list(self.open):
            if one.roster.version < version and mote in one.roster and mote not in one.moved:
                one.moved.add(mote)
                one.wanted[survey.stripe_of(mote)] -= 1
            if now_s is not None and max(one.wanted) <= 0:
                self._close(one, survey.deployed, now_s)

    def note_life(self, mote: int, life: int, now_s: float | None, is_another: bool = False) -> float:
        """Return the time before which this flash vouches for nothing, whatever it says itself.

        One that replaced another lacks what that voted for, even if it began as a first image.
        """
        if life and mote not in self.lives:
            self.lives[mote] = life
        if is_another or self.lives.get(mote, 0) != life:
            if now_s is None:
                return inf
            self.lives[mote], self.replaced_s[mote] = life, date_of(now_s)
        return self.replaced_s.get(mote, 0)

    def bring_back_to(self, now_s: float) -> None:
        """All that is recorded has happened by now, whatever an earlier flight's clock said."""
        for times_s in self.off_until_s, self.set_s, self.replaced_s:
            times_s.update({mote: date_of(now_s) for mote, at_s in times_s.items() if at_s > now_s})

    def may_admit(self, mote: int) -> bool:
        """Whether the mote is on every roster that can still seal."""
        is_member = mote in self.standing and mote not in self.retired
        return is_member and all(mote in one.roster for one in self.open)

    def horizon_s(self, mote: int, told: FreshnessReport) -> float:
        """The mote counts towards the quorum for every round that was planned after this."""
        if told.roster_version != self.standing.version or mote not in self.standing or mote in self.retired:
            return inf
        off_until_s = self.off_until_s.get(mote, 0) if self.may_admit(mote) else inf
        horizon_s = max(told.lost_s, min(off_until_s, told.missed_s))
        return horizon_s if horizon_s < LAST_S else inf

    def _close(self, closed: OpenRoster, deployed: int, now_s: float) -> None:
        self.open.remove(closed)
        for mote in (*range(deployed), *sorted(self.added)):
            if mote not in closed.roster:
                self.off_until_s[mote] = max(self.off_until_s.get(mote, 0), date_of(now_s))
