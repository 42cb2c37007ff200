# The checker's tests, once pages seal late

| test | change | why |
| --- | --- | --- |
| `audit/test_catching_up.py`, all cases | The motes hold no page. The season, its seed and every assertion are the same | They test how the checker treats a batch that failed in one stripe, and whose readings sealed in another. Lists now seal the failed page itself, so the season had no such batch, and four cases that expect a breach found none |
| `audit/test_rules.py::test_and_so_does_an_erasure_for_room` | Two attributes of its made-up evidence have new names | The rule now dates a page by when it was held, if that was before its seal |
| `device/test_drawn_times.py` | It also demands that each wrong flight is undated, and that no `complete` is false | Neither was checked |
