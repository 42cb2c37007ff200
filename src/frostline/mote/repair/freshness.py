"""Rollback detection: what a mote may lack, from which the drone judges whether it is `current`.

There are two ways to lack a sealed batch. A mote may have *lost* a codeword that it voted for, and that
always matters. Or it *missed* the round, which the seal allowed for if the mote was on that round's roster.

After a boot a mote cannot tell a sleep from a rollback, so it suspects that all that came before is lost,
unless the next round *proves continuity*: that no round sealed between it and the `previous` round that its
assignment names. A *witness* is a mote that votes in those two rounds and in none between, and that knows
itself to be on every roster that can still seal. A quorum of witnesses is the proof, since every seal has a
vote from some mote of any quorum. docs/freshness.md has the whole argument.
"""

from collections import deque
from contextlib import suppress
from typing import NamedTuple

from frostline.formats.frames import RoundName
from frostline.formats.roster import Roster
from frostline.formats.survey import MoteConfig
from frostline.mote.events import ClockSet, RosterAdopted, Telemetry
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.roster import RosterStore
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import LAST_S, NEVER, ClockSample, Timestamp

EMPTY_ROUNDS_MAX = 8  # that are remembered. Aborts are rare, and the 64 KB has no room for more


class Membership(NamedTuple):
    """A mote's place on a round's roster, at the time when it reported to its parent."""

    nonce: int
    roster_version: int  # the round's
    roster_mark: bytes
    is_member: bool
    is_admitted: bool

    @property
    def roster(self) -> tuple[int, bytes]:
        return self.roster_version, self.roster_mark


class _LastVote(NamedTuple):
    """The mote's last vote, for as long as its round may yet prove continuity."""

    membership: Membership
    follows_previous: bool  # the vote before it was in the round that the assignment names
    missed_until: Timestamp  # as a proof would leave it


