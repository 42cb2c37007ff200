# The drone's probes put sleeping motes out of its reach

**Found by** an independent test of the mend of [A16](a16-false-frames.md).

**How it showed.** With co-processors and one dead mote, living motes that had heard the drone for a quarter of an hour answered its calls and got no visit. They were `silent`, were written off, or were not given the new roster.

**Cause.** A radio that is short of credit ends its alert at the first frame for another mote. After each call the drone first probed the motes that it had not heard. A more generous credit has since made that rarer, but a radio can still run short.

**Mend.** Where radios sleep, the drone probes and visits one mote that answered, then the others, and last the unheard (`Encounters._turns`). The first is the one that has answered most often since its last turn, so a false answer cannot always lead.

**Tests.** `test_radios_that_sleep_at_a_frame_for_another_are_all_visited` in `tests/drone/test_encounters.py`, and `test_probes_of_the_dead_do_not_put_radios_that_lack_credit_to_sleep` in `tests/device/test_in_the_air.py`.

**Cost.** Radios that are short of credit are met one to a call, which takes 8 s. False answers to one call cost up to 0.8 s of waiting there, and not 0.4.
