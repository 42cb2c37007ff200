# M10: a correction by a fast clock stood

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** A confirmed clock that was an hour fast made a right time an hour late. The mote restarted, the next flight showed that clock wrong, and the time stayed `corrected`.

**The cause.** The drone noted when the motes that a clock had overruled lagged, and not when they led.

**The fix.** If at least half of them lead, the corrections since that clock overruled them are dropped.

**The test.** `test_a_fast_clocks_correction_does_not_outlast_a_restart_of_the_mote` in `tests/device/test_lost_setting.py`.

**What it cost.** An optional field in the archive's record of rosters. A slow confirmed clock can make a right one seem fast, which drops right corrections.

An independent test of this mend found that one new flash on a fast board, met alone, withdrew every right correction. A replaced flash now has no say in it
(`test_a_new_flash_on_a_fast_board_withdraws_no_other_motes_correction`). By the code, one that lost its setting to damage still has, and readings are then [marked `in doubt`](m10-setting-lost-unawares.md).
