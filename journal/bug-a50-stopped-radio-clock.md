# A50: a flight never ended if its radio's clock stopped

**Who found it.** An independent stress test.

**How it showed.** With every report of the drone's co-processor at one tick, `fly --wait 10` still ran after two minutes, and said nothing.

**The cause.** Every wait of such a drone is by the co-processor's ticks, and nothing held those against real time.

**The fix.** A co-processor whose tick has not moved in five sleeps and 20 real seconds is down, like a silent one. It stays down through a new session unless that moves the tick. So the flight lands, names its radio, and calls no roll.

**Weighed and dropped.** To raise the error only in a sleep is not enough: the line opens again, and each later wait begins anew.

**Not covered.** The two hangs of K1, on a starved bench, have not been traced.

**The test.** `test_a_call_ends_though_the_coprocessors_clock_has_stopped` in `tests/device/test_drone_radio.py`.

**What it cost.** Nothing with a sound radio.
