"""The meter of the radios that sleep, on which a mote pays for all the time that its radio is on."""

import math
from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Final

from frostline.formats.board import Board
from frostline.formats.cc2420 import LISTEN_MW, SAMPLE_S, SEND_MW, WAKE_MJ, air_s
from frostline.formats.survey import HOUR_S
from frostline.mote.link.timed_orders import WAKE_UP_BYTES
from frostline.record.events import KindRow, OnTimeRow, RadioRow
from frostline.sim.board_meter import BoardMeter, SavedBoard
from frostline.sim.meter import Meter

_MINUTES: Final = 60
_ROUNDING_S: Final = 1e-6

SavedOnTimes = tuple[  # as `SavedMeter` is
    list[list[float]],
    list[list[int]],
    list[list[list[float]]],
    dict[str, tuple[int, float, float, list[float]]],
    list[SavedBoard],
]


class Purpose:
    """What the orders of one purpose have cost: in the open hour, and each mote since the start."""

    def __init__(self, motes: int) -> None:
        self.tx_frames = 0
        self.tx_mj = 0.0
        self.rx_mj = 0.0
        self.by_mote_mj = [0.0] * motes


def _spread(minutes: list[float], on_s: float, end_s: float, over_s: float) -> None:
    """Share out among the hour's minutes what was spent in the `over_s` before `end_s`."""
    minute = min(int(end_s) // 60, _MINUTES - 1)
    while minute and (part_s := end_s - 60 * minute) < over_s:
        share_s = on_s * part_s / over_s
        minutes[minute] += share_s
        on_s -= share_s
        over_s -= part_s
        end_s -= part_s
        minute -= 1
    minutes[minute] += on_s


class OnTimeMeter(Meter):
    """`Air` charges it. A battery pays for the radio alone."""

    def __init__(self, batteries_j: Sequence[float], board: Board | None = None) -> None:
        super().__init__(batteries_j)
        self.boards = [BoardMeter(board) for _ in batteries_j] if board else []
        self.purposes: dict[str, Purpose] = {}
        self._motes = len(batteries_j)
        self._listening_from_s = [0.0] * self._motes  # the last unbroken stretch that was paid for
        self._listening_to_s = [0.0] * self._motes
        self._open_counts()
        self._on_before_s = [[0.0] * _MINUTES for _ in range(self._motes)]

    def saved_on_times(self) -> SavedOnTimes:
        """All that `saved` leaves out."""
        return (
            [self._listening_from_s, self._listening_to_s, self._tx_s, self._rx_s],
            [self._wakes, self._unpaid_frames],
            [self._on_before_s, self._on_s],
            {
                name: (one.tx_frames, one.tx_mj, one.rx_mj, one.by_mote_mj)
                for name, one in self.purposes.items()
            },
            [board.saved() for board in self.boards],
        )

    def restore_on_times(self, saved: SavedOnTimes) -> None:
        times_s, counts, minutes_s, purposes, boards = saved
        self._listening_from_s, self._listening_to_s, self._tx_s, self._rx_s = times_s
        self._wakes, self._unpaid_frames = counts
        self._on_before_s, self._on_s = minutes_s
        for name, figures in purposes.items():
            spent = self._purpose(name)
            spent.tx_frames, spent.tx_mj, spent.rx_mj, spent.by_mote_mj = figures
        for board, its in zip(self.boards, boards, strict=True):
            board.restore(its)

    def _open_counts(self) -> None:
        self._tx_s = [0.0] * self._motes
        self._rx_s = [0.0] * self._motes
        self._wakes = [0] * self._motes
        self._unpaid_frames = [0] * self._motes
        self._on_s = [[0.0] * _MINUTES for _ in range(self._motes)]

    def _purpose(self, name: str) -> Purpose:
        return self.purposes.get(name) or self.purposes.setdefault(name, Purpose(self._motes))

    def sent(self, mote: int, purpose: str, frame: bytes, now_s: float) -> None:
        self.tally.sent(mote, frame, now_s)
        self._purpose(purpose).tx_frames += 1
        if self.boards:
            self.boards[mote].sent(now_s, len(frame))

    def listened(self, mote: int, purpose: str, now_s: float, rx_s: float) -> None:
        """Without a break, until now."""
        if now_s - rx_s > self._listening_to_s[mote] + _ROUNDING_S:
            self._listening_from_s[mote] = now_s - rx_s
        self._listening_to_s[mote] = now_s
        self.charge(mote, purpose, now_s, 0.0, rx_s, 0, rx_s)

    def received(self, receivers: list[int], frame: bytes, now_s: float) -> None:
        """Hold the frame against what each has paid, so that `Air` is not the only witness of who listened.

        Its first bytes may have come during the sample that sensed it.
        """
        self.tally.received(receivers, frame)
        self._hold_against_paid(receivers, len(frame), now_s)

    def received_wake_up(self, mote: int, now_s: float) -> None:
        self._hold_against_paid([mote], WAKE_UP_BYTES, now_s)

    def _hold_against_paid(self, receivers: list[int], size: int, now_s: float) -> None:
        latest_s = now_s - air_s(size) + SAMPLE_S + _ROUNDING_S
        for mote in receivers:
            if self._listening_from_s[mote] > latest_s or self._listening_to_s[mote] < now_s - _ROUNDING_S:
                self._unpaid_frames[mote] += 1

    def charge(
        self, mote: int, purpose: str, now_s: float, tx_s: float, rx_s: float, wakes: int, over_s: float = 0.0
    ) -> None:
        """The time was spent evenly over the last `over_s`."""
        self._tx_s[mote] += tx_s
        self._rx_s[mote] += rx_s
        self._wakes[mote] += wakes
        _spread(self._on_s[mote], tx_s + rx_s, now_s - self.hour * HOUR_S, over_s)
        tx_mj = tx_s * SEND_MW
        rx_mj = rx_s * LISTEN_MW + wakes * WAKE_MJ
        spent = self._purpose(purpose)
        spent.tx_mj += tx_mj
        spent.rx_mj += rx_mj
        spent.by_mote_mj[mote] += tx_mj + rx_mj

    def energy_mj(self, mote: int) -> float:
        return self._tx_s[mote] * SEND_MW + self._rx_s[mote] * LISTEN_MW + self._wakes[mote] * WAKE_MJ

    def spent_at_s(self, mote: int) -> float:
        return -math.inf if self.left_mj(mote) <= 0 else math.inf

    def low_batteries(self, now_s: float) -> set[int]:
        return {mote for mote in range(self._motes) if self.left_mj(mote) < LISTEN_MW * HOUR_S}

    def kinds(self) -> list[KindRow]:
        """The open hour so far, by purpose. Waking counts as listening."""
        return [
            KindRow(self.hour, name, spent.tx_frames, round(spent.tx_mj, 5), round(spent.rx_mj, 5))
            for name, spent in sorted(self.purposes.items())
            if spent.tx_mj or spent.rx_mj
        ]

    def close_hour(self, flash_bytes_of: Callable[[int], int]) -> list[RadioRow]:
        rows = super().close_hour(flash_bytes_of)
        self.on_times = [self._on_time_of(row.mote) for row in rows]
        if self.boards:
            self.board_rows = [self.boards[row.mote].close_hour() for row in rows]
        for spent in self.purposes.values():
            spent.tx_frames = 0
            spent.tx_mj = spent.rx_mj = 0.0
        before = self._on_s
        self._open_counts()
        self._on_before_s = before
        return rows

    def _on_time_of(self, mote: int) -> OnTimeRow:
        """Any 60 minutes lie within 61 whole ones, so the peak is never too low."""
        sums = [0.0, *accumulate(self._on_before_s[mote] + self._on_s[mote])]
        peak_s = max(sums[first + _MINUTES + 1] - sums[first] for first in range(_MINUTES))
        tx_s, rx_s = round(self._tx_s[mote], 7), round(self._rx_s[mote], 7)
        return OnTimeRow(tx_s, rx_s, self._wakes[mote], round(peak_s, 3), self._unpaid_frames[mote])
