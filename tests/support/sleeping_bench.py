"""A bench of real daemons whose radios are the emulated co-processors of `frostline radios`."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

from tests.support.bench import SIX, Bench, wait_until
from tests.support.commands import PROGRAM, told_in_json

SPEED = 900  # at the most. The emulator's time waits for the daemons


class SleepingBench(Bench):
    """As a context, it starts the radios, and kills them at its end too."""

    def __init__(self, folder: Path, *options: object) -> None:
        self.socket = folder / "radios.sock"
        super().__init__(folder, (*SIX, *options, "--radio", "coprocessor"), f"socket:{self.socket}", SPEED)

    def __enter__(self) -> "SleepingBench":
        self.start_radios()
        return self

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        self.kill_radios()

    def start_radios(self, *options: str) -> None:
        self.socket.unlink(missing_ok=True)
        command = [PROGRAM, "radios", self.survey, "--socket", self.socket, "--json", *options]
        self.radios = subprocess.Popen(command, stdout=subprocess.PIPE)
        wait_until(self.socket.exists, "the radios listen")

    def deploy(self, *motes: int) -> None:
        """Switch them on all at once, as the guide asks, since one that misses the first round is behind.

        A second between two daemons' starts is a quarter of an hour, so the radios wait for the last.
        """
        self.radios.send_signal(signal.SIGSTOP)
        self.rig.launch(motes)
        wait_until(lambda: all(self.sensor(mote).socket.exists() for mote in motes), "the daemons listen")
        self.radios.send_signal(signal.SIGCONT)
        wait_until(lambda: all(map(self.rig.is_up, motes)), "the daemons answer")

    def kill_radios(self) -> None:
        with self.radios:
            self.radios.kill()

    def read_meter(self) -> list[dict[str, Any]]:
        """This stops the radios."""
        self.radios.terminate()
        return json.loads(self.radios.communicate()[0])["emulated"]

    def hour(self, mote: int) -> float:
        return self.sensor(mote).status()["hour"]

    def wait_hours(self, hours: float, mote: int = 0) -> None:
        until = self.hour(mote) + hours
        wait_until(lambda: self.hour(mote) >= until, f"hour {until:.1f}")

    def fly(self, out: Path, *options: object) -> dict[str, Any]:
        return told_in_json("fly", self.survey, "--radio", self.radio, "--out", out, *options)
