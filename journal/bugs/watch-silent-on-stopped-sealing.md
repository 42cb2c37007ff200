# On a real survey `watch` never said that sealing had stopped

**Found by** an independent test of the clients.

**How it showed.** Five of twelve motes were dead, with a quorum of four. Nothing sealed for six hours, and the page said that "a healthy mesh seals within 90 minutes".

**Cause.** Only the testbed's view compared the silent motes with the quorum.

**Fix.** The archive's does too. If over two thirds of a quorum of the roster did not answer and readings are pending, the page opens on "Sealing may have stopped", and names the roll call.

**Test.** `test_readings_that_wait_for_silent_motes_call_for_a_roll_call` in `tests/watch/test_archive.py`.

**Cost.** Motes that were only out of the drone's reach raise the same alarm, as the page says. An archive alone does not know the quorum, and only counts the silent.
