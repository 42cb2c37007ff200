"""Extra counters for the simulated board, by which `frostline check` verifies the board's timing rules.

The meter is told what happened and when, and checks each rule by itself. So the code that enforces a rule is
not also the only witness that it was kept.

An *order* tells the radio what to send or listen for. The board's rules say how soon it may follow the last.
"""

import math
from typing import Final

from frostline.formats.board import Board
from frostline.formats.cc2420 import TURN_S, air_s
from frostline.mote.link.timed_orders import WAKE_UP_BYTES
from frostline.record.events import BoardRow

_ROUNDING_S: Final = 1e-6

SavedBoard = tuple[list[float], bool, list[int]]  # as `SavedMeter` is


class BoardMeter:
    """One mote's counts of wake-up frames, acknowledgements and breaches of the board's rules."""

    def __init__(self, board: Board) -> None:
        self._reply_s: float = board.reply_ms / 1_000
        self._write_s: float = board.write_ms / 1_000
        self._erase_s: float = board.erase_ms / 1_000
        self._earliest_order_s = -math.inf
        self._sent_until_s = -math.inf
        self._may_ack = False
        self.processor_s = 0.0  # for which its processor has held orders back, in all
        self.flash_s = 0.0  # and its flash
        self._open_hour()

    def saved(self) -> SavedBoard:
        times_s = [self._earliest_order_s, self._sent_until_s, self.processor_s, self.flash_s]
        return times_s, self._may_ack, list(self._row())

    def restore(self, saved: SavedBoard) -> None:
        times_s, self._may_ack, counts = saved
        self._earliest_order_s, self._sent_until_s, self.processor_s, self.flash_s = times_s
        self._wake_ups, self._acks, self._longest_ack = counts[:3]
        self._unallowed_acks, self._close_frames, self._early_orders = counts[3:]

    def _open_hour(self) -> None:
        self._wake_ups = 0
        self._acks = 0
        self._longest_ack = 0
        self._unallowed_acks = 0
        self._close_frames = 0
        self._early_orders = 0

    def told_result(self, now_s: float) -> None:
        self._earliest_order_s = now_s + self._reply_s
        self.processor_s += self._reply_s

    def used_flash(self, writes: int, erases: int) -> None:
        seconds = writes * self._write_s + erases * self._erase_s
        self._earliest_order_s += seconds
        self.flash_s += seconds

    def computed(self, seconds: float) -> None:
        self._earliest_order_s += seconds
        self.processor_s += seconds

    def took_order(self, now_s: float, allows_ack: bool) -> None:
        """Note that the radio took an order at `now_s`, and count it if it came too early.

        An order allows one acknowledgement at most. Any frame before it has ended, or was cut short.
        """
        self._early_orders += now_s < self._earliest_order_s - _ROUNDING_S
        self._may_ack = allows_ack
        self._sent_until_s = min(self._sent_until_s, now_s)

    def sent(self, start_s: float, size: int) -> None:
        self._close_frames += start_s < self._sent_until_s + TURN_S - _ROUNDING_S
        self._sent_until_s = start_s + air_s(size)

    def sent_ack(self, size: int) -> None:
        self._acks += 1
        self._longest_ack = max(self._longest_ack, size)
        self._unallowed_acks += not self._may_ack
        self._may_ack = False

    def sent_wake_ups(self, start_s: float, count: int, period_s: float) -> None:
        self._wake_ups += count
        self.sent(start_s, WAKE_UP_BYTES)
        self._sent_until_s += (count - 1) * period_s
        if period_s < air_s(WAKE_UP_BYTES) + TURN_S - _ROUNDING_S:
            self._close_frames += count - 1

    def close_hour(self) -> BoardRow:
        row = self._row()
        self._open_hour()
        return row

    def _row(self) -> BoardRow:
        acks = self._acks, self._longest_ack, self._unallowed_acks
        return BoardRow(self._wake_ups, *acks, self._close_frames, self._early_orders)
