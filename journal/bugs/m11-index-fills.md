# M11: the index of rounds filled, and nothing sealed

**Who found it.** It was a known issue. An independent test of clients' requests showed it on daemons, also with every flight on time.

**How it showed.** With light traffic nothing sealed after twelve days without a flight, or with a window of a week and flights 140 hours apart. The flash was half empty.

**Cause.** Each round took an entry in RAM for as long as it was protected. With few readings only two visits a window apart end that, which can take three windows, or for ever.

**Mend.** The oldest protected rounds leave the index and stay on flash (`mote/storage/overflow.py`). RAM keeps only where their records are. Compaction moves them, a scrub reads them, and the drone is given them. They are evicted as soon as they are no longer protected.

| option | why not |
| --- | --- |
| evict by the mote's clock once the index is full | It is a clock's word alone |
| a larger index | The 64 KB had 92 bytes to spare, and the flash holds thousands of small rounds |
| write each such round again as one record | It needs a new format, and room and writes just when both are short |

**Cost.** The index has 304 rounds in place of 320, which pays for the overflow's outcomes in RAM. A neighbour is not offered the overflow, so a wiped mote refills only the last 304 rounds. A visit reads the whole overflow for each page of the index.
Damage to one of its records counts as the loss of all up to its newest round. No format has changed.

**Test.** `tests/mote/test_room.py`: `test_sealing_goes_on_…`. `tests/mote/test_overflow.py`.

**Since 0.3.0.** There is no index, and so no overflow. Both histories stay, as `test_sealing_goes_on_with_a_long_window_and_every_flight_on_time` and `test_sealing_goes_on_for_sixteen_days_with_no_flight_and_all_comes_home` in `tests/mote/test_room.py`.
