# S11: seals were late where motes are slow to answer

**Who found it.** A recorded history on a starved bench, and then a test with delayed frames.

**How it showed.** Fifteen motes lost a quarter of their frames, and the rest came seconds late. Many pages were stored by all, and yet did not seal.

**The cause.** An owner does not wait for the last few motes, up to three tenths of a quorum. It did so even where a seal needed them. A page that is closed with too few can never seal.

**The fix.** If the last turn could seal and this one cannot yet, the owner spares nobody until it is still (`Owner._gather`).
A daemon also waits 10 real milliseconds for an answer, however fast its bench's clock runs, but at most a second of that clock. At a speed of 120 it had waited under one, and [a hub](s25-a-hub-runs-out-of-frames.md) once spent 1,232 frames on answers in its first turn.

| mean delay | late of 383, before, in six seeds | after, in nine |
| --- | --- | --- |
| 2.5 s | 30, 0, 54, 27, 35, 36 | 0, 0, 0, 0, 3, 2, 6, 0, 0 |
| 5 s | 144, 13, 78, 52, 106, 175 | 0, 22, 99, 0, 8, 42, 2, 53, 78 |

**The test.** `test_a_busy_source_is_in_time_…` in `tests/mote/pages/test_page_trunks.py`. One seed at 5 s is expected to fail, and was not traced.

**Wrong guesses.** A least patience of 1 or 2.5 s changed nothing by itself.
Nor did a longer wait for children, in proportion to the patience. It also hid twins from the round, whose double answers drive their patience to its cap, so that they reported after every closing. It was taken out.

**What it costs.** The first turn after a mesh has lost its last spare motes waits longer, and may be repeated.
