# Who leads: a round that reaches few never displaces one that reaches many

## The problem
Motes followed the flood with the highest turn number, whoever led it. After a landslide on harsh ground (3,000 motes, seed 2601), one survivor was heard at 87% and heard its neighbour at 7%. It missed a turn and then led that turn itself. The other 1,777 motes joined it and forgot their heirs. It heard nobody, closed an empty page, and named itself heir.

The guard against that made things worse. After two turns with no terms every mote questioned every caller, half of the questions were lost, and the flood crawled. So the election timers rang everywhere, and 254 rounds began in the quarter of an hour after the roll call. Only 50.7% of the owed readings sealed in time.

## The rule
It is in `mote/pages/backing.py`. No frame has changed, and nothing new is stored.

A leader's *backing* is how many motes its last round reached, or none if it has followed two turns and half an hour with no terms. The wave carries it in its forecast and in its precedence, which grows with each halving of the backing. That replaces the one step for "cannot seal".

1. A mote ignores a wave with under a quarter of its own backing, and any rival of a turn that has already reached most motes. It calls the ignored neighbour in its own next flood.
2. A part that is two or more turns ahead is followed once all the same. Turn numbers then never go back, so the motes of 0.6.0 need learn nothing.
3. Terms that left out a mote, and three quarters of its part, change nothing of its plans. Motes whose round has reached so few do not answer a large part's wave with their own.
4. Heirs stand by until terms name others. Behind an urgent round, or a small part's, they start the scheduled turn on time if no terms have come.

Two small mends came with it. A question goes to a caller's waking samples, since it has just called. And the first heir gives a page its usual time when the terms bring the next turn forward, where it used to count that time off twice and start over a running round.

## What it gains
All runs are on the board. A *wide* round is one that a tenth of the motes joined, and it is *vain* if its page closed with under half of those, or never. Counts leave out the first hour. Other work on the round landed between these runs, but the first row differs only by this rule.

| season, hours, seed | motes | before | after | rounds begun, before and after | wide and vain, after |
| --- | --: | --- | --- | --: | --: |
| harsh `landslide`, 10, 2601 | 3,000 | 50.7% in time | kept, with its backlog | 434, 144 | 20, 0 |
| harsh `landslide`, 10, 3101 | 3,000 | | kept | 44 after | 22, 0 |
| harsh `landslide`, 9, 3102 | 3,000 | | kept | 100 after | 18, 0 |
| rough `landslide`, 10, 2601 | 3,000 | | kept | 23 after | 22, 0 |
| harsh `fog`, 9, 2601 | 3,000 | kept | kept | 22, 22 | 22, 0 |
| harsh `crew`, 7, 3101 | 3,000 | | kept | 52 after | 17, 0 |
| harsh `blackout`, 7, 3101 | 3,000 | | kept | 14 after | 13, 0 |
| harsh `reboots`, 8, 3101 | 3,000 | | kept | 23 after | 22, 1 |
| harsh `deaths`, 8, 3101 | 3,000 | | kept | 52 after | 19, 0 |
| rough `crew`, 5, 3102 | 3,000 | | kept | 31 after | 13, 0 |
| rough `blackout`, 6, 3102 | 3,000 | | kept | 10 after | 10, 0 |
| rough `deaths`, 7, 3102 | 3,000 | | kept | 14 after | 14, 0 |
| harsh `flap-slow`, 16, 2601 | 300 | kept | kept | 70, 71 | 66, 2 |
| harsh `flap-fast`, 16, 2601 | 300 | kept | kept | 47, 52 | 49, 3 |
| harsh `leak`, 15, seeds 1, 2 and 2601 | 80 | two of three late | all kept | 158 to 211, 57 to 60 | 45 to 47, 18 to 21 |

The rounds that still begin after a landslide are those of motes that really are cut off, and cost the others nothing. In the first row the mean mote spent 118 mJ an hour against 165.

The rules were not measured apart at 3,000 motes. `tests/mote/pages/test_who_leads.py` has a case for each.

## With motes of 0.6.0
Fourteen motes in a strip, of which none, seven or all ran the real 0.6.0, met two random faults in a row: a cut, a deaf group, a mute group or a mass reboot. The table has the minutes from the healing until a new reading of every mote had sealed, over 40 seeds.

| motes of 0.6.0 | mean | worst |
| --: | --: | --: |
| 14 | 17.9 | 46 |
| 7 | 19.1 | 42 |
| 0 | 19.9 | 44 |

So the rule costs two minutes there. A few motes that come back wait for the mesh's next round, where they used to start one.

## Options that lost, and wrong guesses
| option | what happened |
| --- | --- |
| The small part drops its turn number and yields | This was the first prototype, and it cured the landslide too. It was not taken, since a mote of 0.6.0 never yields, and one that was ahead would be ignored for good |
| Follow any wave, but put nothing off until its terms come | Dropped on paper. Sources hold back for 24 minutes what they offered in vain, and [the reports spend their frames](bugs/s22-rounds-put-off.md) |
| Delete the questions, or ask only a parent that has been deaf | The second was tried. Five motes beside six that they hear, and that cannot hear them, then stored no page for 90 minutes. Size cannot part two large groups, so `callers.py` stays, without its own count of turns |
| Delete `asked.py` | Not tried. It guards against a relay that extra rounds drain, which no rule about leaders mends |
| Heirs start the scheduled turn behind an urgent one in any weather | In a leak the urgent round took 11 minutes to close, and the heir started over it after five. They now do so only in weather in which they would replace a dead leader |
| A small part's rival of a finished turn is always called into that turn | While nothing seals, that gave two parts a shared round whose page was closed, so no reading crossed, and five tests of brief contacts failed. The small part now finishes its own round, and the next turn calls it. Under 0.6.0 it would have led both parts at once, so a contact that ends before the next turn may now carry less |
| A small round stays silent to every larger backing | A mote that is switched on claims the whole survey, so the few that were already on did not call it in. A first turn is now always answered |

## A decision that was sent only once
The new draws of chance made a test in flicker fail, though one leader held the whole round. Its page sealed, but a sixth of the sources were not told. Where links fade, the decision went to a branch of under ten motes with no detour and no second try, so those sources waited for the next flood.

It now goes as any other message does. On seven seeds of that test's scenario, 322 of 337 readings sealed in their first round, against 282. Among 300 motes in harsh `flicker` the mean mote spent 201.7 mJ an hour against 200.2, and in `snow` the same.

## What is left
- **A leak drains the relays on its ridge.** Both halves still follow each other's floods over links that carry too little, and a third of the wide rounds are vain. With this rule alone, one of eight new seeds among 80 motes had 94.5% in time, since the first two pages after the leak could afford 0 and 4 batches. With the work on backlogs, budgets and hazes too, seeds 3100 to 3110 all kept the promise.
- **A leader that reboots loses its round,** and the heirs find out after 16 minutes. With a tenth of the motes rebooting every six minutes, no page sealed for two hours. Promise 7 counts so many motes as silent, and was kept.
