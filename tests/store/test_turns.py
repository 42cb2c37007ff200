"""Groups that were in reach by turns hold different pages of a reading, and do not pass for one company."""

import pytest

from frostline.formats.survey import Survey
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
def test_a_reading_goes_again_to_a_quorum_whose_parts_hold_different_pages_of_it(restarts):
    host = MoteHost(config=TWENTY)
    host.offer()
    for first in 7, 10, 13:
        assert rounds_among(host, *range(7), *range(first, first + 3))
    for copies in 1, 0, 0:
        host = host.reboot() if restarts else host
        assert len(rounds_among(host, 0, *range(7, 16))) == copies


@pytest.mark.parametrize("groups", range(2, 12))
def test_however_many_take_turns_each_is_sent_it_once(groups):
    host = MoteHost(config=TWENTY)
    host.offer()
    assert sum(len(rounds_among(host, *range(9), 9 + turn % groups)) for turn in range(60)) == groups


def test_readings_outlive_their_source_in_what_is_left_of_three_groups(tmp_path):
    faults = [
        {"at": at, "until": until, "kind": "partition", "motes": [*range(1, first), *range(first + 5, 16)]}
        for at, until, first in [(0.5, 5, 1), (5, 7, 6), (7, 9, 11)]
    ]
    faults.append(destroy(9, [4, 5, 9, 10, *range(14, 20)]))
    offers = [(2 + number / 11, 0) for number in range(12)]
    keys = {"motes": 20, "neighbours": 19, "k": 12, "quorum": 9, "holders": 4}
    assert_all_home(outliving(tmp_path, offers, faults, 13, **keys), 12)
