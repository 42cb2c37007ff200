# M16: a flash full of rounds that nothing showed to be old refused readings

It is a cost of [M2's fix](m2-fast-clocks-evict-the-window.md), which stays, since M2 lost sealed readings. The readings now wait and are not refused. That they are late is still open.

**Who found it.** An independent test of that fix, on daemons.

**How it showed.** Six daemons took 26 readings an hour, with flights at hours 40 and 80, and were upgraded at hour 63. From hour 75 to the end at 109 they refused 868 of 2,812 readings.
A second run refused 858 of 2,809, and its control, a restart on the old program, none. With two flights a day they refused none.
An independent test of the core then locked every flash with no upgrade, by restarting one busy mote, or cutting it off every other hour.

**The cause.** Rounds of format 2 have no tally. They stay protected until two visits after them lie a window apart, or a window's readings have been counted since the upgrade.
The flash fills before either, and then the tally stood still too, since no reading was accepted. The tally also left out the readings of a source that had rebooted or missed a round.

**Why no rule of eviction mends it.** At hour 75 a mote must erase its first round or refuse. These two histories leave it the same rounds, timestamps, visits and tally:

| | up to the flight at hour 40 | the first round at hour 75 |
| --- | --- | --- |
| as above | sound clocks, and 26 readings an hour | 75 hours old. Promise 7 wants it gone |
| its twin | the motes are switched on at hour 33, and their clocks run through 40 hours in seven. Others' readings seal again and again, as in M2 | 42 hours old. Promise 2 wants it kept |

The mote's own readings, a sixth of 40 hours' worth, fit into those seven hours at k. Only the content of the batches differs, and one codeword of each does not show that. So the readings wait.

**What was tried first.** Each rule was built, and played in the first test below. The shares are of the readings offered in hours 66 to 108.

| rule | sealed | safe |
| --- | --: | --- |
| as it is | 26% | yes |
| count old rounds by their sealed batches, as format 2 did | 99% or more | no: it is M2 again, and fails the second test |
| add the tally since the last visit to the age that the visits have shown | 26% | yes, but the flash is full before that visit, so there is nothing to add |
| that, and count refused readings too | 72% | no: a reading that is offered again counts each time |

As it is, all seal if no round is of format 2, or with a flight every twelve hours.

One way was not built: a new exchange in which all sources count the readings of their own that came after an old round. Format 2 does not keep that order safe from clocks.
A set-back moves a pending reading's timestamp, compaction moves its record, and a copy of a neighbour's round looks like the mote's own.

**The mend.** A root leaves room for up to 128 pending readings on each mote. So a full flash goes on accepting them, and the tally goes on. The third rule above then has something to add, and is kept.
A boot counts again the readings that came after its last vote, and a mote that missed a round adds the next one's count if that proves continuity.
In the upgrade, no reading is refused, sealing stops for about 18 hours, and then the backlog seals.

| six motes restart in turn, one every half hour, and each is down for | the tally's share of the readings, before | now |
| --- | --: | --: |
| 2 minutes | 79 to 82% | 94 to 97% |
| 28 minutes | 11 to 19% | 14 to 20% |

The second row is as poor as it was, since most roots there have missed the round before. A count that is older than that round may be older than the rounds that it would free. Only visits free them then.

**The tests.** `tests/mote/test_room.py`, from `test_after_an_upgrade_…` on. `tests/known/test_motes.py`: `test_sealing_goes_on_after_an_upgrade_…` shows the wait. `tests/mote/test_store.py`: `test_rounds_of_format_2_…` fails if old rounds' batches are taken for evidence of age.

**What it cost.** Up to 11.6 KB of each flash take no codewords. A round that stores nothing but counts readings writes its outcome. To avoid the wait, a survey near its k needs two flights a day, for two days before the upgrade and two after.

**Since 0.3.0.** The tally has gone, and the readings no longer wait. `test_sealing_goes_on_from_full_flashes_of_format_2_and_the_window_stays_whole` in `tests/upgrade/test_flashes.py` tells this history, and `test_fast_clocks_evict_nothing_of_the_window_for_a_backlog_of_motes_that_were_down` in `tests/mote/test_eviction_order.py` that of M2.
