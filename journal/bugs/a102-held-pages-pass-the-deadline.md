# A102: the deadline moved past held readings

**Who found it.** An independent test of the round, on real daemons.

**How it showed.** A partition healed, and a flight met a quorum with one of the seven motes that held the far side's pages. It exited 0 and put the deadline off. The shares were erased before the next flight, and about 500 readings were lost.

**The cause.** The deadline, the exit code and the next route were worked out from sealed pages alone.

**The fix, and what it cost.** [Held pages are owed](../held-pages-owed.md). A later sortie also forgot the undecoded batches of a page that was partly decoded, and no longer does.

The first fix looked only for signs on the motes that were met, and missed a very short split. Now [every seal carries the holders' news](../held-pages-owed.md#why-a-seal-settles-it).

**The tests.** `tests/drone/test_obeying_the_deadline.py` and `tests/drone/test_news_of_held_pages.py`.
