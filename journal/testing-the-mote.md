# Testing the mote

Once the mote was written, it was reviewed for faults, and its tests were written from that review. No way to a false seal or a double count was
found. What was found is below; each has a test in `tests/mote/`, or is held by the fuzzers.

## Defects, all mended
| promise | defect | found by | mend |
| --- | --- | --- | --- |
| 2 | A written-off mote that missed the last round before it rejoined said `current`, though that seal took no account of it. A region cut off in the hour before a roll call would do so together | reading | it is behind until a round's serial shows that it missed none |
| 2 | The same, if it had heard a round's plan and dropped out before the count | reading | that counts as a missed round |
| 2 | Reclaiming a block erased a rotten codeword before the doubt was on flash, so after a power cut the mote could be `current` without it | reading | every state record carries the doubt, and one is written before the erase |
| 2, 3 | A briefing that was held back for hours set an exact clock back by that much, so later data would expire early | reading | its time is taken only within 20 minutes of the pull |
| 3 | A failed sync left a reading sealed or expired in RAM and never reported, and a refused one pending | reading | such records take effect only once durable |
| 3 | A clock jump too small to notice expired readings up to 4 minutes early | reading | expiry waits 5 minutes more |
| 3 | A failing flash stopped a boot that had an expiry due, and cost a damaged mote its answer | reading | neither write can escape now |
| 3 | Each failed sync began its marks anew, so a flaky chip fell ever further behind | power cuts | marks once made stay made |
| 5 | An outcome for a round that expired during the same write was a `KeyError` | reading | it is ignored |
| 5 | A roster of nobody was a division by zero at the root | frames | it is not adopted |
| 5 | A neighbour's huge token or verdict made frames of 175 and 118 bytes | reading | both are bounded |
| 5 | One codeword record without data made the drone refuse the whole answer | flash | it is left out |
| 6 | No cap on children's pieces (94 KB in a test), own settled readings, shelves at boot, neighbours heard in a round, or stray parts of rosters | reading, flash, a walk over all containers | each has one |
| 6 | The caps added up to about 80,000 bytes | the sum | 160 open codewords, not 224; 160 collected readings, not 240 |
| 7 | Replays made good links look grey: 96% sealed in time under an echo of every frame | echo season | a replay no longer moves the sequence number |
| 7 | Expired rounds were forgotten only by roots, flights and reclaiming, and came back at a boot, filling the shelves | reading | forgotten every 20 minutes and at boot; the drone's time is saved at once |
| | Each briefing prolonged a doubt by 20 seconds | reading | exact moments stay as they are |

## RAM
`tests/mote/tables.py` lists each table's cap and packed entry. At k = 800 they come to 65,304 bytes for `guided` and 60,793
for `gossip`, of 65,536. That takes a reading's key as derived from its record, and allows 3 KB for the small tables by estimate.
At 3,000 motes in calm, a relay held at most 127 open codewords and 79 collected readings. With 30% loss and a backlog of three
hours, 4 of 24,000 mote-rounds reached the cap on codewords, and none collected 120 readings. One seed each.

## Fuzzing
The three fuzzers of `make fuzz`, once at full count on 3 cores, with no failure:

| | cases | seconds | of which |
| --- | --- | --- | --- |
| frames | 1,000,000 | 43 | 80% validly tagged; 38% during a round, at least 32,000 at each stage |
| flash images | 1,000,000 | 572 | 40% sound entries with nonsense in them; 29,854 then lived among neighbours |
| answer files | 1,000,000 | 221 | 61% got past the parser |

The fuzzer did not find the two overlong frames, which need several large values at once. Reading did.

## Power cuts
One mote works for seven hours on a wrapped log, through a roll call and at least two reclaims. Each of its programs, erases and
syncs, about 300 or more, is cut three times with other dropped and torn writes, and a mote boots from each image. The same is
done on chips that fail 2% and 10% of operations. Five bugs planted by hand (no sync before an accept, a seal, a pledge or an erase,
and a reclaim that forgets the roster) were each caught.

Two reclaims, a pledge and a roll call are demanded of all three chips. For a while they were not of the worst
([verification.md](verification.md)).

## Known, and left
- During a boot the index of shelves is bounded only by the flash, until the clock is known.
- A reading accepted while the clock is not exact ages only while the mote runs, so a long sleep reports its expiry late.
- A freeze and a backward jump of the same length, within 4 minutes, cancel out and go unnoticed until the next briefing.
- A reading refused because its sync failed may still be on flash, and is pending after the next boot.
