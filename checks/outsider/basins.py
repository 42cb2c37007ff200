"""Basins of this check's own: shaped ground, links that fade with distance, and uneven traffic."""

import json
import math
import random

from program import write_table

SPACING_M = 50
SHAPES = {
    "ring": lambda x, y: 2.5 < math.hypot(x, y) < 7.4,
    "dumbbell": lambda x, y: math.hypot(abs(x) - 6, y) < 4.2 or (abs(x) < 3 and abs(y) < 2),
    "wedge": lambda x, y: 0 <= x < 13 and abs(y) <= 1.5 + x * 0.42,
    "tarn": lambda x, y: math.hypot(x, y) < 4.6,
}


def lay_out(folder, shape):
    """Writes the layout and links, and returns the places. Ids run from west to east."""
    dice, grid = random.Random(shape), range(-15, 16)
    cells = [(x, y) for x in grid for y in grid if SHAPES[shape](x, y)]
    places = [tuple(round((c + 15 + dice.uniform(-0.2, 0.2)) * SPACING_M, 1) for c in cell) for cell in cells]
    links = []
    for one, here in enumerate(places):
        for other, there in enumerate(places):
            span = math.dist(here, there) / SPACING_M
            if one != other and span < 1.7:
                links.append((one, other, round(dice.uniform(0.8, 0.98), 2)))
            elif one != other and span < 2.1 and dice.random() < 0.6:  # grey, and often one-way
                links.append((one, other, round(dice.uniform(0.1, 0.6), 2)))
    write_table(folder / "layout.csv", "id,x,y", [(mote, *place) for mote, place in enumerate(places)])
    write_table(folder / "links.csv", "src,dst,delivery", links)
    return places


def traffic(motes, hourly, hours, seed):
    """(at, mote, payload). A third of each hour's readings come at once, from three motes."""
    dice, offers = random.Random(seed), []
    for hour in range(hours):
        burst_at, busy = hour + dice.uniform(0.02, 0.9), dice.sample(range(motes), 3)
        for number in range(hourly):
            at, mote = hour + dice.uniform(0.02, 0.95), dice.randrange(motes)
            if number % 3 == 0:
                at, mote = burst_at + number * 1e-5, dice.choice(busy)
            # Some payloads are nearly all one byte, to try the packing of bytes that a batch shares.
            filler = dice.choice([dice.randbytes(56), bytes(56), b"\xff" * 56])
            offers.append((round(at, 6), mote, (filler + dice.randbytes(8)).hex()))
    return sorted(offers)


def write_scenario(folder, hourly, hours, faults=(), flights=(), offers=(), window=48):
    lines = [f'name = "{folder.name}"', "seed = 7", f"hours = {hours}", f"readings_per_hour = {hourly}"]
    lines += [
        f"window_hours = {window}",
        "[basin]",
        'layout = "layout.csv"',
        "[radio]",
        'links = "links.csv"',
    ]
    if offers:
        write_table(folder / "offers.csv", "at,mote,payload", offers)
        lines += ["[traffic]", 'readings = "offers.csv"']
    for title, tables in (("fault", faults), ("flight", flights)):
        for table in tables:
            lines += [f"[[{title}]]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
    (folder / "scenario.toml").write_text("\n".join(lines) + "\n")
    return folder / "scenario.toml"
