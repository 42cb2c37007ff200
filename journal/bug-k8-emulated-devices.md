# Nothing sealed on the emulated devices

**Who found it.** `make devices`, in [the closing checks of 0.4.0](closing-checks-from-outside.md#the-emulated-devices). It had never passed at 64 daemons with the round of pages.

**How it showed.** Once nothing sealed, and after that the trial never got past its start.

**The cause.** The emulated machine had two cores, which is too few. A thread inside it read the kernel's own counters every 30 seconds, in one run of each size.

| emulated cores | idle while the daemons started | load inside | result |
| --: | --: | --: | --- |
| 2 | under 3% from the 16th daemon on | up to 48 | 48 daemons had started after nine minutes. Their rounds timed out, and it was stopped |
| 8 | about 40% | up to about 15 | every check passed |

A daemon takes 0.2 s of processor to start, and 7 s under emulation. Once they are starved, rival rounds and repairs take yet more.

**The fix.** The machine has eight cores by default. The daemons, the clock's speed, the faults, the seeds and the checks are as they were, and nothing in the product changed.
So this shows that the round works on the kernel's radios. That it is late where answers take seconds is still S11.

**The test.** `make devices`, at 7255b360. Of 119 readings 101 sealed, and all those came home, 44 of them from dead motes.

**A wrong guess.** That the machine was short of memory. It had 2 GB free, and a daemon takes 18 MB of its own, as in 0.3.0.
