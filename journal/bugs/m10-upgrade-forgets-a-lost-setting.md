# M10: an upgrade forgot that a setting was lost

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** A mote lost its setting, booted under format 2, and was upgraded. Its next reading was exported five hours late as `stamped`.

**The cause.** A loss under format 2 put the roster in doubt, and not the clock. Reading the code showed that a damaged `clock.txt` did not either.

**The fix.** Both now put the clock in doubt.

**The test.** The last of `tests/mote/test_lost_roster.py`, and `test_a_damaged_file_of_the_setting_puts_the_clock_in_doubt` in `tests/device/test_fates.py`.

**What it cost.** A mote that is in doubt of its roster after the upgrade also marks its readings until a visit, though their times may be right.
