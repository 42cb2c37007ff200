"""What a mote may lack, from which the drone judges whether it is `current`. See docs/freshness.md.

There are two ways to lack a sealed batch. A mote may have *lost* a codeword that it pledged, and that always
matters. Or it *missed* the round, which the seal allowed for if the mote was on that round's roster.

After a boot a mote cannot tell a sleep from a rollback, so it takes all that came before as lost, unless the
next round *vouches* for it. Each plan names the round before. If a quorum of *witnesses* pledge in those two
rounds and none between, no round sealed between them, since every seal has a pledge from some mote of any
quorum. A witness is a mote that knows itself to be on every roster that can still seal.
"""

from contextlib import suppress
from typing import NamedTuple

from frostline.formats.roster import Roster
from frostline.formats.survey import MoteConfig
from frostline.mote.storage.roster import RosterStore
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import LAST_S, NEVER, Clock, ClockSample

_FLASH_TRIES = 10  # a pledge takes many operations, so a flaky chip would otherwise never be counted


class Membership(NamedTuple):
    """How a mote stood when it gave its census to a round."""

    nonce: int
    roster_version: int  # the round's
    is_member: bool
    is_admitted: bool


class _Pledge(NamedTuple):
    """The last pledge, for as long as its round may yet vouch."""

    membership: Membership
    follows: bool  # the pledge before it was in the round that the plan names
    missed: int  # as it stood before


class Freshness:
    """A mote's roster, and how far back it may lack anything."""

    def __init__(self, config: MoteConfig, clock: Clock, store: Store) -> None:
        self._config, self._clock, self._store = config, clock, store
        self.roster = RosterStore(config, store)
        self.is_on_every_roster = store.is_first_boot
        self.awaits_continuity = not store.is_first_boot  # so it must be sure to hear the next verdict
        self._booted = self._missed = NEVER if store.is_first_boot else clock.timestamp()
        self._is_admitted = False  # by the drone, to the standing roster
        self._pledge: _Pledge | None = None
        self._last_of_stripe = [0] * config.stripes  # a root may be of another stripe than its round

    # With the drone

    def synchronise(self, sample: ClockSample, earliest_s: float, latest_s: float) -> None:
        clock, store = self._clock, self._store
        correction_s = clock.correction_s
        clock.synchronise(sample, earliest_s, latest_s)
        store.save_sync_intervals()
        if clock.correction_s != correction_s:
            store.save_state()  # twice, so that one damaged record cannot undo the setting
        store.save_state()

    def admit(self, roster_version: int) -> None:
        """The drone's word that this roster is the newest, and that none without this mote can still seal."""
        if roster_version == self.roster.version and self.roster.is_member:
            self._is_admitted = True
            self._store.cleared_boot = NEVER

    def lost_s(self) -> int:
        """It holds all that it pledged in rounds planned after this true time."""
        return self._clock.latest_s(max(self._store.lost_until, self._store.suspect_until, self._booted))

    def missed_s(self) -> int:
        """It holds all that was planned after this true time, and sealed under a roster without it."""
        return self._clock.latest_s(self._missed) if self.is_on_every_roster else LAST_S

    def adopt(self, roster: Roster) -> None:
        """Move to a newer roster, durably."""
        stays = self._stays_on(roster)
        if self._store.cleared_boot != NEVER:
            # That roster may be older than the boot, and the round that vouched knew nothing of its seals.
            self._store.lost_until = max(self._store.lost_until, self._store.cleared_boot)
            self._store.save_state()
        self.roster.commit(roster)
        if not stays:
            self.is_on_every_roster = self._is_admitted = False
            self.awaits_continuity = True

    def preview(self, hardware_s: float, now_s: float, roster: Roster) -> tuple[int, int]:
        """`lost_s` and `missed_s` if the drone came now with this roster. It changes nothing."""
        clock, store = self._clock.copy(), self._store
        clock.advance(hardware_s)
        clock.synchronise(clock.sample(), now_s, now_s)
        lost, is_witness = max(store.lost_until, store.suspect_until, self._booted), self.is_on_every_roster
        if roster.version > self.roster.version:
            lost, is_witness = max(lost, store.cleared_boot), is_witness and self._stays_on(roster)
        return clock.latest_s(lost), clock.latest_s(self._missed) if is_witness else LAST_S

    def _stays_on(self, roster: Roster) -> bool:
        """Whether a witness is still one. Not if it may have held that roster before a rollback."""
        is_news = self._store.is_first_boot or self._is_admitted
        is_next = roster.version == self.roster.version + 1
        return is_news and is_next and self.roster.is_member and self._config.mote in roster

    # In a round

    def membership_in(self, nonce: int, roster_version: int) -> Membership:
        is_member = roster_version == self.roster.version and self.roster.is_member
        return Membership(nonce, roster_version, is_member, self._is_admitted)

    def last_round_of(self, stripe: int) -> int:
        """The nonce of the last round of that stripe that could seal, as far as this mote saw; 0 if none."""
        return self._store.last_vote if stripe == self._config.stripe else self._last_of_stripe[stripe]

    def note_relayed(self, nonce: int) -> None:
        """A round of another stripe, which could seal."""
        self._last_of_stripe[nonce % self._config.stripes] = nonce

    def is_counted(self, membership: Membership) -> bool:
        """A mote that has moved to a newer roster backs no seal under the old, so that the old one closes."""
        return membership.is_member and membership.roster_version == self.roster.version

    def note_vote(self, membership: Membership, previous: int) -> bool:
        """Take note of a pledge, and assume the worst until `vouch`. True if this mote is a witness to it."""
        store = self._store
        follows = store.last_vote == previous
        is_witness = self.is_on_every_roster and follows
        self._pledge = _Pledge(membership, follows, self._missed)
        self._missed = self._clock.timestamp()
        store.lost_until = max(store.lost_until, store.suspect_until)  # no verdict lifted it
        store.suspect_until, self._booted = self._booted, NEVER
        store.last_vote = membership.nonce
        self.awaits_continuity = False
        self.is_on_every_roster |= membership.is_admitted and self.is_counted(membership)
        return is_witness

    def make_durable(self) -> bool:
        """First the round's codewords, and then the pledge that stands for them. False if the flash fails."""
        for _ in range(_FLASH_TRIES):
            with suppress(OSError):
                self._store.sync()
                self._store.save_state()
                return True
        return False

    def confirm_continuity(self, nonce: int, holds_all: bool) -> None:
        """That round's verdict says that nothing sealed since the one before. May raise OSError."""
        pledge, self._pledge = self._pledge, None
        if (
            not pledge
            or pledge.membership.nonce != nonce
            or pledge.membership.roster_version < self.roster.version
        ):
            return
        self.is_on_every_roster |= self.is_counted(pledge.membership)
        if pledge.follows and holds_all:
            self._missed = pledge.missed
        if pledge.follows and self._store.suspect_until != NEVER:
            self._store.cleared_boot, self._store.suspect_until = self._store.suspect_until, NEVER
            self._store.save_state()
