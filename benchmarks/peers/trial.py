"""One entrant's run, and the row of figures that comes of it.

Every entrant gets the same basin and the same readings for its hours, then a quiet hour to finish. All frames
count, those of start-up and of the quiet hour too. They are divided by the hours' worth of readings that it
owes at the end, so a reading that the vault has not sealed by then earns it nothing.
"""

import dataclasses
import random
import tempfile
import time
from itertools import islice
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import numpy as np

from benchmarks.peers.entrants import Entrant
from benchmarks.peers.holdings import Holdings, Vault
from benchmarks.peers.oracle import Oracle
from frostline.audit.record import Motes, Record, read_record
from frostline.audit.subsets import contiguous
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.record.figures import figures_of
from frostline.sim.flash import ERASED, MemoryFlash
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.sim.simulator import Simulator

_QUIET_HOURS = 1
_RANDOM_SETS = 8
_LANDSLIDES = 8  # one at each corner, the rest inland
_SLIDE_FRACTION, _COLD_FRACTION = 0.25, 0.15


class Row(NamedTuple):
    """Costs are a mote's, for an hour of k readings. Motes needed are the worst of all sets tried."""

    hours: int
    offered: int
    owed: int
    frames: float
    busiest_frames: float
    energy_mj: float
    busiest_mj: float
    flash_bytes: float  # of the average mote, scaled to the window
    needed_random: int
    needed_patch: int
    needed_adversary: int
    lost: int  # to the worst landslide
    cpu_s: float


def run_trial(name: str, entrant: Entrant, season: ResolvedScenario) -> Row:
    started_s = time.process_time()
    with tempfile.TemporaryDirectory() as folder:
        record, holdings, stored_bytes = play(name, entrant, season, Path(folder))
        if not holdings.owed:
            raise UserError(f"{name} sealed nothing in {record.hours:g} hours, so it has no row")
        figures = figures_of(record.path)
        rng = stream(season.seed, "peers")
        everyone = range(len(season.basin))
        shuffles = [np.array(rng.sample(everyone, len(everyone))) for _ in range(_RANDOM_SETS)]
        shapes = [order.motes for order in contiguous(record.positions_m, rng)]
        needed_random, needed_patch = (max(map(holdings.needed, orders)) for orders in (shuffles, shapes))
        needed_adversary = max(holdings.blind() + 1, needed_random, needed_patch)
        lost = max(_lost(holdings, _survivors(shape, rng)) for shape in islice(shapes, _LANDSLIDES))
    hours_spread = len(holdings.owed) / season.readings_per_hour
    scale = record.hours / hours_spread
    sent = np.bincount([row.mote for row in record.radio], [row.tx_frames for row in record.radio])
    return Row(
        entrant.hours,
        figures.offered,
        len(holdings.owed),
        figures.frames_per_mote_hour * scale,
        float(np.sort(sent)[-len(sent) // 100 :].mean()) / hours_spread,
        figures.mean_mj * scale,
        figures.busiest_mj * scale,
        stored_bytes * record.survey.window_hours / hours_spread,
        needed_random,
        needed_patch,
        needed_adversary,
        lost,
        time.process_time() - started_s,
    )


def play(
    name: str, entrant: Entrant, season: ResolvedScenario, folder: Path
) -> tuple[Record, Holdings, float]:
    """The run's record, what the motes hold at its end, and in how many bytes each on average."""
    hours, everyone = entrant.hours + _QUIET_HOURS, tuple(range(len(season.basin)))
    traffic = {hour: season.offers_in(hour) for hour in range(entrant.hours)}
    season = dataclasses.replace(season, hours=hours, traffic=traffic, faults=[], flights=[])
    if (peer := entrant.peer) is None:
        flight = FlightPlan(0, hours * HOUR_S, everyone, roll_call=False)
        simulator = Simulator(dataclasses.replace(season, flights=[flight]), folder, name)
        simulator.run()
        record = read_record(folder)
        return record, Vault(record), fmean(map(_written_bytes, simulator.mesh.flashes))
    oracle = Oracle(season.basin)
    simulator = Simulator(
        season, folder, name, lambda config, _flash, rng, *_: peer.boot(oracle, config, rng)
    )
    simulator.run()
    answers = dict(simulator.mesh.exchange(everyone, lambda _: b""))
    record = read_record(folder)
    return record, peer.holdings(record, answers), fmean(map(len, answers.values()))


def _written_bytes(flash: MemoryFlash) -> int:
    """Not `used_bytes`, which counts the log's open block whole: a short run would scale that up."""
    return sum(len(block) - block.count(ERASED) for block in flash.snapshot())


def _survivors(shape: Motes, rng: random.Random) -> Motes:
    standing = shape[round(_SLIDE_FRACTION * len(shape)) :].tolist()
    return np.array(rng.sample(standing, len(standing) - round(_COLD_FRACTION * len(shape))))


def _lost(holdings: Holdings, survivors: Motes) -> int:
    recovered = holdings.recover(survivors)
    return sum(recovered.get(reading) != payload for reading, payload in holdings.owed.items())
