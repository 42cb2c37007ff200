# The archive's verdicts

## The problem
The archive showed each hour as the last flight that judged it did. With flights 51 hours apart, two hours stayed `complete` with 56 sealed readings missing, for those had sealed just after the first flight. After five days
without a flight, 71 hours had no row at all, and 2,848 of 5,298 sealed readings never arrived.

## Options
| | verdict |
| --- | --- |
| Keep a verdict for each hour, and demote those near a late flight | No. A source that was down can seal a reading days later, so no distance is safe |
| Date each batch by the time in its name | No. That is one mote's clock |
| Keep what each flight *covers*, and work the verdicts out when asked | Chosen. [data.md](../docs/data.md#is-anything-missing) has the rule. A flight is three times, and no verdict is stored that could go stale |

## How far covers must overlap
A round that is under way at a flight seals after it, though it was planned before. So the next cover must begin before that round did.

- With no overlap, that round could be lost unseen.
- A fixed hour, which is a round's limit, breaks the promise for flights that come almost exactly a window apart, as on a fixed timetable. It is also too little where a slow mesh stretches its timers.
- Chosen: each mote says how long it has been in a round in which it has yet to pledge, and the longest is the overlap. Between rounds it is nothing.

One case is left in which the two halves of the promise pull apart, and safety wins. If a round straddled a flight, and the next flight's quorum has a horizon between that round's start and that flight, earlier hours are
demoted although the flight was timely. The round's batches may really be lost then.

## Whether a flight can stop
It used to leave out batches whose names were older than the window. Now a mote counts only when it owes no codeword of any batch that may have sealed, whatever its date. That
costs a flight the whole route when the motes hold part of an old sealed batch that the archive lacks, which happens only at the edge of a gap.

## Measured
Each run's flights, flown in turn into one archive.

| run | before | now |
| --- | --- | --- |
| flights 51 hours apart | 56 sealed readings missing under `complete` | none missing, 56 hours `complete` |
| no flight for five days | 2,848 missing, 71 hours left out | none missing, 133 hours `complete` |
| motes rejoin, and then 40% are destroyed | 551 missing under `complete` | none missing, but hours 0 to 23 are a gap, since no quorum can vouch for them |
| a patch wiped, with its clocks at zero, and a flight over it alone | 182 missing under `complete` | 182 missing, and no hour `complete` |

## Wrong guesses
- I made an hour *final* once a flight had heard every source after it and taken all their pending readings. A source that is rolled back, heard, and then rolled forward to when a reading was pending seals it after all. The rule has gone.
- I had holders say whether a batch was from before the window, and let one that failed spoil a verdict unless they did. But a mote that slept for twelve minutes dates its past late, so a current quorum was called `undecodable`.
  The quorum's own horizon already excuses such a batch, and the flag has gone.
- I thought that a flight which took every useful codeword had all that the decoder would return. The aimed torture found two things more: a source's own copy of a sealed reading, and a narrow batch that only two motes hold. A flight
  that is not sure now keeps both.
- I first had a flight ask again for every open batch's codeword that it already had. A flight that was cut off and resumed then received up to 15% more than a whole one, and a test of that failed. It now asks again only if nobody knows the batch's outcome.
