"""What a mote may lack, from which the drone judges whether it is `current`. See docs/standing.md.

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
from frostline.formats.survey import Rom
from frostline.mote.storage.roster import Enrolment
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import LAST_S, NEVER, Clock, Mark

_FLASH_TRIES = 10  # a pledge takes many operations, so a flaky chip would otherwise never be counted


class Attendance(NamedTuple):
    """How a mote stood when it gave its census to a round."""

    nonce: int
    roster_version: int  # the round's
    is_member: bool
    is_admitted: bool


class _Pledge(NamedTuple):
    """The last pledge, for as long as its round may yet vouch."""

    attendance: Attendance
    follows: bool  # the pledge before it was in the round that the plan names
    missed: int  # as it stood before


class Standing:
    """A mote's roster, and how far back it may lack anything."""

    def __init__(self, rom: Rom, clock: Clock, store: Store) -> None:
        self._rom, self._clock, self._store = rom, clock, store
        self.roster = Enrolment(rom, store)
        self.is_witness = store.is_first_boot
        self.awaits_vouching = not store.is_first_boot  # so it must be sure to hear the next verdict
        self._booted = self._missed = NEVER if store.is_first_boot else clock.moment()
        self._is_admitted = False  # by the drone, to the standing roster
        self._pledge: _Pledge | None = None
        self._last_of_stripe = [0] * rom.stripes  # a root may be of another stripe than its round

    # With the drone

    def hear_time(self, mark: Mark, earliest_s: float, latest_s: float) -> None:
        clock, store = self._clock, self._store
        correction_s = clock.correction_s
        clock.hear_time(mark, earliest_s, latest_s)
        store.save_spans()
        if clock.correction_s != correction_s:
            store.save_state()  # twice, so that one damaged record cannot undo the setting
        store.save_state()

    def admit(self, roster_version: int) -> None:
        """The drone's word that this roster is the newest, and that none without this mote can still seal."""
        if roster_version == self.roster.version and self.roster.is_member:
            self._is_admitted = True
            self._store.vouched_boot = NEVER

    def lost_s(self) -> int:
        """It holds all that it pledged in rounds planned after this true time."""
        return self._clock.latest_s(max(self._store.lost, self._store.doubt, self._booted))

    def missed_s(self) -> int:
        """It holds all that was planned after this true time, and sealed under a roster without it."""
        return self._clock.latest_s(self._missed) if self.is_witness else LAST_S

    def adopt(self, roster: Roster) -> None:
        """Move to a newer roster, durably."""
        stays = self._stays_on(roster)
        if self._store.vouched_boot != NEVER:
            # That roster may be older than the boot, and the round that vouched knew nothing of its seals.
            self._store.lost = max(self._store.lost, self._store.vouched_boot)
            self._store.save_state()
        self.roster.commit(roster)
        if not stays:
            self.is_witness = self._is_admitted = False
            self.awaits_vouching = True

    def foretell(self, hardware_s: float, now_s: float, roster: Roster) -> tuple[int, int]:
        """`lost_s` and `missed_s` if the drone came now with this roster. It changes nothing."""
        clock, store = self._clock.copy(), self._store
        clock.advance(hardware_s)
        clock.hear_time(clock.mark(), now_s, now_s)
        lost, is_witness = max(store.lost, store.doubt, self._booted), self.is_witness
        if roster.version > self.roster.version:
            lost, is_witness = max(lost, store.vouched_boot), is_witness and self._stays_on(roster)
        return clock.latest_s(lost), clock.latest_s(self._missed) if is_witness else LAST_S

    def _stays_on(self, roster: Roster) -> bool:
        """Whether a witness is still one. Not if it may have held that roster before a rollback."""
        is_news = self._store.is_first_boot or self._is_admitted
        is_next = roster.version == self.roster.version + 1
        return is_news and is_next and self.roster.is_member and self._rom.mote in roster

    # In a round

    def attend(self, nonce: int, roster_version: int) -> Attendance:
        is_member = roster_version == self.roster.version and self.roster.is_member
        return Attendance(nonce, roster_version, is_member, self._is_admitted)

    def last_round_of(self, stripe: int) -> int:
        """The nonce of the last round of that stripe that could seal, as far as this mote saw; 0 if none."""
        return self._store.last_pledge if stripe == self._rom.stripe else self._last_of_stripe[stripe]

    def note_relayed(self, nonce: int) -> None:
        """A round of another stripe, which could seal."""
        self._last_of_stripe[nonce % self._rom.stripes] = nonce

    def is_counted(self, attendance: Attendance) -> bool:
        """A mote that has moved to a newer roster backs no seal under the old, so that the old one closes."""
        return attendance.is_member and attendance.roster_version == self.roster.version

    def pledge(self, attendance: Attendance, previous: int) -> bool:
        """Take note of a pledge, and assume the worst until `vouch`. True if this mote is a witness to it."""
        store = self._store
        follows = store.last_pledge == previous
        is_witness = self.is_witness and follows
        self._pledge = _Pledge(attendance, follows, self._missed)
        self._missed = self._clock.moment()
        store.lost = max(store.lost, store.doubt)  # no verdict lifted it
        store.doubt, self._booted = self._booted, NEVER
        store.last_pledge = attendance.nonce
        self.awaits_vouching = False
        self.is_witness |= attendance.is_admitted and self.is_counted(attendance)
        return is_witness

    def make_durable(self) -> bool:
        """First the round's codewords, and then the pledge that stands for them. False if the flash fails."""
        for _ in range(_FLASH_TRIES):
            with suppress(OSError):
                self._store.sync()
                self._store.save_state()
                return True
        return False

    def vouch(self, nonce: int, holds_all: bool) -> None:
        """That round's verdict says that nothing sealed since the one before. May raise OSError."""
        pledge, self._pledge = self._pledge, None
        if (
            not pledge
            or pledge.attendance.nonce != nonce
            or pledge.attendance.roster_version < self.roster.version
        ):
            return
        self.is_witness |= self.is_counted(pledge.attendance)
        if pledge.follows and holds_all:
            self._missed = pledge.missed
        if pledge.follows and self._store.doubt != NEVER:
            self._store.vouched_boot, self._store.doubt = self._store.doubt, NEVER
            self._store.save_state()
