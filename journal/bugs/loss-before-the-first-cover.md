# A loss before the first cover was put down to the first meeting

**Found by** an independent test of the clients, on real daemons.

**How it showed.** The first flight came before any round, and so covered nothing. All motes were then wiped. `watch` said "No sign of trouble", and the Gap alert was silent.

**Cause.** The hours that are excused ran to the start of the first cover, which was the date of the loss.

**Mend.** They end no later than the first flight that met a quorum.

**Test.** `test_a_loss_before_the_first_cover_is_not_put_down_to_the_first_meeting`, in `tests/device/test_flight_mishaps.py`.

**Cost.** None is known.
