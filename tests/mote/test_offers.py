"""No reading starves at its source while pages have room for it, whatever else that source has."""

from itertools import permutations
from math import inf
from random import Random

import pytest

from frostline.csv_files import write_rows
from frostline.mote.store.spreading import Spreading
from tests.support.known import known_bug, promised
from tests.support.mote.offers import (
    AMPLE,
    assert_all_home,
    destroy,
    longest_wait_at_a_hub,
    outliving,
    waits_of,
)
from tests.support.mote.schedules import one_source, traffic
from tests.support.small_mesh import play_mesh
from tests.support.store.thin_mote import accepted, home

pytestmark = pytest.mark.long


def test_one_source_may_take_all_of_k(tmp_path):
    keys = AMPLE | {"motes": 56, "k": 800, "quorum": 40, "window_hours": 12, "hours": 6}
    run = play_mesh(tmp_path / "run", traffic=traffic(tmp_path, one_source(800, 6)), **keys)
    assert max(waits_of(run, 0, 4.5)) < 1.5


def test_and_spreads_as_many_while_nothing_can_seal(tmp_path):
    keys = {"motes": 40, "k": 600, "quorum": 20, "window_hours": 12}
    assert_all_home(outliving(tmp_path, one_source(590, 9), [destroy(0.5, range(21, 40))], 9, **keys), 2_800)


