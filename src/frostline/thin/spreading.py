"""Which pending readings go in a round while nothing can seal (promise 3).

Each is stored once. It goes again only when the rounds have *grown*: to twice as many motes, or to a quorum,
or by a quorum. A round's size is known only afterwards, so one round makes readings due and the next carries
them. If that one is small again, twice as many grown rounds must come in a row before the next try.
All go again, once a window at most, when most of the source's neighbours are not those that stored them.
"""

from contextlib import suppress

from frostline.errors import Malformed
from frostline.formats.frames import in_groups
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.mote.store import registers
from frostline.mote.store.store import Store

_CLAIMS_MAX = 8
_HOLDERS_MAX = 40  # so that they fit a register with the claims


class Spreading:
    """Positions are those of the readings stream. A boot forgets only its patience and its times."""

    def __init__(self, store: Store, quorum: int) -> None:
        self._store = store
        self._registers = store.registers
        self._quorum = quorum
        self.until = 0  # every pending reading before this has been stored by other motes
        # From each position on, they may have reached only so many motes. Each has fewer than the last.
        self._claims: list[tuple[int, int]] = []
        self._due_to = 0  # the size of the round that last made readings due
        self._grown = 0  # rounds in a row
        self._patience = 1
        self._holders: list[int] = []  # the neighbours when the oldest claim was made
        self._replaced_s = -store.room.kept_s  # when they were last found gone
        with suppress(Malformed, ValueError):
            until, count, *rest = unpack_integers(store.registers.get(registers.SPREAD))
            holders, claims = rest[:count], rest[count:]
            if until <= store.readings.stream.end and not store.registers.is_damaged:
                self.until, self._claims = until, [(at, motes) for at, motes in in_groups(tuple(claims), 2)]
                self._holders = holders[:_HOLDERS_MAX]

    def note_round(self, until: int, motes: int) -> None:
        """So many motes stored a round that could not seal. It had all that was due before this position."""
        if self.until < until:
            self._claim(self.until, motes)
            self.until = until
            if self._due_to:
                self._patience = 2 * self._patience if self._has_grown(motes, self._due_to) else 1
                self._due_to = 0
        outgrown = [at for at, (_, fewest) in enumerate(self._claims) if self._has_grown(fewest, motes)]
        self._grown = self._grown + 1 if outgrown else 0
        if self._grown >= self._patience:
            self.until = self._claims[outgrown[0]][0]
            del self._claims[outgrown[0] :]
            self._due_to, self._grown = motes, 0

    def note_neighbours(self, neighbours: list[int], now_s: int) -> None:
        """After a round that others were in. Copies may take only the first half of the room to spare."""
        store, neighbours = self._store, neighbours[:_HOLDERS_MAX]
        if not (self._claims and self._holders):
            self._holders = neighbours
            return
        stayed = sum([mote in self._holders for mote in neighbours])
        are_replaced = stayed < len(self._holders) and 2 * stayed < len(neighbours)
        has_room = 2 * store.spare_bytes() > store.room.spare_bytes
        if are_replaced and has_room and now_s - self._replaced_s >= store.room.kept_s:
            self.until, self._claims = self._claims[0][0], []
            self._holders, self._replaced_s = neighbours, now_s

    def forget_before(self, position: int) -> None:
        """No reading before it is pending."""
        while self._claims and (self._claims[1][0] if len(self._claims) > 1 else self.until) <= position:
            del self._claims[0]
        if not self._claims:
            self._holders = []

    def _claim(self, first: int, motes: int) -> None:
        if not self._claims or self._has_grown(motes, self._claims[-1][1]):
            if len(self._claims) == _CLAIMS_MAX:
                first = self._claims.pop()[0]
            self._claims.append((first, motes))

    def _has_grown(self, fewest: int, motes: int) -> bool:
        quorum = self._quorum
        return motes >= (min(2 * fewest, quorum) if fewest < quorum else fewest + quorum)

    def save(self) -> None:
        holders = sorted(self._holders) if self._claims else []
        claims = [field for claim in self._claims for field in claim]
        packed = pack_integers([self.until, len(holders), *holders, *claims])
        if packed != self._registers.get(registers.SPREAD):
            self._registers.put(registers.SPREAD, packed)
