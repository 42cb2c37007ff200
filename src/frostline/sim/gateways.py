"""The gateways of a run: their uplinks, and the office that those reach (docs/simulate.md).

A gateway's mote runs in the backend like any other, and puts what it takes on its `Disk`. The runner drives
the real `Uploader` on that disk whenever the mote is up. A disk outlasts every fault, and dates its items by
true time.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from itertools import groupby
from random import Random
from typing import Protocol

from frostline.formats.config import MoteConfig
from frostline.formats.reading import reading_id
from frostline.formats.survey import Survey
from frostline.formats.uplink import Item
from frostline.gateway.client import HANDSHAKE_BYTES, REQUEST_BYTES, NotStored
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import STEP_S, Line, Uploader
from frostline.mote.gateway import GatewayMote
from frostline.mote.ports import Flash, MoteFactory, MoteProtocol
from frostline.office.core import Office, Outcome, Refused
from frostline.record.events import CameHome, GatewayRow, MotesJudged, UplinkUsed
from frostline.record.state import Recorder
from frostline.sim.event_queue import Priority
from frostline.sim.faults import Fault, Uplink
from frostline.sim.runner import Runner

_TICK_S = 30.0  # between the office's looks at its clock


class Destination(Protocol):
    """Where a run's gateways upload to."""

    def line_from(self, gateway: int) -> Line | None:
        """The gateway's line to the office, or None while it has no way there at all."""

    def tend(self, now_s: float) -> None:
        """Do the office's periodic work. It is called at each step of the uplinks, before any upload."""


def with_gateways(factory: MoteFactory, disks: Mapping[int, Disk], now_s: Callable[[], float]) -> MoteFactory:
    """A factory that makes a gateway of each mote that has one of these disks."""

    def keep(disk: Disk, items: list[Item]) -> None:
        disk.keep(items, now_s())

    def make(config: MoteConfig, flash: Flash, rng: Random, clock_s: float, protocol: str) -> MoteProtocol:
        if disk := disks.get(config.mote):
            return GatewayMote(partial(keep, disk), disk.is_behind, config, flash, rng, clock_s, protocol)
        return factory(config, flash, rng, clock_s, protocol)

    return make if disks else factory


class Uplinks:
    """Runs each gateway's uploader, a step at a time.

    Construct this before any fault is in force, and call `start` once the motes have booted.
    """

    def __init__(
        self,
        runner: Runner,
        record: Recorder,
        gateways: tuple[GatewayRow, ...],
        disks: Mapping[int, Disk],
        destination: Destination,
    ) -> None:
        self._runner = runner
        self._record = record
        self._limits = dict(gateways)
        self._disks = disks
        self._destination = destination
        self._uploaders: dict[int, tuple[Uploader, Line]] = {}  # of the present boots
        self._cuts: Counter[int] = Counter()  # by mote: the faults of its uplink that are in force
        self._stepped_s = 0.0
        runner.faults.watchers.append(self._note_fault)

    def start(self) -> None:
        if self._limits:
            self._stepped_s = self._runner.backend.now_s()
            self._runner.queue.add(self._stepped_s + STEP_S, Priority.MOTE, self._step)

    def _note_fault(self, fault: Fault, is_over: bool) -> None:
        for mote in self._limits.keys() & fault.motes:
            if isinstance(fault, Uplink):
                self._cuts[mote] += -1 if is_over else 1
            elif fault.reboots:
                self._uploaders.pop(mote, None)

    def _step(self) -> None:
        now_s = self._runner.backend.now_s()
        passed_s, self._stepped_s = now_s - self._stepped_s, now_s
        self._destination.tend(now_s)
        for mote in self._limits:
            if not self._runner.faults.is_held(mote) and (line := self._destination.line_from(mote)):
                uploader = self._uploader_of(mote, line)
                cost = uploader.step(now_s, passed_s)
                while cost:
                    self._record.add(UplinkUsed(now_s, mote, cost, not uploader.trouble))
                    cost = uploader.step(now_s, 0.0)
        self._runner.queue.add(now_s + STEP_S, Priority.MOTE, self._step)

    def _uploader_of(self, mote: int, line: Line) -> Uploader:
        if mote not in self._uploaders or self._uploaders[mote][1] is not line:
            faulty = _FaultyLine(line, lambda: self._cuts[mote] > 0)
            self._uploaders[mote] = Uploader(mote, self._disks[mote], faulty, self._limits[mote]), line
        return self._uploaders[mote][0]


class _FaultyLine:
    """A `Line` that the fault `uplink` cuts. A new connection costs a handshake, as it does over HTTPS."""

    def __init__(self, line: Line, is_cut: Callable[[], bool]) -> None:
        self._line = line
        self._is_cut = is_cut
        self._is_connected = False

    def overhead_bytes(self) -> int:
        return max(self._line.overhead_bytes(), REQUEST_BYTES + HANDSHAKE_BYTES * (not self._is_connected))

    def send(self, upload: bytes) -> None:
        self._is_connected = False
        if self._is_cut():
            raise NotStored("its uplink is down")
        self._line.send(upload)
        self._is_connected = True


class RecordedOffice:
    """A simulated office, which applies the real office's rules and uses the run's record as its archive."""

    def __init__(self, survey: Survey, record: Recorder) -> None:
        self._office = Office(survey)
        self._record = record
        self._home: set[str] = set()
        self._lines: dict[int, Line] = {}
        self._now_s = self._ticked_s = 0.0

    def line_from(self, gateway: int) -> Line:
        return self._lines.setdefault(gateway, DirectLine(partial(self._take, gateway)))

    def tend(self, now_s: float) -> None:
        self._now_s = now_s
        if now_s >= self._ticked_s + _TICK_S:
            self._ticked_s = now_s
            self._note_changes(self._office.tick(now_s))

    def _take(self, gateway: int, upload: bytes) -> None:
        try:
            outcome = self._office.take(gateway, upload, self._now_s)
        except Refused as refusal:
            raise NotStored(str(refusal)) from refusal
        if new := [one for one in map(reading_id, outcome.readings) if one not in self._home]:
            self._home.update(new)
            self._record.add(CameHome(self._now_s, gateway, new))
        self._note_changes(outcome)

    def _note_changes(self, outcome: Outcome) -> None:
        by_state = sorted((change.state, change.mote) for change in outcome.changes)
        for state, group in groupby(by_state, lambda one: one[0]):
            self._record.add(MotesJudged(self._now_s, state, [mote for _, mote in group]))


class DirectLine:
    """An uplink that reaches the simulated office by a plain function call."""

    def __init__(self, take: Callable[[bytes], None]) -> None:
        self._take = take

    def overhead_bytes(self) -> int:
        return 0

    def send(self, upload: bytes) -> None:
        self._take(upload)
