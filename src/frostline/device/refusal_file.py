"""A copy of the mote's count of refusals, in a file, while the flash is behind with it.

A mote spares its flash in a long burst of refusals (mote/refusals.py). The file is never synced, so it costs
no wear. It outlasts a stop or a kill of the daemon, though perhaps not a power cut.
"""

from contextlib import suppress
from itertools import chain
from pathlib import Path

from frostline.device.files import jot, jotted
from frostline.formats.frames import in_groups
from frostline.mote.refusals import Refusals
from frostline.mote.state import State


class RefusalFile:
    """Make it as the mote boots, which gives the mote back the refusals that its flash lacks."""

    def __init__(self, path: Path, state: State, refusals: Refusals) -> None:
        self._path = path
        self._state = state
        self._refusals = refusals
        life, *figures = jotted(path) or [0]
        self._exists = path.exists()
        if life and life == self._life():  # or else they were another flash's
            spells = in_groups(tuple(figures), 3)
            refusals.restore([(first_s, last_s, count) for first_s, last_s, count in spells])

    def note(self) -> None:
        """Call it before a refusal is told to the sensor, and now and then."""
        if spells := self._refusals.unsaved():
            jot(self._path, self._life(), *chain.from_iterable(spells))
            self._exists = True
        elif self._exists:
            with suppress(OSError):
                self._path.unlink(missing_ok=True)
                self._exists = False

    def _life(self) -> int:
        return self._state.owner.life if self._state.owner else 0
