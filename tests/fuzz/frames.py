"""A seeded fuzzer for frames. A case is one hostile frame.

A mote replays its trace of a real season up to some point, and from there on hostile frames come between the
real ones. Most bear valid tags, as a captured mote's would. Each siege uses only a few kinds, because with
all of them the round would end before any got deep.
"""

import random
from collections import Counter, deque
from contextlib import suppress
from copy import copy
from typing import Any

from frostline.formats import frames, hops, waves
from frostline.formats.cargo import CARGO_BYTES
from frostline.formats.frames import KINDS, Message, open_frame, pack_frame, sign_frame
from frostline.formats.hops import Hop
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.marks import PLACES_MAX
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.eavesdropping import kind_of
from tests.support.hostile import (
    assert_no_wrong_value,
    bend,
    field,
    integer,
    integers_in,
    invent,
    mutate,
    recording,
    run_cases,
)
from tests.support.mote_host import Input, MoteHost
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.scripted_round import Listener, changed, frames_of, hop_in
from tests.support.stages import branch_of, stage_of

_CASES_PER_SIEGE = 250
_KINDS = (*KINDS, *hops.KINDS)


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a hang, a long frame, a table past its cap or a wrong value. Return how far the
    cases got."""
    return run_cases(lambda rng, reached: _Siege(rng, reached).lay(), seed, range(0, cases, _CASES_PER_SIEGE))


class _Siege:
    def __init__(self, rng: random.Random, reached: Counter[str]) -> None:
        self._rng, self._reached = rng, reached
        self._recorded = recording(DEFAULT_PROTOCOL)
        trace = rng.choice(self._recorded.traces)
        self._host: MoteHost = trace.boot()
        self._events = deque(trace.events)
        self._heard = [event.arguments for event in trace.events if event.method == "receive_frame"]
        self._kinds = rng.sample(_KINDS, rng.choice([1, 2, 4, len(_KINDS)]))
        self._repeats = rng.choice([0, 0, 0.95])  # the chance of the last message again, from a crowd
        self._last: Any = None
        self._listener = Listener()
        self._train: deque[tuple[int, bytes]] = deque()  # the rest of a long message
        self._recent: deque[tuple[int, Message]] = deque(maxlen=40)
        self._likely = deque([self._host.config.mote], maxlen=rng.choice([8, 60]))

    def lay(self) -> None:
        rng, host, events = self._rng, self._host, self._events
        calm = max(self._start() - self._recent.maxlen, 0)
        host.play(events.popleft() for _ in range(calm))
        self._go_on(self._recent.maxlen)
        real_per_hostile = rng.choice([0.1, 1, 4])
        for _ in range(_CASES_PER_SIEGE):
            self._reached[stage_of(host.mote) or "between rounds"] += 1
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
                by_kind.setdefault(kind_of(event.arguments[1]), []).append(place)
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
            if opened := open_frame(host.config.mesh_key, sender, frame):
                self._recent.append((sender, opened[0]))
                self._likely += integers_in(opened[0])
            elif hop := hop_in(host.config.mesh_key, sender, frame):
                with suppress(Malformed, IndexError):  # one of its own
                    self._recent.append((sender, self._listener.message_in(hop) or hop))

    def _hostile_frame(self) -> tuple[int, bytes]:
        rng = self._rng
        sender, frame = rng.choice(self._heard)
        way = rng.choices(["random", "mutated", "replayed", "tagged"], [1, 1, 2, 16])[0]
        self._reached[way] += 1
        if way != "tagged":
            noise = rng.randbytes(rng.randrange(2 * FRAME_BYTES))
            return sender, {"random": noise, "mutated": mutate(rng, frame), "replayed": frame}[way]
        while not self._train:
            sender, message = self._hostile_message()
            made = self._frames_of(sender, message)
            if made and max(map(len, made)) <= FRAME_BYTES:
                self._reached[_kind(message).__name__] += 1
                self._train += [(sender, frame) for frame in made]
            else:
                self._last = None
        return self._train.popleft()

    def _frames_of(self, sender: int, message: Any) -> list[bytes]:
        rng, key = self._rng, self._host.config.mesh_key
        is_garbled = rng.random() < 0.1
        if type(message) in KINDS:
            body = pack_frame(key, sender, rng.randrange(256), message)[: -frames.MAC_BYTES]
            return [sign_frame(key, sender, (mutate(rng, body) or b"\0") if is_garbled else body)]
        way, at = self._way_from(sender)
        if isinstance(message, waves.Report) and 0 < len(message.sums) < waves.SUMS:
            message.sums = [*message.sums, *[0] * waves.SUMS][
                : waves.SUMS
            ]  # the layout has no way to say fewer
        if isinstance(message, waves.Report):  # nor a reading of an impossible length, which garbling gives
            message.cargo = [one.ljust(CARGO_BYTES - PAYLOAD_BYTES)[:CARGO_BYTES] for one in message.cargo]
        raw = message.body if isinstance(message, Hop) else message.pack()
        raw = mutate(rng, raw) if is_garbled else raw
        if isinstance(message, Hop) or len(way) > at + 2:
            return [Hop(_kind(message), way, at, raw).pack(key)]
        return frames_of(key, way, type(message), raw[: hops.FRAGMENTS_MAX * hops.FRAGMENT_BYTES])

    def _way_from(self, sender: int) -> tuple[list[int], int]:
        """A detour ends at the mote or passes through it. The second value is the sender's place."""
        rng, own = self._rng, self._host.config.mote
        if rng.random() < 0.9:
            return [sender, own], 0
        self._reached["by a detour"] += 1
        others = rng.choices([own, *(mote for mote, _ in self._recent)], k=rng.randint(1, 2))
        at = rng.randint(len(others) - 1, 1)
        return [*others[:at], sender, own, *others[at:]], at

    def _hostile_message(self) -> tuple[int, Any]:
        rng, host = self._rng, self._host
        kind, likely = rng.choice(self._kinds), [*self._likely, host.config.mote, host.config.mote]
        if self._last and rng.random() < self._repeats:
            return rng.randrange(PLACES_MAX), _bent(rng, self._last, likely)
        like = [entry for entry in self._recent if _kind(entry[1]) is kind]
        sender = rng.choice(self._heard)[0]
        if like and rng.random() < 0.7:
            sender, message = rng.choice(like)
            message = _bent(rng, message, likely)
        elif kind in KINDS:
            message = invent(rng, kind, likely)
        else:
            message = Hop(kind, [], 0, field(rng, bytes, likely))
        peers = current.peers() if (current := branch_of(host.mote)) else []
        self._last = message
        return rng.choice([sender, sender, rng.choice(peers or [sender]), rng.randrange(PLACES_MAX)]), message


def _kind(message: Any) -> type:
    return message.kind if isinstance(message, Hop) else type(message)


def _bent(rng: random.Random, value: Any, likely: list[int]) -> Any:
    """A copy with one thing changed, at any depth."""
    if isinstance(value, tuple):
        return bend(rng, value, [*integers_in(value), *likely])
    if isinstance(value, int):
        return integer(rng, [value, *likely])
    if isinstance(value, bytes):
        return mutate(rng, value)
    if isinstance(value, dict):
        return value | {integer(rng, likely): integer(rng, likely)}
    if isinstance(value, list):
        at = rng.randrange(len(value) or 1)
        return (
            value[:at]
            + [_bent(rng, one, likely) for one in value[at : at + 1]] * rng.choice([0, 1, 1, 1, 9])
            + value[at + 1 :]
        )
    name = "body" if isinstance(value, Hop) else rng.choice(list(vars(value)))
    return changed(copy(value), **{name: _bent(rng, getattr(value, name), likely)})
