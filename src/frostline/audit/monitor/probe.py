"""What the monitor asks of a simulated mote. None of it changes the mote."""

from frostline.formats.page_log import name_in
from frostline.mote.mote import Mote
from frostline.mote.store import entry
from frostline.sim.flash import MemoryFlash
from frostline.sim.simulator import Simulator

_FULL = 0.85  # a few segments are free or only partly written


def last_vote(simulator: Simulator, mote: int) -> int:
    """The nonce of the last round in which the mote has voted, or -1 if it is off."""
    core = simulator.mesh.cores.get(mote)
    return core.rounds.last_vote() if isinstance(core, Mote) else -1


def page_being_taken_back(simulator: Simulator, mote: int) -> bytes:
    """Its name, if a write of its share has failed, has landed even so, and is yet to be struck out."""
    core = simulator.mesh.cores.get(mote)
    if not (isinstance(core, Mote) and (pages := core.state.store.pages)._unsure_bytes):
        return b""
    durable = MemoryFlash(simulator.mesh.flashes[mote].snapshot())
    landed = durable.read(pages._address_of(pages._block) + pages._head, pages._unsure_bytes)
    return name_in(entry.unpack(landed, pages._seed_of(pages.end)) or b"")


def is_full(simulator: Simulator, mote: int) -> bool:
    """Whether the mote's flash has no room to speak of."""
    return simulator.mesh.flashes[mote].used_bytes() > _FULL * simulator.survey.flash_bytes
