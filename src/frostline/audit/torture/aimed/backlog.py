"""Random test scenarios in which a backlog builds up and is sealed later (journal/late-seal.md).

So many motes fall silent that nothing can seal. The others still store the readings, which are then *held*.
After a roll call, or once the silent motes return, a round seals them by a new vote on a list of their pages.

Faults hit the wait, a round that stores a held page, a round that votes on a list, and the shares that were
voted for. In some seeds one source is so busy that it must erase held readings.
"""

import random
from pathlib import Path
from typing import NamedTuple

import numpy as np

from frostline.audit.subsets import distances_m
from frostline.audit.torture.aimed.blows import Blows
from frostline.audit.torture.aimed.steps import hour_of_a_step
from frostline.audit.torture.draw import DrawnScenario, write_terrain
from frostline.audit.torture.radio import radio_table
from frostline.audit.torture.terrain import Terrain, draw_terrain
from frostline.audit.torture.traffic import draw_traffic
from frostline.csv_files import write_rows
from frostline.formats.board import Board
from frostline.formats.survey import DIRECT
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.random_streams import stream


class _Basin(NamedTuple):
    motes: int
    k: int
    quorum: int
    holders: int
    wait_hours: tuple[float, float]  # the shortest and the longest
    busy_share: float  # of the readings, which one source takes


_BASINS = (
    _Basin(25, 30, 9, 5, (3, 8), 0.3),
    _Basin(40, 24, 13, 8, (3, 8), 0),
    _Basin(90, 24, 28, 20, (3, 6), 0.3),
)
_FULL_SOURCE = _Basin(20, 96, 7, 4, (32, 38), 0.9)
_FULL_SOURCE_EVERY = 5  # seeds
_SILENT_SHARE = 0.4
_AFTER_HOURS = 8  # from the healing to the end, in which a backlog falls due


def draw(
    seed: int,
    folder: Path,
    protocol: str = DEFAULT_PROTOCOL,
    link_layer: str = DIRECT,
    board: Board | None = None,
) -> DrawnScenario:
    """Draw the seed's scenario, and write its layout, links and readings in `folder`."""
    rng = stream(seed, "backlog")
    basin = _FULL_SOURCE if seed % _FULL_SOURCE_EVERY == 0 else rng.choice(_BASINS)
    terrain, silent = _draw_ground(basin, rng)
    write_terrain(folder, terrain, {})
    living = sorted(set(range(basin.motes)).difference(silent))
    busy, began = rng.choice(living), round(rng.uniform(1.5, 3), 5)
    healed = round(began + rng.uniform(*basin.wait_hours), 5)
    hours = round(healed + _AFTER_HOURS, 2)
    offers = draw_traffic(rng.choice(("even", "instant")), terrain.positions_m, basin.k, hours, rng)
    offers = [
        (at, busy if rng.random() < basin.busy_share else mote, payload) for at, mote, payload in offers
    ]
    write_rows(folder / "readings.csv", "at,mote,payload", offers)
    kind = rng.choice(("destroy", "destroy", "destroy", "partition", "freeze"))
    silence = {"at": began, "kind": kind, "motes": silent} | ({} if kind == "destroy" else {"until": healed})
    table = {
        "name": f"backlog-{basin.motes}-{kind}",
        "seed": seed,
        "hours": hours,
        "readings_per_hour": basin.k,
        "quorum": basin.quorum,
        "holders": basin.holders,
        "basin": {"layout": "motes.csv"},
        "radio": radio_table(link_layer, board),
        "traffic": {"readings": "readings.csv"},
        "fault": [silence],
        "flight": [{"at": healed}] * (kind != "partition") + [{"at": hours - 0.001}],
    }
    faults = Blows(table, living, busy, folder, rng)
    for _ in range(rng.randint(0, 3)):
        faults.hit(rng.uniform(began, healed))
    for _ in range(rng.randint(0, 2)):
        faults.fly(rng.uniform(began, healed))
    # Each step is found by playing the scenario so far, so later faults are added after earlier ones.
    faults.hit(hour_of_a_step(faults.table, folder, protocol, healed - 1, rng))
    at_a_list = hour_of_a_step(faults.table, folder, protocol, healed + rng.choice((0, 0, 0.3)), rng)
    rng.choice((faults.hit, faults.hit, faults.fly, faults.call_roll))(at_a_list)
    for _ in range(rng.randint(0, 2)):
        rng.choice((faults.hit, faults.fly))(rng.uniform(at_a_list, hours - 0.1))
    return DrawnScenario(faults.table, [], 0)


def _draw_ground(basin: _Basin, rng: random.Random) -> tuple[Terrain, list[int]]:
    """Draw a terrain, and a patch of its motes to fall silent. The other motes stay joined."""
    while True:
        terrain = draw_terrain("square", False, basin.motes, rng)
        away_m = distances_m(terrain.positions_m, terrain.positions_m[rng.randrange(basin.motes)])
        silent = sorted(np.argsort(away_m)[: int(_SILENT_SHARE * basin.motes)].tolist())
        if not terrain.stranded(set()) and not terrain.stranded(set(silent)):
            return terrain, silent
