"""What each mote's radio did and what it cost, counted from outside the mote.

A `Tally` only counts, and tallies add up, so each channel shard can keep its own. The one `Meter` holds the
open hour's tally, knows who is up, closes hours into rows of radio.csv, and tells how much battery is left.
It prices the ideal radio, and on_time_meter.py the cc2420.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from frostline.formats.cc2420 import OVERHEAD_BYTES
from frostline.formats.survey import HOUR_S
from frostline.record.events import BoardRow, KindRow, OnTimeRow, RadioRow
from frostline.sim.eavesdropping import kind_of

SEND_MJ_PER_BYTE = 1.67e-3
RECEIVE_MJ_PER_BYTE = 1.80e-3
IDLE_MJ_PER_S = 400 / HOUR_S
LOW_BATTERY_MJ = 100_000  # over twenty times what an hour within the frame budget costs at ten neighbours

_FramesByKind = Iterable[tuple[tuple[bytes, int], int]]
# As plain data, for another process or a live mesh's checkpoint, whose format these are.
_KindCounts = list[tuple[bytes, int, int]]
SavedTally = tuple[list[list[float]], list[int], list[int], list[int], _KindCounts, _KindCounts]
SavedMeter = tuple[int, SavedTally, list[float], list[list[float]], list[float], set[int]]


class Traffic:
    """So many frames, with so many bytes in all."""

    def __init__(self, frames: int = 0, size: int = 0) -> None:
        self.frames = frames
        self.size = size


class _Kind:
    """The frames with one first byte and one size."""

    def __init__(self) -> None:
        self.sent = self.heard = 0


def _first_and_size(key: int) -> tuple[bytes, int]:
    return bytes([key % 256] if key else []), key // 256


class Tally:
    """Counts of frames, by mote and by kind. They are in objects, where compiled code adds in place."""

    def __init__(self, motes: int) -> None:
        self.sent_at_s: list[list[float]] = [[] for _ in range(motes)]
        self.tx_bytes = [0] * motes
        self.heard = [Traffic() for _ in range(motes)]
        self._kinds: dict[int, _Kind] = {}

    @property
    def rx_frames(self) -> list[int]:
        return [one.frames for one in self.heard]

    @property
    def rx_bytes(self) -> list[int]:
        return [one.size for one in self.heard]

    @property
    def tx_kinds(self) -> Counter[tuple[bytes, int]]:
        """Frames, by first byte and size."""
        return Counter({_first_and_size(key): one.sent for key, one in self._kinds.items() if one.sent})

    @property
    def rx_kinds(self) -> Counter[tuple[bytes, int]]:
        return Counter({_first_and_size(key): one.heard for key, one in self._kinds.items() if one.heard})

    def saved(self) -> SavedTally:
        tx_kinds = [(first, size, frames) for (first, size), frames in self.tx_kinds.items()]
        rx_kinds = [(first, size, frames) for (first, size), frames in self.rx_kinds.items()]
        return self.sent_at_s, self.tx_bytes, self.rx_frames, self.rx_bytes, tx_kinds, rx_kinds

    @staticmethod
    def of(saved: SavedTally) -> "Tally":
        tally = Tally(0)
        tally.sent_at_s, tally.tx_bytes, rx_frames, rx_bytes, tx_kinds, rx_kinds = saved
        tally.heard = [Traffic(frames, size) for frames, size in zip(rx_frames, rx_bytes, strict=True)]
        tally.add_kinds(
            [((first, size), frames) for first, size, frames in tx_kinds],
            [((first, size), frames) for first, size, frames in rx_kinds],
        )
        return tally

    def _kind(self, frame: bytes, size: int) -> _Kind:
        key = 256 * size + frame[0] if size else 0
        kind = self._kinds.get(key)
        if kind is None:
            kind = self._kinds[key] = _Kind()
        return kind

    def sent(self, sender: int, frame: bytes, now_s: float) -> None:
        self.sent_at_s[sender].append(now_s)
        self.tx_bytes[sender] += len(frame)
        self._kind(frame, len(frame)).sent += 1

    def received(self, receivers: list[int], frame: bytes) -> None:
        size = len(frame)
        self._kind(frame, size).heard += len(receivers)
        for receiver in receivers:
            heard = self.heard[receiver]
            heard.frames += 1
            heard.size += size

    def add(self, other: "Tally") -> None:
        for mote, heard in enumerate(other.heard):
            self.add_mote(mote, other.sent_at_s[mote], other.tx_bytes[mote], heard.frames, heard.size)
        self.add_kinds(other.tx_kinds.items(), other.rx_kinds.items())

    def add_mote(
        self, mote: int, sent_at_s: list[float], tx_bytes: int, rx_frames: int, rx_bytes: int
    ) -> None:
        self.sent_at_s[mote] += sent_at_s
        self.tx_bytes[mote] += tx_bytes
        self.heard[mote].frames += rx_frames
        self.heard[mote].size += rx_bytes

    def add_kinds(self, sent: _FramesByKind, heard: _FramesByKind) -> None:
        for (first, size), frames in sent:
            self._kind(first, size).sent += frames
        for (first, size), frames in heard:
            self._kind(first, size).heard += frames

    def energy_mj(self, mote: int) -> float:
        sent_bytes = self.tx_bytes[mote] + OVERHEAD_BYTES * len(self.sent_at_s[mote])
        received_bytes = self.heard[mote].size + OVERHEAD_BYTES * self.heard[mote].frames
        return sent_bytes * SEND_MJ_PER_BYTE + received_bytes * RECEIVE_MJ_PER_BYTE


class Meter:
    """Every mote is up at time 0."""

    def __init__(self, batteries_j: Sequence[float]) -> None:
        self.hour = 0
        self.tally = Tally(len(batteries_j))
        self.on_times: list[OnTimeRow] = []  # one for each row of the last hour, if the radio sleeps
        self.board_rows: list[BoardRow] = []  # and if it is the board
        self._budgets_mj = [1_000 * joules for joules in batteries_j]  # less the frames of closed hours
        self._sent_before_s = Tally(len(batteries_j)).sent_at_s
        self._up_since_s = [0.0] * len(batteries_j)
        self._was_up: set[int] = set()

    def saved(self) -> SavedMeter:
        tally = self.tally.saved()
        return self.hour, tally, self._budgets_mj, self._sent_before_s, self._up_since_s, self._was_up

    def restore(self, saved: SavedMeter) -> None:
        self.hour, tally, self._budgets_mj, self._sent_before_s, self._up_since_s, self._was_up = saved
        self.tally = Tally.of(tally)

    def set_up(self, mote: int, up: bool, now_s: float) -> None:
        if up:
            self._up_since_s[mote] = min(self._up_since_s[mote], now_s)
            return
        if now_s > max(self._up_since_s[mote], self.hour * HOUR_S):
            self._was_up.add(mote)
        self._up_since_s[mote] = math.inf

    def energy_mj(self, mote: int) -> float:
        """In the open hour."""
        return self.tally.energy_mj(mote)

    def left_mj(self, mote: int) -> float:
        return self._budgets_mj[mote] - self.energy_mj(mote)

    def drain(self, mote: int, energy_mj: float) -> None:
        """Take so much from a battery, without counting it as the radio's."""
        self._budgets_mj[mote] -= energy_mj

    def spent_at_s(self, mote: int) -> float:
        """When idling alone ends this battery. It is spent once that time is no longer ahead."""
        return self.left_mj(mote) / IDLE_MJ_PER_S

    def low_batteries(self, now_s: float) -> set[int]:
        """The motes whose battery may end within an hour. No other need be watched until then."""
        horizon_s = now_s + LOW_BATTERY_MJ / IDLE_MJ_PER_S
        return {mote for mote in range(len(self._budgets_mj)) if self.spent_at_s(mote) < horizon_s}

    def kinds(self) -> list[KindRow]:
        """The open hour so far, by kind of frame."""
        sums: dict[str, tuple[int, float, float]] = {}
        tx_kinds, rx_kinds = self.tally.tx_kinds, self.tally.rx_kinds
        for first, size in sorted(tx_kinds | rx_kinds):
            sent = tx_kinds[first, size]
            heard = rx_kinds[first, size]
            frames, tx_mj, rx_mj = sums.get(kind := _name_of_kind(first), (0, 0.0, 0.0))
            tx_mj += sent * (size + OVERHEAD_BYTES) * SEND_MJ_PER_BYTE
            rx_mj += heard * (size + OVERHEAD_BYTES) * RECEIVE_MJ_PER_BYTE
            sums[kind] = frames + sent, round(tx_mj, 5), round(rx_mj, 5)
        return [KindRow(self.hour, kind, *amounts) for kind, amounts in sums.items()]

    def close_hour(self, flash_bytes_of: Callable[[int], int]) -> list[RadioRow]:
        """A row for each mote that was up at some time in the open hour. The next hour opens."""
        tally = self.tally
        start_s = self.hour * HOUR_S
        rows = []
        for mote, sent_at_s in enumerate(tally.sent_at_s):
            energy_mj = self.energy_mj(mote)
            self._budgets_mj[mote] -= energy_mj
            sent_at_s.sort()
            if mote in self._was_up or self._up_since_s[mote] < start_s + HOUR_S:
                heard = tally.heard[mote]
                counts = len(sent_at_s), tally.tx_bytes[mote], heard.frames, heard.size
                peak_frames = _peak_frames(self._sent_before_s[mote], sent_at_s, start_s)
                rows.append(
                    RadioRow(self.hour, mote, *counts, round(energy_mj, 5), flash_bytes_of(mote), peak_frames)
                )
        self._sent_before_s = tally.sent_at_s
        self._was_up.clear()
        self.tally = Tally(len(self._budgets_mj))
        self.hour += 1
        return rows


def _name_of_kind(first_byte: bytes) -> str:
    kind = kind_of(first_byte)
    return kind.__name__ if kind else "Unknown"


def _peak_frames(before_s: list[float], during_s: list[float], start_s: float) -> int:
    """The fullest window ends either on a frame or as the hour opens."""
    times_s = before_s + during_s
    peak = first = 0
    sent = len(before_s)
    for end_s in [start_s, *during_s]:
        while first < sent and times_s[first] <= end_s - HOUR_S:
            first += 1
        peak = max(peak, sent - first)
        sent += 1
    return peak
