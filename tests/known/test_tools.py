"""Open bugs of `plan`, `check` and the clients."""

import socket
import time
from contextlib import suppress
from pathlib import Path

from frostline.device.sensor import NoReply, Sensor
from tests.support.known import known_bug, promised


@known_bug("T9")
def test_a_sensor_keeps_its_timeout_while_the_daemon_is_paused(tmp_path: Path) -> None:
    reply_within_s = 3
    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX):
        began_s = time.monotonic()
        with suppress(NoReply):
            Sensor(tmp_path / "s", reply_within_s).wait("0-0-0", timeout_s=0.1)
    with promised():
        assert time.monotonic() - began_s < reply_within_s
