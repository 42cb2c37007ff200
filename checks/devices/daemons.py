"""Inside the emulated machine: the motes' daemons, as their operator and their sensors see them."""

import re

from checks.daemons import Daemons
from checks.program import PROGRAM

_BOOTING_AT_ONCE = 4  # more would only keep those that are up from their processor
_EVENT = re.compile(rb"Round(Joined|Started|Decided): round (\d+),| is up, ")  # a boot is in no round


class KernelDaemons(Daemons):
    """Mote n has the interface wpan<n>, and the nth of the `flashes`."""

    def __init__(self, folders, flashes, logs):
        super().__init__(folders, logs, lambda mote: (PROGRAM, *self.command(mote)))
        self._flashes = flashes
        self._followed = {}  # open logs, since a round is over before they could all be read again
        self._joined = {}  # by mote, the last round of this boot
        self._decided = set()

    def command(self, mote, flash_of=None):
        flash = self._flashes[mote if flash_of is None else flash_of]
        return "mote", self.folders / str(mote), "--radio", f"wpan:wpan{mote}", "--flash", flash

    def start(self, motes, at_once=_BOOTING_AT_ONCE):
        super().start(motes, at_once)
        for mote in self.running.keys() - self._followed.keys():
            self._followed[mote] = self.log_path(mote).open("rb", buffering=0)

    def kill(self, motes):
        """Returns those that died in a round."""
        super().kill(motes)
        return self.in_round(motes)

    def in_round(self, motes):
        """Those of them that are. Only a round's owner is sure to log its end at once."""
        for mote, log in self._followed.items():
            for event, number in _EVENT.findall(log.read()):
                if event == b"Decided":
                    self._decided.add(number)
                else:
                    self._joined[mote] = number
        return [mote for mote in motes if (last := self._joined.get(mote)) and last not in self._decided]
