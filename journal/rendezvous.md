# The link layer `rendezvous`

This was the default on the cc2420 in releases 0.1.0 and 0.2.0. [`csl`](../docs/design.md#how-the-radio-sleeps) replaced it, because here the protocol runs within the
radio's turnaround: with replies 1 ms late, nothing sealed. So it cannot run on [the board](../benchmarks/radio.md#the-board). From a checkout:
```sh
frostline sim scenarios/small.toml --link-layer rendezvous --out runs/rendezvous
```
It is receiver-based preamble sampling on a synchronised clock, with a channel for each receiver. That is close to WiseMAC and X-MAC, but
neighbours share one time instead of learning each other's. [The journal](link-layer.md) has the measurements.

## When a mote listens
A *sample* wakes the radio for a third of a millisecond, to tell whether anything is on the air. It costs 31 µJ.

- Every 7.5 s, always, a mote takes a **standby** sample on the drone's channel. That costs 14.9 mJ an hour, and is how the drone reaches it.
- While it expects calls, it also samples **its own channel**. How often depends on how many others wait on it:

| while | every |
| --- | --- |
| a round is due, and while the tree grows | 0.47 s |
| it relays for 60 motes or more | 0.23 s |
| for 8 or more, or over a poor link | 0.47 s |
| for fewer | 0.94 s |
| it is a leaf | 1.9 s |

A mote's channel and the phase of its samples are a hash of its id. So its neighbours know when and where to call it, two calls to different motes seldom collide,
and nothing is overheard. Each slower schedule is a subset of the faster ones, so a caller who guesses too slow a one is still right.

Each decision says when the next round is due, and motes begin to sample then. A round that nobody expects spreads by the standby samples instead.
It is no less sure, but it takes twice as long, and its tree takes whichever link woke first. So retries keep to agreed times.

## An exchange
```mermaid
sequenceDiagram
    participant Caller
    participant Callee
    Note over Callee: sample senses the tone
    Caller->>Callee: tone, header [Probe]
    Callee->>Caller: header [RankReport: 37 missing]
    Caller->>Callee: header [Probe], train of 40 codewords
    Callee->>Caller: header [RankReport: 2 missing]
    Caller->>Callee: header [Probe], train of 2 codewords
    Callee->>Caller: header [RankReport: done]
    Caller->>Callee: empty header
```
The caller assesses the channel, and sends a tone across the instant of the callee's sample. The tone begins early and ends late by a *guard*, which is how wrong
that instant may be. A long one is a *strobe*: tones and headers by turns, with a pause for the answer.

The two then take turns. A turn is a *header*, which acknowledges the turn before and carries any short messages, and perhaps a *train* of long frames.
The protocol above answers within the exchange, so a whole batch and its repairs take one wake. The count of frames in a train measures the link.

At a fork of the backbone, a train for each peer would pass the frame budget. There the relay makes an appointment with each of them, and sends one *shared train*.

## Keeping step
Crystals differ by up to 80 ppm, which is 0.3 s an hour. Motes therefore keep a *mesh time*, a cycle of two minutes. Only the radio goes by it, so a wrong one cannot misdate a reading.

- **Every header carries the sender's mesh time.** Within a round, peers know each other's to a fraction of a millisecond.
- **Each round averages it.** The reports carry their subtrees' mean time up, and the decision carries the whole mean down. Of two groups that differ widely, the larger keeps its own.
- **A mote learns its crystal's rate and how that is changing** from the steps that it takes. An hour later it is then wrong by under 3 ms.
- **Between rounds** a mote takes the time of any neighbour that is far surer of it.
- **After a far step** that no jump of its clock explains, a mote doubts its rate. It measures it against a neighbour within two minutes, and then calls those who doubt theirs.
- **When groups merge,** each parent measures its children's rates between their Join and their vote, and the decision passes the larger group's rate down.
- **Each round draws the mesh's rate 3% of the way towards the mean crystal.** Neighbours need only agree, so nothing else would keep it from wandering.

The mean of many crystals is much steadier than any one, so two parts of a mesh that lose touch drift apart slowly.

## Finding the mesh again
A *search* is a strobe on the drone's channel that is addressed to anyone. Each neighbour whose standby sample falls within it calls back. A *sweep* lasts the whole
7.5 s, reaches them all, and costs 400 mJ.

| after | a mote |
| --- | --- |
| a boot with no [hint](#a-reboot) | samples often for 50 s and announces itself, which is enough if all boot together. Unless the survey has only just begun, it then sweeps |
| a jump of its clock, or a pause | calls two neighbours, and sweeps if neither answers |
| a query that no neighbour answers | sweeps once, since its clock may have jumped by too little to notice |
| two rounds that fail to seal, or 72 minutes with none | searches briefly every quarter of an hour, at the next unsearched phase. For the first ten hours of a neighbour's silence, every other search is where it should be |
| 72 minutes in which it has heard nobody | takes its standby samples twice as often, and searches a third as much. The others can spend far more on finding it |
| a round that seals, but lacks members of the roster | searches likewise, if it has lost a sound link to a member |

A mote that is still lost after the sweep for a boot or a jump sweeps twice more, after a quarter of an hour and after a further hour and a half.
One that has found only a group which cannot seal may have swept during a fault, and so may not know all its neighbours. It searches for a further 3 s in each e-fold of the time since.

Searches draw on a token bucket of 0.35 s an hour. An island pools that allowance, and shares it out by how many links each mote has lost. So at a neck one mote
spends the allowance of all, and even one link is found within an hour or so. Calls to a neighbour that stays silent grow rare, and have a bucket of their own.

That is too little for a few motes that have forgotten their neighbours, so the part that seals searches too. Its root counts the missing members. For each of up to four, it shares out a
sweep's worth an hour among the motes that have lost links. Beyond four the allowance grows as the square root. So a dead mote costs its neighbours 365 mJ an hour between them for twelve hours.
That then falls to a third within a further day, and ends when a roll call writes it off.

**Two groups that have met must merge at once.** Their rates differ by up to 30 ppm, so they are out of each other's reach again within minutes. A mote whose group
cannot seal therefore starts a round within two minutes of meeting a neighbour that keeps another time. If that neighbour is busy, it tries again after the round.
And a mote leaves a minority's round that cannot seal for any other of which it hears over a sound link.

[The journal](sleeping-through-faults.md) has the faults that led to these rules, and those that still delay sealing.

## A reboot
A mote's clock runs on through a crash. So about once a round it writes a *hint* to flash, of at most 200 bytes (`mote/hints.py`). That holds its mesh time and rate against its crystal,
the last decision, when the next round is due and whether it is to be the root, its limits on starting rounds, and as many of its best links as fit. If the mesh time in it is under six hours old, the mote goes on from there after a boot.

The flash may have been rolled back, or the clock may have jumped. So the time is *doubted*, which its headers say, and no neighbour takes it.

1. The mote asks its best neighbours when the next round is due, as after any boot. A reply that differs overrules the hint.
2. A header from any neighbour that has no such doubt ends it. If their times differ, the mote takes that neighbour's, and calls those whom it knows to be in doubt too.
3. If the doubt lasts, it calls its peers of the last tree. If one stays silent through two series of calls, it sweeps.

A tree spans the mesh. So if a whole region has jumped, some mote at its rim sweeps, and if the whole mesh has rebooted, none does. A round that fell due during a blackout is put off to a retry time,
so motes that come back together sample for it together.

A hint decides only when and whom a mote calls. It is no evidence of [freshness](../docs/seal.md#when-the-roster-changes), and the frame budget is kept apart from it.
[The journal](rebooting-asleep.md) has the measurements.

## A clock that keeps jumping
A jump leaves nothing of the phase, and a sweep after each would pass promise 6. So after two jumps within 25 minutes a mote is *unsteady*, and falls back on plain preamble sampling, as in X-MAC.

- It samples its channel every 117 ms. To call, it strobes for one such period, unless it has heard that neighbour in the last half minute and has not jumped since.
- Its headers say that it is unsteady, and whoever hears one samples as densely for 90 minutes. That is how it can call neighbours whose clocks are sound.
- It calls all its neighbours from time to time, and sweeps if half of them do not answer. Any mote that cannot reach a sound neighbour also tries one such strobe.
- Nobody takes its time. A branch below it keeps its own mean instead.
- Its timers [leave the jumps out](../docs/design.md#why-wrong-clocks-do-no-harm), or each would end all of a round's waits at once.

This costs the mote and its neighbours about 1,000 mJ and 250 frames of the budget an hour, until about an hour and a half after the last jump. It does so even if the mote hears nobody.

## Its frames
A [header](#an-exchange) is these bytes, then each short frame after a byte of its length, then `mac(mesh key, "link", sender (3), receiver (3), all that, 4)`. A search's receiver is 2²⁰. A mote that holds a [next key](../docs/design.md#why-a-new-key-shuts-a-thief-out) puts every other header of a search under that, with the receiver 2²⁰ + 1.

| bytes | bits, highest first |
| --- | --- |
| 1 | `001`; another turn should follow; it wants probe frames; it has a train; the turn (2) |
| 3 | the sender's mesh time as the frame ends, in ticks (22); how often the header has been repeated (2) |
| 1 | the length in bits of that time's error, or 15 if it is lost, or at least 14 while it is only recalled from flash (4); whether the sender knows its rate; its level of sampling, or 7 if its clock keeps jumping (3) |
| 1 | the link from the receiver (4) and to it (4), in fifteenths; 0 if unknown |
| 3, with a train | whether the train is shared; its frames (7); its ticks (16) |
| 2, with a shared train | the ticks until it begins |

A short frame that begins with 30 is a note for the link layer itself, packed like a message (`rivals/rendezvous/header.py`). A probe frame is the one byte 31.
The note `Receipt` comes first in the header that answers a train, and holds the last byte of each frame on a detour that arrived.

Its part of a hint is the fields of `TimeHint` (`rivals/rendezvous/mesh_time.py`).
