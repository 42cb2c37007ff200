# S4: a lone mote took over eight hours to refill on a radio that sleeps

It is mended in part. The rest [is open](../../docs/known-issues.md).

**Who found it.** An independent test of daemons on co-processors, with a record of clients' requests.

**How it showed.** A wiped mote had a quarter of a full window of 1,300 batches after three hours.

**The cause.** The twenty `Copy` frames that answer a request were queued as short messages. A queue keeps six of those, and each took a call and its acknowledgement. So the mote spent eight frames
on each codeword, ran out, and rested for 40 minutes.

**The fix.** Copies go as a train (`link_layers/round_link.py`). A mote that was short of frames looks again after 10 minutes (`repair/anti_entropy.py`).

**The test.** `tests/mote/test_refill.py::test_a_lone_wiped_mote_that_sleeps_refills_a_full_window`. Three hours after the wipe the mote held 311 batches before, on seed 1. On seeds 1 to 6 it now holds 1,077 to 1,268,
of which the last is all that are owed, and `check` passes each at a flight half an hour later.

**What it cost.** No format changes.

## Lossy links
**The cause.** The peers ran out of frames. A retry asked for both halves of a codeword if either was lost, and for nothing new, so a request brought two codewords. Every peer listed every round, at each try afresh.
And each time that the mote said it had gained something, all its neighbours listed its rounds, though they lacked nothing.

**The fix.** A `CopyRequest` names the halves that it wants, and a retry fills up with further batches. While pages bring copies, any peer goes on where the last ended. A try that gained something is followed in ten minutes, with every neighbour.
A gain is news only to a mote that has had cause for a repair within a window. A codeword that a round relays displaces waiting copies, which had the same 32 places.

| loss | seed | batches after three hours, of 1,268: before | now |
| --: | --: | --: | --: |
| 0.3 | 1 | 658 | 1,041 |
| 0.3 | 2 | | 1,165 |

At a loss of 0.1, seed 2, the first three of those changes had it done in 2.5 hours, where it had taken 2.75. The tests are the last four of `tests/mote/test_repair.py`.

## A mote that was down
**How it showed.** A mote that was down for a day and a half still lacked 268 of the 840 readings that it had missed, five hours later.

**The cause.** Its own old rounds took the room. Its time and its tally had stood still, so only a visit could show that they had left the window.

**The fix.** A neighbour's tally and visits have not stood still, and rest on no clock. Its summary names the last round that they show to be old. A mote that stored that round too lets it go, with those that it stored earlier, if its own hardware clock agrees.
So neither a neighbour's clock nor its own can cost it a round of the window. A serial in place of the name would also serve a mote that never had that round, but serials start again if all motes are wiped, and a round whose decision few heard may have a higher one than the next.

**The tests.** `test_a_mote_that_was_down_for_most_of_a_window_…` in `tests/mote/test_refill.py`, and `test_a_round_leaves_the_window_on_a_neighbours_word_…` in `tests/mote/test_eviction_order.py`.

**What both cost.** `CopyRequest` has one more field and `Summary` two, under format 4. A mote that returns may give up rounds from before the window sooner, though no sooner than its neighbour may.

## A mote that was down for over a window, or frozen
**The cause.** It has none of the rounds that its neighbours name, or its last boot does not say how long it was away.

**The fix.** A summary also names the true time before which all has left the window, by its sender's visits and tally. The mote's own visits date its rounds, so it needs no round in common. Its wall clock must agree, which a freeze and any number of boots leave right.

**The tests.** `test_a_mote_that_was_down_for_over_a_window_or_frozen_refills_too` in `tests/mote/test_refill.py`, and `test_so_does_one_that_a_visit_dates_…` in `tests/mote/test_eviction_order.py`.

**What it cost.** `Summary` has one more field.

## What stays open
- Lossy links still take over three hours for a full window. No protocol can always do it: 1,300 codewords are 2,600 frames, a link that loses half makes that 5,200, and a mote's only neighbour may send 4,500 in three hours.
- No visit dates what a mote stored after the drone last met it. If that is most of its flash, and it was then down for over a window, or frozen, or has restarted again, it still waits for a flight.

Two tests that are expected to fail show these.

**On the new store it is wider.** Four histories that passed in 0.3.0 now fail. By reading, a copy may take only the room that is to spare, and a full window has little.
Letting it take more is not enough: a copy of an old page lies late in the stream, so it would hold its room for a whole window more. Copies need the age of their page.

**Since 0.3.0.** No neighbour tells a mote what has left the window, so the two tests of that word went with it. Retries and news are `test_a_retry_asks_from_the_first_piece_that_is_missing` and `test_a_neighbours_gain_is_news_only_to_a_mote_that_may_have_missed_something`, in `tests/mote/test_refill_frames.py`. The histories of `tests/mote/test_refill.py` stay.

## Attempts since 0.4.0
The lossy test was traced. Its mote must copy 104 pages by hour 51.1. The link delivers nearly all eight pieces of a burst, but out of order, and the mote drops each that comes early. So over half are sent again, and each peer reaches its reserve of frames after about seven pages.

| change, each on that one run | pages by hour 52 |
| --- | --: |
| none | 56 |
| a retry after 5 minutes, not 20 | 60 |
| that, and bursts of three | 48 |
| that retry, and peers keep 500 frames, not 800 | 59 |
| early pieces are kept | 81 |
| that, and the quicker retry | 95 |
| those, and the smaller reserve | 104, at hour 51.9 |

The counts are those at the last change of peer. None is in time. To keep early pieces takes 630 bytes, where promise 6's sum has 23 to spare, and a smaller reserve takes frames from seals. So none was kept.
Next to try: early pieces in the room that the waves leave, with a request that names just the missing ones.

A peer's reserve of 500 frames slows a mote that has only one neighbour. On real daemons with no loss, one took 3.1 hours. In the simulator, on the ideal radio, a wiped mote gained its last page after so many hours, in one run of each:

| links deliver | reserve of 500 | of 300 | as in 0.4.0 |
| --- | --: | --: | --: |
| all | 1.5 | 1.5 | 1.4 |
| 90% | 2.9 | 2.9 | 2.5 |
| 80% | 74 pages in three hours | 4.3 | 3.0 |

So the reserve costs time on lossy links, and the 3.1 hours did not repeat without loss. A reserve of 300 puts no run in time that was late, and the old one held back seals, so 500 stays.
A loss of 10% costs over 40% of the pages in an hour, which again points to the pieces that are sent twice. The test is `test_a_wiped_mote_with_one_neighbour_…` in `tests/mote/test_refill.py`.

In the other history the mote keeps 32 segments of its own pages, and copies fill the other 28. Only its own clock says that its pages have left the window, and promise 2 forbids an erasure on that. So it waits for a visit.
