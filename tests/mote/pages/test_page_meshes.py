"""Whole meshes."""

import pytest

from frostline.formats.frames import Hello
from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Offer
from frostline.mote.events import RoundDecided, RoundStarted
from frostline.mote.pages.context import PERIOD_MAX_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.eavesdropping import kind_of
from tests.support.small_mesh import KindsSent, breaches, play_mesh

pytestmark = pytest.mark.slow

TURN_MINUTES = PERIOD_MAX_S / 60 + 5
BENCH = {"motes": 15, "k": 30, "quorum": 10, "holders": 4, "neighbours": 6, "hours": 4}


def waits_minutes(run, from_hour=0, until_hour=3):
    entries = [one for one in run.ledger if from_hour <= one.offer.at_s / HOUR_S < until_hour]
    entries = [
        one for one in entries if one.outcome == "accepted" and one.offer.mote not in run.runner.faults.dead
    ]
    assert entries and all(one.state == "sealed" for one in entries)
    return [(one.sealed_at_s - one.offer.at_s) / 60 for one in entries]


def count(run, kind):
    return sum(core.telemetry.count(kind) for core in run.mesh.cores.values())


@pytest.mark.parametrize("model", ["ideal", "board"])
def test_a_bench_seals_in_each_turn_and_a_flight_confirms_it(tmp_path, model):
    run = play_mesh(
        tmp_path,
        DEFAULT_PROTOCOL,
        **BENCH,
        radio={"model": model, "neighbours": 6, "loss": 0.1},
        flight=[{"at": 3.9}],
    )
    assert max(waits_minutes(run)) < TURN_MINUTES
    assert count(run, RoundDecided) == 9
    assert not breaches(tmp_path)


def test_the_readings_of_an_owner_that_dies_as_it_closes_seal_in_a_later_turn(tmp_path):
    offers = []

    def tap(at_s, sender, frame, _heard):
        if at_s > HOUR_S and kind_of(frame) is Offer:
            offers.append((at_s, sender))

    play_mesh(tmp_path / "trial", DEFAULT_PROTOCOL, tap=tap, **BENCH)
    death = {"at": (offers[0][0] + 0.001) / HOUR_S, "kind": "destroy", "motes": [offers[0][1]]}
    run = play_mesh(tmp_path / "run", DEFAULT_PROTOCOL, **BENCH, fault=[death], flight=[{"at": 3.9}])
    assert TURN_MINUTES < max(waits_minutes(run)) < 50
    assert not breaches(tmp_path / "run")


@pytest.mark.tour
def test_two_halves_seal_nothing_apart_and_have_one_timetable_once_they_meet(tmp_path):
    split = {"at": 1, "kind": "partition", "motes": list(range(7)), "until": 3}
    keys = BENCH | {
        "quorum": 6,
        "k": 15,
        "neighbours": 14,
        "hours": 6,
        "flight": [{"at": 2.9, "fraction": 1.0}, {"at": 5.9}],
    }
    run = play_mesh(tmp_path, DEFAULT_PROTOCOL, **keys, fault=[split])
    assert not [one for one in run.ledger if one.state == "sealed" and 1.1 < one.sealed_at_s / HOUR_S < 3]
    assert max(waits_minutes(run, 1, 3)) < 180 and max(waits_minutes(run, 4, 5)) < TURN_MINUTES
    assert count(run, RoundStarted) < 3 * (6 + 2) + 5
    assert not breaches(tmp_path)


@pytest.mark.parametrize(
    "kind", [{"kind": "crash"}, {"kind": "rollback", "to": 0.5}, {"kind": "freeze"}], ids=str
)
def test_sealing_resumes_after_all_have_been_down(tmp_path, kind):
    run = play_mesh(
        tmp_path, DEFAULT_PROTOCOL, **BENCH, fault=[{"at": 1, "until": 1.5, **kind}], flight=[{"at": 3.9}]
    )
    assert max(waits_minutes(run, 1.5)) < 45
    assert not breaches(tmp_path)


@pytest.mark.tour
def test_after_a_landslide_readings_wait_for_the_roll_call(tmp_path):
    slide = {"at": 1, "kind": "destroy", "motes": list(range(9, 15))}
    keys = BENCH | {"quorum": 5, "k": 15, "neighbours": 14, "hours": 6, "flight": [{"at": 4}, {"at": 5.9}]}
    run = play_mesh(tmp_path, DEFAULT_PROTOCOL, **keys, fault=[slide])
    assert 60 <= min(waits_minutes(run, 1)) <= max(waits_minutes(run, 1)) < 240
    assert not breaches(tmp_path)


def test_stripes_take_turns_and_each_seals_the_readings_of_all(tmp_path, monkeypatch):
    monkeypatch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 30)
    monkeypatch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)
    run = play_mesh(tmp_path, DEFAULT_PROTOCOL, motes=150, k=60, hours=2, flight=[{"at": 2}])
    assert max(waits_minutes(run, 0, 1)) < TURN_MINUTES
    for mote, core in run.mesh.cores.items():
        assert [name[-1] % 2 for name in core.state.pages.recent] == [run.survey.stripe_of(mote)] * 2
    assert not breaches(tmp_path)


def test_wiped_motes_that_have_been_written_off_do_not_keep_the_roster_from_sealing(tmp_path):
    wipe = {"at": 0.5, "kind": "wipe", "until": 1.2, "motes": list(range(9, 15))}
    run = play_mesh(
        tmp_path,
        DEFAULT_PROTOCOL,
        **BENCH | {"neighbours": 14, "quorum": 6, "k": 15},
        fault=[wipe],
        flight=[{"at": 1}],
    )
    assert all(one.sealed_at_s for one in run.ledger if one.reading and 1.2 < one.offer.at_s / HOUR_S < 3)


def test_a_short_reboot_of_every_mote_leaves_the_timetable_as_it_was(tmp_path):
    keys = BENCH | {
        "hours": 2,
        "radio": {"model": "board", "neighbours": 6, "loss": 0.1},
        "flight": [{"at": 1.9}],
    }
    run = play_mesh(tmp_path, DEFAULT_PROTOCOL, **keys, fault=[{"at": 1.2, "until": 1.21, "kind": "crash"}])
    assert max(waits_minutes(run, 0, 1.5)) < TURN_MINUTES
    assert count(run, RoundStarted) == count(run, RoundDecided) == 2


@pytest.mark.long
def test_a_crowd_that_overfills_every_table_soon_stops_saying_hello(tmp_path):
    sent = KindsSent()
    run = play_mesh(tmp_path, tap=sent.count, motes=60, k=30, neighbours=59, hours=0.4)
    assert sent[Hello] < 50 * 60 and run.ledger.last_seal_s > 0
