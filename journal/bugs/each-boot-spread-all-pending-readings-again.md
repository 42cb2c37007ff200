# Each boot spread all pending readings again, and the copies filled the flash

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** While nothing could seal, one of six motes was restarted each hour, in turn. They took 761 readings and sent 13,133. None of a dead mote's 30 came home.

**The cause.** What a source has spread is known only in RAM.

**The fix.** A boot still sends all again if its flash could take every unsealed round once more. If not, it holds back the readings that are older than the last four rounds of the stall. They go again once there is room, once rounds seal, or [once rounds have grown](a-restart-forgot-how-few-had-a-reading.md).

On daemons all 30 now came home, and 766 readings were sent 3,240 times.

**The tests.** `test_sources_that_keep_restarting_do_not_crowd_out_a_dead_motes_readings` and the next, in `tests/store/test_spreading.py`.

**What it cost.** The four rounds are a guess. A reading that all of them turned away is held back too, and is lost if its source then dies ([M21](m21-holders-are-replaced.md)). With two rounds that befell two of 750 in the first test, and with four none.
To note each spreading on flash would be exact, but takes a new format. Restarts can still crowd a flash that has little to spare ([M19](m19-full-flash-drops-unsealed-rounds.md)).
