# Two exports into one folder published each other's files

**Found by** an independent test of the clients.

**How it showed.** The later export exited 0 with every hour `complete`, beside the earlier one's `readings.csv`, which lacked a sealed reading.

**Cause.** Both wrote their drafts under the same names, and nothing kept them apart.

**Fix.** A writer locks a file in the folder until its files are in place, and a second is refused. `decode` had the same mistake.

**Test.** `test_a_second_export_into_a_folder_is_refused_until_the_first_has_ended` in `tests/exports/test_export.py`.

**Cost.** The second must be run again. A writer that is killed leaves an empty `.frostline-writing`, which holds nobody up.
