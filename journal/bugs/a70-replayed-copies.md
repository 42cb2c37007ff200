# A flight over a finished run fetched no copies

**Who found it.** `frostline torture --aimed --wear --seeds 57`.

**How it showed.** Nine motes had lost their newest blocks, and refilled. A flight over them left out 115 sealed readings that `decode` got from their answers. Those hours were `unconfirmed`, and the next flight brought them.

**The cause.** A mote that is replayed from its file never said that it had copies, so the drone asked for none. Real motes do say so.

**The fix.** It serves them as a stream of their own, as a real one does.

**The test.** `tests/drone/test_replayed_streams.py`.

**What it cost.** A flight over a finished run now asks a refilled mote for its copies, as a real flight does. No format changed, and the time was not measured.
