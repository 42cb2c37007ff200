"""A torture of surveys of 2 to 16 motes, under any settings that are not refused. It judges safety alone.

The other tortures begin at 90 motes, where no batch is narrow and no quorum is of one or two.
`python -m tests.support.audit.tiny_surveys FIRST LAST` plays those seeds.
"""

import random
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from frostline.audit.check import check_run
from frostline.audit.monitor.checker import Monitor
from frostline.errors import UserError
from frostline.sim.simulator import Simulator
from tests.support.small_mesh import small_mesh

_KINDS = "crash", "freeze", "wipe", "rollback", "partition", "corrupt", "skew", "echo", "loss"
_SLEEPS_EVERY = 4  # seeds


def _draw_fault(rng: random.Random, motes: int, window: int, hours: int) -> dict[str, Any]:
    at, kind = round(rng.uniform(0.5, hours - 1), 4), rng.choice(_KINDS)
    count = rng.randint(1, rng.choice((1, max(motes // 2, 1), motes - 1)))
    fault = {"at": at, "kind": kind, "motes": rng.sample(range(motes), count)}
    if kind not in ("corrupt", "skew"):
        fault["until"] = round(at + rng.choice((0.001, 0.05, 1, window)) * rng.uniform(0.5, 1.5), 5)
    keys: dict[str, dict[str, float]] = {
        "rollback": {"to": round(max(at - rng.choice((0.01, 0.5, 2, 9)), 0), 4)},
        "corrupt": {"bits": rng.choice((3, 50, 900))},
        "skew": {"hours": rng.choice((-1, 1)) * rng.choice((0.05, 0.3, 5, 9_000))},
        "echo": {"chance": 0.4, "delay": rng.choice((0.01, 1))},
        "loss": {"loss": 0.6},
    }
    return fault | keys.get(kind, {})


def _draw(seed: int, out: Path) -> Simulator:
    rng = random.Random(seed)
    while True:
        motes = rng.randint(2, 16)
        settings = {"quorum": rng.randint(1, motes), "holders": rng.randint(1, motes)}
        k, window = rng.choice((1, 3, 8, 20, 50)), rng.choice((1, 2, 3, 4, 6))
        hours = 3 * window + 8
        faults = [_draw_fault(rng, motes, window, hours) for _ in range(rng.randint(3, 14))]
        flights = [{"at": round(rng.uniform(1, hours), 4)} for _ in range(rng.randint(2, 8))]
        radio = {"neighbours": min(motes - 1, rng.choice((4, 8))), "loss": 0.1}
        radio |= {} if seed % _SLEEPS_EVERY else {"model": "cc2420"}
        settings |= {"seed": seed, "motes": motes, "k": k, "window_hours": window, "hours": hours}
        with suppress(UserError):
            return small_mesh(out, fault=faults, flight=flights, radio=radio, **settings)


def play_tiny(seed: int, out: Path) -> tuple[dict[str, list[str]], int]:
    """The breaches of any promise but the seventh, and how many readings sealed."""
    simulator = _draw(seed, out)
    monitor = Monitor.attached_to(simulator)
    simulator.run()
    findings = check_run(out) | {"M": monitor.finding()}
    breaches = {name: one.breaches for name, one in findings.items() if one.breaches and name != "7"}
    return breaches, sum(entry.sealed_at_s is not None for entry in simulator.ledger)


if __name__ == "__main__":
    failed = []
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch:
            found, sealed = play_tiny(number, Path(scratch))
        print(number, f"{sealed} sealed", found or "ok", flush=True)
        failed += [number] * bool(found)
    print(f"failed: {failed}" if failed else "none failed")
    sys.exit(bool(failed))
