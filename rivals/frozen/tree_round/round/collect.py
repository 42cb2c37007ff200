"""Collecting readings up the tree, and closing a batch wherever enough of them have met.

A mote lines up its own readings and those that its children forward, closes as many full batches as that
makes, and forwards the rest to its parent. It remembers where each went, so that when the decision comes back
it can tell each child whether all of that child's readings passed.
"""

from collections.abc import Iterable
from typing import NamedTuple

from frostline.formats.frames import FRAGMENT_BYTES, Fragment, SubtreeReport
from frostline.formats.reading import READING_BYTES
from frostline.mote.round.fragments import ROWS, Cut
from frostline.mote.round.tree import Child
from frostline.mote.state import OwnReading, State

COLLECTED_MAX = 154  # readings of others, held in RAM; a mote's own stay on flash


def _cut(readings: int) -> Cut:
    return Cut(readings * READING_BYTES, FRAGMENT_BYTES)


class Passed(NamedTuple):
    """The own readings that are in batches which passed, and the children all of whose readings are."""

    own: list[OwnReading]
    children: set[int]


class Collector:
    """The readings that meet at one mote. Each has a *place* in the line, the mote's own first."""

    def __init__(self, store: State, batch_readings: int) -> None:
        self.batch_readings = batch_readings
        self.batches = 0  # closed here
        self.forwarded = b""
        self._store = store
        self._own: list[OwnReading] = []
        self._collected: list[bytes] = []
        self._places: dict[int, range] = {}  # by child: its readings among those collected
        self._unreadable: set[int] = set()
        self._number = 0  # of the last fragment sent

    def emptied(self) -> "Collector":
        return Collector(self._store, self.batch_readings)

    @property
    def _room_bytes(self) -> int:
        return (COLLECTED_MAX - len(self._collected)) * READING_BYTES

    def hold(self, child: Child, fragment: Fragment, children: Iterable[Child]) -> None:
        """Fragments take from the same room as readings. Those dropped for it are asked for again."""
        room_bytes = self._room_bytes - len(fragment.data) - sum(map(len, child.fragments.values()))
        if room_bytes < 0 or fragment.number >= ROWS or not fragment.data:
            return
        child.fragments[fragment.number] = fragment.data
        for other in (other for other in children if other is not child):
            held_bytes = sum(map(len, other.fragments.values()))
            if held_bytes > room_bytes:
                other.fragments.clear()
            else:
                room_bytes -= held_bytes

    def collect(self, mote: int, child: Child, report: SubtreeReport) -> int:
        """Take a child's readings, or return how many more fragments that needs."""
        cut = _cut(report.readings)
        if cut.symbols * cut.symbol_bytes > self._room_bytes:
            child.fragments.clear()
            return 0  # with no place here, they will hear that they did not pass
        stream = cut.join(child.fragments, report.readings_crc)
        if isinstance(stream, int):
            return stream
        self._places[mote] = range(len(self._collected), len(self._collected) + report.readings)
        self._collected += (stream[at : at + READING_BYTES] for at in range(0, len(stream), READING_BYTES))
        return 0

    def close_batches(self, own: list[OwnReading], is_root: bool) -> None:
        """The root has nobody to forward to, so its last batch may be short."""
        self._own = own
        self.batches, left = divmod(len(own) + len(self._collected), self.batch_readings)
        if not is_root:
            self.forwarded = b"".join(self.readings_of(self.batches))
        elif left:
            self.batches += 1

    def carried(self) -> set[int]:
        """The children all of whose readings were forwarded."""
        return set() if self.batches else set(self._places)

    def readings_of(self, batch: int) -> list[bytes]:
        own = self._own
        first = batch * self.batch_readings
        readings = []
        for place in range(first, min(first + self.batch_readings, len(own) + len(self._collected))):
            if place >= len(own):
                readings.append(self._collected[place - len(own)])
            elif raw := self._store.readable(own[place]):
                readings.append(raw)
            else:
                self._unreadable.add(place)
        return readings

    @property
    def fragments_needed(self) -> int:
        """How many fragments the parent needs to decode what is forwarded."""
        return _cut(len(self.forwarded) // READING_BYTES).symbols

    def next_fragment(self) -> Fragment:
        self._number = (self._number + 1) % ROWS
        cut = _cut(len(self.forwarded) // READING_BYTES)
        return Fragment(self._number, cut.row(self.forwarded, self._number))

    def passed(self, passed_here: int, forwarded_passed: bool) -> Passed:
        """`passed_here` is a bitmap of the batches that were closed here."""

        def has_passed(place: int) -> bool:
            batch = place // self.batch_readings
            went = bool(passed_here >> batch & 1) if batch < self.batches else forwarded_passed
            return went and place not in self._unreadable

        offset = len(self._own)
        return Passed(
            [reading for place, reading in enumerate(self._own) if has_passed(place)],
            {mote for mote, places in self._places.items() if all(has_passed(offset + at) for at in places)},
        )
