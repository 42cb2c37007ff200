"""The simulator's `Backend` for the radios that sleep: clocks drift, and motes give orders."""

import math
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import cast

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import Survey
from frostline.mote.link.orders import Result
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory, SleepingMote
from frostline.record.run_folder import RunFolder
from frostline.sim.board_crystal import BoardCrystal
from frostline.sim.channel import Tap
from frostline.sim.crystal import Crystal
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.flash import PowerCut
from frostline.sim.mesh import Core, Mesh
from frostline.sim.on_time_meter import OnTimeMeter
from frostline.sim.random_streams import stream
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.slow_motes import SlowMotes
from frostline.sim.timed_air import TimedAir

_ROUNDING_S = 1e-6  # a crystal's time is turned into true time only to within this


class SleepingMesh(Mesh):
    """Its cores are `SleepingMote`s."""

    def __init__(
        self,
        scenario: ResolvedScenario,
        survey: Survey,
        queue: EventQueue,
        meter: OnTimeMeter,
        folder: RunFolder,
        mote_factory: MoteFactory,
        tap: Tap | None,
    ) -> None:
        bytecode_us = scenario.board.bytecode_us if scenario.board else 0.0
        self._slow_motes = SlowMotes(mote_factory, bytecode_us) if bytecode_us else None
        super().__init__(scenario, survey, queue, meter, folder, self._slow_motes or mote_factory, tap)
        rng = stream(scenario.seed, "crystals")
        links, board = scenario.basin.links, scenario.board
        crystals = [BoardCrystal(rng, board) if board else Crystal(rng) for _ in links]
        self.air = TimedAir(links, crystals, self._channel, queue, meter, tap, board, scenario.seed)
        self._board_meters = meter.boards
        self.air.start(self._tell)

    def clock_s(self, mote: int) -> float:
        return self.air.radios[mote].tick_at(self._queue.now_s) / TICKS_PER_S

    def _true_s(self, mote: int, clock_s: float) -> float:
        return self.air.radios[mote].crystal.true_s(clock_s, self._queue.now_s)

    def _is_due(self, mote: int, clock_s: float) -> bool:
        return self._true_s(mote, clock_s) <= self._queue.now_s + _ROUNDING_S

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        """Only a mote that has heard the drone's call answers."""
        return super().exchange([mote for mote in motes if self.air.heard_drone(mote)], request_for)

    def read_meters(self) -> None:
        for radio in self.air.radios:
            self.air.read_meter(radio)

    def start(self, motes: Collection[int]) -> None:
        paused = [mote for mote in motes if mote in self.cores]
        super().start(motes)
        for mote in paused:
            self.air.resume(mote)

    def _boot(self, mote: int) -> None:
        self.air.boot(mote)
        super()._boot(mote)

    def _jump(self, mote: int, jump_s: float) -> None:
        self.air.skew(mote, jump_s)

    def _silence(self, mote: int) -> None:
        """The channel keeps its links, since a signal that begins now may outlast the outage."""
        self._alarms_s[mote] = math.inf
        self.air.switch_off(mote)

    def _tell(self, mote: int, result: Result) -> None:
        core = self.cores[mote]
        if self._board_meters:
            self._board_meters[mote].told_result(self._queue.now_s)
        try:
            cast("Mote | SleepingMote", core).handle_radio(result, self.clock_s(mote))
        except PowerCut:
            self._lose_core(mote)
            return
        self._settle(mote, core)

    def _transmit(self, mote: int, core: Core) -> None:
        flash = self.flashes[mote]
        if flash.writes or flash.erases:
            self.air.use_flash(mote, flash.writes, flash.erases)
            if self._board_meters:
                self._board_meters[mote].used_flash(flash.writes, flash.erases)
            flash.writes = flash.erases = 0
        if self._slow_motes:
            busy_s = self._slow_motes.take_busy_s(mote)
            self.air.keep_busy(mote, busy_s)
            self._board_meters[mote].computed(busy_s)
        if order := cast("Mote | SleepingMote", core).take_order():
            self.air.carry_out(mote, order)

    def _settle(self, mote: int, core: Core) -> None:
        super()._settle(mote, core)
        if mote in self._low_motes:
            self._queue.add(self._queue.now_s, Priority.MOTE, self._mind_battery, mote)

    def _mind_battery(self, mote: int) -> None:
        """A mote is called every two minutes at least, so its battery is overdrawn by no more than that."""
        self.air.read_meter(self.air.radios[mote])
        self._check_battery(mote)
