"""The drone's archive: one SQLite file with all that its flights have learnt (docs/archive.md).

It holds what is finished (readings, what each flight covers, each mote's health), what is not (the shares of
pages still short of rank), and the drone's record of rosters. It holds no key. Times are survey seconds.

`tables` checks what is read, `series` and `blocks` hold the bulk, and `summaries` is its index. `Archive` is
built up from `record`, `queries` and `updates`. `file` opens it, and has `salvage` or `earlier` read one that
is damaged or old. They and a merge make a new one through `building`. `sources` accounts for each mote's
readings, with `placing` and `refused`. `with_office` adds the readings that came through gateways, from
`office_file`, which `office_access` opens and `office_repair` repairs.
"""

from frostline.drone.archive.file import open_archive, open_for_flight
from frostline.drone.archive.rows import (
    ArchivedFlight,
    Health,
    HealthRow,
    HourVerdict,
    MissingBatch,
    MoteRow,
    MoteState,
    Readings,
    with_the_one_before,
)
from frostline.drone.archive.updates import Archive

GOOD_LINK_PERCENT = 50  # both ways, as in promise 7
ARCHIVE = "archive.sqlite"  # in the drone's folder

__all__ = [
    "ARCHIVE",
    "GOOD_LINK_PERCENT",
    "Archive",
    "ArchivedFlight",
    "Health",
    "HealthRow",
    "HourVerdict",
    "MissingBatch",
    "MoteRow",
    "MoteState",
    "Readings",
    "open_archive",
    "open_for_flight",
    "with_the_one_before",
]
