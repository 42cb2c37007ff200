"""Gateways in simulated meshes, and on real processes: what comes home, and what the office says."""

import random
import subprocess
import sys
from collections import Counter

import pytest

from frostline.audit.check import check_run
from frostline.csv_files import rows_of, write_rows
from frostline.errors import UserError
from frostline.formats.cargo import reading_in
from frostline.mote.mote import Mote
from frostline.mote.pages import context
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.gateway_rounds import GatewayRounds
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.testbed.process.run import run_on_processes
from tests.support.small_mesh import breaches, contents, play_mesh, small_mesh
from tests.support.stub_motes import scenario

GATEWAY = 17
MESH = {"motes": 40, "k": 20, "holders": 10, "gateway": [{"mote": GATEWAY}]}


def home_at(run):
    return {row["reading"]: float(row["home_at"]) for row in rows_of(run / "home.csv")}


def accepted(run, start, end):
    rows = rows_of(run / "ledger.csv")
    return [row for row in rows if row["outcome"] == "accepted" and start <= float(row["at"]) < end]


def all_came_within_an_hour(run, rows):
    home = home_at(run)
    return bool(rows) and all(home.get(row["reading"], 1e9) <= float(row["at"]) + 1 for row in rows)


@pytest.mark.slow
def test_readings_come_home_within_an_hour_and_the_run_repeats_exactly(tmp_path):
    for run in tmp_path / "a", tmp_path / "b":
        play_mesh(run, hours=2.5, flight=[{"at": 2.4}], **MESH)
    assert all_came_within_an_hour(run, accepted(run, 0, 1.5)) and not breaches(run)
    assert {row["state"] for row in rows_of(run / "silences.csv")} == {"heard"}
    assert contents(tmp_path / "a") == contents(run)


@pytest.mark.slow
def test_readings_come_home_while_nothing_can_seal_and_the_dead_are_named(tmp_path):
    dead = list(range(20, 32))
    faults = [{"at": 1.3, "kind": "destroy", "motes": dead}]
    play_mesh(tmp_path, hours=4.5, fault=faults, **MESH | {"k": 10, "neighbours": 14})
    later = accepted(tmp_path, 1.5, 3.5)
    assert all_came_within_an_hour(tmp_path, later) and not any(row["sealed_at"] for row in later)
    silent = [row for row in rows_of(tmp_path / "silences.csv") if row["state"] == "silent"]
    assert [int(row["mote"]) for row in silent] == dead and all(
        1.3 < float(row["at"]) <= 2.3 for row in silent
    )
    assert check_run(tmp_path)["8"].figures["named_in_an_hour"] == 1 and not breaches(tmp_path)


@pytest.mark.slow
def test_a_mesh_that_cannot_seal_and_shrinks_further_still_brings_fresh_readings_in_its_next_round(tmp_path):
    """A round that brought none would leave them one chance in their hour (torture seed 5, on the board)."""
    faults = [
        {"at": 0.7, "kind": "destroy", "motes": list(range(26, 40))},
        {"at": 2.2, "kind": "destroy", "motes": list(range(13))},
    ]
    play_mesh(tmp_path, hours=3.6, fault=faults, **MESH | {"k": 10, "neighbours": 24})
    home, rows = home_at(tmp_path), [row for row in accepted(tmp_path, 1.7, 2.9) if int(row["mote"]) > 12]
    assert rows and all(home[row["reading"]] < float(row["at"]) + 0.6 for row in rows)


@pytest.mark.long
def test_a_gateway_that_restarts_at_every_phase_of_the_rounds_misses_no_page(tmp_path):
    times = [1.5 + 0.53 * step for step in range(12)]
    faults = [{"at": at, "kind": "crash", "until": at + 1 / 12, "motes": [GATEWAY]} for at in times]
    play_mesh(tmp_path, hours=8.5, fault=faults, **MESH)
    assert all_came_within_an_hour(
        tmp_path, [row for row in accepted(tmp_path, 0, 7.5) if int(row["mote"]) != GATEWAY]
    )


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "board"])
def test_a_gateway_that_sleeps_through_a_round_gets_its_page_afterwards(tmp_path, radio):
    mesh = MESH | {"hours": 2.2, "radio": {"neighbours": 10, "loss": 0.1, "model": radio}}
    play_mesh(tmp_path / "calm", **mesh)
    round_at = min(at for at in home_at(tmp_path / "calm").values() if at > 0.9)
    outage = {"at": round_at - 0.1, "kind": "crash", "until": round_at + 0.1, "motes": [GATEWAY]}
    play_mesh(run := tmp_path / "missed", fault=[outage], **mesh)
    missed = [
        row for row in accepted(run, 0, 3) if outage["at"] < float(row["sealed_at"] or 0) < outage["until"]
    ]
    assert all_came_within_an_hour(run, missed)


