"""Play a landslide at peak traffic on 25 real daemons, and say how old the oldest row that it cost was.

    .venv/bin/python -m benchmarks.landslide_on_daemons --urgent

The survey is the one that `survey new` makes for a record of 28 bytes every ten minutes. The daemons stand on
a grid of five by five, each hears its nearest eight, and a tenth of all frames are lost. After an hour two
thirds of the sensors log every minute. The ten motes nearest to the last leader are then killed, and a drone
flies over the rest. It exits with 1 if a target is missed, or if a payload comes home wrong.
"""

import math
import random
import sys
import tempfile
import time
import tomllib
from contextlib import closing
from pathlib import Path

import click

from checks.bench.air import DRONE, Air
from checks.bench.rig import GridDaemons
from checks.program import call, read_table
from frostline.device.sensor import Sensor

_SIDE = 5
_MOTES = range(_SIDE * _SIDE)
_SLIDING, _BURIED = 17, 10
_CALM_MINUTES = 60
_TARGET_MINUTES, _URGENT_TARGET_MINUTES = 15, 5
_SURVEY = "--boreholes", len(_MOTES), "--every", "10min", "--record-bytes", 28, "--flash-bytes", 4 << 20


def _distance(one: int, other: int) -> float:
    return math.dist(divmod(one, _SIDE), divmod(other, _SIDE))


@click.command(help=__doc__)
@click.option("--urgent", is_flag=True, help="Mark the readings of the event.")
@click.option("--hours", default=4.0, help="Of the event.")
@click.option("--speed", default=20, help="Of the clocks. A busy machine needs a low one.")
@click.option("--seed", default=1)
def landslide(urgent: bool, hours: float, speed: int, seed: int) -> None:
    rng = random.Random(seed)
    links = {mote: [one for one in _MOTES if 0 < _distance(mote, one) < 2] for mote in _MOTES}
    with tempfile.TemporaryDirectory() as name, closing(Air(links, seed)) as air:
        folder = Path(name)
        survey = folder / "survey" / "survey.toml"
        call("survey", "new", survey.parent, *_SURVEY, "--speed", speed)
        call("provision", survey, "--out", folder / "motes")
        start_s = tomllib.loads(survey.read_text())["start_unix_s"]
        with closing(GridDaemons(folder / "motes", air)) as daemons:
            daemons.start(_MOTES, at_once=4)
            sensors = [Sensor(folder / "motes" / str(mote)) for mote in _MOTES]
            minutes = _CALM_MINUTES + round(60 * hours) + rng.randrange(5)
            offers, leader = _log(sensors, minutes, 60 / speed, urgent, rng)
            daemons.kill(sorted(_MOTES, key=lambda one: _distance(leader, one))[:_BURIED])
            buried_s = time.time()
            words = "--radio", air.radio(DRONE), "--out", folder / "drone", "--wait", 3, "--trust-clock"
            call("fly", survey, *words, exits=(0, 1))
        call("export", folder / "drone", "--out", folder / "export", exits=(0, 1))
        home = {row["reading"]: row["payload"] for row in read_table(folder / "export" / "readings.csv")}
        sent = air.stop().sent
    lost_s = [buried_s - at_s for reading, (at_s, _) in offers.items() if reading not in home]
    oldest_minutes = max(lost_s, default=0) * speed / 60
    wrong = sum(bytes.fromhex(home[one]).rstrip(b"\0") != offers[one][1].rstrip(b"\0") for one in home)
    last_hour = max(sum(0 < buried_s - at_s < 3600 / speed for at_s in times) for times in sent.values())
    click.echo(
        f"buried at hour {(buried_s - start_s) * speed / 3600:.2f}: {len(offers):,} rows, {len(lost_s)} lost,"
        f" the oldest of {oldest_minutes:.1f} minutes; {wrong} wrong; at most {last_hour:,} frames in the"
        " last hour"
    )
    sys.exit(bool(wrong) or oldest_minutes > (_URGENT_TARGET_MINUTES if urgent else _TARGET_MINUTES))


def _log(
    sensors: list[Sensor], minutes: int, minute_s: float, is_urgent: bool, rng: random.Random
) -> tuple[dict[str, tuple[float, bytes]], int]:
    """Returns the real time and the payload of each reading by its id, and the last mote to start a round."""
    sliding, began_s = rng.sample(_MOTES, _SLIDING), time.time()
    offers, started, leader = {}, [0] * len(sensors), 0
    for minute in range(minutes):
        for mote, sensor in enumerate(sensors):
            is_sliding = mote in sliding and minute >= _CALM_MINUTES
            if is_sliding or minute % 10 == 0:
                payload = rng.randbytes(28)
                offers[sensor.submit(payload, urgent=is_urgent and is_sliding)] = time.time(), payload
            if minute >= minutes - 30:
                count = sensor.status()["counters"].get("RoundStarted", 0)
                leader, started[mote] = mote if count > started[mote] else leader, count
        time.sleep(max(began_s + (minute + 1) * minute_s - time.time(), 0))
    return offers, leader


if __name__ == "__main__":
    landslide()
