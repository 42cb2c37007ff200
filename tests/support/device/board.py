"""A daemon in the test's own process."""

import time
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from frostline.device import sensor_server
from frostline.device.daemon import Daemon
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.radio import radio_opener
from frostline.device.settings_file import MoteSettings
from frostline.drone.clock_errors import Correction
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import VisitContext, run_dialogue, visit_mote
from frostline.formats.reading import IN_DOUBT, salt_of, stamp_s_of
from frostline.formats.survey import Survey
from tests.support.bench import free_radio
from tests.support.mote_host import SEGMENT_READINGS, _OneKey, fetch_from
from tests.support.stored import pending_on

CONFIG = Survey("bench", 4, 4, "guided", bytes(32), 48, 3, 2).config_of(0)
FULL = "ab" * 64  # a payload with no zeros to leave out


class Board:
    """A lone daemon, whose timers are rung by hand. Its system's clock runs at `rate`."""

    settings = MoteSettings("bench", "guided", 0, 1, CONFIG)

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        self.folder = MoteFolder(folder)
        self.rate = 1.0
        self.up_s = self._clock_s = 100.0
        self.stack = ExitStack()
        patch.setattr("os.fdatasync", lambda _: None)
        patch.setattr("frostline.device.host.gc", SimpleNamespace(collect=int))  # the tests' heap is large
        patch.setattr(time, "time", lambda: self._clock_s)
        patch.setattr(time, "clock_gettime", lambda _: self.up_s)
        patch.setattr("frostline.device.outage._has_battery", lambda: True)
        self.restart()

    def restart(self, image: bytes = b"") -> None:
        self.stack.close()
        if image:
            self.folder.flash.write_bytes(image)
        settings = self.settings
        flash = open_flash(self.folder.flash, settings.config.flash_bytes)
        self.stack.callback(flash.close)
        listener = self.stack.enter_context(sensor_server.listen_at(self.folder.socket))
        radio = self.stack.enter_context(closing(radio_opener(free_radio(), CONFIG.mote)()))
        self.daemon = Daemon(settings, flash, lambda: radio, listener, self.folder)
        self.mote = self.daemon._mote
        self.wait(1)

    def pause(self, seconds: float) -> None:
        self.up_s += seconds
        self._clock_s += seconds * self.rate

    def wait(self, seconds: float) -> None:
        for _ in range(round(seconds / 60) or 1):
            self.pause(60)
            self.daemon._host._wake_if_due(self.daemon)
            self.daemon._host._pass_on(self.daemon)

    def ask(self, **request):
        reply = self.daemon._answer_sensor(request)
        self.daemon._host._pass_on(self.daemon)
        return reply

    def submit(self, **more):
        return self.ask(do="submit", payload=FULL, uptime_s=self.up_s, **more)

    def offer(self):
        return self.submit()["reading"]

    def seal(self):
        self.mote.source.seal(pending_on(self.mote))
        self.wait(1)

    def fill(self):
        """Return what it took before it refused one."""
        readings = []
        while reading := self.submit(will_retry=True).get("reading"):
            readings.append(reading)
        return readings

    def visit(self, true_s):
        def business(client):
            yield from client.synchronise()
            return client.freshness

        context = VisitContext(
            _OneKey(CONFIG), SurveyState.at_deployment(CONFIG.deployed), lambda: true_s, 0, 1
        )
        dialogue = visit_mote(context, CONFIG.mote, business)
        told = run_dialogue(dialogue, lambda frame: list(self.mote.handle_request(frame, time.time())))
        is_marked = told.run_readings and told.run_salt & IN_DOUBT
        return Correction.of(told, round(true_s), round(true_s)) if is_marked else None

    def fetch(self):
        """A flight archives its readings, and says so."""
        fetched = fetch_from(
            lambda frame: list(self.mote.handle_request(frame, time.time())), CONFIG, time.time()
        )
        self.daemon._note_fates()
        return fetched

    def lose_side_files(self):
        for path in self.folder.fates, self.folder.clock_setting:
            path.unlink(missing_ok=True)

    def first_reading(self):
        """Readings are erased a segment at a time, so enough follow it to close its own."""
        return next(iter([self.offer() for _ in range(SEGMENT_READINGS + 1)]))

    def fate_for_room(self, reading):
        """Once new readings have found no free segment."""
        del self.mote.state.store.chip.free[1:]
        self.fill()
        self.wait(1)
        return self.fate(reading)

    def fate(self, reading: str) -> str:
        """Of a pending reading, it is "fetched" or "erased" if the daemon says so."""
        reply = self.daemon._answer_sensor({"do": "fate", "reading": reading})
        return next((word for word in ("erased", "fetched") if reply.get(word)), reply["state"])


def dated_s(reading, correction):
    at_s = stamp_s_of(reading)
    return at_s + correction.step_s if correction and correction.covers(salt_of(reading), at_s) else at_s
