# A full disk at the next route hid a flight's report

**Found by** a reading of the code, and then shown on a desk.

**How it showed.** `fly` ended with the disk's error, and told none of its verdicts or warnings.

**Cause.** The route is written before the report is told, [as `visits.csv` is](full-disk-at-visits-csv.md).

**Mend.** The error is one line, and the report follows.

**Test.** `test_a_full_disk_at_the_next_route_does_not_hide_the_flights_report`, in `tests/device/test_flight_mishaps.py`.

**Cost.** None.
