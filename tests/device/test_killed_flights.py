"""Every commit of a flight leaves a true archive, and a sortie that is killed at any can be flown on."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from frostline.drone.archive import Archive, open_archive
from frostline.drone.flight import Flight
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from tests.support.statements import Field, after_each_commit, killed_after_reports, killed_at_commit

pytestmark = pytest.mark.slow

ELEVEN = "--motes", 11, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3


def hold_at_every_commit(field: Field, *options, **keys) -> None:
    copies: list[Path] = []

    def copy(archive: Archive) -> None:
        copies.append(field.folder / f"commit-{field.now_s}-{len(copies)}.sqlite")
        with closing(sqlite3.connect(copies[-1])) as other:
            archive.tables.connection.backup(other)

    with after_each_commit(copy):
        field.fly(*options, **keys)
    assert len(copies) > 5
    for path in copies:
        field.hold(path)


@pytest.mark.parametrize("lead_hours", [0, 3, -1])
def test_each_commit_of_a_flight_in_sorties_is_true(tmp_path, monkeypatch, lead_hours):
    field = Field(tmp_path, monkeypatch)
    field.fly("--trust-clock")
    field.apart = {5}
    field.log(4, 0, 5)
    field.restart(5, wipes=True)
    hold_at_every_commit(field, "--sortie", "1/2", "--roll-call", route=[0, 1])
    field.log(2, 0, 5)
    hold_at_every_commit(field, "--sortie", "2/2", route=range(2, 6), lead_hours=lead_hours)


def test_no_commit_of_a_landing_brings_back_a_verdict_that_was_withdrawn(tmp_path, monkeypatch):
    """The archive lacks a roll call, under whose roster motes 0 to 4 have sealed a reading and died."""
    field = Field(tmp_path, monkeypatch, ELEVEN)
    for _ in range(2):
        field.log(1.5, 0)
        field.fly("--trust-clock")
    field.wait(600)
    backup, field.apart, field.frozen = field.path.read_bytes(), set(range(5)), set(range(6, 11))
    with monkeypatch.context() as patch:
        brief = Flight._brief
        patch.setattr(Flight, "_brief", lambda flight, told, mote: mote == 5 or brief(flight, told, mote))
        assert field.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 6
    field.frozen = set()
    reading = field.offer(0)
    field.log(3)
    field.kill(*range(5))
    field.path.write_bytes(backup)
    field.log(2)
    field.fly("--trust-clock", route=range(6, 11))
    with pytest.raises(AssertionError, match=reading):  # which it cannot know better
        field.hold()
    field.fly("--trust-clock")
    hold_at_every_commit(field, "--trust-clock", "--retire", "0-4")


@pytest.mark.long
@pytest.mark.parametrize("trust", [(), ("--trust-clock",)], ids=["unconfirmed", "confirmed"])
def test_a_first_sortie_that_is_killed_at_any_commit_costs_no_mote_its_place(tmp_path, monkeypatch, trust):
    orders, has_ended, commit = (*trust, "--sortie", "1/2", "--retire", 5, "--new-key"), False, 0
    while not has_ended:
        field = Field(tmp_path / str(commit := commit + 1), monkeypatch)
        field.fly("--trust-clock")
        field.kill(5)
        field.wait(600)
        with killed_at_commit(commit):
            has_ended = bool(field.fly(*orders, route=[0, 1]))
        with open_archive(field.path) as archive:
            rest = sorted({0, 1, 2}.difference(archive.reported_to(1)))
        field.wait(600)
        fly_on(field, orders, rest)
        facts = field.facts(*trust, "--sortie", "2/2", route=[2, 3, 4])
        assert (facts["flight"], facts["roster"]["motes"], facts["key"]["in_use"]) == (1, 5, 1), commit
        field.hold()
    assert commit > 8


def fly_on(field: Field, orders, route) -> None:
    try:
        field.fly(*orders, route=route)
    except UserError as error:  # it was killed only after its last commit
        assert "give --sortie 2/2" in str(error)


def test_a_first_sortie_that_is_flown_on_too_late_says_that_it_begins_anew(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    with killed_after_reports([0, 1]):
        field.fly("--trust-clock", "--sortie", "1/2", route=[0, 1])
    field.wait(49 * HOUR_S)
    assert "fly every sortie of it whole" in field.fly("--trust-clock", "--sortie", "1/2", route=[2]).stdout
