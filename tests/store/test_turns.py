"""No pending reading passes for spread among motes that lack it, whoever came and went."""

from collections import defaultdict
from random import Random

import pytest

from frostline.formats.census import GROUPS_MAX
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.survey import Survey
from frostline.mote.store.store import Store
from frostline.sim.flash import deployed
from tests.support.mote.offers import assert_all_home, destroy, outliving
from tests.support.mote_host import MoteHost
from tests.support.store.chips import BadFlash
from tests.support.stored import blocks_of
from tests.support.unsealed_rounds import UnsealedRounds

pytestmark = pytest.mark.slow

TWENTY = Survey("twenty", 20, 12, "guided", bytes(32), 48, 9, 4).config_of(0)


@pytest.fixture
def mesh():
    return UnsealedRounds()


@pytest.fixture
def rounds_among(mesh):
    def hold(host, *motes, rounds=5, is_busy=True):
        """They cannot seal. Return the positions of the readings that went in them."""
        return set().union(*(mesh.hold(host, motes, is_busy=is_busy) for _ in range(rounds)))

    return hold


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("size", [1, 2, 3, 5])
def test_a_reading_goes_again_to_a_quorum_whose_parts_hold_different_pages_of_it(
    rounds_among, size, restarts
):
    host = MoteHost(config=TWENTY)
    host.offer()
    for first in range(10, 21 - size, size):
        assert rounds_among(host, *range(10 - size), *range(first, first + size))
    for copies in 1, 0, 0:
        host = host.reboot() if restarts else host
        assert len(rounds_among(host, 0, *range(10, 19))) == copies


def copies_for_turns_of(rounds_among, groups):
    host = MoteHost(config=TWENTY)
    host.offer()
    return sum(len(rounds_among(host, *range(9), 9 + turn % groups)) for turn in range(60))


@pytest.mark.parametrize("groups", range(2, GROUPS_MAX + 1))
def test_groups_that_only_take_turns_are_each_sent_it_once(rounds_among, groups):
    assert copies_for_turns_of(rounds_among, groups) == groups


def test_more_of_them_take_only_room_that_is_to_spare(rounds_among, monkeypatch):
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    assert copies_for_turns_of(rounds_among, GROUPS_MAX + 1) == 1


@pytest.mark.parametrize("seed", range(20))
def test_whoever_came_and_went_one_page_of_each_reading_does_for_a_quorum_that_stays(mesh, seed):
    rng, host, pages = Random(seed), MoteHost(config=TWENTY), defaultdict(list)
    for _ in range(40):
        host = host.reboot() if rng.random() < 0.1 else host
        host.offer()
        motes = {0, *rng.sample(range(1, 20), rng.randint(1, 12))}
        for _ in range(2):
            spared = rng.randrange(4)
            for position in mesh.hold(host, motes, spared):
                pages[position].append((motes, spared))
        assert len(pages) == host.mote.source.pending_count
        for its_pages in pages.values() if len(motes) >= TWENTY.quorum else ():
            assert any(len(motes - holders) <= spared for holders, spared in its_pages)


@pytest.mark.parametrize("is_busy", [False, True])
@pytest.mark.parametrize("times", range(1, 7))
def test_however_often_a_newcomer_left_too_soon_it_is_served_within_three_hours_of_staying(
    rounds_among, times, is_busy
):
    """In a mesh that `is_busy`, every round has a page."""
    host = MoteHost(config=TWENTY)
    host.offer()
    assert rounds_among(host, *range(10))
    for _ in range(times):
        while not host.mote.source.choose(False, 1)[0]:
            rounds_among(host, *range(11), rounds=1, is_busy=is_busy)
        assert rounds_among(host, *range(10), rounds=2, is_busy=is_busy)
    assert rounds_among(host, *range(11), is_busy=is_busy)


def test_a_mote_that_is_present_and_never_stores_costs_few_copies(mesh):
    host, copies = MoteHost(config=TWENTY), 0
    host.offer()
    for _ in range(90):
        copies += len(mesh.hold(host, range(11), holders=10, is_busy=False))
    assert copies <= 5


