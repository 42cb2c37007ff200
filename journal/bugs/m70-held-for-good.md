# An erased reading stayed held for good

**Who found it.** Independent tests of the mote's store and of heavy loads, on real daemons.

**How it showed.** After a late flight, or one that missed the source, erased readings were `pending` and `held` for ever, whether the archive had them or nobody did. A source that was cut off could also erase a reading whose shares every other mote was free to erase.

**The cause.** The file of fates kept `held` as a last word, though being held ends. Only receipts could name an erased reading to the drone, and they went with their pages, at no fixed age.

**The fix.** Receipts are dated, and lapse with the window. Only a receipt makes a reading held. The daemon lists to the drone every erased reading that is not settled, by number and time. A listing that the flash fails is asked for again, where it used to pass for an empty one. See [the design](../fates.md).

**What it costs.** About 11 bytes of flash for each hour and a half in which a source's readings are held. A held reading no longer seals by a list once its page has left the window.

**The test.** `tests/device/test_drawn_fates.py`, and `test_a_source_that_is_cut_off_…` in `tests/device/test_held_fates.py`.
