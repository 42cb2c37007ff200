# The fourth reading

This page judges every change to an existing test, checker or model from 34f8e37f to f1557818, and cf10c71a before them. The reader wrote none of the product, and only the one change that is marked so.
A test that was replaced must have been wrong, and its replacement must be as strict. New tests were read only where they replace an old one.

## Rightly changed
| commit | test or rule | verdict |
| --- | --- | --- |
| cf10c71a | `mote/test_buffers`, the run with loss | Stricter than what it replaced: it must seal 225 readings, and the floor of 80% of the buffer is back. Played again, it weighs 29,796 bytes. It is still an expected failure (S49) of a test that once passed, so that step back stands |
| b14e9bb7 | `test_late_daemons`: the survivors hear of a seal before its source is killed | The old test was wrong. A source that leads the round and dies as it decides leaves no living mote that knows of the seal, and no promise says that the archive then calls the reading `sealed`. The last assertion is the same, and three survivors must now hear the outcome. That the value comes home at the very instant of a seal is left to the monitor and the recorded histories |
| b14e9bb7 | `test_asleep`: one daemon must sound, for all six | The old test was wrong. A mote skips its sounding once the channels have proved alike, as on this bench, and 28 of 30 runs had such a mote. A mutant that sends no sweeps fails the new test. That each mote sounds where channels differ is now shown only in the simulator (`csl/test_channels`), since the emulator's channels cannot differ |
| b14e9bb7 | `sites/test_network`: a mote that has stalled may have an empty `silent` gap | The old test was wrong, since a stalled daemon cannot vouch for that time. No value is excused, and no other mote. In a run on a busy machine none of the 13 motes was excused. The excuse rests on the daemon's own log, and is not tied to the time of the stall |
| 4b7aa0e0 | `micro/test_linking` | The same five names must vanish. Two of them now go in a later step |
| afad0d41 | `test_versions`, `test_archive_blocks`, `mote_host`, `ram_tables` | They follow the product. The RAM counts one more register |
| d0c61e0b | `store/test_held`: a range of serials may be `fetched` | As strict. Each range is held to the true set of its state, and none may be `held` |
| 50977af4 | S40's test is no longer expected to fail | Stricter. It has the same scenario, and allows no breach |
| 1bcce7ee | `office/test_core` | The ceiling of 6,000 bytes is back |
| de3f179f | `test_changed_seasons`: one mote logs all, for two | The workload of a new test changed. The old one passes on the new code, so nothing was hidden, and one source fills its flash sooner |
| d41793c0 | The checker's rule for dead sources moved to `p3_outliving.py`; `test_sealing`, `test_offers` | The old rule is the same, line for line, beside a stricter one. The tests now name each breach exactly, and the old edges of the six hours are still told apart |
| 8cc250f5 | `test_page_flight` switches the abridged index off | The same ratio. With it on, the first flight reads so little that the ratio would no longer measure the frontier. That test no longer plays the default drone |
| 83cac484 | `hard_life` changes the window too | More workload, and one more event is demanded |
| | `checks/test_history`: a pending reading is owed after 90 minutes | Stricter, for the new promise. The edge at three hours stays. The reader made this change |
| 7a09784b, dd233db2 | The marks of S47, S48 and S49 are off | Stricter. Each assertion, seed and workload is the same. `test_buffers` is as it was before S49 |
| dd233db2 | Two new tests of `csl/test_meetings`, changed after they failed and before they were committed | One sends 40 messages a pair for 5, under the same limit, and a mutant that ignores partners fails it. The other leaves out the standby that both of its runs spend, and demands a saving of 10% of the rest. Of the whole, the saving was 2.2%, where 3% had been demanded |
| a6c9f99f | `ram_tables`: a waiting fragment has 12 bits for 32, and each train 38 more | It follows `pages/cars.py`, which keeps a number for each fragment and the rest once. The caps and the 64 KB are the same. It frees about 520 bytes |
| 8db567f7, cbff4722 | `test_settings`: the accepted rate depends on the radio | Each old limit is still tested on the radio for which it holds, and each new one exactly. Whether the new rates are carried is for [the results](../../docs/results.md) to show |
| 44ed5f11 | `test_timed_air` | A lap has 128 slots for 64, and each slot's number is doubled. The instants are the same |
| 9a28df26 | S27's mark is off | Stricter. The limit and the seeds are the same |
| 2cd308f0 | `drone/test_workers`: a killed worker costs nothing | The product now does that work again, and the export must equal that of one process. A full disk must still leave no file |

## Not as strict
| commit | test or rule | what the change hid | since then |
| --- | --- | --- | --- |
| d0c61e0b | S30's test came to pass its point once erased readings were `fetched`, and S30 was listed as a limit of the design | Those readings still never seal, which promises 3 and 7 owe. Two assertions even required that | **Restored** in d41793c0. S30 is open, and two tests are expected to fail until the readings seal |
| cee61215 | `test_lifting` lost its test that an old reading does not wait for its chance, with the rule | A mutant that admits the newest readings first passed all 12 tests that were left | **Restored** in 3ff5a4ed, by a test that the mutant fails |
| ca3002a1 | `gateway/test_in_a_mesh`: pages that a gateway slept through may come by hour 5.5, for 4.5 | Sources now wait for two sound rounds, and the readings come at hours 4.63 and 4.75. No promise owes the old limit, but it is a step back | It stands |
| ca3002a1 | The same file's gateway that gets no page now gets three in four | Nothing then bounded the copies that such a gateway costs | **Restored** in 853ab0bd |
| b08f22b6 | The fault tests of the rival `forest` moved from the ideal radio to the board, after one failed | Their rate is now refused on that radio. But the move also took away the cause, which is that the forest underestimates a sheet's cost where frames are not acknowledged | **Restored** in cfbff8a5, on the ideal radio at 1,120 readings an hour, the most that it accepts. That passed at the first try. The failure at 1,200 is not mended |
