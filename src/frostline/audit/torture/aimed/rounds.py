"""Random test scenarios with faults in the kinds of round that the other fault tests seldom reach.

The other tests play light traffic on the ideal radio. These play the board's radio, and their seeds cycle
through four kinds:

- quiet: calm weather, in which motes listen only for their parents and children (journal/quiet-turns.md);
- flicker: links come and go, so motes look for detours (journal/scouts.md);
- urgent: most sensors of a small site mark a reading as urgent each minute (journal/urgent-readings.md);
- busy: a high rate of readings. In one seed of a hundred the site is so large that a round may begin before
  the last has ended (journal/filling-the-round.md).

Each fault comes just after a frame of such a round, and most hit that frame's sender or those that heard it.
"""

import random
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from frostline.audit.torture.aimed.blows import Blows
from frostline.audit.torture.aimed.steps import STEPS, Moment, moment_of
from frostline.audit.torture.draw import DrawnScenario, write_terrain
from frostline.audit.torture.radio import radio_table
from frostline.audit.torture.terrain import Terrain, draw_shadowed_terrain
from frostline.audit.torture.traffic import draw_traffic
from frostline.csv_files import write_rows
from frostline.formats.board import Board
from frostline.formats.scouts import Scout
from frostline.formats.survey import PAYLOAD_BYTES
from frostline.formats.waves import Wave
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.random_streams import stream


class _Basin(NamedTuple):
    name: str
    motes: int
    quorum: int
    k: int
    record_bytes: int
    aims: int  # faults that are timed by a frame, each of which takes a replay to find


_BASINS = (
    _Basin("busy", 160, 88, 3_000, 28, 2),  # with a smaller quorum no share is lean at this rate
    _Basin("quiet", 48, 24, 60, 64, 3),
    _Basin("flicker", 60, 30, 120, 64, 3),
    _Basin("urgent", 25, 12, 150, 28, 3),
)
_OVERLAPPING = _Basin("overlapping", 1_200, 600, 2_100, 64, 1)
_OVERLAPPING_EVERY = 100  # seeds
_FLASH_BYTES = 4 << 20
_CALM_HOURS, _FAULTY_HOURS = 0.9, 1.6
_HEALED_HOURS = 3.1  # long enough for promise 7's slower tier to fall due
_BOARD = Board()


def draw(
    seed: int,
    folder: Path,
    protocol: str = DEFAULT_PROTOCOL,
    link_layer: str = DEFAULT_SLEEPING,
    board: Board | None = _BOARD,
) -> DrawnScenario:
    """Draw the seed's scenario, and write its layout, links and readings in `folder`."""
    rng = stream(seed, "rounds")
    basin = _OVERLAPPING if seed % _OVERLAPPING_EVERY == 0 else _BASINS[seed % len(_BASINS)]
    terrain = _draw_ground(basin.motes, rng)
    write_terrain(folder, terrain, {})
    everyone, calm_at = list(range(basin.motes)), _CALM_HOURS + _FAULTY_HOURS
    healed_at = round(calm_at + rng.uniform(0.1, 0.2), 5)
    hours = round(healed_at + _HEALED_HOURS, 2)
    offers = sorted(_draw_offers(basin, terrain, hours, rng))
    write_rows(folder / "readings.csv", "at,mote,payload,urgent", offers)
    table = {
        "name": f"rounds-{basin.name}",
        "seed": seed,
        "hours": hours,
        "readings_per_hour": basin.k,
        "record_bytes": basin.record_bytes,
        "flash_bytes": _FLASH_BYTES,
        "may_grow": True,
        "quorum": basin.quorum,
        "holders": min(basin.motes // 3, 40),
        "basin": {"layout": "motes.csv"},
        "radio": radio_table(link_layer, board),
        "traffic": {"readings": "readings.csv"},
        "fault": [],
        "flight": [{"at": healed_at}, {"at": hours - 0.001}],
    }
    blows = Blows(table, everyone, rng.choice(everyone), folder, rng)
    if basin.name == "flicker":
        weather = {"at": _CALM_HOURS, "until": calm_at, "motes": everyone}
        blows.add("fault", weather | {"kind": "fade", "chance": rng.choice((0.15, 0.3)), "minutes": 1})
        if rng.random() < 0.3:  # so that stale scouts arrive
            blows.add("fault", weather | {"kind": "echo", "chance": 0.1, "delay": 0.01})
    steps = ((Wave, Scout),) if basin.name == "flicker" else STEPS
    at = _CALM_HOURS + rng.uniform(0, 0.3)
    # Each frame is found by playing the scenario so far, so later faults are added after earlier ones.
    for _ in range(basin.aims):
        moment = moment_of(rng.choice(steps), blows.table, folder, protocol, at, rng)
        if not moment or moment.hour > calm_at:
            break
        _strike(blows, moment, rng)
        at = moment.hour + rng.choice((0, 0.02, 0.3))
    for _ in range(rng.randint(1, 2)):
        rng.choice((blows.hit, blows.fly))(min(at + rng.choice((0.001, 0.02, 0.3)), calm_at))
    return DrawnScenario(blows.table, [], healed_at)


def _draw_ground(motes: int, rng: random.Random) -> Terrain:
    while True:
        terrain = draw_shadowed_terrain("square", "rough", motes, rng)
        if 25 * terrain.stranded(set()) < motes:
            return terrain


def _draw_offers(
    basin: _Basin, terrain: Terrain, hours: float, rng: random.Random
) -> Iterator[tuple[float, int, str, int]]:
    """Yield the rows of a readings.csv. In the busy and flicker scenarios, a few are marked as urgent."""
    urgent_chance = 0 if basin.name == "quiet" else 1 / basin.k
    usual = draw_traffic(rng.choice(("even", "instant")), terrain.positions_m, basin.k, hours, rng)

    def record() -> str:
        return rng.randbytes(basin.record_bytes).ljust(PAYLOAD_BYTES, b"\0").hex()

    for at, mote, _ in usual:
        yield at, mote, record(), int(rng.random() < urgent_chance)
    for mote in rng.sample(range(basin.motes), 2 * basin.motes // 3) if basin.name == "urgent" else ():
        for minute in range(round(60 * _CALM_HOURS), round(60 * (_CALM_HOURS + _FAULTY_HOURS))):
            yield round(minute / 60, 6), mote, record(), 1


def _strike(blows: Blows, moment: Moment, rng: random.Random) -> None:
    """Add a fault, a flight or a roll call at that moment."""
    at, sender = moment.hour, [moment.sender]
    motes = sorted(rng.choice((sender, sender, moment.receivers or sender, sender + moment.receivers)))
    kind = rng.choice(("hit", "hit", "hit", "hit anybody", "destroy", "skew", "fly", "call the roll"))
    if kind == "destroy":
        blows.add("fault", {"at": at, "kind": kind, "motes": sender})
    elif kind == "skew":
        hours = rng.choice((-1, 1)) * rng.choice((0.0002, 0.02, 1))
        blows.add("fault", {"at": at, "kind": kind, "hours": hours, "motes": motes})
    elif kind == "fly":
        blows.fly(at)
    elif kind == "call the roll":
        blows.call_roll(at)
    else:
        blows.hit(at, motes if kind == "hit" else None)
