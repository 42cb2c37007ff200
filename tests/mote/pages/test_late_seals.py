"""Whole meshes that lose too many motes to seal, hold their readings, and seal them after a roll call."""

from random import Random

import pytest

from frostline.csv_files import write_rows
from frostline.formats.limits import HOUR_S
from frostline.formats.waves import Offer
from frostline.mote.pages.stakes import Stakes
from frostline.sim.eavesdropping import kind_of
from tests.support.small_mesh import breaches, play_mesh, small_mesh

pytestmark = pytest.mark.slow

SITE = {"motes": 30, "k": 24, "quorum": 10, "holders": 4, "neighbours": 12}
BURIED = list(range(18, 30))
SLIDE = {"at": 1.2, "kind": "destroy", "motes": BURIED}
ROLL_CALL_AT = 12
FLIGHTS = [{"at": 1}, {"at": ROLL_CALL_AT}, {"at": ROLL_CALL_AT + 3.9}]


def backlog_of(run, until_hour=ROLL_CALL_AT - 1):
    dead = run.runner.faults.dead
    return [
        one for one in run.ledger if 2 < one.offer.at_s / HOUR_S < until_hour and one.offer.mote not in dead
    ]


def hours_after_roll_call(entries, at=ROLL_CALL_AT):
    assert entries and all(one.state == "sealed" for one in entries)
    return [one.sealed_at_s / HOUR_S - at for one in entries]


@pytest.fixture
def offered(monkeypatch):
    """When each reading was sent towards a leader, and its age in minutes."""
    sent, offer_readings = [], Stakes.offer_readings

    def watched(stakes, wave, sums):
        cargo = offer_readings(stakes, wave, sums)
        sent.extend((stakes._mote.now_s() / HOUR_S, one[2:]) for one in cargo)
        return cargo

    monkeypatch.setattr(Stakes, "offer_readings", watched)
    return sent


@pytest.mark.parametrize("model", ["ideal", "board"])
def test_a_backlog_seals_within_an_hour_of_the_roll_call_and_is_not_sent_again(tmp_path, offered, model):
    radio = {"model": model, "neighbours": 12, "loss": 0.1}
    run = play_mesh(tmp_path, **SITE, hours=16, radio=radio, fault=[SLIDE], flight=FLIGHTS)
    waits = hours_after_roll_call(backlog_of(run))
    assert min(waits) > 0 and max(waits) < 1
    before = {reading for hour, reading in offered if 2 < hour < ROLL_CALL_AT - 1}
    assert len(before & {reading for hour, reading in offered if hour > ROLL_CALL_AT}) <= len(before) // 50
    assert not breaches(tmp_path)


def test_a_round_with_a_list_and_no_fresh_reading_seals_the_backlog(tmp_path):
    rows = [(2.5 + number / 10, number % 5, Random(number).randbytes(64).hex()) for number in range(50)]
    write_rows(tmp_path / "readings.csv", "at,mote,payload", rows)
    traffic = {"readings": str(tmp_path / "readings.csv")}
    run = play_mesh(tmp_path / "run", **SITE, hours=16, traffic=traffic, fault=[SLIDE], flight=FLIGHTS)
    assert max(hours_after_roll_call(backlog_of(run))) < 1
    assert not breaches(tmp_path / "run")


def test_held_readings_go_again_at_once_when_a_partition_heals(tmp_path):
    """The other side lacks their pages, so no list could seal them."""
    split = {"at": 1.2, "kind": "partition", "motes": BURIED, "until": 6}
    run = play_mesh(tmp_path, **SITE, hours=9, fault=[split], flight=[{"at": 8.9}])
    assert max(hours_after_roll_call(backlog_of(run, 6), 6)) < 2
    assert not breaches(tmp_path)


def test_the_backlog_seals_although_the_leader_of_its_list_dies_as_it_closes(tmp_path):
    offers = []

    def tap(at_s, sender, frame, _heard):
        if at_s > ROLL_CALL_AT * HOUR_S and kind_of(frame) is Offer:
            offers.append((at_s, sender))

    season = SITE | {"hours": 16, "flight": FLIGHTS}
    small_mesh(tmp_path / "trial", tap=tap, **season, fault=[SLIDE]).run_until(ROLL_CALL_AT + 1)
    death = {"at": (offers[0][0] + 0.5) / HOUR_S, "kind": "destroy", "motes": [offers[0][1]]}
    run = play_mesh(tmp_path / "run", **season, fault=[SLIDE, death])
    assert max(hours_after_roll_call(backlog_of(run))) < 2
    assert not breaches(tmp_path / "run")


@pytest.mark.long
def test_each_stripe_seals_its_own_backlog(tmp_path, monkeypatch):
    monkeypatch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 30)
    monkeypatch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)
    site, slide = {"motes": 170, "k": 60, "neighbours": 20}, SLIDE | {"motes": [*range(104, 170)]}
    run = play_mesh(tmp_path, **site, hours=8, fault=[slide], flight=[{"at": 5}, {"at": 7.9}])
    assert run.survey.stripes == 2 and all(one.held_at_s for one in backlog_of(run, 4))
    assert max(hours_after_roll_call(backlog_of(run, 4), 5)) < 2
    assert not breaches(tmp_path)


def troubles(rng):
    """Faults of the survivors during the wait, and around the rounds that have lists."""
    for _ in range(8):
        at = round(rng.choice([rng.uniform(2, ROLL_CALL_AT - 0.5), ROLL_CALL_AT + rng.uniform(0.05, 1.2)]), 4)
        until, motes = at + rng.choice([0.002, 0.3]), rng.sample(range(BURIED[0]), rng.choice([1, 1, 2]))
        yield {"at": at, "motes": motes} | rng.choice(
            [
                {"kind": "crash", "until": until},
                {"kind": "freeze", "until": until},
                {"kind": "wipe", "until": until, "motes": motes[:1]},
                {"kind": "rollback", "until": until, "to": round(rng.uniform(1, at), 4), "motes": motes[:1]},
                {"kind": "corrupt", "blocks": 1, "motes": motes[:1]},
                {"kind": "loss", "until": at + 0.4, "loss": 0.5},
                {"kind": "skew", "hours": rng.choice([-30, 30])},
            ]
        )


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_no_fault_makes_a_late_seal_or_a_later_verdict_false(tmp_path, seed):
    rng = Random(seed)
    some = [{"at": at, "motes": rng.sample(range(BURIED[0]), SITE["quorum"] + 2)} for at in (8, 13.5, 15)]
    flights = sorted(FLIGHTS + some, key=lambda one: one["at"])
    run = play_mesh(tmp_path, **SITE, seed=seed, hours=16, fault=[SLIDE, *troubles(rng)], flight=flights)
    assert sum(one.state == "sealed" for one in backlog_of(run)) > len(backlog_of(run)) // 2
    assert not breaches(tmp_path)
