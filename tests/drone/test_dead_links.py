"""What a mote tells the drone of links on which it no longer hears anything."""

from pathlib import Path

import pytest

from tests.support.commands import told_in_json
from tests.support.desk import Desk
from tests.support.watch.watching import Watched


@pytest.mark.slow
def test_a_mote_that_is_cut_off_has_no_good_link(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.start(*range(6))

    def links_at(hour: int) -> list[int]:
        while desk.now_s < hour * 3_600:
            desk.awake()[0].offer()
            desk.wait(3_600)
        desk.fly("--trust-clock")
        return [len(mote["links"]) for mote in told_in_json("health", tmp_path / "drone")]

    assert links_at(4) == [5] * 6
    desk.apart = {5}
    assert links_at(12) == [4] * 5 + [0]
    assert Watched(tmp_path / "drone").metric("motes_to_replace", by="reason")["no good link"] == 1
    desk.apart = set()
    assert links_at(16) == [5] * 6
