# An erased reading stayed held for good

**Who found it.** Independent tests of the mote's store and of heavy loads, on real daemons.

**How it showed.** After a late flight, or one that missed the source, erased readings were `pending` and `held` for ever, whether the archive had them or nobody did. A source that was cut off could also erase a reading whose shares every other mote was free to erase.

**The cause.** The file of fates kept `held` as a last word, though being held ends. Only receipts could name an erased reading to the drone, and they went with their pages, at no fixed age.

**The fix.** Receipts are dated, and lapse with the window. Only a receipt makes a reading held. The daemon lists to the drone every erased reading that is not settled, by number and time. A listing that the flash fails is asked for again, where it used to pass for an empty one. See [the design](../fates.md).

**What it costs.** About 11 bytes of flash for each hour and a half in which a source's readings are held. A held reading no longer seals by a list once its page has left the window.

**An outage of unknown length.** A board with no real-time clock resumes from the time of its shutdown, so its receipts outlasted the window by the outage. Now, while the clock is in doubt and a receipt from before that doubt is open, the mote says only `pending` and erases no held reading. That ends when the drone sets the clock, or when those receipts lapse or seal. The cost is that such a mote refuses readings meanwhile if its flash is full. Letting the receipts lapse at once was simpler, but every reboot would then spread all held readings again, and the erased ones could never seal.

**The test.** `tests/device/test_drawn_fates.py`, and the tests from `test_a_source_that_is_cut_off_…` on in `tests/device/test_held_fates.py`.
