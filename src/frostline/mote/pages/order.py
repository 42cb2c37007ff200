"""Which of a mote's votes are *prompt*. Those come in the order in which their waves were called.

A verdict rests on that order, though pages overlap and no clock is trusted. A wave is *called* when its owner
makes its first offer. model/order.pml checks these rules.
"""


class VoteOrder:
    """One for each boot. Waves go by their names."""

    def __init__(self) -> None:
        self._last = b""  # the wave of the last prompt vote
        self._has_voted_since: dict[bytes, bool] = {}  # promptly, since it joined each wave that it is in

    def join(self, wave: bytes) -> None:
        """Before the mote's first report under a new nonce."""
        self._has_voted_since[wave] = False

    def leave(self, wave: bytes) -> None:
        self._has_voted_since.pop(wave, None)

    def take_turn(self, wave: bytes, is_early: bool, called_before: list[bytes]) -> bool:
        """Whether the vote that is about to be written is prompt.

        The wave's offer says whether this mote's report `is_early`, and names waves `called_before` it.
        """
        if not is_early or wave not in self._has_voted_since:
            return False
        if self._has_voted_since[wave] and self._last not in called_before:
            return False
        self._last = wave
        self._has_voted_since = {other: True for other in self._has_voted_since if other != wave}
        return True
