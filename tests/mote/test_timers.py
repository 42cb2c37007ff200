from frostline.formats.packing import pack_integers
from frostline.mote.state import SHORT_OUTAGE_S
from frostline.mote.store import registers
from frostline.mote.time.clock import Clock
from frostline.mote.time.timers import Timers


def test_actions_run_by_their_deadlines_and_at_one_deadline_in_the_order_given() -> None:
    clock = Clock(0, 0)
    timers, fired = Timers(clock), []
    for name, delay_s in zip("abcd", (3, 2, 3, 5), strict=True):
        timers.after(delay_s, lambda name=name: fired.append(name))
    clock.advance(3 - 1e-6)
    timers.fire()
    assert (fired, timers.next_s) == (["b", "a", "c"], 5)


def test_a_state_too_old_for_timers_counts_as_lost(host) -> None:
    host.mote.state.store.registers.put(registers.STATE, pack_integers((1 << 48, 0, 0, 0, 0, 0)))
    mote = host.reboot().mote
    assert mote.clock.monotonic_s == SHORT_OUTAGE_S
    assert mote.clock.is_in_doubt and mote.roster.is_in_doubt
