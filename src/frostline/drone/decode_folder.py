"""A decode's folder: readings.csv, hours.csv and suspects.csv."""

from collections.abc import Iterable
from itertools import chain
from pathlib import Path

from frostline.atomic_write import atomic_writes
from frostline.drone.decode import Decoded, Hour, Suspect
from frostline.formats.survey import HOUR_S


def write_decoded(folder: Path, decoded: Decoded) -> None:
    # No cell can need quoting, and the csv module takes longer to learn that than the batches take to solve.
    readings = (
        f"{reading},{mote},{at_s / HOUR_S:.5f},{payload.hex()},{state},{batch}\n"
        for reading, mote, at_s, payload, state, batch in decoded.readings
    )
    tables = {
        "readings.csv": chain(["reading,mote,at,payload,state,batch\n"], readings),
        "suspects.csv": map(_line, [Suspect._fields, *decoded.suspects]),
        "hours.csv": map(_line, [Hour._fields, *decoded.hours]),
    }
    with atomic_writes() as draft:
        for name, lines in tables.items():
            with draft(folder / name).open("w", newline="") as file:
                file.writelines(lines)


def _line(cells: Iterable[object]) -> str:
    return ",".join(map(str, cells)) + "\n"
