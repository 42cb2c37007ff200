"""Passing a wave on. Whoever calls a mote first becomes its parent, so the waits here shape the tree."""

from collections.abc import Callable
from functools import partial
from typing import Final

from frostline.formats.waves import Forecast, Wave
from frostline.mote.pages.context import Context
from frostline.mote.pages.courier import Courier, Transfer

_HOP_MS: Final = 400  # about one sample, so that fewer hops win among equals
_RETRY_MS: Final = 3_000  # for each further try that a call and its answer take over that link
_LOAD_FRAMES: Final = 200  # beyond the usual, which cost a second. It grows as the square
_WEAR_MS: Final = 180  # at the usual wear. It doubles with each `_WEAR_MJ` more, four times at most
_WEAR_MJ: Final = 45
_WAIT_MAX_MS: Final = 40_000  # by then any other way has been taken
# Near the owner each child is sent the whole page. So there a mote calls all but two late.
_FORK_MAX: Final = 2
_FORK_DEPTH: Final = 3
_FORK_MS: Final = 3_000
_JOIN_MS: Final = 2_000  # after the last call, for a first report that was not sent as its reply
_AGAIN_S: Final = 45  # until calls that failed are made again, since most flickers are short
_PASSES: Final = 3
_WAYS_ROUND_MIN: Final = 3  # of two better hops, for a link to be left out


class Flood:
    """Calls each neighbour that has not called. `on_done` is told when none is waited for."""

    def __init__(
        self, mote: Context, courier: Courier, pack: Callable[[], bytes], on_done: Callable[[], None]
    ) -> None:
        self.is_busy = True
        self._mote = mote
        self._courier = courier
        self._pack = pack
        self._on_done = on_done
        self._waiting: list[tuple[int, int]] = []  # when to call, in ms from the start, and whom
        self._at_ms = 0
        self._calls: dict[int, Transfer] = {}
        self._awaited: list[int] = []  # until each has had one try
        self._failed: list[int] = []
        self._passes = 1

    def start(self, forecast: Forecast, depth: int, peers: list[int]) -> None:
        """Its `peers` in the last tree are called however their links seem, since those spanned the mesh.

        It waits only for them and for those that it knows no better way to. Any other is seldom its child.
        """
        mote, ways = self._mote, self._courier.ways
        mote.radio.neighbours.refresh()
        typical = int(100 * mote.radio.neighbours.typical_prr)
        load = max(mote.radio.budget.spent() - forecast.load, 0)
        doublings = min(max((mote.wear_mj() - forecast.wear) // _WEAR_MJ, 0), 4)
        toll_ms = 0 if not depth else (_WEAR_MS << doublings) + load * load // (_LOAD_FRAMES**2 // 1_000)
        ways_round = ways.ways_round()
        for peer in peers:
            ways_round[peer] = 0
        self._awaited = [one for one in sorted(ways_round) if not ways_round[one]]
        for neighbour in [one for one in ways_round if ways_round[one] < _WAYS_ROUND_MIN]:
            percent = min(ways.percent(neighbour), typical)
            link_ms = _RETRY_MS * typical * typical // (percent * percent) - _RETRY_MS
            self._waiting.append((min(_HOP_MS + link_ms + toll_ms, _WAIT_MAX_MS), neighbour))
        self._waiting.sort()
        for at in range(_FORK_MAX, len(self._waiting)) if depth < _FORK_DEPTH else []:
            self._waiting[at] = self._waiting[at][0] + _FORK_MS * (_FORK_DEPTH - depth), self._waiting[at][1]
        self._call_next()
        self._settle(-1)

    def _call_next(self) -> None:
        while self._waiting and self._waiting[0][0] <= self._at_ms:
            self.call(self._waiting.pop(0)[1])
        if self._waiting:
            self._mote.timers.after((self._waiting[0][0] - self._at_ms) / 1_000, self._call_next)
            self._at_ms = self._waiting[0][0]

    def call(self, neighbour: int) -> None:
        if neighbour not in self._calls:
            on_end = partial(self._on_end, neighbour)
            self._calls[neighbour] = Transfer(
                self._courier, neighbour, Wave, self._pack(), on_end, is_brief=True
            )

    def _on_end(self, neighbour: int, has_arrived: bool) -> None:
        del self._calls[neighbour]
        if has_arrived:
            self._courier.ways.note_heard(neighbour, self._mote.now_s())
        else:
            self._courier.ways.note_silent(neighbour)
        if not has_arrived and neighbour not in self._failed and self._passes < _PASSES:
            self._failed.append(neighbour)
            self._mote.timers.within(_AGAIN_S, self._call_again)
        self._settle(neighbour)

    def _call_again(self) -> None:
        self._passes += 1
        while self._failed:
            self.call(self._failed.pop())

    def note_joined(self, neighbour: int) -> None:
        """It is in this wave, and needs no call."""
        self._waiting = [one for one in self._waiting if one[1] != neighbour]
        self._failed = [one for one in self._failed if one != neighbour]
        if neighbour in self._calls:
            self._calls.pop(neighbour).stop()
            self._mote.radio.layer.cancel(Wave, neighbour)
        self._settle(neighbour)

    def _settle(self, neighbour: int) -> None:
        self._awaited = [one for one in self._awaited if one != neighbour]
        if self.is_busy and not self._awaited:
            self._mote.timers.within(_JOIN_MS / 1_000, self._finish)

    def _finish(self) -> None:
        self.is_busy = False
        self._on_done()

    def stop(self) -> None:
        for transfer in self._calls.values():
            transfer.stop()
        for action in self._call_next, self._call_again, self._finish:
            self._mote.timers.cancel(action)
