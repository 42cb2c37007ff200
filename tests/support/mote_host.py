"""One real mote, driven by hand or by a recorded trace of its inputs.

A mote is a function of its flash, its randomness and its inputs. So a trace recorded in a small mesh takes a
new mote to any state of a real round, with no need of the other 63.
"""

import random
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from frostline.drone.coverage import date_of
from frostline.drone.dump import judged, take_all
from frostline.drone.state import SurveyState
from frostline.drone.verdicts import window_start_s
from frostline.drone.visit_client import VisitClient, VisitContext, run_dialogue, visit_mote
from frostline.formats.answer import NONCE_BYTES, Answer, FlightId
from frostline.formats.frames import Message, open_frame, pack_frame
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import reading_id
from frostline.formats.survey import FRAME_BYTES, MoteConfig
from frostline.formats.visit import TimeSync, in_pieces
from frostline.formats.windows import Windows
from frostline.mote.mote import Mote
from frostline.mote.notices import id_in
from frostline.mote.openings import LATEST
from frostline.mote.ports import Flash, MoteFactory, ReadingEvent, Refused
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.time.clock import LAST_S
from frostline.mote.visit import Visit
from frostline.sim.flash import MemoryFlash, deployed
from tests.support.small_mesh import SURVEY

PAYLOAD = bytes(range(64))
SEGMENT_READINGS = 46  # of that payload, in one segment of the usual flash
MARGIN_S = 2 * HOUR_S  # beyond the window, for which nothing gives way
TESTBED_PACE = 360  # so that a test may let a mote's time run in mid-visit,
TESTBED_VALID_S = 5 * TESTBED_PACE  # for so long


def blank(kind: Any, **fields: object) -> Any:
    """A message that is all zeros but for these fields."""
    return kind(**{name: annotation() for name, annotation in kind.__annotations__.items()} | fields)


class _OneKey(NamedTuple):
    """As much of a survey as a visit needs."""

    config: MoteConfig
    start_unix_s: float | None = None
    clock_speed: float = 1
    master_key: bytes = bytes(32)  # under which no sizing that the mote may tell of is signed

    @property
    def windows(self) -> Windows:
        return Windows(self.config.window_s)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.config, name)

    @property
    def stripe_quorum(self) -> int:
        return self.config.quorum

    def key_of(self, mote: int) -> bytes:
        return self.config.own_key


def call_on(
    ask: Callable[[bytes], list[bytes]],
    config: MoteConfig,
    now_s: float,
    rosters: SurveyState | None = None,
    tries: int = 1,
    is_real: bool = False,
) -> Any:
    """A visit at that true time. If the mote answers, it returns the `Answer`, judged by itself."""
    survey: Any = _OneKey(config, 0 if is_real else None)
    rosters = rosters or SurveyState.at_deployment(config.deployed)
    context = VisitContext(
        survey,
        rosters,
        lambda: now_s,
        window_start_s(survey, now_s),
        tries,
        pace=1 if is_real else TESTBED_PACE,
    )
    business = partial(take_all, FlightId(now_s, bytes(NONCE_BYTES)), context)
    answer = run_dialogue(visit_mote(context, config.mote, business), ask)
    return answer and next(judged(context, [answer]))


def fetch_from(ask: Callable[[bytes], list[bytes]], config: MoteConfig, now_s: float) -> list[str]:
    """As the testbed's drone does. Return the readings that it has archived."""
    survey: Any = _OneKey(config)
    state, notices = SurveyState.at_deployment(config.deployed), {}
    context = VisitContext(survey, state, lambda: now_s, window_start_s(survey, now_s), 1, pace=TESTBED_PACE)
    take = partial(take_all, FlightId(now_s, bytes(NONCE_BYTES)), context, notices=notices)
    answer = run_dialogue(visit_mote(context, config.mote, take), ask)
    for notice in notices.values():
        run_dialogue(visit_mote(context, config.mote, partial(VisitClient.fetch, request=notice)), ask)
    return [reading_id(one.raw) for one in answer.readings] if answer else []


def pull(mote: Mote, config: MoteConfig, clock_s: float) -> Answer:
    """Like any visit it tells the time, which is taken to be the mote's own."""
    answer = call_on(lambda frame: list(mote.handle_request(frame, clock_s)), config, max(clock_s, 0))
    assert answer, "the mote did not answer the drone"
    return answer


def begin_visit(mote: Mote) -> None:
    """As an opening and its first request do."""
    mote._view.note_opening(one := Visit(b"", LATEST, b""))
    mote._view.begin_visit(one)


