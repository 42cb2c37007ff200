"""A seeded fuzzer for the link layer `csl`. A case is one outcome of a mote's radio.

A real mote runs on a radio that keeps to the contract of timed orders, and otherwise says what it likes: any
frame at any sample, any ending of any action. Most frames bear valid MACs, as a captured mote's would.
Between outcomes the clock jumps, the mote reboots on a bent hint, and its MAC is given frames to send.
"""

import random
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from typing import Any

from frostline.formats import csl
from frostline.formats.cc2420 import DRONE_CALL_S, SAMPLE_S, TICKS_PER_S
from frostline.formats.frames import KINDS, MAC_BYTES, pack_frame
from frostline.formats.hops import Fragment
from frostline.formats.records import HintRecord, to_unsigned
from frostline.formats.survey import FRAME_BYTES, FRAMES_PER_HOUR, HOUR_S, MOTES_MAX
from frostline.mote.link.mac import Parcel
from frostline.mote.link.orders import LATE, Result
from frostline.mote.link.timed_orders import (
    ANYONE,
    WAKE_UP_TICKS,
    Heard,
    Outcome,
    Receive,
    TimedOrder,
    Transmit,
)
from frostline.mote.link_layers.csl.timing import CYCLE
from frostline.mote.ports import Refused
from frostline.sim.air import Radio
from frostline.sim.crystal import Crystal
from frostline.sim.timed_radio import checked_copy
from tests.support.hostile import integer, invent, mutate, run_cases
from tests.support.mote_host import MoteHost
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.small_mesh import SURVEY

_CASES_PER_SIEGE = 500
_YEAR_S = 365 * 24 * HOUR_S
_JUMPS_S = 0.01, 3, 100, 0.4321 * HOUR_S, 30 * HOUR_S, _YEAR_S, 9 * _YEAR_S
_ORDERS_AT_ONE_INSTANT = 20
_REPLACED_KEPT = 3  # orders, of which the radio may have begun any


def run(seed: int, cases: int) -> Counter[str]:
    """Raise on a crash, a hang, an impossible order, a radio left deaf, a table past its cap or too many
    frames. Return how far the cases got."""
    return run_cases(lambda rng, reached: _Siege(rng, reached).lay(), seed, range(0, cases, _CASES_PER_SIEGE))


