"""What changes a whole survey once, under load: a higher rate, and an upgrade from an earlier release."""

import random
import shutil
import signal
import time

from checks.history.bench import wait_until
from checks.program import PROGRAM, call

_UPGRADE_S = 20  # real, within which a daemon has begun to take its flash over


def raise_the_rate(bench, faults, hour):
    """As docs/settings.md says: each mote restarts with new settings, and then the sensors speed up."""
    bench.sleep_until(hour)
    rng, new = random.Random(f"{bench.options.seed} rate"), bench.new_path("settings")
    call("survey", "change", bench.survey.parent, "--readings-per-hour", bench.options.later_k)
    call("provision", bench.survey.parent, "--again", "--out", new)
    for board in faults.living():
        with faults.holding("term", [board]):
            bench.kill(board, how=signal.SIGTERM)
            shutil.copy(new / str(board.mote) / "mote.toml", board.folder)
            bench.start(board)
        bench.sleep(rng.uniform(0, 0.6))
    bench.k = bench.options.later_k
    bench.note("rate", k=bench.k)


def upgrade(bench, faults, drone):
    """Fly, upgrade in three groups, and fly again. Each daemon is killed as it takes its flash over."""
    rng = random.Random(f"{bench.options.seed} upgrade")
    faults.strike_until(bench.hour() + bench.options.earlier_hours, "earlier faults", "kill,pause,cut")
    wait_until(lambda: not faults.busy, "the faults to end", 600)
    drone.fly("--trust-clock")
    bench.sleep(rng.uniform(1, 3))
    bench.program, order = PROGRAM, rng.sample(bench.boards, len(bench.boards))
    for group in order[::3], order[1::3], order[2::3]:
        bench.await_round(rng)
        with faults.holding("upgrade", group):
            bench.kill(*group)
            for thread in [bench.go(_cut_short, bench, one, random.Random(rng.random())) for one in group]:
                thread.join()
            bench.start(*group)
    bench.note("upgrade")
    drone.fly()


def _cut_short(bench, board, rng):
    saved = board.folder / "upgrade.img"
    for _ in range(rng.randint(1, 3)):
        watched = rng.choice([board.flash, board.folder / "mote.toml"])
        before, process, limit = watched.stat().st_mtime_ns, bench.launch(board), time.time() + _UPGRADE_S
        while watched.stat().st_mtime_ns == before and process.poll() is None and time.time() < limit:
            time.sleep(0.001)
        time.sleep(rng.choice([0, 0, 0.002, 0.01]))
        status = process.poll()
        process.kill()
        process.wait()
        bench.note("cut short", mote=board.mote, status=status, is_midway=saved.exists())
        if not saved.exists():
            return
