"""Refilling across stripes: a mote carries a neighbour's requests to another of that neighbour's stripe.

Few of a mote's neighbours are of its stripe, and often none is, but some are within two hops. The proxy
remembers only which two motes it is connecting. The client repeats whatever is lost.
"""

from frostline.formats.config import MoteConfig
from frostline.formats.frames import Copy, CopyRequest, Summary, SummaryRequest
from frostline.mote.link.transceiver import Transceiver


class RefillProxy:
    """It serves the client that last began a listing. One that it displaces tries another neighbour."""

    def __init__(self, config: MoteConfig, radio: Transceiver) -> None:
        self._config = config
        self._radio = radio
        self._client = self._peer = -1
        self._has_answered = False  # the peer, since it was last asked for a list
        self._nonce = 0
        self._pieces = range(0)  # of that page, which the client awaits

    def carry_summary_request(self, client: int, request: SummaryRequest) -> bool:
        """Return False if there is no peer. After one that was silent it takes the next."""
        neighbours = self._radio.neighbours.usable()
        peers = [one for one in neighbours if one != client and self._config.stripe_of(one) == request.stripe]
        if peers:
            if not (self._has_answered and self._peer in peers):
                self._peer = min([one for one in peers if one > self._peer] or peers)
            self._client, self._has_answered = client, False
            self._radio.send(request._replace(to=self._peer), (self._peer,))
        return bool(peers)

    def carry_copy_request(self, client: int, request: CopyRequest, pieces: int) -> bool:
        """Return False unless that is its client."""
        if client == self._client:
            self._nonce, self._pieces = request.nonce, range(request.piece, request.piece + pieces)
            self._radio.send(request._replace(to=self._peer), (self._peer,))
        return client == self._client

    def on_summary(self, sender: int, summary: Summary) -> None:
        if sender == self._peer and summary.to == self._config.mote:
            self._has_answered = not summary.is_busy
            self._radio.send(summary._replace(to=self._client), (self._client,))

    def on_copy(self, sender: int, copy: Copy) -> None:
        if sender == self._peer and copy.nonce == self._nonce and copy.number in self._pieces:
            self._pieces = range(copy.number + 1, self._pieces.stop)
            self._radio.send(copy, (self._client,))
