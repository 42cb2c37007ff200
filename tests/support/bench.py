"""A bench of real daemons on UDP, made and started by the commands that a person would use."""

import socket
from collections.abc import Callable, Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

from checks import daemons, program
from frostline.device.image_flash import ImageFlash
from frostline.device.sensor import Sensor
from frostline.mote.store.chip import Chip
from frostline.mote.store.store import streams_on
from tests.support.commands import PROGRAM, frostline

SIX = "--motes", 6, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3
SPEED = 120  # an hour takes 30 s
PATIENCE_S = 300  # only a test that fails waits so long


def wait_until(holds: Callable[[], object], what: str) -> None:
    program.wait_until(holds, what, PATIENCE_S)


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
        self._logs = TemporaryDirectory()  # apart, since tests compare what is in the folder
        self.rig = daemons.Daemons(self.motes, Path(self._logs.name), self._command, PATIENCE_S)
        self.daemons = self.rig.running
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
        self.rig.start(motes)

    def _command(self, mote: int) -> list[object]:
        return [*self.launcher, PROGRAM, "mote", self.folder(mote), "--radio", self.radio]

    def kill(self, *motes: int) -> None:
        self.rig.kill(motes)

    def log(self, mote: int) -> str:
        return self.rig.log(mote)

    def wait_for_log(self, mote: int, words: str) -> None:
        wait_until(lambda: words in self.log(mote), f"mote {mote} logs {words!r}")


class GatewayBench(Bench):
    """Mote 0 is a gateway."""

    def _command(self, mote):
        credential = self.survey.parent / "gateways" / "0.credential"
        options = ["--gateway", credential, "--uplink-bytes-per-hour", 50_000]
        return super()._command(mote) + options * (mote == 0)


def blocks_of_stream(image: bytes, stream: str) -> list[int]:
    """Oldest first, on the usual flash."""
    streams = streams_on(Chip(ImageFlash(image), len(image), print))
    return [one.place for one in streams[("registers", "pages", "readings").index(stream)].segments]
