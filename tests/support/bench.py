"""A bench of real daemons on UDP, made and started by the commands that a person would use."""

import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from frostline.device.image_flash import ImageFlash
from frostline.device.sensor import NoDaemon, NoReply, Sensor
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import streams_on
from tests.support.commands import PROGRAM, frostline

SIX = "--motes", 6, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3
SPEED = 120  # an hour takes 30 s
PATIENCE_S = 300  # only a test that fails waits so long


def wait_until(holds: Callable[[], object], what: str) -> None:
    deadline_s = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline_s, f"gave up waiting until {what}"
        time.sleep(0.02)


def free_radio() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("", 0))
        return f"udp:{probe.getsockname()[1]}"


class Bench:
    """A provisioned survey in `folder`. As a context, it kills the daemons that are left at its end."""

    def __init__(
        self, folder: Path, options: Iterable[object] = SIX, radio: str = "", speed: int = SPEED
    ) -> None:
        self.survey = folder / "survey" / "survey.toml"
        self.motes = folder / "motes"
        self.radio = radio or free_radio()
        self.launcher: list[str] = []  # a command to put before each daemon's
        self.daemons: dict[int, subprocess.Popen[str]] = {}
        self._logs: dict[int, list[str]] = {}
        frostline("survey", "new", self.survey.parent, *options, "--speed", speed)
        frostline("provision", self.survey, "--out", self.motes)

    def __enter__(self) -> "Bench":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.daemons)

    def folder(self, mote: int) -> Path:
        return self.motes / str(mote)

    def sensor(self, mote: int) -> Sensor:
        return Sensor(self.folder(mote))

    def start(self, *motes: int) -> None:
        """Returns once each of them answers its sensor."""
        self._launch(motes)
        wait_until(lambda: all(map(self._answers, motes)), "the daemons answer")

    def _launch(self, motes: Iterable[int]) -> None:
        for mote in motes:
            command = [*self.launcher, PROGRAM, "mote", self.folder(mote), "--radio", self.radio]
            daemon = self.daemons[mote] = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            lines = self._logs.setdefault(mote, [])
            threading.Thread(target=_collect, args=(daemon, lines), daemon=True).start()

    def kill(self, *motes: int) -> None:
        for mote in motes:
            daemon = self.daemons.pop(mote)
            daemon.kill()
            daemon.wait()

    def log(self, mote: int) -> str:
        return "".join(self._logs[mote])

    def wait_for_log(self, mote: int, words: str) -> None:
        wait_until(lambda: words in self.log(mote), f"mote {mote} logs {words!r}")

    def _answers(self, mote: int) -> bool:
        assert self.daemons[mote].poll() is None, self.log(mote)
        with suppress(NoDaemon, NoReply):
            return bool(self.sensor(mote).status())
        return False


def _collect(daemon: subprocess.Popen[str], lines: list[str]) -> None:
    assert daemon.stderr
    with daemon.stderr:
        for line in daemon.stderr:
            lines.append(line)


def blocks_of_stream(image: bytes, stream: str) -> list[int]:
    """Oldest first, on the usual flash."""
    streams = streams_on(Chip(ImageFlash(image), len(image), print))
    return [one.place for one in streams[("registers", "pages", "readings").index(stream)].segments]
