# A mote refused every reading after an upgrade from 0.5.0

**Who found it.** An independent test of the operator's tools, on real daemons of both releases.

**How it showed.** A mote that `--moved-to` had moved under 0.5.0 was dismissed by the first flight of 0.6.0. A mote whose radio was down accepted 10 of 10 readings before the upgrade, and none after it.

**The cause.** The upgrade dropped two facts. Release 0.5.0 kept in the settings that no drone had yet heard of a move, and 0.6.0 did not read that field. And 0.6.0 takes a folder with no stamp for a copy, but 0.5.0 wrote no stamp.

**The fix.** The settings keep `is_move_untold` until the next visit, which adds the radio that the drone knew to those that the mote has left. The upgrade stamps a folder that the earlier release had bound and not dismissed, before it rewrites the settings. On a disk that takes no writes, the old settings stand for the stamp.

**What it costs.** A copy of a folder of 0.5.0, on a board with no radio, takes readings until it sees a radio, as it did under 0.5.0. It cannot vote, and the drone fetches what it took.

**The test.** `tests/device/test_upgraded_boards.py`, on folders that release 0.5.0 wrote.
