"""A refill stores no copy that is made of the pieces of two different answers."""

import pytest

from frostline.coding.shares import Coding
from frostline.formats import page_log
from frostline.formats.frames import Copy, CopyRequest
from frostline.formats.share import pack_shares
from frostline.mote.refill.serving import PIECES_AT_ONCE
from frostline.mote.store.pages import SHARE_BYTES_MAX
from tests.support.mote.refill_frames import ENTRY, give, repairing
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import SURVEY


@pytest.mark.slow
@pytest.mark.parametrize("then", [1, 2], ids=["a peer with another history", "a carrier's next peer"])
def test_shares_that_have_the_same_name_and_position_are_not_spliced(then):
    host, true = repairing(), []
    for burst, mote in enumerate((1, then)):
        peer = MoteHost(config=SURVEY.config_of(mote))
        shares = pack_shares(Coding(1, 1, 1, 1), 0, 0, [bytes([1 + burst]) * 99] * 12, SHARE_BYTES_MAX)
        peer.mote.state.pages.add_share(ENTRY.pack(), shares, True, 0)
        true += [(mote, share) for share in shares]
        peer.hear(0, host.said(CopyRequest)[0]._replace(to=mote, piece=burst * PIECES_AT_ONCE))
        give(host, peer.said(Copy))
    copies = [page_log.parse_copy(one.record) for one in host.mote.state.store.copies.entries() if one.record]
    assert copies and all((mote, record[page_log.NAMED_BYTES :]) in true for mote, record in copies)
