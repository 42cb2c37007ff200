# A7: a backup made an old key again

**Found by** the project's own list of known issues, and shown by an independent test on real daemons.

**How it showed.** One `--new-key` with a clock far ahead dated its epoch ahead. Later epochs were then counted, so a backup made the very key that a stolen mote had.

**Cause.** A key follows from its epoch, and both a date and a count can repeat.

**Mend.** A real drone's epoch is a count followed by 32 random bits. No clock has a part in it.

**Tests.** `test_a_backup_makes_no_key_again_after_one_was_made_by_a_fast_clock`, in `tests/device/test_lost_records.py`.

**Cost.** An epoch takes 5 to 7 bytes in a frame and on flash, where it took up to 5. A survey has 131,072 counts.
