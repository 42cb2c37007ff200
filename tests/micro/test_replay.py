"""Motes of a simulated mesh are played again under MicroPython, in a capped heap.

Every order to the radio, with its frames and its ticks, and every use of the flash must be CPython's. These
motes are the link layer (link_mote.py) and the store (store_mote.py), each under a stand-in, and in half
the heap of a whole mote (test_whole_motes.py).
"""

from pathlib import Path
from random import Random

import pytest

from frostline.testbed.traces import records
from frostline.testbed.traces.recorder import Recorder
from micro.interpreter import REPLAY, Failed, under_cpython, under_micropython
from tests.micro.link_mote import OWNER, LinkMote
from tests.micro.store_mote import StoreMote
from tests.support.stub_motes import simulator

pytestmark = pytest.mark.usefixtures("micropython")

MOTES = 30
HEAP_KB = 320
FACTORY = "link_mote", "LinkMote", Path(__file__).parent
YEAR_HOURS = 8_760
FAULTS = [
    {"at": 1.2, "kind": "crash", "fraction": 1, "until": 1.25},
    {"at": 1.6, "kind": "loss", "fraction": 1, "until": 1.9, "loss": 0.5},
    {"at": 2.0, "kind": "skew", "fraction": 1, "hours": YEAR_HOURS},
    {"at": 2.5, "kind": "unwritable", "fraction": 1, "until": 2.8, "chance": 0.5},
    {"at": 3.0, "kind": "freeze", "fraction": 0.3, "until": 3.2},
    {"at": 3.3, "kind": "destroy", "motes": [5, 6]},
    {"at": 3.5, "kind": "wipe", "fraction": 0.3, "until": 3.6},
    {"at": 4.0, "kind": "skew", "fraction": 0.3, "hours": -0.5},
]


def records_of(trace, kind):
    with trace.open("rb") as file:
        return [record for record in iter(lambda: records.read(file), ()) if record[0] == kind]


@pytest.fixture(scope="module")
def traces(tmp_path_factory):
    folder = tmp_path_factory.mktemp("traces")
    radio = {"shadowing": "rough", "model": "board"}
    with Recorder(LinkMote, range(MOTES), folder) as recorder:
        run = simulator(folder, recorder, motes=MOTES, k=20, hours=6, radio=radio, fault=FAULTS)
        run.run()
    parents = {mote: core._mote.parent for mote, core in run.mesh.cores.items() if mote != OWNER}
    children = list(parents.values())
    relay = max(parents, key=children.count)
    leaf = next(mote for mote, parent in parents.items() if parent is not None and mote not in children)
    assert children.count(relay) > 1
    return {"leaf": recorder.traces[leaf], "relay": recorder.traces[relay], "owner": recorder.traces[OWNER]}


def test_a_leaf_a_relay_and_an_owner_do_under_micropython_what_they_did(traces):
    for trace in traces.values():
        summary = under_micropython(REPLAY, trace, *FACTORY, heap_kb=HEAP_KB)
        assert summary == under_cpython(REPLAY, trace, *FACTORY)
        boots, calls, frames, writes = map(int, summary.split()[::2])
        assert boots >= 2 and calls > 1_000 and frames > 300 and writes > 5
        assert records_of(trace, records.CALL)[-1][2][-1] > YEAR_HOURS * 3_600


def test_one_changed_bit_of_a_frame_is_found_there(traces, tmp_path):
    orders = [order for _, order in records_of(traces["leaf"], records.ORDER)]
    frame = [order[3][3][0] for order in orders if order and order[3] and order[3][0] == "Transmit"][100]
    changed = traces["leaf"].read_bytes().replace(frame, frame[:-1] + bytes((frame[-1] ^ 1,)))
    (tmp_path / "changed").write_bytes(changed)
    with pytest.raises(Failed, match="Differs: call"):
        under_micropython(REPLAY, tmp_path / "changed", *FACTORY)


def test_the_store_does_so_too_with_a_full_flash_power_cuts_damage_and_visits(tmp_path):
    faults = [
        {"at": 0.1, "kind": "skew", "fraction": 1, "hours": YEAR_HOURS},
        {"at": 15, "kind": "unwritable", "fraction": 1, "until": 16, "chance": 0.8},
        {"at": 18.5, "kind": "corrupt", "fraction": 1, "bits": 5},
        {"at": 19.5, "kind": "corrupt", "fraction": 1, "blocks": 1},
    ]
    with Recorder(StoreMote, [0], tmp_path) as recorder:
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
    factory = "store_mote", "StoreMote", Path(__file__).parent
    summary = under_micropython(REPLAY, trace, *factory, heap_kb=HEAP_KB)
    assert summary == under_cpython(REPLAY, trace, *factory) and summary.startswith("7 boots")
