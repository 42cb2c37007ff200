"""Boot a mote on a full flash of an earlier release."""

import json

from frostline.sim.flash import MemoryFlash, snapshot_of
from tests.support.mote_host import MoteHost
from tests.support.upgrade.seasons import unpack


def boot(name, folder, release="0.4.0"):
    folder = unpack(f"{release}-full-flashes", folder)
    facts = json.loads((folder / f"{name}.json").read_text())
    flash = MemoryFlash(snapshot_of((folder / f"{name}.img").read_bytes()))
    return MoteHost(flash, facts["clock_s"] + 60), facts["fates"]
