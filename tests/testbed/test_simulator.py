"""Metering, batteries, the ledger, determinism and the run's folder, on toy motes."""

import json
import os
import resource
import subprocess
import sys
from pathlib import Path

import pytest

from frostline.csv_files import write_rows
from frostline.drone.dump import MoteDump
from frostline.drone.state.stored import from_json
from frostline.errors import UserError
from frostline.formats.roster import Roster
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.mote.ports import ReadingEvent
from frostline.record.events import Flown, RadioRow, Started
from frostline.record.figures import figures_of
from frostline.record.run_folder import RunFolder
from frostline.sim.channel import OversizedFrame
from frostline.sim.meter import Meter, Tally
from tests.support.small_mesh import contents
from tests.support.states import state_of
from tests.support.stub_motes import Beacon, play_toys, rows, scenario, simulator, traffic

ROOT = Path(__file__).parents[2]
PAYLOAD = b"\1" * 64
BEACON_HOUR_MJ = 60 * (20 + 17) * (1.67 + 3 * 1.80) / 1_000  # 60 frames sent, and as many from each of three
STORM = scenario(motes=40, k=10, neighbours=8, loss=0.2) | {
    "fault": [
        {"at": 0.3, "kind": "crash", "fraction": 0.5, "until": 0.6},
        {"at": 0.4, "kind": "echo", "fraction": 0.5, "until": 2.5, "chance": 0.3, "delay": 0.5},
        {"at": 1.4, "kind": "corrupt", "fraction": 0.5, "bits": 3},
        {"at": 2.4, "kind": "destroy", "fraction": 0.2},
    ],
    "flight": [{"at": 1.5}, {"at": 0.5, "fraction": 0.5}],
}


def test_an_hour_costs_what_the_radio_model_says(tmp_path: Path) -> None:
    simulator(tmp_path, traffic=traffic(tmp_path, (0.5, 0, PAYLOAD))).run(hours=1.5)
    first, *others = rows(tmp_path, "radio.csv")
    assert len(others) == 3
    assert {column: float(cell) for column, cell in first.items()} == {
        "hour": 0,
        "mote": 0,
        "tx_frames": 60,
        "tx_bytes": 1_200,
        "rx_frames": 180,
        "rx_bytes": 3_600,
        "energy_mj": pytest.approx(BEACON_HOUR_MJ),
        "flash_bytes": 64,
        "peak_frames": 60,
    }


def test_peak_frames_slide_across_hours_and_tallies_add_up() -> None:
    meter, peaks = Meter([1.0]), []
    for sent_at_s in ([100, 3_000, 3_500], [3_800, 3_700, 6_600], [], []):
        for at_s in sent_at_s:
            shard = Tally(1)
            shard.sent(0, bytes(10), at_s)
            shard.received([0], bytes(5))
            meter.tally.add(shard)
        (row,) = meter.close_hour(lambda mote: 0)
        assert row[2:6] == tuple(len(sent_at_s) * each for each in (1, 10, 1, 5))
        peaks.append(row.peak_frames)
    assert peaks == [3, 4, 3, 0]


def test_energy_is_shared_out_among_the_kinds_of_frame() -> None:
    meter, shard = Meter([1.0, 1.0]), Tally(2)
    for frame in (b"\x80" * 83, b"\x85" * 83, bytes(3), b"\x7f"):
        shard.sent(0, frame, 1.0)
        shard.received([1], frame)
    meter.tally.add(shard)
    assert meter.kinds() == [
        (0, "Hello", 1, 0.0334, 0.036),
        (0, "Unknown", 1, 0.03006, 0.0324),
        (0, "Fragment", 2, 0.334, 0.36),
    ]


def test_a_battery_is_spent_by_frames_and_idling_together(tmp_path: Path) -> None:
    battery_j = 1.5 * (BEACON_HOUR_MJ + 400) / 1_000
    (tmp_path / "layout.csv").write_text(f"id,x,y,battery_j\n0,0,0,{battery_j}\n1,1,0,\n2,0,1,50\n3,1,1,\n")
    play_toys(tmp_path, basin={"layout": "layout.csv"})
    (drained,) = rows(tmp_path, "faults.csv")
    assert (drained["kind"], drained["mote"], float(drained["at"])) == ("drained", "0", pytest.approx(1.5))
    assert [row["tx_frames"] for row in rows(tmp_path, "radio.csv") if row["mote"] == "0"] == ["60", "30"]
    assert sum(float(row["at"]) > 2 for row in rows(tmp_path, "ledger.csv")) == 3


class Burst(Beacon):
    size = FRAME_BYTES

    def handle_timer(self, clock_s: float) -> None:
        self.wake_at_s = float("inf")
        self.outbox += [bytes([place]) * self.size for place in range(3)]


def test_frames_leave_in_order_one_airtime_apart_and_the_tap_sees_them(tmp_path: Path) -> None:
    seen = []
    play_toys(tmp_path, Burst, tap=lambda *frame: seen.append(frame))
    assert [(at_s, frame[0], receivers) for at_s, sender, frame, receivers in seen if sender == 2] == [
        (pytest.approx(30 + 0.005 * (place + 1)), place, [0, 1, 3]) for place in range(3)
    ]


def test_an_oversized_frame_stops_the_run_and_leaves_its_record(tmp_path: Path) -> None:
    with pytest.raises(OversizedFrame, match="117 bytes"):
        play_toys(tmp_path, type("Bloated", (Burst,), {"size": FRAME_BYTES + 1}))
    assert json.loads((tmp_path / "run/run.json").read_text())["hours"] == pytest.approx(30 / HOUR_S)


