"""Open bugs that show only where survey time is sped up."""

import json
import time
from contextlib import closing
from pathlib import Path

from frostline.device import daemon, sensor_server
from frostline.device.clock import SurveyClock
from frostline.device.flash import open_flash
from frostline.device.folder import MoteFolder
from frostline.device.radio import radio_opener
from frostline.device.sensor import Sensor
from frostline.device.settings_file import MoteSettings
from tests.device.test_adapters import CONFIG
from tests.device.test_dating import SUBMIT, connect, dated_s, running
from tests.support.bench import SPEED, free_radio
from tests.support.known import known_bug, promised


@known_bug("M7")
def test_a_reading_that_waits_out_a_short_pause_is_dated_by_its_offer(tmp_path: Path) -> None:
    settings = MoteSettings("bench", "guided", int(time.time()), SPEED, CONFIG)
    radio = radio_opener(free_radio(), CONFIG.mote)
    with (
        closing(open_flash(tmp_path / "flash")) as flash,
        sensor_server.listen_at(tmp_path / "s") as listener,
    ):
        paused = daemon.Daemon(settings, flash, radio, listener, MoteFolder(tmp_path))
        with connect(Sensor(tmp_path / "s")) as link:
            link.sendall(SUBMIT)
            offered_s = SurveyClock(settings.start_unix_s, SPEED).now_s()
            time.sleep(2)
            with running(paused):
                reply = json.loads(link.recv(1_000))
    with promised():
        assert "refused" in reply or dated_s(reply["reading"]) <= offered_s + 60
