"""`frostline merge`: join the records of a run's hosts into one folder for `check` and `report`."""

from collections import Counter
from dataclasses import asdict
from pathlib import Path

import click

from frostline.cli.key import key_option
from frostline.cli.options import json_option, print_json
from frostline.cli.running import print_summary


@click.command()
@click.argument("scenario", type=Path)
@click.argument("folders", type=Path, nargs=-1, required=True)
@key_option
@click.option("--out", type=Path, metavar="RUN", required=True, help="A new folder for the run.")
@json_option
def merge(scenario: Path, folders: tuple[Path, ...], key_file: Path, out: Path, as_json: bool) -> None:
    """Join what the hosts of SCENARIO wrote in FOLDERS. That of the keeper which flew is enough.

    For example: frostline merge scenarios/small.toml runs/hosts --key survey.key --out runs/merged
    """
    from frostline.record.figures import figures_of
    from frostline.testbed.cluster.merge import Merge
    from frostline.testbed.cluster.terms import read_secret
    from frostline.testbed.scenario.resolve import load_scenario

    merged = Merge(load_scenario(scenario), read_secret(key_file), folders)
    merged.write(out)
    outages = Counter(outage.kind for outage in merged.outages)
    busiest = max(merged.hosts, key=lambda row: row.mean_cores)
    for warning in merged.warnings:
        click.echo(f"frostline: {warning}", err=True)
    if as_json:
        facts = {"outages": outages, "busiest_host": busiest._asdict(), "warnings": merged.warnings}
        print_json(asdict(figures_of(out)) | facts)
        return
    print_summary(out)
    told = ", ".join(f"{count} {kind}" for kind, count in sorted(outages.items())) or "none"
    click.echo(f"hosts: {len(merged.hosts):,}; outages: {told}")
    click.echo(
        f"busiest host: {busiest.host}, {busiest.mean_cores:.2f} cores,"
        f" {busiest.peak_cores:.2f} in its busiest survey minute"
    )
