# On processes in lock step, `corrupt` spared what was not synced

**Who found it.** `test_every_link_layer_meets_faults_as_in_the_simulator[preamble]`, once a change of timing had put its `corrupt` into the middle of a round.

**How it showed.** The processes and the simulator parted at hour 0.74. Only one of the two runs began a repair at mote 3.

**The cause.** The mote was sound, and the testbeds differed. Mote 3 had written a codeword and not yet synced it. The simulator draws its bits from all that is written. A process keeps unsynced writes in its memory, and its bits were drawn from the file. So the same seed flipped other bits.

**The fix.** In lock step a running process first puts those writes into its file, as a write cache may. The simulator could have been made to spare them too, but that is the weaker fault, and would have changed its seeds.

**The tests.** That one, and `test_damage_strikes_unsynced_writes_as_in_the_simulator` in `tests/testbed/test_process_lock_step.py`.

**What it cost.** Those writes then outlast a crash. A frozen process cannot be asked, so its unsynced writes are still spared.
