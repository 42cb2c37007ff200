"""How motes judge the weather, and which readings go first once it has made some late."""

import pytest

from frostline.formats.cargo import reading_in
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import reading_id
from frostline.formats.waves import CALLS, DETOURED, MOTES, SUMS, TRIES, UNHEARD
from frostline.mote.pages.weather import is_fading, is_foggy, is_sparse
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import joined, report_of


def sums_of(calls, unheard, tries, detoured):
    """Of a thousand motes."""
    counts = {MOTES: 1_000, CALLS: calls, UNHEARD: unheard, TRIES: 1_000 * tries, DETOURED: detoured}
    return [counts.get(at, 0) for at in range(SUMS)]


@pytest.mark.parametrize(
    ("sums", "was_sparse", "verdicts"),
    [
        (sums_of(2_546, 55, 137, 10), 1, (False, False, False)),
        (sums_of(3_417, 1_306, 137, 108), 0, (True, True, False)),
        (sums_of(3_613, 496, 170, 15), 0, (True, False, True)),
        (sums_of(3_152, 681, 152, 114), 0, (True, True, True)),
        (sums_of(0, 0, 146, 161), 0, (True, True, False)),
        (sums_of(0, 0, 168, 20), 1, (True, False, True)),
        (sums_of(0, 0, 135, 20), 0, (False, False, False)),
    ],
    ids=["fair", "flicker", "fog", "fog's onset", "flicker, asleep", "fog, asleep", "fair, asleep"],
)
def test_the_sums_of_simulated_rounds_show_their_weather(sums, was_sparse, verdicts):
    assert tuple(judge(sums, was_sparse) for judge in (is_sparse, is_fading, is_foggy)) == verdicts


def test_a_reading_that_can_still_seal_within_three_hours_goes_before_the_backlog_newest_first():
    host, readings = MoteHost(), []
    for hours in 1, 2, 0.5, 1.5:
        readings.append(host.offer())
        host.wait(hours * HOUR_S)
    readings.append(host.offer())
    sent = [reading_id(reading_in(one)) for one in report_of(joined(host, turn=100)).cargo]
    assert sent == [readings[at] for at in (4, 3, 2, 0, 1)]
