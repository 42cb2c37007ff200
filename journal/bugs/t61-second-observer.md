# A second observer took part of a run's record

**Who found it.** An independent test of the testbed's commands.

**How it showed.** `observe` with another `--out` was not refused. Each observer got some of the events, and `merge` could not finish the run.

**The cause.** The only guard was a lock on the observer's own folder.

**The fix.** A request names the observer's machine and folder. A host refuses another for as long as the first one's patience since it last asked.

**The test.** `tests/cluster/test_second_observer.py`.

**An option that lost.** To bind a host to its first observer for good would lock out one whose folder was moved.

**The cost.** One more field in each request. An observer that moves to another folder or machine is refused until the first one's patience has run out.
