# One mote's false name of a round spoilt every later visit of a flight

**Found by** the fuzz test of visits, once a new field in `TimeSync` had reshuffled its cases.

**How it showed.** One of 64 motes lied, and the flight read only three. Its hours were `undecodable`. No answer was wrong.

**Cause.** The drone asks motes to abstain from the first round that one names, and sent that nonce on unchecked. The largest that a frame can tell, plus one, made each later `TimeSync` unreadable.

**Mend.** The name must be one that a round can have. The other values that the drone passes from one mote to the next are bounded, or sent unchanged.

**Test.** `test_one_motes_false_name_of_a_round_spoils_no_later_visit`, in `tests/drone/test_flights_on_time.py`.

**Cost.** None.

**Since 0.3.0.** It cannot happen: a `TimeSync` names no round, and no mote is asked to abstain. A false order of pages is met by `test_one_mote_with_its_pages_out_of_order_spoils_nothing` in `tests/store/test_runs.py`.