class Fickle(Beacon):
    def handle_timer(self, clock_s: float) -> None:
        self.told = getattr(self, "told", []) + self._pending
        super().handle_timer(clock_s)
        self.notices += [ReadingEvent(reading, "expired") for reading in self.told]


def test_the_ledger_keeps_refusals_and_the_first_notice(tmp_path: Path) -> None:
    offers = traffic(tmp_path, (0.5, 1, bytes(64)), (0.25, 0, PAYLOAD), (2.999, 0, PAYLOAD))
    play_toys(tmp_path, Fickle, traffic=offers)
    assert [
        (row["at"], row["outcome"], bool(row["reading"]), row["sealed_at"], row["expired_at"])
        for row in rows(tmp_path, "ledger.csv")
    ] == [
        ("0.25", "accepted", True, "0.258333333", ""),
        ("0.5", "refused", False, "", ""),
        ("2.999", "accepted", True, "", ""),
    ]
    figures = figures_of(tmp_path / "run")
    assert (figures.offered, figures.accepted, figures.sealed, figures.expired) == (3, 2, 1, 0)
    assert figures.seal_median_minutes == pytest.approx(0.5)


def test_the_busiest_figure_averages_each_mote_before_it_picks(tmp_path: Path) -> None:
    energies_mj = {0: [90, 10], 1: [70], 2: [60, 60]} | {mote: [1] for mote in range(3, 200)}
    metered = [RadioRow(0, mote, 0, 0, 0, 0, mj, 0, 0) for mote, hours in energies_mj.items() for mj in hours]
    write_rows(tmp_path / "radio.csv", ",".join(RadioRow._fields), metered)
    (tmp_path / "ledger.csv").write_text("at\n")
    assert figures_of(tmp_path).busiest_mj == 65


@pytest.mark.slow
def test_the_same_seed_gives_the_same_bytes_whatever_the_hash_seed(tmp_path: Path) -> None:
    for name in ("1", "2"):
        call = f"simulator(Path({str(tmp_path / name)!r}), **{STORM!r}).run()"
        script = f"from pathlib import Path; from tests.support.stub_motes import simulator; {call}"
        subprocess.run(
            [sys.executable, "-c", script], cwd=ROOT, env=os.environ | {"PYTHONHASHSEED": name}, check=True
        )
    play_toys(tmp_path / "other", **STORM | {"seed": 2})
    first, second, other = (contents(tmp_path / name) for name in ("1", "2", "other"))
    assert first == second
    for name in ("survey.toml", "motes.csv", "faults.csv", "ledger.csv", "radio.csv"):
        assert first[f"run/{name}"] != other[f"run/{name}"]


def test_stopping_early_gives_a_prefix_of_the_same_run(tmp_path: Path) -> None:
    play_toys(tmp_path / "whole", **STORM)
    simulator(tmp_path / "part", **STORM).run(hours=2)
    for name in ("faults.csv", "radio.csv", "ledger.csv"):
        whole, part = rows(tmp_path / "whole", name), rows(tmp_path / "part", name)
        assert 0 < len(part) < len(whole)
        assert [row | {"sealed_at": ""} for row in part] == [
            row | {"sealed_at": ""} for row in whole[: len(part)]
        ]


class Asked(Beacon):
    asked = 0

    def handle_request(self, request: bytes, clock_s: float) -> list[bytes]:
        self.asked += 1
        return []


def test_flights_count_by_time_and_reach_only_running_motes_under_them(tmp_path: Path) -> None:
    flights = [{"at": 3}, {"at": 1, "motes": [0, 1]}]
    run = play_toys(
        tmp_path, Asked, flight=flights, fault=[{"at": 1, "kind": "freeze", "motes": [0], "until": 4}]
    )
    assert [core.asked for core in run.mesh.cores.values()] == [0, 2, 1, 1]
    assert (
        tmp_path / "run/flights.csv"
    ).read_text() == "flight,at,roll_call,retire,cut_short,briefs\n0,1.0,0,,0,\n1,3.0,1,,0,\n"
    assert (tmp_path / "run/flights/1/answers.csv").read_text() == "mote,bytes,state,horizon\n"


def test_a_folder_that_holds_a_run_is_refused_and_left_alone(tmp_path: Path) -> None:
    play_toys(tmp_path)
    before = contents(tmp_path)
    with pytest.raises(UserError, match="already holds a run"):
        simulator(tmp_path, seed=2)
    assert contents(tmp_path) == before


def test_a_disk_that_fills_is_explained_and_the_run_is_not_marked_finished(tmp_path: Path) -> None:
    run = simulator(tmp_path)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1_000, limits[1]))
    try:
        with pytest.raises(UserError, match=r"cannot write .*events\.jsonl: .*make room"):
            run.run()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert not (tmp_path / "run/run.json").exists()


def test_a_flight_leaves_a_file_and_a_row_for_each_answer(tmp_path: Path) -> None:
    folder = RunFolder.create(tmp_path, Started(0.0, "toy", 1, "toy", "test", []))
    pulled = [MoteDump(2, b"two", False, float("inf")), MoteDump(0, b"zero", True, 900)]
    rosters = state_of(Roster.of(1, [0, 2], 4), off_until_s={2: 60})
    folder.add_flight(Flown(1_800.0, 0, True), rosters, pulled)
    written = contents(tmp_path / "flights")
    assert from_json(written.pop("0/rosters.json")) == rosters
    assert written == {
        "0/0.bin": b"zero",
        "0/2.bin": b"two",
        "0/answers.csv": b"mote,bytes,state,horizon\n0,4,current,0.25\n2,3,behind,\n",
    }
