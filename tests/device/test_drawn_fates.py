"""Whatever a source says of a reading is true, through partitions, restarts, erasures and late flights.

The mesh and the drone's commands are real. What is `sealed` or `held` must come home from copies of the other
motes' flashes, and what is `fetched` must be in the archive. What the archive has must be settled by a visit.
"""

import shutil
from random import Random

import pytest

from frostline.device.fate_answers import FateAnswers
from frostline.device.fates import Fates
from frostline.device.flash import ImageFlash
from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import fail
from tests.support.statements import Field

WINDOW_HOURS = 4
SURVEY = "--motes", 8, "-k", 40, "--quorum", 3, "--holders", 3, "--window-hours", WINDOW_HOURS
SOURCE, NEAR, FAR = 0, {0, 1, 2, 3}, {4, 5, 6, 7}


def ids_in(path):
    with open_archive(path) as archive:
        return {one.reading for one in archive.readings()}


class Story:
    """Mote 0 has a daemon's file of fates. `safe_s` has when each reading first became held or sealed, and
    `held_s` when it was first found to be held and erased.
    """

    def __init__(self, folder, patch):
        self.field = Field(folder, patch, SURVEY)
        self.safe_s, self.held_s, self.on_flash, self.seen = {}, {}, b"", set()
        self.field.fly("--trust-clock")
        self.attach()

    def attach(self):
        self.host = self.field.hosts[SOURCE]
        self.fates = Fates(
            self.field.folder / "fates.txt", self.on_flash, lambda runs: setattr(self, "on_flash", runs)
        )
        self.answers = FateAnswers(self.host.mote, self.fates)
        self.extend(self.host.notices)
        self.host.notices = self  # so that each call's notices are taken at once, as a daemon takes them

    def __iadd__(self, notices):
        self.extend(notices)
        return self

    def extend(self, notices):
        if notices:
            self.fates.add(notices)
        for reading, state in notices:
            if state != "fetched":
                self.safe_s.setdefault(reading, self.field.now_s)

    def log(self, hours):
        """Each half hour's readings get a segment of their own, so that they can be erased."""
        for _ in range(2 * hours):
            store = self.host.mote.state.store
            store.readings.stream.close_segment()
            for _ in range(3):
                self.field.offer(SOURCE)
            self.field.wait(HOUR_S / 2)

    def erase(self):
        """Erase what a full flash would for the next readings. It would take days to fill."""
        self.field.offer(SOURCE)
        before, erasure, now_s = set(self.host.pending()), self.host.mote.state.store.erasure, self.now_s()
        while erasure.drop_sealed(now_s) or erasure.drop_held(now_s):
            pass
        erased = before - set(self.host.pending())
        assert erased <= self.decoded() | ids_in(self.field.path)

    def now_s(self):
        return self.host.mote.state.now_s

    def decoded(self):
        """What a flight gets from copies of the other motes' flashes."""
        field, copies = self.field, {}
        for mote, host in field.awake().items():
            if mote != SOURCE:
                flash = ImageFlash(bytes(host.flash.image))
                copies[mote] = MoteHost(flash, host.clock_s, host.config, host._protocol)
        kept, field.hosts = (field.hosts, field.now_s), copies
        shutil.rmtree(field.folder / "backup", ignore_errors=True)
        field.fly_with_the_backup("--trust-clock")
        field.hosts, field.now_s = kept
        return ids_in(field.folder / "backup/archive.sqlite")

    def check(self, was_visited):
        field = self.field
        decoded, home = self.decoded(), ids_in(field.path)
        for reading in field.taken_s:
            reply = self.answers.reply(reading)
            self.seen.add(frozenset({reply["state"], *reply} - {"state"}))
            is_of_window = self.safe_s.get(reading, 0) > field.now_s - WINDOW_HOURS * HOUR_S
            assert reply["state"] in ("pending", "sealed")
            if reply.get("held") or (reply["state"] == "sealed" and is_of_window):
                assert reading in decoded
            if reply.get("held") and reply.get("erased"):  # so it was not stored again
                assert (
                    self.held_s.setdefault(reading, field.now_s) > field.now_s - (WINDOW_HOURS + 2) * HOUR_S
                )
            if reply.get("fetched"):
                assert reading in home
            elif was_visited and reading in home:
                assert reply["state"] == "sealed"


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_every_fate_is_true(tmp_path, monkeypatch, seed):
    rng, story = Random(seed), Story(tmp_path, monkeypatch)
    field = story.field
    if seed % 3 == 2:
        monkeypatch.setattr(Fates, "_append", fail)
    for step in range(8):
        field.apart = [NEAR, {SOURCE}][step] if step < 2 else rng.choice([NEAR, NEAR, {SOURCE}, set()])
        story.log(rng.choice([2, 3, 7]))
        if not step or rng.random() < 0.6:
            story.erase()
        if rng.random() < 0.4:
            field.kill(SOURCE)
            field.wait(rng.choice([1, 5 * HOUR_S]))
            field.start(SOURCE)
            story.attach()
        route = rng.choice([None, None, sorted(field.all), sorted(field.all)[1:]])
        if route:
            field.fly("--trust-clock", route=route[::-1])
        story.check(was_visited=bool(route) and SOURCE in route)
    assert any("erased" in one for one in story.seen)
