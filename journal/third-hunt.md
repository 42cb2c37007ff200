# A third hunt: operators, clocks, recordings and lost blocks

This is a check of commit 8a34f58, the candidate for 0.2.0. [The black-box suite](../checks/README.md) was brought up to the promises' new wording, and real daemons were then
aimed at what had changed, with the code at hand. A second search used the simulator. The findings are of that commit. The last two sections give [a repeat after the fixes](#the-repeat-after-the-last-fixes), and [what is left](#what-is-left).

## What changed in the suite
No season changed its workload or its seed.

| rule | change | why |
| --- | --- | --- |
| `counts_again` | the window runs from the first visit after a loss or a boot | no mote's clock dates a loss |
| `counts_again`, `sound_motes_count` | a mote that may have erased for room is excused. It still counts for promise 2 | the same. No flash fills in these seasons |
| `gaps_are_said_aloud` | stricter in two ways, each with a mutation | see below |
| `every_mote_counts_again`, `exports_hide_nothing` | a flight with a doubted clock need count nobody, nor show the hours up to its own | it dates nothing. Only the new season has such flights |

An old gap that no flight can close must not fail every later flight. The rule had been loosened for that by more than it needed. Any flight that heard a quorum made a gap old, even one that left
the motes which could close it uncalled. Now that flight must have called every mote. The rule also took either exit status, so it could not see the fault that it was changed for. Now, if that quorum was current, later flights must pass.
No season has a flight that passes with an old gap, so only the mutations and one trial on daemons have reached that case.

Under its old wording `counts_again` failed 67 cases of `grounded`. Each was a mote that no visit had dated a window before. The mutation `stay_behind` now adds a flight, where it moved the last one, which may be the only visit after a loss.
With these rules 25 of the 26 seasons passed. `daemons-mishaps` failed on the first three findings below.

The seasons `blocks` and `daemons-mishaps` are new. In the second, 16,399 replayed frames, with forged calls between, drew at most 289 frames from a mote in an hour, and 1,262 with the mesh's own.

## What was found on daemons
Six or nine daemons, and a quorum of three. None of these gave a wrong value.

| history | result | verdict |
| --- | --- | --- |
| The survey's folder is restored in place by a tool that skips unchanged files. The ledger then passes for the original | first images are made again, and `complete` lacks a sealed reading. `--add` gives one id twice | breach of 4 |
| An old archive is told that it is old. Its next flight meets only motes that were written off | `complete` lacks a sealed reading | breach of 4 |
| An archive from before a change of key that kept the roster changes the key | it hands out the key in use as a new one, and the stolen mote still seals | an old archive is neither refused nor harmless |
| A mote is provisioned twice, and both boards run, with two motes between them | a seal on three ids where it takes four, and `complete` lacks it. With one board nothing seals | breach of 1, 2 and 4, [admitted](../docs/deploy.md#provision-the-motes) |
| Three boards are set up again from copies of their folders, before any flight | `complete` lacks a sealed reading | breach of 4, admitted there too |
| The drone leaves in mid-visit. Its 16 unheard retries are played 20 minutes after it has landed | 240 frames outside the count | breach of 6's letter, and bounded. At a5b7004 they draw none |
| `--trust-clock` with a clock 1.3 hours slow, that no mote agrees with | `complete` lacks a sealed reading | no breach: safety assumes that word |
| One recorded opening a second, at each mote | the real drone finishes no visit, and says that it is not sure | no breach of safety. Since da8e3ce it visits all six |

The first three are cases of `daemons-mishaps`. They and the fourth have [since been mended](operator-mistakes.md), and that season passes. The fifth is left.

These held: every loss of one or two blocks of four while down; the oldest, the newest or all blocks under a running daemon; clocks 1 to 200,000 hours wrong without `--trust-clock`, and right flights after those that were ahead with it.

A fresh deployment, flown as the guide says, is `complete` at its first flight, also when its motes are switched on one by one. It is not if all were switched on once and off again, as for a test at the desk.
The hours up to its first flight then stay `unconfirmed` for good, and flights exit 1 for more than a window.

## What was found in the simulator
Seasons were written by hand, or drawn at random from faults and flights that come close together. Two findings used one mote and a recorder. None gave a wrong value or a false `complete`.

| history | result | verdict | since then |
| --- | --- | --- | --- |
| A flight comes in mid-round, and the next quorum needs motes whose losses were dated after that round may have begun | `complete` hours lapse, in 1 of about 210 drawn seasons. With a full flash and no fault at all, 124 hours lapse | breach of 4 | [mended](dating-by-visits.md#a-round-that-straddles-a-flight), unless the round stores nothing |
| The mote misses 16 tries of one request, which are played 29 minutes later | 944 frames outside the count. One such request also refunds 176 replies to a replayed opening | breach of 6 | [mended](replayed-visits.md) for a real drone. A testbed's requests are still valid for half an hour |
| One old opening is replayed every 5 s | none of 720 visits succeeds, so a roll call would write the mote off | breach of 5 | [mended](replayed-visits.md#calls-and-openings): all 720 succeed |
| Clocks that are 5 hours fast are set, and the motes then lose their newest block while down | 10 later readings are dated 5 hours wrong. `frostline check` excuses them | breach of 4's letter | left |
| Clocks go 3 minutes to and fro, and a middle block is lost while down | 18 pending readings expire early, by up to 34 minutes | breach of 3 | left |
| A `corrupt` at the instant of a flight; lost blocks take the key of a mote that is down | `frostline check` reports a breach, the first in 4 of about 490 seasons | false alarms | [mended, and reviewed](replaced-tests/README.md#the-last-edits-and-the-black-box-suite) |

## The repeat after the last fixes
This was done apart from the work on the fixes. The suite's list of promises was first held against the requirements and the documents. Seven rows were added to what it does not check, and three of its cases were tightened.

**The whole suite was played once, on the program of commit 3b54345, and all 26 seasons passed.** That took 16 minutes on 14 cores. The rules judged 496,714 cases, among them 346 mutations, all caught.
The cores were overloaded, so the air of the daemons' seasons lagged by 45 to 84 survey seconds at its 99th percentile.

The reported breaches of 5b7ad6f, and the histories above, were played again on that commit, as they were first written.

| cases | result |
| --- | --- |
| `straddle`, `slow-root`, the four corners, and the oldest block in the simulator | `frostline check` finds no breach |
| the oldest block on daemons, erased or zeroed; a drone's clock that is behind | the hours are `unconfirmed` |
| a drone's clock a month ahead | it is doubted, no reading is misdated, and the next right flight is `complete` |
| a replayed request, 2,000 times; 16 requests that were held back from a daemon | no frame |
| an edited `window_hours` or `deployed`; provisioning twice, from a copy or after a restore in place; an old archive's roll call or new key | each is refused |
| an archive that was told that it is old; a retired mote that speaks | the first remembers, and `fly` names the second |
| a replayed opening or a forged call every second | the drone visits all six motes. With the openings that takes 24 minutes of survey time |
| the three seasons that lapsed; the two false alarms | `frostline check` finds no breach |
| copied folders; a wrong clock that was confirmed; the lost setting; the early expiry | **they fail as before** |

Two commits then changed the mote's budget, its openings and its detours. Five seasons were played once more on 9ac07c5, and passed: the three of daemons, `blocks` and `rejoin`. The air then lagged by under 2 s.

Reading those commits found **a new breach of promise 6**, in 761fa4b. An opening that is later than any that the mote has heard was then answered even when the budget is spent. But an opening that the mote missed is such a one, and is so again after each boot.
A mote that had sent 1,480 frames answered 99 of 100 such recordings, and one recording in each of 100 boots. At 3b54345 it stopped at 1,500 both times. No season of the suite spends a budget, so none can see this.

Commit 02daf2c restored the cap, and both recordings stop at 1,500 again. The whole suite then passed at 404a2e2, with 498,346 cases, and [once more](verification.md#release-020) after the last change.

## What is left
This is the list as of 0.2.0. [The first five were then taken up](last-breaches.md). The repeat also found that missed openings drew up to 1,580 frames in an hour at 761fa4b, which 02daf2c [mended](replayed-visits.md#calls-and-openings).

| history | breaks | seen in the repeat |
| --- | --- | --- |
| A quorum of boards is set up again from copies of their folders, before any flight has met them | 4 | `complete` lacks a sealed reading, and `fly` exits 0 |
| Two boards run under one id, by a copied folder or a false `--again` | 1, 2 and 4 | not played, but for the refusal without the flag |
| Lost blocks undo the setting of a clock | 4, a reading's time | 10 readings are 5 hours wrong |
| Lost blocks and a clock that goes to and fro | 3 | 18 readings expire early |
| A flight leaves open a round that stores nothing | 4, "stays `complete`" | not played |
| The index of rounds fills during a long grounding | 7, [until two flights a window apart](replaced-tests/README.md#what-dating-costs-after-a-long-grounding) | not played |
| `--trust-clock` with a slow clock, after a wipe | none: safety assumes that word | `fly` warns, but an hour is falsely `complete` even after the right flight that it asks for |
