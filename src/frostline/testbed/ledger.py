"""The ledger: every reading offered, as the sensor's client saw it. It is what the vault owes.

A mote may repeat a notice after a reboot, or contradict it after a rollback. The client has acted on the
first by then, so the first stands.
"""

from collections.abc import Iterator
from typing import Literal, NamedTuple

from frostline.mote.ports import ReadingEvent
from frostline.testbed.scenario.resolved import Offer

Outcome = Literal["accepted", "refused", "unknown"]


class Entry(NamedTuple):
    offer: Offer
    outcome: Outcome
    reading: str
    sealed_at_s: float | None
    expired_at_s: float | None


class Ledger:
    def __init__(self) -> None:
        self.last_seal_s = 0.0
        self._offers: list[tuple[Offer, Outcome, str]] = []
        self._fates: dict[tuple[int, str], tuple[str, float]] = {}

    def offered(self, offer: Offer, outcome: Outcome, reading: str = "") -> None:
        self._offers.append((offer, outcome, reading))

    def noticed(self, mote: int, notice: ReadingEvent, now_s: float) -> None:
        """A notice may overtake the reply to its offer."""
        if self._fates.setdefault((mote, notice.reading), (notice.state, now_s)) == ("sealed", now_s):
            self.last_seal_s = now_s

    def __iter__(self) -> Iterator[Entry]:
        return (self._entry(*offered) for offered in sorted(self._offers, key=lambda entry: entry[0].at_s))

    def _entry(self, offer: Offer, outcome: Outcome, reading: str) -> Entry:
        state, at_s = self._fates.get((offer.mote, reading), ("pending", None))
        sealed_at_s, expired_at_s = (at_s, None) if state == "sealed" else (None, at_s)
        return Entry(offer, outcome, reading, sealed_at_s, expired_at_s)
