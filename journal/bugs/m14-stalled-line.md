# M14: a stalled line hung the daemon

**Who found it.** An independent test of the radios.

**How it showed.** A co-processor stopped reading, and went on repeating its report. The daemon served no sensor for up to 1,000 s, and said nothing.

**The cause.** Each repeat was answered, and each answer waited ten seconds for the line. The daemon's own patience was a count of a hundred prompts, one after each such wait.

**The fix.** A reply and all its repeats share one patience, and a message has one however slowly its bytes are taken. A serial line drops what it has not sent before it is closed, since the kernel would wait for that too.

**The tests.** `tests/device/test_stalled_line.py`.

**What it cost.** Nothing. A stalled line still holds the daemon for ten seconds, and ten more until it is called down.
