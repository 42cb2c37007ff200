"""A decode's folder: readings.csv, hours.csv and suspects.csv."""

from pathlib import Path

from frostline.atomic_write import atomic_writes, require_replaceable, sole_writer
from frostline.csv_files import write_rows
from frostline.drone.decode import Decoded, HourSummary, Suspect
from frostline.formats.survey import HOUR_S

_HEADERS = {
    "readings.csv": "reading,mote,at,payload,state,batch",
    "suspects.csv": ",".join(Suspect._fields),
    "hours.csv": ",".join(HourSummary._fields),
}


def write_decoded(folder: Path, decoded: Decoded) -> None:
    for name, header in _HEADERS.items():
        require_replaceable(folder / name, f"{header}\n".encode())
    # No cell can need quoting, and the csv module takes longer to learn that than the batches take to solve.
    readings = (
        f"{reading},{mote},{at_s / HOUR_S:.5f},{payload.hex()},{state},{batch}\n"
        for reading, mote, at_s, payload, state, batch, *_ in decoded.readings
    )
    with sole_writer(folder), atomic_writes() as draft:
        with draft(folder / "readings.csv").open("w", newline="") as file:
            file.write(_HEADERS["readings.csv"] + "\n")
            file.writelines(readings)
        write_rows(draft(folder / "suspects.csv"), _HEADERS["suspects.csv"], decoded.suspects)
        write_rows(draft(folder / "hours.csv"), _HEADERS["hours.csv"], decoded.hours)
