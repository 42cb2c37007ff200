"""Runs with thin shares: the commands that read their answers, and the adversary on their coefficients."""

import json
from contextlib import nullcontext
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from benchmarks.pages import Page
from frostline.audit.adversary import _fullest_rows, blind_set
from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.p1_durability import Durability
from frostline.audit.promises.p2_quorum import QuorumDecoding
from frostline.audit.promises.p4_integrity import Integrity
from frostline.audit.promises.p5_stale import StaleAnswers
from frostline.audit.promises.p6_budgets import Budgets
from frostline.audit.record import read_record
from frostline.audit.share_matrix import batches_of
from frostline.coding import shares
from frostline.coding.share_system import eliminate
from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.formats.answer import HeldShare
from frostline.formats.survey import Survey
from frostline.mote import thin_bound
from frostline.mote.pages import page as mote_page
from frostline.mote.settings import _flash_unfit, _window_too_long, check_settings
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.audit.planted_bugs import plant
from tests.support.audit.thin_runs import CAMP, VALLEY, few_seeds
from tests.support.commands import frostline
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow


def blind_by_design(batch, pool) -> int:
    """How many of the pool lack it, or have only the rows that the adversary would take."""
    in_pool = pool[batch.holders]
    return int(pool.sum() - in_pool.sum()) + _fullest_rows(batch.sums.coding, batch.sums.rows[in_pool])[1]


def play(out, season, **settings):
    table = scenario(**season, flight=[{"at": season["hours"]}]) | settings
    simulator = Simulator(resolve_scenario(table, protocol="guided"), out, "guided")
    simulator.run()
    return simulator


def findings_of(out):
    history = History(read_record(out))
    evidence = FlightEvidence(history, history.record.flights[0])
    checkers = [one(history, 1) for one in (Durability, QuorumDecoding, StaleAnswers, Integrity, Budgets)]
    for checker in checkers:
        checker.examine(evidence)
        checker.conclude()
    return {checker.promise: checker.finding for checker in checkers}


@pytest.fixture(scope="module")
def valley(tmp_path_factory):
    play(out := tmp_path_factory.mktemp("guided") / "run", VALLEY)
    return out


def test_a_sound_run_keeps_the_promises_and_the_adversary_finds_what_the_rows_allow(valley):
    findings = findings_of(valley)
    assert [finding.breaches for finding in findings.values()] == [[]] * 5
    assert findings["1"].figures["fewest_holders_seen"] == 299
    history = History(read_record(valley))
    batches = FlightEvidence(history, history.record.flights[0]).batches
    by_design = max(blind_by_design(batch, np.ones(300, bool)) for batch in batches)
    assert 30 < by_design + 3 <= findings["2"].figures["largest_blind_set"] <= 80  # the bound
    assert findings["2"].figures["needed_random"] <= 52  # as 520 are of a quorum of 920


def test_decode_gives_every_sealed_reading_from_a_quorum_and_calls_fewer_undecodable(valley, tmp_path):
    files = Random(1).sample(sorted(valley.glob("flights/0/*.bin")), 92)
    ledger = {(row["reading"], row["payload"]) for row in rows_of(valley / "ledger.csv") if row["sealed_at"]}
    assert frostline("decode", "--survey", valley / "survey.toml", "--out", tmp_path, *files).exit_code == 0
    found = rows_of(tmp_path / "readings.csv")
    assert {(row["reading"], row["payload"]) for row in found if row["state"] == "sealed"} == ledger != set()
    assert (
        frostline("decode", "--survey", valley / "survey.toml", "--out", tmp_path, *files[:30]).exit_code == 1
    )
    assert [row["verdict"] for row in rows_of(tmp_path / "hours.csv")][:2] == ["undecodable"] * 2


def test_inspect_writes_out_coefficients_whose_rank_says_what_decodes(valley):
    files = Random(2).sample(sorted(valley.glob("flights/0/*.bin")), 55)
    lines = list(
        map(json.loads, frostline("inspect", "--survey", valley / "survey.toml", *files).stdout.splitlines())
    )
    first = [bytes(line["coefficients"]) for line in lines if line["batch"] == lines[0]["batch"]]
    assert (len(first), len(first[0]), lines[0]["state"]) == (55 * 4, 9 * 22, "sealed")
    assert [len(eliminate(b"".join(first[: 4 * motes]), 198, 198)[1]) for motes in (20, 55)] == [80, 198]


