"""`plan --event-every`: sensors speed up, the slope fails, and the plan counts the last minutes lost."""

import pytest

from frostline.csv_files import rows_of, write_rows
from frostline.errors import UserError
from frostline.formats.reading import is_marked_urgent
from tests.support.commands import frostline, told_in_json

SITE = [(n, 30 * (n % 4), 30 * (n // 4)) for n in range(12)]
QUICKLY = "-k", 12, "--range-m", 150, "--radio", "ideal", "--hours", 2, "--jobs", 1


@pytest.fixture
def site(tmp_path):
    write_rows(tmp_path / "site.csv", "id,x,y", SITE)
    return tmp_path / "site.csv"


@pytest.mark.slow
@pytest.mark.parametrize("is_urgent", [False, True])
def test_the_minutes_are_those_of_the_ledger_and_a_decode(tmp_path, site, is_urgent):
    event = (
        "--event-every",
        "2min",
        "--event-hours",
        0.5,
        "--event-percent",
        50,
        *["--event-urgent"] * is_urgent,
    )
    told = told_in_json("plan", site, *QUICKLY, *event, "--out", tmp_path / "plan")["event"]
    minutes, offered = [0], 0
    for run in sorted((tmp_path / "plan").glob("event-*")):
        files = (run / "flights/0").glob("*.bin")
        frostline("decode", "--survey", run / "survey.toml", "--out", run / "decoded", *files)
        home = {row["reading"] for row in rows_of(run / "decoded/readings.csv")}
        died = {row["mote"]: float(row["at"]) for row in rows_of(run / "faults.csv")}
        rows = [row for row in rows_of(run / "ledger.csv") if float(row["at"]) >= 2]
        lost = [row for row in rows if row["mote"] in died and row["reading"] not in home]
        minutes += [60 * (died[row["mote"]] - float(row["at"])) for row in lost]
        offered += len(rows)
        assert len(died) == 4 and any(is_marked_urgent(row["reading"]) for row in rows) == is_urgent
    assert told["trials"] == 3 and told["offered"] == offered > 3 * 6 * 15
    assert told["worst_minutes"] == pytest.approx(max(minutes), abs=0.01)
    assert 0 < told["offered_to_the_lost"] - told["home_from_the_lost"] == len(minutes) - 1
    assert "usually lost its last" in (tmp_path / "plan/plan.html").read_text()


@pytest.mark.parametrize(
    ("options", "error"),
    [
        (["--event-hours", 2], "means nothing without --event-every"),
        (["--event-every", "1s"], "give a longer time"),
        (["--event-every", "often"], "write it as in 10min"),
    ],
)
def test_an_event_that_makes_no_sense_is_refused(tmp_path, site, options, error):
    with pytest.raises(UserError, match=error):
        frostline("plan", site, *QUICKLY, *options, "--out", tmp_path / "plan")
    assert not (tmp_path / "plan").exists()
