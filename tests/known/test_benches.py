"""Open bugs that show only where survey time is sped up."""

from pathlib import Path

from tests.device.test_dating import dated_s, reply_after_a_hold
from tests.support.known import known_bug, promised


@known_bug("M7")
def test_a_reading_that_waits_behind_a_busy_daemon_is_dated_by_its_offer(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr("tests.device.test_dating.SPEED", 3_600)
    reply, offered_s, _ = reply_after_a_hold(tmp_path, 0.05)
    with promised():
        assert "refused" in reply or dated_s(reply["reading"]) <= offered_s + 60
