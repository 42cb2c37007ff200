"""When a pending reading is spread again, while nothing can seal (promise 3).

Every copy takes flash from the readings of motes that have died, so a reading goes again only on a sign that
it would reach new motes, and only a few times. A source learns a round's size after it has chosen its
readings. So one round makes them *due*, and a later one carries them.

- They are due when a round has *grown* beyond the one that carried them. Rounds are kept apart by size, in
  powers of two, so that a link which comes and goes sends none often.
- If the round that then carries them is smaller again, they have *missed* their turn. They get another after
  several grown rounds in a row, and twice as many each time.
- They are due when the source hears none of the neighbours that stored them, once in a window at most.
- A boot forgets all this, so they are all due.

The last three rules wait while the source's flash, which stands for any mote's, has little room. The first
never waits, and takes what a boot has put off to have reached as many motes as its next shared round.
"""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from frostline.formats.survey import MoteConfig
from frostline.mote.storage.index import OwnReading
from frostline.mote.storage.store import Store
from frostline.mote.time.clock import NEVER, Timestamp

SIZES_MAX = 16  # of rounds, in powers of two
_STEADY_ROUNDS = 3  # in a row, which a link that only blinks does not give
_SPREAD_WITHIN_ROUNDS = 4  # one that it just misses, one that fails, one that makes it due, and the next


class _Claim(NamedTuple):
    """Readings from then on may have reached only so few motes."""

    fewest: int
    since: Timestamp

    def including(self, other: "_Claim | None") -> "_Claim":
        return _Claim(min(self.fewest, other.fewest), min(self.since, other.since)) if other else self


class Spreading:
    """What a source remembers of the rounds that could not seal."""

    def __init__(self, config: MoteConfig, store: Store) -> None:
        self.due_until = NEVER  # the newest reading that has been made due
        self._config = config
        self._store = store
        self._claims: dict[int, _Claim] = {}  # by size
        self._due_size = 0  # of the largest round that made those due
        self._missed: _Claim | None = None
        self._steady = 0  # rounds in a row that have grown beyond that
        self._steady_needed = _STEADY_ROUNDS
        self._retried_until = NEVER  # the newest reading that has had another turn
        self._holders: Sequence[int] = ()  # the neighbours, when the oldest readings were spread
        self._replaced_s = -inf  # when they were last found gone, in monotonic time
        self._put_off_since: Timestamp | None = None  # until the first shared round after the boot
        if not store.has_room_to_spread_again():
            self._put_off(store.stalled_rounds())

    def _put_off(self, stalled: list[Timestamp]) -> None:
        """At a boot. A reading from before several of those rounds has most likely been spread."""
        for reading in self._store.pending.values():
            if len(stalled) >= _SPREAD_WITHIN_ROUNDS and reading.created < stalled[_SPREAD_WITHIN_ROUNDS - 1]:
                reading.was_sent = reading.was_spread = reading.has_missed = True
                self._missed = _Claim(1, reading.created).including(self._missed)
                self._put_off_since = self._missed.since

    def note_round(self, carried: list[OwnReading], motes: int, heard: Sequence[int]) -> None:
        """So many motes have stored these readings. The source has lately `heard` those neighbours."""
        size, pending = self._size_of(motes), self._store.pending.values()
        if self._put_off_since is not None and motes > 1:
            self._claims[size], self._put_off_since = _Claim(motes, self._put_off_since), None
        spread = [reading for reading in pending if reading.was_spread]
        due_from, is_retry = self._claimed_from(motes), self._is_time_to_retry(spread, motes)
        if self._are_holders_replaced(spread, heard if motes > 1 else ()):
            due_from = -inf
        if due := [one for one in spread if one.created >= due_from or (is_retry and one.has_missed)]:
            is_anew = min(one.created for one in due) > self.due_until
            self._due_size = size if is_anew else max(self._due_size, size)
        for reading in due:
            reading.was_spread = reading.has_missed = False
            self.due_until = max(self.due_until, reading.created)
        for reading in pending:  # those that sealing rounds had no room for have yet to go at all
            reading.was_sent = reading.was_spread
        for reading in carried:
            reading.was_sent = reading.was_spread = True
            claim = _Claim(motes, reading.created)
            if size >= self._due_size or reading.created > self.due_until:
                self._claims[size] = claim.including(self._claims.get(size))
            else:
                reading.has_missed = True
                self._missed, self._steady = claim.including(self._missed), 0

    def _size_of(self, motes: int) -> int:
        quorum = self._config.quorum
        size = motes.bit_length() if motes < quorum else quorum.bit_length() + (motes // quorum).bit_length()
        return min(size, SIZES_MAX - 1)

    def _has_grown(self, fewest: int, motes: int) -> bool:
        """To a quorum or twice as many, or else by a quorum."""
        quorum = self._config.quorum
        enough = min(2 * fewest, quorum) if fewest < quorum else fewest + quorum
        return motes >= enough and self._size_of(motes) > self._size_of(fewest)

    def _claimed_from(self, motes: int) -> float:
        outgrown = [size for size, claim in self._claims.items() if self._has_grown(claim.fewest, motes)]
        return min([self._claims.pop(size).since for size in outgrown], default=inf)

    def _is_time_to_retry(self, spread: list[OwnReading], motes: int) -> bool:
        if (missed := self._missed) is None:
            return False
        self._steady = self._steady + 1 if self._has_grown(missed.fewest, motes) else 0
        needed = self._steady_needed if missed.since <= self._retried_until else _STEADY_ROUNDS
        if self._steady < needed or not self._store.has_room_to_spread_again():
            return False
        self._missed, self._steady_needed = None, 2 * needed
        self._retried_until = max(
            [reading.created for reading in spread if reading.has_missed], default=NEVER
        )
        return True

    def _are_holders_replaced(self, spread: list[OwnReading], heard: Sequence[int]) -> bool:
        if not (spread and self._holders):
            self._holders = heard
        elif heard and not any(mote in heard for mote in self._holders):
            now_s = self._store.clock.monotonic_s
            if now_s - self._replaced_s >= self._config.window_s and self._store.has_room_to_spread_again():
                self._holders, self._replaced_s = heard, now_s
                return True
        return False
