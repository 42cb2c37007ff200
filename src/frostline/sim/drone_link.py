"""The drone's radio link, which loses frames and meters them from outside both parties.

Frames cost what they cost in the mesh. They are addressed to one mote, and only that mote pays: its
neighbours' radios are taken to filter them out by address. Waiting for a reply is not counted as air time.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import astuple, dataclass

from frostline.formats.cc2420 import OVERHEAD_BYTES
from frostline.formats.survey import FRAME_BYTES
from frostline.formats.visit import in_pieces
from frostline.sim.channel import OversizedFrame
from frostline.sim.meter import RECEIVE_MJ_PER_BYTE, SEND_MJ_PER_BYTE

BYTES_PER_S = 250_000 / 8

Serve = Callable[[int, bytes], bytes | None]  # a mote's frames end to end, or None if it gives none


@dataclass(slots=True)
class LinkUsage:
    """Bytes are frames' payloads, as the drone sent and received them. The rest counts lost frames too."""

    received_bytes: int = 0
    sent_bytes: int = 0
    air_s: float = 0.0
    energy_mj: float = 0.0  # the mote's


class DroneLink:
    """Implements `drone.flight.RadioLink` over any host of motes."""

    def __init__(self, serve: Serve, now_s: Callable[[], float], loss: float, rng: random.Random) -> None:
        self.now_s = now_s
        self.bills: dict[int, LinkUsage] = defaultdict(LinkUsage)  # by mote
        self._serve = serve
        self._loss = loss
        self._rng = rng

    def total(self) -> LinkUsage:
        return LinkUsage(*map(sum, zip(*map(astuple, self.bills.values()), strict=True)))

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        if len(frame) > FRAME_BYTES:
            raise OversizedFrame(mote, len(frame))
        bill = self.bills[mote]
        bill.sent_bytes += len(frame)
        bill.air_s += (len(frame) + OVERHEAD_BYTES) / BYTES_PER_S
        if self._is_lost() or (burst := self._serve(mote, frame)) is None:
            return []
        frames = in_pieces(burst, FRAME_BYTES)
        air_bytes = len(burst) + len(frames) * OVERHEAD_BYTES
        bill.air_s += air_bytes / BYTES_PER_S
        bill.energy_mj += (len(frame) + OVERHEAD_BYTES) * RECEIVE_MJ_PER_BYTE + air_bytes * SEND_MJ_PER_BYTE
        arrived = [frame for frame in frames if not self._is_lost()]
        bill.received_bytes += sum(map(len, arrived))
        return arrived

    def _is_lost(self) -> bool:
        return self._rng.random() < self._loss
