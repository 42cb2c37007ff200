"""The ledger: every reading that was offered, and its fate as the sensor saw it. Runs are checked against it.

A mote may repeat a reading's final state after a reboot, or contradict it after a rollback. The sensor has
acted on the first by then, so the first stands.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from frostline.formats import numbers
from frostline.formats.reading import salt_of
from frostline.record.events import Finalised, OfferAnswered, OfferMade, OfferOutcome


class Offer(NamedTuple):
    """A sensor hands a payload to its mote."""

    at_s: float
    mote: int
    payload: bytes


class UrgentOffer(Offer):
    """An offer that the sensor marks as urgent. In the ledger, the reading's id has the mark."""


class LedgerEntry(NamedTuple):
    """One offer, and all that came of it so far."""

    offer: Offer
    outcome: OfferOutcome = "unknown"
    reading: str = ""
    sealed_at_s: float | None = None
    expired_at_s: float | None = None  # only in a run of an earlier release
    fetched_at_s: float | None = None  # when its source said that a drone had it, while it was pending
    held_at_s: float | None = None  # when its source said that it was held, if that was before a seal

    @property
    def state(self) -> str:
        """The reading's state: sealed, expired or pending, or the offer's outcome if it was not accepted."""
        if self.sealed_at_s is not None:
            return "sealed"
        if self.expired_at_s is not None:
            return "expired"
        return "pending" if self.outcome == "accepted" else self.outcome


class Ledger:
    """The run's offers and their fates, which it yields in order of time.

    `on_held` and `on_seal` are called with each entry as it is held or seals.
    """

    def __init__(self) -> None:
        self.last_seal_s = 0.0
        self.on_seal: Callable[[LedgerEntry], None] = lambda entry: None
        self.on_held: Callable[[LedgerEntry], None] = lambda entry: None
        self._entries: dict[int, LedgerEntry] = {}  # by the offer's number, without their final states
        self._numbers: dict[str, int] = {}  # by reading
        self._finals: dict[tuple[int, str], Finalised] = {}  # which may overtake the answers
        self._fetched_s: dict[tuple[int, str], float] = {}
        self._held_s: dict[int, dict[str, float]] = {}  # by mote and reading

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[LedgerEntry]:
        return map(self._with_state, sorted(self._entries.values(), key=lambda entry: entry.offer.at_s))

    def find(self, reading: str) -> LedgerEntry | None:
        number = self._numbers.get(reading)
        return None if number is None else self._with_state(self._entries[number])

    def apply(self, event: OfferMade | OfferAnswered | Finalised) -> None:
        if isinstance(event, OfferMade):
            self._entries[event.number] = LedgerEntry(Offer(event.at_s, event.mote, event.payload))
        elif isinstance(event, OfferAnswered):
            offer = self._entries[event.number].offer._replace(at_s=event.at_s)
            self._entries[event.number] = LedgerEntry(offer, event.outcome, event.reading)
            if event.outcome == "accepted":
                self._numbers[event.reading] = event.number
        elif serials := numbers.range_in(event.reading):
            for reading in self._held_s.get(event.mote, {}):
                if numbers.serial_of(salt_of(reading)) in serials:
                    self.apply(Finalised(event.at_s, event.mote, reading, event.state))
        elif event.state == "fetched":
            self._fetched_s.setdefault((event.mote, event.reading), event.at_s)
        elif event.state == "held":
            held_s = self._held_s.setdefault(event.mote, {})
            if event.reading not in held_s and (event.mote, event.reading) not in self._finals:
                held_s[event.reading] = event.at_s
                if entry := self.find(event.reading):
                    self.on_held(entry)
        elif self._finals.setdefault((event.mote, event.reading), event) is event and event.state == "sealed":
            self.last_seal_s = event.at_s
            if entry := self.find(event.reading):
                self.on_seal(entry)

    def _with_state(self, entry: LedgerEntry) -> LedgerEntry:
        final = self._finals.get((entry.offer.mote, entry.reading))
        if (fetched_s := self._fetched_s.get((entry.offer.mote, entry.reading))) is not None:
            entry = entry._replace(fetched_at_s=fetched_s)
        if (held_s := self._held_s.get(entry.offer.mote, {}).get(entry.reading)) is not None:
            entry = entry._replace(held_at_s=held_s)
        if final is None:
            return entry
        if final.state == "sealed":
            return entry._replace(sealed_at_s=final.at_s)
        return entry._replace(expired_at_s=final.at_s)
