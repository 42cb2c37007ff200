"""One mote's peak heap, CPU time an hour and longest single call (docs/porting.md).

    python -m benchmarks.board scenarios/calm.toml [--radio cc2420] [--hours H] [--traces FILE] [--caches]

It plays the scenario's first hours, and then replays its busiest relay and its busiest root, each alone and
with a full flash. The figures are CPython's on this machine, and no board's.
"""

import pickle
from collections.abc import Mapping
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import click

from benchmarks.board.measure import cpu_s, most_flash_read_bytes, peak_heap_bytes
from benchmarks.board.record import record
from benchmarks.board.replay import Replay, requests_of_a_visit, without_caches
from frostline.cli.main import main
from frostline.cli.radio_options import radio_options
from frostline.cli.run import protocol_option
from frostline.sim.scenario.resolve import load_scenario


@click.command(help=__doc__)
@click.argument("scenario", type=click.Path(path_type=Path))
@protocol_option
@radio_options
@click.option("--hours", default=2.3, show_default=True, help="How much of the scenario to play.")
@click.option("--traces", type=click.Path(path_type=Path), help="Keep the traces here, or reuse them.")
@click.option("--caches", is_flag=True, help="Keep the caches, as a mote on Linux does.")
def board(
    scenario: Path,
    protocol: str,
    radio: str | None,
    link_layer: str | None,
    hours: float,
    traces: Path | None,
    caches: bool,
) -> None:
    if traces and traces.exists():
        roles = pickle.loads(traces.read_bytes())
    else:
        roles = record(load_scenario(scenario).on_radio(radio, link_layer), protocol, hours)
        if traces:
            traces.write_bytes(pickle.dumps(roles))
    for role, (trace, sent) in roles.items():
        new_replay = partial(Replay, trace, requests_of_a_visit(trace, sent))
        with nullcontext() if caches else without_caches():
            heap, cpu = peak_heap_bytes(new_replay), cpu_s(new_replay)
        calls = sum(1 for _ in trace.calls())
        click.echo(f"{role} on {trace.survey.link_layer}: {calls:,} calls, {sent.frames:,} frames sent")
        click.echo(_line("peak heap, KB", heap, 1 / 1024))
        click.echo(_line("CPU, ms", {name: cpu.pop(name) for name in ("busiest hour", "whole visit")}, 1_000))
        click.echo(_line("longest call, ms", cpu, 1_000))
        click.echo(_line("most flash read in a call, KB", most_flash_read_bytes(new_replay), 1 / 1024))


def _line(title: str, figures: Mapping[str, float], scale: float) -> str:
    return f"  {title}: " + ", ".join(f"{name} {value * scale:.1f}" for name, value in figures.items())


if __name__ == "__main__":
    main(board)
