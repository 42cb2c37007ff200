"""How motes judge the weather, and which readings go first once it has made some late."""

import pytest

from frostline.formats.cargo import reading_in
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import reading_id
from frostline.formats.waves import CALLS, DETOURED, MOTES, SUMS, TRIES, UNHEARD
from frostline.mote.pages.weather import is_fading, is_foggy, is_sparse
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import joined, report_of
from tests.support.small_mesh import small_mesh
from tests.support.stages import branch_of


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
        (sums_of(896, 62, 168, 5), 1, (True, False, True)),
        (sums_of(7_976, 38, 157, 5), 1, (False, False, False)),
        (sums_of(0, 0, 146, 161), 0, (True, True, False)),
        (sums_of(0, 0, 168, 20), 1, (True, False, True)),
        (sums_of(0, 0, 135, 20), 0, (False, False, False)),
    ],
    ids=[
        "fair",
        "flicker",
        "fog",
        "fog's onset",
        "a lull in fog",
        "fog's end",
        "flicker, asleep",
        "fog, asleep",
        "fair, asleep",
    ],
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


@pytest.mark.long
def test_a_leader_that_meets_flicker_floods_again_with_that_forecast_and_seals_its_page(tmp_path):
    flicker = {"at": 0.4, "until": 1, "kind": "fade", "chance": 0.3, "minutes": 1}
    radio = {"neighbours": 8, "loss": 0.1, "model": "board"}
    run = small_mesh(tmp_path, motes=150, k=100, hours=1, radio=radio, fault=[flicker])
    run.run_until(0.72)
    waves = [branch_of(run.mesh.cores[mote]).wave for mote in range(150)]
    assert sum((wave.turn, wave.repeat, wave.forecast.is_fading) == (2, 1, 1) for wave in waves) > 140
    run.run_until(0.95)
    due = [one for one in run.ledger if one.offer.at_s < 0.5 * HOUR_S]
    assert sum(bool(one.sealed_at_s) for one in due) > 0.8 * len(due) > 0
