"""A few hours of a small mesh on the board, in which every mote meets nearly all that can befall one."""

from collections import deque
from functools import partial
from random import Random

from frostline.device.image_flash import ImageFlash
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import room_of
from frostline.mote.store.pages import Pages
from frostline.mote.store.store import Store, deploy
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.sim.slow_motes import provisioned
from frostline.testbed.traces.recorder import Recorder
from tests.support.stub_motes import scenario

MOTES = 14
YEAR_HOURS = 8_760
FAULTS = [
    {"at": 0.05, "kind": "skew", "fraction": 1, "hours": YEAR_HOURS},
    {"at": 1.3, "kind": "crash", "fraction": 1, "until": 1.35},
    {"at": 1.4, "kind": "loss", "fraction": 1, "until": 1.7, "loss": 0.5},
    {"at": 1.6, "kind": "fade", "fraction": 1, "until": 2.3, "chance": 0.3, "minutes": 3},
    {"at": 2.3, "kind": "unwritable", "fraction": 1, "until": 2.9, "chance": 0.5},
    {"at": 2.7, "kind": "corrupt", "fraction": 1, "bits": 20},
    {"at": 2.8, "kind": "corrupt", "fraction": 1, "blocks": 1, "place": 1},
    {"at": 3.0, "kind": "freeze", "fraction": 0.3, "until": 3.2},
    {"at": 3.3, "kind": "destroy", "motes": [MOTES - 2, MOTES - 1]},
    {"at": 3.5, "kind": "wipe", "fraction": 0.2, "until": 3.6},
    {"at": 3.7, "kind": "skew", "fraction": 0.3, "hours": -0.5},
    {"at": 4.6, "kind": "partition", "fraction": 0.5, "until": 5.3},
]
FLIGHTS = [{"at": 4.2, "new_key": True, "change": {"window_hours": 50}}, {"at": 5.5}]


def full_flash(config):
    """A year of made-up pages, which are more than it can hold."""
    flash, rng = ImageFlash(), Random(1)
    deploy(flash, config.flash_bytes)
    store = Store(flash, room_of(config), print)
    pages = Pages(store)
    for now_s in range(HOUR_S, YEAR_HOURS * HOUR_S, 8 * HOUR_S):
        name = bytes(3) + rng.randbytes(4)
        pages.note_outcome(name, pages.add_share(name, [rng.randbytes(220)], True, now_s), 1, 1, now_s)
        store.note_fresh(8 * config.readings_per_hour, now_s)
    assert store.pages.segments[0].number > 0
    return bytes(flash.image)


def put(image, flash):
    for block in range(len(image) // BLOCK_BYTES):
        flash.erase(block)
        flash.program(block * BLOCK_BYTES, image[block * BLOCK_BYTES :][:BLOCK_BYTES].rstrip(b"\xff"))
    flash.sync()


def record(folder, seed=1):
    """Return the traces of the motes that live, and all their events with the mote of each."""
    radio = {"shadowing": "rough", "model": "board"}
    table = scenario(
        MOTES, 30, quorum=10, seed=seed, hours=5.6, holders=4, radio=radio, fault=FAULTS, flight=FLIGHTS
    )
    events = []

    def boot(config, *rest):
        mote = Mote(config, *rest)
        mote.telemetry.events = kept = deque()
        events.append((config.mote, kept))
        return mote

    with Recorder(boot, range(MOTES - 2), folder) as recorder:
        run = Simulator(resolve_scenario(table), folder / "run", DEFAULT_PROTOCOL, provisioned(recorder))
        run.mesh.power_off(range(MOTES), Random(1))
        run.mesh.corrupt_flash(range(MOTES), partial(put, full_flash(run.survey.config_of(0))))
        run.mesh.start(range(MOTES))
        run.run()
    return recorder.traces, [(mote, event) for mote, kept in events for event in kept]
