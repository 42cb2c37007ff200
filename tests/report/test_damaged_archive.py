"""A scenario's report does not count by an archive that has lost readings."""

import sqlite3
from contextlib import closing

import pytest

from tests.support.commands import frostline, told_in_json


@pytest.mark.slow
def test_what_came_home_is_then_counted_by_the_runs_answers(tmp_path, caplog) -> None:
    (scenario := tmp_path / "small.toml").write_text(
        'name = "t"\nseed = 1\nhours = 3\nreadings_per_hour = 8\nquorum = 3\nholders = 3\n'
        "[basin]\nmotes = 8\n[radio]\nneighbours = 6\nloss = 0.0\n[[flight]]\nat = 2.9\n"
    )
    frostline("sim", scenario, "--out", run := tmp_path / "run")
    by_the_answers = told_in_json("report", run, "--jobs", 1)["readings"]["home"]
    frostline("fly", run)
    with closing(sqlite3.connect(run / "drone/archive.sqlite")) as database:
        query = "SELECT rootpage FROM sqlite_master WHERE name IN ('readings', 'blocks', 'parities')"
        pages = database.execute(query).fetchall()
    with (run / "drone/archive.sqlite").open("r+b") as file:
        for (page,) in pages:
            file.seek(4_096 * (page - 1))
            file.write(bytes(4_096))
    assert told_in_json("report", run, "--jobs", 1)["readings"]["home"] == by_the_answers > 0
    assert "archive.sqlite is damaged" in caplog.text
