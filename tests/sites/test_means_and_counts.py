"""Means and counts: each agrees with all that the logger wrote, or is withheld or called a lower bound."""

import random
from math import isnan
from statistics import fmean

import pytest

from frostline.csv_files import rows_of
from frostline.sites.site_file import read_site
from tests.support.sites.camp import START, at, iso

pytestmark = pytest.mark.slow

HOURS, ERROR = 12, -9999
SITE = f"""
[[borehole]]
name = "Ridge"
every = "30min"
deployment = [{{ mote = 0, from = {iso(0)}, depths_m = [0, 1] }}]
"""


def minute_of(time) -> float:
    return (time - START).total_seconds() / 60


def play(camp, rng: random.Random) -> tuple[dict, set[int], set[int], int]:
    """Return the rows written, the minutes of those at home and of the spoilt ones, and that of the end."""
    camp.site.write_text(SITE)
    station, minutes = read_site(camp.site)["Ridge"], set(range(0, 60 * HOURS, 30))
    for begins in rng.sample(range(60 * HOURS), 4):
        minutes.update(range(begins, begins + rng.randrange(10, 70), rng.choice([1, 4])))
    rows = {minute: {0: rng.randrange(9), 1: rng.randrange(9)} for minute in sorted(minutes)}
    faults = {}
    for fault in rng.sample(["lost", "refused", "error", "errors", "empty"], 3):
        first = rng.randrange(2, len(rows) - 5)
        faults |= dict.fromkeys(list(rows)[first : first + rng.randint(1, 4)], fault)
    end, is_dead, lost, home = rng.randrange(400, 60 * HOURS), rng.random() < 0.5, [], set()
    for minute in (minute for minute in rows if minute <= end):
        camp.hour, fault = minute / 60, faults.get(minute)
        spoilt = {"error": {1: ERROR}, "errors": {0: ERROR, 1: ERROR}, "empty": {1: None}}.get(fault, {})
        if fault == "refused":
            camp.has_refused = True
            continue
        values = {depth: value for depth, value in (rows[minute] | spoilt).items() if value is not None}
        [payload] = station.pack(values, at(minute / 60))
        camp.take(0, payload)
        lost += [len(camp.taken) - 1] * (fault == "lost")
        home |= {minute} if fault != "lost" else set()
    camp.fly(HOURS + 2 if is_dead else end / 60, lost=lost, dead=[0] * is_dead)
    return rows, home, set(faults), end


@pytest.mark.parametrize("seed", range(40))
def test_a_mean_is_that_of_every_row_which_the_logger_wrote(camp, seed):
    rows, home, spoilt, end = play(camp, random.Random(seed))
    for time, mean in camp.load().site.means("Ridge", "1h")[1].items():
        first = minute_of(time)
        its_own = [minute for minute in rows if first <= minute < first + 60]
        if not isnan(mean):
            assert first + 60 <= end + 1 and home >= set(its_own) and spoilt.isdisjoint(its_own)
            assert mean == pytest.approx(fmean(rows[minute][1] for minute in its_own))
        elif first + 90 < end:  # and none is withheld for nothing
            assert any(first - 30 <= minute <= first + 90 for minute in spoilt) or max(home) < first + 60


@pytest.mark.parametrize("seed", range(20))
def test_a_count_is_right_or_is_called_a_lower_bound_in_any_part_of_the_series(camp, seed):
    rows, *_ = play(camp, rng := random.Random(seed))
    series = camp.series()
    good = {round(60 * hour) for hour, values in series.items() if values != [None, None]}
    first, until = sorted(rng.sample(range(0, 60 * HOURS, 5), 2))
    camp.export("--from", iso(first / 60), "--until", iso(until / 60))
    [row] = rows_of(camp.out / "site/stations.csv")
    flown = 60 * camp.load()._flown_s / 3_600
    lacking = sum(first <= minute < until and minute not in good for minute in rows)
    assert int(row["missing_records"]) <= lacking
    if row["may_lack_more"] == "0" and until < min(flown, 60 * max(series)):
        assert int(row["missing_records"]) == lacking
    for gap in rows_of(camp.out / "site/gaps.csv"):
        assert iso(first / 60) <= gap["from"] <= gap["until"] <= iso(until / 60)


def test_an_export_of_one_day_counts_only_what_that_day_lacks(camp):
    camp.hour = 18
    for hour in range(18):
        camp.take(0, *read_site(camp.site)["Ridge"].pack({0: 1, 0.5: 1, 2: 1}, at(hour)))
    camp.fly(47)
    assert "GAPS: 6 records are lacking" in camp.export("--until", iso(24))
    assert camp.rows("gaps.csv")[0][1:4] == [iso(18), iso(24), "6"]
