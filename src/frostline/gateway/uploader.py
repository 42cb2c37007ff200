"""What a gateway sends to the office, and when. It has no clock and no socket of its own.

Alarms go first: the news of the last hour's rounds, and batches with an urgent reading. The other batches
follow, the newest first. Under a limit of bytes an hour there are three more rules:

- Some bytes are always kept for alarms.
- A backlog takes only what fresh items, at the rate of the last two hours, will leave.
- Batches wait until enough of them can go to be worth a request.

Every attempt is on the disk before it is made, if that takes writes, and counts in full even if it fails.

A *batch* is a group of a page's readings that are coded together.
"""

from collections.abc import Callable
from math import ceil, inf
from typing import Protocol

from frostline.formats.limits import HOUR_S
from frostline.formats.uplink import HEARTBEAT_S, Heartbeat, Upload, pack_upload
from frostline.gateway.allowance import Allowance
from frostline.gateway.client import NotStored
from frostline.gateway.disk import FRESH_S, Disk, Kept

STEP_S = 10.0  # between calls of `step`
_UPLOAD_BYTES_MIN = (
    16 << 10
)  # after a failure. Each success doubles it, so that a slow uplink never times out
_UPLOAD_BYTES_MAX = 256 << 10
_HEAD_BYTES = 80  # at most, of an upload's version, heartbeat and compression
_ITEM_BYTES = 10  # at most, of an item's length and age
_TLS_SHARE = 500  # of an upload, for the heads of its records of TLS and of zlib
_ALARM_BYTES = 3_500  # kept for alarms, which may need a new connection. It is an eighth of the limit at most
_WORTH_TIMES = 6  # what a request takes besides. With that, a reading costs under 1.3 times its bytes
_RETRY_S_MIN = 30.0
_RETRY_S_MAX = 300.0
_SAVE_EVERY_S = 300.0  # of running, while bytes count against a limit


class Line(Protocol):
    """The way to the office, such as a `Client`."""

    def overhead_bytes(self) -> int:
        """The bytes that the next `send` takes besides the upload itself."""

    def send(self, upload: bytes) -> None:
        """Send the upload. Return once the office has it on its disk, or raise `NotStored`."""


