# The simulator's speed

The aim is 15 s a survey hour of `calm.toml` on one core, in 8 GB. It took 20 to 22 ([baseline.md](baseline.md)).

## Measuring on a busy machine
The same survey hour took anything from 14 to 32 CPU-seconds here, as other work came and went, and the machine has no instruction
counters. So two versions ran at once, **pinned to the same core**, where they suffer alike: two that hardly differed then agreed within 1%.
Each pair's run folders were compared too, and no step below changed a byte.

## Where the time went
An hour is 0.9 million receptions, 0.2 million wakings and 43 million calls. A profile by line is flat: the dearest line has 4%, and the first
thirty have about a third. A call costs 456 ns among 3,000 motes and 335 among 100, so about a quarter is waiting for memory and the rest is the interpreter.

| tried | gain | kept |
| --- | --- | --- |
| huge pages (`testbed/huge_pages.py`) | 8 to 18%, on separate cores, so rough | yes |
| `Timers.fire` without `min` and generators; fewer builtins; one tag for sender and listeners | 0 to 9%, as rough | yes |
| caches of pure functions (a mix spelt out, a burst's plan); one object for each id; a shelf's bitmap | 5% | yes |
| `__slots__` on every class of the mote | 3 to 7% | no: a second list of names in every class |
| no garbage collection at all | 0 to 4% | no: ended rounds are cycles |
| an agenda with a list for each second, and a heap for the present one | none | no |
| **the mote and the simulator's loop compiled by mypyc** (`compiled.py`) | 36 to 45% | yes |

No one spot is hot enough to repay C written by hand, and tuning Python stalled at about 15%. mypyc compiles the source as it is, already
typed for `mypy --strict`; it asked for two `0.0`s in place of `0`, and for two fields of frames to be called the integers that they are.
`-O2` was no quicker than `-O1` and took longer to build.

## The result
Hours 1, 2 and 3 of `calm.toml`, all three versions at once on one core. The protocol changed in between, and has 2% more receptions.

| version | CPU-seconds |
| --- | --- |
| `77f21ab` | 25.1, 20.4, 21.3 |
| `2af6723`, plain | 21.9, 17.6, 18.3 |
| `2af6723`, compiled | 14.0, 10.5, 10.3 |

All 50 hours with the flight, compiled, once, on the busy machine: **10.8 s a survey hour, and 1.3 GB**. Plain, it still misses the aim.

## Keeping the twins alike
The risk is a compiled copy that is stale, or that behaves otherwise: it checks types as it runs, and evaluates generators eagerly.
So it is filed under a digest of the source, only `frostline sim` and two benchmarks ask for it, and a test plays a storm both ways.
Torture seeds 1 to 16 and 21 to 50, over all five protocols, gave the same bytes both ways, and 64 more ran compiled without an error.

## From a trick of import order to a build option
At first the compiled copy was put at the front of `frostline.__path__`. That worked only if nothing had imported the mote yet, so two
commands and five benchmarks had to ask for it between their imports, and asking too late silently gave the slow simulator.

| option | verdict |
| --- | --- |
| compile in place, beside the source, as most mypyc projects do | no. A compiled module hides its source, so an edit would do nothing, and tests could not plant bugs |
| a second virtual environment | no. `.venv/bin/frostline sim`, which every document names, would be the slow one |
| **an ordinary compiled installation in `.venv/compiled`, on which a simulation starts itself again** | yes. It can be asked for at any point, and a process never mixes the two |

The installation carries its own source, so it is compared with the checkout file by file and needs no digest. setuptools reuses `build/`, and
would have copied one build's compiled modules into the next, so each build gets a temporary folder.

## A decode that took 2 s, or 0.2
`benchmarks/measure.py` decodes in the process that holds the simulator. A decode makes many objects, which sometimes sets off a full garbage
collection, and that walks all 3,000 motes. Of twelve decodes in a row after 8 hours, the first took 1.32 s, 1.11 of it in that collection, and the
others 0.21 to 0.23. The benchmark now freezes the heap first. `frostline decode` never had this cost.

## Fast enough for a month
A month at 3,000 motes is 760 hours, and was to take under two hours: 9 s a survey hour. The estimate of 22 s was the old round's. The round of
pages took **45 s**, since it sent 440,000 frames an hour, and on the ideal radio each reaches nine motes.

The machine ran 30 to 50 processes on 32 cores, and one build's time moved by half with that load. So each gain below is of builds pinned to one core at once, on
300 motes at k = 80, and each pair's logs were the same, byte for byte. `perf` with unwound stacks charged each sample to the innermost compiled function, since two
thirds of the time is inside the interpreter's library and says nothing by itself.

| change | time saved by itself: ideal, board | how it was found |
| --- | --- | --- |
| compile the formats and the coding that the new round uses | 30%, not timed | 31% of samples were in the interpreter |
| the queue's heap in C (`native_agenda.c`), with its keys in the heap | 10%, 15% | against its plain twin, which is not compiled, so this is somewhat more than against the old queue |
| every name in capitals is `Final`, in the copies that mypyc reads | 8%, 7% | a constant was a dictionary look-up at each use. The source is untouched |
| the host's cores are `Mote \| MoteProtocol` | 7%, 3% | through a protocol alone, five names were looked up for each reception |
| keyed BLAKE2s in C (`native_mac.c`), which remembers each key's block | 7%, 6% | the dearest function: 903 ns a frame, and now 406 |
| draws from two flat lists; no hint where the link layer keeps none; appending to flash without a join | 4% together, at 3,000 motes | |
| counts in objects, not in lists of integers; no slice for a frame that is for another | not timed apart | the meter fell from 5.2% of samples to 1.9% |
| one library, at `-O2` with link-time optimisation (`make compiled WHOLE=1`) | 13% | it is not the default, since any edit then costs five minutes of a core |

| tried and dropped | saved |
| --- | --- |
| the compiler's profile-guided optimisation, on top of the whole build | 3.5%, for two builds |
| Debian's interpreter, which sums a range 1.7 times as fast as ours | 2 to 3%. We had expected a quarter |
| tcmalloc, or mimalloc, in place of Python's allocator | 3%, or none |

Sharing the motes among cores was not built. A frame takes 5 ms, and even while a wave passes only about five events fall in that time, so the cores would mostly wait for each other.

What is left is flat. The dearest function has 4.5%, the host has about a fifth, and the rest is the motes' own work.

**The aim was missed.** The first 118 hours of the month took 13.7 s each and 1.1 GB, on the whole build, with 25 to 107 processes running. That is three hours for the month. An idle machine was not tried.
Part of the gain from 45 s is the round's, which by then sent a quarter fewer frames. Side by side at 300 motes, the usual build went from 2.92 to 1.38 s an hour on the ideal radio, and from 7.13 to 2.64 on the board.
The old round had taken 1.57 and 4.35.

### The build
`make compiled` made one file of C, which took seven minutes of one core after any edit. It now makes a library for each module, compiles them on all cores, and goes through
ccache if that is installed. The first build took 86 s on six cores, and one after an edit 31 s, with 354 of 356 files from the cache. Most of that is mypyc writing the C anew.
Its own incremental mode was left off, so that nothing but a file's content decides what is reused. Setuptools would compile mypyc's runtime once for each module, and pip would run mypyc
twice, so `setup.py` prevents both.

### Decoding and checking
A day at 3,000 motes was profiled, since all but the adversary's search grows with the hours. That foretold nearly 40 minutes to check a month's two flights.

| change | gain |
| --- | --- |
| fewer garbage collections in a decode, and the decoder compiled | a quorum's day in 1.0 s, not 1.5. They were not timed apart, and `frostline decode` has only the first |
| decodes, the flight into the archive, the holders and the necks on other cores | 42 s on three cores, not 108 on one. Of that the search, which could use them before, took 24 and 70 |
| one copy of each returned reading for all of a flight's decodes, and one flight in memory at a time | about 2 GB less in a month, by arithmetic |
