# Fault tests that changed with the late seal

| test | change | why it is as strict |
| --- | --- | --- |
| `tests/mote/test_overload.py::test_pending_readings_leave_room_for_pages` | Its case of 3,000 readings an hour is no longer marked as the open bug K25 | The load, the seed and the assertion are the same, and it must now pass |
| `tests/fuzz/frames.py`, which `test_hostile_frames_at_every_state_do_no_harm` runs | A bent report's readings are cut or padded to a length that a report can express | The fuzzer itself raised while it packed such a report, before any mote saw it. A tenth of the packed messages are still garbled, which gives the mote impossible lengths |
| `tests/mote/pages/test_page_trunks.py::test_a_busy_source_is_in_time_where_frames_take_a_second_…` | The case of 5 s and seed 1, which was expected to fail as S11, must now pass. A new case of 15 s has that mark | That case began to pass, as did eight more seeds at 5 s and three at 10 s. Which change did that was not traced. At 15 s, 239 of 383 readings are late |
