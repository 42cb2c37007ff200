"""300 simulated motes: what does the guard cost, and how often does a mesh with no replays raise it?"""

import sys
import tempfile
from collections import Counter
from hashlib import blake2s
from pathlib import Path

from frostline.csv_files import rows_of
from tests.support.small_mesh import play_mesh

CASES = {
    "calm": {},
    "busy": {"k": 800, "quorum": 200},
    "lossy": {"k": 800, "quorum": 200, "loss": 0.35},
    "asleep": {"radio": {"model": "cc2420", "neighbours": 10, "loss": 0.1}, "hours": 2},
}


def play(case):
    def tap(_at_s, sender, _frame, _receivers):
        sent[sender] += 1

    sent, out = Counter(), Path(tempfile.mkdtemp(dir=".")) / "run"
    run = play_mesh(out, tap=tap, **{"motes": 300, "k": 80, "neighbours": 10, "hours": 4} | CASES[case])
    couriers = [core.rounds._courier for core in run.mesh.cores.values()]
    guarded = sum(one.freshness.guard_until_s > 0 for one in couriers if hasattr(one, "freshness"))
    digest = blake2s((out / "ledger.csv").read_bytes() + (out / "radio.csv").read_bytes()).hexdigest()[:8]
    owed = [row for row in rows_of(out / "ledger.csv") if float(row["at"]) < run.scenario.hours - 1.5]
    timely = sum(float(row["sealed_at"] or "inf") <= float(row["at"]) + 1.5 for row in owed)
    frames = f"frames {sent.total()} busiest {max(sent.values())}"
    print(case, digest, frames, f"guarded {guarded} timely {timely}/{len(owed)}", flush=True)


for case in sys.argv[1:]:
    play(case)
