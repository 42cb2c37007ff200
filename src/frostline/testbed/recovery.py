"""How much of what a short run sealed is in some of its last flight's answers, by the public decoder."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from frostline.csv_files import rows_of
from frostline.drone.decode import decode
from frostline.formats.survey_file import read_survey


class Recovery(NamedTuple):
    """How many of the sealed readings came back exact."""

    exact: int
    sealed: int


def recover(run: Path, answers: Iterable[Path]) -> Recovery:
    """Exact means the ledger's id, source and payload. Every seal of the run is taken as owed."""
    decoded = decode(read_survey(run / "survey.toml"), map(Path.read_bytes, answers))
    returned = {(one.reading, str(one.mote), one.payload.hex()) for one in decoded.readings}
    sealed = [
        (row["reading"], row["mote"], row["payload"])
        for row in rows_of(run / "ledger.csv")
        if row["sealed_at"]
    ]
    return Recovery(sum(reading in returned for reading in sealed), len(sealed))
