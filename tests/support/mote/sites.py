"""Small sites with given links and readings, and how long their readings waited."""

from itertools import permutations
from math import ceil, inf, sqrt
from random import Random

from frostline.csv_files import write_rows
from frostline.formats.limits import HOUR_S
from tests.support.small_mesh import play_mesh


def clique(motes):
    return [(*pair, 1) for pair in permutations(motes, 2)]


def grid(motes, delivery):
    """Each mote hears the eight around it."""
    side = ceil(sqrt(motes))
    return [
        (a, b, delivery)
        for a, b in permutations(range(motes), 2)
        if abs(a % side - b % side) <= 1 and abs(a // side - b // side) <= 1
    ]


def in_turn(motes, hourly, start, end, urgent=0):
    """Rows of a traffic file, from loggers that read one after another."""
    motes = list(motes)
    steps = range(int((end - start) * hourly))
    return [(start + step / hourly, motes[step % len(motes)], urgent) for step in steps]


def play_site(folder, links, rows, model="ideal", record_bytes=64, **keys):
    folder.mkdir(exist_ok=True)
    rng, motes = Random(1), 1 + max(link[0] for link in links)
    side = ceil(sqrt(motes))
    places = [(mote, 50 * (mote % side), 50 * (mote // side)) for mote in range(motes)]
    readings = [
        (at, mote, rng.randbytes(record_bytes).ljust(64, b"\0").hex(), urgent)
        for at, mote, urgent in sorted(rows)
    ]
    write_rows(folder / "motes.csv", "id,x,y", places)
    write_rows(folder / "links.csv", "src,dst,delivery", sorted(links))
    write_rows(folder / "readings.csv", "at,mote,payload,urgent", readings)
    files = {
        "basin": {"layout": str(folder / "motes.csv")},
        "radio": {"links": str(folder / "links.csv"), "model": model},
        "traffic": {"readings": str(folder / "readings.csv")},
    }
    return play_mesh(folder / "run", record_bytes=record_bytes, may_grow=True, **files, **keys)


def offered(run, start, end, motes=None):
    return [
        one
        for one in run.ledger
        if start <= one.offer.at_s / HOUR_S < end and (motes is None or one.offer.mote in motes)
    ]


def share_within(minutes, readings):
    """The share of these rows of a ledger that sealed so soon. A refused one never did."""
    waits_s = [(one.sealed_at_s or inf) - one.offer.at_s for one in readings]
    return sum(wait_s <= 60 * minutes for wait_s in waits_s) / len(waits_s)
