"""Seal and export readings on a bench whose radios sleep."""

from pathlib import Path

from frostline.csv_files import rows_of
from tests.support.bench import PATIENCE_S
from tests.support.commands import frostline
from tests.support.sleeping_bench import SleepingBench


def seal(bench: SleepingBench, motes: range | list[int], text: str) -> dict[str, bytes]:
    """The payloads, by the ids that they were given."""
    payloads = {mote: f"{text} at mote {mote}".encode() for mote in motes}
    readings = {mote: bench.sensor(mote).submit(payload) for mote, payload in payloads.items()}
    assert {bench.sensor(mote).wait(reading, PATIENCE_S) for mote, reading in readings.items()} == {"sealed"}
    return {readings[mote]: payloads[mote] for mote in motes}


def exported(folder: Path) -> dict[str, bytes]:
    frostline("export", folder / "drone/archive.sqlite", "--out", folder / "exports")
    rows = list(rows_of(folder / "exports/readings.csv"))
    assert {row["state"] for row in rows} == {"sealed"}
    return {row["reading"]: bytes.fromhex(row["payload"]).rstrip(b"\0") for row in rows}