@pytest.mark.slow
def test_a_gateway_whose_parent_dies_in_a_round_takes_another(tmp_path):
    simulator = small_mesh(tmp_path, hours=2.2, **MESH | {"neighbours": 12})
    simulator.run_until(0.9)
    rounds = simulator.mesh.cores[GATEWAY].rounds
    last = rounds._branches[-1]
    while (branch := rounds._branches[-1]) is last or branch.wave.depth < 2:
        simulator.run_until(simulator.hour + 0.5 / 3_600)
        assert simulator.hour < 1.6
    assert not branch.terms
    simulator.runner.faults.destroy([branch.parent])
    began = simulator.hour
    simulator.run()
    sealed = [row for row in accepted(tmp_path, 0, 3) if began < float(row["sealed_at"] or 0) < began + 0.3]
    assert all_came_within_an_hour(tmp_path, sealed)


@pytest.mark.slow
def test_what_a_gateway_took_outlasts_crashes_and_a_dead_uplink(tmp_path):
    faults = [
        {"at": 1, "kind": "uplink", "until": 4, "fraction": 1.0},
        {"at": 2.3, "kind": "crash", "until": 2.31, "motes": [GATEWAY]},
        {"at": 3.2, "kind": "wipe", "until": 3.21, "motes": [GATEWAY]},
    ]
    play_mesh(tmp_path, hours=4.3, fault=faults, **MESH)
    home = home_at(tmp_path)
    others = [row for row in accepted(tmp_path, 1, 3.3) if int(row["mote"]) != GATEWAY]
    assert others and all(4 <= home[row["reading"]] < 4.1 for row in others)
    states = [row["state"] for row in rows_of(tmp_path / "silences.csv") if row["mote"] == "3"]
    assert states == ["heard", "unknown", "heard"]


@pytest.mark.slow
def test_no_mote_takes_a_gateways_question_for_a_round(tmp_path):
    simulator = small_mesh(tmp_path, hours=0.3, **MESH)
    for step in range(1, 30):
        simulator.run_until(step / 100)
        assert all(one.wave.turn for core in simulator.mesh.cores.values() for one in core.rounds._branches)


def test_a_run_with_no_gateway_has_none_of_their_files(tmp_path):
    play_mesh(tmp_path, hours=0.01, motes=10, k=2, holders=3, neighbours=4)
    assert not {"home.csv", "silences.csv", "gateways.csv", "uplinks.csv"} & contents(tmp_path).keys()


@pytest.mark.slow
def test_an_ordinary_mote_imports_none_of_a_gateways_code():
    script = "import sys, frostline.device.daemon; print([one for one in sys.modules if 'gateway' in one])"
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stdout == "[]\n"


@pytest.mark.parametrize(
    ("gateways", "words"),
    [
        ([{"mote": 40}], "gateway: .*40"),
        ([{"mote": 1}, {"mote": 1}], "twice"),
        ([{"mote": 1, "uplink_bytes_per_hour": 0}], "uplink_bytes_per_hour"),
        ([{}], "mote"),
    ],
)
def test_a_bad_gateway_in_a_scenario_gets_one_clear_error(gateways, words):
    with pytest.raises(UserError, match=words):
        resolve_scenario(scenario(**MESH | {"gateway": gateways}))


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_a_gateways_process_keeps_its_disk_when_it_is_killed(tmp_path, radio):
    faults = [
        {"at": 0.1, "kind": "uplink", "until": 1.8, "motes": [1]},
        {"at": 1.6, "kind": "crash", "until": 1.7, "motes": [1]},
    ]
    table = scenario(8, 6, 5, hours=2, quorum=4, holders=3, gateway=[{"mote": 1}], fault=faults)
    run_on_processes(resolve_scenario(table).on_radio(radio), tmp_path, DEFAULT_PROTOCOL, Mote)
    sealed = [row for row in accepted(tmp_path, 0, 2) if 0 < float(row["sealed_at"] or 0) < 1.5]
    home = home_at(tmp_path)
    assert sealed and all(home[row["reading"]] >= 1.8 for row in sealed) and not breaches(tmp_path)


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_an_urgent_reading_among_25_motes_is_at_the_office_in_five_minutes(tmp_path, seed):
    rng = random.Random(seed)
    rows = [(1 + 0.37 * step, rng.randrange(25), rng.randbytes(64).hex(), 1) for step in range(5)]
    write_rows(tmp_path / "readings.csv", "at,mote,payload,urgent", rows)
    mesh = {"hours": 2.7, "seed": seed, "holders": 8, "quorum": 15, "gateway": [{"mote": GATEWAY}]}
    radio, traffic = {"shadowing": "rough", "model": "board"}, {"readings": str(tmp_path / "readings.csv")}
    play_mesh(run := tmp_path / "run", motes=25, k=25, radio=radio, traffic=traffic, **mesh)
    minutes = [60 * (home_at(run)[row["reading"]] - float(row["at"])) for row in accepted(run, 0, 3)]
    assert len(minutes) == 5 and max(minutes) <= 5


