# A profile from a clock that was ahead became the latest again

**Found by** an independent test of the mends to `watch` and `export`.

**How it showed.** A mote's clock was a day ahead until a flight set it. After the next flight `watch` showed the old -12 °C, aged 0 s, in place of +6 °C.

**Cause.** Stamps were compared with the archive's last flight, and with none if that was undated.

**Fix.** Each reading is compared with the flight that fetched it, or with the next dated one if that has no date.

**Tests.** `test_nor_does_a_later_flight_make_it_the_latest`.

**Cost.** One more query for each mote when `watch` reads an archive. What an undated last flight fetched cannot be judged until the next.
