# Ten times the motes

Two ways to grow: more motes for the same readings, and both together. [journal/scale.md](scale.md) has the result. Figures here are from
single runs in the simulator, or from `mote/margin.py` where they say "on paper".

## Fixed k: the outer code ran out of rows
30,000 motes need 1,200 rows, and no MDS code over GF(256) has more than 257. The options, on paper, for 30,000 motes:

| option | motes a row | why not, or why |
| --- | --: | --- |
| every mote to full rank, as before | | five times the codewords, and chance alone takes 491 of the quorum of 920 |
| 256 rows, and batches narrow enough for them | 118 | about 6 symbols a batch, so six times the batches, each with a frame on every twig |
| rows over GF(65,536), but stored mixes over GF(256) | about 11 | a row is then two frames on every twig, and chance still takes half the quorum. Nothing seals at 100,000 |
| **everything over GF(65,536)** | 25 | chance takes 47. A quarter more flash, and 132 codewords in RAM in place of 160 |

The last looked as if it needed new kernels, a new decoder and a new adversary. It needed none: a codeword of the larger field is two plain ones
of twice the width. Over 50 hours, the mean mote of 5,000 then spends 71 mJ an hour, where that of 3,000 spends 67.

**Not done:** the field is chosen once for a survey, because the drone and the store take one width for granted. Chosen for each round, it would
give 3,000 motes with 600 silent a share of 8 in place of full rank.

## k in proportion: stripes
| option | why not, or why |
| --- | --- |
| one round for all stripes | its trunk would need 2,700 frames an hour at k = 3,200 |
| stripes by position in each round's tree | perfectly even, but the drone could not tell whether a quorum has enough of each |
| no stripes: each mote folds its codeword to a quarter of the length | "any" stays literal, but names and coefficients do not shrink, so flash still grows with k, and the drone's width too |
| **fixed stripes, each round stored by one** | flash is level, the seal's arithmetic is untouched, and each round has a new trunk |

A stripe's quorum has to be less than its share, 797 and not 920, or most random quorums would fall short of it. That makes a row go to 20
motes in place of 23.

### Stripes that retirements shrink
A seal takes over a third of a stripe, since a quarter of the basin may hold more than a quarter of one. That was said to be within 2⁻²⁰ for stripes of 650 motes,
and retirements could leave fewer. The 650 was itself a wrong guess once motes are retired: those left no longer fill whole runs of ids, so a quarter's share varies more.
By the hypergeometric distribution, with 3,000 motes deployed in each stripe:

| stripes | motes left in each | a third | the chance that a quarter holds more | what keeps to 2⁻²⁰ |
| --: | --: | --: | --: | --: |
| 4 | 212 | 70 | 2⁻⁸ | 85 |
| 4 | 250 | 83 | 2⁻¹⁰ | 97 |
| 10 | 650 | 216 | 2⁻¹⁸ | 223 |
| 10 | 920 | 306 | 2⁻²⁴ | 301 |

A roll call needs a quorum, so with the default quorum at least 1.15 k motes stay in service. For every number of stripes that a million motes allow,
the binomial bound is then below 2⁻²⁰. So only a chosen quorum was exposed.

| option | why not, or why |
| --- | --- |
| the drone refuses such a retirement | a survey whose motes are really gone would be stuck for good |
| never count a stripe as smaller than 650 | a seal would take 237 holders, and a stripe may be left with 212 |
| always take the binomial's quantile | it was tried (88b205d). The tests cut surveys into stripes of 100 motes, which could then not seal after losing 40% |
| **take the quantile once fewer than 1.15 k motes are in service** | no seal changes while more are. In the stripe of 212, the spread asks for 106 holders, and a majority is 107 anyway |

The tests' small stripes are made by lowering `READINGS_PER_STRIPE`, and do not keep to 2⁻²⁰. No survey can set that.

## Each bottleneck, and where it moved
| seen in | what bound | mend | then |
| --- | --- | --- | --- |
| 30,000 motes, on paper | two copies of the roster, 7,500 bytes, in RAM that had 236 to spare | the roster stays on flash | its addresses take 185 bytes |
| 30,000 motes, k = 800 | 3 of 9 rounds lost a batch or two. Motes gave a batch as long to arrive as the census and the plan had taken, but it is repaired at every hop: in the next run it took up to 157 s of round time longer than they | the wait grows as √n | 0 of 8 rounds, on another seed |
| the check, 10,000 motes | the deep search grew as n²: 318 s | at most 200 swaps, as at 3,000; taken back, since it weakened the checker | 141 s, and a blind set of 841 in another run, against 858 |
| a test with small stripes | batches were sized by the stripe's quorum, and came out one reading long; readings were late | by the stripe's readings | in time |
| `neck.toml` | a round cut short by the budget called the next one sooner. Trees alone then ate the neck's frames, and most rounds carried nothing | such rounds back off | overdue sources called rounds instead |
| the same | as above | with stripes they do not call | 58 batches in the next 160 minutes after the first hour, against 37 |
| 30,000 motes, k = 8,000 | one round at a time, of 15 to 25 batches | none | 6,400 readings an hour |

