"""Makes 0.6.0-times.tar.xz beside itself. Run it in a checkout of that release, with that and its `src` on
PYTHONPATH.

It has the survey, the motes' flashes and an archive of five flights, with each reading's true time and all
that the release said of times and verdicts. Before the second flight, mote 1's clock steps ahead and mote 2
restarts slow. Before the fourth, mote 3 doubts a right clock. Mote 4's steps back after the last.
"""

import json
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.archive import open_archive
from tests.support.statements import Field

with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
    field = Field(folder := Path(scratch), patch)
    for flight in range(5):
        field.log(1, *range(5))
        if flight == 1:
            field.jump(5, 1)
            field.restart(2, jump_hours=-3)
        if flight == 3:
            field.awake()[3].mote.doubt_clock()
        field.log(2, *range(5))
        field.fly("--trust-clock")
        field.wait(300)
    field.jump(-2, 4)
    field.log(1, *range(5))
    field.kill(*field.all)
    with open_archive(field.path) as archive:
        times = {one.reading: (one.at_s, one.dating, one.between_s) for one in archive.readings()}
        said = {"times": times, "judged": archive.judged()}
    truth = {"now_s": field.now_s, "taken_s": field.taken_s, "leads_s": field._leads_s, **said}
    (folder / "truth.json").write_text(json.dumps(truth))
    field.survey.with_name("archives.txt").unlink(missing_ok=True)
    with tarfile.open(Path(__file__).with_name("0.6.0-times.tar.xz"), "w:xz") as packed:
        for name in "survey", "motes", "drone", "truth.json":
            packed.add(folder / name, name)
