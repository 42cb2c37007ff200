"""The drone's record of who belongs to the survey: the rosters, and the retired motes (docs/seal.md).

It is a part of the *survey state*, which the archive keeps between flights. The *standing* roster is the
newest. A replaced roster is *open* while enough of its members may still hold it to seal under it, and
*closed* after that. Such a seal takes no account of motes that are not on that roster. A *retired* mote is
one that the operator has declared gone for good. A mote *vouches* for the times for which it may count
towards a quorum.

Invariants:
- Every roster that can still seal is the standing one or is in `open`.
- A mote that a closed roster left out counts only for the time after that roster closed (`off_until_s`).
- A retired mote is presumed to hold no roster until the drone hears it. A roster that closed on that
  presumption stays in `presumed_closed`, so that it can open again.

In a merge of teams' archives, the rosters are those of the team that made them all. Any team's retirements
and doubts stay.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from math import inf

from msgspec import Struct

from frostline.drone.coverage import date_of
from frostline.drone.state.by_mote import bring_back, keep_highest
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.stripes import stripe_sizes
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.visit import KeyReport
from frostline.mote.roster import digest_of, parts_of
from frostline.mote.time.clock import LAST_S

_LATELY_S = HOUR_S  # about a flight


@dataclass(slots=True)
class OpenRoster:
    """A roster that has been replaced, but under which a round may still be planned and sealed."""

    roster: Roster
    moved: set[int]  # its members that hold a later version, or are retired
    wanted: list[int]  # by stripe: how many more must move before the rest are no majority
    closed_s: int | None = None  # when it was last taken to be closed
    is_unknown: bool = False  # it stands for all the rosters of a lost record. Any mote may be on or off them
    certain: set[int] = field(default_factory=set)  # the moved motes that were not merely presumed silent
    is_from_upgrade: bool = False  # it stands for rosters that an earlier release closed, at no known time
    may_be_off: set[int] = field(default_factory=set)  # its members that such an earlier roster left out

    def may_lack(self, mote: int) -> bool:
        return self.is_unknown or mote not in self.roster or mote in self.may_be_off

    @property
    def was_overlooked(self) -> bool:
        """Whether the drone has at some time overlooked this roster, because it was unknown or was thought
        closed.

        Motes that it leaves out may then have been counted wrongly.
        """
        return self.is_unknown or self.closed_s is not None


class Members(Struct):
    """The rosters and the retirements."""

    standing: Roster
    open: list[OpenRoster] = []
    presumed_closed: list[OpenRoster] = []  # closed only for as long as the retired motes stay silent
    digests: dict[int, bytes] = {}  # by version, of the rosters that were replaced
    added: set[int] = set()  # motes that were added later, and have answered a roll call that stood
    called_s: int = 0  # the take-off of the last flight that called the roll, whether or not that stood
    called_ids: int = 0  # how many ids the survey had then
    off_until_s: dict[int, int] = {}  # by mote: when the last roster that left it out was closed
    doubted_s: dict[int, int] = {}  # by mote: it vouches for nothing before this time
    retired: set[int] = set()
    newly_retired: set[int] = set()  # retired by name since a flight last landed
    speaking: set[int] = set()  # retired motes that were heard since the operator last named them
    broken_off: set[int] = set()  # motes that have answered since their last whole visit
    retirements: dict[int, int] = {}  # by mote: how often the operator has retired it
    reinstated: dict[int, int] = {}  # by mote: how many of its retirements were taken back
    retirement_marks: set[tuple[int, int]] = set()  # a mote and a random number, for each retirement
    named: set[int] | None = None  # the only motes that get keys, once the operator has listed them
    unnamed: set[int] = set()  # motes that are retired only because their ids are newer than that list

    # Questions

    def in_service(self, survey: Survey) -> set[int]:
        """The motes that are thought to be on the site. A spare mote counts only once a roll call has heard
        it.
        """
        return self.added.union(range(survey.deployed)) - self.retired

    def every_digest(self) -> dict[int, bytes]:
        """The digest of each roster that this survey state has made, by version."""
        return self.digests | {self.standing.version: digest_of(parts_of(self.standing))}

    def has_made_roster(self, told: KeyReport) -> bool:
        """Whether this survey state made the mote's roster.

        Earlier releases kept no digests, only versions.
        """
        version = told.roster_version
        is_standing = version == self.standing.version
        made = digest_of(parts_of(self.standing)) if is_standing else self.digests.get(version)
        return version <= self.standing.version and (not made or told.roster_digest in (b"", made))

    def has_told_of_ids(self, told: KeyReport) -> bool:
        """Whether the mote learnt how many ids the survey has from a roster that this survey state made.

        That count is then no sign of another archive.
        """
        is_own = told.roster_digest in self.every_digest().values()
        return is_own and told.roster_ids <= max(self.added, default=-1) + 1

    def is_on_every_roster(self, mote: int) -> bool:
        """Whether the mote is on every roster that can still seal."""
        is_member = mote in self.standing and mote not in self.retired
        return is_member and not any(one.may_lack(mote) for one in self.open)

    def doubted_until_s(self, mote: int) -> float:
        """The time before which the mote does not count towards a quorum, whatever it holds. It may be
        infinity.
        """
        is_in_doubt = any(one.was_overlooked and one.may_lack(mote) for one in self.open)
        return inf if is_in_doubt else self.doubted_s.get(mote, 0)

    def horizon_s(self, mote: int, its_version: int) -> float:
        """The time since which the mote has been on every roster that could seal, and is not in doubt.

        It counts towards a quorum only after that. The result is infinity if it does not count even now.
        """
        if its_version != self.standing.version or not self.is_on_every_roster(mote):
            return inf
        horizon_s = max(self.off_until_s.get(mote, 0), self.doubted_until_s(mote))
        return horizon_s if horizon_s < LAST_S else inf

    def wanted_to_close_again(self, survey: Survey) -> int:
        """How many more motes must get a newer roster before the old rosters that were reopened are closed
        again.
        """
        again = [one for one in self.open if one.closed_s is not None and not one.is_unknown]
        lacking = [one for one in again if any(map(one.may_lack, self.in_service(survey)))]
        return max((sum(max(count, 0) for count in one.wanted) for one in lacking), default=0)

    def presumed_silent(self, survey: Survey) -> set[int]:
        """The retired motes that must stay silent for an old roster to stay closed, or to close.

        Motes that were retired in this flight are left out.
        """
        at_risk = [one for one in self.presumed_closed if self._may_reopen(survey, one)]
        presumed = {mote for one in (*at_risk, *self.open) for mote in one.moved - one.certain}
        presumed |= {mote for mote in self.retired if mote in self.standing}
        return presumed & self.retired - self.newly_retired

    # The operator's orders

    def retire(self, survey: Survey, motes: set[int], now_s: float | None) -> None:
        self.retired |= motes
        self.newly_retired |= motes
        for mote in sorted(motes):
            self.retirements[mote] = self.retirements.get(mote, 0) + 1
            self.reinstated.pop(mote, None)
        self.speaking -= motes
        self.unnamed -= motes
        self.presume_silent(survey, motes, now_s)

    def mark_retirement(self, mote: int, mark: int) -> None:
        """Record a random number that identifies this retirement, so that a merge can tell it from another
        team's.
        """
        self.retirement_marks.add((mote, mark))

    def reinstate(self, motes: set[int]) -> None:
        for mote in motes & self.retired:
            self.reinstated[mote] = self.retirements.get(mote, 0)
        self.retired -= motes
        self.speaking -= motes
        if self.named is not None:
            self.named |= motes

    def name(self, survey: Survey, listed: Collection[int]) -> set[int]:
        """Record the operator's list of all the motes that they still have, and return those that are not
        retired.

        Raises `UserError` if those are fewer than a quorum.
        """
        named = set(listed) - self.retired
        if not survey.is_quorum(named):
            raise UserError(f"it takes a quorum of {survey.quorum:,} motes to go on; name all that you have")
        # An id that no roll call has heard may be retired only because an earlier recovery did not know it.
        unheard = set(listed) - self.added.union(range(survey.deployed))
        self.speaking |= unheard & self.retired
        self.named = named
        return named

    def retire_the_unnamed(self, survey: Survey) -> set[int]:
        """Retire the motes that the operator's list lacks, since they may have been stolen, and
        return them.
        """
        unnamed = set() if self.named is None else set(range(survey.motes)) - self.named - self.retired
        self.unnamed |= unnamed
        self.retired |= unnamed
        return unnamed

    def confirm_retirements(self) -> None:
        """Make final the retirement of the motes that the operator's latest list left out."""
        self.unnamed = set()

    # New rosters

    def roster_of(self, survey: Survey, version: int, motes: Iterable[int]) -> Roster:
        return replace(Roster.of(version, motes, survey.deployed), in_service=len(self.in_service(survey)))

    def admit(self, survey: Survey, motes: Iterable[int]) -> None:
        self.added.update(mote for mote in motes if mote >= survey.deployed)

    def note_called(self, survey: Survey, take_off_s: float) -> None:
        self.called_s, self.called_ids = date_of(take_off_s), survey.motes

    def move_to(self, survey: Survey, roster: Roster, now_s: float | None) -> None:
        """Make `roster` the standing roster. The roster that it replaces becomes open."""
        self.open.append(_replaced(survey, self.standing))
        self._replace_standing(survey, roster, now_s)

    def start_afresh(self, survey: Survey, version: int, motes: set[int]) -> None:
        """Make a new roster of these `motes` after the archive was lost or found out of date.

        Any unknown roster with a lower version may exist, so all of those count as open.
        """
        everyone = replace(Roster.everyone(survey.motes), version=version - 1)
        self.open, self.presumed_closed = [replace(_any_roster_of(survey, everyone), is_unknown=True)], []
        self.admit(survey, motes)
        self._replace_standing(survey, self.roster_of(survey, version, motes), None)

    def _replace_standing(self, survey: Survey, roster: Roster, now_s: float | None) -> None:
        self.digests, self.standing = self.every_digest(), roster
        self.presume_silent(survey, self.retired, now_s)

    def upgrade(self, survey: Survey, versions: Mapping[int, int]) -> bool:
        """Reopen the rosters that an earlier release closed because of `--retire`, and then forgot.

        `versions` has the roster version that each mote last showed. Returns whether there were such rosters.
        """
        if 0 in self.digests or not self.standing.version:
            return False
        self.digests[0] = digest_of(parts_of(Roster.everyone(survey.deployed)))
        if not self.retired or len(self.open) == self.standing.version:  # or it closed none
            return False
        if self.standing.version == 1:
            one = _replaced(survey, Roster.everyone(survey.deployed))
        else:
            motes = self.in_service(survey) | self.retired
            one = _any_roster_of(survey, Roster.of(self.standing.version - 1, motes, survey.deployed))
            gone = {mote for mote in self.retired if mote not in self.standing}
            one.is_unknown = bool(self.off_until_s.keys() - gone)  # or else it lacks only later motes
            one.may_be_off = gone & self.off_until_s.keys()
        one.is_from_upgrade = True
        seen = {mote for mote in versions if versions[mote] == self.standing.version}
        one.moved = {mote for mote in seen | self.retired if mote in one.roster}
        one.closed_s, one.certain = 0, one.moved - self.retired
        moved = Counter(map(survey.stripe_of, one.moved))
        one.wanted = [wanted - moved[stripe] for stripe, wanted in enumerate(one.wanted)]
        self.presumed_closed.append(one)
        return True

    # What visits show

    def note_version(self, survey: Survey, mote: int, version: int, now_s: float | None) -> None:
        """Record that the mote has the roster of this version, and close any older roster that can no longer
        seal.

        If `now_s` is None, because the drone's clock is not yet trusted, no roster closes.
        """
        # Those met just after a presumed closing may make it certain. It then dates from the last of them.
        for one in *self.open, *self.presumed_closed:
            is_open = one in self.open
            if not (is_open or one.is_from_upgrade or (now_s or inf) <= (one.closed_s or 0) + _LATELY_S):
                continue
            may_move = mote in one.roster and mote not in one.moved and mote not in self.speaking
            if has_moved := may_move and one.roster.version < version:
                one.moved.add(mote)
                one.certain |= {mote} - self.retired
                one.wanted[survey.stripe_of(mote)] -= 1
            closes_anew = has_moved and not one.is_from_upgrade
            if now_s is not None and max(one.wanted) <= 0 and (is_open or closes_anew):
                self._close(survey, one, now_s)

    def presume_silent(self, survey: Survey, motes: Iterable[int], now_s: float | None) -> None:
        for mote in sorted(motes):
            self.note_version(survey, mote, self.standing.version, now_s)

    def doubt_silence(self, survey: Survey, mote: int) -> list[int]:
        """Stop presuming that this retired mote is silent, and reopen the rosters that were closed on that
        presumption.

        Returns the times at which they had closed. A roster that left no mote out is not listed, since it
        cannot have made a flight count wrongly.
        """
        self.speaking.add(mote)
        closings_s = []
        for one in *self.open, *self.presumed_closed:
            if mote not in one.moved or mote in one.certain:
                continue
            one.moved.remove(mote)
            one.wanted[survey.stripe_of(mote)] += 1
            if one in self.presumed_closed and max(one.wanted) > 0:
                self.presumed_closed.remove(one)
                self.open.append(one)
                if one.closed_s is not None and self._outsiders(one, survey.deployed):
                    closings_s.append(one.closed_s)
        return closings_s

    def doubt(self, motes: Iterable[int], now_s: float | None) -> None:
        """Record that these motes do not count towards a quorum for any time before `now_s`.

        If that is None, `bring_back_to` fills the time in once the drone's clock is trusted.
        """
        self.doubted_s |= dict.fromkeys(motes, LAST_S if now_s is None else date_of(now_s))

    def drop_doubts(self, motes: Iterable[int]) -> None:
        for mote in motes:
            del self.doubted_s[mote]

    def note_left_off(self, mote: int, until_s: float) -> None:
        """Record that the mote was off some open roster until `until_s`.

        This is used when a simulated flight is replayed, whose recorded answers include that time.
        """
        self.off_until_s[mote] = int(min(until_s, LAST_S))

    def note_answers(self, motes: Iterable[int]) -> None:
        self.broken_off.update(motes)

    def note_whole_visit(self, mote: int) -> None:
        self.broken_off.discard(mote)

    def note_landing(self) -> None:
        self.newly_retired = set()

    def bring_back_to(self, now_s: float) -> None:
        bring_back(self.off_until_s, now_s)
        bring_back(self.doubted_s, now_s)
        if self.called_s > date_of(now_s):
            self.called_s = 0
        for one in self.presumed_closed:
            if one.closed_s is not None and one.closed_s > now_s:  # so it is not known when
                one.closed_s = 0

    # Merging

    def merge(self, teams: Sequence["Members"]) -> None:
        for team in teams:
            keep_highest(self.doubted_s, team.doubted_s)
            keep_highest(self.off_until_s, team.off_until_s)
            keep_highest(self.retirements, team.retirements)
            keep_highest(self.reinstated, team.reinstated)
            self.called_s = max(self.called_s, team.called_s)
            self.called_ids = max(self.called_ids, team.called_ids)
            self.retired |= team.retired
            self.added |= team.added
            self.speaking |= team.speaking
            self.broken_off |= team.broken_off
            self.newly_retired |= team.newly_retired
            self.retirement_marks |= team.retirement_marks

    def note_disputed(self, motes: set[int]) -> None:
        """Finish merging the teams' retirements, given the `motes` that only some of the teams had retired.

        Those count as newly retired. Any mote that ends up retired also loses its record of having been
        reinstated.
        """
        self.reinstated = {mote: count for mote, count in self.reinstated.items() if mote not in self.retired}
        self.newly_retired |= motes

    def _may_reopen(self, survey: Survey, closed: OpenRoster) -> bool:
        presumed = Counter(map(survey.stripe_of, closed.moved & self.retired))
        return any(closed.wanted[stripe] + count > 0 for stripe, count in presumed.items())

    def _outsiders(self, one: OpenRoster, deployed: int) -> list[int]:
        motes = {*range(deployed), *self.added, *(self.retired if one.is_unknown else ())}
        return sorted(filter(one.may_lack, motes))

    def _close(self, survey: Survey, closed: OpenRoster, now_s: float) -> None:
        is_open = closed in self.open
        if is_open or date_of(now_s) != closed.closed_s:
            outsiders = dict.fromkeys(self._outsiders(closed, survey.deployed), max(date_of(now_s), 0))
            keep_highest(self.off_until_s, outsiders)
            if is_open and closed.was_overlooked:
                keep_highest(self.doubted_s, outsiders)
        (self.open if is_open else self.presumed_closed).remove(closed)
        closed.is_from_upgrade = False
        if self._may_reopen(survey, closed):
            closed.closed_s = date_of(now_s) if is_open else closed.closed_s
            self.presumed_closed.append(closed)


def _replaced(survey: Survey, roster: Roster) -> OpenRoster:
    sizes = stripe_sizes(survey.mesh_key, survey.stripes, roster.members)
    return OpenRoster(roster, set(), [size - size // 2 for size in sizes])


def _any_roster_of(survey: Survey, motes: Roster) -> OpenRoster:
    """An open roster that stands for every possible roster of these motes, when the real one is unknown.

    It closes once all but half a quorum have a newer roster. Those left are then a majority of no roster,
    since every roster has at least a quorum.
    """
    sizes = stripe_sizes(survey.mesh_key, survey.stripes, motes.members)
    return OpenRoster(motes, set(), [size - survey.stripe_quorum // 2 for size in sizes])
