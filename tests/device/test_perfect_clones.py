"""A copy that has its original's address too says what the original would after a restart.

The promises assume that there is none. These tests hold the drone to what is true in both histories.
"""

import shutil

import pytest

from frostline.csv_files import rows_of
from tests.support.bench import SIX
from tests.support.statements import Field

pytestmark = pytest.mark.slow


def story(folder, patch, is_cloned):
    """Mote 0 restarts at hour 2. If it is cloned, the original goes on where nothing hears it."""
    field = Field(folder, patch)
    field.fly("--trust-clock")
    field.log(2, 0)
    original = field.hosts[0]
    field.kill(0)
    shutil.copytree(folder / "motes/0", folder / "copy/0")
    field.start(0, out="copy" if is_cloned else "motes")
    field.log(1, 0)
    original.clock_s = field.now_s
    unheard = {original.offer()} if is_cloned else set()
    return field, original, unheard


def test_the_drone_says_the_same_of_both_and_returns_every_reading_of_the_board_that_it_met(tmp_path):
    said = []
    for is_cloned in False, True:
        with pytest.MonkeyPatch.context() as patch:
            field, _, _ = story(tmp_path / str(is_cloned), patch, is_cloned)
            facts = field.facts()
            assert field.export()[0] == field.taken_s.keys()
            kinds = [(row["mote"], row["kind"]) for row in rows_of(field.folder / "exports/missing.csv")]
            said.append((facts["motes"], facts["twins"], facts["replaced"], facts["other_boards"], kinds))
    assert said[0] == said[1]


def test_the_readings_of_the_other_come_home_once_it_is_met_and_it_does_not_count(tmp_path, monkeypatch):
    field, original, unheard = story(tmp_path, monkeypatch, is_cloned=True)
    field.fly()
    field.hosts[0], field.apart = original, {0}
    field.wait(600)
    facts = field.facts()
    assert facts["replaced"] == [0] and facts["motes"]["current"] <= 5
    assert field.export()[0] == field.taken_s.keys() | unheard and unheard.isdisjoint(field.taken_s)


@pytest.mark.parametrize("is_cloned", [False, True])
def test_once_both_are_met_the_time_since_they_parted_is_named(tmp_path, monkeypatch, is_cloned):
    """If there is no copy, the mote's flash goes back to the same point in its place."""
    field, original, _ = story(tmp_path, monkeypatch, is_cloned)
    field.fly()
    field.apart = {0}
    field.log(1)
    only_there, at_s = field.offer(0), field.now_s
    if is_cloned:
        field.hosts[0] = original
    else:
        field.hosts[0].flash.image[:] = original.flash.image
        field.restart(0)
    field.wait(600)
    assert ("second board" in field.fly().stdout.partition("SILENT")[2]) == is_cloned
    assert only_there not in field.export()[0] and not field.accounts()[0].is_whole(at_s, at_s + 1)


def test_a_twin_stays_behind_until_its_flash_is_erased(tmp_path, monkeypatch):
    """It cannot tell whether the other board has gone, or is only out of its hearing."""

    def behind_after_two_windows():
        for _ in range(3):
            field.fly("--trust-clock")
            field.log(3, 1)
        return field.facts()["motes"]["behind"]

    field = Field(tmp_path, monkeypatch, [*SIX, "--window-hours", 4])
    field.hosts[0].mote.state.disown()
    assert behind_after_two_windows() == 1
    field.restart(0, wipes=True)
    assert behind_after_two_windows() == 0
