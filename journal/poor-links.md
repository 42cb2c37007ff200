# Sealing when half of all frames are lost

## The problem
Promise 7 counts links that deliver half. With *every* link at 0.5 and k = 800, the vault sealed 6 to 13 batches a round where 15 an
hour were due, and then rounds failed whole. Counting one relay's frames by kind showed why. A batch cost the trunk 64 codewords and
**29 prods and statuses**, where the census had allowed 3. Each repair halves what is missing, so a batch took six or seven repairs, and
each needed a prod and a status both to get through: six frames.

## What was done
Frames a mote for one round of 9 batches on 1,500 motes, before and after the first three rows: prods 29.0 → 9.6, statuses 18.1 → 7.2,
codewords 24.5 → 30.7. The busiest relay went from 976 to 865.

| change | why |
| --- | --- |
| a burst carries spares | the newsvendor's rule: stop where one more frame costs as much as the repair that it may save. That is 63 frames for 37 at 0.5, and none extra at 0.9, so the calm season pays nothing |
| a listener repeats its complaint | one frame must get through, not two |
| watching over a quiet peer is rarer where it is dearer | it was 130 frames a round for every relay |
| rounds come closer, so that one costs the trunk half its budget | 32 minutes at 0.5, and the usual 57 from about 0.85 up. No relay could carry an hour's readings, but two trunks can |
| readings are handed up as rows of the outer code | any n pieces do, so spares work here too. The census of a round on 3,000 motes fell from about 6 minutes to 3 |
| a weary mote leaves its turn as root to a child | a root cannot be routed round, and had held rounds to 5 batches |
| more tries where all links are poor | 40 tries at a quarter each lose one of a round's trunk links a few times in a hundred rounds |
| a telling streak wipes a link's record | after a fog, estimates stayed near 0.5 for hours, which now costs spares |

3,000 motes, k = 800, every link 0.5, 10 hours: all 6,804 readings that were due sealed within 90 minutes, 99% within 51. The busiest 1%
spent 230 mJ an hour, and nobody sent more than 1,047 frames in 60 minutes. The calm season's figure did not move (98.5 against 98.6).

## Tried and taken back: assuming more after a boot
A mote that is wiped with all its neighbours cannot know what it sent, and takes half its budget as spent. A turn on the trunk can be
more than half, so taking 1,000 frames as spent was tried. In a stormy season at full size, a crashed patch that lay across a neck then held
a round to 3 batches of 24, with frames that had never been sent. That breaks promise 7 after any large crash, to guard promise 6 against a rare
coincidence, so it went back to half.

No rule can close the gap. To a mote, and to all its neighbours, a crash of two hours and a rollback by two hours are the same. Promise 6
then asks for an hour's silence, and promise 7 for a trunk within that hour.

## Many motes, few readings
Working the seal's inequality over a grid of sizes showed a band in which promise 7 could not hold: at k = 40 from 500 to 1,000 motes, at k = 120 from
2,000 to 3,000. There the rows of GF(256) went round, but its chance margin took more than a third of a quorum. Such surveys now use GF(65,536), as wide
ones do. A test covers the grid.
