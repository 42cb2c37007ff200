"""The power goes at every write, erase and sync of a real mote's work, on a flash that has been used.

One mote of a small mesh lives through seven hours and a roll call on a chip that, after each operation, lets
copies of itself lose power. A mote booted from each copy must hold all that the first had promised by then.
"""

import copy
import random
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

import pytest

from frostline.formats import page_log
from frostline.formats.hops import is_hop
from frostline.formats.limits import BLOCK_BYTES
from frostline.formats.marks import HOLDS
from frostline.formats.reading import reading_id
from frostline.formats.survey import HOUR_S, MoteConfig
from frostline.mote.events import DamageFound
from frostline.mote.mote import Mote
from frostline.mote.protocols import protocol_names
from frostline.mote.sizes import room_of
from frostline.mote.store import registers
from frostline.mote.store.store import Store
from frostline.sim.flash import MemoryFlash, PowerCut, Snapshot
from tests.support.mote_host import PAYLOAD, MoteHost, pull
from tests.support.small_mesh import MOTES, breaches, play_mesh, small_mesh, with_dead_flash
from tests.support.stored import lose

pytestmark = pytest.mark.slow

WATCHED = 5
CUTS_PER_OPERATION = 3


@dataclass
class Promised:
    accepted: set[str] = field(default_factory=set)
    sealed: set[str] = field(default_factory=set)
    voted: set[tuple[bytes, bytes]] = field(default_factory=set)
    roster_version: int = 0


class WatchedFlash(MemoryFlash):
    """Fails with chance `flakiness`, and keeps what a power cut in each operation would have left."""

    def __init__(self, snapshot: Snapshot, flakiness: float) -> None:
        super().__init__(snapshot)
        self.promised = Promised()
        self.cuts: list[tuple[Snapshot, Promised]] = []
        self.done = Counter[str]()
        self.flakiness = flakiness
        self._rng = random.Random(1)

    def program(self, offset: int, data: bytes) -> None:
        self._operate("program", offset, data)

    def erase(self, block: int) -> None:
        self._operate("erase", block)

    def sync(self) -> None:
        self._operate("sync")

    def _operate(self, operation: str, *arguments: object) -> None:
        if self._rng.random() < self.flakiness:
            self.done["failure"] += 1
            raise OSError("the chip did not answer")
        promised = Promised(*map(copy.copy, vars(self.promised).values()))
        for _ in range(CUTS_PER_OPERATION):
            twin = MemoryFlash()
            for part in MemoryFlash.__slots__:
                setattr(twin, part, copy.copy(getattr(self, part)))
            twin.arm(1, self._rng)
            with suppress(PowerCut):
                getattr(twin, operation)(*arguments)
            self.cuts.append((twin.snapshot(), promised))
        getattr(super(), operation)(*arguments)
        self.done[operation] += 1


class WatchedMote(Mote):
    """Notes each promise as it leaves the mote."""

    def __init__(self, config, flash, *arguments) -> None:
        super().__init__(config, flash, *arguments)
        self._promised = flash.promised

    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        super().receive_frame(sender, frame, clock_s)
        self._look(clock_s)

    def handle_timer(self, clock_s: float) -> None:
        super().handle_timer(clock_s)
        self._look(clock_s)

    def submit_reading(self, payload: bytes, clock_s: float) -> str:
        reading = super().submit_reading(payload, clock_s)
        self._promised.accepted.add(reading)
        return reading

    def _look(self, clock_s: float) -> None:
        promised = self._promised
        promised.sealed.update(notice.reading for notice in self.notices if notice.state == "sealed")
        promised.roster_version = self.roster.version
        for frame in self.outbox:
            if self._reports_its_vote(frame):
                codewords = pull(self, self.config, clock_s).shares
                promised.voted.update((held.name, held.share) for held in codewords)

    def _reports_its_vote(self, frame: bytes) -> bool:
        """Or may."""
        return is_hop(frame) and any(WATCHED in one.marks.listed(HOLDS) for one in self.rounds._branches)


def worn(flash: MemoryFlash, config: MoteConfig) -> Snapshot:
    """The same records, but each stream is about to take a new segment, which it must erase first."""
    flash = MemoryFlash(flash.snapshot())
    store = Store(flash, room_of(config), print)
    while not store.registers._stream.needs_segment(194):
        store.registers.put(registers.STATE, store.registers.get(registers.STATE))
    while not store.pages.needs_segment(294):
        store.pages.append(page_log.visit_record(HOUR_S), 0)
    lose(flash, store.chip.free, b"\xff" + bytes(BLOCK_BYTES - 1))  # the first byte can take a probe
    return flash.snapshot()


