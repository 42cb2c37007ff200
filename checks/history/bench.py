"""A survey of real processes in a folder of its own. All that is done through it goes on record."""

import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
import traceback
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from checks.history.board import Board, eui64_of
from checks.history.daemons import BoardDaemons
from checks.history.record import DEPTHS_M, EVENTS_FILE, FLASH_BYTES, FRAMES_FILE
from checks.history.relays import TWIN_TOS, Air, Lines, emulator_hour
from checks.program import PROGRAM, call, wait_until, write_table

SPARES = 3  # motes that may be added
_PARENT = rb"RoundJoined: round \d+, parent (\d+)\n"
_STALL_S = 100  # of survey time. A mote that wakes up to 120 late must see no gap
_EMULATOR_SLOWER = 5  # times than the survey's speed, on a busy machine


def _waits_of(process):
    """How often it woke, and how long it then waited for a core. That tells starvation from a fault."""
    with suppress(OSError):
        _, waited_ns, wakings = Path(f"/proc/{process.pid}/schedstat").read_text().split()
        return {"waited_s": int(waited_ns) / 1e9, "wakings": int(wakings)}
    return {}


def _is_asleep(process):
    """Of its own will, and not for a core, a disk or a signal."""
    with suppress(OSError):
        return Path(f"/proc/{process.pid}/stat").read_text().rpartition(") ")[2].startswith("S")
    return False


