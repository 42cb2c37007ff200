"""Write harder variants of scenarios/calm.toml, to measure with benchmarks/measure.py.

    .venv/bin/python benchmarks/seasons.py FOLDER [GLACIER.geojson ...]

grey    links drawn like a real 802.15.4 trace: grey, lopsided and one-way
few     four readings in five come from a handful of motes
half    every link loses half its frames
week    seven days, a flight every 12 hours, steady deaths, and batteries that run out
and calm itself on each outline given.
"""

import math
import tomllib
from pathlib import Path

import click
import numpy as np
from scipy.spatial import KDTree

from frostline.audit.torture.terrain import grey_pair
from frostline.audit.torture.traffic import draw_traffic
from frostline.cli.main import main
from frostline.csv_files import write_rows
from frostline.inputs.layouts import DEFAULT_BATTERY_J
from frostline.sim.random_streams import stream
from frostline.sim.scenario.placement import range_for
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.schema import write_scenario

CALM = Path(__file__).parents[1] / "scenarios" / "calm.toml"
GREY_NEIGHBOURS = 13  # of whom about ten are good both ways
WEEK_HOURS = 7 * 24
DEATHS_PER_HOUR = 0.0005
FRAIL_SHARE = 0.04
FRAIL_BATTERY_J = 10, 75  # a week takes about 80


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("outlines", nargs=-1, type=click.Path(exists=True, path_type=Path))
def seasons(folder: Path, outlines: tuple[Path, ...]) -> None:
    calm = tomllib.loads(CALM.read_text())
    points = np.array(load_scenario(CALM).basin.positions_m)
    rng = stream(calm["seed"], "seasons")
    folder.mkdir(parents=True, exist_ok=True)

    def write(name: str, **changes: object) -> None:
        write_scenario(folder / f"{name}.toml", calm | {"name": name} | changes)

    pairs = sorted(KDTree(points).query_pairs(range_for(points, GREY_NEIGHBOURS)))
    pairs.sort(key=lambda pair: math.dist(*points[list(pair)]) * rng.uniform(0.6, 1.4))
    links = [
        (*link, round(delivery, 3))
        for place, pair in enumerate(pairs)
        for link, delivery in zip((pair, pair[::-1]), grey_pair(place / len(pairs), rng), strict=True)
        if delivery
    ]
    write_rows(folder / "links.csv", "src,dst,delivery", sorted(links))
    write("grey", radio={"links": "links.csv"})

    write("half", radio=calm["radio"] | {"loss": 0.5})

    traffic = draw_traffic("few", points, calm["readings_per_hour"], calm["hours"], rng)
    write_rows(folder / "readings.csv", "at,mote,payload", traffic)
    write("few", traffic={"readings": "readings.csv"})

    layout = [
        (mote, *point, rng.uniform(*FRAIL_BATTERY_J) if rng.random() < FRAIL_SHARE else DEFAULT_BATTERY_J)
        for mote, point in enumerate(points.tolist())
    ]
    write_rows(folder / "motes.csv", "id,x,y,battery_j", layout)
    deaths = [
        {"at": round(hour + rng.random(), 4), "kind": "destroy", "fraction": DEATHS_PER_HOUR}
        for hour in range(WEEK_HOURS)
    ]
    flights = [{"at": hour - 0.1} for hour in range(12, WEEK_HOURS + 1, 12)]
    write("week", hours=WEEK_HOURS, basin={"layout": "motes.csv"}, fault=deaths, flight=flights)

    for outline in outlines:
        write(outline.stem, basin=calm["basin"] | {"outline": str(outline.resolve())})


if __name__ == "__main__":
    main(seasons)
