"""A daemon reads its clock, and how long a request has waited, at two instants."""

import time

import pytest

from frostline.device import daemon
from frostline.device.clock import uptime_s
from frostline.device.sensor_server import SensorServer
from frostline.formats.reading import tick_of
from tests.support.bench import Bench, free_radio


@pytest.mark.slow
def test_a_daemon_that_is_held_up_while_it_dates_a_reading_does_not_date_it_early(tmp_path, monkeypatch):
    waited_real_s, ticks = SensorServer.waited_real_s, []

    def held_up(*arguments):
        time.sleep(1)  # two minutes of the survey
        return waited_real_s(*arguments)

    def run(made):
        time.sleep(1)  # so that an early time is not before the boot
        ticks.append(tick_of(made._clock.now_s()))
        reply = made._answer_sensor({"do": "submit", "payload": "00", "uptime_s": uptime_s()})
        ticks.append(int(reply["reading"].split("-")[1], 16))
        raise KeyboardInterrupt

    monkeypatch.setattr(SensorServer, "waited_real_s", held_up)
    monkeypatch.setattr(daemon.Daemon, "run", run)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    with pytest.raises(KeyboardInterrupt):
        daemon.run_daemon(Bench(tmp_path).folder(0), free_radio(), None, None, None)
    offered, stamped = ticks
    assert stamped >= offered - 1
