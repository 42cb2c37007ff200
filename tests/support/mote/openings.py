"""A mote under a drone whose openings can be recorded and replayed."""

from collections.abc import Callable
from itertools import count, cycle

import pytest

from frostline.drone import visit_client
from frostline.drone.visit_client import probe_for
from frostline.formats.call import pack_call
from frostline.formats.limits import HOUR_S
from frostline.formats.visit import OpenRequest
from tests.support.drone.flights import kind_of_request
from tests.support.mote_host import MoteHost, call_on
from tests.support.small_mesh import SURVEY

CALL = pack_call([])
DAY_S = 24 * HOUR_S
MANY = 40  # sorties, which is more than a mote remembers


class Sky:
    """One mote, the sorties over it, and somebody who records their openings and probes."""

    def __init__(self, patch: pytest.MonkeyPatch) -> None:
        self.now_s = 100.0 * DAY_S
        self.host = MoteHost(clock_s=self.now_s)
        self.rate = 1.0  # of the mote's clock
        self.recorded: list[bytes] = []
        self.meddle: Callable[[], object] = lambda: None  # before and after each frame of the drone's
        self._patch, self._sorties = patch, count()

    def wait(self, seconds: float) -> None:
        self.now_s += seconds
        self.host.wait(seconds * self.rate)

    def replay(self, frames: list[bytes], at_once: int = 3) -> None:
        turns = cycle(frames)
        self.meddle = lambda: [self.host.ask(next(turns)) for _ in range(at_once)]

    def spend(self, frames: int) -> None:
        budget = self.host.mote.radio.budget
        budget.charge(max(frames - budget.spent(), 0))

    def take_off(self) -> None:
        self._patch.setattr(visit_client, "_SORTIE", next(self._sorties).to_bytes(4), raising=False)
        self._patch.setattr(visit_client, "_OPENINGS", count())

    def probe(self, lead_s: float = 0) -> bytes:
        return probe_for(SURVEY, self.now_s + lead_s, 0).request_frame(0)

    def fly(self, lead_s: float = 0, unheard_s: int = 0, link_s: float = 0.02) -> bool:
        """Whether one try at a visit came to its end, after a probe had its reply in 20 s overhead."""
        self.take_off()
        for passed_s in range(0, unheard_s + 20, 2):
            for _ in range(8):
                self.host.ask(CALL)
                self.wait(0.25)
            if self._ask(self.probe(lead_s), 0) and passed_s >= unheard_s:
                now_s, config = self.now_s + lead_s, self.host.config
                return bool(call_on(lambda frame: self._ask(frame, link_s), config, now_s))
        return False

    def _ask(self, frame: bytes, link_s: float) -> list[bytes]:
        self.meddle()
        self.recorded += [frame] * (kind_of_request(frame) is OpenRequest)
        reply = self.host.ask(frame)
        self.wait(link_s)
        self.meddle()
        return reply