@pytest.mark.slow
@pytest.mark.parametrize("has_given_up", [False, True])
def test_a_page_that_relays_cannot_afford_comes_once_they_can(tmp_path, monkeypatch, has_given_up):
    """That is after the next round has begun. Meanwhile each parent may have given its children up."""
    simulator = small_mesh(tmp_path, hours=2.05, **MESH | {"k": 30})
    simulator.run_until(0.9)
    with monkeypatch.context() as patch:
        patch.setattr(Branch, "_can_carry", lambda _: False)
        patch.setattr(
            Branch, "_shared_percent", lambda _: 10_000
        )  # or a child may get the page for its votes
        simulator.run_until(1.72)
        taken = simulator.mesh.cores[GATEWAY].rounds._taken
        assert taken[-2].lacks_batches()
    branches = [one for core in simulator.mesh.cores.values() for one in core.rounds._branches]
    for child in [child for one in branches for child in one._children] * has_given_up:
        child.is_ready = False
    simulator.run()
    assert not any(one.lacks_batches() for one in taken[:-1])


@pytest.mark.slow
@pytest.mark.parametrize("dead", [0, 12])
def test_pages_that_a_gateway_slept_through_come_from_their_sources_without_a_flight(tmp_path, dead):
    """With 12 dead nothing seals."""
    faults = [
        {"at": 0.2, "kind": "destroy", "motes": list(range(20, 20 + dead))},
        {"at": 1.2, "kind": "freeze", "until": 3, "motes": [GATEWAY]},
    ]
    play_mesh(tmp_path, hours=6, fault=faults, flight=[{"at": 5.9}], **MESH | {"k": 10, "neighbours": 14})
    home, rows = home_at(tmp_path), accepted(tmp_path, 1.2, 2.4)
    assert rows and all(3 < home[row["reading"]] < 5.5 for row in rows) and not breaches(tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("gateways", "every", "copies"),
    [([GATEWAY], 4, 2), ([GATEWAY], 1, 1), ([GATEWAY, 3], 4, 1), ([GATEWAY, 3], 1, 1)],
)
def test_a_lost_page_costs_one_more_copy_and_none_if_another_gateway_has_it(
    tmp_path, monkeypatch, gateways, every, copies
):
    """One gateway loses `every` so many pages. With 4 it loses the second copies too, and with 1 all."""
    stored, pack, take = Counter(), Closing._pack, GatewayRounds._take_from

    def counting(closing, terms, cargo):
        stored.update(map(reading_in, cargo))
        return pack(closing, terms, cargo)

    def losing(rounds, branch, terms, taken):
        items = take(rounds, branch, terms, taken)
        if rounds._mote.config.mote == GATEWAY and taken.turn % every == 2 % every:
            taken.batches, items = 0, []
        return items

    monkeypatch.setattr(Closing, "_pack", counting)
    monkeypatch.setattr(GatewayRounds, "_take_from", losing)
    play_mesh(tmp_path, hours=5.5, **MESH | {"gateway": [{"mote": one} for one in gateways]})
    assert max(stored.values()) == copies and breaches(tmp_path).keys() <= {"8"}


@pytest.mark.slow
def test_under_a_heavy_load_gateways_take_turns_and_miss_no_page_between_them(tmp_path, monkeypatch):
    monkeypatch.setattr(context, "HEAVY_READINGS_PER_HOUR", 0)
    monkeypatch.setattr(Branch, "_crowd", lambda *_: [])  # or all overhear the whole page in so small a mesh
    gateways = [3, 17, 29, 38]
    simulator = play_mesh(
        tmp_path, hours=4, **MESH | {"k": 30, "gateway": [{"mote": one} for one in gateways]}
    )
    assert all_came_within_an_hour(tmp_path, accepted(tmp_path, 0, 3))
    rounds = [taken for one in gateways for taken in simulator.mesh.cores[one].rounds._taken if taken.terms]
    assert all(one.heard for one in rounds)
    assert 0 < sum(bool(one.batches) for one in rounds) < 0.7 * len(rounds)
    assert len({row["gateway"] for row in rows_of(tmp_path / "home.csv")}) > 1
