"""The sensors' client: it offers readings to this machine's motes, and notes what each mote says of them."""

from functools import partial
from typing import Protocol

from frostline.mote.ports import ReadingEvent
from frostline.testbed.ledger import Outcome
from frostline.testbed.process import wire
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.process.rpc import RpcClient
from frostline.testbed.process.wire import Reply
from frostline.testbed.scenario.resolved import Offer


class Book(Protocol):
    """Where the client writes, such as a `Ledger`."""

    def offered(self, offer: Offer, outcome: Outcome, reading: str = "") -> None: ...
    def noticed(self, mote: int, notice: ReadingEvent, now_s: float) -> None: ...


class Sensors:
    """Nothing is heard but during `rpc.listen`."""

    def __init__(self, pool: MotePool, book: Book) -> None:
        self._shared, self._book = pool.shared, book
        self.rpc = RpcClient(pool.client_link, pool.shared, pool.addresses, self._noticed)

    def offer(self, offer: Offer) -> None:
        offer = offer._replace(at_s=self._shared.now_s())
        if self._shared.is_up(offer.mote):
            self.rpc.call(offer.mote, wire.OFFER, offer.payload, partial(self._offered, offer))
        else:
            self._book.offered(offer, "refused")

    def _offered(self, offer: Offer, reply: Reply | None) -> None:
        if reply is None:
            self._book.offered(offer, "unknown")
        elif reply.granted:
            self._book.offered(offer._replace(at_s=reply.at_s), "accepted", reply.body.decode())
        else:
            self._book.offered(offer._replace(at_s=reply.at_s), "refused")

    def _noticed(self, packed: bytes) -> None:
        mote, at_s, notice = wire.unpack_notice(packed)
        self._book.noticed(mote, notice, at_s)
