"""Measure one scenario in the simulator: the figures by which versions and protocols are compared.

    .venv/bin/python benchmarks/measure.py scenarios/calm.toml [--hours H] [--protocol NAME] [--radio cc2420]

The last line is the figure that matters most, the energy of the busiest 1% of motes. Decode time is that of
a random quorum of a flight that is added at the very end, so that a run that stops early has one too.
"""

import dataclasses
import gc
import tempfile
import time
from pathlib import Path

import click

from frostline.cli.main import main
from frostline.cli.progress import progress_bar
from frostline.cli.radio_options import radio_options
from frostline.cli.run import hours_option, protocol_option
from frostline.compiled import restart_compiled
from frostline.drone.decode import decode
from frostline.formats.survey import HOUR_S, Survey
from frostline.record.figures import figures_of
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import FlightPlan, ResolvedScenario
from frostline.sim.simulator import Simulator


@click.command(help=__doc__)
@click.argument("scenario", type=click.Path(path_type=Path))
@protocol_option
@radio_options
@hours_option
def measure(
    scenario: Path, protocol: str, radio: str | None, link_layer: str | None, hours: float | None
) -> None:
    season = _with_closing_flight(load_scenario(scenario).on_radio(radio, link_layer), hours)
    with tempfile.TemporaryDirectory() as folder, progress_bar(season.name, season.hours) as show_hour:
        run = Path(folder)
        started_s = time.perf_counter()
        simulator = Simulator(season, run, protocol)
        simulator.run(on_progress=show_hour)
        simulated_s = time.perf_counter() - started_s
        decoding = _time_decode(simulator.survey, run / "flights" / str(season.flights[-1].number))
        figures = figures_of(run)
    design = f"protocol {protocol}, link layer {season.link_layer}"
    click.echo(f"{season.name}: {len(season.basin):,} motes, {season.hours:g} hours, {design}")
    click.echo(f"simulator: {simulated_s / season.hours:.2f} s a survey hour, flights included")
    click.echo(
        "\n".join([decoding, *figures.lines(), f"busiest 1%: {figures.busiest_mj:.1f} mJ a mote-hour"])
    )


def _with_closing_flight(season: ResolvedScenario, hours: float | None) -> ResolvedScenario:
    hours = season.last_hour(hours)
    flights = [flight for flight in season.flights if flight.at_s < hours * HOUR_S]
    closing = FlightPlan(len(flights), hours * HOUR_S, tuple(range(len(season.basin))), roll_call=False)
    return dataclasses.replace(season, hours=hours, flights=[*flights, closing])


def _time_decode(survey: Survey, flight: Path) -> str:
    answers = sorted(flight.glob("*.bin"))
    files = [
        path.read_bytes() for path in stream(0, "quorum").sample(answers, min(survey.quorum, len(answers)))
    ]
    gc.freeze()  # or the decode may pay for a scan of all the simulator's motes
    started_s = time.perf_counter()
    decoded = decode(survey, files)
    elapsed_s = time.perf_counter() - started_s
    verdict = "every hour complete" if decoded.complete else "NOT every hour complete"
    readings = len(decoded.readings)
    return f"decode: {elapsed_s:.2f} s for {readings:,} readings from {len(files):,} motes, {verdict}"


if __name__ == "__main__":
    restart_compiled()
    main(measure)
