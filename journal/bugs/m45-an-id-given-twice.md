# M45: `provision --add` gave out a running mote's id

**Who found it.** An independent test of the operator's tools.

**How it showed.** A team added mote 6 from its copy of the survey's folder, with a true `--first-id`. A plain `--add` in the office made a second mote 6, though the archive there had the first. The copy's next plain `--add` made a second mote 7.

**The cause.** One use of `--first-id` made the copy's ledger an original, while the true original stayed one. And `--add` never asked the archive.

**The fix.** A copy stays a copy. `--add` refuses an id that the survey's archive has, where that archive is at hand. And an added id gets its first image only from `--add`: an independent test of the mend had made a second with the team's `survey.toml` and `--motes 6`.

**What no mend can reach.** The original folder cannot know of an id that no flight of its own archive has met. `--add` in a copy says so.

**The tests.** `test_a_backup_gives_no_id_a_second_time` in `tests/device/test_mistakes.py`, which had asserted the plain `--add`, and the test after it.

**What it cost.** A survey that goes on from a backup gives `--first-id` at every `--add`.
