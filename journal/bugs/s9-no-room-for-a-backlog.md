# S9: a long window leaves a backlog no room to seal (open)

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** Six motes at k = 28 had a window of 58 hours, the longest that `survey new` allows. Three were down for four hours. Ten hours after they came back, 53 of 140 readings were pending past the deadline of promise 7,
though each flash had about 185,000 bytes free. With a window of 46 hours none was.

**The cause.** A round is protected for a window from its seal, however old its readings are. So a backlog that seals now is still on flash beside a whole window of later readings, and [a root invites only what leaves room for those](m12-backlog-fills-the-flash.md).
With the longest window that is about 50 readings here.

**What was tried.** The root was made to invite the whole backlog. Each row is one run on a desk with those settings, an outage from hour 70, and k readings an hour for 80 hours after it.

| outage | the root invites | backlog pending at its deadline | expired | later readings pending after two hours, or refused |
| --: | --- | --: | --: | --: |
| 4 h | what fits, as it is | 73 of 112 | 0 | 0 |
| 4 h | all | 0 | 0 | 0 |
| 10 h | what fits, as it is | 199 of 280 | 107 | 0 |
| 10 h | all | 0 | 0 | 61 |

So the reckoning is too careful for the short outage. But this flash holds only 5.5 hours of readings beyond the 59 for which it protects them, and after the longer outage either the backlog or later readings must wait.
Of those 61, 8 were refused, and so are lost, whereas a pending one is spread and can come home.

**Why it is open.** Smaller margins would move the limit by a few hours at most, and they are there for the sources' pending readings and for part batches, which a root cannot foresee.
A shorter longest window would only move it too, and would refuse surveys that run today. To protect a round for a window from its newest reading would make the room, but rests erasure on the sources' clocks, which promise 2 forbids. None of these was built.

**The test.** One in `tests/known/test_sealing.py` is marked S9, and is expected to fail.

**Since 0.3.0.** It passes, as `test_a_backlog_seals_in_time_with_the_longest_window_that_is_allowed` in `tests/mote/test_room.py`.
