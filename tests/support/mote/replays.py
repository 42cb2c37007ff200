"""Open a visit to one mote."""

from frostline.formats.exchange import Exchange
from frostline.formats.version import FORMAT
from frostline.formats.visit import FreshnessRequest, OpenRequest
from tests.support.mote_host import MoteHost


def open_a_visit(host: MoteHost, nonce: bytes = bytes(8)) -> Exchange:
    """A request that the drone could send next."""
    key = host.config.own_key
    assert host.ask(Exchange(key, b"", OpenRequest(FORMAT, nonce)).request_frame(0))
    return Exchange(key, host.mote._visit_server._challenge, FreshnessRequest())
