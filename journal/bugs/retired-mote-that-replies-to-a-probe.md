# A retired mote that replied only to a probe was still presumed silent

**Found by** an independent reading of the mend of [A16](a16-false-frames.md), and then shown by a test.

**How it showed.** `fly` said `RETIRED BUT SPEAKING`, but the archive did not have it. A roster that was closed on the word of `--retire` stayed closed, so its hours could stay `complete`.

**Cause.** Only a visit recorded that a mote speaks, though the reply to a probe is under its own key too.

**Mend.** The flight records it as soon as the probe is answered. If no other mote answers, that begins a flight, which is undated.

**Test.** `test_a_retired_mote_that_replies_only_to_a_probe_is_recorded_as_speaking` in `tests/device/test_in_the_air.py`.

**Cost.** None.
