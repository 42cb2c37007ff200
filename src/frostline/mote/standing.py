"""Whether a mote may say that it is `current`, and which roster it belongs to.

After a boot a mote cannot tell a sleep from a rollback, so it may have pledged codewords that it no longer
has. Every round that can seal has the next *serial* number, and a mote writes the serial to flash with its
pledge. If the first such round after a boot follows the one on flash, nothing happened in between. If not,
the mote is in *doubt* until the hours before its boot have left the window: copies from neighbours fill the
hole for the drone, but add no rank to the region, so they do not make it count.
"""

from frostline.formats.records import StateRecord
from frostline.formats.roster import Roster
from frostline.formats.survey import Rom
from frostline.mote.clock import NEVER, Clock, is_exact
from frostline.mote.enrolment import Enrolment
from frostline.mote.radio import Radio
from frostline.mote.store import Store


class Standing:
    def __init__(self, rom: Rom, clock: Clock, store: Store, radio: Radio) -> None:
        self._clock, self._store, self._radio = clock, store, radio
        self.roster = Enrolment(rom, store)
        self.steady = clock.exact  # whether its memory of rounds is known to have no hole
        self.serial = self._pledged_serial = store.state.serial if store.state else 0
        self._doubt = store.state.doubt if store.state else NEVER
        self._booted = clock.moment()
        self._missed = NEVER if self.steady else self._booted
        self._rejoined = NEVER  # until a round shows that it missed none while off the roster

    @property
    def is_member(self) -> bool:
        return self.roster.is_member

    @property
    def is_current(self) -> bool:
        left = self._clock.has_left_window
        unproven = self._rejoined, NEVER if self.steady else self._booted
        return self.is_member and left(self._doubt) and all(map(left, unproven))

    def _later(self, *moments: int) -> int:
        return min(moments, key=self._clock.age_s)

    def distrust_boot(self) -> None:
        """Blank flash and a clock at zero were not a deployment after all."""
        self._clock.exact = self.steady = False
        self._booted = self._missed = self._clock.moment()

    def clock_became_exact(self) -> None:
        """Pin moments to true time, so that a later sleep does not prolong them."""
        clock = self._clock
        self._booted, self._doubt, self._missed, self._rejoined = (
            moment if moment == NEVER or is_exact(moment) else clock.moment(clock.age_s(moment))
            for moment in (self._booted, self._doubt, self._missed, self._rejoined)
        )

    def note_damage(self, lost: list[int]) -> None:
        """Codewords of these moments are gone."""
        self._doubt = self._later(self._doubt, *lost)
        self.save()

    def attend(self, serial: int) -> bool:
        """Take note of a round that can seal. False if others went before it unseen."""
        follows = serial == self.serial + 1
        if self.serial != self._pledged_serial:  # it dropped out of the last round before the count
            self.miss()
        if not follows:
            self.miss()
            if not self.steady:
                self._doubt = self._later(self._doubt, self._booted)
        self.steady = True
        self.serial = serial
        return follows

    def miss(self) -> None:
        self._missed = self._clock.moment()
        self._doubt = self._later(self._doubt, self._rejoined)

    def pledge(self) -> None:
        """Make the round's codewords durable, and only then the serial that stands for them."""
        self._store.sync()
        self._pledged_serial = self.serial
        self._rejoined = NEVER
        self.save()

    def save(self) -> None:
        clock = self._clock
        frames = self._radio.own_spent()
        self._store.write(
            StateRecord(int(clock.lived_s), int(clock.now_s), self._pledged_serial, self._doubt, frames)
        )
        self._store.sync()

    def adopt(self, roster: Roster) -> None:
        """Move to a newer roster. Seals made while a mote was off it took no account of that mote."""
        if not self.is_member or roster.version != self.roster.version + 1:
            self._doubt = self._later(self._doubt, self._missed)
            self._rejoined = self._clock.moment()
        self.save()
        self.roster.commit(roster)
