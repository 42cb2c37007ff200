"""The rig for real daemons, with which the tests and the checks start, watch and kill them.

It knows nothing of radios or surveys, and imports nothing of the vault. Its user says which command starts
each mote. Most take it with the vault's own client for sensors, as `Daemons` (daemons.py).
"""

import subprocess
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from signal import SIGCONT, SIGKILL
from typing import IO, Any

from checks.program import PATIENCE_S, wait_until


def _copy(pipe: IO[bytes], log: IO[bytes]) -> None:
    with pipe, log:
        for line in pipe:
            log.write(line)


class DaemonRig(ABC):
    """The daemons of the motes in `folders`. Mote n has the folder `n` there, and `n.log` in `logs`."""

    def __init__(
        self,
        folders: Path,
        logs: Path,
        command_of: Callable[[int], Iterable[object]],
        patience_s: float = PATIENCE_S,
    ) -> None:
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.folders = folders
        self._logs = logs
        self._copiers: dict[int, threading.Thread] = {}
        self._command_of = command_of
        self._patience_s = patience_s

    @abstractmethod
    def answers(self, mote: int) -> bool:
        """Whether its daemon replies to a sensor."""

    def log_path(self, mote: int) -> Path:
        return self._logs / f"{mote}.log"

    def log(self, mote: int) -> str:
        """Of all its starts."""
        return self.log_path(mote).read_text()

    def process_options(self, mote: int) -> dict[str, Any]:
        """What else `subprocess.Popen` is to be given, such as an environment."""
        return {}

    def launch(self, motes: Iterable[int]) -> None:
        """Each logs through a pipe, so that a daemon whose writes to files are made to fail still logs."""
        for mote in motes:
            words = list(map(str, self._command_of(mote)))
            options = self.process_options(mote)
            daemon = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options)
            log = self.log_path(mote).open("ab", buffering=0)
            self.running[mote] = daemon
            self._copiers[mote] = threading.Thread(target=_copy, args=(daemon.stdout, log), daemon=True)
            self._copiers[mote].start()

    def start(self, motes: Iterable[int], at_once: int | None = None) -> None:
        """Launch them, no more than `at_once` booting together, and return when each answers its sensor."""
        waiting, booting = list(motes), []

        def are_all_up() -> bool:
            booting[:] = [mote for mote in booting if not self.is_up(mote)]
            while waiting and (at_once is None or len(booting) < at_once):
                booting.append(waiting.pop(0))
                self.launch(booting[-1:])
            return not booting

        wait_until(are_all_up, "the daemons answer", self._patience_s)

    def is_up(self, mote: int) -> bool:
        """Whether its daemon answers the sensor yet. One that has exited is an error."""
        if self.running[mote].poll() is not None:
            self._finish_log(mote)
            raise RuntimeError(f"mote {mote} has exited: {self.log(mote)[-600:]}")
        return self.answers(mote)

    def signal(self, motes: Iterable[int], number: int) -> None:
        for mote in motes:
            self.running[mote].send_signal(number)

    def kill(self, motes: Sequence[int]) -> None:
        self.end(motes, SIGKILL)

    def end(self, motes: Sequence[int], number: int) -> None:
        """All are sent that signal before any is waited for, so that they die together, paused or not."""
        self.signal(motes, number)
        self.signal(motes, SIGCONT)
        for mote in motes:
            self.running.pop(mote).wait(self._patience_s)
            self._finish_log(mote)

    def _finish_log(self, mote: int) -> None:
        if copier := self._copiers.pop(mote, None):
            copier.join(self._patience_s)

    def close(self) -> None:
        self.kill(list(self.running))
