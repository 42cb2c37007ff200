"""The tortures' wear, and what the checkers make of failing flash and of evictions."""

from functools import partial
from pathlib import Path
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.audit.torture import draw
from frostline.audit.torture.aimed import draw as aimed_draw
from frostline.audit.torture.campaign import Method, try_seed
from frostline.audit.torture.play import as_written
from frostline.mote.protocols import DEFAULT_PROTOCOL
from tests.support.audit.monitor import letting_go
from tests.support.small_mesh import breaches, breaches_of, play_mesh

pytestmark = pytest.mark.slow

FLIGHTS = [{"at": 2.9}, {"at": 5.9}]


@pytest.mark.parametrize(("drawing", "seed"), [(draw.draw, 1), (aimed_draw.draw, 2)])
def test_wear_is_laid_over_what_a_seed_draws_without_it(tmp_path: Path, drawing: Any, seed: int) -> None:
    plain, worn = (drawing(seed, tmp_path, wears=wears).table for wears in (False, True))
    added = worn["fault"][len(plain["fault"]) :]
    assert worn == plain | {"fault": plain["fault"] + added}
    assert {"unreadable", "unwritable", "corrupt"} <= {fault["kind"] for fault in added}


@pytest.mark.longest
@pytest.mark.parametrize("seed", [1, 10])
def test_a_season_fills_the_flash_or_lasts_weeks_and_keeps_every_promise(tmp_path: Path, seed: int) -> None:
    play = partial(as_written, protocol=DEFAULT_PROTOCOL)
    outcome = try_seed(Method(play, partial(aimed_draw.draw, wears=True)), tmp_path, False, seed)
    assert outcome.failures == []
    assert any("held to the order of their seals" in note for note in outcome.findings["2"].notes) == (
        seed == 1
    )


@pytest.mark.long
@pytest.mark.parametrize("pick", [min, max])
def test_check_notices_an_eviction_out_of_order(tmp_path: Path, pick: Any) -> None:
    """What is erased has left the window, so nothing else is amiss."""
    play_mesh(tmp_path, factory=letting_go(2.1, pick), window_hours=1, hours=6, flight=FLIGHTS)
    finding = check_run(tmp_path)["2"]
    assert any("held to the order of their seals" in note for note in finding.notes)
    assert ["erased out of order" in breach for breach in finding.breaches] == [True] * (pick is max)


@pytest.mark.long
@pytest.mark.parametrize("kind", ["unreadable", "unwritable"])
def test_a_failing_flash_breaks_no_promise(tmp_path: Path, kind: str) -> None:
    failure = {"kind": kind, "at": 1.5, "until": 4, "chance": 1, "motes": [3, 30]}
    crash = {"kind": "crash", "at": 2, "until": 2.1, "motes": [3]}
    run = play_mesh(tmp_path, hours=6, fault=[failure, crash], flight=FLIGHTS)
    assert "FlashFailed" in run.mesh.cores[30].telemetry.counters and run.mesh.is_running(3)
    assert not breaches(tmp_path)


def test_a_flash_that_has_failed_excuses_no_later_loss(tmp_path: Path) -> None:
    failure = {"kind": "unreadable", "at": 1.5, "until": 1.6, "chance": 1}
    play_mesh(tmp_path, factory=letting_go(3.5), hours=6, fault=[failure], flight=FLIGHTS)
    assert "sealed but not decoded" in breaches_of(tmp_path, "2")


@pytest.mark.long
@pytest.mark.parametrize("kind", ["unreadable", "unwritable"])
def test_flashes_that_fail_now_and_then_delay_no_accepted_reading(tmp_path: Path, kind: str) -> None:
    """`check` counts them as silent, and so many would excuse any delay."""
    failure = {"kind": kind, "at": 1.2, "until": 6, "chance": 0.01, "fraction": 0.4}
    play_mesh(tmp_path, hours=6, fault=[failure], flight=FLIGHTS)
    due = [row for row in read_record(tmp_path).ledger if row.outcome == "accepted" and row.at <= 4.5]
    assert sum(row.sealed_at <= row.at + 1.5 for row in due) >= 0.99 * len(due) > 150
    assert not breaches(tmp_path)
