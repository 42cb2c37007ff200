# A43: keeping the printed deadline lost sealed readings

**Found by** an independent test of the drone, and one of the admitted suspects (K17), on real daemons.

**How it showed.** A flight whose first sortie was in time, and whose last came 13 hours later, lost 62 readings. A first flight that met only boards which had been set up again put the deadline off by 20 hours, and 300 were lost.

**Cause.** The deadline was told as a take-off, though motes erase until they are met, and a flight that waited named no time. And a mote's first boot was taken to be at hour 0 as soon as it held one sealed page, though its own report said when it was.

**Mend.** Each sortie but the last says when the last is due: the deadline, or the end of the 72 hours if that is sooner. A first boot vouches only from its reported time.

**Wrong guess.** That only boards too few to seal could pass for the survey. A majority can.

**Tests.** `tests/device/test_deadlines.py`.

**Cost.** Where motes are switched on over half an hour after hour 0, as in most real surveys, a first flight within the first window moves the deadline only if it meets every mote. It names those that it missed.
A board that sealed and was set up again within that half hour is still taken for one that was there from the start. A deadline that 0.4.0 had put off stays until the next flight.
