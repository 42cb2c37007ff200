"""Traffic for a scenario, from a list of offers."""

from collections.abc import Iterator
from pathlib import Path
from random import Random

Offers = Iterator[tuple[float, int]]  # the hour and the mote


def one_source(per_hour: int, hours: float, source: int = 0) -> Offers:
    return ((number / per_hour, source) for number in range(per_hour, int(hours * per_hour)))


def traffic(folder: Path, offers, length: int = 64) -> dict[str, str]:
    rng = Random(0)
    rows = (
        f"{at:.6f},{mote},{rng.randbytes(length).ljust(64, bytes(1)).hex()}\n" for at, mote in sorted(offers)
    )
    (folder / "readings.csv").write_text("at,mote,payload\n" + "".join(rows))
    return {"readings": str(folder / "readings.csv")}
