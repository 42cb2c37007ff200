"""The office, with a broker, a subscriber and a database behind it, and an uplink from each gateway.

Each is a real program on a free port of loopback, and each fails now and then.
"""

import getpass
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import urllib.parse
import urllib.request
from contextlib import suppress

from checks.history.board import FULL, Board
from checks.program import attempt, call, wait_until

OUTAGES = "uplink,office,gateway,uplinks,office_full,broker,gateway_full,office_paused,gateway_cut,influx"
FIRST_GATEWAY = 2
_LOOK_EVERY_HOURS = 0.7
_EXPORT_EVERY_LOOKS = 5
_HOST = "127.0.0.1"


def _free_port():
    with socket.create_server((_HOST, 0)) as server:
        return server.getsockname()[1]


def _is_listening(port):
    with socket.socket() as link:
        return not link.connect_ex((_HOST, port))


class Uplink:
    """It carries one gateway's TCP to the office, and notes the bytes. While it is cut, it drops them."""

    def __init__(self, bench, mote, office_port):
        self._bench, self._mote, self._office = bench, mote, (_HOST, office_port)
        self._server = bench.enter_context(socket.create_server((_HOST, 0)))
        self.url, self.is_cut = f"https://{_HOST}:{self._server.getsockname()[1]}", False

    def serve(self):
        with suppress(OSError):  # the run is over
            while True:
                self._bench.go(self._carry, self._server.accept()[0], is_awaited=False)

    def _carry(self, near):
        with near, suppress(OSError), socket.create_connection(self._office) as far:
            while (link := select.select([near, far], [], [])[0][0]) and (data := link.recv(65_536)):
                self._bench.note("uplink", mote=self._mote, bytes=len(data))
                if self.is_cut:
                    return
                (far if link is near else near).sendall(data)


