"""What the monitor asks of a simulated mote's RAM, and of the drone. None of it changes either."""

from collections.abc import Collection
from contextlib import suppress
from functools import partial

from frostline.audit.monitor.holdings import RoundKey
from frostline.drone.verdicts import window_start_s
from frostline.errors import Malformed
from frostline.formats.records import RECORDS, FlashRecord
from frostline.formats.visit import FreshnessReport
from frostline.mote.mote import Mote
from frostline.mote.storage.overflow import Overflow
from frostline.mote.storage.retention import ROUNDS_MAX
from frostline.mote.storage.store import Store
from frostline.testbed.sim.simulator import Simulator
from frostline.thin.mote import ThinMote

_FULL = 0.85  # the log keeps a few blocks spare


def rounds_listed(simulator: Simulator, mote: int) -> Collection[RoundKey] | None:
    """The rounds whose codewords the mote would give."""
    core = simulator.mesh.cores.get(mote)
    if not isinstance(core, Mote):
        return None
    store = core.store
    if not store.overflow.addresses:
        return store.rounds.keys()
    overflow = Overflow(partial(_record_at, store))  # so that the mote itself finds no damage by this
    overflow.addresses = list(store.overflow.addresses)
    flash = simulator.mesh.flashes[mote]
    failures, flash.failures = flash.failures, {}  # nor do these reads fail
    listed = store.rounds.keys() | {name for name, _ in overflow.rounds()}
    flash.failures = failures
    return listed


def _record_at(store: Store, address: int) -> FlashRecord | None:
    with suppress(Malformed):
        return RECORDS.unpack(store._log.read(address) or b"")
    return None


def last_vote(simulator: Simulator, mote: int) -> int:
    """The nonce of the last round in which the mote has voted, or -1 if it is off."""
    core = simulator.mesh.cores.get(mote)
    if isinstance(core, ThinMote):
        return core._votes.last
    return core.store.last_vote if isinstance(core, Mote) else -1


def is_full(simulator: Simulator, mote: int) -> bool:
    """Whether the mote's flash or its table of rounds has no room to speak of."""
    listed = rounds_listed(simulator, mote) or ()
    used_bytes = simulator.mesh.flashes[mote].used_bytes()
    return used_bytes > _FULL * simulator.survey.flash_bytes or len(listed) > _FULL * ROUNDS_MAX


def would_be_current(simulator: Simulator, mote: int) -> bool:
    """As the drone would judge it if it came now. What only that visit could date is in the window.

    With thin shares that takes a whole flight's answers, so such a mote is left to the checks of flights.
    """
    mesh = simulator.mesh
    core = mesh.cores.get(mote)
    if not isinstance(core, Mote) or not mesh.is_running(mote):
        return False
    rosters = simulator.drone.rosters
    now_s = mesh.now_s()
    lost_s, missed_s = core.freshness.preview(rosters.standing)
    told = FreshnessReport(rosters.standing.version, lost_s, missed_s, 0, 0, 0, 0)
    return rosters.horizon_s(mote, told) <= window_start_s(simulator.survey, now_s)
