# A20: a backup of a flight with a fast clock sees no missed flight (open)

**Who found it.** An independent test of the mends for restored archives, with real daemons.

**How it showed.** A flight was a day fast, with `--trust-clock`, and was backed up. The next retired a mote, and was lost. After the restore `--new-key` gave that mote the key, and `fly` blamed the flashes of the others.

**The cause.** `bring_back_to` moves `set_s` to now, and `_tells_of_another_flight` excuses every visit before `set_s`.

**The fix.** None has been tried yet, so it is open. `in_the_air_s`, which nothing revises, would tell.

**The test.** `test_a_backup_of_a_flight_with_a_fast_clock_gives_no_key_to_a_mote_retired_since` in `tests/known/test_backups.py`, which is expected to fail.

**What it cost.** Nothing.
