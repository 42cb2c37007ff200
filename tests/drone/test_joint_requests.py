"""Short requests that share one exchange."""

from collections import Counter

import pytest

from benchmarks import thin_flight
from frostline.errors import Malformed
from frostline.formats import visit
from frostline.formats.exchange import Exchange, join_requests, replies_in


@pytest.mark.slow
def test_a_real_visit_asks_its_short_questions_in_two_exchanges(monkeypatch):
    asked, expect = Counter(), thin_flight.VirtualRadio.expect

    def count(link, mote, exchange):
        asked[type(exchange.request)] += 1
        expect(link, mote, exchange)

    monkeypatch.setattr(thin_flight.VirtualRadio, "expect", count)
    thin_flight.fly(thin_flight.Basin(300, 80, 2), 0, is_real=True)
    assert asked[visit.JointRequest] == 600
    joined = {visit.FreshnessRequest, visit.KeyGrant, visit.BoardRequest}
    assert not asked.keys() & {*joined, visit.HealthRequest, visit.LinksRequest}


@pytest.mark.parametrize(("size", "count"), [(0, 3), (52, 2), (53, 1)])
def test_a_joint_reply_has_the_first_replies_that_fit_one_frame(size, count):
    replies = [visit.Data(bytes(50)), visit.Data(bytes(size)), visit.Data(b"")]
    joined = visit.join_replies(map(visit.pack_reply, replies))
    assert replies_in(visit.Data(joined)) == replies[:count]
    exchange = Exchange(b"key", b"", visit.JointRequest(b""))
    assert len(list(exchange.fragments(visit.pack_data([joined]), 0))) == 1


def test_an_opening_a_stream_or_a_cut_message_is_not_taken_jointly():
    alone = visit.OpenRequest(8, b"nonce"), visit.LogRequest(0, 0), visit.JointRequest(b"")
    broken = visit.JointRequest(b"\3\4\0"), visit.JointRequest(b"\0")
    for joint in (*(join_requests([one]) for one in alone), *broken):
        with pytest.raises(Malformed):
            visit.requests_in(joint)
