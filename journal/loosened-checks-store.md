# The store's loosened checks, judged again

Each was held against the promises by someone who had not eased it.

| check | judgement | evidence |
| --- | --- | --- |
| The wear season of 24 motes for 100 hours was replaced, with its failing seeds 209 and 237 | **Restored** for one seed in 28, which includes both. The season that fills the flash keeps the others | Both seeds pass in it |
| Overloaded seeds no longer fill the flash | Kept. Their load is the same, and the store is denser. The season `flash` fills it | `test_a_season_fills_the_flash_…` demands erasures |
| Aimed losses of blocks hit only pages | Kept. One loss in four has no place, and hits any stream | `test_a_quorum_may_lose_an_end_of_another_stream`, and each block in turn in `tests/store/test_damage.py` |
| `test_ages` allowed four hours more after a boot | **Restored.** It now allows only the hour for which a history does not save its time, beside the window's margin of two hours and the one hour that 0.3.0 allowed | All 13 cases pass |
| A failed write that landed is excused | Kept. The write raised, so no vote rests on that page. The excuse is only from the order of erasure, and only for the page that the landed entry names. Holders and blind quorums are still counted without it | `test_a_write_that_failed_and_landed_…`, beside the test that catches an erasure with room |
| Only 48 hours of refill are owed, and copies count | Kept. The promise says "of a longer window, the newest 48 hours", and a refill is from neighbours. A copy counts only as a refill, never for `current` or for a seal | `tests/audit/test_thin_monitor.py` catches a mote that copies nothing, and the rule fails S4's histories |
| A voter that lost its codeword within 15 minutes before the seal counts | Kept. Promise 1 asks for evidence, and none can be as new as the seal. It counts only if an injected fault struck it after its vote in that round, and never for promise 2 | Three tests in `tests/audit/test_monitor.py` |
| A mote that booted on failing reads owed the drone no answer | **Restored.** It must listen and answer if up to half of its reads fail. The limit for one that had not booted was a tenth | A new case of `test_a_mote_that_sleeps_through_the_drones_call_is_caught` |

## The six deleted files
Their tests were read this time. Heirs in `tests/store/test_streams.py`, `test_refill.py` and `test_standing.py` were read too, and the others are still matched by name.

| file | demands with no heir | what came of them |
| --- | --- | --- |
| `test_log` | Every flipped bit is put right. Worse damage costs one record. No number of flips gives a wrong record or a silent loss. Any image boots, as damaged. Repeated cuts are no damage | **Restored** in `tests/store/test_rot.py`. A flash that was all noise passed for a wiped one, with no damage told. That is mended |
| | A record with a flipped bit survives right after noise | Not restored. To mend a bit at every offset of noise would sooner or later invent a record. The loss is told |
| | A block's records outlast both its headers | True only within a segment of several blocks. Otherwise two damaged places, at opposite ends, make it a lost block, which promise 5 allows for |
| `test_store`, `test_overflow` | Rounds that did not seal make way within the window, and the limits of the index | The index has gone, and such pages are [kept on purpose](bugs/s10-a-backlog-takes-flash-twice.md) |
| `test_freshness` | A mote's own witnesses and doubts | The drone now judges those from its pages, in `tests/store/test_runs.py` |
| `test_repair` | The next peer goes on where the last ended | That was for speed. Each request lists what the mote has, so no whole page is copied twice |
| `test_thin_daemon` | A bad block stops the mote (two tests) | They asserted M35. 15 of the other 16 have the same names in `tests/device`, and that of retried refusals gave way to `test_awaited_readings.py` |