class Bench(ExitStack):
    """`options` are those of the command line. Times are in survey hours, unless they end in `_s`."""

    def __init__(self, root, options):
        super().__init__()
        self.root, self.options = root, options
        self.survey = root / "survey" / "survey.toml"
        self.program, self.k = Path(options.earlier or PROGRAM).absolute(), options.k
        self.boards, self.threads = [], []
        self.air = self.lines = self.emulator = None
        self._lock, self._hour, self._serials = threading.RLock(), 0.0, itertools.count(1)
        self._shim = root / "shim.so"
        self._record = self.enter_context((root / EVENTS_FILE).open("a", buffering=1))
        self.daemons = self.enter_context(closing(BoardDaemons(self, self.radio)))

    def set_up(self):
        options, source = self.options, Path(__file__).with_name("shim.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", source, "-o", self._shim, "-ldl"], check=True)
        motes = range(options.motes + SPARES)
        if options.coprocessor:
            self.lines = self.enter_context(closing(Lines(motes, self.root)))
        else:
            self.air = self.enter_context(closing(Air(motes, self.root / FRAMES_FILE, options.seed)))
        settings = {
            "motes": options.motes,
            "readings-per-hour": options.k,
            "quorum": options.quorum,
            "holders": options.holders,
            "window-hours": options.window,
            "speed": options.speed,
            "radio": "coprocessor" if options.coprocessor else "always-on",
        }
        settings |= {"protocol": options.protocol} if options.protocol else {}
        settings |= {"record-bytes": options.record_bytes} if options.record_bytes else {}
        settings |= {"flash-bytes": options.flash_bytes} if options.flash_bytes != FLASH_BYTES else {}
        settings |= {"depths": ",".join(map(str, DEPTHS_M))} if options.gateways else {}
        words = (f"--{name}={value}" for name, value in settings.items())
        call("survey", "new", self.survey.parent, *words, program=self.program)
        self.start_s = tomllib.loads(self.survey.read_text())["start_unix_s"]
        self.provision()
        facts = {name: value for name, value in vars(options).items() if name != "out"}
        self.note("survey", start_s=self.start_s, **facts)
        if options.coprocessor:
            self.start_emulator()
        for _ in range(options.motes):
            self.add_board()

    # Time and the record

    def real_s(self, hours):
        return hours * 3600 / self.options.speed

    def hour(self):
        """True survey time. The emulator owns it, if there is one."""
        if not self.lines:
            return (time.time() - self.start_s) / self.real_s(1)
        with self._lock:
            with suppress(OSError):
                spare = self.options.motes + SPARES
                self._hour = max(self._hour, emulator_hour(self.root / "radios.sock", spare))
            return self._hour

    def sleep(self, hours):
        self.sleep_until(self.hour() + hours)

    def sleep_until(self, hour):
        limit = time.time() + 60 + 20 * self.real_s(hour - self.hour())
        while (left := hour - self.hour()) > 0 and time.time() < limit:
            time.sleep(min(self.real_s(left) + 0.001, 1))

    def await_round(self, rng, role="owner"):
        """Returns the board that has this role in the next round, at some instant of that round.

        Rounds take a few minutes of each hour, so a fault at a random time seldom meets one.
        """
        sizes = {board: board.log.stat().st_size for board in self.boards if board.log.exists()}
        limit = time.time() + self.real_s(1.2) * (_EMULATOR_SLOWER if self.lines else 1)
        while time.time() < limit:
            news = {
                one: one.log.read_bytes()[at:] for one, at in sizes.items() if one.log.stat().st_size > at
            }
            owners = {board.mote for board, lines in news.items() if b"RoundStarted" in lines}
            relays = set(map(int, re.findall(_PARENT, b"".join(news.values())))) - owners
            if found := owners and (relays if role == "relay" else owners):
                time.sleep(rng.uniform(0, self.options.aim_within) / self.options.speed)
                return self.boards[min(found)]
            time.sleep(0.005)
        return None

    def watch_for_stalls(self, is_over):
        """Note each long time in which a daemon was never seen asleep, as on a busy machine."""
        seen, least_s = {}, _STALL_S / self.options.speed
        while not is_over.wait(least_s / 8):
            for board in self.boards:
                before = time.time()
                if (process := board.process) and _is_asleep(process):
                    if time.time() - (since := seen.get(process, before)) > least_s:
                        self.note("stall", (since, self.hour()), mote=board.mote)
                    seen[process] = before

    def draw(self, kinds, rng):
        """An endless series of them."""
        return itertools.cycle(kinds) if self.options.in_order else iter(lambda: rng.choice(kinds), None)

    def now(self):
        return time.time(), self.hour()

    def note(self, kind, began=None, **fields):
        t1, h1 = self.now()
        t0, h0 = began or (t1, h1)
        event = {"kind": kind, "t0": t0, "t1": t1, "h0": round(h0, 5), "h1": round(h1, 5), **fields}
        with self._lock:
            self._record.write(json.dumps(event) + "\n")

    # Threads, programs and folders

    def go(self, work, *arguments, is_awaited=True):
        """In a thread. If it fails, that goes on record, and the check fails."""

        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.note("harness", error=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        with self._lock:
            self.threads = [other for other in self.threads if other.is_alive()] + [thread] * is_awaited
        return thread

    def spawn(self, *words, program=None, **options):
        process = subprocess.Popen(
            [program or self.program, *map(str, words)], **{"cwd": self.root} | options
        )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def new_path(self, stem):
        return self.root / f"{stem}{next(self._serials)}"

    # Boards

    def provision(self, *options):
        if self.options.eui64s:
            motes = [len(self.boards)] if self.boards else range(self.options.motes)
            rows = [(mote, eui64_of(mote)) for mote in motes]
            write_table(table := self.new_path("radios"), "mote,eui64", rows)
            options = *options, "--eui64s", table
        call("provision", self.survey, *options, "--out", self.root / "motes", program=self.program)

    def add_board(self):
        mote = len(self.boards)
        self.boards.append(board := Board(mote, self.root / "motes" / str(mote)))
        self.note("board", mote=mote)
        return board

    def radio(self, address):
        return (self.air or self.lines).radio(address)

    def with_eui64(self, radio, board):
        """A co-processor tells its own, and an earlier release takes none."""
        return f"{radio}@{board.eui64()}" if self.air and self.program == PROGRAM else radio

    def start_emulator(self):
        words = "radios", self.survey, "--socket", self.root / "radios.sock", "--loss", self.options.loss
        before = self._hour
        with (self.root / "radios.log").open("a") as log:
            self.emulator = self.spawn(*words, stdout=log, stderr=log)
        wait_until(lambda: self.hour() > before, "the emulator runs", 30)

    def shimmed(self, board, is_twin=False):
        shim = {"LD_PRELOAD": str(self._shim), "KNOBS": str(board.knobs), "TOS": str(TWIN_TOS * is_twin)}
        return os.environ | shim

    @contextmanager
    def beside(self, copy):
        """Runs the daemon of a copy of a board on that board's radio, until the block ends."""
        with closing(BoardDaemons(self, self.radio, is_twin=True)) as daemons:
            daemons.boot(copy)
            yield

    def start(self, *boards):
        began = self.now()
        self.daemons.boot(*boards)
        for board in boards:
            self.daemons.await_boot(board)
            self.note("start", began, mote=board.mote, status=board.process.poll())

    def kill(self, *boards, how=signal.SIGKILL):
        began = self.now()
        waits = {board: _waits_of(board.process) for board in boards if board.process}
        for board in waits:
            if (status := board.process.poll()) is not None:
                self.note("died", mote=board.mote, status=status)
            board.process = None
        self.daemons.end([board.mote for board in waits], how)
        for board in waits:
            self.note("kill", began, mote=board.mote, how=int(how), **waits[board])
