"""Sending readings once more, because their page reached no gateway (journal/gateway.md).

Relays keep a page only for minutes, but each source still has its own readings. So gateways report the rounds
(*turns*) whose pages they lack, and the leader announces those that all of them lack. The sources then send
those readings again, behind their fresh ones, while the mesh has frames and flash to spare. No seal depends
on any of this.
"""

from typing import TYPE_CHECKING, Final

from frostline.formats.waves import MISSED_TURNS, Wave

if TYPE_CHECKING:
    from frostline.mote.pages.context import Context
    from frostline.mote.pages.page import Page
    from frostline.mote.state import OwnReading

REMEMBERED_MAX: Final = 64  # readings, the newest
_AWAITED_CROSSINGS: Final = 3  # after an offer, for which it waits for its receipts
_SOUND_TURNS: Final = 2  # whose pages must have reached a gateway first, so that its relays have recovered
_MISSED: Final = -1  # in place of a turn


class Resends:
    """The mote's readings in the last pages, and which of those a gateway is waiting for."""

    def __init__(self, mote: "Context") -> None:
        self.offered_in = b""  # the page that it has offered some to, until its piece comes
        self._mote = mote
        self._stored: list[tuple[int, OwnReading]] = []  # each with the turn of its page, or `_MISSED`
        self._offered_s = 0
        self._told_turn = 0  # the last whose terms named a missed page

    def note_missed(self, turn: int, missed: int) -> None:
        """Record which earlier pages no gateway has. `missed` is as the leader of round `turn`
        announced it.
        """
        self._told_turn = turn if missed else min(self._told_turn, turn)
        stored: list[tuple[int, OwnReading]] = []
        for its_turn, one in self._stored:
            if its_turn == _MISSED or (its_turn < turn and missed >> turn - its_turn & 1):
                stored.append((_MISSED, one))
            elif turn - its_turn < MISSED_TURNS:
                stored.append((its_turn, one))
        self._stored = stored

    def to_offer(self, wave: Wave) -> "list[OwnReading]":
        """The readings to send again in this round, because no gateway got their page.

        There are none under a high load or in bad weather, since the relays then need their frames for fresh
        readings.
        """
        mote, forecast = self._mote, wave.forecast
        missed = [one for turn, one in self._stored if turn == _MISSED]
        if not missed or wave.turn <= self._told_turn + _SOUND_TURNS or not mote.pace.has_spare_flash():
            return []
        is_awaited = mote.now_s() < self._offered_s + _AWAITED_CROSSINGS * mote.crossing_s
        is_awaited &= self.offered_in not in (b"", wave.name)
        if is_awaited or forecast.period_s or forecast.is_overloaded or forecast.is_foggy:
            return []
        self.offered_in, self._offered_s = wave.name, mote.now_s()
        return missed

    def take_receipts(
        self, turn: int, page: "Page", receipts: set[bytes], pending: "list[OwnReading]"
    ) -> None:
        """Remember which of this mote's readings are in `page`, in case no gateway gets it.

        Only those in `pending` are remembered. A reading that was itself being sent again is not, so none is
        repeated twice.
        """
        addresses = {one.address for one in pending}
        stored = [pair for pair in self._stored if pair[1].address not in addresses]
        if page.name == self.offered_in:
            self.offered_in = b""
            raws = [(pair, self._mote.state.readable(pair[1])) for pair in stored]
            stored = [pair for pair, raw in raws if raw and page.receipt_of(raw) not in receipts]
        self._stored = (stored + [(turn, one) for one in pending])[-REMEMBERED_MAX:]
