"""Makes VERSION-wrong-times.tar.xz beside itself. Run it with a checkout of that release, and its `src`, on
PYTHONPATH, and give it the version.

It has an archive of four flights, and each reading's true time. Before the second flight, the clock of mote 1
has stepped five hours ahead, and mote 2 has restarted three hours slow.
"""

import json
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from tests.support.desk import Desk


def play(desk: Desk, flights: int) -> dict[str, tuple[int, int, float]]:
    """By reading: its mote, the flight that followed it, and its true time."""
    taken = {}
    desk.provision()
    desk.start(*range(6))
    for flight in range(flights):
        for hour in range(6):
            if (flight, hour) == (1, 2):
                desk._leads_s[1] += 5 * 3600
                desk.kill(2)
                desk.start(2, lead_hours=-3)
            desk.wait(3500)
            taken |= {desk.awake()[mote].offer(): (mote, flight, desk.now_s) for mote in range(3)}
            desk.wait(100)
        desk.fly("--trust-clock")
    return taken


if __name__ == "__main__":
    version = sys.argv[1]
    with (
        tarfile.open(Path(__file__).with_name(f"{version}-wrong-times.tar.xz"), "w:xz") as packed,
        TemporaryDirectory() as folder,
        pytest.MonkeyPatch.context() as patch,
    ):
        # The first release keeps only what its last flight found.
        truth = play(Desk(Path(folder), patch), 2 if version == "0.2.0" else 4)
        Path(folder, "taken.json").write_text(json.dumps(truth))
        packed.add(Path(folder, "drone/archive.sqlite"), "archive.sqlite")
        packed.add(Path(folder, "taken.json"), "taken.json")
