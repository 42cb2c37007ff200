# `check` took a roster for stored on a flash that took no writes

**Who found it.** `frostline torture --aimed --wear --seeds 81`.

**How it showed.** `check` said that five motes were `behind` after their lost hours had left the window. The drone was right.

**The cause.** They rejoined at hour 14.9, when five of the old roster's nine motes could write nothing. Those five could still have sealed under it, until the flight of hour 23.9. The checker took it to have closed at hour 14.9.

**The fix.** For the rule on how long a mote may be `behind`, a flight gives no roster to a mote whose every write fails then. That follows from the run's faults, and not from the drone's word.
A flash that fails only at times is still taken to have stored it. Every other rule keeps the earlier closing.

**The test.** `test_a_roster_stays_open_while_most_of_it_can_store_no_other` in `tests/audit/test_rules.py`. Four of its five cases must still be breaches. The record of seed 81 now passes.

**What it costs.** The checker works out the rosters twice.
