"""Play a small mesh, and fly over it."""

from frostline.drone.archive import open_archive
from frostline.formats.limits import HOUR_S
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.drone.flights import fly, real
from tests.support.drone.overflight import assert_true_to_ledger
from tests.support.stub_motes import scenario

BENCH = {"motes": 15, "neighbours": 14, "loss": 0.05, "quorum": 6, "holders": 3, "k": 15, "hours": 400}
CAMP = {"motes": 64, "neighbours": 10, "loss": 0.1, "k": 16, "hours": 12}
EVERYONE = range(15)


def play(folder, hour, keys=BENCH, **more):
    run = Simulator(
        resolve_scenario(scenario(**keys | more), protocol=DEFAULT_PROTOCOL), folder / "run", DEFAULT_PROTOCOL
    )
    run.run_until(hour)
    return run


def fly_at(run, hour, folder, route=EVERYONE, **options):
    run.run_until(hour)
    flown = fly(real(run), folder, route, **options)
    with open_archive(folder / "archive.sqlite") as archive:
        assert_true_to_ledger(run, archive)
    return flown


def as_of(folder):
    """By hour that is complete."""
    with open_archive(folder / "archive.sqlite") as archive:
        judged = enumerate(archive.judged())
        return {hour: one.complete_as_of_s / HOUR_S for hour, one in judged if one.verdict == "complete"}


def sealed(run):
    return {entry.reading for entry in run.ledger if entry.sealed_at_s is not None}


def ids(flown, state=None):
    return {one.reading for one in flown.readings if state in (None, one.state)}
