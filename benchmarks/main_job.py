"""What does the main job cost, and how much does an overloaded mesh seal? It also runs on release 0.5.0.

    python -m benchmarks.main_job --seeds 201 202 203 3000:800:64:8 3000:4000:64:3

A case is MOTES:READINGS_AN_HOUR:RECORD_BYTES:HOURS, on rough reference basins and the board. The rate is not
held to what `survey new` accepts. Ten sources give a fifth of the readings, and payloads are random.
The first `--settling` hours, in which the motes boot and find each other, are left out of each figure.
"""

import argparse
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

from frostline.compiled import restart_compiled

if __name__ == "__main__":
    restart_compiled()

from frostline.csv_files import rows_of
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.testbed.recovery import recover


def write_traffic(path: Path, motes: int, rate: int, size: int, hours: int, rng: random.Random) -> None:
    busy = rng.sample(range(motes), 10)
    with path.open("w") as file:
        file.write("at,mote,payload\n")
        for at in sorted(rng.uniform(0, hours) for _ in range(rate * hours)):
            mote = rng.choice(busy) if rng.random() < 0.2 else rng.randrange(motes)
            file.write(f"{at:.6f},{mote},{rng.randbytes(size).ljust(64, bytes(1)).hex()}\n")


def play(case: str, seed: int, settling: int) -> str:
    motes, rate, size, hours = map(int, case.split(":"))
    began_s = time.monotonic()
    with TemporaryDirectory() as folder:
        traffic, run = Path(folder, "readings.csv"), Path(folder, "run")
        write_traffic(traffic, motes, rate, size, hours, random.Random(seed))
        table = {
            "name": "main-job",
            "seed": seed,
            "hours": hours,
            "readings_per_hour": 1,
            "basin": {"motes": motes, "shape": "reference"},
            "radio": {"shadowing": "rough", "model": "board"},
            "traffic": {"readings": str(traffic)},
            "flight": [{"at": hours - 0.001}],
        }
        season = resolve_scenario(table, Path(folder, "scenario.toml"))
        season = replace(season, readings_per_hour=rate, chosen_quorum=motes * 92 // 300, record_bytes=size)
        Simulator(season, run, DEFAULT_PROTOCOL).run()
        spent_mj: Counter[str] = Counter()
        for row in rows_of(run / "radio.csv"):
            spent_mj[row["mote"]] += float(row["energy_mj"]) * (int(row["hour"]) >= settling)
        seals = [float(row["sealed_at"]) for row in rows_of(run / "ledger.csv") if row["sealed_at"]]
        exact, sealed = recover(run, sorted(run.glob("flights/0/*.bin"))[: season.quorum])
    counted = hours - settling
    busiest = fmean(mj for _, mj in spent_mj.most_common(max(motes // 100, 1))) / counted
    return (
        f"{case} seed {seed}: {sum(at >= settling for at in seals) / counted:.0f} seals/h,"
        f" busiest 1% {busiest:.0f} mJ/h, mean {spent_mj.total() / motes / counted:.0f},"
        f" {exact}/{sealed} exact, {time.monotonic() - began_s:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--seeds", type=int, nargs=3, default=(201, 202, 203))
    parser.add_argument("--settling", type=int, default=2)
    options = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        runs = [pool.submit(play, c, seed, options.settling) for c in options.cases for seed in options.seeds]
        for run in as_completed(runs):
            print(run.result(), flush=True)


if __name__ == "__main__":
    main()
