"""Frames are lost and replayed by someone without the key, while motes restart. The flashes are judged."""

from random import Random

import pytest

from frostline.drone.runs import MoteLog
from frostline.formats import page_log
from frostline.formats.batch import bodies_of
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.page import Page
from tests.support.mote.page_links import SURVEY, Seven
from tests.support.mote_host import MoteHost

CLOSE = Closing.close


def besiege(seed, monkeypatch):
    """Return how many readings sealed."""
    rng, mesh, pages, payloads, recorded = Random(seed), Seven(), {}, {}, []
    reach, loss, echoes = rng.choice([1, 2, 6]), rng.choice([0.05, 0.3]), rng.choice([1, 5])

    def close_and_note(closing, before):
        terms, batches = CLOSE(closing, before)
        if batches:
            name = closing._branch.wave.name
            pages[name] = Page(closing._mote.config, closing._mote.shape, name, terms)
            pages[name].add_batches(0, b"".join(batches))
        return terms, batches

    def passes(sender, receiver, frame):
        if not recorded or recorded[-1] != (sender, frame):
            recorded.append((sender, frame))
        return abs(sender - receiver) <= reach and rng.random() > loss

    monkeypatch.setattr(Closing, "close", close_and_note)
    mesh.passes, mesh.delay_s = passes, rng.choice([0.1, 1])
    for _ in range(1_500):
        heard, mote = len(recorded), rng.randrange(7)
        mesh.wait(10)
        is_busy = len(recorded) > heard + 12
        for sender, frame in rng.choices(recorded[-rng.choice([10, 100, 10_000]) :], k=echoes * is_busy):
            for host in mesh.hosts[:sender] + mesh.hosts[sender + 1 :]:
                host.call("receive_frame", sender, frame)
        if rng.random() < 0.03:
            payload = rng.randbytes(PAYLOAD_BYTES)
            payloads[mesh.hosts[mote].offer(payload)] = payload
        elif is_busy and mote % 2 and rng.random() < 0.05:
            host = mesh.hosts[mote]
            host.flash.cut_power(rng)
            mesh.hosts[mote] = MoteHost(host.flash, host.clock_s, host.config, rng=Random(rng.random()))
            mesh.hosts[mote].notices += host.notices

    holders = dict.fromkeys(pages, 0)
    for mote, host in enumerate(mesh.hosts):
        items = host.visit().page_items
        [votes] = MoteLog.of(items, 0).series
        assert votes == [name for name in pages if name in votes] and not host.mote.state.is_disowned
        stored = {record[1:] for record, _ in page_log.parse_items(items)}
        for name in votes:
            page = Page(host.config, host.mote.shape, name, pages[name].terms)
            assert {name + share for share in page.shares_in(pages[name].take_piece(mote))} <= stored
            holders[name] += 1
    backed = [
        page for name, page in pages.items() if 7 - holders[name] + page.plan.blind_max() < SURVEY.quorum
    ]
    saved = {body[-PAYLOAD_BYTES:] for page in backed for batch in page.batches for body in bodies_of(batch)}
    assert {payloads[reading] for reading in mesh.sealed()} <= saved
    return len(mesh.sealed())


@pytest.mark.slow
def test_every_share_is_true_and_in_order_and_every_seal_is_backed(monkeypatch):
    assert sum(besiege(seed, monkeypatch) for seed in (0, 17, 25))
