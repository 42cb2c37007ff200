# K25 and S27: an overloaded mesh sealed far less than it can

**Who found it.** An independent test of the core, on real daemons. Both cases repeat in the simulator, which gave the figures here.

## Pending readings took the pages' room (K25)
**How it showed.** Nine motes at k = 100, with a window of 12 hours, were offered 1,200 readings an hour. They sealed 180 to 240 an hour, and then six in all from hour 12 to 18.

**The cause.** Pages had taken spare room, and pending readings may take all of the same room. Once the flash was full, each segment that left the window went to a reading before any page came.

**The fix.** Once eight overloaded turns have each been offered twice the usual readings, a mote with many pending readings keeps as much room for pages as they are ahead of the usual load (`Source.crowds_pages`). With less it refuses readings, and as an owner closes only a usual page.
Over 44 hours each then sealed 100 to 240. The real daemons sealed 115 to 239 an hour.

**Wrong guesses.** If any overload would do, uploads to every mote left 88.7% of later readings sealed, and not 98.8%. If it had to last three hours, 96.9%. To hold pages back without any overload hardly helped the case below.

**What it costs.** Refusals begin some hours sooner under such a load.

**What that left.** At 3,000 an hour, pending readings had taken their whole part before pages were far ahead, and nothing sealed for four hours.

**The second fix** states the rule exactly. Pending readings and the pages' excess share one room, and the usual load fits for as long as the two together stay within it. So a source now refuses when that room has less than four segments left.
The rule used to hold only while turns were overloaded, and the refusals themselves ended that. Each such pause let in 60 more readings a mote. So it now also holds while the source by itself refuses more than k readings an hour.

It first held for a whole window after the eight turns. But an upload to every mote can bring those about on a busy machine, and the next upload then waited for that window. A row that is retried is no refusal, so the rule now lapses for it.

| sealed in the worst hour, where k = 100 | 1,200 offered | 3,000 offered |
| --- | --: | --: |
| the exact rule, but only in overloaded turns | 0 | |
| for a window, with no margin | 0, in the hour before the first pages left the window | 71 |
| for a window, with four segments of margin, and old readings to fill the page | 100 | 100, over 30 hours |
| **the same, but only while the overload or its refusals last** | at least 100 | at least 100, over 14 hours |

**A wrong guess.** The [late seal](../late-seal.md) was expected to end this. It plays no part, since these rounds can seal, and so no reading is ever held.

Once [faster rounds](../rounds-follow-the-load.md) left half of the spare room alone, the rule for a window sealed 180 in the worst hour at 400 an hour, and 100 at 9,000. Those two loads were not played with the last rule.

## A neck lifted what it could not serve (S27)
**How it showed.** One mote joined two files of 26, over links that deliver 60%. It owes 300 seals an hour.

**The cause.** It lifted as many readings as the whole page could have, and had few frames left to pass that page down. What was left over then hurried the next turn, and each turn costs it about 100 frames.

| | sealed an hour, on three seeds |
| --- | --- |
| before | 229, 206, 193 |
| no turn is hurried while relays afford under half a page | 356, 265, 243 |
| a relay that limits the page lifts a quarter more than its branch's part | 308, 286, 292 |
| **both** | 353, 358, 298 |

**What it costs.** If all sources lay behind such a relay, it lifted fewer than a page could take. That was [S29](s29-a-busy-source-on-lossy-links.md).

**What is left.** Six new seeds sealed 278 to 374. On real daemons and a busy machine the test had sealed 130 and 224, and with the fix it sealed 134. Side by side it then sealed 283 with the fix and 216 without. In both of the low runs many turns could not seal at all, which was not traced.

**The tests.** `tests/mote/test_overload.py`.

## The last of S27
A bottleneck of one mote, on links that deliver 60%, owes 300 seals an hour. It sealed about that many on average, so every change of the timing moved its test's seeds across the line. A trace of its frames showed three causes.

| | seals an hour: mean, and the lowest | seeds under 300 |
| --- | --- | --- |
| before | 288, 198 | 6 of 12 |
| a sender pauses when its receiver has twice dropped fragments that it had taken. One had sent 708 frames of one report in 47 s | 303, 209 | 4 of 12 |
| while a relay's frames leave readings behind, turns come every 23 minutes. A frame counts for 65, so at 27 minutes the relay's budget lay idle for a fifth of the time | 343, 274 | 3 of 12 |
| a long message tries a poor link as often as that link needs, and not as often as the mote's other links do. Its needless detours had crossed the bottleneck twice | **368, 311** | 0 of 16 |

Each row adds to the one before, and the first is of an earlier commit than the second. The seeds were those that it was tuned on, but for the last four.
