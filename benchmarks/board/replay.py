"""Plays one mote's trace again, alone and on a full flash, then has the drone visit it, and reboots it."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from benchmarks.board.trace import Call, Sent, Trace
from frostline.coding.shares import Coding
from frostline.drone.dump import take_all
from frostline.drone.state import SurveyState
from frostline.drone.verdicts import window_start_s
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats.answer import NONCE_BYTES, FlightId
from frostline.formats.frames import RoundName
from frostline.formats.share import pack_share
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES
from frostline.mote.link.orders import Result
from frostline.mote.mote import Mote
from frostline.mote.protocols import with_shape
from frostline.mote.store.store import deploy
from frostline.sim.bytecodes import caches

_LAPS_FILLED = 1.5  # of the flash, so that pages are being erased for room
_FILLED_AFTER_S = 200


class Step(NamedTuple):
    """One call into the mote."""

    phase: str  # "boot", "running" or "visit"
    clock_s: float
    play: Callable[[], None]


class FixedFlash:
    """A chip whose bytes are all allocated beforehand, so that none count towards the mote's heap."""

    def __init__(self) -> None:
        self._bytes = memoryview(bytearray(b"\xff" * FLASH_BYTES))
        self.bytes_read = 0

    def read(self, offset: int, size: int) -> bytes:
        self.bytes_read += size
        return bytes(self._bytes[offset : offset + size])

    def program(self, offset: int, data: bytes) -> None:
        held = self._bytes[offset : offset + len(data)]
        held[:] = (int.from_bytes(held) & int.from_bytes(data)).to_bytes(len(data))

    def erase(self, block: int) -> None:
        self._bytes[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES] = b"\xff" * BLOCK_BYTES

    def sync(self) -> None:
        pass


class Replay:
    """The mote's host. All that is not the mote's is allocated here, before the first step."""

    def __init__(self, trace: Trace, requests: list[bytes]) -> None:
        self.sent = Sent()
        self.flash = FixedFlash()
        self.mote: Any = None
        self._trace = trace
        self._calls = trace.calls()
        self._requests = requests
        self._config = with_shape(trace.survey.config_of(trace.mote))
        self._rng = Random()
        self._rng.setstate(trace.rng_state)
        self._clock_s = trace.boot_clock_s
        deploy(self.flash, FLASH_BYTES)

    def steps(self) -> Iterator[Step]:
        """The caller plays each before it takes the next."""
        yield from self.life()
        for request in self._requests:
            yield Step("visit", self._clock_s, partial(self._serve, request))
        self.mote = None
        yield Step("boot", self._clock_s, self._boot)

    def life(self) -> Iterator[Step]:
        self._boot()
        is_full = False
        for call in self._calls:
            if not is_full and self._clock_s > self._trace.boot_clock_s + _FILLED_AFTER_S:
                self._fill_flash()
                is_full = True
            self._clock_s = call[2]
            yield Step("running", self._clock_s, partial(self._make, call))

    def ask(self, request: bytes) -> list[bytes]:
        """For the drone that makes up the `requests` of later replays."""
        self._requests.append(request)
        return list(self.mote.handle_request(request, self._clock_s))

    def _boot(self) -> None:
        self.mote = Mote(self._config, self.flash, self._rng, self._clock_s, self._trace.survey.protocol)
        self._take_outputs()

    def _fill_flash(self) -> None:
        """With sealed pages from before the window, since to simulate their hours would take long."""
        pages, store = self.mote.state.pages, self.mote.state.store
        store.room.kept_s = -1  # a new mote can date nothing from before its window
        share = pack_share(Coding(1, 1, 1, 1), 0, 0, [bytes(range(200))])
        for place in range(int(_LAPS_FILLED * FLASH_BYTES / len(share))):
            name = RoundName(0, (1 << 31) + place).pack()
            pages.note_outcome(name, pages.add_share(name, [share], True, 0), 1, 1, 0)
            store.pages.note = 0

    def _make(self, call: Call) -> None:
        method, arguments, clock_s = call
        getattr(self.mote, method)(
            *([Result(*arguments)] if method == "handle_radio" else arguments), clock_s
        )
        self._take_outputs()

    def _serve(self, request: bytes) -> None:
        for _ in self.mote.handle_request(request, self._clock_s):
            pass

    def _take_outputs(self) -> None:
        self.sent.add(self.mote.outbox)
        self.sent.add_order(self.mote.take_order())
        for queue in self.mote.outbox, self.mote.notices, self.mote.events:
            queue.clear()


def requests_of_a_visit(trace: Trace, sent: Sent) -> list[bytes]:
    """Those of a drone that takes all that the mote has, at the end of its trace."""
    requests: list[bytes] = []
    replay = Replay(trace, requests)
    for step in replay.life():
        step.play()
    if replay.sent != sent:
        raise RuntimeError(f"mote {trace.mote} sent other frames alone than it did in the mesh")
    survey, now_s = trace.survey, step.clock_s
    rosters = SurveyState.at_deployment(survey.deployed)
    context = VisitContext(survey, rosters, lambda: now_s, window_start_s(survey, now_s), 1)
    work = partial(take_all, FlightId(now_s, bytes(NONCE_BYTES)), context)
    if not run_dialogue(visit_mote(context, trace.mote, work), replay.ask):
        raise RuntimeError(f"mote {trace.mote} did not answer the drone")
    return requests


def empty_caches() -> None:
    for _, _, cache in caches():
        cache.cache_clear()


@contextmanager
def without_caches() -> Iterator[None]:
    """The `lru_cache`s are sized for a simulator, whose motes share them. A board would have none."""
    with ExitStack() as stack:
        for module, key, cache in list(caches()):
            stack.enter_context(patch.object(module, key, cache.__wrapped__))
        yield
