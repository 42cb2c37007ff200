# A mote refused short readings with most of its flash free

**Who found it.** It was seen once, on a lone mote with records of 8 bytes, and stood among the suspects.

**How it showed.** The mote refused readings from its third day on, and let no old one expire. On the store alone, 405 of 10,244 were refused from hour 50.

**The cause.** The store counted each pending reading at the full size of 86 bytes, where these take 30. And a reading leaves the window only with its whole segment, which holds three times as many short ones.

**The fix.** No segment counts for more pending readings than it could hold at the full size.

**The test.** `tests/store/test_short_records.py`, which also shows that the pages of a window still fit.

**What it costs.** A backlog of short readings can be up to four times as long as before.
