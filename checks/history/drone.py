"""One flight with the export that follows it, and one probe of what a bare quorum holds."""

import json
import shutil
import subprocess
from contextlib import ExitStack, closing

from checks.bench.air import DRONE
from checks.history.bench import wait_until
from checks.history.record import FRAMES_FILE, rows_of
from checks.history.relays import Air
from checks.program import attempt

_PATIENCE_S = 200
_WAIT_ON_LINES_S = 40  # `fly --wait`, which counts the emulator's seconds there
_CAPTURED = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
_QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


class Drone:
    def __init__(self, bench):
        self._bench = bench
        self.folder = bench.root / "drone"
        self.keyless = set()  # the motes that `fly` has asked the operator's word for

    def reach(self, over, delivery=1.0):
        """None is every board. On co-processors it always reaches all."""
        for board in self._bench.boards if self._bench.air else ():
            self._bench.air.link_the_drone(board.mote, delivery if over is None or board in over else 0)

    def fly(self, *options, over=None, delivery=1.0, wait_s=1.5, meanwhile=lambda process: None):
        """`meanwhile` is given the drone's process, and names the mishap if it caused one."""
        bench = self._bench
        self.reach(over, delivery)
        if self.keyless and not {"--retire", "--recover"}.intersection(options):
            options = *options, "--give-key", ",".join(map(str, self.keyless))
        self.keyless = set()
        words = "fly", bench.survey, "--radio", bench.radio(DRONE), "--out", self.folder, "--json", *options
        began = bench.now()
        process = bench.spawn(*words, "--wait", wait_s if bench.air else _WAIT_ON_LINES_S, **_CAPTURED)
        mishap = meanwhile(process)
        try:
            output, errors = process.communicate(timeout=_PATIENCE_S)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors, mishap = *process.communicate(), "hung"
        facts = json.loads(output) if output.startswith("{") and output.endswith("\n") else None
        rows = rows_of(self.folder / "visits.csv") if facts and "motes" in facts else []
        self.keyless.update((facts or {}).get("owed_key", ()))
        bench.note(
            "flight",
            began,
            options=options,
            over=over and [board.mote for board in over],
            delivery=delivery,
            mishap=mishap,
            status=process.returncode,
            facts=facts,
            visits={row["mote"]: row["state"] for row in rows if int(row["flight"]) == facts["flight"]},
            errors=errors[-2000:],
        )
        if (self.folder / "archive.sqlite").exists():
            began, out = bench.now(), bench.new_path("export")
            done = _export(self.folder, out)
            output = (done.stdout + done.stderr)[-2000:]
            bench.note("export", began, folder=out.name, status=done.returncode, output=output)


def probe(bench, boards):
    """What these boards alone would give now. The survey sees none of it.

    Copies of their flashes boot on a radio of their own, and a flight into a new archive takes all they hold.
    """
    began, folder = bench.now(), bench.new_path("probe")
    copies = [board.copy_to(folder / str(board.mote)) for board in boards]
    taken = bench.now()
    shutil.copy(bench.survey, folder)
    _fly_over(bench, copies, folder)
    _export(folder / "drone", folder / "export")
    visited = [int(row["mote"]) for row in rows_of(folder / "drone/visits.csv") if row["state"] != "silent"]
    shutil.rmtree(folder / "drone", ignore_errors=True)
    motes = [board.mote for board in boards]
    bench.note("probe", began, motes=motes, visited=visited, taken=taken, folder=f"{folder.name}/export")


def _export(drone_folder, out):
    return attempt("export", drone_folder / "archive.sqlite", "--out", out, "--json", timeout_s=_PATIENCE_S)


def _fly_over(bench, copies, folder):
    with ExitStack() as stack:

        def run(*words):
            process = stack.enter_context(bench.spawn(*words, **_QUIET))
            stack.callback(process.kill)
            return process

        motes, line = [copy.mote for copy in copies], folder / "radios.sock"
        if bench.air:
            air = stack.enter_context(closing(Air(motes, folder / FRAMES_FILE, seed=0)))
            for mote in motes:
                air.link_the_drone(mote, 1)
            radios, wait_s = {address: air.radio(address) for address in (*motes, DRONE)}, 2
        else:
            run("radios", bench.survey, "--socket", line, "--loss", 0)
            wait_until(line.exists, "an emulator", 30)
            radios, wait_s = dict.fromkeys((*motes, DRONE), f"socket:{line}"), _WAIT_ON_LINES_S
        for copy in copies:
            run("mote", copy.folder, "--radio", bench.with_eui64(radios[copy.mote], copy))
        for copy in copies:
            wait_until(copy.answers, "a copy", 60)
        words = "--radio", radios[DRONE], "--out", folder / "drone", "--wait", wait_s
        run("fly", folder / "survey.toml", *words).wait(_PATIENCE_S)
