"""Play small sites as `survey new` sizes them, for a whole window with no flight, and check the promises.

    .venv/bin/python -m benchmarks.small_sites 12:10:25 40:10:64 --visit-hours 744

Each case is MOTES:MINUTES:BYTES. Every mote logs so many random bytes so often, all on the same minute, as
loggers do. A fifth of the motes die, evenly. The one flight comes `--windows` after the start.
"""

import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from random import Random

import click

from frostline.audit.check import check_run
from frostline.audit.sweep import sweep
from frostline.cli.main import main
from frostline.cli.options import jobs_option
from frostline.csv_files import rows_of
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.sampling import Sampling, name_bytes, sized, window_for
from frostline.record.figures import figures_of
from frostline.record.ledger import Offer
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator

_IN_TIME_HOURS = 1.5  # promise 7
_HEADINGS = (
    *("motes", "k", "bytes", "quorum", "window, h", "flash", "hours played"),
    *("sealed in 90 min", "most frames in 60 min", "fullest flash", "breaches"),
)


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, required=True)
@click.option("--visit-hours", type=float, default=168)
@click.option("--windows", type=float, default=1)
@click.option("--radio", type=click.Choice(["ideal", "cc2420", "board"]), default="ideal")
@click.option("--seed", default=1)
@jobs_option
def small_sites(
    cases: Sequence[str], visit_hours: float, windows: float, radio: str, seed: int, jobs: int | None
) -> None:
    sites = (map(int, case.split(":")) for case in cases)
    seasons = [season(*site, visit_hours, windows, seed).on_radio(radio) for site in sites]
    click.echo(f"| {' | '.join(_HEADINGS)} |\n{'| --: ' * len(_HEADINGS)}|")
    for cells in sweep(_measure, seasons, jobs):
        click.echo(f"| {' | '.join(cells)} |")


def season(
    motes: int, minutes: int, record_bytes: int, visit_hours: float, windows: float, seed: int = 1
) -> ResolvedScenario:
    sampling = Sampling(motes * 60 / minutes, record_bytes, 60 / minutes)
    survey = sized(Survey("", motes, 1, DEFAULT_PROTOCOL, b"", window_for(visit_hours)), sampling)
    hours, rng = windows * survey.window_hours, Random(seed)
    dying = rng.sample(range(motes), motes // 5)
    dead_at = {mote: hours * number / (len(dying) + 1) for number, mote in enumerate(dying, 1)}
    keys = "readings_per_hour", "quorum", "holders", "window_hours", "flash_bytes", "record_bytes"
    table = {key: getattr(survey, key) for key in keys} | {
        "name": "small site",
        "seed": seed,
        "hours": hours,
        "may_grow": True,
        "basin": {"motes": motes},
        "radio": {"neighbours": min(2 * motes // 3, 10), "loss": 0.2},
        "fault": [{"at": at, "kind": "destroy", "motes": [mote]} for mote, at in dead_at.items()],
        "flight": [{"at": hours - 0.1}],
    }
    traffic: dict[int, list[Offer]] = {}
    for at_s in range(60, int(hours * HOUR_S), 60 * minutes):
        traffic.setdefault(at_s // HOUR_S, []).extend(
            Offer(float(at_s), mote, rng.randbytes(record_bytes).ljust(PAYLOAD_BYTES, b"\0"))
            for mote in range(motes)
            if at_s < dead_at.get(mote, hours) * HOUR_S
        )
    return replace(resolve_scenario(table), traffic=traffic)


def _measure(played: ResolvedScenario) -> list[str]:
    with tempfile.TemporaryDirectory() as name:
        Simulator(played, run := Path(name), DEFAULT_PROTOCOL).run(None)
        ledger, figures = rows_of(run / "ledger.csv"), figures_of(run)
        fullest_bytes = max(int(row["flash_bytes"]) for row in rows_of(run / "radio.csv"))
        breaches = [breach for finding in check_run(run).values() for breach in finding.breaches]
    last_at = {row["mote"]: float(row["at"]) for row in ledger}  # a source that dies seals no more
    owed = [row for row in ledger if float(row["at"]) <= last_at[row["mote"]] - _IN_TIME_HOURS]
    in_time = sum(float(row["sealed_at"] or "inf") - float(row["at"]) <= _IN_TIME_HOURS for row in owed)
    settings = played.deployed, played.readings_per_hour, played.record_bytes, played.quorum
    return [
        *(f"{one:,}" for one in (*settings, played.window_hours)),
        name_bytes(played.flash_bytes),
        f"{played.hours:,.0f}",
        f"{in_time / len(owed):.2%}",
        f"{figures.peak_frames:,}",
        f"{fullest_bytes / played.flash_bytes:.0%}",
        "; ".join(breaches[:3]) or "none",
    ]


if __name__ == "__main__":
    main(small_sites)
