# A page is stored once, and seals later by votes alone

**This is a design. It is modelled, and no mote runs it yet.** It replaces rules 25 to 27 of [the round](page-round.md#a-source). Rules 1 to 8 there stay as they are, and rule 9 applies again in full.

## The problem
After a great landslide nothing seals until the drone calls the roll. Each reading is stored in a page that cannot seal, and after the roll call its source sends it again in a new page. That has two costs.

- **The backlog needs its room twice.** Among 300 motes with a window of 720 hours, 19 days of pages take 119 KB, and the flash has 21 KB to spare.
- **A source must keep every pending reading.** That flash holds about 500 of them, so a busy source soon refuses.

The shares that are already stored would do. A page that 200 survivors hold fails the seal's test only because 100 dead motes are still on the roster.
So the motes need only vote again. The hard part is that the drone's verdicts rest on the order of votes, and a late vote is for a page that the drone has long since passed.

| word | meaning |
| --- | --- |
| Q, R | the quorum, and the size of the roster |
| m | a page's *bound*: no m + 1 of its shares fail to decode ([the seal](../docs/seal.md)) |
| open page | one that was stored and has not sealed |
| list | the names of up to 256 open pages, which a round puts to the vote besides its own page |
| late vote | a mote's vote in such a round. It covers each page of the list, but for its *exceptions* |
| receipt record | a source's record of which of its readings are in which page |
| top-up | a share of an open page, given later to a mote that lacks it |

## The design in short
1. While nothing can seal, the leader codes each page for the roster that a roll call would leave.
2. If a quorum of other motes vote for it, its readings are *held*. Their source notes the page, and may then erase them for room.
3. Once rounds can seal again, each round also carries a list. Motes read those shares back, write one small record, and vote.
4. The leader counts each page of the list by the usual inequality, and the outcome says which have sealed.
5. To the drone, that record is an ordinary vote in its place in the order. A hole in the flash, between the oldest share that it covers and itself, voids it for the pages before that hole.

## The rules of safety
Each has a mutant that [the model](#the-models) catches.

### Held readings
| | rule | mutant |
| --- | --- | --- |
| H1 | With V votes for a page, it is held if V − 1 is at least Q and the survey's holders. The 1 is the source, which may be among the voters. A doubled id is no vote | `held-mutant-source-counts-itself` |
| H2 | Its bound must also meet m < Q and m < ⌈3 (V − 1) / 5⌉ | `held-mutant-held-needs-no-quorum-bound`, `…-no-three-fifths` |
| H3 | A source calls a reading held only on its receipt in a page, and the news that this page is held. Having been stored is no proof | `held-mutant-stored-is-enough` |
| H4 | A share of an open page is kept exactly as a sealed one is | `held-mutant-held-shares-go-first` |
| H5 | The receipt record is durable before the reading may be erased, and lasts as long as the page | `held-mutant-receipt-goes-with-the-reading` |

No roster enters H1 or H2, so motes off the roster count, and nobody need be `SURE`.

### The late vote
| | rule | mutant |
| --- | --- | --- |
| L1 | A list is fixed when its round's page is closed, and a late vote obeys rule 6 like any vote. A round with a list and no batches still counts as a page in that order | `late-mutant-late-vote-out-of-order` |
| L2 | A mote votes for a listed page only if it has read its whole share back in this round. Votes from the page's own round count for nothing | `late-mutant-old-votes-count` |
| L3 | Before it votes, it writes and syncs a *late vote record*: the round's name, and the position of the oldest share that it has read back | `late-mutant-late-vote-leaves-no-record` |
| L4 | A list is counted only under the roster that its round had at the close. If the roster changes, the leader gives the list up, and a later round lists those pages again | `late-mutant-list-is-counted-under-a-later-roster` |
| L5 | Each page is tested by itself, with its own m. With x exceptions for it, rule 7 is applied with x taken off the voters, the holders and the `SURE` alike | `held-mutant-one-bound-for-the-list`, `…-any-page-makes-a-voter` |
| L6 | A source seals a reading only if its receipt record names a page of the list, and the outcome has that page's bit. A span of time is no list, since it may take in the pages of another partition | `held-mutant-outcome-is-a-span-of-time` |
| L7 | A top-up is the share that rule 2 gives that mote. It is written in a late round, just before the late vote record, and is never a vote for its page in the order | `verdicts-mutant-copy-is-a-vote` |

### Counting the exceptions
Votes stay a set of ids. Exceptions are a count for each page of the list. A count that is too high only delays a seal, so the rules make sure that it is never too low.

| | rule | mutant |
| --- | --- | --- |
| X1 | Every report that has a vote also has the counts of the whole subtree so far, and not only what is news | `lacking-mutant-counts-are-sent-as-news` |
| X2 | A parent keeps the highest counts that each child has sent under each nonce | `lacking-mutant-last-report-replaces` |
| X3 | A subtree's counts are the mote's own plus the sum over its children | `lacking-mutant-children-merge-by-maximum` |
| X4 | A child's counts stay for as long as its votes do, even if it has rebooted or been replaced. A parent with no RAM for the counts refuses the whole report | `lacking-mutant-replaced-child-is-forgotten` |
| X5 | A leader that floods again keeps its counts with its votes, and adds the new wave's | `lacking-mutant-new-wave-forgets-the-counts` |

### The drone
| | rule | mutant |
| --- | --- | --- |
| D1 | A late vote record is a page of the chain, and one that may have sealed | as L3 |
| D2 | It is void for all that lies before a hole, if the share that it names is gone or a hole lies between that share and itself. The mote then counts for that stretch only from its first visit after the hole, as after any break. A boot is no hole | `late-mutant-hole-leaves-the-vote`, `late-hole-leaves-a-standing` |
| D3 | If an index has a late vote record, the drone reads that index from the position in the record, however far back that is | `late-mutant-index-is-not-read-back` |

## Why the verdicts stay true
Take a page P that sealed in the round L, and a flight that calls an hour `complete` afterwards.

1. By L1, L has a true place in the order. So some flight, this one or an earlier, has covered L's stretch with a quorum of motes. By L4 they were on the roster that counted L.
2. At most Q − 1 − m members did not vote for P. So at least m + 1 of that quorum did.
3. Each of those wrote its record (L3) and has no break across the stretch. So the record is not void (D2, D3), and the mote still had its share of P at that visit.
4. Every share of every mote is offered to some flight, and the archive keeps shares until their page decodes. So P is in the archive.

Nothing here looks at the stretch in which P was stored. So frontiers never move back, and a verdict from before the seal stays true, since it is dated.
When the oldest listed pages leave the window and are erased, D2 costs only their own hours, as the erasure of sealed pages does today. The model has one bit of time, so there a vote is simply void.
A mote's standing needs no new rule either. It may still be excused a page that could not seal in its own round: if it has lost a share that it voted for late, D2 takes the vote from it, and it is `behind` for lacking L.

Promises 1 and 2 need no new proof. A late vote is a vote by rule 3, and `model/pages.pml` has always allowed a second tally of a page under any roster.

## How to code a page while nothing can seal
With V motes present, and s = `usual_slack(Q)`, the leader calls `thin_bound.choose` over **all ids, with no gaps**, for

    m  ≤  min(⌈3 · max(V − 1 − s, Q) / 5⌉,  Q − Q/3)  −  1

The first term is H2. The second lets the page seal although a third of a quorum lack it: those that missed it, were wiped, or are silent in the late round.
The bound holds for any subset of the places, so it holds for whichever roster a roll call leaves. Since the absent have places too, they can be topped up.
With fewer than Q + 1 present nothing can be held, so `choose_unsealed` stays, and those readings go again as [the census](census.md) says.

`python -m benchmarks.held_pages` gives this table. It is arithmetic, and nothing was played. The 25 motes have records of 28 bytes, and the others of 64.

| motes | k | Q | alive | bytes a full batch: usual | held | m | may lack it | bytes an hour: usual | held |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 25 | 240 | 12 | 13 or 15 | 162 | 162 | 7 | 4 | 2,087 | 2,103 |
| 300 | 80 | 92 | 120 or 200 | 27 | 27 | 56 | 35 | 261 | 277 |
| 300 | 300 | 92 | 200 | 30 | 30 | 53 | 38 | 779 | 795 |
| 3,000 | 800 | 920 | 1,200 or 1,800 | 12 | 12 | 611 | 308 | 246 | 262 |
| 3,000 | 800 | 920 | 950 | 12 | 12 | 540 | 379 | 246 | 262 |

No code can seal at once in any of these cases. **A held page costs no more bytes of sums than a usual one.** It takes fewer motes to a row (16 for 24 among 3,000), which today's pages do too, to spare votes.
The 16 bytes an hour are seven more in each page's record.

| for 19 days among 300 motes, at k = 80 with 256 KB | today | this design |
| --- | --: | --: |
| pages | 1,013 | 1,013 |
| their shares | 119 KB | 126 KB |
| to seal them all | 119 KB more, of 21 KB to spare | about 0.2 KB of late vote records |
| receipt records, at a source with readings in every page | none | 9 KB, at 9 bytes a page |

So a busy source needs 16 KB of the 21 KB. `Room.hour_bytes` must allow for both new costs, or a long wait would eat the window. At k = 800 that shortens the longest window from 830 hours to about 724, where promise 2 asks for 720.
If that is too close, leave the plan out of a record whenever it is the same as in the one before.

Four lists of 256 cover those pages. At the hurried period of 16 minutes that is 64 minutes, and one or two more rounds for the pages that a leader lacked.
A list is about 1.5 KB, or 14 frames on each link of the tree. The counts add up to three frames to a large subtree's report, and a few bytes to a leaf's.

## Progress
None of these rules bears on safety, and none is modelled.

- **Claims.** A source's report names its newest open page that had a quorum of holders. Reports keep the newest claim. A source does not claim a page that was listed in the last six hours, unless the roster has changed.
- **Lists.** A leader that expects to seal lists the open pages on its own flash, from the claim backwards. It adds the claimed page even if it has it as sealed, since the source has evidently missed that outcome. While there are claims, rounds are hurried.
- **Fresh readings lose nothing.** The list follows the round's own batches down the tree. A mote that cannot pay for it votes with every page as an exception.
- **Sources stop resending.** A reading in a page with a quorum of holders waits for a list. It goes again only if that page was listed and failed in a round whose own page sealed. Readings that the drone has fetched then go last.
- **Top-ups** are for a page that fails so, and whose source has erased a reading of it. That happens when a partition heals with no roll call. The leader rebuilds the page from its holders' shares, as the old rule 26 says, checks the digests, and serves it under its old name. Build this last. Until then such a reading stays held.

## Messages
| message | gains |
| --- | --- |
| `Report` | before the close, a claim: a page's name (7 bytes), if there is one. After it, with any vote: the counts, as pairs of a gap in the list and a count |
| `Terms` | the length of the list, and 4 bytes of its digest. A round with a list has an outcome, even with no batches |
| `Offer` | the list, as a further kind of data after the batches or pieces. Each name is its tick, as a difference from the one before, and its 4 random bytes. Every mote of the stripe wants it |
| `Outcome` | a flag for *held*, beside *sealed*. For a list, the pages that sealed, as lengths of runs. It must stay short, since each wave repeats two outcomes. So one that has over 8 runs is left out of waves |

The bound of each listed page does not travel. Only the leader needs it, and takes it from its own flash.

## What the flash records
| record | in the pages stream | bytes |
| --- | --- | --- |
| share of an open page | as today, with `CANNOT_SEAL` meaning only "not in its own round". It gains m, the number of ids and the plan's number. Its flag is set when a list seals it | 7 more |
| late vote | a new kind: the round's name, and a position. It follows the round's own share, if there is one | 13, and an entry's framing |
| top-up | a share with a new mark, and without `CLOSES_SHARE` | as a share |
| receipts | a new kind, at sources only. For each of up to 16 pages: its name, whether it is held, and the numbers of the source's readings in it, as runs | about 9 a page |

A reading counts as held once its receipt record is durable, and as sealed once the page's flag is, or its own. So an erased reading's fate can still be told from its number.
A reboot forgets the receipts that were not yet written. Those readings are still on flash, and go again.

## What else must change
- `drone/runs.py`: `MoteLog.of` reads late votes by D1 and D2. A round that could not seal its own page may still have sealed a list, so it is not among `unsealed`.
- `drone/page_cover.py`: `Starts.is_far_enough` applies D3.
- `drone/haul.py`: a share's flag outranks an earlier word that its page did not seal, so such a page is not finished for good.
- `drone/archive/record.py`: a missing batch that is named for hours long confirmed is now [put down to a slow clock](verdicts-from-evidence.md). One that sealed late must stand for its own hours too.
- `frostline check`: for each reading with a `held_at`, search the real coefficients of its voters for a blind set of Q, or of three fifths of them.
- `tests/support/ram_tables.py`: the list and each child's counts belong to `held_bytes`.

A good order is: the coding and held readings (H1 to H5), which stand by themselves; then D1 to D3; then lists; and top-ups last.

## The options that lost
| option | why not |
| --- | --- |
| One late round for each page, as rule 26 had it | 1,013 rounds take 11 days at the hurried period |
| A late vote that is only sent, and not written | The model's first counterexample, below |
| The drone reads every index whole, and takes any hole for a break that lasts until now | It needs no record. But it costs every flight a month of each mote's index, and each erasure for room is such a hole |
| A roll call reopens the frontier | It does nothing for a healed partition, and a roll call admits motes whose visits were cut short |
| A vote only from motes that have every page of the list | If motes miss 1% of pages, 8% of them have all of 256 |
| Exceptions as a set of ids for each page | A union needs no rules X1 to X5. But 2,000 such motes have 5,000 exceptions to a list, which would all cross the trunk |
| Seal on the first round's votes, with a census of who is still there | One small vote would cover any backlog. But those votes are weeks old: the model's third counterexample |
| Code for the survivors only, with gaps for the dead | It saves bytes only for 13 survivors of 25 (144 for 162). It takes up to 64 runs in each record, and rules out top-ups |

## What the model found
These are Spin's shortest trails. There are up to four motes, a quorum is two, and any one share decodes P.

1. **A vote that leaves no record.** Motes 0 and 1 store P, which cannot seal. A flight meets 2 and 3, and moves the frontier past P. A roll call writes off 3, and P seals late on 0 and 1. Mote 0 loses that share. The next flight meets 0 and 2, finds no break since the frontier, and says `complete` without P.
2. **A record is not enough.** The same trail works with the record, since the damage lies weeks before it. That gave D2 and D3.
3. **Old votes.** Mote 0 stores P and is wiped. Its old vote helps to seal P. The drone excuses it a page that could not seal, and calls it `current`.
4. **A later roster.** Motes 0 and 1 vote for P in L, which is too few, and mote 0 loses P. A flight over 0, 2 and 3 moves the frontier past L itself. A roll call then writes off 3, and L's votes are counted under the new roster. A flight over 0 and 2 is `complete`. That gave L4.
5. **Counts as news.** A vote is sent again whenever its id gains another mark. If the first report is lost, the vote arrives without its exception. That gave X1.

**A wrong guess.** The search for the fourth first found nothing, and L4 looked needless. With no page after L, D2 happens to leave mote 0 with no run that covers the present. One more page showed the breach.

**The fourth trail needs no list.** A leader used to count its own page again if the roster changed in mid-round, and that gave a false `complete` on the real code. So [L4 holds for every page](one-roster-for-a-page.md).

## The models
`make model ONLY="'late-*' 'lacking-*' 'held-*'"` runs them. Each search is exhaustive within its bounds.

| holds | bounds | states |
| --- | --- | --: |
| `late-top-ups` | 3 motes, of which 1 is faulty | 81,095 |
| `late-top-ups-two-faulty` | 2 are | 2,601,313 |
| `late-top-ups-and-a-later-page` | 1 is, and a page follows L | 1,365,587 |
| `late-a-roll-call` | 4 motes, 1 faulty, 1 written off | 467,201 |
| `late-a-roll-call-and-top-ups` | the same | 3,296,153 |
| `late-a-roll-call-and-a-later-page` | the same | 16,700,057 |
| `late-standings`, `…-two-faulty`, `…-and-a-roll-call` | each mote's standing, in place of the verdict | 58,821; 1,951,441; 311,305 |
| `lacking-a-reboot` | 2 voters, 4 reports, a reboot and a second wave | 589,425 |
| `held-a-quorum-of-two`, `…-three`, `…-four` | 5 motes, 3 pages, a roll call | 19,578,881; 14,057,473; 5,005,313 |

All 21 searches with a broken rule find their breach. Four goals are reached, so the rules do not hold by doing nothing: a seal behind the frontier, a restarted voter that is `current`, an exact count, and a reading that seals after its source has erased it.

They leave out time, progress, stripes, the rule of half of all motes (`verdicts-half`), and the rebuilding of a page. `late.pml` has one listed page with m = 0, and `held.pml` has no faults. Each takes the others' results as given.
