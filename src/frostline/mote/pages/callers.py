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
_VAIN_TURNS: Final = 2  # with no terms, since one is lost whenever an owner dies,
_VAIN_S: Final = 30 * 60  # and for so long, since short turns overlap
_AGAIN_S: Final = 10 * 60  # before a caller is asked again. Many questions would get through any link
_WARY_S: Final = 3 * HOUR_S  # after a question about a wave that came to nothing


class Callers:
    def __init__(self) -> None:
        self._asked: list[tuple[int, int, Wave]] = []  # whom and when, the latest last
        self._vain_turns = 0  # since the last terms
        self._vain_s = 0  # when the first of those began

    def note_turn(self, now_s: int) -> None:
        if not self._vain_turns:
            self._vain_s = now_s
        self._vain_turns += 1

    def note_terms(self, name: bytes) -> None:
        self._vain_turns = 0
        self._asked = [one for one in self._asked if one[2].name != name]

    def is_doubted(self, caller: int, was_deaf: bool, now_s: int) -> bool:
        """Whether `caller` must answer a question before this mote joins its flood.

        `was_deaf` is true if the caller was this mote's parent in the last round, and never acknowledged its
        messages.
        """
        self._asked = [one for one in self._asked if now_s < one[1] + _WARY_S]
        is_in_vain = self._vain_turns >= _VAIN_TURNS and now_s >= self._vain_s + _VAIN_S
        return was_deaf or is_in_vain or bool(self._asked)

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
