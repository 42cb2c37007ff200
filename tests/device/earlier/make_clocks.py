"""Makes 0.4.0-clocks.tar.xz beside itself. Run it with a checkout of 0.4.0, and its `src`, on PYTHONPATH.

Each archive has three flights. The second had a confirmed clock that was fast, slow or right, or was killed
with a clock that the motes contradicted. The third had a right clock, and met two motes.
In `lone` the drone's clock is always right, and one mote's is not.
"""

import tarfile
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import mock

import pytest

from frostline.drone.flight import Flight
from tests.support.desk import Desk


def play(desk: Desk, name: str) -> None:
    desk.provision()
    desk.start(*range(6))
    desk.fly("--trust-clock")
    desk.seal(0)
    desk.until(5)
    if name == "lone":
        for lead_hours, route in (-1, [5]), (-1, None), (0, None):
            desk.kill(5)
            desk.start(5, lead_hours=lead_hours)
            desk.fly("--trust-clock", route=route)
            desk.wait(7200)
        return
    if name == "right":
        desk.kill(*range(6))
        desk.start(*range(6), lead_hours=-2)
    if name == "killed":
        with mock.patch.object(Flight, "land", side_effect=MemoryError), suppress(MemoryError):
            desk.fly(lead_hours=3)
    else:
        desk.fly("--trust-clock", lead_hours={"fast": 3, "slow": -3, "right": 0}[name])
    desk.until(10)
    desk.fly("--trust-clock", route=[0, 1])


if __name__ == "__main__":
    with tarfile.open(Path(__file__).with_name("0.4.0-clocks.tar.xz"), "w:xz") as packed:
        for case in "fast", "slow", "killed", "right", "lone":
            with TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
                play(Desk(Path(folder), patch, is_met_at_once=False), case)
                packed.add(Path(folder, "drone/archive.sqlite"), f"{case}.sqlite")
