# Damage to the newest pending reading passed for a torn write

**Who found it.** An independent test of the drone, on real daemons.

**How it showed.** Two flipped bits took the last reading of a boot. No damage was told, and the archive said that it had all.

**The cause.** An unreadable entry with a blank flag was always taken for a torn write.

**The fix.** A running mote knows its last entry, and looks for it at each heartbeat and visit. Each heartbeat saves the newest reading's position, for the next boot. Unreadable bytes that the next entry follows with no gap are damage too.

**The test.** `test_damage_to_the_newest_reading_…` in `tests/store/test_damage.py`, and `test_each_loss_…` in `tests/mote/test_told_fates.py`.

**A wrong guess.** At first only a reader of the stream noticed. But the drone asks for a mote's health before it lists its readings, so the case still failed on daemons. An independent test then showed that a second restart forgot the damage. It is now kept on flash until a visit.

**What is left.** A reading of the last two minutes before a power cut, damaged before the next boot, is just what a torn write leaves.

**What it costs.** One small record at each heartbeat after a reading.
