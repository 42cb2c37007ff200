"""A drone that takes its first meeting with each mote to have been at hour 0.

No mote vouches for the time before that meeting. With this, a test need not begin with a flight and a
window's wait, and the drone has the most chances to call an hour complete.
`python -m tests.support.met_at_once` runs `frostline` so.
"""

import pytest

from frostline.cli.main import main
from frostline.drone.rosters import Rosters

_NOTE_LIFE = Rosters.note_life


def _note_life(rosters: Rosters, mote: int, life: int, now_s: float | None, is_another: bool = False) -> bool:
    return _NOTE_LIFE(rosters, mote, life, now_s if mote in rosters.lives or is_another else 0, is_another)


def meet_at_once(patch: pytest.MonkeyPatch, is_wanted: bool = True) -> None:
    patch.setattr(Rosters, "note_life", _note_life if is_wanted else _NOTE_LIFE)


if __name__ == "__main__":
    meet_at_once(pytest.MonkeyPatch())
    main()
