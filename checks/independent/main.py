"""Play every season, hold the records against the promises, and exit 1 on a breach."""

import argparse
import json
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from doctor import DOCTORS, check_doctored
from drone import check_flight
from findings import Findings
from misuse import check_misuse, tiny_survey
from program import frostline
from record import Record
from seasons import SEASONS
from sensors import check_sensors

WORKERS = 6  # so the five seasons on real processes play at once, with 1,700 motes in all

# A check that never met one of these cases has shown too little to pass.
MUST_BE_TRIED = [
    "2 a quorum decodes",
    "2 what is older than the window is given too",
    "3 an unsealed reading is reported expired",
    "7 99% seal within 90 minutes",
    "7 99% seal within 3 hours",
    "7 a backlog seals",
    "8 a lone mote refills in 3 hours",
    "8 current again after 50 hours",
]


def play(season: Path) -> None:
    """A season that the folder already holds is judged again, not played again."""
    if not (season / "run/run.json").exists():
        runner, build = SEASONS[season.name]
        done = frostline(runner, build().write(season.name, season / "scenario"), "--out", season / "run")
        if done.returncode:
            raise RuntimeError(f"{season.name} failed with {done.returncode}: {done.stderr}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, help="the folder for the records; by default a new one")
    out = parser.parse_args().out or Path(tempfile.mkdtemp(prefix="frostline-independent-"))
    out.mkdir(parents=True, exist_ok=True)
    print(f"Records are kept in {out}", flush=True)
    scratch = Path(tempfile.mkdtemp(dir=out)) / "misuse"
    foreign, jobs = tiny_survey(scratch)[:5], {}
    with ProcessPoolExecutor(WORKERS) as pool:
        played = {pool.submit(play, out / name): name for name in SEASONS}
        for season in as_completed(played):
            season.result()
            name = played[season]
            record = Record(out / name)
            facts = json.loads((record.run / "run.json").read_text())
            print(f"{name}: played by {facts['runner']}, lag at most {facts['lag_s']} s", flush=True)
            jobs[name] = [pool.submit(check_sensors, record)]
            jobs[name] += [pool.submit(check_flight, record, f.number, foreign) for f in record.flights]
        jobs["doctored"] = [pool.submit(check_doctored, out, n) for n in range(len(DOCTORS))]
        record = Record(out / "blackout")
        misuse = check_misuse(scratch, record.flights[0].files[min(record.flights[0].files)])
    total, parts = Findings(), {name: [job.result() for job in group] for name, group in sorted(jobs.items())}
    for name, results in (parts | {"misuse": [misuse]}).items():
        found = Findings()
        for result in results:
            found.add(result)
        print(f"\n== {name}\n{found.text()}")
        total.add(found)
    failed = [*total.breaches, *(f"never tried: {rule}" for rule in MUST_BE_TRIED if not total.tried[rule])]
    print("\nFAILED: " + "; ".join(failed) if failed else "\nEvery promise that was tried is kept.")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
