"""A seeded fuzzer for frames. A case is one hostile frame.

A mote replays its trace of a real season up to some point, and from there on hostile frames come between the
real ones. Most bear valid tags, as a captured mote's would. Each siege uses only a few kinds, because with
all of them the round would end before any got deep.
"""

import random
from collections import Counter, deque
from contextlib import suppress

from frostline.formats import frames
from frostline.formats.frames import KINDS, Coded, Message, open_frame, pack_frame, sign_frame
from frostline.formats.survey import FRAME_BYTES, HOUR_S, MOTES_MAX
from frostline.mote.ports import Refused
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.fuzz.hostile import assert_no_wrong_value, bend, integers_in, invent, mutate, recording, run_cases
from tests.support.mote_host import Input, MoteHost
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps

_CASES_PER_SIEGE = 250
_KINDS = (*KINDS, Coded)


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a hang, a long frame, a table past its cap or a wrong value. Return how far the
    cases got."""
    return run_cases(lambda rng, reached: _Siege(rng, reached).lay(), seed, range(0, cases, _CASES_PER_SIEGE))


class _Siege:
    def __init__(self, rng: random.Random, reached: Counter[str]) -> None:
        self._rng, self._reached = rng, reached
        self._recorded = recording(rng.choice([DEFAULT_PROTOCOL]))
        trace = rng.choice(self._recorded.traces)
        self._host: MoteHost = trace.boot()
        self._events = deque(trace.events)
        self._heard = [event.arguments for event in trace.events if event.method == "receive_frame"]
        self._kinds = rng.sample(_KINDS, rng.choice([1, 2, 4, len(_KINDS)]))
        self._repeats = rng.choice([0, 0, 0.95])  # the chance of the last message again, from a crowd
        self._last: Message | None = None
        self._recent: deque[tuple[int, Message]] = deque(maxlen=40)
        self._likely = deque([self._host.config.mote], maxlen=rng.choice([8, 60]))

    def lay(self) -> None:
        rng, host, events = self._rng, self._host, self._events
        calm = max(self._start() - self._recent.maxlen, 0)
        host.play(events.popleft() for _ in range(calm))
        self._go_on(self._recent.maxlen)
        real_per_hostile = rng.choice([0.1, 1, 4])
        for _ in range(_CASES_PER_SIEGE):
            running = host.mote.rounds.election.running
            self._reached[f"at {running.state.name}" if running else "between rounds"] += 1
            self._play(Input("receive_frame", self._hostile_frame(), host.clock_s))
            assert_within_caps(host.mote)
            self._go_on(int(rng.random() + real_per_hostile))
        assert_small_tables_are_small(host.mote)
        host.wait(rng.choice([60, 60, 60, HOUR_S]))
        assert_no_wrong_value(host, self._recorded, 10, rng)
        assert_no_wrong_value(host.reboot(), self._recorded, 0, rng)

    def _start(self) -> int:
        """Just before a real frame of a random kind, so that rare stages get their turn."""
        by_kind: dict[type, list[int]] = {}
        for place, event in enumerate(self._events):
            if event.method == "receive_frame":
                by_kind.setdefault(frames.kind_of(event.arguments[1]), []).append(place)
        return self._rng.choice(self._rng.choice(list(by_kind.values())))

    def _go_on(self, events: int) -> None:
        for _ in range(events):
            if self._events:
                self._play(self._events.popleft())
            else:
                self._host.wait(1)

    def _play(self, event: Input) -> None:
        """Also eavesdrop both ways, for the nonces that the mote will ask for."""
        host = self._host
        host.sent.clear()
        with suppress(Refused):
            host.play([event])
        heard = [event.arguments] if event.method == "receive_frame" else []
        for sender, frame in heard + [(host.config.mote, frame) for frame in host.sent]:
            if opened := open_frame(host.config.mesh_key, host.round_name, sender, frame):
                self._recent.append((sender, opened[0]))
                self._likely += integers_in(opened[0])

    def _hostile_frame(self) -> tuple[int, bytes]:
        rng, host = self._rng, self._host
        key, name = host.config.mesh_key, host.round_name
        sender, frame = rng.choice(self._heard)
        way = rng.choices(["random", "mutated", "replayed", "tagged"], [1, 1, 2, 16])[0]
        self._reached[way] += 1
        if way != "tagged":
            noise = rng.randbytes(rng.randrange(2 * FRAME_BYTES))
            return sender, {"random": noise, "mutated": mutate(rng, frame), "replayed": frame}[way]
        while True:
            sender, message = self._hostile_message()
            if rng.random() < 0.1 and not isinstance(message, Coded):
                sender, message = self._by_detour(sender, message)
            frame = pack_frame(key, name, sender, rng.randrange(256), message)
            if rng.random() < 0.1:
                frame = sign_frame(key, name, sender, mutate(rng, frame[: -frames.MAC_BYTES]) or b"\0")
            if len(frame) <= FRAME_BYTES:
                self._reached[type(message).__name__] += 1
                return sender, frame
            self._last = None

    def _by_detour(self, origin: int, message: Message) -> tuple[int, Message]:
        """It ends at the mote, passes through it, or is a search that it may extend."""
        rng = self._rng
        likely = [self._host.config.mote] * 8 + [sender for sender, _ in self._recent]
        target, *helpers = rng.choices(likely, k=rng.randint(1, 4))
        route = origin, *helpers
        inner = frames.pack_inner(message)
        return rng.choice(route), frames.Detour.along(
            rng.randrange(128), target, rng.randrange(8), route, inner
        )

    def _hostile_message(self) -> tuple[int, Message]:
        rng, host = self._rng, self._host
        kind, likely = rng.choice(self._kinds), [*self._likely, host.config.mote, host.config.mote]
        if self._last and rng.random() < self._repeats:
            return rng.randrange(MOTES_MAX), _fit(bend(rng, self._last, [*integers_in(self._last), 0]))
        like = [entry for entry in self._recent if type(entry[1]) is kind]
        if like and rng.random() < 0.7:
            sender, message = rng.choice(like)
            message = bend(rng, message, likely)
        else:
            sender, message = rng.choice(self._heard)[0], invent(rng, kind, likely)
        current = host.mote.rounds.election.round
        peers = list(current.tree.heard_s) if current else []
        sender = rng.choice([sender, sender, rng.choice(peers or [sender]), rng.randrange(MOTES_MAX)])
        self._last = _fit(message)
        return sender, self._last


def _fit(message: Message) -> Message:
    """A Coded frame has seven bits for its number and its flag."""
    return message._replace(number=message.number % 128) if isinstance(message, Coded) else message
