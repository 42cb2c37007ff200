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
| all files joined into one module | | | not built: see below |

Both rows are of 656035e9's mote, from `python -m micro size` and from the heap in use after `frostline.mote.mote` is loaded.

## Shorter names
Held readings, gateways and urgent readings took 35 KB of that back at once. So names were shortened too (`micro/renaming.py`). These rows are of 87d698d9's mote.

| | bytecode | heap for the code | distinct names |
| --- | --: | --: | --: |
| linked | 265 KB | 527 KB | 3,376 |
| with short parameters and private fields, and no empty methods of protocols | 257 KB | 521 KB | 2,866 |
| **with short private functions and methods too** | **255 KB** | **488 KB** | 2,426 |

The first step gained far less than a count of bytes had promised. MicroPython's table of names grows by doubling, and only the second step got under a doubling. It will be crossed again at about 2,550 names, which costs 28 KB at once.
The price is that a traceback from a board names a private function by a number. `python -m micro show` prints the linked file.

## One table of globals
The slack was used up again, with a new round about to be written. A dump of the heap showed 169 modules with 2,158 entries in their dictionaries, of which 870 were imports, and 61 KB of names.

One large module would save the imports, but was not built. All of it would have to be loaded before any ran, so the records that loading needs for 1,846 functions would be left as holes, and the store could no longer be loaded alone.
`micro/joining.py` keeps the files apart instead. Each global has one number in all files, and a file that has been loaded moves its globals to the table of built-in names, which every file sees.
Files, globals and attributes are looked up in different places, so they share the same numbers, and a number is kept once.

| 34f8e37f's mote | heap for the code | distinct names | least heap for the owner's trace |
| --- | --: | --: | --: |
| linked | 515 KB | 2,435 | 688 KB |
| **joined** | **468 KB** | **1,809** | **635 KB** |

The next doubling of the table of names is now 740 names away, and a new global costs no name while there are more attributes than globals, or the reverse.
Tests put the source's names back into a traceback, and `python -m micro explain` does so for the small host.

## Bundles
The work on the round's speed used up the slack again, and both tests of the heap failed. These rows are of all the mote's files, loaded by their own names.

| c9f12035's mote | heap for the code | distinct names |
| --- | --: | --: |
| joined | 637 KB | 2,572 |
| with one source name for all the small files that only import | 607 KB | 2,426 |
| **and with files put together in bundles** (`micro/bundling.py`) | **590 KB** | **2,304** |

The first step got back under the doubling of the table of names. The second saves each file's module, path and table of names.
Bundles were first cut by folder alone, and the store then loaded too much of `formats` to fit its own test's heap. So files now share a bundle only if the same folders need them.
With the bundles by folder, a relay's trace ran in 704 KB and not in 688, so about 16 KB are to spare. The price is that a traceback names a bundle's first file.

## Why it is safe
`micro/linking.py` goes by names alone. It keeps every method called `parse` if any `parse` is mentioned, so it keeps too much, and needs no knowledge of types.
The replays run the linked code against traces of the source, so they check the linker too.
