# Tests replaced when all views came to share one account of what is missing

No limit, timing, workload or seed was changed.

| test | change | reason |
| --- | --- | --- |
| `watch/test_archive`: the page opens on what came home | Ten hours after a sound flight it expects "Nothing is known since", for "No sign of trouble" | The old test asserted A93. `watch/test_known_as_of` has both the fresh and the old news |
| `cli/test_odd_paths`: a plan, its survey and its rehearsal | `fly` must exit 1, with 49 complete hours and its warning, where it had to exit 0 | A ridge splits that mesh, and none of its 300 readings seals. The old test asserted A93 |
| `cli/test_fly`: a gap is said aloud | The report's badge is "Needs attention: Hours may be missing", for "hours are incomplete" | The report of a finished run now names the page's risks. It must still have the gap's own line |
| `sites/test_mishaps`: an older file that went in later; `sites/test_whose_rows`: or refused | Each expects one more gap, with no count, between the readings on either side of the loss | The lost rows may as well have been measured there (T73). The old gaps are asserted as before |
| `sites/test_page`: a long record is drawn as means | Its gap has two empty points, for 500 | Means no longer lie on a fixed grid. No line bridges the gap, as before |
| `watch/test_in_a_browser`: a page whose server has gone; `watch/test_prometheus`; `documents/test_tutorial` | They give `--token-file` | `watch` asks for a token. Prometheus's test also expects the new alert `SealingStopped` |
| `sites/test_page`: a borehole follows each edit | Once the site file is deleted, the page shows its kept version, where it showed nothing | Losing that file must lose no data |
| `exports/test_analysis`: values come with their dates | A row also has `earliest` and `latest` | They are new columns |
