"""Protects a mote from following leaders whose callers it can hear, but who cannot hear it.

A mote that joins a flood (a *wave*) puts off leading a round itself, and spends frames on its reports. If the
caller cannot hear those reports, that effort is wasted in round after round. So a mote that has followed
floods in vain first asks each caller a question, and joins only when the answer comes. Motes that get no
answer hold their own rounds, as they do in any partition.
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.limits import HOUR_S

if TYPE_CHECKING:
    from frostline.formats.waves import Wave

ASKED_MAX: Final = 6  # callers, whose waves are kept
_AGAIN_S: Final = 10 * 60  # before a caller is asked again. Many questions would get through any link
_WARY_S: Final = 3 * HOUR_S  # after a question about a wave that came to nothing


class Callers:
    def __init__(self) -> None:
        self._asked: list[tuple[int, int, Wave]] = []  # whom and when, the latest last

    def note_terms(self, name: bytes) -> None:
        self._asked = [one for one in self._asked if one[2].name != name]

    def is_wary(self, now_s: int) -> bool:
        """Whether this mote has lately asked about a wave that came to nothing."""
        self._asked = [one for one in self._asked if now_s < one[1] + _WARY_S]
        return bool(self._asked)

    def hold(self, caller: int, wave: "Wave", now_s: int) -> bool:
        """Keep the caller's `wave` until the caller answers. Return whether to send it the question now."""
        for one, asked_s, held in self._asked:
            if one == caller and held.rank() == wave.rank() and now_s < asked_s + _AGAIN_S:
                return False
        self._asked = [one for one in self._asked if one[0] != caller][1 - ASKED_MAX :]
        self._asked.append((caller, now_s, wave))
        return True

    def release(self, caller: int, now_s: int) -> "Wave | None":
        """Return the wave that was kept for `caller`, now that it has answered, or None if there is none."""
        for one, asked_s, wave in self._asked:
            if one == caller and now_s < asked_s + _AGAIN_S:
                return wave
        return None
