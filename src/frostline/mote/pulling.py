"""The mote's side of a pull (formats/requests.py): all that it holds in one answer, and then a briefing.

The testbeds' flights ask this way. A drone with only radio frames pays a visit instead (serving.py).
"""

from frostline.formats.answer import CHALLENGE_BYTES, Answer, BatchState, Held, Own, pack_answer
from frostline.formats.records import Fate
from frostline.formats.requests import BRIEFED, Briefing, parse_request
from frostline.mote.clock import LAST_S
from frostline.mote.parts import Parts
from frostline.mote.serving import VISIT_S, Stock, is_current
from frostline.mote.timers import Action


class Pulling:
    def __init__(self, parts: Parts, stock: Stock, note_damage: Action) -> None:
        self._parts, self._stock, self._note_damage = parts, stock, note_damage
        self._challenge, self._pulled_s = b"", 0.0

    def serve(self, request: bytes) -> bytes | None:
        """None for a briefing that is stale. Raises `Malformed` if the request is not the drone's."""
        own_key = self._parts.rom.own_key
        asked = parse_request(own_key, request)
        if isinstance(asked, Briefing):
            return self._take_briefing(asked)
        return pack_answer(own_key, asked.nonce, self._answer())

    def _answer(self) -> Answer:
        parts = self._parts
        store, standing = parts.store, parts.standing
        codewords = [
            Held(name, parts.shape.coefficient_bytes, plain, _state_of(shelf.sealed, name.number))
            for name, shelf, row in store.codewords()
            for plain in parts.shape.plain_rows(row)
        ]
        readings = [
            Own(raw, reading.fate == Fate.SEALED)
            for reading in store.readings.values()
            if reading.fate != Fate.EXPIRED and (raw := store.raw_of(reading))
        ]
        self._challenge, self._pulled_s = parts.rng.randbytes(CHALLENGE_BYTES), parts.clock.stamp_s
        return Answer(
            parts.rom.mote, is_current(parts), standing.roster.version, self._challenge, codewords, readings
        )

    def _take_briefing(self, briefing: Briefing) -> bytes | None:
        parts = self._parts
        if briefing.challenge != self._challenge or not 0 <= briefing.now_s <= LAST_S:
            return None
        self._challenge = b""  # so that a replay cannot turn the clock back
        if abs(parts.clock.stamp_s - self._pulled_s) < VISIT_S:
            self._stock.take_time(briefing.now_s)
        if briefing.roster.version > parts.standing.roster.version:
            parts.standing.adopt(briefing.roster)
        return BRIEFED


def _state_of(sealed: int | None, number: int) -> BatchState:
    if sealed is None:
        return BatchState.OPEN
    return BatchState.SEALED if sealed >> number & 1 else BatchState.UNSEALED
