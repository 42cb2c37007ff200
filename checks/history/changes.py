"""What changes a whole survey once, under load: its settings, and an upgrade from an earlier release."""

import random
import shutil
import signal

from checks.history.board import POWER
from checks.program import PROGRAM, call, wait_until

_WRITES = 64  # that it takes at least to rewrite a flash


def change_the_settings(bench, faults, drone, hour, end):
    """As docs/drone.md says: the sensors speed up only once every mote has the new settings."""
    bench.sleep_until(hour)
    options = bench.options
    k, window = options.later_k or options.k, options.later_window or options.window
    with drone.lock:
        began = bench.now()
        call("survey", "change", bench.survey.parent, "--readings-per-hour", k, "--window-hours", window)
        bench.note("change", began, k=k, window=window)
    if options.by_restart:
        _restart_with_new_settings(bench, faults)
    while not (options.by_restart or drone.has_changed_all):
        if bench.hour() > end:
            return
        bench.sleep(0.1)
    bench.k = k
    bench.note("rate", k=k)


def _restart_with_new_settings(bench, faults):
    rng, new = random.Random(f"{bench.options.seed} rate"), bench.new_path("settings")
    call("provision", bench.survey.parent, "--again", "--out", new)
    for board in faults.living():
        with faults.holding("term", [board]):
            bench.kill(board, how=signal.SIGTERM)
            shutil.copy(new / str(board.mote) / "mote.toml", board.folder)
            bench.start(board)
        bench.sleep(rng.uniform(0, 0.6))


def upgrade(bench, faults, drone):
    """Fly, upgrade in three groups, and fly again. Each daemon is killed as it takes its flash over."""
    rng = random.Random(f"{bench.options.seed} upgrade")
    faults.strike_until(bench.hour() + bench.options.earlier_hours, "earlier faults", "kill,pause,cut")
    wait_until(lambda: not faults.busy, "the faults end", 600)
    drone.fly("--trust-clock")
    bench.sleep(rng.uniform(1, 3))
    bench.program, order = PROGRAM, rng.sample(bench.boards, len(bench.boards))
    new = _settings_with_addresses(bench)
    for group in order[::3], order[1::3], order[2::3]:
        bench.await_round(rng)
        with faults.holding("upgrade", group):
            bench.kill(*group)
            for board in group if new else ():
                shutil.copy(new / str(board.mote) / "mote.toml", board.folder)
            for thread in [bench.go(_cut_short, bench, one, random.Random(rng.random())) for one in group]:
                thread.join()
            bench.start(*group)
    bench.note("upgrade", release=call("--version", program=bench.options.earlier).stdout.split()[-1])
    drone.fly()


def _settings_with_addresses(bench):
    """The changelog's step for motes that were never bound. An emulated co-processor needs none."""
    if not bench.air:
        return None
    rows = "".join(f"{board.mote},{board.eui64()}\n" for board in bench.boards)
    (table := bench.new_path("radios")).write_text(f"mote,eui64\n{rows}")
    call(
        "provision",
        bench.survey.parent,
        "--again",
        "--eui64s",
        table,
        "--out",
        new := bench.new_path("settings"),
    )
    return new


def _cut_short(bench, board, rng):
    for _ in range(rng.randint(1, 2)):
        board.fail_disk(POWER, write := rng.randint(1, _WRITES))
        bench.daemons.boot(board)
        process, board.process = board.process, None
        status = process.wait(60)
        bench.daemons.kill([board.mote])
        is_midway = (board.folder / "upgrade.img").exists()
        bench.note(
            "cut short",
            mote=board.mote,
            write=write,
            is_midway=is_midway,
            status=None if status == -signal.SIGKILL else status,
        )
    board.fail_disk(0, 1)
