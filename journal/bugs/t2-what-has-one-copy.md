# T2: commands destroyed what had one copy

**Who found it.** Independent tests of the operator's tools, of the clients, and of suspected losses in the live mesh.

**How it showed.** `export RUN --out RUN` replaced the basin's `links.csv`, and the mesh never resumed. `survey new` replaced a team's own `motes.csv`.
One `up` while the flash files were away destroyed those motes for good. Each exited 0.

**The cause.** A command took a file's name for proof that the file was its own, and `up` took a file's absence for proof that it was lost.

**The fix.** A command replaces a file only if it begins as the command's own would (`atomic_write.require_replaceable`). That needs no list, so it holds for what earlier releases wrote.
Every command that writes was read for the same mistake.

| command | could lose | now |
| --- | --- | --- |
| `export`, `decode`, `report`, `--pcap` | any file with the name of one of theirs. `decode` could replace an export | refuses before any file is replaced |
| `fly` | a team's `next.csv` or `next.waypoints`, and added rows to its `visits.csv` | refuses before take-off |
| `survey new` | `motes.csv`; an earlier survey's `provisioned.txt`; the keys of a second `survey new` at the same time | refuses; keeps it under another name; looks again under the lock |
| `sim`, `run`, `demo`, `merge` | a `flash` folder, `hosts.csv` or `report.html` that was there before | refuses |
| `--overwrite` | a real survey's file, or anything in `drone`, even another survey's archive | refuses those two, and deletes only a flight's files |
| `up`, `down` | motes whose flash is away | refuses untouched. `up --wipe-lost` records a wipe, as under a running mesh |
| `host` | its motes' flash, when it starts again with its clock before the run's start | refuses |
| `plan`, `torture`, `key`, `provision`, `mote`, `radios`, `observe`, `refresh`, `snapshot` | nothing was found | |

An export still replaces an earlier export, also one of a fuller archive.

**The tests.** `tests/cli/test_one_copy.py`, `tests/live/test_resuming.py::test_flash_that_is_away_is_not_given_up` and the one after it,
and `tests/cluster/test_parts.py::test_a_clock_before_the_start_does_not_deploy_used_motes_afresh`.

**What it cost.** One option. A team's layout in the survey's folder cannot be called `motes.csv`. An exported table whose header was edited must be moved before the next export.
