# O34: an unreadable archive stops the publishing of values

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

The drone's archive was zeroed while the office ran. The office went on storing readings in its own file, but the broker got no more values, and the log blamed the archive. Release 0.6.0 goes on publishing if the survey has a site file.

## The cause
`Store.datings` in `office/store.py` opens the archive for each reading that has no time of its own. If that fails, all the later messages wait.

## The fix
While the archive cannot be read, a reading that arrived within 90 minutes of its stamp goes by that stamp, as it does between flights. An older one is published with its time in doubt, since a flight may have found its clock wrong. So it has no good value at the destination, and only an export has that. Records with a time of their own never needed the archive.

## The test
`tests/office/test_after_faults.py` publishes a fresh reading and two old ones beside a zeroed archive.
