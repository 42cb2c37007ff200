# A9: with the archive lost, the way on was falsely `complete`, and gave a stolen mote the key

**Found by** an independent test of suspicions about backups.

**How it showed.** A new archive could go on only by `--newest-archive --new-key`. Motes that had once been written off then vouched for every hour, and a mote that had been retired as stolen got the new key.

**Cause.** The new record began as the deployment's, as if no roster had ever closed and nobody had been retired.

**Mend.** `--recover IDS` (`Rosters.recover`) makes a roster and a key above all that motes have shown, and retires every id that is not named. One open roster stands for all that were lost. Every roster has a quorum, so it closes when at most half a quorum are neither retired nor seen with the new one. No mote vouches for anything before that. `--newest-archive` is refused if a change of key was missed. An archive that has lost both copies of its record to damage must recover too.

**Tests.** `test_a_new_archive_vouches_for_nothing_until_every_earlier_roster_is_seen_closed` and `test_a_recovery_gives_the_key_only_to_the_motes_that_are_named`, in `tests/device/test_lost_records.py`.

**Cost.** Every hour before a recovery stays `unconfirmed`, and motes are `behind` for a window. A mote that is added afterwards needs `--reinstate`.
