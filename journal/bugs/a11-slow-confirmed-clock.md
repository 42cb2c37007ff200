# A11: a slow clock that was confirmed left an hour falsely `complete`

**Found by** an independent test of the admitted suspects, on real daemons.

**How it showed.** A drone two hours slow, with `--trust-clock`, met three wiped motes. After two flights with the right clock, the hour of a reading that they had lost was `complete` without it.

**Cause.** A loss stays dated by the first visit after it, and so does every cover that rests on it.

**Mend.** The record notes which motes each clock has overruled (`drone/slow_clocks.py`). If half or more of those that a later trusted flight meets lag behind it, all horizons and covers dated in between are taken to be later by that lag. This is saved before a clock is set, since the setting wipes out the evidence.

To void all that was dated meanwhile would be simpler, but a clock that was five minutes slow for a season would then cost the season.

**Test.** `test_a_right_flight_undoes_what_a_slow_clock_dated` and the two after it, in `tests/device/test_flight_mishaps.py`.

**Cost.** Motes that were once overruled and then fall back together look the same, and may cost a gap. A flight that overrules motes saves its record at each.
