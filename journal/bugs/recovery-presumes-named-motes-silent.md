# A recovery presumed silent the motes that it had just named

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** A backup had two motes as retired, which a lost flight had reinstated. `--recover` named them, but closed the lost rosters on their silence. They sealed with a third mote, cut off, and the hour was `complete` without the reading.

**Cause.** A named mote that was retired lost the presumption of silence only if it was an added one that no roll call had heard.

**Mend.** At a recovery every such mote loses it. It stays retired and gets no key, since it may have been named by mistake. While the recovery waits, `fly` names those motes.

**Test.** `test_nor_one_that_a_lost_flight_had_reinstated`, in `tests/device/test_lost_records.py`.

**What a test of this mend found.** `--new-key-for` did the same, on real daemons. It is to cost no verdict, so it now refuses such motes, and the operator reinstates them or leaves them out (`test_a_new_key_for_motes_that_the_archive_has_as_retired_is_refused`). The hour was as false with no change of key at all, since the end of a missed flight's doubt trusted those closings again. Where enough are retired to seal, as in [A24](a24-motes-added-after-a-missed-flight.md), such rosters now open then (`test_nor_does_an_archive_that_has_missed_that_flight`). A later test, on real daemons, called the roll only after the restore, and the roster closed on their silence then. So the retired members of the standing roster and of open ones are no longer presumed silent either, and `fly` says to repeat any `--reinstate` (`test_a_roster_that_closes_after_a_lost_reinstatement_does_not_count_on_silence`). With fewer retired it [did not repeat](../dated-verdicts.md#trials-of-suspected-faults).

**Cost.** In that case motes that those rosters lack do not count until the retired are retired again or reinstated, and for a window after. Meanwhile `fly` may say `OVERDUE` ([A27](a27-overdue-for-a-window-after-a-recovery.md)). An operator who names dead, retired motes may have to `--retire` them again before the recovery ends.
