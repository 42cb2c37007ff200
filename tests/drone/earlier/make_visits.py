"""Keep the archives and the flashes of three teams that flew with release 0.5.0, whose visits had no names.

    cd RELEASE && PYTHONPATH=$PWD/src:$PWD python THIS_FILE 0.5.0-visits.tar.xz

Team a visits mote 9, calls a roll of 0 to 5, and tells only 1 to 5, which seal. Its next flight is killed
once it has set mote 1. Team c meets mote 9, and so knows that it has missed a flight. Team b knows nothing.
`bc` is the merge of those two.
"""

import json
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from tests.drone.teams import Teams

from tests.support.statements import Killed, killed_at_commit

with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
    teams = Teams(folder := Path(scratch), patch, motes=10, quorum=4)
    desk = teams.desk
    teams.copy("a", "b")
    teams.copy("a", "c")
    teams.fly("a", over=[9])
    desk.apart = {1, 2, 3, 4, 5}
    said = desk.fly("--trust-clock", "--roll-call", out="a", route=[0, 1, 2, 3, 4, 5])
    assert "version 1, of 6" in said.stdout
    teams.fly("a", over=desk.apart)
    desk.until(2.05)
    assert teams.log(4.1, [1]) <= teams.sealed_by_s.keys()
    view = desk.hosts[1].mote._view

    def take_and_kill(sync, take=view.take_time_sync):
        take(sync)
        raise Killed

    patch.setattr(view, "take_time_sync", take_and_kill)
    with killed_at_commit(0):
        teams.fly("a", over=[1])
    assert "lacks a flight" in teams.fly("c", over=[9]).stdout
    teams.merge("bc", "b", "c")
    desk.kill(*range(10))
    truth = {"now_s": desk.now_s, "hours": teams.hours, "sealed_by_s": teams.sealed_by_s}
    (folder / "truth.json").write_text(json.dumps(truth))
    desk.survey.with_name("archives.txt").unlink(missing_ok=True)
    with tarfile.open(sys.argv[1], "w:xz") as packed:
        for name in "survey", "motes", "a", "b", "c", "bc", "truth.json":
            packed.add(folder / name, name)
