"""The *survey state*, which is all that the drone remembers of rosters, keys, clocks and devices.

This module joins its parts, and has the changes that touch several of them at once. The state is also called
the *record*, and *news* is a change to it that must be saved.

- A flight's *cover* is the span of time for which it fetched all that sealed.
- A *missed flight* is one that motes know of and this archive lacks.
- The archive is *old* if motes have a roster or key that it never made. A *recovery* then makes new ones,
  with versions above all that motes show (staleness.py).
- A mote's *next key* is a new mesh key that it has been given, and does not use yet.
- `told` is what a mote reported at its visit.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple

from frostline.drone.coverage import SURELY_LATER_S, date_of
from frostline.drone.state.clocks import Clocks
from frostline.drone.state.deadline import Deadline
from frostline.drone.state.devices import Devices
from frostline.drone.state.facts import Facts
from frostline.drone.state.keys import LEAP, RANDOM_BITS, Keys
from frostline.drone.state.members import Members
from frostline.drone.state.sizings import Sizings
from frostline.drone.state.staleness import EPOCH_MAX, Staleness, visit_that_gave
from frostline.drone.state.visit_names import VisitName
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S, Survey, ids_max
from frostline.formats.visit import FreshnessReport, KeyReport
from frostline.formats.windows import Lengthening, Windows
from frostline.mote.time.clock import LAST_S

# A recovery's key counts one for each such time on the drone's clock. Ten years use under half of the counts.
_KEY_COUNT_S = 3 * HOUR_S


class RollCall(NamedTuple):
    """The outcome of a roll call. It succeeds if more than half of the roster answered, and a
    quorum in all.
    """

    stands: bool
    members: int  # of the roster before it, less the retired
    members_heard: int
    heard: int  # in all, less the retired


class SurveyState:
    """All that the drone must remember between flights. The stored form is in stored.py."""

    __slots__ = "clocks", "deadline", "devices", "facts", "keys", "members", "sizings", "staleness"

    def __init__(
        self,
        members: Members,
        keys: Keys | None = None,
        clocks: Clocks | None = None,
        devices: Devices | None = None,
        staleness: Staleness | None = None,
        deadline: Deadline | None = None,
        facts: Facts | None = None,
        sizings: Sizings | None = None,
    ) -> None:
        self.members = members
        self.keys = keys or Keys()
        self.clocks = clocks or Clocks()
        self.devices = devices or Devices()
        self.staleness = staleness or Staleness()
        self.deadline = deadline or Deadline()
        self.facts = facts or Facts()
        self.sizings = sizings or Sizings()

    @classmethod
    def at_deployment(cls, deployed: int) -> "SurveyState":
        return cls(Members(Roster.everyone(deployed)))

    @property
    def subjects(self) -> tuple[Members, Keys, Clocks, Devices, Staleness, Deadline, Facts, Sizings]:
        first = self.members, self.keys, self.clocks, self.devices
        return *first, self.staleness, self.deadline, self.facts, self.sizings

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SurveyState) and self.subjects == other.subjects

    def __repr__(self) -> str:
        return f"SurveyState{self.subjects}"

    @property
    def news(self) -> tuple[int, int]:
        """The versions of the roster and the key. They change when a roll call has news for the motes."""
        return self.members.standing.version, self.keys.key_epoch

    def bring_back_to(self, now_s: float) -> None:
        """Move recorded times that lie after `now_s` back, since an earlier flight's clock may have been
        ahead.
        """
        for subject in self.members, self.clocks, self.devices, self.staleness, self.deadline, self.sizings:
            subject.bring_back_to(now_s)

    # Retirements and roll calls

    def retire(self, survey: Survey, motes: Iterable[int], now_s: float | None) -> None:
        """Retire these motes, on the operator's assurance that they will never speak again."""
        named = set(motes)
        _require_ids(survey, named, "retire")
        self.staleness.lose_witnesses(named - self.members.retired)
        self.deadline.drop_holders(named)
        self.members.retire(survey, named, now_s)

    def retire_the_unnamed(self, survey: Survey) -> None:
        self.deadline.drop_holders(self.members.retire_the_unnamed(survey))

    def reinstate(self, survey: Survey, motes: Iterable[int]) -> None:
        """Take a retirement back. The mote rejoins at the next roll call that it answers."""
        named = set(motes)
        _require_ids(survey, named, "reinstate")
        for mote in named & self.members.retired:
            self.note_speaking(survey, mote)
        self.members.reinstate(named)

    def note_speaking(self, survey: Survey, mote: int) -> None:
        """Record that a retired mote has answered under its own key, so it can no longer be presumed silent.

        It may still hold an old roster, which may then be able to seal again.
        """
        self.deadline.add_holder(mote)
        self._doubt_silence(survey, mote)

    def _doubt_silence(self, survey: Survey, mote: int) -> None:
        for closed_s in self.members.doubt_silence(survey, mote):
            self.deadline.void_since(closed_s)

    def is_shut_out(self, mote: int) -> bool:
        """Whether the drone must not believe this mote: it is retired, and the key was changed, so it may be
        stolen.
        """
        return self.keys.next_key_epoch > 0 and mote in self.members.retired

    def call_roll(
        self, survey: Survey, answered: Collection[int], now_s: float, living: Iterable[int] = ()
    ) -> RollCall:
        """Make the motes that answered the new roster, and put the newest key to use. If too few did, change
        nothing.

        A member that is only known to be `living`, without a visit, stays on the roster but does not count as
        an answer.
        """
        members, keys, strange_version = self.members, self.keys, self.staleness.strange_version
        old = members.standing
        heard = set(answered) - members.retired
        size = old.size - sum(mote in old for mote in members.retired)
        members_heard = sum(mote in old for mote in heard)
        if stands := (2 * members_heard > size or not size) and survey.is_quorum(heard):
            members.admit(survey, heard)
            keys.put_to_use()
            staying = {mote for mote in living if mote in old and not keys.may_lack_newest_key(mote)}
            staying -= members.retired | self.devices.twins | keys.with_unwanted_key
            called = members.roster_of(survey, max(old.version, strange_version) + 1, heard | staying)
            is_surpassed = strange_version >= max(old.version, 1)
            if is_surpassed or (called.members, called.in_service) != (old.members, old.in_service):
                members.move_to(survey, called, now_s)
        return RollCall(stands, size, members_heard, len(heard))

    def upgrade(self, survey: Survey, versions: Mapping[int, int]) -> None:
        """Allow for an earlier release's forgotten rosters (`Members.upgrade`), unless a recovery already
        has.
        """
        if not self.keys.recovered_epoch and self.members.upgrade(survey, versions):
            for mote in sorted(self.members.speaking):
                self.note_speaking(survey, mote)

    # Devices

    def note_life(self, mote: int, life: int, now_s: float | None, is_another: bool = False) -> bool:
        """Record the flash that a visit has met, and return whether it is a new one (`Devices.note_life`)."""
        if is_news := self.devices.note_life(mote, life, now_s, is_another):
            self.staleness.lose_witnesses({mote})
        return is_news

    def note_board(
        self, mote: int, eui64: bytes, is_another: bool, now_s: float | None, had_stopped: bool = False
    ) -> bool:
        """Record the board that a visit has met, and return whether that is news.

        If it is a duplicate, or a board from which the id was moved, the mote counts for no earlier time. A
        seal may have counted that board's vote in place of the mote's.
        """
        if (is_another or eui64 in self.devices.boards_of(mote).left) and not had_stopped:
            self.members.doubt([mote], now_s)
        return self.devices.note_board(mote, eui64, is_another)

    def vouches_from_s(self, mote: int) -> float:
        """The earliest time for which the mote can count towards a quorum, whatever it holds."""
        return max(self.members.doubted_until_s(mote), self.devices.replaced_s.get(mote, 0))

    # Changes of the survey

    def counted_motes(self) -> set[int]:
        """The motes that are not retired, and are on a roster that may still seal."""
        rosters = self.members.standing, *(one.roster for one in self.members.open)
        ids = range(8 * max(len(one.members) for one in rosters))
        return {mote for mote in ids if any(mote in one for one in rosters)} - self.members.retired

    def _lengthenings(self) -> set[Lengthening]:
        flown_s = max(self.clocks.in_the_air_s.values(), default=0)
        return self.sizings.lapsed(self.counted_motes(), flown_s) if self.sizings.lengthenings else set()

    def end_lapsed_windows(self) -> None:
        """Stop promising any longer window that some mote is known to lack.

        Call this before a flight can give that mote the window.
        """
        self.sizings.note_lengthenings(self._lengthenings())

    def begin_longer_window(self, survey: Survey, now_s: float) -> None:
        """Promise a longer window from now on, if every mote that counts has one."""
        self.end_lapsed_windows()
        if self.sizings.mote_sizings:
            self.sizings.note_windows(self.windows(survey.windows.first_s), self.counted_motes(), now_s)

    def windows(self, first_s: float) -> Windows:
        """The history of the promised window, in a survey whose first window was `first_s` seconds."""
        latest_s = self.clocks.slow_clocks.latest_s
        dated = (one._replace(at_s=date_of(latest_s(one.at_s))) for one in self._lengthenings())
        return Windows(first_s, tuple(dated))

    def as_changed(self, survey: Survey) -> Survey:
        """The survey with every later change of its settings, even those that its file lacks."""
        if not self.sizings.made_sizings:
            return survey
        survey = self.sizings.applied_to(replace(survey, lengthenings=()))
        return replace(survey, lengthenings=self.windows(survey.windows.first_s).lengthenings)

    # The deadline

    def note_emptied(self, survey: Survey, emptied_s: Mapping[int, float], has_left_nothing: bool) -> None:
        """Update which motes may hold unfetched readings, and when all of those were last emptied.

        If no flight has a cover, the drone knows that nothing is left only once it has emptied every mote
        that a seal may have counted.
        """
        members, staleness, holders = self.members, self.staleness, self.deadline.holders
        holders = members.in_service(survey) | members.speaking if holders is None else holders
        rosters = [members.standing, *(one.roster for one in members.open)]
        is_in_doubt = staleness.is_old or staleness.has_missed_a_flight  # so any mote may be on a roster
        ids = range(max(survey.motes, staleness.known_ids))
        counted = {mote for mote in ids if is_in_doubt or any(mote in one for one in rosters)}
        holders = holders & members.retired if has_left_nothing else holders
        self.deadline.note_holders(holders | (counted - members.retired), emptied_s)

    def note_ids(self, survey: Survey) -> None:
        self.deadline.note_ids(max(survey.motes, self.staleness.known_ids))

    # A missed flight

    def note_missed_visit(self, mote: int, told: FreshnessReport, true_s: int, take_off_s: int) -> bool:
        """Record that the archive lacks the mote's last visit, and so has missed a flight. Return whether
        that is news.

        `true_s` is that visit's time by this drone's clock. A mote remembers only its last visit, which may
        hide an earlier one that called the roll. So all the time since this archive's own last visit to the
        mote is in doubt.
        """
        name, staleness = VisitName.unpack(told.visit_name), self.staleness
        if not staleness.note_reported(mote, told):
            return False
        after_s = self.clocks.set_s.get(mote, 0) + SURELY_LATER_S
        missed_s = min(after_s, true_s, take_off_s)
        shown_s = min(told.visited_s, true_s, take_off_s)
        self._doubt(told.visited_s, max(told.visited_s, true_s, after_s), missed_s, shown_s)
        if name:
            staleness.note_missed_name(name)
        else:
            staleness.note_missed_unnamed(mote, told.visited_s)
        return True

    def note_missed_flight(self, flown_s: int, take_off_s: int) -> None:
        """Record a missed flight of which no mote has reported a visit."""
        self._doubt(flown_s, flown_s, min(max(flown_s, SURELY_LATER_S), take_off_s))
        self.staleness.note_missed_time(flown_s)

    def note_lost_flights(self, names: Iterable[VisitName], now_s: int) -> None:
        """Record flights that damage has taken, and that may have flown at any time until now."""
        self._doubt(now_s, now_s, now_s)
        self.deadline.void_since(0)
        for name in names:
            self.staleness.note_missed_name(name)

    def _doubt(self, flown_s: int, latest_s: int, missed_s: int, shown_s: int = 0) -> None:
        """Put the rosters and retirements in doubt, since a missed flight may have called the roll and
        retired motes.
        """
        if self.keys.may_lack_retirements and not any(self.staleness.missed_visits):  # by an earlier release
            self.staleness.note_missed_time()
        self.keys.doubt_retirements()
        if flown_s < min(self.clocks.in_the_air_s, default=LAST_S):  # so it was the survey's first
            self.deadline.note_unwatched(0)
        self.staleness.note_missed_flight(self.clocks, latest_s, missed_s, shown_s)

    def note_missed_ids(self, survey: Survey, ids: Mapping[int, int]) -> bool:
        """Mark the archive as old if it has missed a flight, and motes know of more ids than it does.

        The missed flight may have made a roster of those ids. Returns whether that is news.
        """
        if not self.staleness.has_missed_a_flight:
            return False
        knowing = {mote for mote, count in ids.items() if count > survey.motes} - self.staleness.outdated_by
        self.staleness.note_ids(max((ids[mote] for mote in knowing), default=0))
        return self._note_outdated_by(knowing)

    @property
    def in_doubt_from_s(self) -> int:
        """The time since which flights are in doubt, as they may have met only motes that a missed flight
        struck off.
        """
        missed_s, harmless_s = self.staleness.missed_s, self.staleness.harmless_s
        return max(missed_s, 0 if self.clocks.slow_clocks.may_be_fast(harmless_s) else harmless_s)

    def yet_to_uphold(self, survey: Survey) -> set[int]:
        """The motes that have yet to show that they have no newer roster from a missed flight."""
        upholders = self.staleness.upholders
        return set() if upholders is None else set(range(survey.motes)) - upholders - self.members.retired

    def uphold(self, survey: Survey, motes: Collection[int], ids: Mapping[int, int], now_s: float) -> bool:
        """Record that `motes` know of no roster newer than ours. Return whether the flight may confirm hours.

        This matters only if the archive has missed a flight. It is safe to go on once too few motes are left
        unchecked to have sealed anything under a roster of that flight. `ids` is by mote: how many it knew
        the survey to have, before this flight told it.
        """
        staleness = self.staleness
        if not staleness.has_missed_a_flight:
            staleness.note_no_doubt(now_s)
            return True
        upholders = staleness.add_upholders(motes, ids)
        if self.yet_to_uphold(survey):
            if is_harmless := not self._may_have_sealed_without(survey, motes):
                staleness.note_harmless(now_s)
            return is_harmless
        if self._may_have_sealed_without(survey, upholders):
            self.members.doubt(range(survey.motes), now_s)
            # An earlier flight, which no mote remembers, is feared only if a flash is known to be lost since.
            is_any_lost = any(self._is_reflashed_since(mote, staleness.missed_s) for mote in upholders)
            self.deadline.void_since(max(self.in_doubt_from_s, 0 if is_any_lost else staleness.shown_s))
            for mote in sorted(self.members.presumed_silent(survey)):  # that flight may have reinstated them
                self._doubt_silence(survey, mote)
        staleness.note_upheld(now_s)
        return True

    def _is_reflashed_since(self, mote: int, at_s: int) -> bool:
        return mote in self.devices.reflashed and self.devices.replaced_s.get(mote, 0) >= at_s

    def _may_have_sealed_without(self, survey: Survey, motes: Collection[int]) -> bool:
        """Whether readings can have sealed, under a roster of a missed flight, without any of `motes` taking
        part.

        Any mote may be on that roster, even one that this record has retired. A mote whose flash was replaced
        since may have been on it too.
        """
        staleness, replaced_s = self.staleness, self.devices.replaced_s
        never_held = {mote for mote in motes if replaced_s.get(mote, 0) < staleness.first_shown_s}
        never_held -= {mote for mote in motes if self._is_reflashed_since(mote, staleness.missed_s)}
        never_held -= self.members.retired
        # A roll call tells a quorum of each id that it takes in. So ids that too few knew of are newer.
        known = {mote: staleness.shown_ids[mote] for mote in never_held & staleness.shown_ids.keys()}
        could_be_on_it = set(range(survey.motes))
        if staleness.tells_ids_s < staleness.missed_s and not survey.is_quorum(could_be_on_it - known.keys()):
            could_be_on_it &= self.members.added.union(range(max([survey.deployed, *known.values()])))
        others = Counter(map(survey.stripe_of, could_be_on_it - never_held))
        return max(others.values(), default=0) > survey.stripe_quorum // 2

    # Keys that wait on a mote

    def is_stray_key(self, told: KeyReport) -> bool:
        """Whether the mote's next key is from another copy of this record, and can simply be withdrawn."""
        keys = self.keys
        is_waiting = told.epoch_in_use in keys.key_epochs and told.epoch not in keys.key_epochs
        has_no_rival = self._has_missed_a_roll_call(told) or keys.next_key_epoch == keys.key_epoch
        return (
            is_waiting and has_no_rival and self.members.has_made_roster(told) and not self.staleness.is_old
        )

    def is_declined_key(self, told: KeyReport) -> bool:
        return self.keys.is_declined(told) and not self.staleness.is_old

    def note_stray_key(self, mote: int, told: KeyReport, take_off_s: int, has_told_when: bool) -> None:
        """Record that the mote has a next key from another copy of the archive.

        Whoever made that key may know of a theft. So this record's list of retired motes is in doubt, unless
        the operator has listed the motes since.
        """
        self.keys.note_stray(mote, told.epoch)
        if told.epoch > self.keys.named_epoch and not self.keys.is_recovering:
            self.keys.doubt_retirements()
            if not (has_told_when or self._has_missed_a_roll_call(told)):  # it flew since the mote was met
                met_s, sorties = self.clocks.set_s.get(mote, 0), self.clocks.in_the_air_s.items()
                landings_s = (end_s for start_s, end_s in sorties if start_s <= met_s + 1)
                self.note_missed_flight(max(landings_s, default=0), take_off_s)
            self.staleness.note_missed_time(visit_that_gave(told.epoch))

    def may_leave_key(self, told: KeyReport) -> bool:
        """Whether a next key from another archive may stay on the mote, since that team's roll call may rely
        on it.
        """
        return self.keys.next_key_epoch == self.keys.key_epoch and not self._has_missed_a_roll_call(told)

    def _has_missed_a_roll_call(self, told: KeyReport) -> bool:
        """Whether the mote has missed a roll call that this archive has made.

        If so, any other team that gave the mote a key has missed it too, and will find that out before it can
        call the roll.
        """
        return told.roster_version < self.members.standing.version or told.epoch_in_use < self.keys.key_epoch

    # An old archive, and its recovery

    def note_strange(self, mote: int, told: KeyReport, is_recovery_flight: bool) -> bool:
        """Check a mote's roster and key against the record, and mark the archive as old if it never made
        them.

        Returns whether that is news. A roster or key that a recovery has yet to replace is not.
        """
        keys, staleness = self.keys, self.staleness
        if is_proof := told.epoch > keys.named_epoch and told.epoch not in keys.key_epochs:
            staleness.note_strange_key(min(told.epoch, EPOCH_MAX))
        if not (has_made_roster := self.members.has_made_roster(told)):
            is_proof |= not self._predates_recovery(told, is_recovery_flight)
            staleness.note_strange_roster(told)
        # Only a roll call puts a key to use.
        is_proof |= told.epoch_in_use > keys.key_epoch and told.epoch_in_use >= keys.named_epoch
        # A recovery that knew of too few motes would take a roster of the others to be closed.
        # A mote that has the recovery's key was asked before, and may since have been told of later ids.
        is_unasked = told.epoch < keys.recovered_epoch and not self.members.has_told_of_ids(told)
        if told.roster_ids > staleness.known_ids and (is_unasked or not has_made_roster):
            staleness.note_ids(told.roster_ids)
            is_proof = True
        return is_proof and self._note_outdated_by({mote})

    def _note_outdated_by(self, motes: set[int]) -> bool:
        """Mark the archive as old, as these motes have shown, and cancel all covers. Return whether that is
        news.

        Nobody knows when the other archive parted from this one, so any flight may have counted motes that
        were off its roster.
        """
        if is_news := self.staleness.note_outdated_by(motes):
            self.deadline.void_since(0)
        return is_news

    def _predates_recovery(self, told: KeyReport, is_recovery_flight: bool) -> bool:
        """Whether the mote's unknown roster is from before this archive's recovery, and so no sign of a newer
        archive.

        Such a roster can go on spreading until the recovery's key is in use.
        """
        keys, staleness = self.keys, self.staleness
        is_earlier = (
            told.roster_version < staleness.recovered_version or told.roster_digest in staleness.too_high
        )
        is_key_in_use = keys.key_epoch == keys.recovered_epoch
        return told.epoch < keys.recovered_epoch and (is_recovery_flight or is_earlier or is_key_in_use)

    def may_be_overlooked(self, mote: int) -> bool:
        """Whether the mote's id was unknown at the last recovery, so that it may be on a roster that the lost
        archive made.
        """
        is_new = mote >= self.staleness.known_ids and mote not in self.members.added
        return self.keys.recovered_epoch > 0 and is_new

    def recover(self, survey: Survey, named: Collection[int], clock_s: float = 0) -> None:
        """Begin a recovery: make a roster of the `named` motes and a new key, above all that motes have
        shown.

        No mote then counts for any earlier time. This is done however sound the record looks, since only the
        operator may know that a newer one was lost. The key's version also grows with `clock_s`, which makes
        it likely to be above those of motes that the drone has yet to meet.
        """
        count = min(max(date_of(clock_s), 0), LAST_S) // _KEY_COUNT_S
        motes = self._name(survey, named, count << RANDOM_BITS)
        for mote in sorted(set(named) - motes):  # a lost flight may have reinstated it
            self.note_speaking(survey, mote)
        self.deadline.void_since(0)
        version = max(self.members.standing.version, self.staleness.strange_version) + LEAP
        self.staleness.note_recovery(version)
        self.keys.note_recovery()
        self.members.start_afresh(survey, version, motes)

    def surpass(self, survey: Survey) -> bool:
        """During a recovery, raise the roster's version if some mote has shown a higher one. Return whether
        it did.

        Otherwise each mote would have to drop its own roster, and be in doubt until the drone came back.
        """
        staleness, standing = self.staleness, self.members.standing
        is_outdone = staleness.strange_version >= standing.version
        if is_due := self.keys.is_recovering and not staleness.is_old and is_outdone:
            staleness.note_recovered_version(staleness.strange_version + LEAP)
            self.members.move_to(survey, replace(standing, version=staleness.recovered_version), None)
        return is_due

    def surpass_key(self, told: KeyReport) -> bool:
        """During a recovery, make a newer key if this mote has shown a higher version. Return
        whether it did.
        """
        keys = self.keys
        is_outdone = keys.next_key_epoch == keys.recovered_epoch < told.epoch <= EPOCH_MAX
        if is_due := keys.is_recovering and not self.staleness.is_old and is_outdone:
            self.staleness.note_strange_key(told.epoch)
            keys.surpass(told.epoch)
        return is_due

    def change_key_for(self, survey: Survey, named: Collection[int]) -> None:
        """Make a new key for the `named` motes, and retire all the others.

        No full recovery is needed if the only doubt is which motes were retired.
        """
        members = self.members
        if retired := (members.retired - members.unnamed - members.newly_retired).intersection(named):
            raise UserError(  # a missed flight may have reinstated them
                f"this archive has motes {', '.join(map(str, sorted(retired)))} as retired; --reinstate those"
                " that are yours, and leave the others out of --new-key-for"
            )
        self._name(survey, named)
        members.presume_silent(survey, members.retired, None)

    def _name(self, survey: Survey, named: Collection[int], least_epoch: int = 0) -> set[int]:
        """Retire all motes but the `named`, and make a key. Return the motes that may have that key."""
        _require_ids(survey, named, "keep")
        if (ids := min(self.staleness.known_ids, ids_max(survey.deployed))) > survey.motes:
            raise UserError(
                f"motes have shown that ids run to {ids - 1}, so the survey's file is an old one; use the"
                f" newest, or name each of motes {survey.motes}-{ids - 1} in --recover or in --retire"
            )
        self.staleness.note_ids(survey.motes)
        self.reinstate(survey, self.members.unnamed.intersection(named))
        motes = self.members.name(survey, named)
        self.keys.change_for_named(max(self.staleness.strange_epoch, least_epoch))
        self.retire_the_unnamed(survey)
        self.members.confirm_retirements()
        self.staleness.forget_missed_visits()
        return motes


def _require_ids(survey: Survey, motes: Iterable[int], purpose: str) -> None:
    if unknown := [mote for mote in motes if not 0 <= mote < survey.motes]:
        raise UserError(f"there is no mote {min(unknown)} to {purpose}; ids run to {survey.motes - 1}")
