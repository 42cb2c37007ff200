# A67: a lost page of a fast owner marked hours that came after it

**Found by** reading, as a lead, and then shown in process.

**How it showed.** A killed flight heard of a sealed page whose owner's clock was eight hours fast. The page was then lost, and seven later hours were not `complete` though they lacked nothing.

**Cause.** Only a landing held a batch's hours to the present.

**Mend.** On judging, a batch's hours are moved back to end with the flight that was to fetch it.

**Test.** `test_a_lost_page_of_a_fast_owner…` in `tests/drone/test_lasting_verdicts.py`.

**Cost.** None that was measured.
