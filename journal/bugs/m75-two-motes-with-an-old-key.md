# Two motes that lacked the new key reported no trouble

**Who found it.** An independent test of a user's whole story, on real daemons.

**How it showed.** Two motes that were added after a change of key were cut off, and `sensor status` exited 0 two hours later.

**The cause.** A mote was in no trouble while any neighbour shared its key.

**The fix.** A mote also says `wrong key` if it has heard two motes under another key since its last seal, and its rounds reach fewer than a quorum. `provision --add` says that such motes need a flight.

**What it costs.** A mote beside another survey may name the key as a cause when it is only cut off. A sleeping radio seldom hears a stranger, so there such a pair still waits for the warning that nothing seals.

**The test.** `test_motes_that_share_an_old_key_and_are_too_few_say_so` in `tests/device/test_key_watch.py`.
