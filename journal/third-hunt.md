# A third hunt: operators, clocks, recordings and lost blocks

This is a check of commit 8a34f58, the candidate for 0.2.0. [The black-box suite](../checks/README.md) was brought up to the promises' new wording, and real daemons were then
aimed at what had changed, with the code at hand. The findings below are of that commit.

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
With these rules 25 of the 26 seasons pass. `daemons-mishaps` fails on the first three findings below.

The seasons `blocks` and `daemons-mishaps` are new. In the second, 16,399 replayed frames, with forged calls between, drew at most 289 frames from a mote in an hour, and 1,262 with the mesh's own.

## What was found
Six or nine daemons, and a quorum of three. None of these gave a wrong value.

| history | result | verdict |
| --- | --- | --- |
| The survey's folder is restored in place by a tool that skips unchanged files. The ledger then passes for the original | first images are made again, and `complete` lacks a sealed reading. `--add` gives one id twice | breach of 4 |
| An old archive is told that it is old. Its next flight meets only motes that were written off | `complete` lacks a sealed reading | breach of 4 |
| An archive from before a change of key that kept the roster changes the key | it hands out the key in use as a new one, and the stolen mote still seals | an old archive is neither refused nor harmless |
| A mote is provisioned twice, and both boards run, with two motes between them | a seal on three ids where it takes four, and `complete` lacks it. With one board nothing seals | breach of 1, 2 and 4, [admitted](../docs/threats.md#whoever-installs-a-mote) |
| Three boards are set up again from copies of their folders, before any flight | `complete` lacks a sealed reading | breach of 4, admitted there too |
| The drone leaves in mid-visit. Its 16 unheard retries are played 20 minutes after it has landed | 240 frames outside the count | breach of 6's letter, and bounded. At a5b7004 they draw none |
| `--trust-clock` with a clock 1.3 hours slow, that no mote agrees with | `complete` lacks a sealed reading | no breach: safety assumes that word |
| One recorded opening a second, at each mote | the real drone finishes no visit, and says that it is not sure | no breach of safety |

The first three are cases of `daemons-mishaps`. They and the fourth have [since been mended](operator-mistakes.md), and that season passes. The fifth is left.

These held: every loss of one or two blocks of four while down; the oldest, the newest or all blocks under a running daemon; clocks 1 to 200,000 hours wrong without `--trust-clock`, and right flights after those that were ahead with it.

A fresh deployment, flown as the guide says, is `complete` at its first flight, also when its motes are switched on one by one. It is not if all were switched on once and off again, as for a test at the desk.
The hours up to its first flight then stay `unconfirmed` for good, and flights exit 1 for more than a window.