class Uploader:
    """One boot of one gateway's uplink. Its first upload is only a heartbeat, as is each after a failure.

    `line_bytes` returns the longest upload that the line's speed allows.
    """

    def __init__(
        self,
        gateway: int,
        disk: Disk,
        line: Line,
        bytes_per_hour: int | None = None,
        line_bytes: Callable[[], float] = lambda: inf,
    ) -> None:
        self._line_bytes = line_bytes
        self.trouble = ""  # why the last attempt failed, if it did
        self._gateway = gateway
        self._disk = disk
        self._line = line
        self._limit = bytes_per_hour
        state = disk.state()
        self._number = state.number
        self._allowance = Allowance(state.allowance)
        self._saved_s = self._retry_s = self._allowance.run_s  # these three are in the allowance's time
        self._heartbeat_s = -inf
        self._pause_s = _RETRY_S_MIN  # after the next failure
        self._most_bytes = 0  # of items in the next upload
        self._lacks_bytes = False  # for some fresh item, under the limit
        self._is_behind = bool(state.is_behind)  # as the disk has it, for the mote to read
        if bytes_per_hour and (disk.damage or not self._save(state.latest_s)):
            self._allowance.spend(bytes_per_hour)  # since the disk may not know what the last boot sent

    def step(self, now_s: float, passed_s: float) -> int:
        """Make one attempt if any is due, and return the bytes that it took. If it took any, call again.

        `now_s` is by the clock that dates the disk's items. `passed_s` is the time for which the gateway has
        run since the last call.
        """
        allowance = self._allowance
        allowance.let_pass(passed_s)
        if self._limit and allowance.spent() and allowance.run_s >= self._saved_s + _SAVE_EVERY_S:
            self._save(now_s)  # or a gateway that often reboots would never see the hour pass
        cost = self._attempt(now_s) if allowance.run_s >= self._retry_s else 0
        is_behind = bool(self.trouble) or self._lacks_bytes
        if is_behind != self._is_behind and self._disk.note_behind(is_behind):
            self._is_behind = is_behind
        return cost

    def _save(self, now_s: float) -> bool:
        self._saved_s = self._allowance.run_s
        return self._disk.note(self._number, self._allowance.pack(), now_s)

    def _attempt(self, now_s: float) -> int:
        allowance, overhead = self._allowance, self._line.overhead_bytes()
        chosen = self._choose(now_s, overhead + _HEAD_BYTES) if self._most_bytes else []
        if not chosen and self._most_bytes and allowance.run_s < self._heartbeat_s:
            return 0
        number = max(self._number + 1, int(now_s))  # so that a disk restored from a copy repeats no number
        items = tuple(filter(None, [one.item(now_s) for one in chosen]))
        upload = pack_upload(Upload(self._heartbeat(number, chosen, now_s), items))
        cost = overhead + len(upload) + len(upload) // _TLS_SHARE
        if self._limit and allowance.spent() + cost > self._limit:
            return 0
        self._number = number
        old = [one for one in chosen if one.at_s <= now_s - FRESH_S]
        fresh = max(cost - sum(len(one.packed) for one in old), 0) if len(old) < len(chosen) else 0
        allowance.spend(cost, fresh)
        self._save(now_s)
        try:
            self._line.send(upload)
        except NotStored as refusal:
            self._number = max(number, refusal.last_number or 0)
            self._fail(f"it keeps what it takes for later: {refusal}", cost)
            return cost
        self.trouble, self._pause_s, self._heartbeat_s = "", _RETRY_S_MIN, allowance.run_s + HEARTBEAT_S
        most = min(max(2 * self._most_bytes, _UPLOAD_BYTES_MIN), _UPLOAD_BYTES_MAX, self._line_bytes())
        self._most_bytes = ceil(most)
        self._disk.forget(chosen, now_s)
        return cost

    def _fail(self, why: str, cost: int) -> None:
        """Record a failed attempt that cost `cost` bytes, and set the time of the next.

        The pause is long enough that failed attempts should use at most a quarter of the hourly limit of
        bytes.
        """
        pause_s = max(self._pause_s, 4 * HOUR_S * cost / self._limit if self._limit else 0)
        self._retry_s = self._allowance.run_s + min(pause_s, HEARTBEAT_S)
        self.trouble, self._pause_s, self._most_bytes = why, min(2 * self._pause_s, _RETRY_S_MAX), 0

    def _heartbeat(self, number: int, chosen: list[Kept], now_s: float) -> Heartbeat:
        state, (size, oldest_s) = self._disk.state(), self._disk.waiting(besides=chosen)
        age_s = 0 if oldest_s is None else max(round(now_s - oldest_s), 0)
        is_full = int(bool(self._disk.trouble))
        return Heartbeat(self._gateway, state.disk, number, size, age_s, state.lost_batches, is_full)

    def _choose(self, now_s: float, overhead: int) -> list[Kept]:
        """Choose the items of the next upload. `overhead` is the bytes that it takes besides those items."""
        waiting = self._disk.next_to_send(now_s, self._most_bytes)
        for_alarms, for_fresh, least = self._rooms(overhead)
        has_backlog = self._limit and any(one.at_s <= now_s - FRESH_S for one in waiting)
        for_backlog = for_fresh - (self._allowance.fresh_to_come() if has_backlog else 0)
        chosen: list[Kept] = []
        size, is_cut_short, self._lacks_bytes = 0, False, False
        for one in waiting:
            is_fresh = one.at_s > now_s - FRESH_S
            room = for_alarms if one.goes_first(now_s) else for_fresh if is_fresh else for_backlog
            more = len(one.packed) + _ITEM_BYTES + len(one.packed) // (_TLS_SHARE // 2)
            if size + more > room:
                is_cut_short, self._lacks_bytes = True, self._lacks_bytes or is_fresh
            elif size < self._most_bytes:
                chosen.append(one)
                size += more
        is_due = self._allowance.run_s >= self._heartbeat_s or any(one.goes_first(now_s) for one in chosen)
        return chosen if is_due or size >= least or not is_cut_short else []

    def _rooms(self, overhead: int) -> tuple[float, float, float]:
        """Three limits on the size of the next upload, in bytes.

        They are the most that alarms may take, the most that new readings may take, and the least that is
        worth the overhead of a request.
        """
        if not (limit := self._limit):
            return inf, inf, 0
        for_alarms = limit - self._allowance.spent() - overhead
        kept = min(_ALARM_BYTES, limit // 8)
        least = min(_WORTH_TIMES * overhead, (limit - kept - overhead) // 3)
        return for_alarms, for_alarms - kept, least
