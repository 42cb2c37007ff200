"""Motes that stayed up take others' word that nothing sealed without them. Copies of first images may lie."""

import shutil
from pathlib import Path

import pytest

from tests.support.bench import SIX
from tests.support.desk import Desk


def deployed(folder: Path, patch: pytest.MonkeyPatch, motes: int, *options: object) -> Desk:
    desk = Desk(folder, patch, (*options, "--window-hours", 24), is_met_at_once=False)
    desk.provision()
    shutil.copytree(folder / "motes", folder / "copies")
    desk.start(*range(motes))
    return desk


@pytest.mark.slow
@pytest.mark.parametrize("then", ["are met", "get their own flash back"])
def test_copies_that_pass_for_the_first_round_hide_no_seal(tmp_path, monkeypatch, then: str) -> None:
    """Motes 4 and 5 are cut off from the start, so the copies' first round is theirs too."""
    desk, others = deployed(tmp_path, monkeypatch, 6, *SIX), range(4)
    desk.apart = {4, 5}
    desk.fly("--trust-clock")
    desk.kill(*others)
    shutil.copytree(tmp_path / "motes", tmp_path / "early")
    desk.start(*others)
    desk.until(1.1)
    lost = desk.seal(0)
    desk.kill(*others)
    desk.apart = set()
    desk.start(*others, out="copies")
    desk.seal(1)
    if then == "get their own flash back":  # so the drone never meets a copy
        desk.kill(0)
        desk.start(0, out="early")
        desk.seal(1)
    desk.fly("--trust-clock", route=None if then == "are met" else [4, 5, 0])
    readings, hours = desk.export()
    assert lost not in readings and hours[1] == "unconfirmed"


@pytest.mark.slow
def test_copies_that_take_a_roster_for_news_hide_no_seal_under_it(tmp_path, monkeypatch) -> None:
    """Motes 5 and 6 answer a roll call, miss its news, and are cut off with the two that it wrote off."""
    options = "--motes", 9, "--readings-per-hour", 6, "--quorum", 4, "--holders", 2
    desk, others = deployed(tmp_path, monkeypatch, 9, *options), range(5)
    desk.seal(0)
    desk.wait(600)
    desk.fly("--trust-clock")
    desk.seal(0)
    desk.apart = set(range(5, 9))
    desk.fly("--trust-clock", "--roll-call", route=[5, 6, *others])
    desk.fly("--trust-clock", route=others)  # which brings them the news
    desk.until(4.1)
    lost = desk.seal(0)
    desk.kill(*others)
    desk.apart = set()
    desk.start(*others, out="copies")
    for _ in range(2):
        desk.seal(5)
    desk.fly("--trust-clock")
    readings, hours = desk.export()
    assert lost not in readings and hours[4] == "unconfirmed"
