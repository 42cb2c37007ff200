# A flight over thin shares

## The problem
Motes with thin shares could be dumped, but not flown into an archive. A dump of a month is 150 KB from each of 3,000 motes, which is over five hours on the air.
The shares that decode it are 333 a page, or about 2,100 s with a tenth of the frames lost. The targets were 450 s for 48 hours and 3,600 s for a month, so all else had to fit in 0.1 s and 0.5 s a mote.

## What each change gains
`python -m benchmarks.thin_flight 48`, one run each, since the benchmark is seeded. Each row has the changes above it. Release 0.3.0 was reported at 5,490 s on a simulated basin under the same radio model, and was not measured again.

| | seconds | on the air | waiting |
| --- | --: | --: | --: |
| an outline, heads, and only the shares that add rank | 1,556 | 362 | 1,194 |
| repeat at once when a reply's last fragment shows others lost; no closing request | 1,295 | 354 | 939 |
| wait twice what replies take, and end a call with its answers | 480 | 356 | 123 |
| rows in place of heads, for a section that another mote has listed | 444 | 329 | 115 |

The last took a month from 3,999 s to 3,555 s. The benchmark's route meets motes row by row, so rank comes only after 890 of them.
Asking each mote for [its radio's address](late-binding.md) then added one exchange to a visit: 458 s, which misses the target, and 3,579 s for a month.

Options that were only weighed:

- **Heads from every mote.** At 16 bytes a page they cost 523 s for the 890 motes that gave them, and so 1,760 s for all. An outline costs 130 s.
- **One digest of the whole index.** A mote that missed one round would give all its heads. Sections end at pages that their names pick, so it gives one section's.
- **Skipping sealed readings that pages will probably give.** That would save 585 s of a month. But a real flight cannot go back, and may be cut short of rank. Only the testbed's flight over a finished run leaves them, and goes back for those that no page gave.

## Fewer exchanges
Measured again before this work, 48 hours took 446 s. Which change had gained the 12 s was not traced.

The payloads alone, in full frames with a tenth lost, need 105 s of air for 48 hours and 1,571 s for a month. The shares take 140 s and 2,108 s.
Most of the rest of 48 hours is paid for each mote: a short exchange costs a flight about 7 s on the air, and more in waits after losses. So a `JointRequest` now carries several.

| seconds | seed 1 | gain | `--seed 7`, run only as a check |
| --- | --: | --: | --: |
| before | 446 | | 450 |
| the last visit, the key and the board in one request | 427 | 19 | |
| and health and links in another | 419 | 8 | 424 |

The two touch different exchanges, and the second was not run without the first. A month now takes 3,542 s.
A joint reply is one fragment, since a mote makes each try's reply afresh, and its uptime or a link may change between two. What does not fit is asked for alone.

The board's address does not ride in the opening. The request dismisses a copied board, so it must be bound to the challenge, and an opening's layout is fixed. A longer reply would also be sent to every probe.

That is still four times the least. Of what is left, probes and calls take 72 s, other waits 65 s, and motes' own readings with their index 61 s.
The benchmark's motes never know the survey's ids, so each gets an `IdsNotice` that a real one needs only after motes are added.

## Where to begin reading
The frontier alone is not enough. It speaks of sealed pages, so a page that a cut-off group stored before it would never be seen. Reading from the mote's own last whole visit too gives one rule: every share is offered to some flight.

A mote that missed the frontier's pages has its last vote before them. That page is in the chain only if two motes show what followed it. So the first three motes give their whole outlines.

The mote remembers one position for its readings, and cannot know whose archive told it. A token for the archive would need a register. The time of its last visit does as well: if that was a whole visit for this archive, the position is this archive's.

## The frontier in the archive
A frontier is a few pages, in the table that held open rounds, so no archive needs a migration. Its own horizon is not stored. The flight's is used, which is never earlier.
So a roster that opens again, a lost date and damage each void a frontier by the code that voids a cover.

A horizon is picked from dates by their order. So to withdraw a slow clock's dates it is enough to move the result to the end of that clock's spell, and no visit need be found again.

## What went wrong
- **Heads were cut in place.** A stream checks a block's link against the last entry that it gave, so every new block looked like a loss, and no hour was confirmed once a mote had 4 KB of pages. The first tests had one block.
- **Covers joined only by frontiers.** Aimed torture seed 4 then failed: a mote that had rejoined the roster at hour 10 held a quorum's horizon there, though the frontier was of hour 20. Rosters are dated by time and pages by order.
  The second page that a mote stores after a visit was assigned after that visit, which gives a frontier a time at which later covers can join. This rule is argued, and is not in the Spin model.
- **A blank stream passed for the survey's beginning,** so three wiped motes put a first flight's deadline off. Now only a mote in its first boot, which holds a sealed page, can.

## Numbers
A hole between two numbers of a boot is exact. Numbers over 65,536 apart are taken for two boots, which makes a longer hole a silence and never a wrong count.
Silences are still those of the health reports, less what the numbers prove. A hole does not shorten one, since the hole before a boot's first known reading says nothing of the boot before.

## A stamp in the future
Two recorded histories showed that one reading from a clock that was ahead "proved" its source whole up to that stamp, and so hid a later silence in which readings were lost.
A stamp now bounds nothing if it is later than the flight that fetched its reading, and ends no whole span if a later reading of its boot has an earlier one.

## More pages
The round of pages makes 2.2 an hour, not 1.1, and each has a head, a row and a part of the outline. Each figure is one seeded run.

| seconds | 48 hours, at 2 pages an hour | a month, at 2.2 |
| --- | --: | --: |
| as it was | 449 | |
| only a share's sums and a check byte are fetched, since the drone has its head | 428 | 3,672 |
| and a section has 32 pages, not 16; `--seed 7`, and 2.2 pages an hour in both | 411 | 3,568 |

Longer sections cost a mote that has missed a page twice as many heads. The benchmark's motes miss none.

## At the top rate
The target is 30 minutes of radio for 48 hours at 6,000 readings an hour, with a decoder that keeps up. The benchmark now takes its pages' period from the round, which makes 816 pages, and has the lean shares of calm weather.
Its motes can miss pages. In a simulated run of 3,000 motes at 2,400 readings an hour they missed 0.04% of them, so 0.05% is used.

`python -m benchmarks.thin_flight 48 --k 6000 --lean --missed 0.0005`, one run each:

| seconds | in all | shares | own readings | their index | outlines, rows and heads | waits |
| --- | --: | --: | --: | --: | --: | --: |
| as it was, with no page missed | 1,858 | 1,076 | 210 | 108 | 166 | 213 |
| **an abridged index of own readings,** on another seed | **1,784** | 1,077 | 212 | 30 | 172 | 206 |
| the same, with 0.5% missed | 1,842 | 1,078 | 210 | 30 | 221 | 219 |
| 12,000 records of 28 bytes an hour | 1,877 | 1,107 | 233 | 51 | 187 | 212 |

Every mote used to list each of its own readings, though the drone had nearly all of them from the pages. The drone now names the numbers that it has, and the mote gives one checksum for each run of them (`formats/own_index.py`).
If a checksum differs, the drone asks for the whole index, so nothing rests on its guess. That takes no further exchange otherwise.

The drone's processor took 157 s for the 288,000 readings, which is under a tenth of the radio's time, and 215 s for the short records. It decodes between two requests, and its longest pause was 6 s, or 10. That time is not in the table.

The shares are 58% of the flight, and within a tenth of what their payloads need in full frames. These would bring the short records under 30 minutes too, and were not built, since no survey is accepted at that rate:

- Shares and rows without the two bytes of each item's head, whose lengths the drone knows: about 65 s.
- Own readings without the six bytes that their index has already given: about 30 s.