class Freshness:
    """A mote's roster, and the latest times at which it may have lost or missed anything."""

    def __init__(self, config: MoteConfig, store: Store, telemetry: Telemetry) -> None:
        self.roster = RosterStore(config, store)
        self.is_on_every_roster = store.is_first_boot  # that can still seal, and it knows this
        # A real device's first image is a file, of which a copy can be put back. A testbed's is used once.
        is_suspect = not store.is_first_boot or store.owner is not None
        self.awaits_continuity = is_suspect  # so it must be sure to hear the next decision
        # Rounds that sealed nothing may leave nothing on flash, and a flight may have left one open.
        self.empty_rounds: deque[RoundName] = deque(maxlen=EMPTY_ROUNDS_MAX)
        self._config = config
        self._clock = store.clock
        self._store = store
        self._telemetry = telemetry
        self._booted = store.clock.timestamp() if is_suspect else NEVER  # until its first vote
        self._missed_until = self._booted
        self._is_admitted = False  # by the drone, to the standing roster
        self._vote: _LastVote | None = None
        self._last_of_stripe = [0] * config.stripes  # a root may be of another stripe than its round

    # With the drone

    def synchronise(
        self, sample: ClockSample, earliest_s: int, latest_s: int, earlier: tuple[Timestamp, int] = (NEVER, 0)
    ) -> None:
        """Take the drone's time, durably. `earlier` is a timestamp, and a true time that it came before."""
        store = self._store
        correction_s = self._clock.correction_s
        self._clock.synchronise(sample, earliest_s, latest_s)
        self._clock.date_earlier(*earlier)
        losses = store.lost_until, store.suspect_until, store.cleared_boot, self._booted
        self._clock.thin_visits(losses, store.retention.period_s)
        store.save_visits()
        if step_s := self._clock.correction_s - correction_s:
            self._telemetry.report(ClockSet(step_s))
        store.save_setting()

    def admit(self, roster_version: int) -> None:
        """The drone says that this roster is the newest, and that none without this mote can still seal."""
        if roster_version == self.roster.version and self.roster.is_member:
            self._is_admitted = True
            self._store.cleared_boot = NEVER
            self.roster.end_doubt(roster_version)

    def lost_s(self) -> int:
        """The mote holds all that it voted for in rounds assigned after this true time."""
        return self._lost_s(self._store.lost_until)

    def missed_s(self) -> int:
        """The mote holds all that was assigned after this true time, and sealed under a roster without it."""
        return self._missed_s(self.is_on_every_roster)

    def adopt(self, roster: Roster) -> None:
        """Move to a newer roster, durably."""
        stays = self._stays_on(roster)
        self._suspect_cleared_boot()
        self.roster.commit(roster)
        self._telemetry.report(RosterAdopted(roster.version, roster.size, self.roster.is_member))
        if not stays:
            self._forget_standing()

    def discard_roster(self) -> None:
        """The mote's roster is false, and so may be any proof of continuity that it has heard."""
        self.doubt_continuity()
        self.roster.discard()

    def doubt_the_past(self) -> None:
        """It has been using a key that had been given up, so whatever it was told may be false."""
        offered = [index.created for index in self._store.rounds.values() if index.sealed != 0]
        self._store.doubted_until = max(offered, default=NEVER)
        with suppress(OSError):
            self.doubt_continuity()

    def doubt_continuity(self) -> None:
        """Take back what rounds have proved since the drone last admitted this mote."""
        self._forget_standing()
        self._missed_until = self._clock.timestamp()
        self._vote = None
        self._suspect_cleared_boot()

    def _forget_standing(self) -> None:
        self.is_on_every_roster = False
        self._is_admitted = False
        self.awaits_continuity = True

    def _suspect_cleared_boot(self) -> None:
        if self._store.cleared_boot != NEVER:
            self._store.lost_until = self._lost_under_newer_roster()
            self._store.save_state()

    def preview(self, roster: Roster) -> tuple[int, int]:
        """`lost_s` and `missed_s` under this roster. It changes nothing."""
        is_newer = roster.version > self.roster.version
        lost_until = self._lost_under_newer_roster() if is_newer else self._store.lost_until
        is_on_every_roster = self.is_on_every_roster and (not is_newer or self._stays_on(roster))
        return self._lost_s(lost_until), self._missed_s(is_on_every_roster)

    def _lost_s(self, lost_until: Timestamp) -> int:
        store = self._store
        return self._clock.latest_s(max(lost_until, store.unread_until(), store.suspect_until, self._booted))

    def _missed_s(self, is_on_every_roster: bool) -> int:
        return self._clock.latest_s(self._missed_until) if is_on_every_roster else LAST_S

    def _lost_under_newer_roster(self) -> Timestamp:
        """That roster may be older than a boot, and the round that cleared it knew nothing of its seals."""
        return max(self._store.lost_until, self._store.cleared_boot)

    def _stays_on(self, roster: Roster) -> bool:
        """Whether it is still on every roster. Not if it may have held this one before a rollback."""
        is_news = self._is_admitted or (self._store.is_first_boot and not self._store.owner)  # or a copy
        is_next = roster.version == self.roster.version + 1
        return is_news and is_next and self.roster.is_member and self._config.mote in roster

    # In a round

    def membership_in(self, nonce: int, roster_version: int, roster_mark: bytes = b"") -> Membership:
        is_member = self.roster.is_standing(roster_version, roster_mark) and self.roster.is_member
        return Membership(nonce, roster_version, roster_mark, is_member, self._is_admitted)

    @property
    def has_voted(self) -> bool:
        """Whether its last vote is of this boot. A testbed's first boot has none before it."""
        return self._booted == NEVER

    def last_round_of(self, stripe: int) -> int:
        """The nonce of the last round of that stripe that could seal, as far as this mote saw; 0 if none."""
        return self._store.last_vote if stripe == self._config.stripe else self._last_of_stripe[stripe]

    def last_rounds(self) -> list[int]:
        """For the drone, by stripe. Of its own it names the last that sealed, which others hold too."""
        sealed = [(index.created, name.nonce) for name, index in self._store.rounds.items() if index.sealed]
        nonces = list(self._last_of_stripe)
        nonces[self._config.stripe] = max(sealed, default=(NEVER, 0))[1]
        return nonces

    def note_relayed(self, nonce: int) -> None:
        """The mote has relayed for a round of another stripe, which could seal."""
        self._last_of_stripe[nonce % self._config.stripes] = nonce

    def is_counted(self, membership: Membership) -> bool:
        """A mote that has moved to a newer roster backs no seal under the old, so that the old one closes."""
        return membership.is_member and self.roster.is_standing(*membership.roster)

    def note_vote(self, membership: Membership, previous: int) -> bool:
        """Assume the worst until `confirm_continuity`. Return whether this vote is that of a witness."""
        store = self._store
        follows_previous = store.last_vote == previous
        is_witness = self.is_on_every_roster and follows_previous
        missed_until, self._missed_until = self._missed_until, self._clock.timestamp()
        store.lost_until = max(store.lost_until, store.suspect_until)  # no decision cleared it
        if not previous and store.owner:
            # Copies of first images can make any round pass for the survey's first.
            missed_until = self._missed_until
            if not store.is_first_boot:
                store.lost_until = max(store.lost_until, self._booted)
        self._vote = _LastVote(membership, follows_previous, missed_until)
        store.suspect_until = self._booted
        self._booted = NEVER
        store.last_vote = membership.nonce
        self.awaits_continuity = False
        self.is_on_every_roster |= membership.is_admitted and self.is_counted(membership)
        return is_witness

    def make_durable(self) -> bool:
        """First the round's codewords, and then the vote that stands for them. False if the flash fails."""
        return succeeds(self._store.sync) and succeeds(self._store.save_state)

    def confirm_continuity(self, nonce: int, holds_all: bool) -> None:
        """That round's decision says that nothing sealed since the one before."""
        vote = self._vote
        self._vote = None
        if not vote or vote.membership.nonce != nonce or self.roster.rules_out(*vote.membership.roster):
            return
        self.is_on_every_roster |= self.is_counted(vote.membership)
        if vote.follows_previous and holds_all:
            self._missed_until = vote.missed_until
        if vote.follows_previous and self._store.suspect_until != NEVER:
            self._store.cleared_boot = self._store.suspect_until
            self._store.suspect_until = NEVER
            succeeds(self._store.save_state)
