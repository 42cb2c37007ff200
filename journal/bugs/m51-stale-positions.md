# After lost blocks and two boots, new readings passed for spread

**Who found it.** A reading of the store left the lead, and a test on one mote repeated it.

**How it showed.** A mote lost its newest blocks of readings, booted, logged on, and booted again. While nothing could seal it then never offered some of the new readings, so they would have died with it.

**The cause.** Two registers say up to which position readings have been sent. The first boot saw that they lay beyond the stream's end, and ignored them, but left them on flash. The stream then gave those positions again, and the second boot believed them.

**The fix.** A boot that rejects such a value discards it, durably before any reading is added. So does one that finds the registers damaged.

**The test.** `test_positions_in_the_registers_hide_no_reading_once_their_blocks_are_lost` in `tests/store/test_passing_faults.py`.

**What it costs.** Two small writes after such a boot.
