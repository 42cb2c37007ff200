# A sealed reading was exported as `pending`, though the drone had met its source

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** All motes were restarted soon after a seal, and the holders forgot the round's outcome.

**Cause.** The drone asked a source only for readings that the archive lacked, whatever their state there.

**Mend.** A real drone asks any source of which the archive has a pending reading, and fetches again those that are no longer pending there.

**Test.** `test_a_source_is_asked_whether_its_archived_reading_has_sealed`, in `tests/device/test_flight_mishaps.py`.

**Cost.** Up to two more lists of short ids in each visit to such a source. The archive also calls an expired reading pending, so its source is asked at every flight.
