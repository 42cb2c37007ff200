"""Small likenesses of large surveys: stripes, with fewer readings to a stripe, and the larger field."""

from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from random import Random

import pytest

from frostline.audit.check import check_run
from frostline.drone.decode import decode
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote import sizes
from frostline.mote.shape_search import best_shape
from frostline.sim.simulator import Simulator
from tests.support.drone.flights import fly, real
from tests.support.mote.scale import STRIPED, batches_on, three_stripes
from tests.support.mote.schedules import traffic
from tests.support.ram_tables import assert_small_tables_are_small, assert_within_caps
from tests.support.small_mesh import CORNER, breaches, play_mesh, small_mesh
from tests.support.store.thin_mote import accepted, home

__all__ = ["three_stripes"]  # a fixture

pytestmark = pytest.mark.slow

STORM = [
    {"at": 0.45, "kind": "crash", "fraction": 0.03, "until": 0.47},
    {"at": 1.0, "kind": "rollback", "fraction": 0.03, "to": 0.3, "until": 1.1},
    {"at": 1.2, "kind": "wipe", "fraction": 0.02, "until": 1.25},
    {"at": 1.2, "kind": "corrupt", "fraction": 0.02, "bits": 200},
    {"at": 1.3, "kind": "echo", "until": 1.8, "chance": 0.2, "delay": 0.1},
]


def sealed_hours(simulator: Simulator) -> set[int]:
    return {int(entry.sealed_at_s // HOUR_S) for entry in simulator.ledger if entry.sealed_at_s}


@pytest.mark.long
def test_stripes_keep_every_promise_through_a_storm_and_a_landslide(tmp_path: Path) -> None:
    slide = [{"at": 2, "kind": "destroy", "disc": CORNER}, {"at": 2, "kind": "destroy", "fraction": 0.15}]
    flights = [{"at": 2.001, "fraction": 1}, {"at": 3}, {"at": 4.5}]
    simulator = play_mesh(tmp_path, **STRIPED, hours=4.5, fault=STORM + slide, flight=flights)
    survey = simulator.survey
    assert sealed_hours(simulator) >= {0, 1, 3} and 2 not in sealed_hours(simulator)
    for mote, core in simulator.mesh.cores.items():
        assert {name.nonce % 3 for name in batches_on(simulator, mote)} == {survey.stripe_of(mote)}
        assert_within_caps(core)
        assert_small_tables_are_small(core)
    assert {finding.verdict for finding in check_run(tmp_path).values()} == {"kept"}


@pytest.mark.parametrize("seed", range(2))
def test_pending_readings_reach_newcomers_that_take_the_place_of_as_many(tmp_path: Path, seed: int) -> None:
    """Nothing can seal. Each stripe is as large after the change as before, and only newcomers are left."""
    ids = Random(seed).sample(range(300), 300)
    going, coming, sources = ids[:120], ids[120:240], ids[240:244]
    faults = [
        {"at": 0, "kind": "destroy", "motes": ids[244:]},
        {"at": 0, "kind": "crash", "until": 4, "motes": coming},
        {"at": 4, "kind": "destroy", "motes": going},
        {"at": 7, "kind": "destroy", "motes": sources},
    ]
    offers = traffic(tmp_path, [(1 + number / 12, sources[number % 4]) for number in range(24)])
    keys = {"neighbours": 30, "flash_bytes": 1 << 22, "seed": seed, "traffic": offers}
    run = play_mesh(tmp_path / "run", **STRIPED, **keys, hours=7.1, fault=faults, flight=[{"at": 7.1}])
    assert run.survey.stripes == 3 and not sealed_hours(run)
    assert home(run) == accepted(run) and len(accepted(run)) == 24


def test_a_quorum_picked_by_stripe_is_never_called_complete(tmp_path: Path) -> None:
    simulator = play_mesh(tmp_path, **STRIPED, hours=1.2, flight=[{"at": 1.2}])
    survey = simulator.survey
    files = {int(path.stem): path.read_bytes() for path in (tmp_path / "flights" / "0").glob("*.bin")}
    picked = [file for mote, file in files.items() if survey.stripe_of(mote)]
    assert len(picked) >= survey.quorum
    assert {hour.verdict for hour in decode(survey, picked).hours} == {"unconfirmed"}
    assert decode(survey, files.values()).complete


@pytest.mark.long
def test_a_wiped_mote_refills_through_neighbours_of_other_stripes(tmp_path: Path) -> None:
    plain = small_mesh(tmp_path / "plain", **STRIPED)
    links, stripe_of = plain.scenario.basin.links, plain.survey.stripe_of
    lonely = [m for m, near in enumerate(links) if all(stripe_of(n) != stripe_of(m) for n, _ in near)]
    mote = max(lonely, key=lambda mote: len(links[mote]))
    wipe = {"at": 1.5, "kind": "wipe", "motes": [mote], "until": 1.55}
    simulator = small_mesh(tmp_path / "run", **STRIPED, hours=2.2, fault=[wipe])
    simulator.run_until(1.49)
    before = batches_on(simulator, mote)
    simulator.run()
    assert before and before <= batches_on(simulator, mote)


def test_the_checker_catches_a_stripe_that_seals_against_the_whole_quorum(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Nothing seals against more than a stripe's members, so this takes nearly all of those for it."""
    config = Survey.config_of
    monkeypatch.setattr(Survey, "config_of", lambda survey, mote: replace(config(survey, mote), quorum=98))
    play_mesh(tmp_path, **STRIPED, hours=0.7, flight=[{"at": 0.7}])
    assert any("adversary" in breach for breach in breaches(tmp_path)["2"])


@pytest.mark.long
def test_the_larger_field_keeps_every_promise_through_a_storm(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(sizes, "search_shape", cache(partial(best_shape, degree=2)))
    storm = [fault | {"fraction": 0.01} for fault in STORM]
    simulator = play_mesh(tmp_path, motes=600, k=20, hours=4.5, fault=storm, flight=[{"at": 4.5}])
    assert simulator.mesh.cores[0].shape.degree == 2
    findings = check_run(tmp_path)
    assert {finding.verdict for finding in findings.values()} == {"kept"}
    assert findings["+"].figures["refills"]


@pytest.mark.long
def test_a_flight_in_frames_goes_on_until_it_has_enough_of_every_stripe(tmp_path: Path) -> None:
    simulator = small_mesh(tmp_path / "run", **STRIPED, hours=1.2)
    simulator.run_until(1.2)
    survey = simulator.survey
    flown = fly(real(simulator), tmp_path, sorted(range(survey.deployed), key=survey.stripe_of))
    assert flown.verdicts == {"complete"}
    assert len(flown.flight.visits) == 200 + survey.stripe_quorum
    sealed = {entry.reading for entry in simulator.ledger if entry.sealed_at_s}
    assert sealed and sealed <= {reading.reading for reading in flown.readings}


@pytest.mark.longest
def test_a_root_that_has_forgotten_the_last_round_of_another_stripe_breaks_no_promise(tmp_path: Path) -> None:
    """No mote ever knows it, and some are rolled back."""
    play_mesh(tmp_path, **STRIPED, hours=4.5, fault=STORM, flight=[{"at": 3}, {"at": 4.5}])
    assert {finding.verdict for finding in check_run(tmp_path).values()} == {"kept"}
