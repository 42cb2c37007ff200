# A50: a flight never ended if its radio's clock stopped

**Who found it.** An independent stress test.

**How it showed.** With every report of the drone's co-processor at one tick, `fly --wait 10` still ran after two minutes, and said nothing.

**The cause.** Every wait of such a drone is by the co-processor's ticks, and nothing held those against real time.

**The fix.** A co-processor whose time moves by under 0.2 s in 20 real seconds of waiting is down for the rest of the flight. So the flight lands, names its radio, and calls no roll. No one wait counts for over a second, since a pause is no fault of the radio.

**A wrong guess.** The first mend let a new session bring the radio back. An independent test of it showed that each `Hello` sets the stopped clock, so the flight went on for ever. It also missed a clock that crawls.

**Not covered.** The two hangs of K1, on a starved bench, have not been traced.

**The test.** `test_a_call_ends_though_the_coprocessors_clock_has_stopped` in `tests/device/test_drone_radio.py`.

**What it cost.** Nothing with a sound radio.
