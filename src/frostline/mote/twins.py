"""How a mote learns that another device has its id, and gives that id up until its flash is erased.

Seals may have counted the other device's votes, so one proof is enough. It must be a proof that a lone device
can never be given. There are two:

- A round's leader announces that the id joined its round twice, and this mote knows that it joined only once
  (pages/stakes.py).
- A frame under the mote's own id repeats this boot's random number beside another. Only a device that is
  running now can have made it, so no recording will do.
"""

from contextlib import suppress
from typing import Final

from frostline.coding.primitives import Random
from frostline.formats.frames import WhoElse, open_frame
from frostline.mote.events import Telemetry, TwinFound
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.state import State
from frostline.mote.time.clock import HEARTBEAT_S
from frostline.mote.time.timers import Timers

_NONCE_BYTES: Final = 6
_FRAMES_AT_ONCE: Final = 3
_FRAME_EVERY_S: Final = 10 * 60  # of questions, and likewise of answers, however many recordings are played


class Twins:
    def __init__(
        self, state: State, radio: Transceiver, timers: Timers, rng: Random, telemetry: Telemetry
    ) -> None:
        self._state = state
        self._radio = radio
        self._timers = timers
        self._rng = rng
        self._telemetry = telemetry
        self._nonce = 0  # until it is needed
        self._questions = TokenBucket(_FRAMES_AT_ONCE, 1 / _FRAME_EVERY_S)
        self._answers = TokenBucket(_FRAMES_AT_ONCE, 1 / _FRAME_EVERY_S)

    def take_frame(self, frame: bytes) -> None:
        """Take a frame that came under the mote's own id."""
        radio, now_s = self._radio, self._state.now_s
        opened = open_frame(radio.layer.mesh_key, radio.mote, frame)
        if not opened:
            return
        self._nonce = self._nonce or 1 + int.from_bytes(self._rng.randbytes(_NONCE_BYTES), "big")
        said = opened[0] if isinstance(opened[0], WhoElse) else WhoElse(0, 0)
        if said.nonce == self._nonce:
            return
        if said.heard == self._nonce:
            self.give_up_id(0)
        bucket = self._answers if said.nonce else self._questions
        if bucket.tokens(now_s) >= 1:
            bucket.spend(now_s, 1)
            radio.send(WhoElse(self._nonce, said.nonce))

    def give_up_id(self, page: int) -> None:
        if not self._state.is_disowned:
            self._telemetry.report(TwinFound(page, True))
            self._disown()

    def _disown(self) -> None:
        """Record on flash that the mote has given up its id, retrying at each heartbeat until
        that succeeds.
        """
        self._timers.after(HEARTBEAT_S, self._disown)
        with suppress(OSError):
            self._state.disown()
            self._timers.cancel(self._disown)
