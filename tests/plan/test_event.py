"""`plan --event-every`: sensors speed up, the slope fails, and the plan counts the last minutes lost."""

import random
from collections import Counter

import pytest

from frostline.csv_files import rows_of, write_rows
from frostline.errors import UserError
from frostline.formats.reading import is_marked_urgent
from frostline.sites.records import profile_lengths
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


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_an_event_plays_every_reading_of_every_logger(tmp_path, site, seed):
    rng = random.Random(seed)
    loggers = [(rng.randrange(4), rng.choice([3, 40, 70]), rng.choice([5, 30, 60])) for _ in range(5)]
    (declared := tmp_path / "site.toml").write_text(
        "".join(
            f'[[borehole]]\nname = "B{number}"\nevery = "{minutes}min"\n'
            f"deployment = [{{ mote = {mote}, depths_m = {list(range(depths))} }}]\n"
            for number, (mote, depths, minutes) in enumerate(loggers)
        )
    )
    event = "--event-every", "10min", "--event-hours", 0.5, "--event-percent", 100
    plan_of(site, "--site", declared, *event, out=tmp_path / "plan")
    wanted = Counter()
    for mote, depths, minutes in loggers:
        wanted[mote] += len(profile_lengths(depths)) * (30 // min(minutes, 10) + 1)
    assert offers_in(tmp_path / "plan") == wanted


@pytest.mark.slow
def test_long_strings_with_no_site_file_speed_up_by_whole_records(tmp_path, site):
    event = "--event-every", "10min", "--event-hours", 0.5, "--event-percent", 100
    plan_of(site, "--every", "1h", "--thermistors", 100, "--boreholes", 14, *event, out=tmp_path / "plan")
    assert sorted(offers_in(tmp_path / "plan").values()) == [7 * 4] * 10 + [2 * 7 * 4] * 2
    with pytest.raises(UserError, match="how many readings make one record"):
        frostline("plan", tmp_path / "plan/scenario.toml", *event, "--out", tmp_path / "again")


@pytest.mark.slow
@pytest.mark.parametrize(("slide", "is_buried"), [("0,0", True), ("90,60", False)])
def test_the_loss_is_not_known_if_no_landslide_buries_a_logger(tmp_path, site, slide, is_buried):
    (declared := tmp_path / "site.toml").write_text(
        '[[borehole]]\nname = "B"\nevery = "30min"\ndeployment = [{ mote = 0, depths_m = [0] }]\n'
    )
    options = "--site", declared, "--event-every", "10min", "--event-hours", 0.5, "--landslide", slide
    told = told_in_json("plan", site, *QUICKLY[2:], "--tries", 0, *options, "--out", tmp_path / "plan")
    assert (told["event"]["worst_minutes"] is not None) == is_buried
    assert ("logger loses is not known" in (tmp_path / "plan/plan.html").read_text()) != is_buried


def plan_of(site, *options, out):
    return frostline("plan", site, *QUICKLY[2:], "--tries", 0, *options, "--out", out)


def offers_in(plan) -> Counter:
    """How many readings each mote was offered in the plan's first event."""
    return Counter(int(row["mote"]) for row in rows_of(plan / "event-1/ledger.csv") if float(row["at"]) >= 2)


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
