# The mote's files are linked for a board

## The problem
A whole mote is replayed under MicroPython in a heap of 720 KB, which has its code too. The code had grown to 542 KB of that, and the test had almost no slack left.
The late seal, channels and urgent readings were all about to add to it. A larger heap would have hidden the very growth that the test is there to show.

## Where the room went
On the 64-bit build, each function, each entry of a module's dictionary and each distinct name takes heap, however short it is. The names alone took about 100 KB.
Much of that served no board. The formats have the drone's half of each message, many imports exist only for annotations, and each tuning constant is a dictionary entry and a name.

## Options
| | bytecode | heap for the code | |
| --- | --: | --: | --- |
| each file compiled as it stands | 284 KB | 542 KB | |
| **linked: no annotations, small integers written in, and only names that are mentioned** | **242 KB** | **492 KB** | chosen |
| `micropython.const` in the source | | | not tried. It does only the second of those, only within a file, and CPython and mypyc would need a stand-in |
| the drone's halves in files of their own | | | not tried. It would part each message's packing from its parsing |
| bytecode mapped from ROM, as on a real board | | | not tried. The test would then measure less than it does |
| short names for functions and fields | | | not tried. A traceback from a board has no line numbers, so it needs the names |

Both rows are of 656035e9's mote, from `python -m micro size` and from the heap in use after `frostline.mote.mote` is loaded.

`micro/linking.py` goes by names alone. It keeps every method called `parse` if any `parse` is mentioned, so it keeps too much, and needs no knowledge of types.
The replays run the linked code against traces of the source, so they check the linker too.
