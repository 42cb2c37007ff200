"""The store is played again under MicroPython, under a stand-in (store_mote.py) and in a small heap."""

from pathlib import Path
from random import Random

import pytest

from frostline.testbed.traces import records
from frostline.testbed.traces.recorder import Recorder
from micro.interpreter import REPLAY, under_cpython, under_micropython
from tests.support.micro import store_mote
from tests.support.micro.replay import records_of
from tests.support.stub_motes import simulator

pytestmark = pytest.mark.usefixtures("micropython")

HEAP_KB = 320
YEAR_HOURS = 8_760


@pytest.mark.long
def test_the_store_does_the_same_with_a_full_flash_power_cuts_damage_and_visits(tmp_path):
    faults = [
        {"at": 0.1, "kind": "skew", "fraction": 1, "hours": YEAR_HOURS},
        {"at": 15, "kind": "unwritable", "fraction": 1, "until": 16, "chance": 0.8},
        {"at": 18.5, "kind": "corrupt", "fraction": 1, "bits": 5},
        {"at": 19.5, "kind": "corrupt", "fraction": 1, "blocks": 1},
    ]
    with Recorder(store_mote.StoreMote, [0], tmp_path) as recorder:
        run = simulator(tmp_path, recorder, hours=25, fault=faults)
        for hour in range(18, 24):
            run.run_until(hour)
            assert len(dict(run.mesh.exchange([0], lambda mote: b""))[0]) > 150_000
            run.mesh.arm_power_cut(0, hour - 17, Random(hour))
            run.run_until(hour + 0.1)
            run.mesh.start([0])
        run.run()
    trace = recorder.traces[0]
    flash = records_of(trace, records.FLASH)
    assert {record[-1] for record in flash} == {None, "OSError", "PowerCut"}
    assert sum(record[1] == "erase" for record in flash) > 64
    factory = "store_mote", "StoreMote", Path(store_mote.__file__).parent
    summary = under_micropython(REPLAY, trace, *factory, heap_kb=HEAP_KB)
    assert summary == under_cpython(REPLAY, trace, *factory) and summary.startswith("7 boots")