@pytest.mark.parametrize(
    ("delivery", "seed"), [(0.8, 1), (0.8, 3), pytest.param(0.7, 1, marks=known_bug("S29"))]
)
def test_a_relay_with_few_motes_behind_it_lifts_all_of_a_busy_source(tmp_path, delivery, seed):
    """On a grid of eight columns, each mote hears those around it."""
    pairs = permutations(range(56), 2)
    links = [(a, b, delivery) for a, b in pairs if abs(a % 8 - b % 8) < 2 and abs(a // 8 - b // 8) < 2]
    write_rows(tmp_path / "motes.csv", "id,x,y", [(n, n % 8 * 50, n // 8 * 50) for n in range(56)])
    write_rows(tmp_path / "links.csv", "src,dst,delivery", links)
    files = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv")},
        "traffic": traffic(tmp_path, one_source(780, 8, 19)),
    }
    survey = {"k": 800, "quorum": 40, "holders": 8, "window_hours": 12}
    waits = waits_of(play_mesh(tmp_path / "run", seed=seed, hours=8, **survey, **files), 0, 6.5)
    with promised():
        assert sum(wait > 1.5 for wait in waits) <= len(waits) / 100


@pytest.mark.parametrize("fog_hours", [3, 8])
def test_readings_that_no_other_mote_has_go_before_any_repeat(tmp_path, fog_hours):
    hours = 8 + fog_hours
    offers = [(number / 35, number % 4) for number in range(35, 35 * hours)]
    fog = {"at": 4, "kind": "loss", "loss": 1, "until": 4 + fog_hours}
    keys = {"motes": 8, "neighbours": 7, "k": 70, "quorum": 3}
    assert_all_home(outliving(tmp_path, offers, [destroy(0.9, range(4, 8)), fog], hours, **keys), 55)


def after_a_group_has_grown(folder, joining: int):
    """Of 36 motes 24 live, with a quorum of 12. So many of them join the source's side late."""
    cut = {"at": 0.5, "kind": "partition", "motes": list(range(24 - joining, 24)), "until": 4}
    faults = [destroy(0.5, range(24, 36)), cut, destroy(7.9, range(1, 12))]
    return outliving(folder, [(2, 0)] * 10, faults, 8, motes=36, k=120, quorum=12)


@pytest.mark.parametrize("joining", [1, 4, 6, 8, 11])
def test_motes_that_join_later_get_the_pending_readings(tmp_path, joining):
    assert_all_home(after_a_group_has_grown(tmp_path, joining), 10)


def test_the_checker_sees_it_if_they_do_not(tmp_path, monkeypatch):
    monkeypatch.setattr(Spreading, "due", lambda _: iter(()))
    breach, sooner = after_a_group_has_grown(tmp_path, 11).breaches
    assert "only 0 of 10 readings that were offered 90 minutes before" in sooner
    assert "only 0 of 10 pending readings outlived their sources" in breach


FILE = [(2, 0)] * 3_000
LIVE = [(0.99 + number / 12, number % 2) for number in range(12 * 8)]
SMALL = AMPLE | {"motes": 6, "neighbours": 5, "k": 36, "quorum": 3, "hours": 9}


def test_live_readings_seal_in_time_on_both_sides_of_a_loggers_file(tmp_path):
    run = play_mesh(tmp_path / "run", traffic=traffic(tmp_path, FILE + LIVE), **SMALL)
    assert inf in waits_of(run, 1.999, 2.001), "the file has gone too soon to hold anything up"
    assert max(waits_of(run, 0, 1.999) + waits_of(run, 2.001, 7.5)) < 1.5


def test_and_are_spread_in_time_while_nothing_can_seal(tmp_path):
    faults = [destroy(0.5, range(4, 8)), destroy(8.9, [0, 1])]
    keys = SMALL | {
        "motes": 10,
        "neighbours": 9,
        "fault": [*faults, destroy(0.5, [8])],
        "flight": [{"at": 9}],
    }
    run = play_mesh(tmp_path / "run", traffic=traffic(tmp_path, FILE + LIVE), **keys)
    file = accepted(run, 2.001).keys() - accepted(run, 1.999).keys()
    assert file - home(run).keys(), "the file has gone too soon to hold anything up"
    assert accepted(run, 7.5).keys() - file <= home(run).keys()


@pytest.mark.parametrize("camps", [3, 5, 8, 13, 20])
def test_a_hub_that_joins_several_camps_has_frames_enough(tmp_path, camps):
    assert longest_wait_at_a_hub(tmp_path, camps) < 1.5


def test_so_has_the_hub_of_a_star_under_half_that_load(tmp_path):
    assert longest_wait_at_a_hub(tmp_path, 39, k=120) < 1.5


def drawn_history(folder, seed: int):
    """Half of the motes are dead. The others are parted, down or in fog by turns, until three hours before
    the busiest source dies. All but a quorum die with it."""
    rng = Random(seed)
    motes = rng.choice([12, 20, 36, 48, 70, 100])
    living = [0, *rng.sample(range(1, motes), motes // 2 - 1)]
    quorum, k = rng.randint(max(3, motes // 8), len(living) - 2), rng.choice([10, 30, 60])
    offers = [(n / k, rng.choice([0, rng.choice(living)])) for n in range(k, 15 * k)]
    faults = [destroy(0, set(range(motes)).difference(living))]
    for _ in range(rng.randint(1, 6)):
        at, until = sorted(rng.uniform(0.5, 11.8) for _ in range(2))
        hit = rng.sample(living, rng.randint(1, len(living) // 2))
        kind = rng.choice([{"kind": "partition"}, {"kind": "crash"}, {"kind": "loss", "loss": 0.9}])
        faults.append({"at": at, "until": until, "motes": hit} | kind)
    faults.append(destroy(14.9, rng.sample(living[1:], rng.randint(0, len(living) - 1 - quorum)) or [0]))
    keys = {"motes": motes, "neighbours": min(motes - 1, 24), "k": k, "quorum": quorum, "seed": seed}
    return outliving(folder, offers, faults, 15, loss=0.1, **keys)


@pytest.mark.parametrize("seed", range(7, 16))
def test_pending_readings_outlive_their_source_in_drawn_histories(tmp_path, seed):
    assert_all_home(drawn_history(tmp_path, seed), 25)


def test_a_backlog_that_three_hours_of_frames_cannot_repeat_holds_up_no_reading_since_the_joining(tmp_path):
    """A source may send 4,500 frames in that time, and has over 6,000 readings whose holders have all died.

    Promise 3 owes only those that it accepted while it was joined to the survivors.
    """
    cut = {"at": 0, "kind": "partition", "until": 40, "motes": [*range(11, 21)]}
    faults = [destroy(0, range(21, 42)), cut, destroy(40, range(1, 11)), destroy(43.4, [0])]
    keys = AMPLE | {"motes": 42, "neighbours": 28, "k": 160, "quorum": 10, "flight": [{"at": 43.5}]}
    run = play_mesh(
        tmp_path / "run", hours=43.5, traffic=traffic(tmp_path, one_source(158, 41)), fault=faults, **keys
    )
    before, by_then = accepted(run, 40).keys(), accepted(run, 40.4).keys()
    assert len(before) > 6_000 and len(by_then - before) > 50
    assert by_then - before <= home(run).keys()
    assert len(before & home(run).keys()) > 1_000
    assert not any(one.sealed_at_s for one in run.ledger)


@pytest.mark.parametrize("seed", range(6))
def test_they_outlive_it_where_drawn_newcomers_take_the_place_of_as_many(tmp_path, seed):
    """The number of motes never changes, and in the end only a quorum with all the newcomers is left."""
    rng = Random(seed)
    motes, quorum = rng.choice([(80, 12), (120, 30), (150, 32)])
    ids, changed = rng.sample(range(1, motes), motes - 1), rng.randint(quorum // 2, quorum)
    coming, going, staying = (
        ids[:changed],
        ids[changed : 2 * changed],
        ids[2 * changed : changed + quorum + 2],
    )
    faults = [
        destroy(0, ids[changed + quorum + 2 :]),
        {"at": 0, "kind": "partition", "until": 4, "motes": coming},
        destroy(4, going),
        destroy(7.9, staying[:2]),
    ]
    keys = {"motes": motes, "neighbours": motes - 1, "k": 30, "quorum": quorum, "seed": seed}
    assert_all_home(outliving(tmp_path, [(1 + n / 10, 0) for n in range(20)], faults, 8, **keys), 20)
