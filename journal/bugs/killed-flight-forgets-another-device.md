# A flight that died at the setting forgot that it had met another device

**Found by** a reading of the drone's code. It was then shown on a desk and on real daemons.

**How it showed.** A mote's folder had been copied, so two devices shared an id and a life. A seal counted one. A flight met the other, and was killed as it set its clock. The next flight counted that device as `current`, and an hour was `complete` without the sealed reading.

**Cause.** The only sign of such a device is that it has missed the last visit. The drone read that from the reply to the setting, which also wipes it out.

**Mend.** The drone already asks for the last visit before it sets the clock. It now saves the note from that answer.

**Test.** `test_another_device_of_one_id_shows_though_a_visit_breaks_off_at_the_setting`, in `tests/device/test_lost_records.py`.

**Cost.** One more write of the record, only at such a device. While both go on running, the drone can still meet one while seals count the other ([M4](../../docs/known-issues.md)).
