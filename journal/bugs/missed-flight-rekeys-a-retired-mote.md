# A backup that had missed a `--retire` gave that mote the new key

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** The motes told of the flight that it lacked, and upheld its roster. `--new-key` then went through with no word. A backup that had called a roll of its own also withdrew the true key as a stray.

**Cause.** A missed flight put only the roster in doubt, and not the list of the retired.

**Mend.** After a missed flight or a stray key, no waiting key is handed out or put to use, and `--new-key` is refused, until `--recover` names the motes. If the roster has been upheld, that only makes a key.

**Test.** `test_a_backup_that_has_missed_a_flight_changes_the_key_only_for_named_motes`, in `tests/device/test_lost_records.py`.

**Cost.** The operator lists the motes once. A mote that is met before any tells of the missed flight still gets the waiting key, which the drone never puts to use. A flight of which no mote in reach has a trace cannot be allowed for.
