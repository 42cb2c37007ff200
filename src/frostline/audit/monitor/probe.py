"""What the monitor asks of a simulated mote's RAM, and of the drone. None of it changes either."""

from collections.abc import Collection

from frostline.audit.monitor.holdings import RoundKey
from frostline.mote.mote import Mote
from frostline.mote.ports import Core
from frostline.testbed.simulator import Simulator


def rounds_listed(core: Core | None) -> Collection[RoundKey] | None:
    """The rounds whose codewords the mote would give."""
    return core.parts.store.shelves.keys() if isinstance(core, Mote) else None


def would_be_current(simulator: Simulator, mote: int) -> bool:
    """As the drone would judge it if it came now."""
    mesh = simulator.mesh
    core = mesh.cores.get(mote)
    if not isinstance(core, Mote) or not mesh.is_running(mote):
        return False
    from frostline.mote.serving import is_current

    roster = simulator.drone.roster
    return is_current(core.parts) and core.parts.standing.roster.version == roster.version and mote in roster
