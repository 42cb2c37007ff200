# M34: a mote whose radio was dead at its start refused every reading

**Who found it.** An independent test of the recorded suspects (K29).

**How it showed.** A bound mote logged on when its radio died, and refused all readings after its next restart, with a sound and empty flash.

**The cause.** With no radio the daemon cannot tell whether it is a copy on another board, and it refused in order to be safe. But a copy does harm only by voting and sealing, and the binding is checked before any frame is sent or heard.

**The fix.** It takes the readings. One danger was left: if the radio that then comes is another, the daemon used to exit, which would strand them. So before the first such reading the binding notes that it has logged blind. On another radio such a board is dismissed instead: it takes nothing more, casts no vote, and runs until a drone has emptied it or `--moved-to` is given.

**The tests.** `test_a_mote_logs_with_no_radio_and_no_radio_strands_what_it_took` in `tests/device/test_binding.py`. The test before it had asserted the refusal.

**What it cost.** Two writes of the settings for each spell without a radio.
