"""On what do the motes of a busy survey spend their frames? The case is as in `benchmarks.rate`.

    .venv/bin/python -m benchmarks.frames 3000:5000:64 --seed 3101 --hours 3

It counts each frame on the air after the first hour, by its form and by the message that it serves. A call is
*lost* if nobody received it. The figures are frames an hour, of which promise 6 allows a mote 1,500.
"""

from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from benchmarks.rate import Case, season
from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.formats.csl import open_ack, read_call
from frostline.formats.hops import FIRST_KIND, KINDS, is_car, is_hop
from frostline.formats.limits import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.simulator import Simulator

_OTHER = "other"


class Ledger:
    """A tap on the air, which counts each mote's frames by their message and form."""

    def __init__(self) -> None:
        self.mesh_key = b""
        self.frames: dict[int, Counter[tuple[str, str]]] = defaultdict(Counter)
        self._announced: dict[int, str] = {}  # by mote: the message of its last train
        self._heard: dict[int, str] = {}  # and of the last call that it received

    def __call__(self, at_s: float, sender: int, frame: bytes, receivers: list[int]) -> None:
        if is_car(frame):
            entry = self._announced.get(sender, _OTHER), "fragment"
        elif call := read_call(frame):
            first = call.messages[0] if call.messages else b""
            message = KINDS[first[0] - FIRST_KIND].__name__ if is_hop(first) else _OTHER
            self._heard.update(dict.fromkeys(receivers, message))
            if call.train:
                self._announced[sender] = message
            entry = message, "call" if receivers else "lost call"
        elif open_ack(self.mesh_key, sender, frame):
            entry = self._heard.get(sender, _OTHER), "acknowledgement"
        else:
            entry = _OTHER, "beacon"
        if at_s >= HOUR_S:
            self.frames[sender][entry] += 1

    def mean_of(self, busiest: int) -> dict[tuple[str, str], float]:
        """The mean counts of so many of the `busiest` motes."""
        counts = sorted(self.frames.values(), key=Counter.total)[-busiest:]
        return {entry: total / busiest for entry, total in sum(counts, Counter()).items()}


def play(case: Case, run: Path) -> tuple[Ledger, Simulator]:
    ledger = Ledger()
    simulator = Simulator(season(case), run, DEFAULT_PROTOCOL, tap=ledger)
    ledger.mesh_key = simulator.survey.config_of(0).mesh_key
    simulator.run()
    return ledger, simulator


@click.command(help=__doc__)
@click.argument("name", metavar="CASE")
@click.option("--seed", default=1)
@click.option("--hours", type=click.FloatRange(2), default=3.0, show_default=True)
def frames(name: str, seed: int, hours: float) -> None:
    case = Case(name, seed, hours)
    with TemporaryDirectory() as folder:
        ledger, simulator = play(case, Path(folder))
    columns = ledger.mean_of(case.motes), ledger.mean_of(max(case.motes // 100, 1))
    click.echo("| message | form | the mean mote | the busiest 1% |\n| --- | --- | --: | --: |")
    for entry in sorted(columns[0]):
        cells = [f"{column.get(entry, 0) / (hours - 1):.0f}" for column in columns]
        click.echo(f"| {' | '.join([*entry, *cells])} |")
    click.echo(f"| all | | {' | '.join(f'{sum(one.values()) / (hours - 1):.0f}' for one in columns)} |")
    sealed = sum((entry.sealed_at_s or 0) > HOUR_S for entry in simulator.ledger)
    click.echo(f"\n{sealed / (hours - 1):,.0f} readings sealed an hour.")


if __name__ == "__main__":
    restart_compiled()
    main(frames)
