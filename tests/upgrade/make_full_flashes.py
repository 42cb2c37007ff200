"""Keep flashes that release 0.4.0 leaves when it is killed as it makes room. They are those of earlier/.

    cd RELEASE && PYTHONPATH=$PWD/src:$PWD python THIS_FILE FOLDER

make_earlier.py runs it. It imports that release's own mote and host. Each flash has its clock and its fates.
"""

import json
import random
import sys
from contextlib import suppress
from pathlib import Path

from frostline.mote.ports import Refused
from frostline.sim.flash import MemoryFlash, PowerCut
from tests.support.mote_host import MoteHost
from tests.support.stored import seal_all


class Season:
    def __init__(self, like=None):
        self.host = (
            MoteHost(MemoryFlash(like.host.flash.snapshot()), like.host.clock_s) if like else MoteHost()
        )
        self.fates = dict(like.fates) if like else {}

    def offer(self):
        self.fates[self.host.offer((b"frost at 0.4 m, %08d" % len(self.fates)).ljust(64, b"\0"))] = "pending"
        self.fates |= dict(self.host.notices)

    def cut(self, operation):
        self.host.flash.arm(operation, random.Random(operation))
        with suppress(PowerCut):
            self.offer()
            raise AssertionError("it made no room")
        self.host = self.host.reboot()

    def keep(self, name, out):
        (out / f"{name}.json").write_text(json.dumps({"clock_s": self.host.clock_s, "fates": self.fates}))
        (out / f"{name}.img").write_bytes(self.host.flash.read(0, self.host.config.flash_bytes))


def main(out):
    full = Season()
    for number in range(40):
        full.offer()
        if number == 2:
            seal_all(full.host)
    full.keep("young", out)
    store = full.host.mote.state.store
    while len(store.chip.free) > 1 or not store.readings.stream.needs_segment(40):
        try:
            full.offer()
        except Refused:
            full.host.wait(52 * 3600)
    season = Season(full)
    season.cut(40)
    season.keep("half-moved", out)
    with suppress(Refused):
        for _ in range(200):
            season.offer()
        raise AssertionError("it is not stuck")
    season.host.wait(52 * 3600)
    with suppress(Refused):
        season.offer()
        raise AssertionError("it is not stuck for good")
    season.keep("stuck", out)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
