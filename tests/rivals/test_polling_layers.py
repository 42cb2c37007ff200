"""The link layer that polls the channel, on drifting clocks and rough ground."""

from pathlib import Path
from statistics import fmean

import pytest

from frostline.audit.check import check_run
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.record.figures import rows_of
from frostline.rivals.polling.schedule_time import ScheduleTime
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator

MOTES = 70
REBOOTED = [5, 25, 45]
BOOT_HOUR = 1.0
HOURS = 4
BUDGETS = "6"  # the promise to which a peer is not held


@pytest.mark.parametrize(("link_layer", "excused"), [("lpl", (BUDGETS,))])
def test_readings_seal_and_rebooted_motes_rejoin(
    link_layer: str, excused: tuple[str, ...], tmp_path: Path
) -> None:
    table = {
        "name": link_layer,
        "seed": 1,
        "hours": HOURS,
        "readings_per_hour": 60,
        "basin": {"motes": MOTES},
        "radio": {"shadowing": "rough", "link_layer": link_layer},
        "fault": [{"at": 0.8, "kind": "crash", "motes": REBOOTED, "until": BOOT_HOUR}],
        "flight": [{"at": HOURS - 0.1}],
    }
    Simulator(resolve_scenario(table), tmp_path, DEFAULT_PROTOCOL).run()

    accepted = [row for row in rows_of(tmp_path / "ledger.csv") if row["outcome"] == "accepted"]
    due = [row for row in accepted if BOOT_HOUR < float(row["at"]) < HOURS - 1.5]
    assert any(int(row["mote"]) in REBOOTED for row in due)
    assert all(row["sealed_at"] for row in due)
    assert len(list((tmp_path / "flights/0").glob("*.bin"))) == MOTES
    broken = {promise for promise, verdict in check_run(tmp_path).items() if verdict.breaches}
    last_hour = [row for row in rows_of(tmp_path / "radio.csv") if int(row["hour"]) == HOURS - 1]
    assert fmean(float(row["energy_mj"]) for row in last_hour) < 400  # Dozer's duty
    assert broken <= set(excused)


def test_a_rival_root_leaves_no_trace_in_the_rate() -> None:
    start = 20 * 60 * TICKS_PER_S
    later = start + 30 * TICKS_PER_S
    winner, rival = 1 + 25e-6, 1 - 30e-6
    time = ScheduleTime()
    time.follow(start, time.offset(start, start * rival))
    time.follow(later, time.offset(later, later * winner))
    assert 1 + time.rate == pytest.approx(winner, abs=1e-9)