## Left open
- **A round takes what its worst-judged trunk link can carry.** Among hundreds of links known from a dozen frames each, some link that
  delivers 0.9 is judged at 0.5. So wide rounds take 14 to 17 batches where 25 would go, and now and then need a second round. That, and rounds
  called by overdue sources, is why `wide.toml` had 8 rounds in 6 hours. A guess that leaned on the mote's usual link would also raise the capacity.
- **The root's own flash stands for the round's stripe.** At the neck, back-off fell in step with the stripes' turns, and one stripe got most
  batches. A full stripe would fail its rounds, safely, but no run has filled one.
- **Silence.** The promise lets about 600 motes be silent, which is 2% of 30,000. Faults at that size were not simulated, only on small likenesses.

## A million motes, on paper
**At k = 800** the code holds: a row goes to 20 motes, and 50,000 of the 65,536 rows are used. Flash is as at 30,000. What breaks:

- *The literal "any".* 920 silent motes, 0.09%, stop all sealing until a roll call, and a round fails if 13 die during it. No protocol mends the
  first. The quorum would have to grow with the roster, or the basin be cut into surveys.
- *Time.* A round takes 5 to 6 minutes at 30,000 motes, and so over half an hour. Its limits, which it would reach at about 100,000, must grow as √n.
- *The roster* is 125 KB, half the flash, and 1,300 frames to pass on. A mote needs only its own membership and the size, which the drone could sign.
- *RAM.* Counts need 20 bits in place of 16, and the roster's addresses 6 KB, which there is no room for.
- *The simulator* would need 150 GB, and hours for each round. It would have to be sharded.

**In proportion,** k is 267,000 and there are 333 stripes. The rim's bound is only 12 frames an hour, so physics allows it. This design does not:
each round costs the mean mote about 25 frames whichever stripe it is for, which would fill the budget at about 60 stripes even if rounds ran side
by side. It would take concurrent rounds, on trees that reach only their own stripe's motes, about one in √333 of all. Refilling would need routes
too: beyond about 10 stripes, two hops often hold none of a mote's own.

## What a mote pays
`make scale` measures this on the ideal radio, with one seed each, at about 093356d. Each cost is the mean mote / the busiest 1% / the worst. Flash is scaled up to a full window, and the √n bound is what the mean mote on the rim of a quarter must send under any protocol.

![Flash, frames and energy against the number of motes](scale.png)

<!-- table: `make scale` rewrites from here -->

| motes | k | stripes | hours | flash, KiB | frames | √n bound | energy, mJ | most frames in 60 min | sealed in 90 min | sealed an hour |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3,000 | 800 | 1 | 6 | 119 / 119 / 119 | 37 / 159 / 205 | 0.6 | 56 / 152 / 210 | 903 | 100.0% | 779 |
| 10,000 | 800 | 1 | 6 | 151 / 151 / 151 | 43 / 192 / 262 | 0.3 | 67 / 168 / 202 | 996 | 100.0% | 766 |
| 30,000 | 800 | 1 | 6 | 153 / 153 / 153 | 53 / 207 / 304 | 0.2 | 85 / 180 / 227 | 997 | 100.0% | 812 |
| 3,000 | 800 | 1 | 4 | 121 / 121 / 121 | 36 / 192 / 240 | 0.6 | 53 / 171 / 198 | 854 | 100.0% | 688 |
| 10,000 | 2,667 | 3 | 4 | 131 / 141 / 141 | 93 / 324 / 469 | 1.2 | 136 / 289 / 339 | 1,080 | 100.0% | 2,418 |
| 20,000 | 5,333 | 7 | 4 | 113 / 127 / 127 | 173 / 437 / 592 | 1.6 | 247 / 424 / 483 | 1,190 | 100.0% | 5,385 |
| 30,000 | 8,000 | 10 | 4 | 124 / 172 / 172 | 171 / 460 / 652 | 2.0 | 247 / 452 / 567 | 1,276 | 77.0% | 6,387 |

<!-- to here -->
