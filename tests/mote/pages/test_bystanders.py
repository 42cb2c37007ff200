"""What one sensor marks, or what was offered earlier, makes no other reading late.

A site is played twice, without the disturbance and with it, to show that the site itself is good enough.
"""

from math import inf
from random import Random

import pytest

from frostline.formats.limits import HOUR_S
from tests.support.mote.sites import clique, in_turn, offered, play_site, share_within

SOUND = range(9)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_urgent_sensors_behind_a_poor_link_make_no_other_reading_late(tmp_path, seed):
    """Mote 9 has one poor link to the nine sound motes. A second sensor hears only mote 9."""
    rng = Random(seed)
    sensors = [9, 10][: 1 + seed % 2]
    k, out, back = (450, 0.55, 0.55) if seed < 3 else (120, 0.9, 0.2)
    links = [*clique(SOUND), *clique(sensors), (9, 0, out), (0, 9, back)]
    starts = {mote: 1.2 + rng.random() / 6 for mote in sensors}
    survey = {"k": k, "quorum": 6, "holders": 3, "window_hours": 24, "flash_bytes": 1 << 20}
    for urgent in 0, 1:
        rows = in_turn(SOUND, 0.9 * k - 6 * len(sensors), 1.2, 7)
        rows += [row for mote in sensors for row in in_turn([mote], 6, starts[mote], 7, urgent)]
        run = play_site(tmp_path / str(urgent), links, rows, hours=7, seed=seed, **survey)
        assert share_within(90, offered(run, 0, 5.5, SOUND)) >= 0.99, urgent


@pytest.mark.long
@pytest.mark.parametrize("seed", range(2))
def test_an_urgent_sensor_that_lacks_the_held_pages_does_not_keep_them_from_sealing(tmp_path, seed):
    """Five of twelve motes are buried, and mote 7 is down until shortly before the roll call."""
    faults = [
        {"at": 0.1, "kind": "destroy", "motes": [*range(8, 13)]},
        {"at": 0.1, "kind": "crash", "until": 10.5, "motes": [7]},
    ]
    season = {"hours": 13.8, "seed": seed, "fault": faults, "flight": [{"at": 11.7}]}
    survey = {"k": 72, "quorum": 6, "holders": 4, "flash_bytes": 1 << 20}
    for urgent in 0, 1:
        rows = in_turn(range(7), 66, 0.2, 13.8) + in_turn([7], 4.5, 11.2, 13.8, urgent)
        run = play_site(tmp_path / str(urgent), clique(range(13)), rows, **season, **survey)
        sealed_s = [one.sealed_at_s or inf for one in offered(run, 0, 11.7, range(7))]
        assert min(sealed_s) > 11.7 * HOUR_S
        assert sum(at_s < 13.7 * HOUR_S for at_s in sealed_s) >= 0.99 * len(sealed_s), urgent


@pytest.mark.longest
@pytest.mark.parametrize(("seed", "times", "spell"), [(0, 1.9, 38), (1, 1.7, 44), (2, 3, 38)])
def test_an_earlier_overload_makes_no_reading_late(tmp_path, seed, times, spell):
    """The window nearly fills the flash. The hour in which the overload ends is over k, and is not judged."""
    rng, k, hours = Random(seed), 66, spell + 16
    usual = [(rng.uniform(spell, hours), rng.randrange(6), 0) for _ in range(16 * k * 9 // 10)]
    season = {"hours": hours, "seed": seed, "flight": [{"at": 0.1}, {"at": spell / 2}, {"at": spell}]}
    survey = {"k": k, "quorum": 4, "holders": 2, "window_hours": 48}
    for load in 0.9, times:
        rows = in_turn(range(6), load * k, 0, spell) + usual
        run = play_site(tmp_path / str(load), clique(range(6)), rows, **season, **survey)
        assert share_within(90, offered(run, spell + 1, hours - 1.5)) >= 0.99, load


@pytest.mark.slow
def test_an_earlier_upload_does_not_turn_urgent_rounds_off(tmp_path):
    upload = [(0.5, mote, 0) for mote in range(8) for _ in range(118)]
    alarms = [(7 + 1.1 * number, number, 1) for number in range(4)]
    rows = in_turn(range(8), 28, 0, 11) + upload + alarms
    run = play_site(tmp_path, clique(range(8)), rows, hours=11, k=30, quorum=4, holders=2, window_hours=70)
    assert share_within(3, [offered(run, at - 1e-4, at + 1e-4, [mote])[0] for at, mote, _ in alarms]) == 1


@pytest.mark.long
@pytest.mark.parametrize(("quorum", "holders"), [(3, 3), (4, 2), (3, 5)])
def test_readings_become_held_once_a_neighbour_that_was_down_is_back(tmp_path, quorum, holders):
    """Just enough motes survive to hold a page, and too few to seal one."""
    alive = max(quorum, holders) + 1
    faults = [
        {"at": 0, "kind": "destroy", "motes": [*range(alive, 2 * alive)]},
        {"at": 1, "kind": "crash", "until": 4.5, "motes": [1]},
    ]
    survey = {"k": 120, "quorum": quorum, "holders": holders, "window_hours": 12}
    run = play_site(
        tmp_path, clique(range(2 * alive)), in_turn([0], 114, 0, 11), hours=11, fault=faults, **survey
    )
    assert not any(one.sealed_at_s for one in run.ledger)
    assert all(one.outcome == "accepted" for one in offered(run, 6.5, 11))
    assert all(one.held_at_s for one in offered(run, 0, 10) if one.outcome == "accepted")
