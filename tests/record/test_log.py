"""The log of events, the views that are made of it, and what the motes say of themselves."""

from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.mote.events import RoundEnded, RoundJoined
from frostline.record.events import Drained, HourClosed, RunEvent
from frostline.record.log import EVENTS, EventLog, read_events
from frostline.record.mote_events import read_mote_events
from frostline.record.run_folder import RunFolder
from tests.support.commands import program
from tests.support.stub_motes import play_toys, write_toy


@pytest.mark.parametrize("tail", [b'["Drained",2.0', b'["Dra\0\0\0\0ned",2.0,1]\n["Drained",2.5,1]\n'])
def test_what_a_power_cut_leaves_at_the_end_is_ignored_and_then_cut_off(tmp_path: Path, tail: bytes) -> None:
    path = tmp_path / EVENTS
    EventLog(path).append(Drained(1.0, 0))
    whole = path.read_bytes()
    path.write_bytes(whole + tail)
    assert read_events(path, RunEvent) == ([Drained(1.0, 0)], len(whole))
    EventLog(path).append(Drained(3.0, 2))
    assert read_events(path, RunEvent, len(whole))[0] == [Drained(3.0, 2)]
    path.write_bytes(b"nonsense\n" + whole)
    with pytest.raises(UserError, match="damaged"):
        read_events(path, RunEvent)


def test_every_view_comes_back_from_the_log_alone_and_has_each_hour_once(tmp_path: Path) -> None:
    fade = {"kind": "fade", "at": 1, "until": 2, "chance": 0.3, "minutes": 5}
    play_toys(tmp_path, fault=[fade, {"kind": "corrupt", "at": 2, "bits": 3}], flight=[{"at": 1}])
    run = tmp_path / "run"
    paths = [run / f"{name}.csv" for name in ("ledger", "faults", "radio", "kinds", "flights")]
    views = [path.read_text() for path in paths]
    assert all(view.count("\n") > 1 for view in views)
    for path in paths:
        path.unlink()
    closed = [event for event in read_events(run / EVENTS, RunEvent)[0] if isinstance(event, HourClosed)]
    RunFolder(run).add(closed[-1])
    assert [path.read_text() for path in paths] == views


@pytest.mark.long
@pytest.mark.parametrize("command", ["sim", "run"])
def test_the_motes_events_are_logged_and_those_that_matter_are_filed(tmp_path: Path, command: str) -> None:
    done = program(command, write_toy(tmp_path, hours=1.5), "--out", tmp_path / "run", "-vv", check=True)
    events = [event for _, _, event in read_mote_events(tmp_path / "run")]
    assert "RoundJoined" in done.stderr
    assert not any(isinstance(event, RoundJoined) for event in events)
    assert len(events) > 0
    assert all(f"{type(event).__name__}(" in done.stderr for event in events)
    assert all(event.sent or event.held_back for event in events if isinstance(event, RoundEnded))
