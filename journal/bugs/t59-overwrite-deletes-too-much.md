# Overwriting a run deleted too much, and too soon

**Who found it.** An independent test of the testbed's commands.

**How it showed.** With `--overwrite`, a busy port or an existing `--pcap` was refused only after the earlier run, its key and its archive had gone. A user's own file in `flights/` went without a word.

**The cause.** To claim the folder and to empty it were one step, which came first, and which removed two folders whole.

**The fix.** The claim only checks, and the earlier run goes just before the new one's first write. A file that no run writes is named, and stops the command.

**The test.** `tests/cli/test_overwriting.py`.

**What it costs.** The disk must have room for the new run beside the old.
