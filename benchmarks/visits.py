"""What a testbed's flight costs: `python -m benchmarks.visits SCENARIO --out RUN`.

It simulates the scenario, and meters each of its flights, which take everything from every mote.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import click

from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import FlightPlan
from frostline.sim.script import fly_planned
from frostline.sim.simulator import Simulator


class Metered(Simulator):
    """It stands between the drone and the mesh."""

    def fly(self, flight: FlightPlan) -> None:
        self.exchanges = self.replies = self.reply_bytes = 0
        began_s = time.process_time()
        fly_planned(flight, self.survey, self.drone, self, self.folder)
        click.echo(
            f"flight {flight.number}: {time.process_time() - began_s:.1f} s of processor,"
            f" {self.replies:,} bursts of {self.reply_bytes / 1e6:.1f} MB in {self.exchanges:,} steps"
        )

    def now_s(self) -> float:
        return self.mesh.now_s()

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        self.exchanges += 1
        for mote, burst in self.mesh.exchange(motes, request_for):
            self.replies, self.reply_bytes = self.replies + 1, self.reply_bytes + len(burst)
            yield mote, burst


@click.command()
@click.argument("scenario", type=Path)
@click.option("--out", required=True, type=Path)
def main(scenario: Path, out: Path) -> None:
    Metered(load_scenario(scenario), out, DEFAULT_PROTOCOL).run()


if __name__ == "__main__":
    main()