@pytest.mark.parametrize("was_spread", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("bad", [range(BLOCK_BYTES), range(1_024, 1_536)], ids=["block", "sector"])
@pytest.mark.parametrize("block", range(3))
def test_readings_that_could_not_be_read_while_others_were_spread_follow(
    rounds_among, block, bad, restarts, was_spread
):
    host = MoteHost(BadFlash(deployed()), config=TWENTY)
    for _ in range(120):
        host.offer()
    if was_spread:
        rounds_among(host, 0, *range(10, 19))
    start = blocks_of(host.mote.state.store.readings.stream)[block] * BLOCK_BYTES
    host.flash.unreadable = range(start + bad.start, start + bad.stop)
    sent = rounds_among(host, *range(10))
    assert 60 < len(sent) < 120 and not rounds_among(host, *range(10))
    host.flash.unreadable = range(0)
    host = host.reboot() if restarts else host
    later = rounds_among(host, *range(10))
    assert len(sent | later) == 120 == len(sent) + len(later)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("byte", [0, 0x55, 0xFF])
@pytest.mark.parametrize("sector", [0, 1, 7, 8, 12, 17])
def test_so_do_those_that_were_misread(rounds_among, sector, byte, restarts):
    host = MoteHost(BadFlash(deployed()), config=TWENTY)
    for _ in range(120):
        host.offer()
    start = blocks_of(host.mote.state.store.readings.stream)[sector // 8] * BLOCK_BYTES + sector % 8 * 512
    sound = host.flash.read(start, 512)
    host.flash.overwrite(start, bytes([byte]) * 512)
    sent = rounds_among(host, *range(10))
    assert 60 < len(sent) < 120 and not rounds_among(host, *range(10))
    host.flash.overwrite(start, sound)
    host = host.reboot() if restarts else host
    later = rounds_among(host, *range(10))
    assert len(sent | later) == 120 == len(sent) + len(later)


def test_readings_outlive_their_source_in_what_is_left_of_three_groups(tmp_path):
    faults = [
        {"at": at, "until": until, "kind": "partition", "motes": [*range(1, first), *range(first + 5, 16)]}
        for at, until, first in [(0.5, 5, 1), (5, 7, 6), (7, 9, 11)]
    ]
    faults.append(destroy(9, [4, 5, 9, 10, *range(14, 20)]))
    offers = [(2 + number / 11, 0) for number in range(12)]
    keys = {"motes": 20, "neighbours": 19, "k": 12, "quorum": 9, "holders": 4}
    assert_all_home(outliving(tmp_path, offers, faults, 13, **keys), 12)


@pytest.mark.parametrize(
    ("motes", "quorum", "quorums"),
    [
        (motes, quorum, quorums)
        for motes, quorum in [(50, 15), (100, 8), (200, 12), (400, 28), (1_000, 50), (3_000, 920)]
        for quorums in (1, 2, 4)
        if (quorums + 1) * quorum <= motes
    ],
)
def test_newcomers_that_take_the_place_of_as_many_are_always_seen(motes, quorum, quorums):
    """As soon as there is one more of them than the code spares, and no sooner."""
    rng, config = Random(1), Survey("many", motes, 6, "guided", bytes(32), 48, quorum, 4).config_of(0)
    for _ in range(20):
        host, mesh, spared = MoteHost(config=config), UnsealedRounds(), rng.randrange(quorum // 2)
        ids, size = rng.sample(range(motes), motes), quorums * quorum
        host.offer()
        assert mesh.hold(host, ids[:size], spared)
        for gone in spared, spared + 1:
            assert not mesh.hold(host, ids[gone : gone + size], spared, is_busy=False)
        assert host.mote.source.choose(False, 1)[0]


@pytest.mark.parametrize("stripes", [1, 2, 5])
@pytest.mark.parametrize("seed", range(6))
def test_under_any_drift_of_the_motes_each_reading_has_a_page_that_any_quorum_decodes(seed, stripes):
    """Motes come and go in each stripe by a few or by many at once, and the source restarts."""
    config = Survey("wide", 6_000, 800 * stripes, "guided", bytes(32)).config_of(0)
    assert config.stripes == stripes
    rng, host, mesh, pages = Random(seed), MoteHost(config=config), UnsealedRounds(), defaultdict(list)
    ids = [range(stripe, 6_000, stripes) for stripe in range(stripes)]
    present = [set(rng.sample(some, config.quorum + 20)) for some in ids]
    for _ in range(25):
        host = host.reboot() if rng.random() < 0.1 else host
        host.offer()
        for some, motes in zip(ids, present, strict=True):
            changed = rng.choice([0, 1, 5, 40, 150])
            motes.difference_update(rng.sample(sorted(motes), changed))
            motes.update(rng.sample(sorted(set(some) - motes), changed))
        for turn in range(2 * stripes + rng.randrange(stripes)):
            stripe, spared = turn % stripes, rng.choice([0, 30, 100])
            for position in mesh.hold(host, present[stripe], spared, stripe=stripe):
                pages[position].append((stripe, set(present[stripe]), spared))
        assert len(pages) == host.mote.source.pending_count
        for its_pages in pages.values():
            assert any(len(present[stripe] - holders) <= spared for stripe, holders, spared in its_pages)


@pytest.mark.parametrize("missing", [0.01, 0.05])
def test_motes_that_only_miss_a_round_now_and_then_cost_no_copy(mesh, missing):
    """Their number never adds up, as it would if each round counted those that missed the one before."""
    rng, copies = Random(1), 0
    host = MoteHost(config=Survey("basin", 3_000, 800, "guided", bytes(32)).config_of(0))
    for turn in range(200):
        if turn % 10 == 0:
            host.offer()
        copies += len(mesh.hold(host, [mote for mote in range(2_000) if rng.random() > missing], 380))
    assert copies == 20


def test_readings_outlive_their_source_among_such_newcomers(tmp_path):
    """Of 100 motes that all hear each other, the source and two groups of eight live."""
    ids = [mote for mote in range(25) if mote % 3]
    faults = [
        destroy(0, set(range(1, 100)).difference(ids)),
        {"at": 0, "kind": "partition", "until": 4, "motes": ids[8:]},
        destroy(4, ids[:8]),
    ]
    keys = {"motes": 100, "neighbours": 99, "k": 6, "quorum": 8}
    assert_all_home(outliving(tmp_path, [(2, 0)] * 5, faults, 8, **keys), 5)
