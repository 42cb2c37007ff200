# A round of pages that stay open

## The problem
The round of release 0.3.0 is all or nothing. It can spare 13 votes, and its indices and counts die with its tree, so one lost branch wastes it. At 3,000 motes on the board it was late in 10 of 24 weathers.
Its readings are then sent and stored again, which is what fills the flash.

This page has the rules of its successor, [their proof](#the-proof) and [their models](#the-models). `mote/pages/` runs them.
**Rules 1 to 9, the proof and the models are as built.** From rule 10 to the seam, this page is the design as it was first drawn from a rough model with oracles. [What was built instead, and why](pages-on-motes.md#what-departs-from-the-design), is on the next page.
It was then [tuned](pages-tuned.md), and [mended for bad weather](pages-in-bad-weather.md). No rule of safety depends on any of those.

| word | meaning |
| --- | --- |
| place | a mote's number in an order that provisioning fixes, in which near motes are near. With no layout, and for an added mote, it is the id. With stripes it counts within the stripe |
| page | up to 8 batches under one name and one coding, fixed for ever when it is *closed* |
| share | a mote's [few sums](../docs/seal.md) of a page. It follows from the page and the place, and from nothing else |
| wave | one flood, and the tree that it leaves. Its first mote is its *owner*. Its page is *called* when the owner closes it |
| turn | a slot in the timetable: up to three waves of one owner, for one page. Even turns are for fresh pages, and odd ones for *late* pages |
| marks | what a wave knows of a place: `HERE`, `HOLDS` (the vote), `SURE` (of its roster), `DOUBLED` |

R is the roster's size, Q the quorum, and n the number of places. A turn's *reach* is the number of motes that it heard. A *crossing* is 60 + 4√n seconds, as today: 4.7 minutes at 3,000 motes.

## The rules of safety
1. **One name, one page.** An owner closes at most one page in a wave, under that wave's name, which is its clock's tick and 32 fresh random bits. The coding is chosen without a look at any weight.
2. **One place, one share.** A mote stores exactly the sums that `weights_of(first mesh key, name, place)` and its place's row give. If it has them, it stores nothing more.
3. **A vote** says that this share, of every batch of the wave's page, was synced and has been read back since the mote joined the wave. A mote casts none under a roster that is older than its own, or is another of the same version.
   It adds `SURE` unless it [doubts its roster](../docs/seal.md#when-the-roster-changes). A copy that repair has fetched is no share.
4. **Marks merge by union,** and all of a place's marks go in one part of a frame. `HERE` alone is moved: a mote says it once on joining, and each relay hands it to one neighbour, once. Where two meet, the place is `DOUBLED`.
5. **A tally** belongs to one boot of one owner, one page and one roster. It counts no doubled place. Votes outlast a wave, but a doubled place must vote anew.
6. **Votes are in order.** A page is called once, as it is closed. A mote stores its share only if the offer names this boot's last vote as called before, or if it echoes a report of the mote's present nonce and the mote has not voted since it joined.
   If the drone came before its last vote, it must also know this page to be later than that visit: by an echo of a report made since, in this wave or for an earlier vote.
7. **The seal.** With m the [blind set's bound](../docs/seal.md) for the page's own coding over all its places, a page seals when all of these hold (`Tally.is_sealed`):

   | test | for |
   | --- | --- |
   | R − members with `HOLDS` + m < Q | promise 2 |
   | all with `HOLDS` are as many as `fewest_holders` asks | promise 1 |
   | members with `SURE` are over R / 2 | closing a roster |
8. **A source seals** a reading only on a *receipt* for it in a page, and the news that this page has sealed. A receipt is the source's place and 6 bytes of MAC over the page's name and the reading, as it lies in a batch that an authentic offer has brought.
9. **No share is ever known to be useless,** since any owner may count its page later. It is kept as a sealed one is. As built, a page that could seal in its own round is counted only there. One that could not may [seal late](late-seal.md).

## A mote in a wave
| state | it leaves when | for |
| --- | --- | --- |
| flooding | each neighbour has called it or has had one try, and 2 s have passed for a `Join` | gathering |
| gathering | no child is awaited | reported |
| reported | an `Offer` comes | fetching |
| fetching | it has the pieces for all places that want one. It stores its share, and passes the `Offer` on | gathering, now for votes |
| any | the wave is 50 minutes old, a better one of its turn comes, or its room is needed | nothing is kept but its share |

Every message is handled in every state, and may be repeated. An `Offer` that serves nothing is passed on at once, and a child that reports after an `Offer` has gone gets it then.
An `Outcome` ends the waiting, but a mote still serves those who ask. A *child* is an id with a nonce, so twins, or two boots, are two children.

10. **Joining.** A mote joins a wave if it knows none of that turn with a lower precedence, or with the same one and as many repeats, and if the turn is among the last 8 that it knows.
    Otherwise it answers with `Turn`. It answers an older roster with its own, as today. The caller is its parent, and it draws a nonce. It says `HERE`, with its vote if it holds the page. With a failing flash, or in another stripe, it only relays.
11. **Flooding.** It calls each neighbour that has not called it, but not over a link that three ways of two better hops go round. It first waits 0.6 s × (0.7 + 5 (e² − 1) + toll), where e is the link's expected tries.
    The toll is 0.3 exp(min(wear, 3)) + (max(load + a page's frames × (e − 1), 0) / 150)², and 60 at most. Load is its frames of the last hour and those that it will take to serve the wants that it has passed on, and wear its radio's energy in units of 60 mJ, both less the usual.
    After a boot its wear is the usual. A call that fails is made again after 30 s and 60 s.
12. **Reporting.** A report has the marks that are news, and *cargo*: readings, fresh ones first and then by age, and never more than a page in all. Later news goes at once, one report at a time.
    A child is awaited until it has reported without `more`, and again from its `Offer` until its vote. That has no deadline, while it answers a `Check` every 150 s with a `Join`.
13. **Fetching.** The child pulls, so a parent keeps no trail. It asks for the whole page, a batch at a time, if that is no longer than its pieces would be. A *piece* is, for each row in turn, that row's symbols if each place has one row and those asked for would need as many bytes, or else each place's sums.
    The receipts of those places follow. A mote that cannot serve all of a `Want` takes its places as marks, and sends another `Offer` when it can. A whole batch is checked against its digest.
14. **The echo.** As it begins each of its first 8 reports, a mote notes the number of each child's last. Its `Offer` echoes the one noted at the report that its own parent echoed. The owner notes them at the call. The number 0 says that none came in time.
15. **A link that fails** is the same for every message but `Wave`. Try the four best ways of two or three hops in the neighbours' tables, pause, and begin again with the link. Pauses grow by 1.4 from 6 s to 120 s, times 0.5 to 1.5.
    After 150 s a parent stops waiting, and a child takes the next of its three best neighbours of lower depth and id, and says all again. So it does on `Unknown`.
16. **Begin no train that cannot be paid for** with 80 frames to spare. A helper wants 300, and a mote drops cargo before it has fewer than 240.

A mote samples every 0.47 s from when a turn is due until it has voted, or has an empty `Offer`. One with a source below it goes on at 1.9 s until the `Outcome`. It tells `csl` through `expect_calls`, and calls `note_connected` at each seal.

## The owner
An owner is *still* when no child is awaited, and 300 s have brought fewer than Q / 100 new marks.

17. **Close** when no child is awaited and at most 0.06 Q fewer are present than in the last turn, or when still. Take as many batches as every large relay can afford. With no readings, or nobody else, the `Offer` is empty and nothing is stored.

    | present | coding, from `thin_bound` | then |
    | --- | --- | --- |
    | enough to seal | `choose`, for Q − 1 − absent − spare blind, within the bytes that the owner's own flash can give without cost to the window. The spare is (Q − absent) / 6, halved until there is a plan | it seals |
    | a quorum or more | that of a page with none absent | it is stored once, and may seal late |
    | fewer | full rank for each, and thick enough for any half of them to decode | it is stored, and its readings go again later |
18. **The one general repair is another wave.** An owner that is still, and is short of what the last turn or this one's reports let it expect, floods again, twice at most. That mends a dead relay, a reboot, a lost branch and a mote that was doubled by mistake.
    Shares, pieces and votes are kept. Prompt votes are asked for again only if they are too few. A new roster begins a new wave only before the close. After it, the owner [gives the page up](one-roster-for-a-page.md).
19. **The outcome** is `SEALED` as soon as rule 7 holds. It is `STORED`, with the number of holders, when the owner is still and has no repeat to make. It goes down to the branches that have a source or an heir, and every mote puts the last two that it knows in its `Wave`s.

## Turns
20. **The period** is the time in which k fills 63% of a page, from 4 to 20 minutes. Nothing ever hurries it. With stripes, fresh turns go to each in order.
21. **Heirs.** Reports carry the three best candidates, by sound links less frames of the last hour / 50. Only a mote in the nearer half of the basin stands, which provisioning tells it; with no layout, any does. A fresh turn's `Offer` names them.
    The first starts the next turn when it is due, the second a crossing later, and the third after two.
22. **Anybody else** starts after three crossings and a random delay of 2 crossings × max(1 + log₂ u / log₂ n, 0), with u uniform, so that few are early. A wave's precedence is its owner's delay, and hearing any wave of that turn ends the wait.
    A first boot, or one with no hint, takes the turn to be due after the 4 minutes of discovery, and waits only the random delay. Rival waves cost frames, and at worst a page that is stored twice.
23. **Times are relative.** `Wave` and `Turn` say in how many seconds the next fresh turn is due, and a mote takes that only with a later turn than it knew, or with a wave that it joins. So parts that meet follow the higher turn.

## A source
| a reading is | until | kept |
| --- | --- | --- |
| free | a fresh wave admits it | |
| offered, perhaps with a receipt | its outcome comes; or its share comes without a receipt, or a wave comes 30 minutes later, which make it free | in RAM, 64 at most |
| stored, with its page and that page's holders | its page seals or is released. With fewer holders than Q it is free once a turn *reaches* twice as many, or Q | on flash |
| sealed | | on flash |

24. **Admission.** Each wave gives the chance with which a *fresh* reading may go, which is one under 75 minutes old, and the chance for an older one. With F and O of them free in the last turn, and C in a full page, these are 1.2 C / (F + 1) and (1.1 C − F) / (O + 1).
    A reading that goes again takes its chance like any other. So however much is offered, a turn lifts about one page, and the turns come no faster.
25. **Claims.** If the last turn sealed, a source *claims* its newest stored page that has Q holders. Reports keep the newest claim. A mote whose flash shows that page sealed answers with an `Outcome`, and drops the claim.
    An owner that expects to seal names the claim in its `Offer`, and gives it to the third heir, who starts a late turn half a period on.
26. **A late turn** is an ordinary one whose page is closed already. Holders vote, under today's roster. If they are enough, as after a roll call, an `Offer` that serves nothing asks for prompt votes, and the page seals with no data moved.
    If it takes the others too, the owner floods again, and names a span of places with g + 3 rows that each have ⌈slices / sums⌉ + 1 holders. Those send their shares as cargo, and a relay keeps that many of a row.
    The owner solves each row and then each batch, checks the digests, and serves the page under its old name, with no receipts. So **any mote can rebuild a page,** and none need keep one.
27. **Release.** If a fresh page could seal on those present and this one cannot, or if it cannot be rebuilt, the outcome is `RELEASED` and its readings are free. Only then is a stored page of Q holders stored again.

Rules 25 to 27 were never built. [The late seal](late-seal.md) replaces them.
Newest first, one late turn for each fresh one clears a backlog within its own wait, or twice that after a split into halves.

## What else can happen
| | what follows |
| --- | --- |
| a mote reboots | It keeps its shares and its stored readings. Its children get `Unknown`. If it joins the wave again it is doubled, which costs one vote until the next wave |
| it is wiped or rolled back | The same. The drone does not count it for what came before. A low turn gets `Turn` in answer, and names are fresh whatever the turn |
| a clock is wrong, or jumps | Timers go by monotonic time. Clocks only rank readings and claims, and are part of a name |
| an owner dies undecided | The page stays open, and the drone can decode it as far as it got. The next turn comes by rule 21 or 22, and its readings go again after 30 minutes. That page is stored twice |
| an owner wakes after days | It may still seal, and that is true. Sources that kept the receipt take it |
| a stale roster | Its waves die at each mote that knows better, and the answer brings the new one. If most of it is closed it cannot seal |
| nothing can seal | Turns go on, each reading is stored once, and any quorum of a page's holders decodes it. A part smaller than a quorum stores again each time that it doubles, at half the cost |
| twins | They store the same share, and count for nothing in a wave that hears both. An `Outcome` names a doubled place if there are at most four. A mote that is named in two fresh turns running, both an hour after its boot, is [sure](tree-round.md#no-id-counts-twice) |
| no layout | Rows and sets follow the ids. Only the frames differ: [sets are 2.4 times as long](#what-was-measured) |
| a bench of six | g is 1 and m is 0, the spare is 0, a crossing is 70 s, and no rule changes |
| 30,000 motes | The wide field. The largest sets take 19 KB, so a page has 5 batches and the period is 12.5 minutes |

## Messages
Each is its kind (1 byte, plus 128 on a detour), the last byte of its wave's name, a body, and 4 bytes of MAC. That binds the wave's whole name and both ends, and the child's nonce in all but `Wave`, `Turn`, `Unknown`, `Outcome`, `Via` and `Links`.
Numbers are big-endian. A body of 90 bytes fits a call of `csl`, and the last three kinds go in trains.

| kind | body, in bytes |
| --- | --- |
| 0 `Wave` | name 7, turn 4, precedence 3, flags 1 (repeats 2 bits, has a page, rebuilds, the last turn sealed), depth 2, places 2, roster's version 2 and digest 8, seconds until due 2, forecast 8, two outcomes 24; a *header* if closed; the span 4 |
| 1 `Join` | nonce 5, which is in the clear only here. It is the answer to a `Wave` or a `Check`, and goes first to a new parent |
| 2 `Turn` | turn 4, seconds until due 2 |
| 3 `Report` | number 1 (from 1), frames of parts 1, bytes of cargo 2, flags 1 (`more`, a source or heir below, a claim); sums, which go once like `HERE`: motes 2, fresh 2, old 2, load 3, wear 4; batches afforded 1, three candidates 9 (place, score); a header if claimed; parts |
| 4 `Missing` | the report's number 1, a bit for each frame 7. It answers a report that had a train or took a detour |
| 5 `Offer` | echo 1, flags 1 (asks for prompt votes, has a page, serves it, has a claim), two waves called before 14, three heirs 6, forecast 8; the header; the claim's header |
| 6 `Want` | number 1, which never changes its meaning; batch 1, or 255 for a piece; a bit for each frame that it lacks 5; parts, for at most 3,072 bytes of sums and symbols |
| 7 `Sent` | the want's number 1, the bytes in all 2, or 0 for "later". It follows the train |
| 8 `Outcome` | page's name 7, which of the three 1, holders 2, a doubled place or 65,535 2 |
| 9 `Check`, 10 `Unknown` | nothing. `Unknown` answers any message whose wave is not known, and so binds the MAC of that message instead |
| 11 `Via` | frames to come 1, the way's ids 3 each, then whether it is on its way back 1. It goes there and back before anything else does, and each helper notes its two neighbours |
| 12 `Links` | up to 12 neighbours, each id 3 and percent 1. An empty one asks. Beacons tell the same |
| 13 `Parts`, 14 `Cargo` | the report's number 1, the frame's 1, up to 108. A report has at most 8 and 48. Parts are merged as they come, each frame once |
| 15 `Piece` | the want's number 1, the frame's 1, up to 108. A whole batch is its g symbols, then its sources' places. Receipts that do not fit 38 frames are left out |

A *header* is the name 7, `max_age_hours` 1, places 2, the plan's number 3, g and the field 1, batches 1, and each batch's symbol length: 23 at most. A *forecast* is the usual load 1 (frames / 8), the usual wear 3 (mJ), the two chances 2 (of 255), and the reach 2.
In cargo a reading or a share follows its place. `formats/marks.py` has the parts.

## Tables
| table | cap | bytes, packed | when it is full |
| --- | --: | --: | --- |
| waves: name, nonce, header, forecast, timers, three parents | 4 | 4 × 160 | the oldest goes |
| children: id, nonce, last report, its frames, 8 echoes, flags, timer | 24 a wave | 96 × 28 | the `Join` gets `Unknown` |
| sets, by chunks of 256 places that are in use; and cargo, pieces and batches | 40,960 bytes together | 160 a chunk, 4,104 a batch | the oldest wave gives up its pieces, then its sets; then cargo is dropped |
| a report that has yet to be answered | 8 frames a wave | 4 × 864 | the rest waits |
| neighbours' links | 24 × 12 | 1,152 | the poorest goes |
| detours that it helps | 2, one for each neighbour | 24 | the `Via` is dropped |
| offered readings: position, wave, receipt's page | 64 | 64 × 12 | the rest waits |

That is 49,688 bytes. Today `csl` and the neighbours take 10,707, which leaves 5 KB of promise 6's 64 for the store and the small tables. A place has 19 states, so it packs into five bits, and into four at the owner.
`Marks` keeps seven integers a chunk, which is 224 bytes and their heads. A page has one batch fewer than fit beside the owner's sets, since a rebuild needs 1.11 pages: 8 at 3,000 motes, and 5 at 30,000. A usual page has five.
Two usual pages do not fit together, which the toll must keep rare. All this is a sum, and no measurement.

**The store must gain** a bit in a share's record for a prompt vote; a record of the page's name and 4 bytes of the wave's, for a prompt vote in any other wave than the one that closed it; a `stored` entry among the readings,
with a header, the holders and the readings' positions; a search for a share by name; and the bytes that a batch may cost. It must never note that a page cannot seal. The roster needs a bitmap by place, and the drone must give places to the decoder.

## Constants
| | value | reason |
| --- | --- | --- |
| longest period | 20 min | a failed turn still leaves a reading inside 90 minutes. Half as many turns were late in harsh flicker |
| shortest period | 4 min | today's round takes 7, and a mote has room for four waves |
| a page's usual filling | 63% | the rest clears a backlog within twice its wait |
| patience with a link or a child | 150 s | most flickers end by then. Short deadlines made storms in the rough model |
| stillness | 300 s | two such waits |
| repeats | 2 | each costs every mote about 20 frames |
| a wave's life | 50 min | three waves' worth. It bounds only RAM and sampling |
| an offered reading is free | 30 min | later than the next turn, so that a slow page is not stored twice; sooner than the turn after a dead owner's |
| fresh | 75 min | an older reading cannot seal in 90 |
| spare votes | (Q − absent) / 6 | 153 cost no flash, and a fifth more rank |
| a large relay | Q / 6 places | the page can do without a smaller one. It affords (frames left − 240) / (41 e) batches for each child that takes the whole page, and one more for the climb |
| frames kept back | 80, 240, 300 | for votes and outcomes; for serving what was lifted; for a helper's own work |
| detours | 4, of 2 or 3 hops | without them the rough model had 54% in time in flicker |

## The seam between parents and parcels
The two rough models disagree on who gets a report, and when. Rules 1 to 9 and 13 to 14 do not care, and `model/sets.pml` hands marks to anybody. So the round asks a `Route` three things, and both can be built behind it:

| | parents (rules 12 and 15) | parcels |
| --- | --- | --- |
| `due_at()`: when the news goes | when no child is awaited | every two minutes, earlier for a higher rank |
| `next_hop()`: who gets it, and is asked for pieces | the parent | the neighbour of lowest rank, counting its misses |
| `on_failure(neighbour)` | detours, then another parent | another neighbour |

Any change of hop is a `Join` and `say_again`. Whoever has reported to a mote is its child. `Wave`'s depth is the rank.

## The proof
It assumes [what safety assumes](../docs/promises.md#what-safety-assumes), and that no MAC, receipt, name or nonce is matched by chance. Take a reading that its source has sealed, and call a mote *sound* if it has lost nothing since that reading was accepted,
and has been on every roster that was not closed by then. **Any Q sound motes decode the reading.**

1. **The page.** By rule 8 the reading is in a page P that some tally sealed. By rule 1 that name means one content and one coding, whoever counted it and however late. P was closed after the reading was accepted, so every vote for it is later too.
2. **Seeds come before hyperplanes.** Once P is closed, rule 2 fixes the share of every place, whether or not it is ever stored. The weights are a keyed function of a fresh name, and nothing that chose the coding or the rows has seen them.
   So they are independent and uniform, and the union bound over *all* hyperplanes and *all* places applies. Except with chance 2⁻³² a batch, no m + 1 places are blind. That is one event, settled at the close.
   Whoever reads the weights and then picks who votes, who dies or which roster counts, picks a subset of those places.
3. **Storing twice is storing once.** A place has one share. A reboot, a wipe, a second wave, a rebuild and a twin all give the same bytes, so nobody gets a second draw, and two copies are one member of a blind set.
4. **No vote counts twice.** The tally is a set of places. A place enters it only by a vote of a mote at that place, and a MAC ties each frame to a wave, and so to one page and one roster. Repeats, replays, loops and second parents add nothing to a union.
5. **The roster was open.** Most of its members voted `SURE`, after the acceptance. A member that has told the drone of a later roster does not, unless it was rolled back, which is the fourth assumption. So the roster was not closed at the acceptance, and every sound mote is on it.
6. **The count.** Of Q sound motes at most R − voters did not vote, so over m did. Each had synced its share and has lost nothing, and rule 9 kept it. By step 2 they decode. Promise 1's holders are counted as today, from the same set.
7. **Pages may overlap.** Nothing above mentions another page, a tree or a time. A reading in two pages has two proofs, and the drone returns it once.

**Twins.** Step 6 takes the mote that the drone meets to be the one that voted. Two devices at one place each say `HERE`. Follow both towards the owner: a `HERE` is never copied, and stays in the owner's set, so if both get there they have met, at a relay or at the owner.
That mote marks the place `DOUBLED`, in the same part as the `HERE` that it passes on. So **a place does not count if the wave brought two devices to the owner before the seal.** Conversely, only a reboot or a replay doubles a single device, and no change of route does.
A twin that cannot vote in a wave says no `HERE`. Like one that the wave does not hear, it is [today's open case](bugs/m4-twins.md), which no rule can close.

**The order of votes.** [The verdict](#the-verdict) needs each mote's votes to come in one true order. An echo shows, hop by hop, that the mote's report came before the call, and the nonce that it was this boot's.
So the call is later than every vote that the mote cast before it joined, in any boot. Without an echo, or after a vote since, the offer must name this boot's last vote, which its owner knew to be called. By induction that was later than all the rest.
So votes ascend by their calls, and a boot's first always has an echo. No page is stored twice, since it is not called before itself.

**Visits.** The drone takes the second page that a mote stored after a visit to have been called after it (`assigned_after_s`). With one round at a time that is plain, and with overlapping waves it is false, which the first design overlooked.
The last clause of rule 6 makes it so: an echo of a report made after the visit dates that call, and the order dates all later ones.

## The verdict
`model/verdicts.pml` has [the verdict from runs and chains](month-store.md), for today's round and this one: read "call" for "assignment". It found one fault in the rule as first written.
A flight's *last* runs covered a stretch, so the archive took it as settled. But a mote that was still in an earlier round then voted, that round sealed, and the next flight did not look back. A stretch is now settled only by runs that have a later vote.

The first design also counted votes that were out of order, and called the others *prompt*. That took a mark on flash, a fourth test of a seal, and a weaker verdict. Now every vote is prompt, so the store and the drone are the same for both rounds.

## The models
`make model ONLY="'pages-*' 'sets-*' 'order-*' 'verdicts-*'"` runs these. Each search is exhaustive. Times include compiling, on a busy machine.

`pages.pml` has four motes, a quorum of two, and one page and one tally unless more are named. `sets.pml` has two relays, any routes and two waves. `verdicts.pml` has three motes, a quorum of two, and any number of flights.
A faulty mote may fail any number of times. A page needs one row or two, but only one where motes are added, and in the first search.

| holds | bounds | states | seconds |
| --- | --- | --: | --: |
| `pages-overlap-and-a-roll-call` | 2 pages, 2 tallies, a roll call | 38,615,965 | 228 |
| `pages-overlap-and-faults` | 2 pages, 2 tallies, a mote that is rolled back | 1,053,704 | 9 |
| `pages-late-and-faults` | 2 tallies, a roll call, a mote that is rolled back or wiped | 6,652,627 | 32 |
| `pages-two-roll-calls` | 2 roll calls | 2,037,885 | 11 |
| `pages-wipes-and-two-roll-calls` | 2 roll calls, an added mote, a mote that is rolled back or wiped | 15,673,965 | 44 |
| `pages-faults` | 2 tallies; all crash and are rolled back | 337,010 | 4 |
| `pages-overlap` | 2 pages, 2 tallies | 371,299 | 6 |
| `pages-late` | 2 tallies, a roll call | 633,183 | 6 |
| `pages-chance` | 2 tallies, a quorum of 3, an unlucky mote | 1,919 | 4 |
| `pages-rosters` | 2 tallies, a roll call, 2 added motes | 399,097 | 5 |
| `pages-wipes` | a roll call, 2 added motes, 2 that are rolled back or wiped | 1,093,496 | 5 |
| `sets-twins-and-reboots` | twins alone; reboots and replays | 68,600 | 2 |
| `sets-twins` | twins and another mote | 90,000 | 2 |
| `sets-sound` | 2 motes | 4,050 | 2 |
| `order-two-waves` | each joined twice by a mote and its relay | 23,791,488 | 48 |
| `order-three-waves` | each joined once | 10,748,596 | 23 |
| `order-a-visit` | two waves, each joined once, and a visit | 268,231 | 2 |
| `verdicts-all-faulty-three-pages` | 3 pages, 3 faulty, no frontier | 32,932,982 | 322 |
| `verdicts-two-faulty` | 3 pages, 2 faulty | 5,232,728 | 23 |
| `verdicts-all-faulty` | 2 pages, 3 faulty | 69,246 | 2 |
| `verdicts-four-pages` | 4 pages, 1 faulty | 5,458,462 | 24 |
| `verdicts-half` | a quorum of 3, 3 pages, 1 faulty | 1,554,849 | 9 |
| `verdicts-half-all-faulty` | a quorum of 3, 2 pages, 3 faulty | 361,423 | 4 |
| `verdicts-untold` | visits that tell no time, 3 pages, 1 faulty | 8,550,392 | 35 |

Each mutant breaks one rule, within bounds under which the real rules hold, and Spin must find the shortest trail that tells its story.

| caught | the rule that it shows to be needed | states | seconds |
| --- | --- | --: | --: |
| `pages-mutant-one-vote-fewer` | 7: the inequality | 15,466 | 3 |
| `pages-mutant-vote-before-sync` | 3: the sync | 229,298 | 3 |
| `pages-mutant-siblings-share` | 2: a copy passes for a share | 175,820 | 3 |
| `pages-mutant-row-from-the-tree` | 2: a row depends on the wave | 602,802 | 3 |
| `pages-mutant-weights-drawn-again` | 2: storing again draws again | 33,845 | 3 |
| `pages-mutant-no-room-for-chance` | 7: m has only the rows | 4,759 | 3 |
| `pages-mutant-owners-own-shape` | 7: a late owner takes m from its own coding | 37,605 | 3 |
| `pages-mutant-unsealed-shares-go-first` | 9 | 22,721 | 3 |
| `pages-mutant-name-from-a-counter` | 1: two pages share a name | 444,078 | 3 |
| `pages-mutant-vote-names-no-page` | 5: one page | 388,384 | 3 |
| `pages-mutant-no-receipt` | 8 | 58,827 | 3 |
| `pages-mutant-strangers-are-members` | 7: members only | 309,683 | 3 |
| `pages-mutant-vote-names-no-roster` | 5: one roster | 1,247,377 | 4 |
| `pages-mutant-votes-under-an-old-roster` | 3: no older roster | 762,071 | 3 |
| `pages-mutant-no-majority` | 7: the majority | 55,129 | 3 |
| `pages-mutant-doubt-is-ignored` | 3: `SURE` | 5,903,369 | 9 |
| `pages-mutant-any-roster-ends-doubt` | 3: only the drone ends a doubt | 31,679,063 | 40 |
| `sets-mutant-votes-are-summed` | 4: union | 111 | 2 |
| `sets-mutant-here-is-sent-again` | 4: `HERE` is moved | 82 | 2 |
| `sets-mutant-plain-union` | 4: nobody compares | 374 | 2 |
| `sets-mutant-only-the-owner-compares` | 4: relays compare too | 686 | 2 |
| `sets-mutant-doubled-goes-apart` | 4: marks go together | 810 | 2 |
| `sets-mutant-doubled-is-counted` | 5 | 447 | 2 |
| `sets-mutant-new-wave-keeps-doubled-votes` | 5: it votes anew | 1,350 | 2 |
| `order-mutant-offer-has-no-nonce` | 6: the mote's nonce | 45,278 | 2 |
| `order-mutant-echo-has-no-nonce` | 14: the relay's nonce | 626,708 | 3 |
| `order-mutant-echo-has-no-number` | 14: the relay's number | 192,102 | 2 |
| `order-mutant-owner-takes-late-reports` | 14: noted at the call | 631,067 | 3 |
| `order-mutant-overlap-is-ignored` | 6: no vote since it joined | 1,741,843 | 5 |
| `order-mutant-first-vote-is-free` | 6: a boot's first vote takes an echo | 2,043 | 2 |
| `order-mutant-visits-are-ignored` | 6: the visit | 72,727 | 2 |
| `verdicts-mutant-last-runs-settle` | the verdict: the fault above | 208,144 | 3 |
| `verdicts-mutant-late-votes-seal` | 7: the prompt votes | 13,182 | 3 |
| `verdicts-mutant-copy-is-a-vote` | the verdict: a refill is no vote | 39,497 | 3 |
| `verdicts-mutant-boot-is-no-break` | the verdict: a boot ends a run | 8,670 | 3 |
| `verdicts-mutant-hole-is-no-break` | the verdict: so does damage | 15,455 | 3 |
| `verdicts-mutant-run-needs-no-start` | the verdict: a run begins before its stretch | 971 | 3 |
| `verdicts-mutant-any-run-reaches` | the verdict: and ends after it | 14,321 | 3 |
| `verdicts-mutant-any-visit-ends-a-stretch` | the verdict: a visit dates only earlier votes | 72,745 | 3 |
| `verdicts-mutant-one-run-fewer` | the verdict: a quorum | 1,498 | 3 |
| `verdicts-mutant-any-mote-is-cleared` | the verdict: a restarted mote has every page that half name | 13,082 | 2 |
| `verdicts-mutant-one-vote-seals` | the verdict: a seal takes most of a roster | 4,842 | 2 |
| `verdicts-half-less-one` | the verdict: half of all motes | 3,487 | 3 |
| `verdicts-mutant-mark-outlasts-a-boot` | the verdict: a mark is of one boot | 196,754 | 2 |

Eight goals must be reached, so that the rules do not hold by doing nothing: a seal after a roll call, a seal by another owner, two pages that seal, a rebooted mote that counts again,
votes in overlapping waves, a vote with no echo, `complete` after all have restarted in turn, and a frontier that moves.

They leave out time, progress and frames, so **no rule from 10 on is checked,** but for the echo. A blind set is too few different rows, with one unlucky mote for chance. Promise 1's holders are only in the tally's tests.
Each model takes the others' results as given. No search has twins with rosters, or verdicts with either.

### Brought up to the code
The round was repaired many times after these searches. A reader who had written none of it then read `mote/pages/` against the proof, and found no breach of rules 1 to 9. The models had fallen behind in these ways:

| the code had gained | the model that has it now | holds, in states | mutants caught |
| --- | --- | --: | --: |
| numbered reports that overtake each other; a relay that reboots and is called back; the parent's `life`; all said again | `reports.pml`: 3 reports a nonce with a reboot, 5 without, and 2 with twins or a second wave | 12,227,466 | 8 |
| a mote that goes to its dead parent's parent, under the same nonce | `reports.pml`: 4 reports, or 3 with a reboot. One mutant is of `order.pml` | 6,721,053 | 3 |
| a reading that seals in two pages, a flag that fails or goes back | `source.pml`: 4 readings in one segment | 19,001 | 5 |
| a page that its owner gives up, for which the drone then excuses a mote | `pages-given-up` | 243,790 | 1 |
| a cap on the echoes, and a turn that is taken for a share which the flash refuses | `order-few-echoes-and-failed-writes` | 216,377 | 1 |
| a helper that keeps a message across a change of key | `keys.pml` | 5,182,622 | 1 |

Retirements and the fourth assumption were only in the tree round's model, which is now frozen. So `pages.pml` has gained both (3,167,496 states). It has four motes and two roll calls at most, where that one had five, or three.

A batch that is sent without its child's readings is in no model. The child checks all that it restores against a keyed digest, so rule 2 holds as before.

At 63feb295 all 116 searches ended as they should, and none was cut short.

Two searches show what the real rules allow, and the proof's words on twins are to be read with them:
- **Twins whose relay reboots may count in that wave.** Their two `HERE`s die with it, and only their votes are said again (`reports-limit-a-twins-here-dies-with-a-relay`). One report that is lost does the same. It is the open case of a twin that the wave does not hear. To say `HERE` again would double every sound mote of that branch (`reports-mutant-here-is-said-again`).
- **A `life` has seven bits.** So once in 128 reboots a relay takes a report that its last life had passed on, and doubles a sound mote (`reports-limit-two-lives-are-alike`). That costs a vote. It disowned the mote if it happened in two turns running. [It now has 35 bits, and one turn is enough](bugs/m4-twins-in-one-mesh.md).

## What was measured
**Sets.** One report from each mote of a rough basin of 3,000, over five trees of least expected tries, with `Marks` itself:

| places | bytes: mean, 99%, most | reports of 40 bytes or less | bytecodes to merge and pack: mean, most |
| --- | --- | --: | --- |
| by layout | 11, 93, 170 | 94% | 1,200, 19,000 |
| in no order | 26, 358, 420 | 86% | 2,800, 43,000 |

**Spare votes.** Bytes that a full batch costs a mote, by `thin_bound.choose`, for 3,000 places and Q = 920:

| absent | 13 spare | 38 | 76 | 153 |
| --: | --: | --: | --: | --: |
| 0 and 153 | 12 | 12 | 12 | 12 |
| 400 | 12 | 12 | 14 | 16 |
| 613 | 18 | 21 | 24 | 36 |

**Prompt votes.** The rough model of pages was made to count them, on one rough and one harsh basin, in six weathers of seven or eight hours. These are the sealed pages that had too few, and would have needed another wave:

| a report is early if | harsh flicker | the other eleven runs | most members without a prompt vote, in flicker; 919 may be |
| --- | --: | --: | --: |
| it came before the parent's first | 6 of 20 | 2 of 226 | 2,467 |
| **the echo shows that it came before the call** | 0 of 20 | 0 of 226 | 166 |

## Options that lost
| problem | option | why not |
| --- | --- | --- |
| twins | any overlap of two sets, as today | a branch that changes its parent would be taken for twins, whole |
| | a random bit with each vote | it catches half, and ends the runs that make sets short |
| order | a seal on the votes of one wave, one wave at a time | that is today's round |
| | turn numbers, or pages that name each other, with no echo | a region that is rolled back repeats them, and a late vote can hide in the gap of any reboot |
| | early means before the parent's first report | the first guess, and simpler. See above |
| a late seal | the owner keeps the page | 20 KB of a flash that has a month to hold, on a mote that may die |
| | the sources send it again | the same frames as a rebuild, and the flash twice over. It is kept as the release |
| serving | the parent keeps each child's set | a bitmap for each child, which 30,000 motes have no room for |

These were weighed on paper, but for the one that was measured.

## What to try first
- **The rough model pays for none of** `Join`, `Want`, `Via`, the choice of heirs or late turns. It also leaves out of a child's batches the readings that it lifted, and shares one train among large children. Neither is a rule here until a trial shows its worth.
- **A second parent may do harm.** In harsh flicker the rough model had 100%, 99.6% and 93.1% in time with three, and 99.9%, 100% and 100% with one and detours alone.
- **20,000 motes at k = 5,333** need 15 turns an hour, nearly full, with four in the air at once. k = 8,000 is beyond the shortest period.
- **Three parts of a quorum each,** once healed, clear their backlog in three times its wait, where promise 7 allows two.
