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
