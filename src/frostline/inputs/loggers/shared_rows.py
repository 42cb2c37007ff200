"""The list of the rows that all users have given one mote. Its daemon keeps it (device/row_list.py).

Each user's own record (taken.py) learns from it which rows another has submitted or replaced. It has no
fates, since the mote can be asked for those.
"""

from collections import deque
from contextlib import suppress
from typing import NamedTuple

from frostline.device.sensor import NoReply, NotAccepted, Sensor, Untold

TURN_DIGITS = 16  # hexadecimal


class Added(NamedTuple):
    """A payload that the mote took. `slot` stands for its logger and time, and `turn` orders it among all."""

    digest: str
    reading: str
    slot: str
    values: str
    turn: int


class SharedRows:
    """The list of the daemon that `client` speaks to. Each request may take `timeout_s`."""

    def __init__(self, client: Sensor, timeout_s: float) -> None:
        self.trouble = ""  # why the list, or what was read of it, may lack some rows
        self._client, self._timeout_s = client, timeout_s
        self._next_byte = 0
        self._unsent: deque[Added] = deque()

    def news(self) -> list[Added]:
        """The newest line of each payload, among those that were added since the last call.

        Like any question to the mote, it raises if the daemon does not answer.
        """
        found, next_byte = dict[str, Added](), self._next_byte
        self._send()
        try:
            while True:
                lines, after = self._client.listed_rows(next_byte, self._timeout_s)
                if after == next_byte:
                    break
                next_byte = after
                found.update((one.digest, one) for one in map(_added_in, lines) if one)
        except Untold as error:
            self._note_trouble(error)
        self._next_byte = next_byte
        return list(found.values())

    def add(self, one: Added) -> None:
        """If the daemon does not take it, it is sent again with the next request."""
        self._unsent.append(one)
        self._send()

    def _send(self) -> None:
        try:
            while self._unsent:
                *words, turn = self._unsent[0]
                self._client.list_row(" ".join(map(str, words)) + f" {turn:0{TURN_DIGITS}x}", self._timeout_s)
                self._unsent.popleft()
        except (NotAccepted, NoReply, Untold) as error:
            self._note_trouble(error)

    def _note_trouble(self, error: Exception) -> None:
        self.trouble = self.trouble or (
            f"the daemon's list of submitted rows failed ({error}). If other users submit files for this"
            " mote, give --again with a file that is to be the last. A daemon of 0.6.0 has no such list"
        )


def _added_in(line: str) -> Added | None:
    """None if the line is torn."""
    with suppress(ValueError):
        digest, reading, slot, values, turn = line.split()
        if len(turn) == TURN_DIGITS:
            return Added(digest, reading, slot, values, int(turn, 16))
    return None
