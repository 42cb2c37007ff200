"""The months' scenarios, and the figures that are drawn from their runs."""

import subprocess
import sys
from collections import Counter
from random import Random

import pytest

from benchmarks.months import Month, death_hours, table_of, uneven_traffic, write_month
from frostline.csv_files import rows_of
from frostline.mote.events import RoundDecided
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import resolve_scenario
from tests.support.commands import frostline

pytestmark = pytest.mark.slow


def test_k_readings_go_to_living_motes_in_every_hour_and_one_mote_gives_a_third():
    scenario = resolve_scenario(table_of("landslide", 300, 48))
    dies_at, rows = death_hours(scenario), list(uneven_traffic(scenario, Random(1)))
    assert sum(at < 48 for at in dies_at) == 75 + 45 + 15
    assert all(at < dies_at[mote] for at, mote, _ in rows)
    assert Counter(int(at) for at, _, _ in rows) == dict.fromkeys(range(88), 80)
    assert sorted(Counter(mote for at, mote, _ in rows if at >= 87).values()) == [1] * 54 + [26]


def test_the_figures_count_what_a_dead_source_had_sealed_and_what_it_had_not(tmp_path):
    table = table_of("half-year", 12) | {
        "hours": 6,
        "readings_per_hour": 12,
        "window_hours": 48,
        "flight": [{"at": 1}, {"at": 6}],
    }
    scenario = write_month(tmp_path, table | {"fault": [{"at": 4, "kind": "destroy", "motes": [3]}]})
    assert frostline("sim", tmp_path / "scenario.toml", "--out", tmp_path / "run").exit_code == 0
    ledger = rows_of(tmp_path / "run" / "ledger.csv")
    sealed = sum(bool(row["sealed_at"]) for row in ledger)
    home = sum(bool(row["sealed_at"]) or row["mote"] != "3" for row in ledger)
    month = Month(tmp_path, scenario)
    assert [f"give back {sealed} of {sealed} " in line for line in month.quorums()] == [True, True]
    ours, plain, *_ = month.yields()
    assert ours.startswith(f"yield: {home} of 70 ") and home > 66
    assert plain.startswith("plain loggers would give 66 of 70 ")


@pytest.mark.longest
def test_no_page_fails_in_the_first_hours_at_full_size(tmp_path):
    """Half of them did, when relays counted on trains that the ideal radio did not share."""
    table = table_of("evenly", 3_000, 240)
    write_month(tmp_path, table | {"hours": 2.1, "fault": table["fault"][:3], "flight": table["flight"][:1]})
    command = [sys.executable, "-m", "frostline", "sim", "scenario.toml", "--out=run"]
    subprocess.run(command, cwd=tmp_path, check=True)  # so that it may use the compiled build
    decided = [one for _, _, one in read_mote_events(tmp_path / "run") if isinstance(one, RoundDecided)]
    assert len(decided) >= 4
    assert all(one.sealed == one.batches > 0 for one in decided)


@pytest.mark.longest
def test_the_survivors_of_the_landslide_clear_their_backlog_at_full_size(tmp_path):
    """They could not, while each relay sent its children the readings that those had lifted."""
    table = table_of("landslide", 3_000, 20)
    flights = [{"at": 0.5}, {"at": 2}]
    write_month(tmp_path, table | {"hours": 5, "fault": table["fault"][:2], "flight": flights})
    command = [sys.executable, "-m", "frostline", "sim", "scenario.toml", "--out=run"]
    subprocess.run(command, cwd=tmp_path, check=True)
    ledger = rows_of(tmp_path / "run" / "ledger.csv")
    joined = {row["mote"] for row in ledger if float(row["sealed_at"] or 0) > 2}
    due = [row for row in ledger if row["mote"] in joined and float(row["at"]) < 3.5]
    assert len(due) > 2_200 and sum(not row["sealed_at"] for row in due) <= len(due) / 100
