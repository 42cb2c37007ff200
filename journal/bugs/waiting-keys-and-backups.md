# Four faults of a waiting key after a restore

**Found by** an independent test of backups, on real daemons.

| how it showed | cause | mend |
| --- | --- | --- |
| A backup of a recovery that fell short gave a new key to a mote that had been retired since | A recovery excuses all visits until its key is in use, and the motes' word that it was in use went unread | Only a roll call puts a key to use. So a mote that uses one which the record has not put to use proves it old |
| A backup whose waiting key had come into use never gave it to added motes, and sealing stopped | The same word went unread | The same |
| `--new-key` after a restore said that the key was not changed, and nothing sealed | Motes that were met before the missed flight showed kept the key as their next, and so took no roster from their neighbours | Each visit takes such a key back. The drone tries to meet those motes again, and otherwise calls no roll |
| That key then made the newest archive look old, which cost every verdict | A strange next key was withdrawn only if its maker had missed a roll call | An archive with no waiting key of its own withdraws it too, and takes it for a missed flight |

**Tests.** `test_a_backup_whose_waiting_key_has_come_into_use_is_old` and `test_a_key_that_a_backup_has_declined_…`, in `tests/device/test_lost_records.py`.

**Cost.** One more field in the record of rosters. The first two cases need `--recover`, like any lost roll call that changed something, so their earlier hours stay `unconfirmed`. The third may need a second flight for its roll call.
