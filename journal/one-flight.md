# One flight and one decoder

## The problem
Thin shares came in beside whole codewords. So the flight had two middles, and there were two dumps, two kinds of answer file, two searches for pollution and two readers in the checker.
Nearly all tests of flights and of the checker ran on the old half. The new half had been spared the histories that had once broken the old.

## What went
Lines just before and after the deletion, without the archive and the exports:

| | before | after |
| --- | --: | --: |
| `drone/` | 7,311 | 5,918 |
| of that, `flight.py` | 818 | 639 |
| and `visit_client.py` | 578 | 485 |
| `audit/` | 6,291 | 6,000 |
| the answer files | 286 | 129 |

With them went all that a mote said of its own losses, the witnesses, the naming of rounds before a take-off, abstaining, admission, null vectors and skips.

Two merges were weighed and not made.

- **A dump as a `Flight`.** A dump already shares the visit, the reading of streams, the rule of verdicts and the page's decoder. What is its own is 139 lines. A `Flight` would need to run without an archive and over many motes at once, which would take more.
- **One date for each mote in the record of rosters.** Being off a roster and being in doubt now have nearly the same effect. But earlier releases' archives hold both, and the merge would save under ten lines.

## What the ported tests found

| fault | mend |
| --- | --- |
| A sealed batch that did not decode spoilt only the hours in its name. With a root's clock far out, every hour was `complete` without it | If the motes that were met after the seal cover all time, the whole window is `undecodable`, as in `decode` |
| A mote could make a flight fetch any number of shares of one batch | A visit takes two at most |
| A flight flew on for up to a sixteenth of a quorum after it could have been sure | It also judges as soon as a quorum reach back by their last runs alone |
| With stripes, a wiped mote with no neighbour of its own stripe never refilled: 2 of 9 in the test | A neighbour carries its requests two hops, as in 0.3.0 |
| After a long partition, a quorum of `current` motes left four hours `unconfirmed`. Most were read only from the frontier on, so the cut-off side's pages seemed to have the most shares, and the chain passed the frontier by | A share of a frontier's page weighs as much as one of every page |
| Covers no longer join across a round that was open at a flight and sealed nothing | Not mended; see below |

A cover now joins the next through a page. Suppose that no page is stored after a quorum was wiped and visited, until after the last flight over the other motes, and that the next flight meets only the wiped.
Nothing then shows that no earlier round sealed late, so the hours that were not yet three hours old stay `unconfirmed`. Release 0.3.0 got past two such tests by abstaining and by lists of empty rounds.
Both reach into the round, and no verdict is false without them, so the two tests are now known failures. Three others of that issue, with a full flash and a cut-off mote met first, now pass.

## The checker
It had become more lenient in ways that no test showed.

- **The monitor called no mote `current`.** It now reads the motes' pages and applies the drone's rule, and foretells every judgement of five flights in its test.
- **`current` is no longer all that a verdict rests on,** since a flight counts a mote for any stretch that its runs cover. So after each loss the adversary also picks among all running motes, and a flight over its blind quorum must not vouch for the reading.
- **A lost block at a `place` came from a stream drawn for each mote.** So where a quorum was to lose its oldest pages, only about a third did. It now always comes from the pages.
- **The wear seasons had ceased to fill the flash.** Seed 1 reached half of it, even when lengthened to 160 hours, since a wipe came between. They now have 16 motes at k = 120, where each stores nearly three times as much.
  The overloaded seed 30 reaches 49 KB, and no longer claims to fill it.
- **Three excuses served only the old store:** a full table of rounds, a full table of pending readings, and a boot that brought evicted rounds back.

It also raised three false alarms, each now excused as narrowly as it could be: a failed write that had landed and was struck out, a `current` mote that could not read a page from before the window,
and a seal 0.2 ns after a visit, which rounding made simultaneous.

## Pollution
A decode at full size takes 333 motes, so a random order of them is hardly ever clean, and locating errors finds only as many as a sum has bytes. More answers did not help.

But each row is a small code of its own: 24 motes, of which 9 give its symbol. A random order within a row is often clean, and the others then confirm it. The decoder now tries first the motes that agree so.

`python -m benchmarks.thin_decode pollution --all-answer --seeds 3`: one batch of one page is polluted, all 3,000 answer, and a success names exactly the polluters. Related and unrelated errors fared alike.

| polluters | without the search in rows | with it |
| --: | --: | --: |
| 90 | 0 of 3 | 3 of 3 |
| 450 | 0 | 3 |
| 900 | 0 | 3 |
| 1,200 | 0 | 3 |

**Among a bare quorum it gains next to nothing,** since a row then has seven motes. There [the limits](thin-shares.md#pollution) stand, and are lower than those of whole codewords.
Promise 5 is about adding stale answers to a sound quorum, though. So `decode` now tries the motes that are `behind` last, which needs no search. Its test adds 800 damaged answers to 920.

### Does the lower limit break promise 5?
Only a false share needs the search. A mote that was rebooted, rolled back, wiped or wrongly clocked gives fewer shares, and no false one. Damage fails an entry's CRC-32, with one exception:
noise passes for one flipped bit 5 times in 10 million, and the mote then gives a wrongly mended share, marked as unsure. That is far above 2⁻³².

Trying `behind` motes last does not cover it where the set that decodes has such motes too. Twenty false, unsure shares spoilt a set with no rank to spare in 3 seeds of 3.
`decode` now solves a page without its unsure shares first, and all 3 decode. The false shares were made at a desk; by chance even two in one page would be very rare.

A flight takes shares as they come, and the archive does not keep the mark. It is sure to get past one false share. Were every entry of a page noise, two of 920 would pass about once in 10 million,
and the search got past eight unrelated errors in 10 trials of 10. That is left as it is, and so are copies and the checker's reading of pages.

So the lower limit bears on captured motes, which the promises leave out. docs/threats.md said without a limit that their pollution is found, and linked to the figures for whole codewords. It now has these.
