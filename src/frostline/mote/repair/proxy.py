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

_SESSIONS_MAX = 8


class _Session(NamedTuple):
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
        self._sessions: dict[int, _Session] = {}  # by stripe

    def forward_summary_request(self, client: int, request: SummaryRequest) -> None:
        """The peer is drawn afresh each time, so that a dead one does not stand in the way."""
        others = (mote for mote in self._neighbours.usable() if mote != client)
        if peers := [mote for mote in others if self._config.stripe_of(mote) == request.stripe]:
            self._sessions.pop(request.stripe, None)
            if len(self._sessions) >= _SESSIONS_MAX:
                del self._sessions[next(iter(self._sessions))]
            session = self._sessions[request.stripe] = _Session(client, self._rng.choice(peers))
            self._radio.send(request._replace(to=session.peer))

    def forward_copy_request(self, client: int, request: CopyRequest) -> None:
        stripe = request.nonce % self._config.stripes
        if (session := self._sessions.get(stripe)) and session.peer != client:
            self._sessions[stripe] = _Session(client, session.peer, request.nonce, request.batches)
            self._radio.send(request._replace(to=session.peer))

    def return_summary(self, sender: int, summary: Summary) -> None:
        session = self._sessions.get(summary.stripe)
        if session and session.peer == sender:
            self._radio.send(summary._replace(to=session.client))

    def return_copy(self, sender: int, copy: Copy) -> None:
        session = self._sessions.get(copy.nonce % self._config.stripes)
        if not session or session.peer != sender or session.nonce != copy.nonce:
            return
        if session.batches >> copy.number & 1:
            self._radio.send(copy)
