"""A spell in which all links lose a third of their frames, which their own ratings do not show."""

import pytest

from frostline.formats.limits import HOUR_S
from frostline.formats.waves import CALLS, DETOURED, FRESH, MOTES, SUMS, TRIES, UNHEARD
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.pages.weather import is_fading, is_foggy, is_hazy, is_lossy_ground, is_sparse
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import FORECAST, changed
from tests.support.small_mesh import small_mesh


@pytest.mark.parametrize(
    ("calls", "unheard", "tries", "detoured", "verdict"),
    [
        (2_064, 43, 127, 2, False),
        (2_035, 118, 130, 27, False),
        (2_177, 167, 139, 20, True),
        (2_394, 156, 152, 26, True),
        (2_618, 311, 160, 70, True),
        (0, 0, 160, 88, True),
        (2_030, 7, 155, 10, True),
        (0, 0, 168, 4, True),
        (879, 140, 148, 18, False),
        (3_417, 1_306, 147, 108, False),
        (3_613, 496, 170, 15, False),
    ],
    ids=[
        "fair",
        "deaf hubs",
        "its onset",
        "its second round",
        "many unheard",
        "asleep",
        "allowed for",
        "thick",
        "fog's onset",
        "flicker",
        "fog",
    ],
)
def test_the_sums_of_a_thousand_motes_show_a_haze_and_then_no_other_weather(
    calls, unheard, tries, detoured, verdict
):
    counts = {MOTES: 1_000, CALLS: calls, UNHEARD: unheard, TRIES: 1_000 * tries, DETOURED: detoured}
    sums = [counts.get(at, 0) for at in range(SUMS)]
    assert is_hazy(sums, 0) == verdict
    assert not (verdict and any(judge(sums, 0) for judge in (is_sparse, is_fading, is_foggy)))


def test_a_forecast_carries_the_haze_and_nothing_else_with_it():
    hazy = changed(FORECAST.copy(), is_hazy=1).copy()
    assert hazy.is_hazy and changed(hazy, is_hazy=0).pack() == FORECAST.pack()


@pytest.mark.parametrize(("prr", "is_lowered"), [(0.9, True), (0.5, False)])
def test_a_haze_lowers_only_links_whose_ratings_do_not_show_it(prr, is_lowered):
    links = NeighbourTable(0)
    links.meet(1).recall(prr, 50, prr)
    links.refresh()
    links.note_haze(True)
    assert (links.clarity < 0.7, links.clarity == 1) == (is_lowered, not is_lowered)
    links.note_haze(False)
    assert links.clarity == 1


@pytest.mark.parametrize("is_hazy", [False, True])
def test_a_haze_brings_the_next_round_forward_if_a_third_of_a_page_has_gathered(is_hazy):
    host = MoteHost()
    rounds = host.mote.rounds
    rounds._start_turn()
    branch, tally = rounds._owner._wave
    branch._own_sums[FRESH] = readings = rounds._mote.page_readings // 2
    rounds._timetable.forecast.reach = branch.wave.forecast.reach = 1
    host.mote.radio.neighbours.typical_prr = 0.9
    host.mote.radio.neighbours.note_haze(is_hazy)
    closing = rounds._owner._new_closing(branch, tally)
    closing.can_seal = True
    assert closing._should_hurry(readings) == is_hazy


@pytest.mark.long
def test_motes_allow_for_a_haze_while_it_lasts_and_no_longer(tmp_path):
    haze = {"at": 0.7, "until": 2.6, "kind": "loss", "loss": 0.35}
    radio = {"neighbours": 7, "loss": 0.12, "model": "board"}
    run = small_mesh(tmp_path, motes=120, k=100, hours=4.5, radio=radio, fault=[haze])

    def allowing(hour):
        run.run_until(hour)
        return sum(is_lossy_ground(core.rounds._mote.radio) for core in run.mesh.cores.values())

    assert allowing(0.7) < 6 and allowing(2.5) > 114 and allowing(4.4) < 6
    due = [one for one in run.ledger if one.offer.at_s < 2.9 * HOUR_S]
    assert all(one.sealed_at_s and one.sealed_at_s < one.offer.at_s + 1.5 * HOUR_S for one in due)
