# When a pending reading goes again

[A census](census.md) has since replaced the sample of ids that this page chose.

## The problem
While nothing can seal, a reading is stored once. If its holders are later replaced, and its source then dies, it is lost though the source had hours in which to send it again (M21).
A source knew only the size of a round and its own neighbours. Four histories lost a reading on the new store, or could: distant holders were replaced; neighbours were replaced twice in a window;
a link that had blinked made the source wait for ever more rounds; and days of old readings that went again crowded out the new ones.

## How can a source tell who holds a reading?
| option | bytes | why it lost, or won |
| --- | --: | --- |
| its neighbours' ids | 0 | It is blind beyond one hop |
| every id in the round | 375 at 3,000 motes | It fits no frame |
| the root names each set of motes, and votes count the strangers to it | 3 | A root from a group of two makes the whole basin strangers, and all is sent again |
| the least hashes of the ids | 16 | It suits any size. But a bucket whose mote has died says nothing, and on paper a change of two thirds is missed one time in ten |
| **a bitmap of 49 evenly spaced ids** | **7, and 1 in a round that can seal** | It merges by OR, and is exact up to 49 motes. At 3,000 a quorum has 15 of its ids |

Only the last was built. A part of under 60 motes in a basin of 3,000 may have no id in the sample. Promise 3 owes it nothing until it joins a quorum, and that shows in the count.

## What each change gains by itself
| change | the history that it mends |
| --- | --- |
| the sample | in a file of 60 motes, 17 at one end go and 17 at the other come |
| the holders of a second sending are added to those of the first, so "once a window" could go | three sets of holders in twelve hours |
| a root stores nothing if its round has suddenly halved | five blinks of a link store no copy, and the next two rounds carry the reading |
| the root tells sources what share of their due readings may go | new readings beside 99 hours of old ones |

The first, third and fourth were each taken out alone. Each time that row's test failed, and without the sample the second did too.

## A wrong guess
A try first counted as a success if any of its readings reached new motes. With three pairs of neighbours that take turns, one always does, and a reading was stored 31 times in 90 rounds.
Now all must, or the source rests for 2, 6, 14 and more rounds.

| rounds that each pair stays | most copies of a reading | mean |
| --- | --: | --: |
| 1 | 5 at most | under 3 |
| 2 to 8 | 3, which is one for each pair | 2.0 |

## What no mend can reach
**A link that goes as soon as the source has learnt of it.** A source learns who was in a round when it ends. To use a contact of one round it would have to offer every pending reading in every round, unasked.
Before the contact, that history is the same as one in which nobody ever comes. There the offers grow without bound: at k = 800 two hours of readings already take a relay's 1,500 frames, and promise 6 forbids more.
A round that counted its motes first would only make the shortest useful contact shorter. So the test of that history stays an expected failure.

**A flash with nothing to spare.** Each change of holders costs those who stay one more copy, and there can be any number of changes. Past the spare room a copy would take the place of a dead mote's readings,
[which lost more than it saved](bugs/m21-holders-are-replaced.md). Growth is not held back, since it ends by itself.