class MoteHost:
    """Hosts one mote, and fails the test if it overfills a frame or leaves its timer in the past."""

    def __init__(
        self,
        flash: Flash | None = None,
        clock_s: float = 0.0,
        config: MoteConfig | None = None,
        protocol: str = DEFAULT_PROTOCOL,
        rng: random.Random | None = None,
    ) -> None:
        self.flash = flash or MemoryFlash(deployed())
        self.clock_s = clock_s
        self.config = config or SURVEY.config_of(0)
        self.mote = Mote(self.config, self.flash, rng or random.Random(clock_s), clock_s, protocol)
        self.sent: list[bytes] = []
        self.notices: list[ReadingEvent] = []
        self._protocol = protocol
        self._collect()

    def reboot(self, down_s: float = 1.0) -> "MoteHost":
        self.flash.cut_power(random.Random(self.clock_s))
        return MoteHost(self.flash, self.clock_s + down_s, self.config, self._protocol)

    def call(self, method: str, *arguments: object) -> Any:
        try:
            result = getattr(self.mote, method)(*arguments, self.clock_s)
            return (b"".join(result) or None) if method == "handle_request" else result
        finally:
            self._collect()

    def wait(self, seconds: float) -> None:
        self.wait_until(self.clock_s + seconds)

    def wait_until(self, clock_s: float) -> None:
        rings = 0
        while (alarm_s := self.mote.wake_at_s) < clock_s:
            rings = rings + 1 if alarm_s <= self.clock_s else 0
            assert rings < 5, "the alarm rings again and again at one instant"
            self.clock_s = max(self.clock_s, alarm_s)
            self.call("handle_timer")
        self.clock_s = max(self.clock_s, clock_s)

    def play(self, events: Iterable["Input"]) -> None:
        for method, arguments, clock_s in events:
            self.wait_until(clock_s)
            self.call(method, *arguments)

    def jump(self, seconds: float) -> None:
        """The clock jumps, or the mote slept: it cannot tell which."""
        self.clock_s += seconds
        self.call("handle_timer")

    def offer(self, payload: bytes = PAYLOAD) -> str:
        return self.call("submit_reading", payload)

    def offer_a_segment(self) -> str:
        """A reading, and then enough to close its segment, so that it can be erased."""
        return next(iter([self.offer() for _ in range(SEGMENT_READINGS + 1)]))

    def erased_for_room(self) -> list[str]:
        """The pending readings that give way to more, once no segment is free. Only a full segment can."""
        before = self.pending()
        del self.mote.state.store.chip.free[1:]
        with suppress(Refused):
            for _ in range(SEGMENT_READINGS):
                self.offer()
        left = set(self.pending())
        return [one for one in before if one not in left]

    def pending(self) -> list[str]:
        return [id_in(one.record) for one in self.mote.state.store.readings.pending()]

    def fetch(self) -> list[str]:
        """A flight archives its readings, and says so. Return those."""
        return fetch_from(self.ask, self.config, min(max(self.clock_s, 0), LAST_S - 1))

    def hear(self, sender: int, message: Message) -> None:
        frame = pack_frame(self.config.mesh_key, sender, 0, message)
        self.call("receive_frame", sender, frame)

    def said(self, kind: type) -> list[Any]:
        opened = map(partial(open_frame, self.config.mesh_key, self.config.mote), self.sent)
        return [message for message, _ in filter(None, opened) if isinstance(message, kind)]

    def ask(self, frame: bytes) -> list[bytes]:
        return in_pieces(self.call("handle_request", frame) or b"", FRAME_BYTES)

    def visit(self, now_s: float | None = None, rosters: SurveyState | None = None) -> Answer:
        """All that it has, as the drone judges it. True time is the host's clock, unless it is given."""
        now_s = min(max(self.clock_s, 0), LAST_S - 1) if now_s is None else now_s
        answer = call_on(self.ask, self.config, now_s, rosters)
        assert answer, "the mote did not answer the drone"
        return answer

    def pull(self) -> Answer:
        return self.visit()

    def tell_time(self, now_s: float) -> None:
        """What a visit does to the clock, without the visit."""
        self.call("handle_timer")
        begin_visit(self.mote)
        self.mote._view.take_time_sync(blank(TimeSync, earliest_s=date_of(now_s), latest_s=date_of(now_s)))

    def _collect(self) -> None:
        for frame in self.mote.outbox:
            assert len(frame) <= FRAME_BYTES, f"a frame of {len(frame)} bytes"
        self.sent += self.mote.outbox
        self.notices += self.mote.notices
        self.mote.outbox.clear()
        self.mote.notices.clear()


class Input(NamedTuple):
    """One call on a mote."""

    method: str
    arguments: tuple[Any, ...]
    clock_s: float


class InputTrace(NamedTuple):
    """One life of one mote."""

    boot: Callable[[], MoteHost]
    events: list[Input]


def recorder(traces: list[InputTrace]) -> MoteFactory:
    """Makes real motes that each add a trace to the list."""

    def make(
        config: MoteConfig, flash: MemoryFlash, rng: random.Random, clock_s: float, protocol: str
    ) -> Mote:
        snapshot, seed = flash.snapshot(), rng.random()
        trace = InputTrace(
            lambda: MoteHost(MemoryFlash(snapshot), clock_s, config, protocol, random.Random(seed)), []
        )
        traces.append(trace)
        mote = Mote(config, flash, random.Random(seed), clock_s, protocol)

        def recording(method: str, real: Callable[..., Any]) -> Callable[..., Any]:
            def call(*arguments: Any) -> Any:
                trace.events.append(Input(method, arguments[:-1], arguments[-1]))
                return real(*arguments)

            return call

        for method in "receive_frame", "handle_timer", "submit_reading", "handle_request":
            setattr(mote, method, recording(method, getattr(mote, method)))
        return mote

    return make
