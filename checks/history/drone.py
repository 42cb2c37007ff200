"""One flight with the export that follows it, and one probe of what a bare quorum holds."""

import filecmp
import json
import shutil
import subprocess
import threading
from contextlib import ExitStack, closing

from checks.bench.air import DRONE
from checks.history.daemons import BoardDaemons
from checks.history.record import FRAMES_FILE, rows_of
from checks.history.relays import Air
from checks.program import PROGRAM, attempt, wait_until

ARCHIVE = "archive.sqlite"
_PATIENCE_S = 200
_WAIT_ON_LINES_S = 40  # `fly --wait`, which counts the emulator's seconds there
_CAPTURED = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
_QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


class Drone:
    def __init__(self, bench):
        self._bench = bench
        self.folder = (bench.survey.parent if bench.options.gateways else bench.root) / "drone"
        self.lock = threading.RLock()  # there is one drone
        self.keyless = set()  # the motes that `fly` has asked the operator's word for
        self.is_told_to_recover = False  # by the last flight's error
        self.has_changed_all = False  # a flight has said that every mote has the new settings
        self.last_export = None  # its folder's name

    def reach(self, over, delivery=1.0):
        """None is every board. On co-processors it always reaches all."""
        for board in self._bench.boards if self._bench.air else ():
            self._bench.air.link_the_drone(board.mote, delivery if over is None or board in over else 0)

    def fly(self, *options, **how):
        """Returns what the flight says of its roll call, if it made one."""
        with self.lock:
            return (self._fly(*options, **how) or {}).get("roll_call") or {}

    def _fly(self, *options, over=None, delivery=1.0, wait_s=1.5, meanwhile=lambda process: None, team=None):
        """`meanwhile` is given the drone's process, and names the mishap if it caused one.

        `team` is the folder of a second team, which has its own copy of the survey's file.
        """
        bench = self._bench
        self.reach(over, delivery)
        if team:
            self._fly_apart("team flight", team / bench.survey.name, team / "drone", options, wait_s)
            return None
        if bench.program != PROGRAM:
            self._fly_apart("earlier flight", bench.survey, self.folder, options, wait_s)
            return None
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
        if change := (facts or {}).get("change"):
            self.has_changed_all |= not change["motes_without"]
        self.is_told_to_recover = "--recover" in errors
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
        if (self.folder / ARCHIVE).exists():
            began, out = bench.now(), bench.new_path("export")
            done = _export(self.folder, out)
            bench.note("export", began, folder=out.name, status=done.returncode, output=_said(done))
            self.last_export = out.name
            if bench.options.tend:
                self._tend(out)
        return facts

    def view(self, how, folder, **fields):
        """Checks and exports any archive. Returns the name of the export's folder."""
        began, out = self._bench.now(), self._bench.new_path("view")
        check, done = attempt("archive", "check", folder / ARCHIVE), _export(folder, out)
        fields |= {"check": check.returncode, "status": done.returncode, "said": done.stdout + done.stderr}
        self._bench.note(
            "view", began, how=how, of=folder.name, folder=out.name, output=_said(check), **fields
        )
        return out.name

    def merge(self, survey, folder, how, may_conflict=False):
        """Returns whether the teams' orders conflict."""
        began, done = self._bench.now(), attempt("archive", "merge", survey, folder / ARCHIVE)
        facts = {"status": done.returncode, "output": _said(done), "may_conflict": may_conflict}
        self._bench.note("merge", began, how=how, **facts)
        return "CONFLICT" in done.stdout

    def _tend(self, fresh):
        began, kept = self._bench.now(), self._bench.root / "renewed"
        check, done = attempt("archive", "check", self._bench.survey), _export(self.folder, kept)
        names = {path.name for folder in (fresh, kept) for path in folder.glob("[!.]*")}
        differing = sorted(names - set(filecmp.cmpfiles(fresh, kept, names, shallow=False)[0]))
        facts = {"check": check.returncode, "status": done.returncode, "differing": differing}
        self._bench.note("tended", began, output=_said(check) + done.stderr, **facts)

    def _fly_apart(self, kind, survey, folder, options, wait_s):
        """Such a flight is judged only by its export."""
        bench, began, out = self._bench, self._bench.now(), self._bench.new_path("view")
        words = "--radio", bench.radio(DRONE), "--wait", wait_s if bench.air else _WAIT_ON_LINES_S, *options
        before = len(rows_of(folder / "visits.csv"))  # a flight that meets nobody adds no row
        how = {"timeout_s": _PATIENCE_S, "program": bench.program, "cwd": bench.root}
        done = attempt("fly", survey, "--out", folder, *words, **how)
        rows = rows_of(folder / "visits.csv")[before:]
        visits = {row["mote"]: row["state"] for row in rows if row["flight"] == rows[-1]["flight"]}
        _export(folder, out, program=bench.program)
        facts = {"options": options, "visits": visits, "status": done.returncode, "output": _said(done)}
        bench.note(kind, began, folder=out.name, **facts)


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


def _export(drone_folder, out, **options):
    return attempt("export", drone_folder / ARCHIVE, "--out", out, "--json", timeout_s=_PATIENCE_S, **options)


def _said(done):
    return (done.stdout + done.stderr)[-2000:]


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
            wait_until(line.exists, "an emulator listens", 30)
            radios, wait_s = dict.fromkeys((*motes, DRONE), f"socket:{line}"), _WAIT_ON_LINES_S
        daemons = stack.enter_context(closing(BoardDaemons(bench, radios.get)))
        daemons.boot(*copies)
        for copy in copies:
            daemons.await_boot(copy)
        words = "--radio", radios[DRONE], "--out", folder / "drone", "--wait", wait_s
        run("fly", folder / "survey.toml", *words).wait(_PATIENCE_S)
