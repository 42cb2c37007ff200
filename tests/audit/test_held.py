"""The checker and the monitor on held readings and late seals: a sound run, and motes with planted bugs."""

import math
from dataclasses import replace

import pytest

from frostline.audit.check import check_history
from frostline.audit.history import History
from frostline.audit.monitor import late_seals
from frostline.audit.monitor.checker import Monitor
from frostline.audit.record import read_record
from frostline.audit.torture.aimed import backlog
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.play import as_written
from frostline.coding import shares
from frostline.mote.pages import listing
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.store import open_pages
from frostline.mote.store.pages import Pages
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.audit.planted_bugs import plant
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow

SITE = {"motes": 30, "k": 24, "quorum": 10, "holders": 4, "neighbours": 12, "loss": 0.1}
FLIGHTS = [{"at": 3.4, "fraction": 1.0}, {"at": 3.5}, {"at": 4.6}]  # the second is a roll call


def play(out, survivors=18, hours=5, meanwhile=lambda _: None):
    """What the monitor found. Nothing can seal from hour 1.2 until the roll call."""
    slide = {"at": 1.2, "kind": "destroy", "motes": list(range(survivors, 30))}
    season = scenario(
        **SITE, hours=hours, fault=[slide], flight=[one for one in FLIGHTS if one["at"] < hours]
    )
    simulator = Simulator(resolve_scenario(season, protocol=DEFAULT_PROTOCOL), out, DEFAULT_PROTOCOL)
    monitor = Monitor.attached_to(simulator)
    simulator.run_until(3.45)
    meanwhile(simulator)
    simulator.run()
    return monitor.finding()


def promise_3(run, change=lambda row: row):
    record = read_record(run)
    record = replace(record, ledger=list(map(change, record.ledger)))
    return check_history(History(record), record.flights, 1, lambda _: None)["3"]


def has(finding, words):
    return any(words in breach for breach in finding.breaches)


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    run = tmp_path_factory.mktemp("sound")
    return run, play(run)


def test_a_sound_run_is_judged_and_passes(sound):
    run, monitored = sound
    checked = promise_3(run)
    assert not monitored.breaches and not checked.breaches
    assert checked.figures["held"] == monitored.figures["held"] > 30 and monitored.figures["late_seals"] > 30
    assert checked.figures["fewest_voters_of_held"] >= 10 and checked.figures["margin_of_held"] > 0


def test_a_record_in_which_a_held_reading_never_learns_of_its_seal(sound):
    forgotten = promise_3(sound[0], lambda row: row._replace(sealed_at=math.inf) if row.held_at < 3 else row)
    assert has(forgotten, "held, and then sealed, and its sensor was never told")


def test_a_record_in_which_a_reading_is_held_after_its_seal(sound):
    assert has(promise_3(sound[0], lambda row: row._replace(held_at=row.sealed_at + 0.1)), "after its seal")


def test_a_leader_that_calls_a_page_held_on_too_few_votes(tmp_path, monkeypatch):
    plant(monkeypatch, listing, "can_hold", lambda *_: True)
    plant(monkeypatch, listing, "is_held", lambda *_: True)
    assert has(play(tmp_path, survivors=9, hours=3.48), late_seals.FEW_VOTERS)
    assert has(promise_3(tmp_path), "held on fewer than 10 other motes")


def test_voters_of_which_ten_have_the_same_weights(tmp_path, monkeypatch):
    def alike(key, page, mote, coding, weights_of=shares.weights_of):
        return weights_of(key, page, max(mote, 9), coding)

    plant(monkeypatch, shares, "weights_of", alike)
    assert has(play(tmp_path, hours=3.48), late_seals.BLIND_VOTERS)
    assert has(promise_3(tmp_path), "a quorum or three fifths of its voters is blind")


def test_a_mote_that_erases_a_held_share_within_the_window(tmp_path):
    def erase(simulator):
        stream = simulator.mesh.cores[3].state.store.pages
        stream.drop(stream.segments[0])

    assert has(play(tmp_path, hours=3.6, meanwhile=erase), late_seals.HELD_ERASED)
    assert has(promise_3(tmp_path), "a held share was erased within the window: mote 3")


def test_late_votes_that_leave_no_record(tmp_path, monkeypatch):
    def unwritten(pages, _name, listed, _now_s):
        return open_pages.read_back(pages._stream, 0, listed)[0]

    monkeypatch.setattr(Pages, "vote_late", unwritten)
    assert has(play(tmp_path), late_seals.UNRECORDED)


@pytest.mark.long
@pytest.mark.parametrize("seed", [3, 4])
def test_a_seed_that_is_aimed_at_a_backlog_keeps_every_promise(tmp_path, seed):
    method = Method(lambda drawn, folder: as_written(drawn, folder, DEFAULT_PROTOCOL), backlog.draw)
    outcome = try_seed(method, tmp_path, False, seed)
    assert outcome.failures == [] and outcome.figure("M", "held") and outcome.figure("M", "late_seals")
