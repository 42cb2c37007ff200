# Tests that changed with the bytes of a page

| test | change | reason |
| --- | --- | --- |
| `known/test_memory.py` | is now `mote/test_buffers.py`, without its mark. It has the same run and limit, a second run with loss, and a walk for buffers. All 450 readings must seal | K31 is mended |
| `mote/test_thin_bound.py`, three tests of an owner's plan | they expect 8 and 10 bytes a batch in calm weather, where they expected 12. The room that cuts a page short is smaller in proportion | [lean shares](../bytes-of-a-page.md). The case after a failure is unchanged |
| `mote/pages/test_page_repairs.py::test_old_readings_take_only_half...` | its readings and allowances are 50 times as many bytes, with the same results | allowances count bytes |
| `mote/pages/test_page_guards.py::test_the_longest_report...` | it tries three lengths of reading, each with a head that shares nothing | a report's readings now vary in length |
| `audit/test_thin_runs.py`, two tests of a sound run | a random 52 of 300 must decode, where 40 had to. `inspect` reads 55 motes, whose shares have 22 slices and 4 sums | the rule is now 520 for a quorum of 920, and this run's is 92 |
| `audit/test_thin_monitor.py::test_a_sound_run_passes...` | the largest blind set lies from 7 to 13, where it lay from 6 to 10 | its shares have 22 slices, whose bound is 9, and a seal there may lack four votes |
| `mote/test_overload.py::test_a_loaded_neck...` | seed 4 now passes and has lost its mark. Seed 7 is new, and is expected to fail | S27 stays. Of seeds 1 to 7, two seal too little |
| `mote/test_buffers.py`, the run with loss | it is now two runs. The first is as before, but need not fill the RAM. It now seals 225 of its 450, so it is expected to fail as S49. In the second relays are made to afford a full page, which must fill it, and not all readings need seal | with channels its relays cut the page short, so it weighed 29,796 bytes and failed its own check that the page was full. The limit of 64 KB holds in both. **Not yet checked by anyone else** |
