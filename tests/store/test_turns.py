"""Groups that were in reach by turns hold different pages of a reading, and do not pass for one company."""

from collections import defaultdict
from random import Random

import pytest

from frostline.formats.survey import Survey
from frostline.mote.store.spreading import COMPANIES_MAX
from frostline.mote.store.store import Store
from tests.mote.test_offers import assert_all_home, destroy, outliving
from tests.support.mote_host import MoteHost

TWENTY = Survey("twenty", 20, 12, "guided", bytes(32), 48, 9, 4).config_of(0)


def rounds_among(host, *motes):
    """Five that cannot seal. Return the positions of the readings that went in them."""
    sent = set()
    for _ in range(5):
        readings, _ = host.mote.source.choose(False, 1)
        host.mote.source.note_spread(readings, len(motes), sum(1 << mote for mote in motes))
        sent |= {one.address for one in readings}
    return sent


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("size", [1, 2, 3, 5])
def test_a_reading_goes_again_to_a_quorum_whose_parts_hold_different_pages_of_it(size, restarts):
    host = MoteHost(config=TWENTY)
    host.offer()
    for first in range(10, 21 - size, size):
        assert rounds_among(host, *range(10 - size), *range(first, first + size))
    for copies in 1, 0, 0:
        host = host.reboot() if restarts else host
        assert len(rounds_among(host, 0, *range(10, 19))) == copies


def copies_for_turns_of(groups):
    host = MoteHost(config=TWENTY)
    host.offer()
    return sum(len(rounds_among(host, *range(9), 9 + turn % groups)) for turn in range(60))


@pytest.mark.parametrize("groups", range(2, COMPANIES_MAX + 1))
def test_groups_that_only_take_turns_are_each_sent_it_once(groups):
    assert copies_for_turns_of(groups) == groups


def test_more_of_them_take_only_room_that_is_to_spare(monkeypatch):
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    assert copies_for_turns_of(COMPANIES_MAX + 1) == 1


@pytest.mark.parametrize("seed", range(20))
def test_whoever_came_and_went_one_page_of_each_reading_does_for_a_quorum_that_stays(seed):
    rng, host, pages = Random(seed), MoteHost(config=TWENTY), defaultdict(list)
    for _ in range(40):
        host = host.reboot() if rng.random() < 0.1 else host
        host.offer()
        motes = {0, *rng.sample(range(1, 20), rng.randint(1, 12))}
        for _ in range(2):
            readings, spared = host.mote.source.choose(False, 1)[0], rng.randrange(4)
            host.mote.source.note_spread(readings, len(motes), sum(1 << mote for mote in motes), spared)
            for one in readings:
                pages[one.address].append((motes, spared))
        assert len(pages) == host.mote.source.pending_count
        for its_pages in pages.values() if len(motes) >= TWENTY.quorum else ():
            assert any(len(motes - holders) <= spared for holders, spared in its_pages)


def test_readings_outlive_their_source_in_what_is_left_of_three_groups(tmp_path):
    faults = [
        {"at": at, "until": until, "kind": "partition", "motes": [*range(1, first), *range(first + 5, 16)]}
        for at, until, first in [(0.5, 5, 1), (5, 7, 6), (7, 9, 11)]
    ]
    faults.append(destroy(9, [4, 5, 9, 10, *range(14, 20)]))
    offers = [(2 + number / 11, 0) for number in range(12)]
    keys = {"motes": 20, "neighbours": 19, "k": 12, "quorum": 9, "holders": 4}
    assert_all_home(outliving(tmp_path, offers, faults, 13, **keys), 12)
