# Two faults that only a burst shows

In the weather `burst`, one hour has four times the usual readings. The leaders then shorten the period, and every page is full.
The figures are from harsh ground on the board. Both seeds were tuned on.

## Two successors started rounds in turn
**The problem.** Among 300 motes (seed 1301), two motes began eleven rounds three minutes apart. That spent the relays' frames, and 96.3% of the owed readings sealed within 90 minutes.

**The cause.** A successor starts the next round early if the present one shows no progress, since its leader may have died. It does so only if the period leaves a round enough time, but it judged that by the usual period.
With a period of ten minutes, a round had three minutes, and needs four. The early round then carried the same forecast, so the other successor did the same to it.

**The mend.** `Timetable._watch` judges by the period that the load has set. By itself, that took the same run to 100% in time, and the busiest 1% from 301 to 255 mJ an hour.
The price is that a leader who dies during a burst is replaced only when the next round is due.

## A fork left its round for want of 452 bytes
**The problem.** Among 3,000 motes (seed 1401, 10 hours), 99.17% were in time, which barely keeps the promise. The first page of the burst had failed. It held the last readings from before the burst, which then waited behind all newer ones.

**A wrong guess.** That the next round had overtaken it, since it began before this one was decided. A probe showed that the votes had stopped coming before the next page existed.

**The cause.** A relay with two large children held seven batches, a shortened copy of one for each child, and the eighth as it arrived. That was 452 bytes too many, so it gave up the round, with 1,779 motes below it.
It joined again at once, but had to send the page anew, and ran out of frames. Another relay did the same four seconds later.

**The mend.** Such a relay first forgets which readings its children already have (`Branch.release_keys`), which frees about 1,500 bytes. The page then sealed. By itself, that took the same run from 99.17% in time to 100%, and the busiest 1% from 204 to 214 mJ an hour.

**It applies only under a burst.** It should help wherever pages are full. But the long runs at a steady load were made without it, and it has not been measured there. In 2.5 hours of 1,000 motes at 3,700 readings an hour, no mote gave up a round for want of RAM. It did not save [four full pages that failed in calm weather](weathers-of-0-6-0.md#full-pages-fail-s80) either.

With both mends, `benchmarks.digests` and three calm hours of 300 motes at 3,000 readings an hour gave the same bytes as 3d242448.

## What is left
A later page of the same burst failed because a relay next to the leader really had no frames left. When a burst's first page fails, its readings still go after all newer ones.
