"""`frostline radios`: the emulated radio co-processors of a bench, and their meter."""

import logging
import signal
from collections.abc import Iterator
from contextlib import closing
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING

import click

from frostline.cli.options import Number, json_option, print_result
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, HOUR_S

if TYPE_CHECKING:
    from frostline.testbed.emulator.radios import Usage

_MOTES_MAX = 128  # all are in reach of each other, and one process serves them
_SPARE_RADIOS = 8  # for motes that are added while it runs


@click.command()
@click.argument("survey_file", metavar="SURVEY", type=Path)
@click.option("--socket", "path", type=Path, required=True, metavar="PATH", help="For the daemons and drone.")
@click.option(
    "--loss",
    type=Number(0, 1, max_open=True),
    default=0.1,
    show_default=True,
    metavar="F",
    help="The share of frames that each link loses.",
)
@click.option(
    "--latency-ms",
    type=Number(0.1, 1_000),
    default=5.0,
    show_default=True,
    metavar="MS",
    help="The survey time that a daemon takes, from a report to its reply.",
)
@click.option(
    "--batch",
    type=click.IntRange(1, 0xFFFF),
    default=1,
    show_default=True,
    metavar="N",
    help="Radios of another batch have other EUI-64s, and so are other boards.",
)
@json_option
def radios(survey_file: Path, path: Path, loss: float, latency_ms: float, batch: int, as_json: bool) -> None:
    """Emulate the radio co-processors of a bench, until it is stopped.

    Give `frostline mote` and `frostline fly` --radio socket:PATH. All motes are in reach of each other. It
    logs how much the radios sleep each survey hour, and prints its meter when it is stopped.

    For example: frostline radios bench/survey.toml --socket radios.sock
    """
    from frostline.device.clock import SurveyClock
    from frostline.device.coprocessor.line import BITS_PER_BYTE, DEFAULT_BAUD
    from frostline.device.sensor_server import listen_at
    from frostline.formats.survey_file import read_survey
    from frostline.testbed.emulator.server import BenchSettings, Server

    survey = read_survey(survey_file)
    clock = SurveyClock.of(survey)
    if survey.link_layer == DIRECT:
        raise UserError("this survey's radios are always on; make one with `survey new --radio coprocessor`")
    if survey.motes > _MOTES_MAX:
        raise UserError(f"a bench has {_MOTES_MAX} motes at most; rehearse more with `frostline up`")
    logging.basicConfig(format="%(levelname)s: %(message)s", level=logging.INFO)
    signals: list[int] = []
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda got, _: signals.append(got))
    settings = BenchSettings(
        survey.motes + _SPARE_RADIOS,
        loss,
        latency_ms / 1_000,
        s_per_byte=BITS_PER_BYTE / DEFAULT_BAUD,
        batch=batch,
    )
    with listen_at(path) as listener, closing(Server(listener, clock, settings)) as server:
        usages, queue = server.radios.usages, server.radios.queue
        server.radios.on_hour = lambda: _log_hour(queue.now_s, _used(usages))
        try:
            while not signals:
                server.step()
        finally:
            path.unlink(missing_ok=True)
    used = _used(usages)
    meters = [{"mote": mote, "asleep": usage.asleep} | asdict(usage) for mote, usage in used.items()]
    print_result({"hour": queue.now_s / HOUR_S, "emulated": meters}, _table(used), as_json)


def _used(usages: "list[Usage]") -> "dict[int, Usage]":
    return {mote: usage for mote, usage in enumerate(usages) if usage.hosted_s}


def _log_hour(now_s: float, used: "dict[int, Usage]") -> None:
    if not used:
        return
    least = min(usage.asleep for usage in used.values())
    logging.getLogger("frostline.radios").info(
        "hour %.0f: each of %d emulated radios has slept %.2f%% of its time or more",
        now_s / HOUR_S,
        len(used),
        100 * least,
    )


def _table(used: "dict[int, Usage]") -> Iterator[str]:
    yield "The emulated radios' meter. Energy leaves out the visits, and the time asleep allows for them."
    yield "mote   hours  sending s  listening s  visits s  mJ an hour   asleep"
    for mote, one in used.items():
        hours = one.hosted_s / HOUR_S
        yield (
            f"{mote:4} {hours:7.2f} {one.tx_s:10.1f} {one.rx_s:12.1f} {one.visits_s:9.1f}"
            f" {one.energy_mj / hours:11.0f} {one.asleep:8.2%}"
        )
