"""A borehole's gaps with their causes, and the periods that may be called whole."""

import random

import pytest

from tests.support.sites.camp import ONE, iso, table


def hourly(camp, *hours: float) -> None:
    for hour in hours:
        camp.submit(0, table("0", {hour: hour}), hour=hour + 0.1)


def test_each_gap_has_its_own_cause(camp):
    camp.site.write_text(ONE + f"from = {iso(0)}")
    hourly(camp, 1, 2, 5, 6, 7, 8)
    camp.has_refused = True
    hourly(camp, 10)
    camp.submit(0, table("0", {11: -127, 12: "NA", 13: 1}), hour=13.1)
    camp.fly(13.5, lost=[3, 4])
    closed = [
        (0, 1, 1, "not_offered_then missing"),
        (3, 5, 2, "not_offered_then missing"),
        (6, 8, 2, "missing"),
        (9, 10, 1, "refused"),
        (11, 13, 2, "flagged"),
    ]
    assert camp.gaps() == closed
    camp.fly(15.5, lost=[3, 4])
    assert camp.gaps() == [*closed, (14, 16, 2, "not_offered_then")]
    camp.fly(19.5, lost=[3, 4], dead=[0])
    assert camp.gaps() == [*closed, (14, 20, 6, "silent")]
    assert "GAPS: 14 or more records are lacking in Ridge" in camp.export()
    assert camp.rows("gaps.csv")[2] == ["Ridge", iso(6), iso(8), "2", "missing", "0", "", "0"]


def test_a_loggers_own_gap_is_told_from_a_loss_in_a_file_that_went_in_at_once(camp):
    camp.submit(0, table("0", dict.fromkeys([0, 1, 4, 5, 6, 7], 1)), hour=7.2)
    camp.fly(7.5, lost=[4])
    assert camp.gaps() == [(2, 4, 2, "not_offered_then missing"), (6, 7, 1, "missing")]


def test_time_between_deployments_and_a_mote_that_was_never_heard_are_gaps(camp):
    later = f'[[borehole.deployment]]\nmote = 1\ndepths_m = [0]\nevery = "30min"\nfrom = {iso(4)}'
    camp.site.write_text(ONE + f"until = {iso(2)}\n{later}")
    hourly(camp, 0, 1)
    camp.fly(6, dead=[1])
    assert camp.gaps() == [(2, 4, 2, "not_deployed"), (4, 6, 4, "silent")]


def test_a_discarded_time_is_a_gap_of_flagged_records(camp):
    camp.site.write_text(
        ONE + f'[[borehole.correction]]\nname = "flood"\ndiscard = true\nfrom = {iso(1)}\nuntil = {iso(3)}'
    )
    hourly(camp, 0, 1, 2, 3)
    camp.fly(3.5)
    assert camp.gaps() == [(1, 3, 2, "flagged")]


def test_a_clock_that_jitters_leaves_no_gap(camp):
    camp.site.write_text(ONE + f"from = {iso(0)}\nuntil = {iso(4)}")
    hourly(camp, 0.01, 0.99, 2.02, 3.01)
    camp.fly()
    assert camp.gaps() == []


@pytest.mark.parametrize("seed", range(4))
def test_a_mean_is_given_just_where_no_slot_is_empty(camp, seed):
    rng = random.Random(seed)
    cells = {
        hour: [rng.choice([hour / 4] * 12 + ["", -127]) for _ in range(3)]
        for hour in range(seed, 94)
        if rng.random() < 0.9
    }
    camp.submit(0, table("0,0.5,2", {hour: ",".join(map(str, row)) for hour, row in cells.items()}), hour=95)
    camp.fly(96)
    means = camp.load().site.means("Ridge", "4h").fillna(-1)
    for period, row in enumerate(means.values.tolist(), min(cells) // 4):
        hours = range(4 * period, 4 * period + 4)
        is_whole = [
            all(hour in cells and cells[hour][depth] == hour / 4 for hour in hours) for depth in range(3)
        ]
        assert row == [period + 0.375 if one else -1 for one in is_whole]
    assert period == 23
    has_a_value = {hour for hour, row in cells.items() if hour / 4 in row}
    in_gaps = [hour for first, until, *_ in camp.gaps() for hour in range(int(first), int(until))]
    assert in_gaps == [hour for hour in range(min(cells), 96) if hour not in has_a_value]


def test_a_month_is_whole_only_to_its_last_day(camp):
    camp.site.write_text(ONE.replace("1h", "1d"))
    camp.submit(0, table("0", {24 * day: 2 for day in range(31 + 29)}), hour=24 * 70)
    camp.fly(24 * 71)
    assert camp.load().site.means("Ridge", "MS")[0].fillna(-1).tolist() == [2, -1]
