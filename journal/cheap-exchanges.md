# What an exchange costs

Under [the round of pages](pages-on-motes.md), the link layer ran three quarters of a mote's bytecodes, and calls cost more radio than data and samples together.
Figures are of the mean mote, an hour, on the board and without the first hour. Each is one run of two to five hours on basin 1 or 2, so a difference of 1 mJ is noise.
The round was tuned meanwhile. Only figures in one row can be compared.

## The account
300 motes on rough ground, at commit 45d1ef86. The limit is one call and one acknowledgement for each message, aimed perfectly.

| cause | mJ | its limit | frames | thousand bytecodes |
| --- | --: | --: | --: | --: |
| standby, and 67 orders that ended with nothing | 15 | 14 | | 274 |
| further samples | 17 | 0 | | |
| 38 calls that arrived, and as many that came | 17 | 7 | 78 | 510 |
| 28 calls that did not | 14 | 0 | 22 | 125 |
| 65 samples for replies that never came | 2 | 0 | | 178 |
| trains | 9 | 8 | 21 | 112 |
| 103 timers | | | | 249 |
| **in all** | **76** | | **117** | **1,466** |

The meter gives energy by purpose. Its split between good and vain calls is by arithmetic.

An oracle in the simulated air then gave each vain call its cause. **Two thirds were collisions,** since all who call a mote aim at the same instant. A wrong aim was one in a hundred, so the guards were far too wide.

## What each change gained
| change | measured on | before | after |
| --- | --- | --: | --: |
| the radio's acknowledgement ends a short message; a caller listens for a reply only if it wants one; fragments are bare, under their message's digest; estimates, samples and acknowledgements are kept until they change; an idle order lasts two minutes. Not measured apart | 300 motes, thousand bytecodes | 1,466 | 744 |
| | mJ | 76 | 79 |
| the round is told of a frame only after the radio has its next order | with those, bytecodes of 99% of the calls that bring a frame | 27,400 | 5,100 |
| the clocks' filter, below | the guard after 26 minutes, in ticks | 59 | 18 |
| a first try takes a preamble even where it misses one time in eight | 150 motes, mJ | 38.3 | 35.9 |
| a try after a miss goes to one of four samples, not two | 150 motes, mJ | 36.8 | 35.9 |
| one who shares a train listens to its end, though its first frames are lost | 600 motes, harsh: its frames that met a radio which was off | 16% | 2% |
| | most frames in an hour | 1,171 | 1,022 |
| a series of beacons that is being followed is not woken for again | 60 motes, thousand bytecodes of the first hour | 1,588 | 1,448 |
| the hint is written when the temperature changes, and a last try spans 8 ms | 100 motes that reboot, mJ, with a round that then sealed nothing | 141 | 126 |
| a hint under an hour old is trusted to 1 ms, not 3 | 200 motes, mJ: reboots, blackout | 109, 55 | 90, 52 |
| a window of over 20 ms goes only to a standby sample | 64 motes on the cc2420, mJ in the two hours after a blackout of four, mean of 8 seeds | 357 | 267 |

With the round's own tuning, the run of the account came to 36 mJ, 49 frames and 301,000 bytecodes. At 3,000 motes the mean was 69 mJ, of which calls were 14, where they had been 36.
What is left there is trains (20) and samples (35). For the busiest 1% of three hours it was trains: 140 of 219.

### The clocks
A link clock is compensated by a thermometer that rounds to a degree. The filter took that rounding for a rate that wanders, so its doubt grew faster than time. But the rounding errs both ways by turns.
With the true mean rate, the error was 4, 8 and 11 ticks after 6, 26 and 90 minutes. So the filter now has noise in the offset, and hardly any in the rate.

One wake-up frame just before the call is a *preamble*: a sample that falls within it stays on for the call. That spans 15 ticks either way, and spares the callee a second waking and an order. It meets 88% of samples after 26 minutes.

The model's crystals follow their curve exactly. Real ones differ from it, and the filter would then be surprised more often, at a missed try each time. That has not been tried.

### A fault on the way
A clock that jumped by nine years was back within half an hour in only half of 40 runs, on the old code too. The test's seed was a lucky one. After so long, drift could explain any stamp, so the jump spoiled the filter's rate.
A step of over twelve hours now counts only by its phase, and all 40 are back.

## A slow processor
With 3.5 µs a bytecode, 100 motes kept every promise, sealed 99% in 29 minutes, and spent 37 mJ. Release 0.3.0 sealed 8% on 100 motes.

**The aim of 3,000 bytecodes for 99% of replies is met only in a small mesh's first hour,** which is what its test counts. In later hours the median was 2,000, and 99% took 3,700 among 100 motes and 3,400 among 300.
Nearly all above 3,000 take in a train, or its answer. A train's reply is given the time of 1,000 bytecodes more, and 50 for each frame.

## Links that lose half
On the board loss comes in bursts, so a call that arrives is nearly always acknowledged, and 150 motes at k = 800 sealed all in time. On the cc2420 each frame has its own draw. A call then takes four tries, or eight after a wake-up frame, and to ask again for one fragment takes a dozen frames.
A mote that sees its acknowledgements lost therefore sends a short train up to four times. 48 and 80 motes then sealed all in time. **300 did not:** their relays ran out of frames, and 16% were in time.

## What failed, or was left
- **Dropping the answers to short messages saved no radio at first.** A child's first report had gone at its reply time, and now met its siblings' at a sample.
- **No follow-up samples** saved 2 mJ among 500 motes on harsh ground (58.8 to 56.5), and sealed as soon after a blackout, in reboots and in flicker. But when every link of a sleeping mesh was given a frame at once, a few never arrived. They are now taken only after a standby sample, and no longer at 3.75 s.
- **A back-off over eight samples** was no better than over four.
- **Guessing the fraction of a degree** from when the thermometer steps gained nothing after 26 minutes, and was worse after 90.
- **Trains on other channels** were not built. Collisions take 2% of their frames.
- **An answer to a train that is not acknowledged** would save about 1 mJ, by arithmetic, and stall a transfer for seconds whenever it is lost.
- **Times are still floats.** The count of bytecodes cannot see that, and a 32-bit board would pay for it.
