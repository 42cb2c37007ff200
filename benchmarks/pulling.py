"""What the drone's flights cost, by route: `python benchmarks/pulling.py RUN`.

Every flight of the finished run is flown again, one after another into one archive. Each is held
against the run's ledger: no value may be wrong, and no sealed reading of a complete hour missing.
"""

import random
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from frostline.csv_files import rows_of
from frostline.drone.archive import Archive, open_archive
from frostline.drone.flight import Flight
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES
from frostline.routes.paths import lawnmower, met_along
from frostline.sim.drone_link import DroneLink
from frostline.sim.replayed_motes import ReplayedMotes

REACH_M = 100
COLUMNS = (
    "route | seed | hour | new readings | received MB | **× readings** | sent MB | air s"
    " | motes pulled | last pulled | motes heard | all motes' J | busiest mJ | complete hours"
)


def assert_true_to_ledger(run: Path, archive: Archive, at_s: float) -> None:
    found = {reading.reading: reading.payload.hex() for reading in archive.readings()}
    complete = {hour.hour for hour in archive.hours() if hour.verdict == "complete"}
    for row in rows_of(run / "ledger.csv"):
        hour, payload = float(row["at"]), found.pop(row["reading"], None)
        owed = float(row["sealed_at"] or "inf") * HOUR_S <= at_s
        assert payload == row["payload"] or not (payload or (owed and int(hour) in complete)), row
    assert not found, "some readings are not in the ledger"


def measure(run: Path, route_name: str, loss: float, seed: int) -> Iterator[list[object]]:
    rng = random.Random(seed)
    with TemporaryDirectory() as folder, open_archive(Path(folder, "archive"), create=True) as archive:
        for flight, _ in enumerate(rows_of(run / "flights.csv")):
            motes = ReplayedMotes(run, flight)
            places = motes.setup.positions_m
            route = rng.sample(range(len(places)), len(places))
            if route_name == "lawnmower":
                route = list(met_along(lawnmower(places, REACH_M), places, REACH_M))
            link = DroneLink(motes.serve, motes.now_s, loss, rng)
            flight = Flight(motes.setup, link, archive)
            for _ in flight.fly(route):
                pass
            verdicts = list(flight.land().verdicts.values())
            assert_true_to_ledger(run, archive, flight.at_s)
            bill, new = link.total(), archive.flights()[-1].new_readings
            pulled = [place for place, visit in enumerate(flight.visits.values(), 1) if visit.useful]
            yield [
                *(route_name, seed, f"{flight.at_s / HOUR_S:g}", f"{new:,}"),
                f"{bill.received_bytes / 1e6:.2f}",
                f"**{bill.received_bytes / max(new * PAYLOAD_BYTES, 1):.2f}**",
                f"{bill.sent_bytes / 1e6:.2f}",
                *(round(bill.air_s), len(pulled), max(pulled, default=0), len(flight.decoder.heard)),
                f"{bill.energy_mj / 1e3:.1f}",
                round(max(each.energy_mj for each in link.bills.values())),
                f"{verdicts.count('complete')} of {len(verdicts)}",
            ]


@click.command()
@click.argument("run", type=Path)
@click.option("--route", "routes", type=click.Choice(["random", "lawnmower"]), multiple=True)
@click.option("--loss", default=0.1, show_default=True)
@click.option("--seeds", default=1, show_default=True)
def main(run: Path, routes: tuple[str, ...], loss: float, seeds: int) -> None:
    """Print a Markdown table with a row for each flight."""
    click.echo(f"| {COLUMNS} |\n| --- | --- |{' --: |' * (COLUMNS.count('|') - 1)}")
    for route in routes or ("random", "lawnmower"):
        for seed in range(1, seeds + 1):
            for row in measure(run, route, loss, seed):
                click.echo(f"| {' | '.join(map(str, row))} |")


if __name__ == "__main__":
    main()
