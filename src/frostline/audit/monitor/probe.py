"""What the monitor asks of a simulated mote. None of it changes the mote."""

from frostline.mote.mote import Mote
from frostline.sim.simulator import Simulator

_FULL = 0.85  # a few segments are free or only partly written


def last_vote(simulator: Simulator, mote: int) -> int:
    """The nonce of the last round in which the mote has voted, or -1 if it is off."""
    core = simulator.mesh.cores.get(mote)
    return core.rounds.last_vote() if isinstance(core, Mote) else -1


def page_being_taken_back(simulator: Simulator, mote: int) -> bytes:
    """The name of its last, if a write of pages has failed and whatever landed is yet to be struck out."""
    core = simulator.mesh.cores.get(mote)
    if isinstance(core, Mote) and core.state.store.pages._unsure_bytes:
        return b"".join(core.state.pages.recent[-1:])
    return b""


def is_full(simulator: Simulator, mote: int) -> bool:
    """Whether the mote's flash has no room to speak of."""
    return simulator.mesh.flashes[mote].used_bytes() > _FULL * simulator.survey.flash_bytes
