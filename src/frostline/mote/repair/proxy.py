"""Refilling across stripes: a mote passes a neighbour's requests to another neighbour of the same stripe.

Only one neighbour in so many holds a mote's stripe, and often none does. Within two hops some do. The
go-between keeps nothing but whose errand it is on; the asker makes good every loss.
"""

from typing import NamedTuple

from frostline.formats.frames import Copy, CopyRequest, Summary, SummaryRequest
from frostline.mote.parts import Parts

_MOST_ERRANDS = 8


class _Errand(NamedTuple):
    asker: int
    donor: int
    nonce: int = 0
    batches: int = 0  # of that round, asked for


class RepairProxy:
    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        self._errands: dict[int, _Errand] = {}  # by stripe

    def ask_for_shelves(self, asker: int, want: SummaryRequest) -> None:
        """Of a donor drawn afresh each time, so that a dead one does not stand in the way."""
        parts = self._parts
        usable = parts.neighbours.usable()
        if donors := [
            mote for mote in usable if mote != asker and parts.config.stripe_of(mote) == want.stripe
        ]:
            self._errands.pop(want.stripe, None)
            if len(self._errands) >= _MOST_ERRANDS:
                del self._errands[next(iter(self._errands))]
            errand = self._errands[want.stripe] = _Errand(asker, parts.rng.choice(donors))
            parts.radio.send(want._replace(to=errand.donor))

    def ask_for_copies(self, asker: int, want: CopyRequest) -> None:
        stripe = want.nonce % self._parts.config.stripes
        if (errand := self._errands.get(stripe)) and errand.donor != asker:
            self._errands[stripe] = _Errand(asker, errand.donor, want.nonce, want.batches)
            self._parts.radio.send(want._replace(to=errand.donor))

    def bring_shelves(self, sender: int, summary: Summary) -> None:
        errand = self._errands.get(summary.stripe)
        if errand and errand.donor == sender:
            self._parts.radio.send(summary._replace(to=errand.asker))

    def bring_copy(self, sender: int, copy: Copy) -> None:
        errand = self._errands.get(copy.nonce % self._parts.config.stripes)
        if (
            errand
            and (errand.donor, errand.nonce) == (sender, copy.nonce)
            and errand.batches >> copy.number & 1
        ):
            self._parts.radio.send(copy)
