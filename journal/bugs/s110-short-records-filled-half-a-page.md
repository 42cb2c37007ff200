# S110: very short records filled only half a page

**Found by** an independent test of the rates that a survey accepts. Release 0.6.0 has it too.

**How it showed.** Nine motes with a quorum of three were accepted at 1,020 records of 4 bytes an hour. On perfect links only 88% sealed in time, and the backlog grew without end. Each page had 60 readings, while its relays afforded 240.

**The cause.** A page counts each reading as at least 32 bytes, which bounds its tables. The leader took that weight for the readings' length when it reckoned how many fill a batch. So it admitted half as many as the survey's period counts on.

**The fix.** `Closing._batch_readings` uses their true mean length. That site then sealed all in time, also on links that lose half. So did twelve motes at 1,562 an hour, one run each.

**What it cost.** Nothing. Pages of readings with 16 bytes or more are as before.

**The test** is `test_the_highest_rate_of_very_short_records_seals_in_time` in `tests/mote/test_accepted_rates.py`.