@pytest.mark.long
def test_only_an_adversary_who_reads_the_weights_catches_motes_that_share_their_seeds(tmp_path, monkeypatch):
    """Three of the seven kinds span nine of the twelve slices, and are far more than a quorum."""
    plant(monkeypatch, shares, "weights_of", few_seeds)
    play(tmp_path / "run", VALLEY)
    finding = findings_of(tmp_path / "run")["2"]
    assert finding.figures["needed_shape"] <= 92 < 3 * 300 // 7 < finding.figures["largest_blind_set"]
    assert ["the adversary's quorum" in breach for breach in finding.breaches] == [True]


def test_rows_that_are_too_wide_are_caught(tmp_path, monkeypatch):
    def hopeful(motes, allowed, *rest, widest=thin_bound._widest):
        return widest(motes, max(allowed, 110), *rest)

    monkeypatch.setattr(thin_bound, "_widest", hopeful)
    monkeypatch.setattr(thin_bound, "blind_max", lambda *_: 0)
    play(tmp_path / "run", VALLEY | {"hours": 1.5})
    assert "sealed but not decoded" in findings_of(tmp_path / "run")["2"].breaches[-1]


@pytest.mark.long
def test_a_share_of_the_wrong_row_is_left_out_and_its_mote_named(tmp_path, monkeypatch):
    def mislabelled(page, piece, shares_in=mote_page.Page.shares_in):
        row = page._row_of(page._config.mote) + (page._config.mote == 7)
        with patch.object(page, "_row_of", lambda _: row):
            return shares_in(page, piece)

    monkeypatch.setattr(mote_page.Page, "shares_in", mislabelled)
    play(tmp_path / "run", VALLEY | {"hours": 1.5})
    findings = findings_of(tmp_path / "run")
    assert (findings["2"].breaches, findings["4"].breaches) == ([], [])
    assert findings["5"].breaches[0].endswith("never corrupted: mote 7")


@pytest.mark.parametrize(
    ("absent", "quorum", "by_design"), [(0, 920, 36 * 24), (613, 920, 25 * 10), (0, 300, 37 * 7)]
)
def test_at_full_size_the_adversary_takes_whole_rows_and_stays_within_the_bound(absent, quorum, by_design):
    survey = Survey("full", 3_000, 800, "guided", bytes(32), chosen_quorum=quorum)
    page = Page(survey, 3, Random(1), absent=absent)
    given = [(mote, HeldShare(page.name, page.share(mote), 1)) for mote in range(page.motes)]
    [(_, batch, content)] = batches_of(survey, page.name, given)
    pool, coding = np.arange(3_000) < page.motes, page.plan.coding
    blind = np.flatnonzero(blind_set(batch, pool, np.random.default_rng(1).random((3_000, 2)), Random(1), 5))
    assert content
    assert blind_by_design(batch, pool) == by_design
    assert by_design + (coding.slices - 1) // coding.sums <= len(blind) <= page.plan.blind_max()
    places = np.full(3_000, len(blind))
    places[blind] = np.arange(len(blind))
    assert batch.needed(places, len(blind)) > len(blind)


def test_a_larger_flash_holds_a_longer_window_and_is_what_the_motes_get(tmp_path):
    simulator = play(tmp_path / "run", CAMP, flash_bytes=4 << 20, window_hours=8_760)
    assert len(simulator.mesh.flashes[0].snapshot()) == 1_024
    findings = findings_of(tmp_path / "run")
    assert [finding.breaches for finding in findings.values()] == [[]] * 5
    assert findings["2"].figures["quorums_decoded"] == 3


@pytest.mark.parametrize(
    ("protocol", "flash_bytes", "said"),
    [
        ("guided", 1_000_000, "make it 786432"),
        ("guided", 32 << 20, "make it 16777216"),
    ],
)
def test_a_flash_that_cannot_be_used_is_refused(protocol, flash_bytes, said):
    with pytest.raises(UserError, match=said):
        check_settings(Survey("flash", 3_000, 800, protocol, b"", flash_bytes=flash_bytes))


@pytest.mark.parametrize(
    ("k", "hours", "flash_bytes"), [(800, 720, 1 << 18), (3_200, 168, 1 << 18), (800, 8_784, 4 << 20)]
)
def test_the_windows_that_are_promised_are_accepted_with_no_stripes(k, hours, flash_bytes):
    survey = Survey("window", 3_000, k, "guided", b"", hours, 920, flash_bytes=flash_bytes)
    assert not _flash_unfit(survey) and not _window_too_long(survey)
    with nullcontext() if k == 800 else pytest.raises(UserError, match="cannot seal 3,200 readings"):
        check_settings(survey)
    assert survey.stripes == 1
