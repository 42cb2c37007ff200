# The bytes and frames of a page

## The problem
Release 0.5.0 accepts 2,100 readings an hour from 3,000 motes, however short they are. The aim was 6,000 of 64 bytes and 12,000 of 28, with the busiest 1% at 90 mJ of radio an hour at k = 800.

A tap on the simulated air sorted every frame by what it carried. Offered 3,200 an hour, 0.5.0 sealed 2,494. Its pages were cut to 3 to 6 of their 8 batches by the relay that could afford least, and 58% of all frames were control.

All figures are single runs of 3,000 motes with a quorum of 920, on the board and rough ground, with random payloads. The first hour is left out. Runs of one design differ by about 7%.
*Basin 1* was tuned on. Each run that ended was decoded, and `frostline check` found no breach but lateness in overload.

## What each change gains by itself
Basin 1, one channel, readings at random instants. Each row adds to the one before.

| | offered | sealed an hour | frames for each sealed reading | k = 800, hours 1 to 10, mJ: mean, busiest 1% |
| --- | --: | --: | --: | --: |
| 0.5.0 | 3,200 | 2,494 | 450 | 74, 156 |
| true length, with records of 28 bytes and the former shares | 6,400 | **5,484** | 220 | |
| lean shares, with records of 64 bytes | 3,600 | **3,104** | 382 | 66, 144 |
| frames that are owed, and trains with no answer | 3,600 | **3,448** | 323 | |

### A reading costs its true length
A reading went up the tree in 80 bytes, and a batch closed at 53 readings. It now goes up in 13 bytes more than its payload, and batches, pages and the relays' allowances count bytes.
A batch holds 55 readings of 64 bytes, or over 110 of 28. A page holds 424 or 771, since RAM keeps each reading's head and MAC.

In a batch a head still takes 7 or 8 bytes. 27 bits of those are the boot's random number, which the drone cannot guess and the proof of a whole series needs. Sorting by source and coding differences would leave 6 bytes. That is 2% of a reading of 64 bytes and 4% of one of 28, and was not built.

### Lean shares
[Thin shares](thin-shares.md) stopped at 18 slices. With 27 a share is 8 bytes a batch, and a page spares 272 votes, not 440.
The leader takes the thinnest shares that spare 24% of a quorum, so 153 absent motes give 10 bytes and not a jump to 12. Relays learn from the forecast how thin the last page was, and reckon with that.

A page that all motes hold decodes from a random 500. **One that has only just sealed may need 550,** since a tenth of the motes then lack it. The checker found 537 on a flight in overload. Any quorum decodes it all the same.

### Frames that are owed
Above about 2,300 readings an hour, a turn begins before the last has ended. A relay promised the same frames to both. It now takes off what earlier pages will cost it.

### Trains with no answer
Most offers are one to four fragments, and each drew an answer and its acknowledgement. The receiver of so short a train notices even the loss of all of it, so it now answers only if something is missing.
Answers fell from 2.5 to 0.9 for each mote and turn. The sender waits 20 s for one, since a loss that nobody noticed would hold up its whole branch. In bad weather every train is answered.

## What lost
| | |
| --- | --- |
| bolder relays: 60 frames kept and not 120, 125 readings for 100 frames and not 112, and a steeper toll | 2,180 sealed an hour against 3,448. Three pages failed, and two were cut to nothing |
| a *deputy*, who starts a turn before the last one has named its heirs | with ideal channels turns already came every four minutes, and where floods were slower the relays had no frames for more. In a model, turns that never wait sealed 3,490 against 4,570. [The patch](../rivals/README.md#trials-on-the-round) is kept |
| a toll that rises with each child, so that a busy mote does not become a fork | in the model relays afford a tenth more, and floods take a fifth longer. The rate is the same |
| leaders from anywhere, and not from the middle | in the model, within 3% |
| calling fewer neighbours in a flood | in the model, 13% less control, floods a fifth slower, and 8% fewer seals |
