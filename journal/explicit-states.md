# The round as an explicit state machine

## The problem
A review found the round hard to read. `Round` had 29 attributes in a module of 428 lines. It set its stage in five places, and gave its own methods to its parts while
its constructor was still running. Every part was handed `Parts`, which held the whole mote, so no signature said who could write to flash. A mote could not say why it had left a round.

## The options
Only the third was built, so the others have reasons and no figures.

| option | |
| --- | --- |
| Keep one class, and check each change of stage against a table | The smallest change. Every handler would still test which of several optional attributes exist. |
| Let each phase make the next | The order of the round is then spread over four modules, and each phase needs all that its successors need. |
| **Phases hold data and handle messages, and `Round` makes every transition** | Chosen. The order reads from top to bottom in one place, and a phase is handed only its own parts. |

All that a round writes to flash went into one class, `Participant`, since that is what a reader must check to believe a seal. The root's safety rule (`root.py`) was parted from its
scheduling (`pacing.py`). `RoundFactory` is the one object that sees every part, and it is handed to nothing.

`VOTED` has no phase object of its own. One was drafted, and did nothing but pass messages on to `Disseminating`, since a mote that has voted still serves codewords.

Events are queued, like frames, and are not passed to a listener. So no host's code runs in the middle of a transition, and the events of a boot are not lost.

## What it cost
- **Behaviour.** None changed. The twelve digests of `benchmarks/digests.py` are the same, from the source and compiled. So are the meters and the ledger of two hours of 3,000 calm motes, and of 1,800 in two stripes with crashes.
- **Speed,** compiled, in CPU seconds before and after, for one survey hour with both builds sharing one core: 21.4 and 21.4, 20.5 and 20.8 (calm), and 23.0 and 23.3 (stripes).
  On separate cores of a busy machine, two hours gave 32.8 and 39.7, 36.8 and 39.2, 39.6 and 36.4, and 31.3 and 41.3. One build varied by a fifth from run to run there, which is why the cores were then shared.
- **RAM.** The queue and the counters pack into 314 bytes, and the largest survey had 2 to spare. Six of the twelve fields of a child's report are needed only until they are added up, which is before any vote
  can come. They are now dropped then, which frees 576 bytes.
- **Lines.** The review guessed that the round would lose 100 lines. It gained about 700, docstrings aside. A part that is handed its dependencies names each one twice, assignments are now one to a line, and
  messages are built with keywords. `Round` itself has 22 attributes, and its class is 282 lines.

## What is left
The timers of a phase are not cancelled when the round ends, just as before. A mote that has left a round can still launch a batch, repeat a NACK, or probe a leaf. That wastes a few frames and cannot add a vote.
It was kept so that the digests could show that nothing else had changed.
