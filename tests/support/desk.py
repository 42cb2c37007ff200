"""A survey of real devices with no daemons and no waiting: the commands are real, and radio and time are not.

Every running mote hears every other. The drone hears them all, unless it flies a `route`.
It takes its first meeting with each to have been at hour 0 (`met_at_once.py`), unless told otherwise.
"""

import json
import random
import shutil
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from click.testing import Result

from frostline.cli import flying_by_radio
from frostline.csv_files import rows_of
from frostline.device.drone_radio import Traffic
from frostline.device.first_image import begin_life, prepare_flash
from frostline.device.flash import ImageFlash, open_flash
from frostline.device.folder import MoteFolder
from frostline.device.settings_file import read_settings
from frostline.formats.exchange import Exchange
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.met_at_once import meet_at_once
from tests.support.mote_host import MoteHost

_CALL_S = 0.25
_SEALS_WITHIN_S = 3 * HOUR_S


class Desk:
    """A survey in `folder`, whose motes have not been provisioned yet."""

    def __init__(
        self,
        folder: Path,
        patch: pytest.MonkeyPatch,
        options: Iterable[object] = SIX,
        is_met_at_once: bool = True,
    ) -> None:
        self.folder = folder
        self.survey = folder / "survey" / "survey.toml"
        self.now_s = 10.0
        self.hosts: dict[int, MoteHost] = {}
        self.frozen: set[int] = set()
        self.apart: set[int] = set()  # from the others, but not from the drone
        self.sealed: dict[str, int] = {}  # by reading: the hour in which it was taken
        self._flash_paths: dict[int, Path] = {}
        self._leads_s: dict[int, float] = {}  # of each mote's hardware clock
        self._patch = patch
        meet_at_once(patch, is_met_at_once)
        frostline("survey", "new", self.survey.parent, *options)

    def provision(self, *options: object, survey: Path | None = None, out: str = "motes") -> str:
        return frostline("provision", survey or self.survey, "--out", self.folder / out, *options).stdout

    def start(self, *motes: int, out: str = "motes", lead_hours: float = 0) -> None:
        """As the daemon does."""
        for mote in motes:
            folder = MoteFolder(self.folder / out / str(mote))
            settings = read_settings(folder.settings)
            config, protocol = settings.config, settings.protocol
            with closing(open_flash(folder.flash, config.flash_bytes)) as flash:
                prepare_flash(flash, config, folder.first_image)
            self._flash_paths[mote], self._leads_s[mote] = folder.flash, lead_hours * HOUR_S
            image, rng = ImageFlash(folder.flash.read_bytes()), random.Random(f"{mote} {self.now_s}")
            self.hosts[mote] = MoteHost(image, self.now_s + self._leads_s[mote], config, protocol, rng)
            begin_life(self.hosts[mote].mote.state, config)

    def kill(self, *motes: int) -> None:
        for mote in motes:
            self._flash_paths[mote].write_bytes(self.hosts.pop(mote).flash.image)

    def wipe(self, *motes: int) -> None:
        for mote in motes:
            self._flash_paths[mote].unlink()

    def thaw_with_stopped_clocks(self, frozen_s: float) -> None:
        """The frozen motes go on as if those seconds had not passed."""
        for mote in self.frozen:
            self._leads_s[mote] -= frozen_s
        self.frozen = set()

    def awake(self) -> dict[int, MoteHost]:
        hosts = {mote: host for mote, host in self.hosts.items() if mote not in self.frozen}
        for mote, host in hosts.items():
            host.clock_s = self.now_s + self._leads_s[mote]
        return hosts

    def wait(self, seconds: float) -> None:
        until_s = self.now_s + seconds
        while hosts := self.awake():
            while sender := next((host for host in hosts.values() if host.sent), None):
                frame = sender.sent.pop(0)
                for mote, host in hosts.items():
                    if host is not sender and (mote in self.apart) == (sender.config.mote in self.apart):
                        host.call("receive_frame", sender.config.mote, frame)
            due_s, mote = min((host.mote.wake_at_s - self._leads_s[m], m) for m, host in hosts.items())
            if due_s > until_s:
                break
            self.now_s = max(self.now_s, due_s) + 1e-6  # which no rounding of a lead undoes
            self.awake()[mote].call("handle_timer")
        self.now_s = max(self.now_s, until_s)

    def until(self, hour: float) -> None:
        self.wait(max(hour * HOUR_S - self.now_s, 0))

    def seal(self, mote: int) -> str:
        host, taken_s = self.awake()[mote], self.now_s
        reading = host.offer()
        while (reading, "sealed") not in host.notices:
            assert self.now_s < taken_s + _SEALS_WITHIN_S, "it does not seal"
            self.wait(60)
        self.sealed[reading] = int(taken_s // HOUR_S)
        return reading

    def error_s(self, mote: int) -> float:
        """Of the time on a reading that it takes now."""
        return int(self.awake()[mote].offer().split("-")[1], 16) * TICK_S - self.now_s

    def fly(
        self,
        *options: object,
        out: str | None = "drone",
        lead_hours: float = 0,
        route: Sequence[int] | None = None,
    ) -> Result:
        """On a `route` the drone meets one mote at a time, and never comes back."""
        link = _Link(self, lead_hours * HOUR_S, route)
        self._patch.setattr(flying_by_radio, "DroneRadio", lambda *_: link)
        folder = ("--out", self.folder / out) if out else ()
        return frostline("fly", self.survey, "--radio", "-", "--wait", 2, *folder, *options)

    def fly_with_the_backup(self, *options: object, **keys: Any) -> Result:
        """From another laptop, where no note names a newer archive."""
        note = self.survey.with_name("archives.txt")
        noted = note.read_bytes()
        note.unlink()
        try:
            return self.fly(*options, out="backup", **keys)
        finally:
            note.write_bytes(noted)

    def forget_archives(self) -> None:
        """As the operator does once the archive is lost, so that `fly` may begin another."""
        self.survey.with_name("archives.txt").unlink()

    def facts(self, *options: object, **keys: Any) -> Any:
        return json.loads(self.fly("--json", *options, **keys).stdout)

    def export(self, out: str = "drone") -> tuple[set[str], dict[int, str]]:
        """The readings, and each hour's verdict. No complete hour may lack a sealed reading."""
        exports = self.folder / "exports"
        shutil.rmtree(exports, ignore_errors=True)  # it may be of another archive, which had more
        frostline("export", self.folder / out / "archive.sqlite", "--out", exports)
        readings = {row["reading"] for row in rows_of(exports / "readings.csv")}
        hours = {int(row["hour"]): row["verdict"] for row in rows_of(exports / "hours.csv")}
        hidden = [
            one for one, hour in self.sealed.items() if one not in readings and hours.get(hour) == "complete"
        ]
        assert not hidden, "sealed, missing, and in an hour that is complete"
        return readings, hours

    def as_of(self) -> dict[int, float]:
        """By hour that is complete: the hour up to which that speaks."""
        self.export()
        rows = (row for row in rows_of(self.folder / "exports/hours.csv") if row["verdict"] == "complete")
        return {int(row["hour"]): float(row["complete_as_of"]) for row in rows}

    def verdicts(self, out: str = "drone") -> set[str]:
        return set(self.export(out)[1].values())


class _Link:
    """In place of `DroneRadio`."""

    trouble, is_down, may_have_missed_motes = "", False, False
    take_off = expect = close = staticmethod(lambda *_: None)

    def __init__(self, desk: Desk, lead_s: float, route: Sequence[int] | None) -> None:
        self.traffic: dict[int, Traffic] = defaultdict(Traffic)
        self._desk = desk
        self._lead_s = lead_s
        self._route = None if route is None else list(route)

    def now_s(self) -> float:
        return self._desk.now_s + self._lead_s

    def call(self, excused: Iterable[int]) -> set[int]:
        self._desk.wait(_CALL_S)
        if self._route and self._route[0] in excused:
            del self._route[0]
        return self._in_reach() - set(excused)

    def verify(self, probe_for: Callable[[int], Exchange], heard: Collection[int], _: object) -> set[int]:
        def replies(mote: int, probe: Exchange) -> bool:
            return any(map(probe.is_answered_by, self.ask(mote, probe.request_frame(0))))

        return {mote for mote in heard if replies(mote, probe_for(mote))}

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        return self._desk.awake()[mote].ask(frame) if mote in self._in_reach() else []

    def _in_reach(self) -> set[int]:
        awake = set(self._desk.awake())
        return awake if self._route is None else awake.intersection(self._route[:1])
