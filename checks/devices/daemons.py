"""Inside the emulated machine: the motes' daemons, as their operator and their sensors see them."""

import re
import subprocess
import time
from contextlib import suppress

from checks.program import PATIENCE_S, start
from frostline.device.sensor import NoDaemon, NoReply, Sensor

_BOOTING_AT_ONCE = 4  # more would only keep those that are up from their processor
_EVENT = re.compile(rb"Round(Joined|Started|Decided): round (\d+),| is up, ")  # a boot is in no round


def wait_until(holds, what):
    deadline_s = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.2)


def answers(daemons, mote):
    """Whether its daemon answers the sensor yet."""
    if daemons.running[mote].poll() is not None:
        raise RuntimeError(f"mote {mote} has exited: {daemons.log(mote)[-600:]}")
    with suppress(NoDaemon, NoReply):
        return bool(daemons.sensor(mote).status())
    return False


class Daemons:
    """Mote n has the interface wpan<n>, the folder n in `folders` and the log n.log in `logs`."""

    def __init__(self, folders, flashes, logs):
        self.running: dict[int, subprocess.Popen] = {}
        self._folders = folders
        self._flashes = flashes
        self._logs = logs
        self._followed = {}  # open logs, since a round is over before they could all be read again
        self._joined = {}  # by mote, the last round of this boot
        self._decided = set()

    def command(self, mote, flash_of=None):
        flash = self._flashes[mote if flash_of is None else flash_of]
        return "mote", self._folders / str(mote), "--radio", f"wpan:wpan{mote}", "--flash", flash

    def sensor(self, mote):
        return Sensor(self._folders / str(mote))

    def start(self, motes):
        """Returns once each of them answers its sensor."""
        waiting = list(motes)
        booting = []

        def are_all_up():
            booting[:] = [mote for mote in booting if not answers(self, mote)]
            while waiting and len(booting) < _BOOTING_AT_ONCE:
                booting.append(mote := waiting.pop(0))
                self.running[mote] = start(log := self._logs / f"{mote}.log", *self.command(mote))
                if mote not in self._followed:
                    self._followed[mote] = log.open("rb", buffering=0)
            return not booting

        wait_until(are_all_up, "the daemons answer")

    def kill(self, motes):
        """Returns those that died in a round."""
        killed = [self.running.pop(mote) for mote in motes]
        for daemon in killed:
            daemon.kill()
        for daemon in killed:
            daemon.wait()
        return self.in_round(motes)

    def log(self, mote):
        return (self._logs / f"{mote}.log").read_text()

    def in_round(self, motes):
        """Those of them that are. Only a round's owner is sure to log its end at once."""
        for mote, log in self._followed.items():
            for event, number in _EVENT.findall(log.read()):
                if event == b"Decided":
                    self._decided.add(number)
                else:
                    self._joined[mote] = number
        return [mote for mote in motes if (last := self._joined.get(mote)) and last not in self._decided]
