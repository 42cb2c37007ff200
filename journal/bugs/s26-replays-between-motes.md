# S26: replays between motes stop seals

**Who found it.** A reading of the manual against the contract. The manual allowed it, and promise 7 has no such exception. It is mended in part.

## Echoes that fed on themselves
**How it showed.** On the ideal radio, 100 simulated motes had every frame repeated five times, within 36 seconds to 4 hours. 58% of their readings sealed in 90 minutes. One echo did no harm, and nor did five on the `board` radio, which is mostly asleep.

**The cause.** A mote answered each wave of an earlier turn with its own. That answer was replayed in a later turn, and drew more. Replaying only one kind of frame at a time showed it: waves alone took the busiest of 64 motes from 195 frames an hour to 1,387.

**The fix.** A mote gives eight such answers in a wave. The same run then sealed all in time, and the busiest of the 64 sent 649 frames, where it had sent 1,436. A neighbour that is really behind and gets no answer is called by the next flood.

**The test.** `tests/mote/pages/test_echoes.py`.

**What it costs.** One counter. The ninth neighbour to call with an old wave may miss that turn. How often that happens with no replays was not measured.

## What is left
Seven motes that always listen lost a tenth of their frames, and were offered 54 readings. A tape of 48 hours was replayed to them, before that fix. So many sealed in 90 minutes:

| replayed | as it was | with a meter |
| --- | --- | --- |
| any frame, one a second | 54 | 54 |
| any frame, five a second | 3 | 0 |
| one report, every 2 s | 36 | 54 |
| heads of long messages, three a second | 1 | 7 |
| after a restart of all, a wave of a higher turn every 25 minutes | 35 | |

A mote acknowledges each authentic message, so replays spend its budget. The *meter* was an attempt at a mend: 120 answers an hour for messages that were among the last 16, or named no wave of the mote's. It was not kept.
The head of a long message says nothing of its age until its fragments have been asked for, and nor does a request for a list of links. A mote that has restarted knows no turn.

A real mend needs a counter under every frame's MAC, a window for each neighbour, and a challenge after each boot. The longest frames are full, and so are the 64 KB of tables.
It would not keep that attacker from stopping seals either: each of these motes sent under 40 frames an hour, which are cheaper to jam than the replays are to send.

`tests/known/test_replays_between_motes.py` shows it. Safety is not touched: `tests/mote/pages/test_page_replays.py` judges the flashes under replays.
