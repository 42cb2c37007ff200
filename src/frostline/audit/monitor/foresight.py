"""Predicting, during a simulation, what the drone would conclude about the motes if it came now.

It uses the drone's own rules, and changes nothing. The drone judges each mote by comparing its pages with
those of all the others. So every mote's list of pages is kept here, and is read again only when it may have
changed.
"""

from collections.abc import Iterable

from frostline.drone.page_cover import coverages
from frostline.drone.runs import MoteLog
from frostline.drone.streams import pack_items
from frostline.drone.verdicts import window_start_s
from frostline.mote.mote import Mote
from frostline.mote.time.clock import LAST_S
from frostline.sim.simulator import Simulator


class Foresight:
    """Judges a simulation's motes as a flight would at this instant.

    A loss that the flight would date by its own visit is given the latest possible time, `LAST_S`. So a
    judgement stays true until some mote writes to its flash.
    """

    def __init__(self, simulator: Simulator) -> None:
        self._simulator = simulator
        self._read: dict[int, tuple[object, MoteLog]] = {}  # by mote, with the state of its stream then
        self._judged: tuple[dict[int, MoteLog], dict[int, float]] = {}, {}
        self._horizons_s: dict[int, float] = {}

    def forget(self, mote: int) -> None:
        """Drop what was read of this mote, since a fault has hit its flash."""
        self._read.pop(mote, None)

    def current(self) -> set[int]:
        """The motes that a flight over all of them would find `current`."""
        survey = self._simulator.survey
        if self._judged != (shown := self._shown_by(range(survey.motes))):
            self._judged, stripes = shown, coverages(survey, *shown, LAST_S)
            self._horizons_s = {mote: at_s for one in stripes for mote, at_s in one.horizons_s().items()}
        start_s = window_start_s(survey, self._simulator.mesh.now_s())
        return {mote for mote, horizon_s in self._horizons_s.items() if horizon_s <= start_s}

    def horizon_s(self, motes: Iterable[int]) -> float:
        """The time since which a flight over just these motes would claim to have every sealed reading."""
        stripes = coverages(self._simulator.survey, *self._shown_by(motes), LAST_S)
        return max(one.horizon_s for one in stripes)

    def _shown_by(self, motes: Iterable[int]) -> tuple[dict[int, MoteLog], dict[int, float]]:
        """The logs of those of `motes` that would answer the drone, and the time from which each counts as a
        member.
        """
        mesh, rosters = self._simulator.mesh, self._simulator.drone.rosters
        cores = {mote: mesh.cores[mote] for mote in motes if mesh.is_running(mote)}
        logs = {mote: self._log_of(mote, core) for mote, core in cores.items() if isinstance(core, Mote)}
        return logs, {
            mote: rosters.members.horizon_s(mote, rosters.members.standing.version) for mote in logs
        }

    def _log_of(self, mote: int, core: Mote) -> MoteLog:
        stream = core.state.store.pages
        state = stream, stream.end, len(stream.segments)
        if mote not in self._read or self._read[mote][0] != state:
            flash = self._simulator.mesh.flashes[mote]
            failures, flash.failures = flash.failures, {}  # or these reads would use up its draws
            was_damaged = core.state.store.chip.is_damaged  # nor may the mote find damage by them
            items = pack_items((one.record, one.marks) for one in core.state.pages.entries(0))
            flash.failures, core.state.store.chip.is_damaged = failures, was_damaged
            self._read[mote] = state, MoteLog.of(items, LAST_S)
        return self._read[mote][1]