class Office:
    def __init__(self, bench, drone, faults):
        self._bench, self._drone, self._faults = bench, drone, faults
        self._home = bench.survey.parent
        self._ports = {name: _free_port() for name in ("office", "broker", "influx")}
        self._running, self._uplinks = {}, {}
        self._disk = Board(None, bench.root / "office")  # for its knobs
        self._gateways = bench.boards[FIRST_GATEWAY : FIRST_GATEWAY + bench.options.gateways]

    def open(self):
        """Before the gateways start."""
        bench, limit = self._bench, self._bench.options.uplink_bytes
        for board in self._gateways:
            self._uplinks[board] = uplink = Uplink(bench, board.mote, self._ports["office"])
            bench.go(uplink.serve, is_awaited=False)
            call("office", "admit", self._home, board.mote, "--url", uplink.url)
            board.options = ["--gateway", self._home / "gateways" / f"{board.mote}.credential"]
            board.options += ["--uplink-bytes-per-hour", limit] if limit else []
            bench.note("gateway", mote=board.mote)
        self._configure()
        self._start("broker")
        bench.go(self._listen, is_awaited=False)
        self._start("influx")
        self._ask_influx("CREATE DATABASE survey")
        self._start("office")

    def _configure(self):
        root, ports = self._bench.root, self._ports
        (root / "broker.conf").write_text(
            f"listener {ports['broker']} {_HOST}\nallow_anonymous true\nuser {getpass.getuser()}\n"
            f"persistence true\npersistence_location {root}/\nmax_queued_messages 0\n"
        )
        (root / "influx.conf").write_text(
            f'reporting-disabled = true\nreporting-enabled = false\nbind-address = "{_HOST}:{_free_port()}"\n'
            f'[meta]\ndir = "{root}/influx/meta"\n[monitor]\nstore-enabled = false\n'
            f'[data]\ndir = "{root}/influx/data"\nwal-dir = "{root}/influx/wal"\n'
            f'[http]\nbind-address = "{_HOST}:{ports["influx"]}"\nlog-enabled = false\n'
        )

    def _start(self, name):
        bench, at = self._bench, {name: f"{_HOST}:{port}" for name, port in self._ports.items()}
        destinations = (
            "--mqtt",
            f"mqtt://{at['broker']}",
            "--influx",
            f"http://{at['influx']}/write?db=survey",
        )
        program, *words = {
            "office": (bench.program, "office", "run", self._home, "--listen", at["office"], *destinations),
            "broker": (shutil.which("mosquitto", path=f"{os.defpath}:/usr/sbin"), "-c", "broker.conf"),
            "influx": ("influxd", "-config", "influx.conf"),
        }[name]
        with (bench.root / f"{name}.log").open("a") as log:
            environment = bench.shimmed(self._disk) if name == "office" else None
            self._running[name] = bench.spawn(
                *words, program=program, stdout=log, stderr=log, env=environment
            )
        wait_until(lambda: _is_listening(self._ports[name]), f"the {name} listens", 90)

    # What its clients see

    def _listen(self):
        """The session outlasts the broker's restarts."""
        words = "-h", _HOST, "-p", self._ports["broker"], "-c", "-i", "record", "-q", 1, "-t", "#", "-v"
        for line in self._bench.spawn(*words, program="mosquitto_sub", stdout=subprocess.PIPE).stdout:
            topic, message = line.decode().split(" ", 1)
            self._bench.note("published", topic=topic, message=json.loads(message))

    def _ask_influx(self, query):
        form = urllib.parse.urlencode({"db": "survey", "q": query, "epoch": "s"}).encode()
        with urllib.request.urlopen(f"http://{_HOST}:{self._ports['influx']}/query", form, 60) as reply:
            series = json.load(reply)["results"][0].get("series", [])
        return [dict(zip(one["columns"], row, strict=True)) for one in series for row in one["values"]]

    def watch_until(self, is_over):
        bench, looks = self._bench, 0
        while not is_over.wait(bench.real_s(_LOOK_EVERY_HOURS)):
            began, done = bench.now(), attempt("status", self._home, "--json")
            said = json.loads(done.stdout) if done.stdout.startswith("{") else {}
            bench.note("office status", began, office=said.get("office"), errors=done.stderr[-900:])
            if (looks := looks + 1) % _EXPORT_EVERY_LOOKS == 0:
                with self._drone.lock:
                    self._drone.view("office", self._drone.folder)

    def close(self):
        self._bench.note("influx", points=self._ask_influx("SELECT * FROM borehole"))

    # What befalls it

    def fail_until(self, end):
        """The outages come in turn, from one that the seed chooses. They may overlap."""
        bench, every = self._bench, self._bench.options.outage_every
        rng, kinds, threads = random.Random(f"{bench.options.seed} outages"), OUTAGES.split(","), {}
        place = rng.randrange(len(kinds))
        while every and (due := bench.hour() + every * rng.uniform(0.3, 1.7)) < end:
            bench.sleep_until(due)
            kind, hours = kinds[(place := place + 1) % len(kinds)], rng.choice([0, 0.5, 1.6, 1.6, 3])
            if before := threads.get(part := kind.partition("_")[0].removesuffix("s")):
                before.join()
            threads[part] = bench.go(self._fail, kind, hours, rng.choice(self._gateways), rng.random())
        for thread in threads.values():
            thread.join()

    def _fail(self, kind, hours, board, seed):
        """It begins as a round ends, when uploads are in flight."""
        bench, rng = self._bench, random.Random(seed)
        bench.await_round(rng)
        if kind in ("gateway", "gateway_cut"):
            with self._faults.holding(how := "kill" if kind == "gateway" else "cut", [board], hours=hours):
                getattr(self._faults, how)([board], hours, rng)
            return
        boards = {"uplink": [board], "gateway_full": [board], "uplinks": self._gateways}.get(kind, [])
        began = bench.now()
        self._switch(kind, boards, True)
        bench.sleep(hours)
        ended = bench.hour()
        self._switch(kind, boards, False)
        bench.note("outage", began, of=kind, motes=[one.mote for one in boards], mended_h=ended)

    def _switch(self, kind, boards, is_failing):
        """A gateway's disk can fill only while its uplink is down."""
        if kind.endswith("_full"):
            (boards or [self._disk])[0].fail_disk(FULL * is_failing, 1)
        if boards or kind == "office_full":
            for board in boards:
                self._uplinks[board].is_cut = is_failing
        elif kind == "office_paused":
            self._running["office"].send_signal(signal.SIGSTOP if is_failing else signal.SIGCONT)
        elif is_failing:
            if (status := self._running[kind].poll()) is not None:
                self._bench.note("died", mote=kind, status=status)
            # A broker that is killed loses what it has acknowledged, through no fault of the office.
            self._running[kind].send_signal(signal.SIGTERM if kind == "broker" else signal.SIGKILL)
            self._running[kind].wait(60)
        else:
            self._start(kind)
