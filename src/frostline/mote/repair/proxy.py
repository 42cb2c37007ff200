"""Repair across stripes: a mote forwards a neighbour's requests to another neighbour of the same stripe.

Few of a mote's neighbours are of its stripe, and often none is, but some are within two hops. The proxy
remembers only which two motes it is connecting. The client retransmits whatever is lost.
"""

from random import Random
from typing import NamedTuple

from frostline.formats.frames import Copy, CopyRequest, Summary, SummaryRequest
from frostline.formats.survey import MoteConfig
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.transceiver import Transceiver

_PAIRINGS_MAX = 8


class _Pairing(NamedTuple):
    """The mote that asks, the peer that answers, and the copies that were last asked for."""

    client: int
    peer: int
    nonce: int = 0
    batches: int = 0


class RepairProxy:
    """Carries requests and replies for one client of each other stripe."""

    def __init__(
        self, config: MoteConfig, rng: Random, radio: Transceiver, neighbours: NeighbourTable
    ) -> None:
        self._config = config
        self._rng = rng
        self._radio = radio
        self._neighbours = neighbours
        self._pairings: dict[int, _Pairing] = {}  # by stripe

    def forward_summary_request(self, client: int, request: SummaryRequest) -> None:
        """The peer is drawn afresh each time, so that a dead one does not stand in the way."""
        others = (mote for mote in self._neighbours.usable() if mote != client)
        if peers := [mote for mote in others if self._config.stripe_of(mote) == request.stripe]:
            self._pairings.pop(request.stripe, None)
            if len(self._pairings) >= _PAIRINGS_MAX:
                del self._pairings[next(iter(self._pairings))]
            pairing = self._pairings[request.stripe] = _Pairing(client, self._rng.choice(peers))
            self._radio.send(request._replace(to=pairing.peer), (pairing.peer,))

    def forward_copy_request(self, client: int, request: CopyRequest) -> None:
        stripe = request.nonce % self._config.stripes
        if (pairing := self._pairings.get(stripe)) and pairing.peer != client:
            self._pairings[stripe] = _Pairing(client, pairing.peer, request.nonce, request.batches)
            self._radio.send(request._replace(to=pairing.peer), (pairing.peer,))

    def return_summary(self, sender: int, summary: Summary) -> None:
        pairing = self._pairings.get(summary.stripe)
        if pairing and pairing.peer == sender:
            self._radio.send(summary._replace(to=pairing.client), (pairing.client,))

    def return_copy(self, sender: int, copy: Copy) -> None:
        pairing = self._pairings.get(copy.nonce % self._config.stripes)
        if not pairing or pairing.peer != sender or pairing.nonce != copy.nonce:
            return
        if pairing.batches >> copy.number & 1:
            self._radio.send(copy, (pairing.client,))
