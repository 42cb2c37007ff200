"""Drawn histories in which one team calls a roll that the other's archive lacks.

The other team's archive is a copy from before the roll call or from the middle of its flight. The clocks are
drawn to deceive: the roll call may show the very second of an earlier visit. The other team then flies over
the motes that were written off, and over one *witness*, which the roll call visited but never told the new
roster. The witness's word of its last visit is all that stands between that flight and a false `complete`.

`python -m tests.drone.test_named_visits FIRST LAST` plays more seeds.
"""

import random
import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.visit_client import BackupCheck
from frostline.formats.survey import HOUR_S
from tests.support.drone.teams import Teams
from tests.support.statements import after_each_commit, killed_at_commit

MOTES = 10


class History:
    def __init__(self, folder, patch, seed):
        self.rng = rng = random.Random(seed)
        self.teams = Teams(folder, patch, motes=MOTES, quorum=4)
        self.desk = self.teams.desk
        self.witness, *others = rng.sample(range(MOTES), MOTES)
        self.sealing, self.written_off = others[:5], others[5:]
        self.witness_set_s = [self.visited_s]

    @property
    def visited_s(self):
        return self.desk.hosts[self.witness].mote.clock.visited_s

    def fly(self, team, route, *options, lead_s=0):
        self.desk.survey.with_name("archives.txt").unlink(missing_ok=True)
        said = self.desk.fly("--trust-clock", *options, out=team, route=route, lead_hours=lead_s / HOUR_S)
        self.witness_set_s.append(self.visited_s)
        self.desk.wait(self.rng.choice([2, 30, 400]))
        return said.stdout

    def lead_s(self):
        """Of a clock that is right, is simply wrong, or shows the time of an earlier visit to the witness."""
        deceiving_s = self.rng.choice(self.witness_set_s[-2:]) - self.desk.now_s
        return self.rng.choice([0, self.rng.uniform(-3_000, 9_000), deceiving_s, deceiving_s])

    def copying(self, team, to):
        """At a drawn commit before the witness is told the time, and perhaps without SQLite's log."""
        copies, before, has_log = [], self.witness_name(), self.rng.random() < 0.6

        def copy(_):
            if self.witness_name() == before:
                copies.append(
                    {file.name: file.read_bytes() for file in self.teams.path(team).parent.iterdir()}
                )

        def restore():
            # The last is from just before that visit, and looks the same as the archive of a killed flight.
            files = self.rng.choice(copies[:-1])
            shutil.rmtree(folder := self.teams.path(to).parent, ignore_errors=True)
            folder.mkdir()
            for name in ["archive.sqlite", *["archive.sqlite-wal"] * has_log]:
                (folder / name).write_bytes(files[name])

        return after_each_commit(copy), restore

    def witness_name(self):
        return self.desk.hosts[self.witness].mote.state.visit_name

    def play(self):
        rng, teams, desk = self.rng, self.teams, self.desk
        for _ in range(rng.randint(0, 2)):  # flights of its own are never another team's, even if killed
            with killed_at_commit(rng.choice([0, rng.randint(3, 30)])):
                assert "OLD ARCHIVE" not in self.fly("a", [self.witness, *rng.sample(self.sealing, 2)])
        teams.copy("a", "b")
        teams.copy("a", "c")
        desk.apart = set(self.sealing)
        route = [self.witness, *self.sealing]
        if is_mid_flight := rng.random() < 0.5:
            route.insert(rng.randint(0, 3), route.pop(0))
        copying, restore = self.copying("a", "b")
        with copying:
            assert "version 1, of 6" in self.fly("a", route, "--roll-call", lead_s=self.lead_s())
        if is_mid_flight:
            restore()
        self.fly("a", self.sealing)
        if rng.random() < 0.3:  # a third team's routine flight takes the roll call's place in the witness
            copying, restore = self.copying("c", "b")
            with copying:
                self.fly("c", [self.written_off[0], self.witness], lead_s=self.lead_s())
            if not is_mid_flight and rng.random() < 0.5:
                restore()
        desk.until(2.05)
        assert teams.log(4.1, self.sealing[:1]) <= teams.sealed_by_s.keys()
        said = self.fly("b", rng.sample([self.witness, *self.written_off], 5))
        teams.assert_true("b")
        assert "OLD ARCHIVE" in said
        assert not teams.merge("b", *rng.sample("ac", 2)).orders.rosters.staleness.has_missed_a_flight
        teams.assert_true("b")
        assert "OLD ARCHIVE" not in self.fly("b", range(MOTES))
        teams.assert_true("b")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(16))
def test_no_clock_and_no_copy_gives_a_false_complete(tmp_path, monkeypatch, seed):
    History(tmp_path, monkeypatch, seed).play()


@pytest.mark.slow
def test_but_a_drone_that_believed_every_name_would(tmp_path, monkeypatch):
    monkeypatch.setattr(BackupCheck, "knows_last_visit", lambda *_: True)
    with pytest.raises(AssertionError, match="falsely complete"):
        History(tmp_path, monkeypatch, 0).play()


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
            try:
                History(Path(scratch), patch, seed).play()
            except AssertionError as error:
                print(f"seed {seed}: {error!r} at line {error.__traceback__.tb_next.tb_lineno}", flush=True)
