"""What hosts' events are taken to say of them. Four hosts stand in a row, and the run lasts 10,000 s."""

import math

from frostline.testbed.cluster.config import ClusterConfig
from frostline.testbed.cluster.events import Booted, HostEvent, Incarnation, Polled, Silence, Stalled, Traffic
from frostline.testbed.cluster.outages import Outage, find_outages

END_S = 10_000.0
CONFIG = ClusterConfig("", "toy", 4, 0.0, 360.0, END_S)
PEERS = [{1}, {0, 2}, {1, 3}, {2}]


def incarnation(
    host: int, *more: HostEvent, at_s: float = 0, as_of_s: float | None = None, until_s: float = END_S
) -> Incarnation:
    booted = Booted(at_s, as_of_s)
    return Incarnation(host, booted, [booted, *more, poll(until_s)])


def poll(at_s: float, *silences: Silence) -> Polled:
    return Polled(at_s, 0, 0, 0, Traffic(), list(silences))


def missed(peer: int, since_s: float, until_s: float) -> Polled:
    return poll(until_s, Silence(peer, since_s, until_s, True))


def outages(*incarnations: Incarnation) -> list[Outage]:
    """The hosts not given lived through it all."""
    others = set(range(4)) - {one.host for one in incarnations}
    return find_outages(CONFIG, PEERS, [*incarnations, *map(incarnation, others)], END_S)


def test_a_calm_run_has_none() -> None:
    assert outages() == []


def test_a_host_lived_until_a_peer_last_heard_it() -> None:
    found = outages(
        incarnation(3, until_s=1_000), incarnation(2, missed(3, 1_400, 2_000), missed(3, 1_400, END_S))
    )
    assert found == [Outage(1_400, math.inf, "destroy", (3,))]


def test_the_disk_that_a_host_comes_back_with_names_its_outage() -> None:
    for as_of_s, kind, to_s in (995, "crash", 0), (None, "wipe", 0), (400, "rollback", 400):
        found = outages(incarnation(3, until_s=1_000), incarnation(3, at_s=2_000, as_of_s=as_of_s))
        assert found == [Outage(1_000, 2_000, kind, (3,), to_s)]


def test_a_host_that_starts_late_is_blank_and_one_that_never_does_is_gone() -> None:
    found = find_outages(CONFIG, PEERS, [incarnation(0), incarnation(1), incarnation(2, at_s=500)], END_S)
    assert found == [Outage(0, 500, "wipe", (2,)), Outage(0, math.inf, "destroy", (3,))]


def test_a_stall_explains_its_silences_even_where_it_parts_the_others() -> None:
    stalled = incarnation(1, Stalled(3_000, 2_000), missed(0, 1_995, 3_005), missed(2, 1_995, 3_005))
    found = outages(stalled, incarnation(0, missed(1, 1_998, 3_002)), incarnation(2, missed(1, 1_998, 3_002)))
    assert found == [Outage(2_000, 3_000, "freeze", (1,))]


def test_hosts_that_live_but_are_not_heard_are_in_a_partition() -> None:
    assert outages(incarnation(2, missed(3, 2_000, 3_000))) == [Outage(2_000, 3_000, "partition", (3,))]
    found = outages(incarnation(1, missed(2, 2_000, 3_000)), incarnation(2, missed(1, 2_001, 3_001)))
    assert found == [Outage(2_000, 3_001, "partition", (2, 3))]


def test_a_host_whose_last_events_are_lost_is_not_held_to_them() -> None:
    heard = incarnation(2, missed(3, 7_000, 8_000))
    untold = Outage(1_000, 7_000, "freeze", (3,), is_untold=True)
    assert outages(incarnation(3, until_s=1_000), heard) == [untold, Outage(7_000, math.inf, "destroy", (3,))]
    found = outages(incarnation(3, until_s=1_000), incarnation(3, at_s=8_000), heard)
    assert found == [untold, Outage(7_000, 8_000, "wipe", (3,))]
