# M40: a recording or a fast clock kept the drone from a mote

**Who found it.** An independent stress test, with real daemons. K16 and the two leads below were found by reading.

**How it showed.**
- One recorded opening of a drone whose clock was a day ahead, replayed ten times a second, broke off every later visit.
- With no attacker, the flight after such a one could not visit a mote that had heard it approach for two minutes. Its roll call wrote the mote off.
- Forged calls during a visit drew about 1,470 answers in half a minute, where 300 an hour are allowed.
- Any replayed opening broke off a visit over a link that took more than a second. A mote whose clock had stopped fell mute for good after one long approach. Both leads repeated.
- Two retired motes could change the order of pages on which verdicts rest (K16).

**The causes.** An opening proves nothing, yet it replaced the visit under way, and a guard guessed by the drone's clock which openings to refuse. The same clock said which requests were new.
One bucket paid for every unproven reply, each true request filled it, and only the mote's clock earned more.

**The fix.**
- An opening waits until its first request proves it. Only that ends earlier visits, so the guard is gone. One opening of each rank can wait, so a recording cannot push out the drone's.
- A nonce names its sortie, and a mote keeps the last count of 16 sorties (`mote/openings.py`). It forgets the earliest first, and takes all up to that for old. So a recording is new at most once, and a wrong clock makes no other sortie old.
- Calls and recordings have a bucket that only time fills: 53 at once, and 240 an hour. New requests have ten replies of their own. Calls leave the last replies to old probes, and those leave them to old openings, so even a drone that passes for a recording gets in.
- New probes are paced by the time in their nonces, which a stopped mote can read too.
- A retired mote's log is left out of the chain of pages.

**Options that lost.**

| option | why not |
| --- | --- |
| one challenge for all openings, until it is proved | A recording would fix the instant from which stamps and the setting of the clock count |
| the challenge in every request | A part of a roster fills its frame already |
| remember ranges of time that were heard | The gap between a good flight and a fast one is the first to be merged, and the true drone lies in it |
| sorties alone, with no rank for the latest nonce | A drone probes every mote that it has not met, so there are thousands of recordings that a mote has never heard. They would have tied with the true drone |

**Wrong guesses.** Two waiting openings of each rank passed the 64 KB by 114 bytes at 30,000 motes. Two buckets that each earned for probes passed the limit on unheard ones.
With no refill, the fourth flight in twelve seconds got no answer to its calls within a `--wait` of 2. A new opening now lets one call skip the pace.
The drawn histories first asked for a visit at the first try, always. Three of twelve failed, for the first reason below.

**What is left.** After a boot, or a visit whose clock was before the 16 sorties, recordings are new once more. If the mote has spent half its budget, each can then delay the drone by 15 s, once. No mote can tell a frame that it has never heard from the drone's.
A drone whose clock is before 16 sorties that the mote has heard passes for a recording until its first visit, so replays can then keep it out.
A mote whose clock stands still has 1,500 frames for as long as that lasts, as promise 6 counts.

**A later mend.** A boot now takes the time of its last visit for the latest nonce, and an opening that is new but not the latest leaves five replies. So what was recorded before that visit costs the drone no try.
To call those recordings old would have let replays keep out any drone whose clock is before the last visit. A sortie with such a clock now has three probes at once, where it had five.
A drone whose clock is before its archive's last flight now dates its nonces from that flight (`tests/device/test_slow_drone_under_replays.py`). The latest of all its sorties would not do: after one fast clock, every later sortie would have the same date.

**The tests.** `tests/mote/test_openings.py`, and `test_retired_motes_witness_no_order_of_pages` in `tests/store/test_runs.py`.

**What it cost.** 379 bytes of RAM, for which the waves give up 400 of their 41,000. A full page so has about 1% fewer readings. A frame that fails its MAC is tried under up to five challenges. A visit no longer renews the answers to calls, so after a long approach a mote answers the roll call's second pass once in 15 s, or its probes.
