"""A mote that is given its trace does the same again, and one that does anything else is caught."""

from random import Random

import pytest

from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.testbed.traces import records
from frostline.testbed.traces.recorder import Recorder
from frostline.testbed.traces.replayer import Differs, Replayer
from tests.support.stub_motes import Beacon, play_toys, scenario, simulator

FAULTS = [
    {"at": 0.3, "kind": "crash", "fraction": 0.5, "until": 0.35},
    {"at": 0.4, "kind": "unwritable", "fraction": 0.5, "until": 0.7, "chance": 0.5},
    {"at": 0.7, "kind": "corrupt", "fraction": 0.3, "bits": 3},
    {"at": 0.8, "kind": "skew", "fraction": 0.3, "hours": 8_760},
    {"at": 0.9, "kind": "freeze", "fraction": 0.3, "until": 0.95},
]


def replayed(factory, trace):
    with trace.open("rb") as file:
        replayer = Replayer(factory, MoteConfig, file)
        replayer.play()
    return replayer


def records_of(trace):
    with trace.open("rb") as file:
        return list(iter(lambda: records.read(file), ()))


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "board"])
def test_recording_changes_nothing_and_each_mote_replays_through_faults_and_a_visit(tmp_path, radio):
    table = scenario(8, 5, 4, hours=2, fault=FAULTS, flight=[{"at": 1.9}])
    season = resolve_scenario(table).on_radio(radio, None)
    Simulator(season, tmp_path / "plain", "guided").run()
    with Recorder(Mote, range(8), tmp_path) as recorder:
        Simulator(season, tmp_path / "recorded", "guided", recorder).run()
    for name in "radio.csv", "ledger.csv", "flights/0/0.bin":
        assert (tmp_path / "recorded" / name).read_bytes() == (tmp_path / "plain" / name).read_bytes()
    replays = [replayed(Mote, trace) for trace in recorder.traces.values()]
    assert sum(replay.boots for replay in replays) == 12
    assert all(replay.frames and replay.flash_writes for replay in replays)
    everything = [record for trace in recorder.traces.values() for record in records_of(trace)]
    assert any(record[:2] == (records.CALL, "handle_request") for record in everything)
    assert any(record[0] == records.FLASH and record[-1] == "OSError" for record in everything)


def test_a_power_cut_in_a_write_is_replayed(tmp_path):
    with Recorder(Beacon, [0], tmp_path) as recorder:
        run = simulator(tmp_path, recorder)
        run.mesh.arm_power_cut(0, 1, Random(1))
        run.mesh.submit(0, b"a" * 64, lambda receipt: None)
    assert records_of(recorder.traces[0])[-1][:3] == (records.END, None, "PowerCut")
    assert replayed(Beacon, recorder.traces[0]).flash_writes == 1


class OtherFrame(Beacon):
    def handle_timer(self, clock_s):
        super().handle_timer(clock_s)
        self.outbox[0] += b"!"


class OtherWrite(Beacon):
    def append(self, record):
        try:  # noqa: SIM105
            super().append(record[::-1])
        except Exception:
            pass


class NoWrite(Beacon):
    def append(self, record):
        pass


class OtherAlarm(Beacon):
    def receive_frame(self, sender, frame, clock_s):
        self.wake_at_s += 1e-9


class Raises(Beacon):
    def handle_timer(self, clock_s):
        raise MemoryError


@pytest.mark.parametrize("other", [OtherFrame, OtherWrite, NoWrite, OtherAlarm, Raises])
def test_a_mote_that_does_anything_else_is_caught(tmp_path, other):
    with Recorder(Beacon, [0], tmp_path) as recorder:
        play_toys(tmp_path, recorder)
    assert replayed(Beacon, recorder.traces[0]).flash_writes
    with pytest.raises(MemoryError if other is Raises else Differs):
        replayed(other, recorder.traces[0])
