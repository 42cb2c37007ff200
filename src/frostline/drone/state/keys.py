"""The drone's record of the versions of the mesh key, and of which mote was given which (docs/drone.md).

It is a part of the *survey state*, which the archive keeps between flights. A key's version is called its
*epoch*. The keys themselves follow from the survey's file. A new key is first handed to the motes as their
*next* key, and is *put to use* after a successful roll call. A *recovery* makes a new roster and key after
the archive was lost or found out of date.

Invariants:
- `key_epoch` and `next_key_epoch` are in `key_epochs`, and the next key is never below the key in use.
- A key is in `given_epochs`, on disk, before it is sent to a mote.
- A key is handed out only to motes that were not retired when it was made. So while the record may lack
  retirements, a next key is neither handed out nor put to use.

In a merge, the keys are those of the team that made them all, and a key that any team gave counts as given.
"""

import secrets
from collections.abc import Iterable, Sequence

from msgspec import Struct, field

from frostline.drone.state.by_mote import keep_highest
from frostline.formats.visit import KeyReport

RANDOM_BITS = 32  # of a real drone's epoch, below its count. So no two copies of a record make the same key
LEAP = 16  # of versions and keys, at a recovery: over those that only motes which were not met have seen


class Keys(Struct):
    """The mesh keys that this survey state has made, and which motes were given them."""

    key_epoch: int = 0  # of the mesh key in use
    next_key_epoch: int = 0  # if higher, of the key that the next roll call to stand will put to use
    key_epochs: list[int] = field(default_factory=lambda: [0])  # of all the keys that were made, in order
    named_epoch: int = 0  # of the key that was made when the operator last listed all the motes
    recovered_epoch: int = 0  # of the key that the last recovery made
    may_lack_retirements: bool = False  # a missed flight may have retired motes, and no list has come since
    given_epochs: dict[int, int] = {}  # by mote: of the newest key that it was sent
    given_next_key: set[int] = set()  # motes that take no neighbour's roster until their next key is used
    stray_epochs: dict[int, int] = {}  # by mote: of a next key that another copy of the record gave it

    @property
    def newest_key_epoch(self) -> int:
        """The newest of the keys that may be handed out and put to use."""
        return self.key_epoch if self.may_lack_retirements else self.next_key_epoch

    @property
    def is_recovering(self) -> bool:
        """Whether a recovery has made a key that no roll call has put to use yet."""
        return self.named_epoch == self.recovered_epoch > self.key_epoch and not self.may_lack_retirements

    @property
    def with_unwanted_key(self) -> set[int]:
        """The motes that hold a next key which will never be put to use.

        Until it is withdrawn, that key stops them from taking a new roster from their neighbours.
        """
        stray = {mote for mote, epoch in self.stray_epochs.items() if epoch not in self.key_epochs}
        return stray | self.given_next_key if self.may_lack_retirements else stray

    def may_lack_newest_key(self, mote: int) -> bool:
        """Whether the survey state cannot show that the mote was sent the newest key."""
        return self.given_epochs.get(mote, 0) < self.newest_key_epoch

    def given_key_in_use(self, motes: Iterable[int]) -> set[int]:
        """Which of `motes` the drone has sent the key in use. If that is still the first key, it has sent it
        to none.
        """
        return {mote for mote in motes if self.given_epochs.get(mote, 0) >= self.key_epoch > 0}

    def is_declined(self, told: KeyReport) -> bool:
        """Whether the mote holds a next key that this archive made, and will not now put to use."""
        is_waiting = told.epoch in self.key_epochs and told.epoch > max(told.epoch_in_use, self.key_epoch)
        return is_waiting and self.may_lack_retirements

    def change_key(self, may_be_a_backup: bool = False, leap: int = 1) -> None:
        """Make a mesh key that no mote which is retired by now will ever be given."""
        if may_be_a_backup:
            count = (self.next_key_epoch >> RANDOM_BITS) + leap
            self.next_key_epoch = count << RANDOM_BITS | secrets.randbits(RANDOM_BITS)
        else:
            self.next_key_epoch += 1
        self.key_epochs.append(self.next_key_epoch)

    def change_for_named(self, above_epoch: int) -> None:
        """Make a key for the motes that the operator has just listed."""
        self.next_key_epoch = max(self.next_key_epoch, above_epoch)
        self.change_key(may_be_a_backup=True, leap=LEAP)
        self.named_epoch, self.may_lack_retirements = self.next_key_epoch, False

    def note_recovery(self) -> None:
        self.recovered_epoch = self.next_key_epoch

    def surpass(self, epoch: int) -> None:
        """Replace a recovery's key by one with a version above `epoch`, which some mote has shown."""
        if self.recovered_epoch not in self.given_epochs.values():
            self.key_epochs.remove(self.recovered_epoch)
        self.change_for_named(epoch)
        self.note_recovery()

    def put_to_use(self) -> None:
        """Make the newest key the key in use, after a successful roll call."""
        self.key_epoch = self.newest_key_epoch
        self.given_next_key.clear()

    def doubt_retirements(self) -> None:
        self.may_lack_retirements = True

    def note_key_given(self, mote: int, epoch: int) -> bool:
        """Record that the mote gets this key.

        Return whether that is news, which must be durable before it is sent.
        """
        if is_news := epoch > self.given_epochs.get(mote, 0):
            self.given_epochs[mote] = epoch
        return is_news

    def note_next_key(self, mote: int, may_have_it: bool) -> None:
        (self.given_next_key.add if may_have_it else self.given_next_key.discard)(mote)

    def note_stray(self, mote: int, epoch: int) -> None:
        self.stray_epochs[mote] = epoch

    def note_no_stray(self, mote: int) -> None:
        self.stray_epochs.pop(mote, None)

    def merge(self, teams: Sequence["Keys"], may_lack_retirements: bool) -> None:
        self.may_lack_retirements = may_lack_retirements
        for team in teams:
            keep_highest(self.given_epochs, team.given_epochs)
