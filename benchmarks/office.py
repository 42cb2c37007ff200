"""How fast the office takes in a backlog, publishes it, and lets others read it (docs/results.md).

    python -m benchmarks.office --hours 72 --readings-per-hour 12000

Four gateways each send all of the backlog at once, over HTTPS, to a real office that publishes to Mosquitto
and InfluxDB. Every mote has a borehole in the site file, and a few motes are far busier than the rest. An
urgent reading is sent now and then, to show how long a fresh alarm waits behind the backlog.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click

from frostline.assessment.office_view import OfficeFile
from frostline.drone.archive.office_file import office_file_of
from frostline.formats.reading import URGENT, reading_id
from frostline.formats.survey import HOUR_S
from frostline.sites.site_file import read_site
from tests.support.commands import program
from tests.support.office_rig import Broker, Hook, Influx, OfficeRig
from tests.support.uploads import batch, news, signed

DEPTHS_M = [0, 0.5, 1, 2, 5]
READINGS_PER_BATCH = 100
BATCHES_PER_UPLOAD = 30


def backlog(office, hours, per_hour):
    """Each reading, with its value at the surface."""
    rng, motes, site = random.Random(1), office.survey.motes, read_site(office.folder / "site.toml")
    count, numbers = hours * per_hour, [0] * motes
    sources = rng.choices(range(motes), [(1 + mote) ** -0.5 for mote in range(motes)], k=count)
    times_s = {}
    for place, mote in enumerate(sources):
        at_s = times_s[mote] = max(place * HOUR_S // per_hour, times_s.get(mote, 0) + 1)
        values = {depth_m: round(rng.gauss(-2, 3 / (1 + depth_m)), 3) for depth_m in DEPTHS_M}
        [payload] = site[f"B{mote}"].pack(values, office.time_of(at_s))
        numbers[mote] += 2
        yield signed(office.survey, mote, at_s, payload, numbers[mote]), values[0]


def unpublished(office):
    return max(one.waiting for one in OfficeFile(office_file_of(office.archive), ()).publishing)


def timed(what, *command):
    began_s = time.monotonic()
    done = program(*command)
    assert done.returncode in (0, 1), done.stderr
    click.echo(f"{what}: {time.monotonic() - began_s:.1f} s")


@click.command()
@click.option("--hours", default=72)
@click.option("--readings-per-hour", "per_hour", default=12_000)
@click.option("--motes", default=3_000)
@click.option(
    "--publishing-s", default=120, help="How long to wait for the publishing, after the last upload."
)
def main(hours, per_hour, motes, publishing_s):
    with TemporaryDirectory() as folder, ExitStack() as stack:
        home, enter = Path(folder), stack.enter_context
        office = enter(OfficeRig(home / "ridge", hours, deployed=motes, readings_per_hour=800))
        borehole = (
            '[[borehole]]\nname = "B{0}"\nevery = "1h"\ndeployment = [{{ mote = {0}, depths_m = {1} }}]\n'
        )
        (office.folder / "site.toml").write_text(
            "".join(borehole.format(one, DEPTHS_M) for one in range(motes))
        )
        truth = dict(backlog(office, hours, per_hour))
        readings = list(truth)
        batches = [
            batch(office.survey, readings[at : at + READINGS_PER_BATCH])
            for at in range(0, len(readings), READINGS_PER_BATCH)
        ]
        broker, influx = enter(Broker(home / "mqtt")).start().listen(), enter(Influx(home / "influx")).start()
        hook = enter(Hook())
        office.start("--mqtt", broker.url, "--influx", influx.url, "--webhook", hook.url)
        gateways, alarming = [office.gateway(mote) for mote in range(4)], office.gateway(4)

        def send_all(gateway):
            starts = range(0, len(batches), BATCHES_PER_UPLOAD)
            for at in random.Random(gateway.mote).sample(starts, len(starts)):
                gateway.send(news(office.now_s(), range(motes)), *batches[at : at + BATCHES_PER_UPLOAD])

        def alarm_wait_s():
            began_s, had = time.monotonic(), len(broker.messages("alarms")) + len(hook.posted)
            alarming.send(readings=[signed(office.survey, 4, office.now_s(), b"!", URGENT | had)])
            while len(hook.posted) + len(broker.messages("alarms")) < had + 2:
                time.sleep(0.05)
            return time.monotonic() - began_s

        began_s, waits_s = time.monotonic(), []
        with ThreadPoolExecutor(len(gateways)) as pool:
            sending = [pool.submit(send_all, one) for one in gateways]
            while not all(one.done() for one in sending):
                waits_s.append(alarm_wait_s())
                time.sleep(1)
            for one in sending:
                one.result()
        click.echo(
            f"{len(readings):,} readings, four times over, archived in {time.monotonic() - began_s:.0f} s"
        )
        click.echo(f"an alarm meanwhile: median {median(waits_s):.1f} s, worst {max(waits_s):.1f} s")
        ended_s, before = time.monotonic(), unpublished(office)
        while unpublished(office) and time.monotonic() < ended_s + publishing_s:
            time.sleep(1)
        rate = (before - unpublished(office)) / (time.monotonic() - ended_s)
        click.echo(
            f"then published to both at {rate:.0f} records a second, with {unpublished(office):,} left"
        )
        office.kill()
        time.sleep(2)
        told = {one["readings"][0]: one["values"]["0"] for one in broker.messages("values") if one["values"]}
        assert told.items() <= {reading_id(raw): value for raw, value in truth.items()}.items()
        written = influx.ask("SELECT count(value) FROM borehole")[0]["count"] / len(DEPTHS_M)
        assert min(len(told), written) >= len(truth) - unpublished(office) - len(waits_s)
        assert len(office.archived()) == len(truth) + len(waits_s)
        click.echo(
            f"the office's file: {office_file_of(office.archive).stat().st_size / len(truth):.0f} B a reading"
        )
        timed("status", "status", office.folder)
        timed("export", "export", office.folder, "--out", home / "out")


if __name__ == "__main__":
    main()
