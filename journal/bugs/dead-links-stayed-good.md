# Dead links stayed good, and a split was no sign of trouble

**Found by** an independent test of the clients.

**How it showed.** A mote that had heard nobody for 30 hours had 7 good links of 7. On a survey that was split for 16 hours, `watch` said "No sign of trouble".

**Cause.** A link's estimate moves only when a frame is heard. And `watch` looked at who had answered, never at how long readings had waited.

**Fix.** A mote reports only the links that it has heard within six to seven hours; routing is as it was. `watch` says "Sealing is late" when a source's pending readings were over 3 hours old as the drone met it. In 20 simulated hours of 64 motes, idle or busy and on either radio, none of 512 living links was left out at the end.

**Tests.** `test_a_mote_that_is_cut_off_has_no_good_link` and `test_readings_that_have_waited_long_are_a_sign_of_trouble`.

**Cost.** Three bits of RAM for each neighbour. A reboot brings a dead link back for those hours. `pending_readings` has one more cause.
