# A page is stored once, and seals later by votes alone

This replaces rules 25 to 27 of [the round](page-round.md#a-source). Rules 1 to 8 there stay as they are, and rule 9 applies again in full.
Held pages, lists and late votes are built. [Top-ups are not](#top-ups-are-not-built). Two other pages have [what the flash records](held-readings.md) and [what the drone makes of a late vote](late-votes-at-the-drone.md).

## The problem
After a great landslide nothing seals until the drone calls the roll. In release 0.5.0 each reading was stored in a page that could not seal, and after the roll call its source sent it again in a new page. That had two costs.

- **The backlog needed its room twice.** Among 300 motes with a window of 720 hours, 19 days of pages take 119 KB, and the flash has 21 KB to spare.
- **A source had to keep every pending reading.** That flash holds about 500 of them, so a busy source soon refused.

The shares that are already stored would do. A page that 200 survivors hold fails the seal's test only because 100 dead motes are still on the roster.
So the motes need only vote again. The hard part is that the drone's verdicts rest on the order of votes, and a late vote is for a page that the drone has long since passed.

| word | meaning |
| --- | --- |
| Q, R | the quorum, and the size of the roster |
| m | a page's *bound*: no m + 1 of its shares fail to decode ([the seal](../docs/seal.md)) |
| open page | one that could not seal in its own round, and has not sealed since |
| list | the names of up to 256 open pages, which a round puts to the vote besides its own page |
| late vote | a mote's vote in such a round. It covers each page of the list, but for its *exceptions* |
| receipt record | a source's record of which of its readings are in which held page |
| claim | a source's request that a page be listed |
| top-up | a share of an open page, given later to a mote that lacks it |

## The design in short
1. While nothing can seal, the leader codes each page for the roster that a roll call would leave.
2. If a quorum of other motes vote for it, its readings are *held*. Their source notes the page, and may then erase them for room.
3. Once rounds can seal again, sources claim their held pages, and each round also carries a list. Motes read those shares back, write one small record, and vote.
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
| L1 | A list is fixed when its round's page is closed, and a late vote obeys rule 6 like any vote. A round with a list always has a page of its own, if only of one empty batch | `late-mutant-late-vote-out-of-order` |
| L2 | A mote votes for a listed page only if it has read its whole share back in this round. Votes from the page's own round count for nothing | `late-mutant-old-votes-count` |
| L3 | Before it votes, it writes and syncs a *late vote record*: the round's name, and that of the oldest page that it has read back | `late-mutant-late-vote-leaves-no-record` |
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
The real drone [needs more than these](late-votes-at-the-drone.md).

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

## How a page is coded while nothing can seal
With V motes present, and s = `usual_slack(Q)`, the leader needs

    m  ≤  min(⌈3 · max(V − 1 − s, Q) / 5⌉,  Q − Q/3)  −  1

The first term is H2. The second lets the page seal although a third of a quorum lack it: those that missed it, were wiped, or are silent in the late round.
The code has a place for every member, absent or not. The bound holds for any subset of the places, so it holds for whichever roster a roll call leaves.

**A held page costs no more flash than a usual one.** The usual code already spares 42% of a quorum, and so meets this bound in each survey that was worked out, from 25 motes to 3,000. Only where it does not is another chosen.
The leader sends m with the terms, since the search for it would cost every mote more than its share does. With Q motes or fewer nothing can be held, and those readings go again as [the census](census.md) says.

A page that could seal and then lacked its votes is neither held nor listed. Its readings go in the next round, as before, which is the quickest way to their seals.

## Progress
None of these rules bears on safety, and none is modelled. They are in `mote/pages/claims.py` and `listing.py`.

- **Claims.** A source's report names its newest held page, and reports keep the highest claim. It leaves out a page whose holders are too few for the members now present, so after a partition its readings go again at once.
- **Lists.** A leader that expects to seal lists the claimed page, and the open pages on its own flash from there back. If it has the claimed page as sealed, the source has missed an outcome, and it lists sealed pages too.
- **Passes.** Each source goes down its pages a list at a time. It does so three times, since each leader lacks a few pages. It then sends what it still has in new pages, and claims nothing for six hours, or twelve the next time, until the roster changes.
  It does the same after six rounds in which no list was decided.
- **A source that missed an outcome claims last.** Among many sources, one misses nearly every list. If its claim came first, each list would be put twice.
- **Sources do not resend.** While a source has a claim, its held readings stay where they are. So they take no frames from fresh readings, whether or not a drone has fetched them.
- **The list goes first.** It is the first offer to each child, and a mote takes no terms without it. So one vote serves for the page and the list, and no mote has a state between the two. That delays the round's own page by up to 12 frames on each link.
- **One decision.** Once the round's own page has its votes, the leader waits up to one crossing of the basin for those that listed pages still lack. If its own page fails, so does the list.
- **Every mote asks for a list's outcome,** or later leaders would list those pages again.
- **A page that may be held is counted as patiently as one that may seal.** If half of what its code spares are missing, the leader floods again, or waits until the next round is due. It used to decide at the first lull, at times with 3 votes of 1,700.
- **The next round is hurried** after any list, and most after a full one.

## Messages
`formats/late.py` has the bytes.

| message | gains |
| --- | --- |
| `Report` | before the close, a claim of 8 bytes, if there is one. After it, with any vote: the counts, in runs |
| `Terms` | a flag for a list, or the bound of a page that may be held |
| `Offer` | the list, at 5 bytes a page. Each name is its tick, as a step from the one before, and its 4 random bytes. A flag says that the terms omit their census |
| `Outcome` | a flag for *held*. For a list, the pages that sealed, in runs. Each wave repeats two outcomes, so over 8 bytes of runs are left out there |

The bound of each listed page does not travel. Only the leader needs it, and takes it from its own flash.

## What it gains
`python -m benchmarks.months FOLDER third --motes 300 --hours 480` buries a third of 300 motes 19 days before the next flight, and 5% more during the wait.
Four sources give half of the 80 readings an hour, and the others read on the hour. The radio is the ideal one, and each figure is of one run. `frostline check` passed on both runs of the new design.

| | 0.5.0 | now | `troubled`, on another seed |
| --- | --: | --: | --: |
| refused | 40.6% | 0 | 0.2%, all by motes that were down |
| came home | 59.4% | 99.99% | 99.73% |
| came home, of the busiest source | 10.4% | 100% | 99.79% |
| sources that did worse than a plain logger with half their flash | 3 of 67 | 0 | 0 of 64 |
| came home, of those offered 90 minutes before their source died | 33.9% | 100% | 99.61% |
| backlog sealed within two hours of the roll call | 5.3% | 100% | 99.95% |

The last row leaves out sources that the deaths had cut off, which had 2.6% and 1.3% of the readings. In `troubled`, a fifth of the motes reboot each day and one is wiped.
The first five rows are what holding gains by itself, since they are settled by the flight, before any list. The last row is what lists gain: four rounds sealed 29,397 readings in 54 minutes.


### 3,000 motes on harsh ground
The landslide takes 40% at hour 3, and the roll call comes at hour 6. This is one basin on the board's radio, with one run of each version. Runs differ widely by chance, and other changes to the round came between them.
The figures count every survivor, and without channels about 5% of those are cut off.

| | backlog that was held | backlog sealed in 3 hours | later readings sealed in 90 minutes |
| --- | --: | --: | --: |
| no lists | | 35% | 95.7% |
| lists | 54% | 79% | 94.6% |
| and a new flood for a page that many lack, and less hurry | 41% | 51% | 92.2% |
| each link on its best channel, and the census sent once | 92% | 99.9%, within 90 minutes | 99.3% |

`frostline check` found promise 7 breached in the third run, and every promise kept in the last: 99.74% sealed within 90 minutes, and all 2,463 readings of the backlog in time.

Lists did well for whatever had been held. But many pages of the wait had few votes, at times 16 of 1,700.

**Wrong guesses.** That looked like relays with no frames left, so rounds were hurried less while nothing could seal. It did not help, and was taken out.

**The cause** showed when one trunk relay was watched every two seconds. It dropped the whole round for want of RAM, just as the last batch came.
While nothing can seal, the terms have a census, which made an offer's head up to 101 bytes long. Only 78 fit the call before a train. So no train was shared, and the relay kept a copy of the batch for each child.
A child now gets the census in its first offer only. In the next run each page of the wait had the votes of at least 94% of those present, and all 1,197 readings of its first 90 minutes that sealed in the end had been held within 90 minutes.
Channels came in that same run, so what the census gains by itself was not measured.

## Top-ups are not built
After a partition, a fog or a blackout, the motes that were away lack the pages, and are still on the roster. So no list can seal those pages, and their readings are sent and stored again, as before.
A reading that its source has erased by then comes home with the next flight, and never seals. A roll call ends so too, if over a third of a quorum were down or wiped during the wait. [Top-ups were weighed again](no-top-ups.md), and would not end S10.

The design had the leader rebuild such a page from its holders' shares, and serve it under its old name. It had not counted the RAM. Shares are so thin that no row can be solved by itself once motes are missing, so the leader must solve for all slices of all symbols at once.

| motes | quorum | unknowns | their matrix |
| --: | --: | --: | --: |
| 25 | 12 | 18 | 0.3 KB |
| 100 | 50 | 60 | 4 KB |
| 300 | 92 | 108 | 12 KB |
| 1,000 | 308 | 360 | 130 KB |
| 3,000 | 920 | 666 | 444 KB |

A round has 41 KB, and the page itself may take most of that. So top-ups by rebuilding would serve surveys of up to a few hundred motes, at one page a round. Pages that fewer than a quorum stored would also need a code with a place for everyone.
Rule L7 and its model stand for whoever builds that. For larger surveys only a gateway or the drone could rebuild a page.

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
| The list after the round's batches, as first designed | A mote would have to hold its vote back for the list, or vote twice. A second mark would need a second outcome too |
| A list in a round with no page | Each part of the round would need a case for it. An empty batch costs a mote one short record |
| Claims for each stripe side by side | They took 28 bytes a stripe, and the 64 KB had 44 to spare at ten stripes. One pass goes through the stripes in turn |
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

## The tests
`tests/mote/pages/test_lists.py` checks the count against every quorum of a small roster, and plays X1 to X5 at one mote. Eleven rules were broken in the code, one at a time, and it failed each time. `test_late_seals.py` plays whole meshes, with the leader of a list dying and with drawn faults.
`test_late_daemons.py` seals a held reading on real daemons, on UDP and on the emulated co-processor.
