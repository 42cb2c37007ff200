"""An outsider's check of the vault's promises, on real processes. Exits 1 on a breach."""

import argparse
import pickle
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import archives
import doctor
import live
import liveness
import safety
import stacked
import staged
from trials import try_flight

SEASONS = {
    season.__name__: season
    for season in (
        *(live.winter, staged.slide, live.signals, staged.neck, stacked.loop, stacked.clocks),
        *(stacked.rejoin, staged.hosts, stacked.grounded, live.falling, live.flood),
    )
}
JUDGES = [
    safety.clients_saw_no_trouble,
    safety.sealed_means_saved,
    safety.mixed_and_spread,
    safety.erases_only_for_room,
    safety.any_quorum_decodes,
    safety.never_dropped,
    safety.never_wrong,
    safety.honest_verdicts,
    safety.catches_up_before_it_counts,
    safety.counts_again,
    safety.sound_motes_count,
    safety.fixed_budgets,
    archives.archive_keeps_its_word,
    archives.gaps_are_said_aloud,
    archives.complete_stays_complete,
    liveness.sealing_goes_on,
    doctor.forgeries_are_caught,
]
SEASONS_AT_ONCE = 6  # which keeps to about 650 mote processes


def obtain(folder):
    """Plays the season, unless the folder already has its record."""
    kept = folder / "record.pickle"
    if not kept.exists():
        folder.mkdir(parents=True)
        record = SEASONS[folder.name](folder)
        for flight in record.flights:
            try_flight(folder / "run", record, flight)
        kept.write_bytes(pickle.dumps(record))
    return pickle.loads(kept.read_bytes())


def examine(folder):
    began, lines, breaches = time.monotonic(), [], []
    try:
        record = obtain(folder)
        lines.append(
            f"{len(record.places)} motes, quorum {record.quorum}, {record.end:.1f} hours, "
            f"{len(record.flights)} flights, lag {record.lag_s:.0f} s"
        )
        for judge in JUDGES:
            seen = Counter()
            found = list(judge(record, seen))
            breaches += found
            figures = ", ".join(f"{name} {count}" for name, count in sorted(seen.items()))
            lines.append(f"{f'BREACH x{len(found)}' if found else 'ok':<11}{judge.__name__}: {figures}")
            lines += [f"{'':<13}{breach}" for breach in found[:5]]
    except Exception:
        breaches.append(traceback.format_exc())
        lines.append(f"BREACH     the season did not finish\n{breaches[-1]}")
    (folder / "breaches.txt").write_text("".join(f"{breach}\n" for breach in breaches))
    print("\n  ".join([f"{folder} ({time.monotonic() - began:.0f} s)", *lines]), flush=True)
    return not breaches


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "seasons", nargs="*", metavar="SEASON", help=f"of {', '.join(SEASONS)}; by default all"
    )
    parser.add_argument("--out", type=Path, help="a season already in this folder is only judged again")
    arguments = parser.parse_args()
    if unknown := set(arguments.seasons) - set(SEASONS):
        parser.error(f"no such season: {', '.join(unknown)}")
    out = (arguments.out or Path("runs/outsider") / time.strftime("%m%d-%H%M%S")).resolve()
    names = arguments.seasons or list(SEASONS)
    with ProcessPoolExecutor(SEASONS_AT_ONCE) as pool:
        held = list(pool.map(examine, [out / name for name in names]))
    failed = [name for name, kept in zip(names, held, strict=True) if not kept]
    print(f"Breaches in {', '.join(failed)}." if failed else "Every promise held.")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
