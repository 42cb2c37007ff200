"""Count the readings that a run has left unsealed."""

from pathlib import Path

from frostline.csv_files import rows_of


def unsealed_before(run: Path, hour: float) -> list[str]:
    readings = [row for row in rows_of(run / "ledger.csv") if row["outcome"] == "accepted"]
    early = [row for row in readings if float(row["at"]) < hour]
    assert early
    return [row["at"] for row in early if not row["sealed_at"]]
