# M15: each restart of the system made an expiry later

**Who found it.** The mend of [early expiries](m15-steps-of-the-clock.md) named it as its cost.

**How it showed.** With twenty restarts that took no time, a reading expired 106 minutes after its window, and with none 6 minutes after. Promise 3 allows only the time for which the mote was down.

**The cause.** After a restart of the system nothing showed whether the time since the last saved state was a step of the clock. So none of it counted, though the mote was up for some of it.
After an outage of over twelve minutes, the boot lost that time even if only the daemon had restarted.

**The fix.** `lead.txt` has the uptime too, renewed every ten seconds while readings are pending. A boot counts the time up to then, and the system's new uptime as well, since no step of a clock can fake either.
What is left out is less than the outage, if the system takes ten seconds to start.

**The tests.** `test_restarts_of_the_system_put_an_expiry_back_by_no_more_than_they_took` and `test_restarts_make_an_expiry_neither_early_nor_later_than_the_time_down` in `tests/device/test_fates.py`.

**What it cost.** A write of 51 bytes in place every ten seconds, with no sync. A power cut may lose the last half minute of those. The file has a checksum now, so the first start after the upgrade is as one without it.

**What cannot be mended.** Without the file, a mote that ran for eight minutes more and one whose clock stepped by as much have the same flash and the same clocks. To count that time would expire the second one's readings early. The first test's case `lost` shows it, and is expected to fail.

**Since 0.3.0.** Time alone expires nothing, so a late expiry breaks no promise, and `lead.txt` has gone. `test_twenty_restarts_make_an_expiry_neither_early_nor_long_overdue` in `tests/device/test_ages_across_restarts.py` has the same restarts.
A daemon's life that is shorter than a 128th of the window now counts for nothing. So a full mote that keeps restarting refuses new readings, and expires no old ones.
