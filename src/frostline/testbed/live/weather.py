"""The faults of a live mesh: those that an operator injects, and those that outlast a warden.

A fault is in the checkpoint before it strikes. Resuming strikes again with each that is still there, which is
harmless, because its motes have not run since. The clock is held during every call.
"""

import math
import shutil
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.testbed.live.folder import LiveFolder
from frostline.testbed.live.logbook import Checkpoint
from frostline.testbed.process.faults import Faults
from frostline.testbed.process.flash_file import is_image, put_image
from frostline.testbed.process.mote_pool import MotePool
from frostline.testbed.scenario.resolve import lone_fault
from frostline.testbed.scenario.resolved import Fault, FaultKind
from frostline.testbed.scenario.schema import KEYS_OF_KIND

_LONGEST_HOURS = 1e6
_ROUNDING_S = HOUR_S / 2_000  # a snapshot's hour is printed with three decimals


class Weather:
    def __init__(
        self, pool: MotePool, faults: Faults, folder: LiveFolder, saved: Checkpoint, save: Callable[[], None]
    ) -> None:
        self._pool, self._shared, self._faults = pool, pool.shared, faults
        self._folder, self._saved, self._save = folder, saved, save

    def resume(self, stopped_s: float) -> None:
        """Go through the past with no mote running, up to the horizon. The next `end_due` boots them."""
        saved, faults, motes = self._saved, self._faults, self._pool.addresses
        faults.destroy(saved.dead)
        for mote, skew_s in saved.skews_s.items():
            self._shared.skew_s[mote] = skew_s
        for fault in saved.in_force:
            self._set_clock(fault.at_s)
            self._begin(fault)
        self._set_clock(stopped_s)
        # A battery may have run out since the checkpoint, or somebody may have taken a file or cut it short.
        flash_of = self._pool.flash_of
        if lost := [mote for mote in motes if mote not in faults.dead and not is_image(flash_of(mote))]:
            self._strike_in_the_past("destroy", lost, None)
        outage = self._strike_in_the_past("crash", sorted(motes.keys() - faults.dead), saved.horizon_s)
        saved.in_force = [*(fault for fault in saved.in_force if fault.until_s is not None), outage]
        self._set_clock(saved.horizon_s)

    def plan(self, keys: dict[str, Any], for_hours: float | None) -> Fault:
        """The fault that an operator means. Nothing happens until it is given to `strike`."""
        now_s, kind = self._shared.now_s(), keys.get("kind")
        table = keys | {"at": now_s / HOUR_S}
        lasts = any(kind == one and "until" in needed for one, needed in KEYS_OF_KIND.items())
        if lasts:
            if for_hours is None or not 0 <= for_hours <= _LONGEST_HOURS:
                raise UserError(f"say how long the {kind} lasts: give --for with 0 or more survey hours")
            table["until"] = table["at"] + for_hours
        if kind == "rollback":
            table.setdefault("to", table["at"])
        fault = lone_fault(table, self._folder.season, self._saved.faults, self._faults.dead)
        if for_hours is not None and not lasts:
            raise UserError(f"a fault of kind {kind} has no end; remove --for")
        if not fault.motes:
            raise UserError("that selects no living mote; widen the selection")
        fault = replace(fault, at_s=now_s, until_s=None if for_hours is None else now_s + for_hours * HOUR_S)
        return replace(fault, to_s=self._snapshot_before(fault.to_s)) if kind == "rollback" else fault

    def strike(self, fault: Fault) -> None:
        self._saved.faults += 1
        self._saved.in_force.append(fault)
        self._save()
        self._begin(fault)
        if fault.until_s is None:
            self._saved.in_force.remove(fault)
        self.end_due()

    def reboot(self, mote: int) -> None:
        """Its kill is a crash. If its flash went too, that is a wipe besides."""
        if mote in self._faults.dead:
            return
        now_s = self._shared.now_s()
        kinds: list[FaultKind] = ["crash"] if is_image(self._pool.flash_of(mote)) else ["wipe", "crash"]
        for kind in kinds:
            self.strike(Fault(self._saved.faults, kind, now_s, (mote,), until_s=now_s))

    def next_end_s(self) -> float:
        return min((one.until_s for one in self._saved.in_force if one.until_s is not None), default=math.inf)

    def end_due(self) -> None:
        for fault in list(self._saved.in_force):
            if fault.until_s is not None and fault.until_s <= self._shared.now_s():
                self._faults.end(fault)
                self._saved.in_force.remove(fault)

    def take_snapshot(self) -> float:
        """Keep every mote's flash, for rollbacks to this hour."""
        folder = self._folder.snapshot(len(self._saved.snapshots_s))
        try:
            shutil.copytree(self._folder.path / "flash", folder, dirs_exist_ok=True)
        except OSError as error:
            shutil.rmtree(folder, ignore_errors=True)
            raise UserError(f"cannot write {folder}; make room for a copy of all the flash") from error
        self._saved.snapshots_s.append(self._shared.now_s())
        return self._shared.now_s() / HOUR_S

    def _snapshot_before(self, to_s: float) -> float:
        older_s = [at_s for at_s in self._saved.snapshots_s if at_s <= to_s + _ROUNDING_S]
        if not older_s:
            raise UserError("no snapshot is that old; take one with `frostline snapshot`, then roll back")
        return older_s[-1]

    def _begin(self, fault: Fault) -> None:
        if fault.kind == "rollback":
            folder = self._folder.snapshot(self._saved.snapshots_s.index(fault.to_s))
            for mote in fault.motes:
                image = (folder / self._pool.flash_of(mote).name).read_bytes()
                put_image(self._faults.snapshot_of(mote, fault), image)
        self._faults.begin(fault)

    def _strike_in_the_past(self, kind: FaultKind, motes: Iterable[int], until_s: float | None) -> Fault:
        fault = Fault(self._saved.faults, kind, self._shared.now_s(), tuple(motes), until_s)
        self._saved.faults += 1
        self._faults.begin(fault)
        return fault

    def _set_clock(self, now_s: float) -> None:
        self._shared.run_from(now_s, now_s, 1.0)
