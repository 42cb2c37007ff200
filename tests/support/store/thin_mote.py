"""Play a bench of motes, and read what they accepted and what came home."""

from random import Random

from frostline.drone.decode import decode
from frostline.formats.limits import HOUR_S
from frostline.formats.survey import Survey
from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.sim.flash import MemoryFlash, deployed
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.stub_motes import scenario

BENCH = {"motes": 15, "neighbours": 8, "loss": 0.05, "quorum": 6, "holders": 3}


def played(out, **keys):
    run = Simulator(
        resolve_scenario(scenario(**BENCH | keys), protocol=DEFAULT_PROTOCOL), out, DEFAULT_PROTOCOL
    )
    run.run()
    return run


def files_of(run, flight=-1):
    folder = run.folder.path / "flights" / str(flight % len(run.scenario.flights))
    return {int(path.stem): path.read_bytes() for path in folder.glob("*.bin")}


def home(run, motes=None):
    files = files_of(run)
    decoded = decode(run.survey, [files[mote] for mote in motes or files])
    return {one.reading: one.payload for one in decoded.readings}


def accepted(run, until_hour=1e9, motes=None):
    return {
        entry.reading: entry.offer.payload
        for entry in run.ledger
        if entry.outcome == "accepted"
        and entry.offer.at_s < until_hour * HOUR_S
        and (motes is None or entry.offer.mote in motes)
    }


class Lone:
    """A mote that hears nobody."""

    def __init__(self):
        self.config = Survey("", 4, 4, DEFAULT_PROTOCOL, bytes(32), 48, 3, 2).config_of(0)
        self.flash, self.now_s, self.told = MemoryFlash(deployed(DEFAULT_PROTOCOL)), 0.0, []
        self.boot()

    def boot(self):
        self.mote = Mote(self.config, self.flash, Random(self.flash.operations), self.now_s)

    def offer(self, payload=bytes(range(1, 65)), after_s=0):
        until_s = self.now_s + after_s
        while self.mote.wake_at_s < until_s:
            self.now_s = max(self.mote.wake_at_s, self.now_s)
            self.mote.handle_timer(self.now_s)
            self.take_notices()
        self.now_s = until_s
        reading = self.mote.submit_reading(payload, self.now_s)
        self.take_notices()
        return reading

    def take_notices(self):
        self.told += self.mote.notices
        self.mote.notices.clear()
        self.mote.outbox.clear()
