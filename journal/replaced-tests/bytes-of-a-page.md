# Tests that changed with the bytes of a page

| test | change | reason |
| --- | --- | --- |
| `known/test_memory.py` | is now `mote/test_buffers.py`, without its mark. It has the same run and limit, a second run with loss, and a walk for buffers. All 450 readings must seal | K31 is mended |
| `mote/test_thin_bound.py`, three tests of an owner's plan | they expect 8 and 10 bytes a batch in calm weather, where they expected 12. The room that cuts a page short is smaller in proportion | [lean shares](../bytes-of-a-page.md). The case after a failure is unchanged |
| `mote/pages/test_page_repairs.py::test_old_readings_take_only_half...` | its readings and allowances are 50 times as many bytes, with the same results | allowances count bytes |
| `mote/pages/test_page_guards.py::test_the_longest_report...` | it tries three lengths of reading, each with a head that shares nothing | a report's readings now vary in length |
