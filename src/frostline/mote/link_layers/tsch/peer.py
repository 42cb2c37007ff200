"""What waits for one neighbour, and when to try it next."""

from random import Random
from typing import Final

from frostline.formats.frames import Join, Probe, RankReport, RoundQuery
from frostline.mote.link_layers.tsch.schedule import STANDBY_SLOTS, Cell, Cells

_SUPERSEDED: Final[frozenset[type]] = frozenset((Join, Probe, RankReport, RoundQuery))  # by a newer one
_TRIES = 8  # the most that the standard allows
_FEW_TRIES: Final = 2
_UNICAST_TRIES = 6  # after these, the neighbour may not be active after all
_EXPONENT_MAX = 4  # of the back-off
_STANDBY_EXPONENT_MAX = 2

# The interval between keep-alives follows the error that the last one found.
_ERROR_TICKS = 6.0  # the aim
_FIRST_INTERVAL: Final = 3_000  # slots
_INTERVAL_MAX = 60_000
_GROWTH_MAX: Final = 1.5
_GROWTH_MIN: Final = 0.25
_SILENT_INTERVAL_MAX: Final = 360_000


class Waiting:
    """A frame in a queue. It keeps its number through every try, so that the receiver can drop repeats."""

    def __init__(self, kind: type, frame: bytes, sequence: int) -> None:
        self.kind = kind
        self.frame = frame
        self.sequence = sequence


class Peer:
    """Times are slots."""

    def __init__(self, mote: int, rng: Random) -> None:
        self.mote = mote
        self.cells = Cells(mote)
        self.is_active = False  # as it last said, or as this mote guesses
        self.failures = 0  # frames in a row that used up their tries
        self.is_optional = False  # what waits is worth only a few tries
        self.queue: list[Waiting] = []
        self.keepalive_from = 0
        self.beacons_heard = 0  # while the network formed
        self.sequence_heard = -1
        self.acks_sent = 0
        self.ack_heard = -1  # the number of the last
        self._rng = rng
        self._sequence = rng.randrange(256)
        self._tries = 0
        self._not_before = 0
        self._keepalive_tries = 0
        self._interval = float(_FIRST_INTERVAL)

    def add(self, kind: type, frame: bytes) -> bool:
        """Return whether the frame was not waiting already."""
        if kind in _SUPERSEDED:
            self.discard(kind)
        elif any(waiting.frame == frame for waiting in self.queue):
            return False
        self.is_optional = False
        self._sequence = (self._sequence + 1) % 256
        self.queue.append(Waiting(kind, frame, self._sequence))
        return True

    def holds(self, kind: type) -> bool:
        return any(waiting.kind is kind for waiting in self.queue)

    def discard(self, kind: type) -> None:
        self.queue = [waiting for waiting in self.queue if waiting.kind is not kind]

    @property
    def cell(self) -> Cell:
        return self.cells.unicast if self.is_active and self._tries < _UNICAST_TRIES else self.cells.standby

    @property
    def keepalive_cell(self) -> Cell:
        is_active = self.is_active and self._keepalive_tries < _UNICAST_TRIES
        return self.cells.unicast if is_active else self.cells.standby

    def slot_from(self, slot: int) -> int:
        return self.cell.slot_from(max(slot, self._not_before))

    def note_heard(self, is_active: bool) -> None:
        self.is_active = is_active
        self.failures = 0
        if is_active and self._tries >= _UNICAST_TRIES:
            self._tries = _UNICAST_TRIES - 1
            self._not_before = 0

    def note_answered(self) -> None:
        self._tries = self._not_before = 0

    @property
    def window(self) -> int:
        """Several may send in a receiver's cell, so after a failure each picks one of so many turns."""
        return self._window(self.cell, self._tries)

    def _window(self, cell: Cell, tries: int) -> int:
        return 1 << min(tries, _EXPONENT_MAX if cell is self.cells.unicast else _STANDBY_EXPONENT_MAX)

    def note_unanswered(self, slot: int) -> None:
        self._tries += 1
        self._not_before = slot + 1 + self._rng.randrange(self.window) * self.cell.length
        if self._tries >= (_FEW_TRIES if self.is_optional else _TRIES):
            self.queue = []
            self.failures += 1
            self._tries = 0

    def note_in_step(self, slot: int, error_ticks: float) -> None:
        growth = min(max(_ERROR_TICKS / max(abs(error_ticks), 1), _GROWTH_MIN), _GROWTH_MAX)
        self._interval = min(max(self._interval * growth, STANDBY_SLOTS), _INTERVAL_MAX)
        self._await_keepalive(slot)

    def note_keepalive_unanswered(self, slot: int) -> None:
        self._keepalive_tries += 1
        turns = self._rng.randrange(self._window(self.keepalive_cell, self._keepalive_tries))
        self.keepalive_from = slot + 1 + turns * self.keepalive_cell.length
        if self._keepalive_tries >= _TRIES:
            self._interval = min(2 * self._interval, _SILENT_INTERVAL_MAX)
            self._await_keepalive(slot)

    def start_afresh(self, slot: int) -> None:
        self._not_before = 0
        self._interval = _FIRST_INTERVAL
        self._await_keepalive(slot)

    def _await_keepalive(self, slot: int) -> None:
        """Whichever of the two draws the shorter wait sends it."""
        self._keepalive_tries = 0
        self.keepalive_from = slot + int(self._interval * self._rng.uniform(0.5, 1))
