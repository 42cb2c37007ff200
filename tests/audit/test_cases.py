"""Each season that once broke a promise now keeps them all, by the monitor and by the checker."""

import math
from collections.abc import Callable
from pathlib import Path

import pytest

from frostline.audit.check import check_run
from frostline.audit.record import read_record
from frostline.drone.archive import open_archive
from frostline.sim.replayed_motes import fly_all_again
from tests.support.audit.cases import (
    CASES,
    Table,
    grounded,
    stale_archive,
    stuck_for_good,
    write_case,
)
from tests.support.commands import program


@pytest.mark.longest
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.__name__)
def test_it_keeps_every_promise(case: Callable[[], Table], tmp_path: Path) -> None:
    run = tmp_path / "run"
    # In a process of its own, so that it may use the compiled simulator.
    done = program("sim", write_case(case, tmp_path), "--out", run, "--monitor")
    assert done.returncode == 0, done.stdout + done.stderr
    breaches = [breach for finding in check_run(run).values() for breach in finding.breaches]
    assert breaches == []
    sealed = [row for row in read_record(run).ledger if row.sealed_at < math.inf]
    assert sealed
    if case is stuck_for_good:
        assert max(row.at for row in sealed) > 108
    if case in (grounded, stale_archive):
        list(fly_all_again(run, tmp_path / "archive.sqlite"))
        with open_archive(tmp_path / "archive.sqlite") as archive:
            returned = {found.reading for found in archive.readings()}
        last_flight = case()["flight"][-1]["at"]
        assert {row.reading for row in sealed if row.sealed_at <= last_flight} <= returned
