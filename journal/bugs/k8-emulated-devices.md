# Nothing sealed on the emulated devices

**Who found it.** `make devices`, in [the closing checks of 0.4.0](../closing-checks-from-outside.md#the-emulated-devices). It had never passed at 64 daemons with the round of pages.

**How it showed.** Once nothing sealed, and after that the trial never got past its start.

**The cause.** The daemons exhaust the emulated machine's two cores. A thread inside it read the kernel's own counters every 30 seconds, in one run of each size.

| emulated cores | idle while the daemons started | load inside | result |
| --: | --: | --: | --- |
| 2 | under 3% from the 16th daemon on | up to 48 | 48 daemons had started after nine minutes. Their rounds timed out, and it was stopped |
| 8 | about 40% | up to about 15 | every check passed |

A daemon takes 0.2 s of processor to start, and 7 s under emulation. Once they are starved, rival rounds and repairs take yet more.

**No fix.** Eight cores show that the round works on the kernel's radios. They were the default for a while, but an independent review judged that a weaker check, since the tree round once passed on two. So two stay, and the failure counts under S11.

**The test.** `python -m checks.devices --cores 8`, at 7255b360. Of 119 readings 101 sealed, and all those came home, 44 of them from dead motes.

**What it costs.** Nothing, since no code was changed.

**A wrong guess.** That the machine was short of memory. It had 2 GB free, and a daemon takes 18 MB of its own, as in 0.3.0.
