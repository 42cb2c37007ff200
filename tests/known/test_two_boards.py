"""A copy that nothing tells from a restart accounts for the readings of its original."""

import shutil

from frostline.csv_files import rows_of
from tests.support.desk import Desk
from tests.support.known import known_bug, promised


@known_bug("M4")
def test_a_reading_that_only_the_other_board_has_is_named_or_in_a_silence(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    first = desk.hosts[0]
    desk.kill(0)
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    desk.start(0, out="copy")
    first.clock_s = 1_800
    reading = first.offer()
    desk.until(1)
    desk.fly()
    assert reading not in desk.export()[0]
    named = [row for row in rows_of(tmp_path / "exports/missing.csv") if row["mote"] == "0"]
    with promised():
        assert any(float(row["from"]) <= 0.5 <= float(row["until"] or "inf") for row in named)
