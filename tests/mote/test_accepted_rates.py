"""A survey is given only a rate that its motes can seal, when it is made and when it is changed."""

from dataclasses import replace
from random import Random

import pytest

from frostline.drone.resizing import resized, sizing_of
from frostline.drone.state.sizings import Sizings
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.visit import Sizing
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted, last_that, shaped_to_grow
from frostline.sim.scenario.resolve import load_scenario
from tests.support.mote.sites import clique, grid, in_turn, offered, play_site, share_within
from tests.support.stub_motes import write_toy


def site(motes, quorum, k, record_bytes):
    survey = Survey("site", motes, k, DEFAULT_PROTOCOL, bytes(32), 6, quorum, 3)
    return replace(survey, record_bytes=record_bytes, flash_bytes=8 << 20)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_longer_records_are_refused_at_a_rate_that_a_new_survey_could_not_have(seed):
    rng = Random(seed)
    motes, short, long = rng.choice([8, 12, 25, 60]), rng.randint(8, 24), rng.randint(48, 64)

    def highest(record_bytes):
        return last_that(1, 5_000, lambda k: is_accepted(site(motes, motes // 2, k, record_bytes)))

    assert highest(long) < highest(short)
    too_busy = shaped_to_grow(site(motes, motes // 2, rng.randint(highest(long) + 1, highest(short)), short))
    with pytest.raises(UserError, match="can seal only"):
        resized(too_busy, Sizing(0, 0, long))
    quiet = shaped_to_grow(site(motes, motes // 2, highest(long) // 4, short))
    assert resized(quiet, Sizing(0, 0, long)).record_bytes == long


def test_two_teams_changes_are_not_put_together_into_such_a_rate():
    sizings = Sizings()
    sizings.note_made(Sizing(6, 1_200, 12))
    sizings.note_made(Sizing(6, 200, 64))
    assert sizing_of(sizings.applied_to(shaped_to_grow(site(8, 4, 200, 12))))[:3] == (6, 1_200, 12)


def test_such_a_change_stands_if_an_earlier_release_has_made_it():
    sizings = Sizings()
    sizings.note_mote(0, Sizing(6, 1_400, 64))
    changed = sizings.applied_to(shaped_to_grow(site(8, 4, 1_400, 12)))
    assert sizing_of(changed)[:3] == (6, 1_400, 64)
    assert resized(changed, Sizing(7, 0, 0)).window_hours == 7


@pytest.mark.long
@pytest.mark.parametrize("delivery", [0.7, 0.5])
@pytest.mark.parametrize("seed", range(4))
def test_the_highest_rate_of_a_small_site_seals_in_time_on_lossy_links(tmp_path, seed, delivery):
    rng = Random(seed)
    motes, record_bytes = rng.randint(10, 30), rng.choice([28, 64])
    quorum = -(-motes // 2)
    k = last_that(1, 5_000, lambda k: is_accepted(site(motes, quorum, k, record_bytes)))
    survey = {"k": k, "quorum": quorum, "holders": 3, "window_hours": 6, "flash_bytes": 8 << 20}
    rows = in_turn(range(motes), k, 0, 5)
    run = play_site(
        tmp_path, grid(motes, delivery), rows, "ideal", record_bytes, hours=5, seed=seed, **survey
    )
    assert share_within(90, offered(run, 0, 3.5)) >= 0.99


@pytest.mark.long
def test_25_motes_seal_548_readings_an_hour_in_time_on_links_that_lose_half_of_all_frames(tmp_path):
    k = 548
    survey = {"k": k, "quorum": 13, "holders": 8, "window_hours": 6, "flash_bytes": 4 << 20}
    run = play_site(tmp_path, grid(25, 0.5), in_turn(range(25), k, 0, 5), hours=5, **survey)
    assert share_within(90, offered(run, 0, 3.5)) >= 0.99


@pytest.mark.long
def test_a_relay_that_spends_its_frames_on_poor_links_makes_no_other_motes_readings_late(tmp_path):
    """Motes 9 to 11 each have one poor link to the nine sound motes, and a seal needs none of them."""
    edges = (9, 0), (10, 0), (11, 1)
    links = clique(range(9)) + [link for a, b in edges for link in ((a, b, 0.6), (b, a, 0.4))]
    rows = in_turn(range(9), 280, 1.2, 8) + in_turn(range(9, 12), 18, 1.2, 8)
    survey = {"k": 300, "quorum": 6, "holders": 3, "window_hours": 24, "flash_bytes": 1 << 20}
    runs = [play_site(tmp_path / str(seed), links, rows, hours=8, seed=seed, **survey) for seed in (1, 2, 3)]
    assert min(share_within(90, offered(run, 0, 6.5, range(9))) for run in runs) >= 0.99


def test_a_scenarios_rate_is_judged_on_the_radio_that_will_play_it(tmp_path):
    survey = {"k": 3_000, "quorum": 50, "holders": 8, "record_bytes": 28, "flash_bytes": 4 << 20}
    scenario = write_toy(tmp_path, motes=100, neighbours=10, **survey)
    assert load_scenario(scenario, radio="board").board
    with pytest.raises(UserError, match="2000 or less"):
        load_scenario(scenario)


@pytest.mark.long
@pytest.mark.parametrize("record_bytes", [2, 4, 8])
def test_the_highest_rate_of_very_short_records_seals_in_time(tmp_path, record_bytes):
    """A page counts each of them as longer than it is, but a batch holds them by their true length."""
    k = last_that(1, 5_000, lambda k: is_accepted(site(9, 3, k, record_bytes)))
    survey = {"k": k, "quorum": 3, "holders": 2, "window_hours": 6, "flash_bytes": 8 << 20}
    run = play_site(
        tmp_path, grid(9, 1), in_turn(range(9), k, 0, 5), "ideal", record_bytes, hours=5, **survey
    )
    assert share_within(90, offered(run, 0, 3.5)) >= 0.99
