"""A save writes only what has changed, and the rows always come to the state that was saved."""

import json
import random
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.archive.patches import are_in_turn, joined, patch_text
from frostline.drone.archive.saves import Saved, saves_in, text_of
from frostline.drone.flight import Flight
from tests.support.drone.teams import Teams, blank, page_of
from tests.support.statements import killed_after_reports

TEN_YEARS = 7_300  # flights


def drawn(rng, depth=0):
    values = [rng.randrange(3), [rng.randrange(3)], "", {}] + [
        drawn(rng, depth + 1) for _ in range(2 - depth)
    ]
    return {key: rng.choice(values) for key in rng.sample("abcd", rng.randint(0, 4))}


@pytest.mark.parametrize("seed", range(50))
def test_patches_in_any_order_come_to_the_last_record(seed):
    rng = random.Random(seed)
    records = [drawn(rng) for _ in range(6)]
    texts = [json.dumps(records[0])] + [patch_text(at, *records[at - 1 : at + 1]) for at in range(1, 6)]
    assert joined(rng.sample(texts, 6)) == records[-1]
    assert are_in_turn(texts) and not are_in_turn(texts[1:]) and not are_in_turn(texts[:2] + texts[3:])


def bytes_written():
    return int(dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())["wchar"])


def age(path):
    with open_archive(path, create=True) as archive, archive.saving():
        state, saves = archive.rosters(), saves_in(archive.tables)
        saves |= {f"{flight:016x}": Saved(0.0, 3_000) for flight in range(TEN_YEARS)}
        state.clocks.in_the_air_s |= {-100 * flight: 50 - 100 * flight for flight in range(1, TEN_YEARS)}
        for table in "rosters", "rosters_copy":
            archive.tables.replace(table, [(text_of(state, saves),)])


@pytest.mark.slow
@pytest.mark.parametrize("options", [[], ["--roll-call"], ["--new-key"]], ids=str)
def test_a_visit_writes_as_much_after_ten_years_of_flights(tmp_path, monkeypatch, options):
    def visit(*arguments, real=Flight._visit_for_good):
        before = bytes_written()
        result = real(*arguments)
        written[-1] += bytes_written() - before
        return result

    teams, written = Teams(tmp_path, monkeypatch), []
    teams.copy("a", "b")
    age(teams.path("b"))
    monkeypatch.setattr(Flight, "_visit_for_good", visit)
    for team, motes in ("a", range(4)), ("b", range(4, 8)):
        written.append(0)
        teams.fly(team, *options, over=motes)
    assert 0 < written[1] <= 1.25 * written[0]


@pytest.mark.slow
@pytest.mark.parametrize("table", [None, "rosters", "rosters_copy"])
def test_a_killed_flights_patches_outlast_damage_to_one_copy(tmp_path, monkeypatch, table):
    teams = Teams(tmp_path, monkeypatch)
    with killed_after_reports(range(5)):
        teams.fly("a", "--retire", 7, "--roll-call")
    state = teams.told("a")["rosters"]
    with open_archive(teams.path("a")) as archive:
        assert len(archive.tables.run("SELECT * FROM rosters").fetchall()) > 5
    if table:
        blank(teams.path("a"), page_of(teams.path("a"), table))
    assert teams.told("a")["rosters"] == state and state.members.retired == {7}
    assert "OLD ARCHIVE" not in teams.fly("a").stdout
    with open_archive(teams.path("a")) as archive:
        assert len(archive.tables.run("SELECT * FROM rosters").fetchall()) == 1
