"""`frostline sim`: play a scenario in the deterministic simulator."""

from pathlib import Path

import click

from frostline.cli.findings import print_findings
from frostline.cli.options import json_option
from frostline.cli.progress import progress_bar
from frostline.cli.running import pcap_option, print_summary, scenario_arguments


@click.command()
@scenario_arguments
@pcap_option
@click.option(
    "--monitor",
    is_flag=True,
    help="Hold the motes' flash to promises 1 and 2 meanwhile. Exits 1 on a breach.",
)
@json_option
def sim(
    scenario: Path,
    out: Path,
    protocol: str,
    hours: float | None,
    pcap: Path | None,
    monitor: bool,
    as_json: bool,
) -> None:
    """Run SCENARIO in the simulator. The same seed gives the same bytes.

    For example: frostline sim scenarios/small.toml --out runs/small --hours 2
    """
    from frostline.testbed.pcap import capture
    from frostline.testbed.scenario.resolve import load_scenario
    from frostline.testbed.sim.simulator import Simulator

    season = load_scenario(scenario)
    with capture(pcap) as sniff, progress_bar(season.name, season.last_hour(hours)) as show_hour:
        tap = (lambda at_s, sender, frame, _receivers: sniff(at_s, sender, frame)) if sniff else None
        if monitor:
            from frostline.audit.monitor.watch import MonitoredSimulator

            monitored = MonitoredSimulator(season, out, protocol, tap=tap)
            monitored.run(hours, show_hour)
        else:
            Simulator(season, out, protocol, tap=tap).run(hours, show_hour)
    print_summary(out, as_json)
    if monitor:
        print_findings([monitored.finding()], as_json)
