"""Timers within timers, at another tempo."""

import random

from frostline.formats.packing import pack_integers
from frostline.mote.state import SHORT_OUTAGE_S
from frostline.mote.store import registers
from frostline.mote.time.clock import Clock
from frostline.mote.time.timers import Timers


class Counted(Timers):
    firings = 0

    def fire(self) -> None:
        self.firings += 1
        assert self.firings < 5, "called again and again at one instant"
        super().fire()


def test_a_deadline_at_the_edge_of_rounding_does_not_spin() -> None:
    rng = random.Random(1)
    for _ in range(2_000):
        monotonic_s, timeout_scale = rng.uniform(0, 1e6), rng.randint(2, 12) / 8
        clock = Clock(monotonic_s, monotonic_s)
        outer = Timers(clock)
        inner = Counted(clock, outer, timeout_scale)
        inner.after(0, lambda: None)
        inner.after(1e-3 / timeout_scale + rng.uniform(-1e-10, 1e-10), lambda: None)
        outer.fire()


def test_inner_seconds_are_scaled() -> None:
    clock = Clock(0, 0)
    outer, fired = Timers(clock), []
    Timers(clock, outer, 0.25).after(8, lambda: fired.append(clock.monotonic_s))
    for second in range(5):
        clock.advance(second)
        outer.fire()
    assert fired == [2]


def test_a_state_too_old_for_timers_counts_as_lost(host) -> None:
    host.mote.state.store.registers.put(registers.STATE, pack_integers((1 << 48, 0, 0, 0, 0, 0)))
    mote = host.reboot().mote
    assert mote.clock.monotonic_s == SHORT_OUTAGE_S
    assert mote.clock.is_in_doubt and mote.roster.is_in_doubt
