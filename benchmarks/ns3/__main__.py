"""An independent opinion of our radio: the same motes, always on, on ns-3's `lr-wpan` and on ours.

    python -m benchmarks.ns3 [--ground calm|rough] [--seed N] [--motes N] [--hours H] [RADIO ...]

It prints a line of CSV for each radio, and needs the extra `ns3`. journal/ns3.md has the figures.

    ours            the cc2420 radio, with the link layer `csma`
    ns3             lr-wpan and its own CSMA-CA, which drops a frame after five back-offs
    ns3-persistent  the same, but a dropped frame is offered again as often as `csma` would try it
    ideal           no collisions, for scale
"""

import argparse
import csv
import sys
from contextlib import nullcontext
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from benchmarks.ns3.mesh import Ns3Mesh
from benchmarks.ns3.receptions import Receptions
from frostline.mote.events import RoundDecided, RoundStarted
from frostline.record.figures import figures_of
from frostline.record.mote_events import read_mote_events
from frostline.rivals.csma import ACCESSES_MAX
from frostline.sim import simulator
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario

RADIOS = "ours", "ns3", "ns3-persistent", "ideal"
_ACCESSES = {"ns3": 1, "ns3-persistent": ACCESSES_MAX}
_GROUNDS = {"calm": {"neighbours": 10, "loss": 0.1}, "rough": {"shadowing": "rough"}}


def scenario_for(ground: str, seed: int, motes: int, hours: float) -> ResolvedScenario:
    """As many readings a mote as in the full-size basin."""
    survey = {"name": ground, "seed": seed, "hours": hours, "readings_per_hour": 4 * motes // 15}
    return resolve_scenario({**survey, "basin": {"motes": motes}, "radio": _GROUNDS[ground]})


def measure(scenario: ResolvedScenario, radio: str, run: Path) -> dict[str, float]:
    receptions = Receptions(scenario.basin.links)
    if radio == "ours":
        scenario = scenario.on_radio(None, "csma")
    on_ns3 = patch.object(simulator, "Mesh", partial(Ns3Mesh, accesses=_ACCESSES.get(radio, 0)))
    with on_ns3 if radio in _ACCESSES else nullcontext():
        simulator.Simulator(scenario, run, "guided", tap=receptions.tap).run()
    figures = figures_of(run)
    rounds_s = _rounds_s(run)
    return {
        **receptions.percentages(),
        "frames_per_mote_hour": round(figures.frames_per_mote_hour, 1),
        "accepted": figures.accepted,
        "sealed": figures.sealed,
        "seal_median_minutes": round(figures.seal_median_minutes, 1),
        "seal_p99_minutes": round(figures.seal_p99_minutes, 1),
        "rounds": len(rounds_s),
        "round_mean_s": round(sum(rounds_s) / max(len(rounds_s), 1), 1),
    }


def _rounds_s(run: Path) -> list[float]:
    """How long each round took that its root decided."""
    started: dict[int, float] = {}
    rounds_s = []
    for hour, mote, event in read_mote_events(run):
        if isinstance(event, RoundStarted):
            started[mote] = hour
        elif isinstance(event, RoundDecided):
            rounds_s.append(3_600 * (hour - started[mote]))
    return rounds_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("radios", nargs="*", metavar="RADIO")
    parser.add_argument("--ground", choices=_GROUNDS, default="calm")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--motes", type=int, default=600)
    parser.add_argument("--hours", type=float, default=6)
    options = parser.parse_args()
    radios = options.radios or RADIOS
    if not set(radios) <= set(RADIOS):
        parser.error(f"the radios are {', '.join(RADIOS)}")
    if set(radios) & set(_ACCESSES) and not find_spec("ns"):
        sys.exit("This needs ns-3, which takes 520 MB and Python 3.11: .venv/bin/pip install -e '.[ns3]'")
    scenario = scenario_for(options.ground, options.seed, options.motes, options.hours)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    for radio in radios:
        with TemporaryDirectory() as folder:
            row = measure(scenario, radio, Path(folder) / "run")
        if radio == radios[0]:
            writer.writerow(["ground", "seed", "radio", *row])
        writer.writerow([options.ground, options.seed, radio, *row.values()])
        sys.stdout.flush()


if __name__ == "__main__":
    main()
