"""Plays every season, holds each record against the promises, and exits 1 on a breach."""

import argparse
import json
import pickle
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checks.bench.judge import judge_bench
from checks.bench.seasons import BENCHES
from checks.decodes import Trials
from checks.misuse import mistakes_get_one_line, tiny_survey
from checks.mutations import mutations_are_caught
from checks.rules import RULES
from checks.seasons import SEASONS

NAMES = [*BENCHES, *SEASONS]


def obtain(folder, play):
    """Plays the season, unless the folder already has its record."""
    kept = folder / "record.pickle"
    if not kept.exists():
        folder.mkdir()
        kept.write_bytes(pickle.dumps(play(folder)))
    return pickle.loads(kept.read_bytes())


def judge(record, tiny):
    """Each rule with its cases. The mistakes need an answer from some other survey, and take `blackout`'s."""
    cases = {name: list(rule(record)) for name, rule in RULES.items()}
    known = {case for tried in cases.values() for holds, case in tried if not holds}
    cases["mutations_are_caught"] = list(mutations_are_caught(record, known))
    if record.run.parent.name == "blackout":
        cases["mistakes_get_one_line"] = list(mistakes_get_one_line(tiny, record.flights[0].files[0]))
    return cases


def try_season(folder, tiny, foreign):
    record = obtain(folder, SEASONS[folder.name])
    for flight in record.flights:
        Trials(record, flight, foreign).run()
    return f"quorum {record.plan.quorum}, lag at most {record.summary['lag_s']} s", judge(record, tiny)


def try_bench(folder):
    play, must_break = BENCHES[folder.name]
    record = obtain(folder, play)
    counts = f"{len(record.accepted)} readings accepted, {len(record.sealed(record.ended))} sealed"
    counts += f", {len(record.flights)} flights, the air's lag {record.lag_s:.1f} s"
    return f"{record.ended:.1f} hours, {counts}", judge_bench(record, must_break)


def examine(tiny, foreign, folder):
    """Prints the season's verdicts. Returns whether all held, and the rules that met a case."""
    try:
        summary, cases = try_bench(folder) if folder.name in BENCHES else try_season(folder, tiny, foreign)
        lines = [f"== {folder.name}: {summary}"]
    except Exception:
        cases = {"the season finishes": [(False, traceback.format_exc())]}
        lines = [f"== {folder.name}"]
    breaches = {rule: [case for holds, case in tried if not holds] for rule, tried in cases.items()}
    for rule, failed in breaches.items():
        lines.append(f"{'BREACH' if failed else 'kept  '} {rule}: {len(failed)} of {len(cases[rule])} failed")
        lines += [f"         {case}" for case in failed[:5]]
    (folder / "breaches.json").write_text(json.dumps(breaches, indent=1))
    print(*lines, sep="\n", flush=True)
    return not any(breaches.values()), {rule for rule in cases if cases[rule]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seasons", nargs="*", help=f"of {', '.join(NAMES)}; by default all")
    parser.add_argument("--out", type=Path, help="a season already in this folder is only judged again")
    parser.add_argument("--jobs", type=int, default=6, help="seasons at a time")
    arguments = parser.parse_args()
    if unknown := set(arguments.seasons) - set(NAMES):
        parser.error(f"no such season: {', '.join(unknown)}")
    names = arguments.seasons or NAMES
    out = (arguments.out or Path("runs/blackbox") / time.strftime("%m%d-%H%M%S")).resolve()
    out.mkdir(parents=True, exist_ok=True)
    print(f"Records are kept in {out}", flush=True)
    tiny = Path(tempfile.mkdtemp(prefix="tiny-", dir=out))
    examining = partial(examine, tiny, tiny_survey(tiny)[:5])
    with ProcessPoolExecutor(arguments.jobs) as pool:
        held, tried = zip(*pool.map(examining, [out / name for name in names]), strict=True)
    failed = [name for name, is_kept in zip(names, held, strict=True) if not is_kept]
    if not arguments.seasons:  # A rule that met no case in any season has shown nothing.
        failed += [f"{rule} met no case" for rule in set(RULES).difference(*tried)]
    print(f"FAILED: {'; '.join(failed)}" if failed else "Every promise held.")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
