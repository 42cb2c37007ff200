# Dating a loss by the drone's visits

[docs/design.md](../docs/design.md#why-wrong-clocks-do-no-harm) says what stands. This page says what it replaced, and what it costs.

## The problem, and how we knew
Up to commit 5b7ad6f a mote dated its own losses. It counted back from the drone's time, and believed the count if a second estimate agreed: its own clock, or a root's. Each hunt found a history that fooled both,
and each got a rule. There were three signs that a clock had run fast, eight estimates in RAM, a record of set-backs on flash, and a record of visits in the drone. Six seasons still ended with a sealed reading missing from a `complete` hour.

| season | the clocks |
| --- | --- |
| `corner-wipe`, `-rollback`, `-corrupt`, `-awake` | are set back six hours, and creep until they are right |
| `slow-root` | of the wiped motes are fast, and a slow root bears them out |
| `straddle` | are ahead, and are put right during a freeze in mid-round, so that they show no time in that round |

No further rule could help, since the first of these gives every mote the same inputs as a sound history. The promise was changed, so that `current` is owed only a window after the next visit.

## What was chosen
A timestamp is dated by the first visit after it, and by nothing else. `clock.py` went from 221 lines to 147, and the estimates, the signs and both records went.

The old rule for a loose visit went too. One that was uncertain by over four minutes used to date nothing. Each visit now keeps both its ends, and each use takes the safe one.

**Which visits to keep.** One record on flash holds 13.

| option | verdict |
| --- | --- |
| the newest 13 | With hourly flights the oldest is 13 hours old, so a mote that had ever erased a round would never be `current` again |
| a date for every round | Exact, but 1.3 KB more of RAM, and records that compaction must trace |
| **those that date a loss, and the rest spread over the window** | A loss keeps its exact date. At a window of 48 hours an erased round is dated within twelve, which a test checks for flights from ten minutes to twelve hours apart. At 168 hours it can take 24 |

## A round that straddles a flight
Dating losses by visits does not mend `straddle`. Its given form then passes, but only because no visit dates the wipe. With one more flight the wipe is dated, and the same clock hides the same round.
That season is now a test, `straddle_after_a_visit`, and the model's `mutant-clock-times-a-round` is its general form. These options were weighed on paper.

| option | verdict |
| --- | --- |
| count every gap and correction as time in the round | A clock that crept ahead before the round, and stood still in it, shows neither |
| a visit makes the mote abstain from its round | Exact, and it needs no time at all. But a flight in mid-round would then fail that round for the whole basin |
| **the round may have begun at any time since the mote's last visit** | Chosen. It is the same rule as for losses, read the other way |
| **and the archive keeps the open round's name, until a later flight has all that it sealed** | Chosen too, after the hunt below |
| motes pass on the time of the latest visit, as a lower bound | It costs bytes in every round, and does not reach a part that is cut off |

A mid-round flight's cover now ends twelve hours back, and not three minutes. That does no harm while the next flight's quorum has lost nothing since then.

**What failed.** The first version had the bound alone, on the guess that only contrived flights would lose by it. A hunt then found three seasons in which `complete` hours lapsed against promise 4, one of them in 210 drawn blindly.
One had no fault at all: two whole flights exactly a window apart, the first in mid-round, and the flash full by the second. It lost the verdict of 124 hours. With open rounds settled by name, all three keep every promise.

**What is left.** A round that is given up before it stores anything leaves nothing to settle it by, so such a season can still lapse. Only abstention would close that. It is a new rule in the round, and it trades a rare `unconfirmed` for late seals, so it was not built. A round that its root aborts has [since been mended](last-breaches.md#a-round-that-stores-nothing).

**A wrong guess.** The flight's rule for stragglers was "in a round for over an hour". Every mote in a round now looks so, and a mid-round flight would have visited the whole basin.
It now leaves out the longest eighth, and its cover is that of its best quorum.

**Another.** The two ends of a visit were rounded outwards. Then a loss dated by one flight came a second after a round that began after the same flight, and no mid-round cover would have joined the next.
Both ends are now rounded up, on the argument that no round is joined, assigned, voted in and lost within one second.

## What it costs
Aimed torture seeds 1 to 60, on the ideal radio, before and after. They have windows of 4 to 48 hours and large wipes, so this is far worse than a real season.

| | 5b7ad6f | by visits |
| --- | --: | --: |
| answers that were `behind`, of 28,019 | 11,243 | 11,577 |
| hours `complete` in the last archive, of 1,261 | 571 | 518 |

The larger cost comes after a long grounding. A season of 100 motes and 100 readings an hour was flown twice a day and then every 36 hours, with its flash full, and every mote stayed `current`.
It was then grounded for 148 hours, which is longer than the flash holds. Every mote was `behind` until a window after the next flight, though none lacked anything of the window.

Erasure is dated in the same way, so a full index of rounds is freed later than before: by two visits a window apart, where one used to do. With light traffic that takes flights less than about four days apart at a window of 168 hours.
That figure is arithmetic. At the default window it binds only after twelve days without a flight. In a season of ten motes whose drone first came at hour 360, sealing resumed at hour 420, where it used to resume at 360.
A mote cannot tell those twelve days from twelve hours on a racing clock, so the mend is an index that does not fill.
