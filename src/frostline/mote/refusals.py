"""A mote's count of the readings that it has refused, so that no gap in its series passes for a quiet spell.

Refusals that follow each other closely make one *spell*. When there are too many spells the two nearest
become one, so a spell only ever grows, and every refusal since the flash was blank lies within one. The drone
is told them all at each visit. So nothing has to be acknowledged, and a flight that is lost loses nothing.

A reading that its sensor says it will offer again is *awaited*. That is as durable as a count, and the drone
is told of it too. The refusal is forgiven only if that very reading is the next one taken. So a sensor need
not live to say that it has given up.
"""

from contextlib import suppress

from frostline.coding.primitives import crc32
from frostline.formats.limits import HOUR_S
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.refusals import SPELLS_MAX, pack_spells, parse_spells
from frostline.mote.events import ReadingRefused, Telemetry
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.retry import succeeds
from frostline.mote.state import State
from frostline.mote.store.registers import REFUSALS
from frostline.mote.time.clock import HEARTBEAT_S, LAST_S

AWAITED_MAX = 4  # for one more, the oldest is counted
_APART_S = HOUR_S + HOUR_S // 2  # so that a sensor which offers once an hour makes one spell
_SAVED_AT_ONCE = 1_000  # and then one a heartbeat, or a sensor that insists would wear the flash out
_THEN_AWAITED = 0, 0, 0  # in the register, after the spells
_NOT_OFFERED_AGAIN = "its sensor was to offer it again, and it was not the next that was taken"


class Refusals:
    """Each refused reading is counted or awaited, or else it has been taken before any other."""

    def __init__(self, state: State, telemetry: Telemetry) -> None:
        self._state = state
        self._telemetry = telemetry
        self._writes = TokenBucket(_SAVED_AT_ONCE, 1 / HEARTBEAT_S)
        self._spells: list[tuple[int, int, int]] = []
        self._is_saved = True  # the flash has the spells as they are
        self._awaited: list[int] = []  # their payloads' checksums
        self._since_s = self._since_monotonic_s = 0  # when the first of them was refused
        with suppress(Malformed, ValueError):
            saved, end = unpack_integers(state.store.registers.get(REFUSALS)), 0
            while saved[end : end + 3] not in ((), _THEN_AWAITED):
                end += 3
            self._spells = parse_spells(pack_integers(saved[:end]))
            self._since_s, self._since_monotonic_s = saved[end + 3 : end + 5] or (0, 0)
            self._awaited = list(saved[end + 5 :][:AWAITED_MAX])

    def told(self) -> list[tuple[int, int, int]]:
        """To the drone."""
        if not self._awaited:
            return self._spells
        [(first_s, last_s, _)] = with_refusal([], self._state.clock.wall_s - self._ago_s(), self._ago_s())
        return self._spells + [(first_s, last_s, -len(self._awaited))]

    def note_refused(self, payload: bytes, reason: str, ago_s: float, will_retry: bool) -> int:
        """It was offered up to so long ago. Return how many refusals this counts."""
        is_awaited = crc32(payload) in self._awaited
        if will_retry and is_awaited:
            return 0
        if is_awaited or (will_retry and self._awaited):
            ago_s = max(ago_s, self._ago_s())
        if will_retry:
            self._since_s = int(min(max(self._state.clock.wall_s - ago_s, 0), LAST_S))
            self._since_monotonic_s = int(max(self._state.now_s - ago_s, 0))
            self._awaited.append(crc32(payload))
            counted = self._count_awaited(AWAITED_MAX)
        else:
            self._awaited, counted = self.awaited_beside(payload), 1
            self._count(reason, ago_s)
        self._save_soon()
        return counted

    def note_taken(self, payload: bytes) -> int:
        """Return how many refusals this counts."""
        if not self._awaited:
            return 0
        self._awaited = self.awaited_beside(payload)
        counted = self._count_awaited(0)
        self._save_soon()
        return counted

    def awaited_beside(self, payload: bytes) -> list[int]:
        return [one for one in self._awaited if one != crc32(payload)]

    def save(self) -> None:
        """It may raise `OSError`."""
        awaited = _THEN_AWAITED + (self._since_s, self._since_monotonic_s) + tuple(self._awaited)
        packed = pack_spells(self._spells) + pack_integers(awaited if self._awaited else ())
        self._state.store.registers.update(REFUSALS, packed)
        self._is_saved = True

    def unsaved(self) -> list[tuple[int, int, int]]:
        """All the spells if the flash is behind with them, so that the host can keep a copy, or else none."""
        return [] if self._is_saved else self._spells

    def restore(self, spells: list[tuple[int, int, int]]) -> None:
        """Take the host's copy of the spells at a boot, if it has counted more than the flash."""
        if sum([spell[2] for spell in spells]) > sum([spell[2] for spell in self._spells]):
            self._spells, self._is_saved = spells, False

    def _save_soon(self) -> None:
        if self._writes.tokens(self._state.now_s) >= 1 and not self._state.is_failing:
            self._writes.spend(self._state.now_s, 1)
            succeeds(self.save, tries=1)

    def _ago_s(self) -> float:
        """The one clock may have been set back since, and the other stands while the mote is down."""
        return max(self._state.clock.wall_s - self._since_s, self._state.now_s - self._since_monotonic_s, 0)

    def _count_awaited(self, kept: int) -> int:
        counted = max(len(self._awaited) - kept, 0)
        for _ in range(counted):
            self._awaited.pop(0)
            self._count(_NOT_OFFERED_AGAIN, self._ago_s())
        return counted

    def _count(self, reason: str, ago_s: float) -> None:
        self._telemetry.report(ReadingRefused(reason))
        self._spells = with_refusal(self._spells, self._state.clock.wall_s - ago_s, ago_s)
        self._is_saved = False


def with_refusal(
    spells: list[tuple[int, int, int]], at_s: float, within_s: float = 0
) -> list[tuple[int, int, int]]:
    """The time is the one that the reading would have had, so a wrong clock can make it any.

    A reading that may have waited was offered then, or up to `within_s` later.
    """
    first_s, last_s = [int(min(max(end_s, 0), LAST_S)) for end_s in (at_s, at_s + within_s)]
    spells = sorted(spells + [(first_s, last_s, 1)])
    while len(spells) > 1:
        apart_s, place = min([(spells[at + 1][0] - spells[at][1], at) for at in range(len(spells) - 1)])
        if apart_s > _APART_S and len(spells) <= SPELLS_MAX:
            break
        one, other = spells[place], spells.pop(place + 1)
        spells[place] = one[0], max(one[1], other[1]), one[2] + other[2]
    return spells
