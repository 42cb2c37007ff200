"""Keeps sources from leading round after round, when that does the mesh no good.

A round is *asked* if a source starts it before it is due (alarm.py). The source leads it from wherever it
stands and with whatever pages it has, and its flood puts the scheduled round off. That is harmless while such
rounds do all that a scheduled one would. Once one has not, all sources *rest*: they leave the rounds to the
scheduled leaders, who are well placed. Each mote judges the rounds that it joins, so no message is needed.

If extra rounds have left a relay short of frames, the mesh is *wary* for some hours. A stream of urgent
readings then gets no extra rounds, since it would drain the same relay again. A lone alarm still gets one.
"""

from typing import Final

from frostline.formats.waves import Terms, Wave

_REST_S: Final = 50 * 60  # under the hour after which the next urgent reading is promised its deadline
_WARY_S: Final = 6 * 60 * 60  # a drained relay stops pages for up to an hour, so that must be rare


def is_extra(wave: Wave) -> bool:
    """Whether the round was asked, or has come after a short period (pace.py)."""
    return bool(wave.forecast.is_asked or (wave.forecast.period_s and not wave.forecast.is_draining))


class AskedRounds:
    """What one mote has seen of the rounds that sources have started."""

    def __init__(self) -> None:
        self._asked_s = -_REST_S  # when the mote joined the last of them
        self._doubted_turn = 0  # that round, unless it is known to have gone well
        self._may_retry_s = 0  # from when a failed round may be tried again during a rest
        self._strained_s = -_WARY_S  # when an extra round last left a relay short of frames

    def note_turn(self, wave: Wave, now_s: int) -> None:
        if wave.forecast.is_asked:
            if self.rest_s(now_s, False):
                self._may_retry_s = now_s + _REST_S
            self._asked_s, self._doubted_turn = now_s, wave.turn

    def note_terms(self, wave: Wave, terms: Terms, now_s: int) -> None:
        """Judge a round by its `terms`.

        An asked round has gone well if it found the motes and left the relays their frames. It must also have
        no list of held pages, since a leader can list only those that it has itself.
        """
        if terms.forecast.is_strained and is_extra(wave):
            self._strained_s = now_s
        if wave.turn == self._doubted_turn:
            if terms.forecast.is_strained:
                self._may_retry_s = self._asked_s + _REST_S
            elif terms.forecast.can_seal >= wave.forecast.can_seal and not terms.has_list:
                self._doubted_turn = 0

    def note_failure(self, turn: int) -> None:
        """Record that the page of round `turn`, which had this mote's urgent readings, has not sealed."""
        self._doubted_turn = turn

    def is_wary(self, now_s: int) -> bool:
        return now_s < self._strained_s + _WARY_S

    def is_first(self, now_s: int) -> bool:
        """Whether no source has started a round lately."""
        return now_s >= self._asked_s + _REST_S

    def rest_s(self, now_s: int, is_retry: bool) -> int:
        """The seconds until a source may start a round.

        One retry need not wait, since the failed round's leader may simply have died.
        """
        if not self._doubted_turn or (is_retry and now_s >= self._may_retry_s):
            return 0
        return max(self._asked_s + _REST_S - now_s, 0)
