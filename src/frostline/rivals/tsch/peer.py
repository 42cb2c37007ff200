"""The TSCH link layer's queue of frames for one neighbour, and when to try that neighbour next.

A *cell* is a time slot, repeated at a fixed period, in which a mote listens. A *keep-alive* is a frame that
only keeps two motes' clocks together.
"""

from random import Random
from typing import Final

from frostline.rivals.tsch.schedule import STANDBY_SLOTS, Cells

_TRIES: Final = 8  # the most that the standard allows
_FEW_TRIES: Final = 2
_DOUBTING_TRIES: Final = 3  # after so many, the neighbour may not be active after all
_EXPONENT_MAX: Final = 4  # of the back-off
_STANDBY_EXPONENT_MAX: Final = 2

# The interval between keep-alives follows the error that the last one found. It is in slots.
_ERROR_TICKS: Final = 4.5  # the aim, well within half the guard time
_FIRST_INTERVAL: Final = 3_000.0
_INTERVAL_MAX: Final = 45_000
_GROWTH_MAX: Final = 1.5
_GROWTH_MIN: Final = 0.25
_SILENT_WAIT_MAX: Final = 360_000


class Backoff:
    """The random back-off after a failed try, which is needed since several motes may send in one cell."""

    def __init__(self, cells: Cells, rng: Random) -> None:
        self.tries = 0
        self.not_before = 0  # a slot
        self._cells = cells
        self._rng = rng

    def slot_from(self, slot: int, is_active: bool) -> int:
        """The slot of the next try."""
        cells = self._cells
        if not is_active:
            return cells.standby.slot_from(max(slot, self.not_before))
        unicast = cells.unicast.slot_from(max(slot, self.not_before))
        return unicast if self.tries < _DOUBTING_TRIES else min(unicast, cells.standby.slot_from(slot))

    def note_failure(self, slot: int, is_active: bool) -> None:
        self.tries += 1
        turns = self._rng.randrange(
            1 << min(self.tries, _EXPONENT_MAX if is_active else _STANDBY_EXPONENT_MAX)
        )
        self.not_before = slot + 1 + turns * (self._cells.unicast.length if is_active else STANDBY_SLOTS)

    def reset(self, not_before: int) -> None:
        self.tries = 0
        self.not_before = not_before


class Waiting:
    """A queued frame. It keeps its number through every try, so that the receiver can drop repeats."""

    def __init__(self, kind: type, frame: bytes, sequence: int) -> None:
        self.kind = kind
        self.frame = frame
        self.sequence = sequence


class Peer:
    """One neighbour: its queue, and separate back-offs for frames and for keep-alives.

    They are separate since the next keep-alive is usually minutes away.
    """

    def __init__(self, mote: int, rng: Random) -> None:
        self.mote = mote
        self.cells = Cells(mote)
        self.is_active = False  # as it last said, or as this mote guesses
        self.failures = 0  # times in a row that a frame used up its tries
        self.queue: list[Waiting] = []
        self.is_optional = False  # what waits is worth only a few tries
        self.data = Backoff(self.cells, rng)
        self.keepalive = Backoff(self.cells, rng)
        self.beacons_heard = 0  # while the network formed
        self.sequence_heard = -1
        self.acks_sent = 0
        self.ack_heard = -1  # the number of the last
        self._rng = rng
        self._sequence = rng.randrange(256)
        self._interval = _FIRST_INTERVAL
        self._silent_wait = STANDBY_SLOTS

    def add(self, kind: type, frame: bytes) -> None:
        if any(waiting.frame == frame for waiting in self.queue):
            return
        self.is_optional = False
        self._sequence = (self._sequence + 1) % 256
        self.queue.append(Waiting(kind, frame, self._sequence))

    def discard(self, kind: type) -> None:
        self.queue = [waiting for waiting in self.queue if waiting.kind is not kind]
        if not self.queue:
            self.data.reset(0)

    def note_heard(self, is_active: bool) -> None:
        if is_active and not self.is_active:
            self.data.reset(0)
        self.is_active = is_active
        self.failures = 0

    def note_unanswered(self, slot: int) -> None:
        self.data.note_failure(slot, self.is_active)
        if self.data.tries >= (_FEW_TRIES if self.is_optional else _TRIES):
            self.queue = []
            self.failures += 1
            self.data.reset(0)

    def note_in_step(self, slot: int, error_ticks: float) -> None:
        growth = min(max(_ERROR_TICKS / max(abs(error_ticks), 1), _GROWTH_MIN), _GROWTH_MAX)
        self._await_keepalive(slot, min(max(self._interval * growth, STANDBY_SLOTS), _INTERVAL_MAX))

    def note_keepalive_unanswered(self, slot: int) -> None:
        """Schedule the next keep-alive after one has failed.

        A lossy link must be tried again before its ends drift apart, and a dead one ever more seldom.
        """
        self.keepalive.note_failure(slot, self.is_active)
        if self.keepalive.tries >= _TRIES:
            self.keepalive.reset(slot + self._silent_wait)
            self._silent_wait = min(4 * self._silent_wait, _SILENT_WAIT_MAX)

    def start_afresh(self, slot: int) -> None:
        self.data.reset(0)
        self._await_keepalive(slot, _FIRST_INTERVAL)

    def _await_keepalive(self, slot: int, interval: float) -> None:
        """Schedule the next keep-alive at a random slot within `interval`. The mote that draws
        less sends it.
        """
        self._interval = interval
        self._silent_wait = STANDBY_SLOTS
        self.keepalive.reset(slot + int(interval * self._rng.uniform(0.5, 1)))