def watch(out: Path, protocol: str, flakiness: float) -> tuple[WatchedFlash, MoteConfig]:
    """The watched mote has a past: it boots on a worn flash after the first round and the first roll call."""

    def factory(config: MoteConfig, flash: MemoryFlash, *arguments) -> Mote:
        return (WatchedMote if isinstance(flash, WatchedFlash) else Mote)(config, flash, *arguments)

    faults = [
        {"at": 0.1, "kind": "destroy", "motes": [0]},
        {"at": 0.9, "kind": "crash", "motes": [WATCHED], "until": 0.95},
        {"at": 1.7, "kind": "destroy", "motes": [1]},
    ]
    simulator = small_mesh(out, protocol, factory, hours=7.8, fault=faults, flight=[{"at": 0.8}, {"at": 1.9}])
    mesh, rng = simulator.mesh, random.Random(1)
    for hour in 0.2, 0.85, *(1 + step / 5 for step in range(24)):
        if hour == 1:
            simulator.run_until(0.92)
            flash = mesh.flashes[WATCHED] = WatchedFlash(
                worn(mesh.flashes[WATCHED], simulator.survey.config_of(WATCHED)), flakiness
            )
            for entry in simulator.ledger:
                if entry.offer.mote == WATCHED and entry.reading:
                    flash.promised.accepted.add(entry.reading)
        simulator.run_until(hour)
        simulator.runner.offer(WATCHED, rng.randbytes(len(PAYLOAD)))
    simulator.run()
    return flash, simulator.survey.config_of(WATCHED)


@pytest.mark.long
@pytest.mark.parametrize("flakiness", [0, 0.02, 0.1])
@pytest.mark.parametrize("protocol", protocol_names())
def test_no_power_cut_takes_back_a_promise(tmp_path: Path, protocol: str, flakiness: float) -> None:
    flash, config = watch(tmp_path, protocol, flakiness)
    assert flash.done["erase"] >= 2
    assert flash.promised.sealed and flash.promised.voted and flash.promised.roster_version == 2
    assert bool(flash.done["failure"]) == bool(flakiness)
    latest = dict(flash.cuts)  # which has promised the most
    for snapshot, promised in latest.items():
        host = MoteHost(MemoryFlash(snapshot), 8 * HOUR_S, config, protocol)
        assert not host.mote.telemetry.count(DamageFound), "a power cut is not damage"
        assert_kept(host, promised)
        reading = host.offer()
        assert_kept(host.reboot(), replace(promised, accepted={reading, *promised.accepted}))


def assert_kept(host: MoteHost, promised: Promised) -> None:
    answer = host.visit()
    assert promised.accepted <= {reading_id(own.raw) for own in answer.readings}
    assert promised.sealed <= {reading_id(own.raw) for own in answer.readings if own.sealed}
    assert all(map(host.mote.source.is_sealed, promised.sealed))
    assert promised.voted <= {(held.name, held.share) for held in answer.shares}
    assert promised.roster_version <= answer.roster_version
    assert not answer.current


@pytest.mark.tour
@pytest.mark.parametrize("protocol", protocol_names())
def test_motes_that_lose_power_in_a_write_seal_again(tmp_path: Path, protocol: str) -> None:
    """Mote m loses power in its (m + 1)-th operation, so between them they cover the first rounds."""
    crash = {"at": 2.0, "kind": "crash", "until": 2.05}
    simulator = small_mesh(tmp_path, protocol, hours=6, fault=[crash], flight=[{"at": 2.1}, {"at": 5.9}])
    for mote, flash in enumerate(simulator.mesh.flashes):
        flash.arm(mote + 1, random.Random(mote))
    simulator.run()
    assert all(
        entry.sealed_at_s for entry in simulator.ledger if entry.reading and entry.offer.at_s < 4 * HOUR_S
    )
    assert breaches(tmp_path).keys() <= {"7"}  # the record does not know that those motes were silent


@pytest.mark.parametrize("operation", ["program", "sync"])
@pytest.mark.parametrize("protocol", protocol_names())
def test_motes_whose_flash_has_failed_refuse_and_are_not_counted(
    tmp_path: Path, protocol: str, operation: str
) -> None:
    simulator = play_mesh(tmp_path, protocol, with_dead_flash(range(MOTES // 2), operation), hours=3)
    for entry in simulator.ledger:
        assert entry.outcome == ("refused" if entry.offer.mote < MOTES // 2 else "accepted")
        assert entry.sealed_at_s is None