class _Siege:
    def __init__(self, rng: random.Random, reached: Counter[str]) -> None:
        self._rng, self._reached = rng, reached
        config = replace(SURVEY, link_layer="csl").config_of(rng.choice([0, 7]))
        self._key, self._me = config.mesh_key, config.mote
        self._host = MoteHost(clock_s=rng.choice([0, 0, 1e4]), config=config, rng=random.Random(rng.random()))
        self._others = rng.choice(
            [[1], [1, 2, 3], range(70), range(MOTES_MAX - 30, MOTES_MAX), range(MOTES_MAX)]
        )
        self._absurd = rng.choice([0, 0.02, 0.3, 0.9])  # the chance of each field
        # Fields of a train, and a call's report, about which the neighbours tell the same lie every time
        self._lies = {place: rng.choice([0, integer(rng, [0])]) for place in range(5) if rng.random() < 0.2}
        self._answered = rng.choice([0, 0.5, 0.95])  # the chance that listening brings a frame
        self._upsets = rng.choice([0, 0.005, 0.1])
        self._busy = rng.choice([0, 0.1, 1])  # the chance that the MAC is given something
        self._drift = rng.choice([0, 0, 70e-6, 1e-3])  # of the neighbours' clocks
        self._celsius = rng.choice([[None], [-5, -4], [-128, 25, 127]])
        self._radio = Radio(self._me, Crystal(rng))
        self._orders: list[TimedOrder] = []
        self._aired: list[Heard] = []
        self._sent_s = [self._host.clock_s] * rng.choice([0, 0, 1_300, 1_470])  # since the last jump
        for _ in self._sent_s:
            self._host.mote.radio.budget.charge()
        self._host.call("handle_timer")

    def lay(self) -> None:
        rng, at_once = self._rng, 0
        for _ in range(_CASES_PER_SIEGE):
            before_s = self._host.clock_s
            self._take_order()
            if rng.random() < self._upsets:
                rng.choice([self._jump, self._jump, self._reboot])()
            else:
                if rng.random() < self._busy:
                    self._use_mac()
                self._end_order()
            at_once = at_once + 1 if self._host.clock_s == before_s else 0
            assert at_once < _ORDERS_AT_ONE_INSTANT, "orders end again and again at one instant"
            self._assert_within_budgets()

    @property
    def _layer(self) -> Any:
        return self._host.mote.radio.layer

    @property
    def _now(self) -> int:
        return int(self._host.clock_s * TICKS_PER_S // 1)

    def _assert_within_budgets(self) -> None:
        since_s = self._host.clock_s - HOUR_S
        assert len(self._sent_s) <= FRAMES_PER_HOUR or self._sent_s[-FRAMES_PER_HOUR - 1] <= since_s
        assert all(0 < link.prr_in < 1 for link in self._host.mote.radio.neighbours.table.values())
        assert_within_caps(self._host.mote)
        if self._rng.random() < 0.02:
            assert_small_tables_are_small(self._host.mote)

    # The radio

    def _take_order(self) -> None:
        if order := self._host.mote.take_order():
            assert isinstance(order, TimedOrder)
            checked_copy(self._radio, order)
            self._orders = [*self._orders, order][-_REPLACED_KEPT:]
            if order.sampling:
                assert order.sampling.period <= DRONE_CALL_S * TICKS_PER_S, "too few samples for the drone"
            else:
                assert order.action and _begins(order) < self._now + TICKS_PER_S, "no samples for the drone"
        assert self._orders, "the radio was left without an order"

    def _end_order(self) -> None:
        rng, host = self._rng, self._host
        self._take_order()
        is_sampled = rng.random() < self._answered / 3
        woken = rng.uniform(self._now, max(_begins(self._orders[-1]), self._now))
        order = self._orders[-1]
        while (ends := woken if is_sampled else _begins(order)) > host.mote.wake_at_s * TICKS_PER_S:
            host.wait_until(max(host.mote.wake_at_s, host.clock_s) + 1e-3)  # a timer may replace the order
            self._take_order()
            order, is_sampled = self._orders[-1], False
        if len(self._orders) > 1 and _begins(self._orders[-2]) <= ends and rng.random() < 0.3:
            order = self._orders[-2]  # the radio had begun it
            self._reached["replaced too late"] += 1
        outcome = Outcome(order)
        outcome.celsius = rng.choice(self._celsius)
        outcome.on_s = rng.choice([SAMPLE_S, 0.01, 0.01, 0.01, rng.random() ** 8])
        ends = max(int(ends), self._now)
        if is_sampled and order.sampling:
            self._sample(outcome, ends)
        elif order.action and (_begins(order) < self._now or rng.random() < 0.05):
            outcome.was_missed = True
            self._reached["missed"] += 1
        elif order.action:
            outcome.has_acted = True
            is_receive = isinstance(order.action, Receive)
            ends = (self._receive if is_receive else self._transmit)(outcome, order.action)
        self._sent_s += [host.clock_s] * outcome.frames_sent
        host.clock_s = max(host.clock_s, ends / TICKS_PER_S)
        self._tell(outcome)

    def _tell(self, result: Result) -> None:
        self._orders = []
        self._host.call("handle_radio", result)

    def _sample(self, outcome: Outcome, tick: int) -> None:
        rng = self._rng
        sender, to = rng.choice(self._others), rng.choice([self._me, ANYONE])
        if rng.random() < 0.4:
            lead = rng.choice([0, 16, 20, 100, rng.randrange(8_000), 0xFFFF])
            outcome.heard = [Heard(sender, to, b"", tick, tick + lead * WAKE_UP_TICKS)]
            self._reached["wake-up"] += 1
        else:
            outcome.heard = [self._heard(sender, csl.Beacon if to == ANYONE else csl.Call, tick)]
            outcome.frames_sent = int(to == self._me and outcome.order.ack is not None)

    def _receive(self, outcome: Outcome, action: Any) -> int:
        rng = self._rng
        self._reached[f"listening for {action.purpose}"] += 1
        if rng.random() >= self._answered:
            return int(action.give_up)
        kind = {"discovery": csl.Beacon, "trains": Fragment}.get(action.purpose, csl.Call)
        for _ in range(rng.randint(1, max(action.count, 1))):
            outcome.heard.append(self._heard(action.sender, kind, rng.randint(action.at, action.give_up)))
        outcome.frames_sent = int(action.ack is not None)
        return int(action.until)

    def _transmit(self, outcome: Outcome, action: Any) -> int:
        rng = self._rng
        self._reached[f"sending for {action.purpose}"] += 1
        if action.assess and rng.random() < 0.2:
            outcome.was_busy = True
            self._reached["busy"] += 1
            return _begins(outcome.order)
        outcome.frames_sent = len(action.frames)
        ends = int(action.at) + 150 * len(action.frames)
        self._aired.append(Heard(self._me, action.to, action.frames[0], 0))
        if action.wants_ack and rng.random() < self._answered:
            outcome.heard = [self._heard(action.to, csl.Ack, ends)]
        return ends

    # Frames

    def _heard(self, sender: int, kind: type, tick: int) -> Heard:
        rng = self._rng
        to = ANYONE if kind is csl.Beacon else self._me
        way = (
            rng.choice(["random", "replayed", "mutated", "of another kind"])
            if self._is_absurd()
            else "signed"
        )
        self._reached[way] += 1
        if way == "replayed" and self._aired:
            old = rng.choice(self._aired)
            return Heard(old.sender if old.to == to else sender, to, old.frame, tick)
        if way == "of another kind":
            kind = rng.choice([csl.Call, csl.Ack, csl.Beacon, Fragment])
        frame = (
            rng.randbytes(rng.randrange(FRAME_BYTES)) if way == "random" else self._frame(sender, kind, tick)
        )
        if way == "mutated":
            body = mutate(rng, frame[:-MAC_BYTES])[: FRAME_BYTES - MAC_BYTES]
            frame = csl._signed(self._key, sender, self._me if kind is csl.Call else ANYONE, body)
        self._aired.append(Heard(sender, to, frame, tick))
        return self._aired[-1]

    def _frame(self, sender: int, kind: type, tick: int) -> bytes:
        self._reached[kind.__name__] += 1
        while len(frame := self._any_frame(sender, kind, tick)) > FRAME_BYTES:
            pass
        return frame

    def _any_frame(self, sender: int, kind: type, tick: int) -> bytes:
        rng, key = self._rng, self._key
        stamp = self._field(round(tick * (1 + self._drift) + 1_000 * sender) % CYCLE, 1 << 22)
        level, is_unsteady = rng.randrange(8), self._is_absurd() and rng.random() < 0.2
        if kind is csl.Ack:
            return csl.pack_ack(key, sender, csl.Ack(level, is_unsteady, rng.choice([stamp, None])))
        if kind is csl.Beacon:
            links = tuple(self._field(usual) for usual in (self._me, 90, 2, 60)[: rng.choice([0, 2, 3, 4])])
            session, number = self._field(1, 256), self._field(rng.randrange(40), 256)
            flags = rng.random() < 0.3, is_unsteady
            beacon = csl.Beacon(*flags, stamp, session, number, rng.random() < 0.5, links)
            return csl.pack_beacon(key, sender, beacon, rng.choice([b"", b"", bytes(16)]))
        if kind is csl.Call:
            frames = rng.randint(1, 56)
            usual = frames, 700, 150 * frames, 0, rng.choice([0, 90])
            *fields, percent = (self._lies.get(place, self._field(each)) for place, each in enumerate(usual))
            train = csl.Train(*fields) if rng.random() < 0.4 else None
            messages = [self._message(sender) for _ in range(rng.randrange(3))]
            call = csl.Call(level, is_unsteady, stamp, rng.randrange(256), percent % 256, train, messages)
            is_too_long = any(len(message) > FRAME_BYTES for message in messages)
            return bytes(2 * FRAME_BYTES) if is_too_long else csl.pack_call(key, sender, self._me, call)
        return self._message(sender)

    def _message(self, sender: int) -> bytes:
        rng = self._rng
        if rng.random() < 0.5:
            return rng.randbytes(rng.randrange(20))
        message = invent(rng, rng.choice(KINDS), [0, 1, self._me, sender])
        return pack_frame(self._key, sender, 0, message)

    def _is_absurd(self) -> bool:
        return self._rng.random() < self._absurd

    def _field(self, usual: int, limit: int = 1 << 49) -> int:
        return integer(self._rng, [0, usual]) % limit if self._is_absurd() else usual

    # What else befalls the mote

    def _use_mac(self) -> None:
        rng, host, layer = self._rng, self._host, self._layer
        known = list(host.mote.radio.neighbours.table) or [1]
        to = rng.choice(known)
        match rng.randrange(8):
            case 0 | 1 | 2:
                layer.send(rng.randbytes(rng.randint(1, FRAME_BYTES)), rng.choice(KINDS), [to])
            case 3:
                for _ in range(rng.choice([1, 10, 70])):
                    layer.post(Parcel(rng.randbytes(FRAME_BYTES), Fragment, True, rng.random() < 0.5), to)
            case 4 if layer.can_share():
                frames = [rng.randbytes(FRAME_BYTES) for _ in range(rng.choice([1, 10, 70]))]
                layer.share(frames, rng.sample(known[:8], rng.randint(1, len(known[:8]))))
            case 5:
                layer.expect_calls(
                    "sampling", rng.choice([0, 0.25, 2, 60]), rng.choice([0, 9]), rng.random() * 99
                )
            case 6:
                layer.cancel(rng.choice(KINDS), to)
                layer.try_briefly(to)
            case _:
                with suppress(Refused):
                    host.offer(rng.randbytes(64))
        host.call("handle_timer")

    def _jump(self) -> None:
        rng, host = self._rng, self._host
        jump_s = rng.choice([-1, 1]) * rng.choice(_JUMPS_S)
        self._reached["jump"] += 1
        self._sent_s = []
        host.clock_s += jump_s
        if abs(jump_s) > DRONE_CALL_S or rng.random() < 0.5:
            self._tell(LATE)
        else:  # the radio does not notice, so no order is given up
            host.call("handle_timer")
            self._orders = self._orders[-1:]
            host.clock_s = max(host.clock_s, host.clock_s - jump_s)

    def _reboot(self) -> None:
        rng, host = self._rng, self._host
        time = [
            rng.choice([1, 1, -1]) * integer(rng, [0]) if self._is_absurd() else field
            for field in self._layer.time_hint() + host.mote.rounds._timetable.hint()
        ]
        with suppress(OSError, ValueError):  # a record that is too long
            host.mote.state.write(HintRecord(tuple(map(to_unsigned, time))))
        self._host, self._orders = host.reboot(rng.choice([0.1, 100, 5 * HOUR_S])), []
        self._reached["resumed" if self._layer.station.peers.table else "booted afresh"] += 1


def _begins(order: TimedOrder) -> int:
    """The tick at which its samples end."""
    action = order.action
    if isinstance(action, Transmit):
        return action.at - action.lead * WAKE_UP_TICKS
    return action.at if action else order.until
