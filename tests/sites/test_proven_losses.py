"""What a mote's numbers prove to be lost shows in gaps, means and curves, whatever the declared interval."""

import random
from itertools import pairwise

import pytest

from frostline.sites.site_file import read_site
from tests.support.commands import frostline
from tests.support.sites.camp import ONE, START, Camp, at, iso
from tests.support.watch.watching import PROBE, Watched

pytestmark = pytest.mark.slow

CRACK = """
[[sensor]]
name = "Crack"
every = "10min"
field = [{ name = "width", unit = "mm" }]
deployment = [{ mote = 0 }]
"""
LONG = CRACK.replace(
    '[{ name = "width"',
    "[" + "".join(f'{{ name = "f{n}", unit = "mm" }}, ' for n in range(20)) + '{ name = "width"',
)
MINUTES, LAST = 8 * 60, 7


def log(camp, name: str, minute: int) -> list[int]:
    """Hand one record over. Return the places of its readings among those that were taken."""
    station, first = read_site(camp.site)[name], len(camp.taken)
    for payload in station.pack(dict.fromkeys(station.fields, -1.23456), at(minute / 60)):
        camp.take(0, payload)
    return list(range(first, len(camp.taken)))


def with_an_event(rng: random.Random) -> list[int]:
    """Each tenth minute, and each minute of an event."""
    begins = rng.randrange(60, 200)
    return sorted({*range(0, MINUTES, 10), *range(begins, begins + rng.randrange(20, 150))})


def some_runs(rng: random.Random, minutes: list[int]) -> set[int]:
    firsts = rng.sample(range(2, len(minutes) - 25), rng.randint(1, 4))
    return {minute for first in firsts for minute in minutes[first : first + rng.choice([1, 2, 5, 20])]}


def gaps_of(camp, name: str) -> list[tuple[float, float, int]]:
    """In minutes."""
    gaps = camp.load().site.gaps.query("name == @name")
    rows = gaps[["from", "until", "records"]].itertuples(index=False)
    return [(*((time - START).total_seconds() / 60 for time in row[:2]), row[2]) for row in rows]


def hours_with_no_mean(camp, name: str) -> set[int]:
    return of_the_ended(camp.load().site.means(name, "1h").iloc[:, 0])


def of_the_ended(means) -> set[int]:
    """The hours with no mean, but for the last. That has not ended when the drone comes, so it has none."""
    hours = {time.hour for time in means.index[means.isna()]}
    assert LAST in hours or means.index[-1].hour < LAST
    return hours - {LAST}


def bridged(curve, minutes) -> set[int]:
    """Those of the minutes that a line of this curve passes over."""
    points = [
        ((ms / 1_000 - START.timestamp()) / 60, y) for ms, y in zip(curve["x"], curve["y"], strict=True)
    ]
    lines = [(one[0], other[0]) for one, other in pairwise(points) if None not in (one[1], other[1])]
    return {minute for minute in minutes if any(first < minute < last for first, last in lines)}


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "site", [CRACK, LONG, CRACK + ONE], ids=["alone", "long records", "beside a borehole"]
)
def test_every_lost_row_is_in_a_gap_and_in_no_mean_or_line(camp, site, seed):
    rng = random.Random(seed)
    camp.site.write_text(site)
    minutes = with_an_event(rng)
    gone, lost = some_runs(rng, minutes), []
    for minute in minutes:
        camp.hour = minute / 60
        lost += log(camp, "Crack", minute) * (minute in gone)
        if ONE in site and minute % 60 == 0:
            log(camp, "Ridge", minute)
    camp.fly((MINUTES - 5) / 60, lost=lost)

    gaps = gaps_of(camp, "Crack")
    assert all(any(first <= minute < until for first, until, _ in gaps) for minute in gone)
    assert all(any(first <= minute < until for minute in gone) for first, until, _ in gaps)
    counted = sum(records for *_, records in gaps)
    assert counted <= len(gone) if ONE in site else counted == len(gone)
    touched = {int(end // 60) for first, until, _ in gaps for end in (first, until - 0.01)}
    hours = {minute // 60 for minute in gone} - {LAST}
    assert hours <= hours_with_no_mean(camp, "Crack") <= hours | touched
    page = Watched(camp.folder)
    assert page.metric("lacking_records", by="station").get("Crack") == (counted or None)
    assert page.metric("missing_readings") == len(lost) and "site_gaps" in page.metric("at_risk", by="risk")
    [curve] = page.traces("station", station="Crack").values()
    assert not bridged(curve, gone)


@pytest.mark.parametrize("seed", range(8))
def test_a_second_submission_closes_just_the_gaps_whose_rows_it_brings(camp, seed):
    rng = random.Random(seed)
    camp.site.write_text(CRACK)
    minutes, lost = with_an_event(rng), []
    gone = some_runs(rng, minutes)
    gone_again = set(rng.sample(sorted(gone), seed % 2))
    for camp.hour, its_losses in (7.7, gone), (7.8, gone_again):
        for minute in minutes:
            lost += log(camp, "Crack", minute) * (minute in its_losses)
    camp.fly((MINUTES - 5) / 60, lost=lost)
    gaps = gaps_of(camp, "Crack")
    assert [records for *_, records in gaps] == [1] * len(gone_again)
    assert all(gaps[0][0] <= minute < gaps[0][1] for minute in gone_again)
    assert bool(hours_with_no_mean(camp, "Crack")) == any(minute < 60 * LAST for minute in gone_again)


TWO_STRINGS = """
[[borehole]]
name = "Ridge"
every = "1h"
deployment = [
    { mote = 0, logger = "deep", depths_m = [2] },
    { mote = 0, logger = "top", depths_m = [0], every = "10min" },
]
"""
SHARING = {
    "two stations": (CRACK + ONE, ("Ridge", 2), ("Crack", "width")),
    "two strings": (TWO_STRINGS, ("Ridge", 2), ("Ridge", 0)),
}


def hand_over(camp, logger, minute: int) -> int:
    """Return the place of the record's one reading among those that were taken."""
    name, channel = logger
    [payload] = read_site(camp.site)[name].pack({channel: -1.5}, at(minute / 60))
    camp.take(0, payload)
    return len(camp.taken) - 1


def lacks_means(camp, logger) -> set[int]:
    return of_the_ended(camp.load().site.means(logger[0], "1h")[logger[1]])


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("sharing", SHARING)
@pytest.mark.parametrize("loser", ["slow", "fast"])
def test_a_loss_on_a_shared_mote_costs_both_loggers_their_mean_until_both_files_go_in_again(
    camp, loser, sharing, seed
):
    """The slow logger lost a whole event while the fast one was idle, or the fast one lost those slots."""
    rng, (site, slow, fast) = random.Random(seed), SHARING[sharing]
    camp.site.write_text(site)
    hour, count = rng.randrange(1, 6), rng.randint(1, 3)
    first = 60 * hour + 10 * rng.randint(1, 5 - count)
    empty = range(first, first + 10 * count, 10)
    event = range(first + 1, first + 1 + count) if loser == "slow" else ()
    files = {slow: sorted([*range(0, MINUTES, 60), *event]), fast: range(0, MINUTES, 10)}
    lost = []
    for minute in range(MINUTES):
        camp.hour = minute / 60
        if minute in files[slow]:
            lost += [hand_over(camp, slow, minute)] * (minute in event)
        if minute in files[fast] and not (event and minute in empty):
            lost += [hand_over(camp, fast, minute)] * (minute in empty)
    camp.fly(7.9, lost=lost)
    assert lacks_means(camp, slow) == lacks_means(camp, fast) == {hour}
    [unsure, slots] = sorted(gaps_of(camp, fast[0]) + gaps_of(camp, slow[0]) * (slow[0] != fast[0]))
    assert (slots, unsure[1:]) == ((first, first + 10 * count, count), (60 * hour + 60, 0))
    if sharing == "two stations":
        said = frostline("status", camp.folder).stdout
        assert f"Crack lacks {count} record{'s' * (count > 1)}, and Ridge may lack some" in said

    for camp.hour, logger, still_lacking in (7.91, fast, {hour}), (7.93, slow, set()):
        for minute in files[logger]:
            hand_over(camp, logger, minute)
        camp.fly(camp.hour + 0.01, lost=lost)
        assert (lacks_means(camp, slow), lacks_means(camp, fast)) == (still_lacking, set())
    assert camp.gaps() == []


@pytest.mark.parametrize("seed", range(4))
def test_an_old_loggers_rows_from_camp_do_not_make_good_its_successors_loss(camp, seed):
    rng, sensor = random.Random(seed), ("Crack", "width")
    camp.site.write_text(CRACK)
    camp.hour = 7.9
    for minute in range(3, 300, 2):
        hand_over(camp, sensor, minute)
    swap = f'logger = "old", until = {iso(1)} }}, {{ mote = 0, logger = "new", from = {iso(1)} }}'
    camp.site.write_text(CRACK.replace("mote = 0 }", f"mote = 0, {swap}"))
    event = rng.sample(range(131, 140), rng.randint(1, 4))
    places = {minute: hand_over(camp, sensor, minute) for minute in sorted([*range(60, MINUTES, 10), *event])}
    camp.fly(7.95, lost=[places[minute] for minute in event])
    assert (gaps_of(camp, "Crack")[0][1:], lacks_means(camp, sensor)) == ((140, len(event)), {2})


def test_rows_that_were_refused_between_two_slots_leave_their_hour_no_mean(camp):
    camp.site.write_text(CRACK)
    for minute in range(0, MINUTES, 10):
        camp.hour, camp.has_refused = minute / 60, minute == 140
        log(camp, "Crack", minute)
    camp.fly((MINUTES - 5) / 60)
    [(_, until, records, cause)] = camp.gaps()
    assert (until, records, cause) == (140 / 60, 0, "refused")
    assert hours_with_no_mean(camp, "Crack") == {2}


@pytest.mark.parametrize("seed", range(4))
def test_without_a_site_file_no_line_passes_over_a_lost_row(tmp_path, monkeypatch, seed):
    camp, rng = Camp(tmp_path, monkeypatch, PROBE.depths_m), random.Random(seed)
    minutes = sorted(rng.sample(range(MINUTES), 120))
    gone = some_runs(rng, minutes)
    camp.hour = 8
    for minute in minutes:
        camp.take(0, PROBE.pack([-1] * 3, at(minute / 60)))
    camp.fly(9, lost=[minutes.index(minute) for minute in gone])
    assert not bridged(Watched(camp.folder).traces("temperatures", mote=0)["0 m"], gone)


def test_an_hour_in_which_the_mote_was_buried_during_an_event_has_no_mean(camp):
    """Each slot of that hour has a record."""
    camp.site.write_text(CRACK)
    for minute in *range(0, 130, 10), *range(130, 173):
        camp.hour = minute / 60
        log(camp, "Crack", minute)
    camp.fly(5, dead=[0])
    assert hours_with_no_mean(camp, "Crack") == {2}
    assert Watched(camp.folder).metric("missing_readings") is None  # since nobody knows how many it took


@pytest.mark.parametrize("is_shared", [False, True])
def test_every_view_says_at_least_where_only_the_empty_slots_are_counted(camp, is_shared):
    """An event loses 25 rows, of which two were in the declared interval's slots."""
    camp.site.write_text(CRACK + ONE * is_shared)
    lost = []
    for minute in sorted({*range(0, MINUTES, 10), *range(120, 180)}):
        camp.hour = minute / 60
        lost += log(camp, "Crack", minute) * (131 <= minute < 156)
        if is_shared and minute % 60 == 0:
            log(camp, "Ridge", minute)
    camp.fly((MINUTES - 5) / 60, lost=lost)
    count = "at least 2" if is_shared else "25"
    frostline("report", camp.folder)
    assert f"Crack lacks {count} records" in frostline("status", camp.folder).stdout
    assert f">{count} in 1 gap" in (camp.folder / "report.html").read_text()
    assert f"GAPS: {'2 or more' if is_shared else 25} records are lacking in Crack" in camp.export()


def test_the_headline_and_the_table_give_one_count_for_a_logger_that_has_stopped(camp):
    camp.site.write_text(CRACK)
    lost = []
    for minute in range(0, 240, 10):
        camp.hour = minute / 60
        lost += log(camp, "Crack", minute) * (minute in (130, 140))
    camp.fly((MINUTES - 5) / 60, lost=lost)
    frostline("report", camp.folder)
    report = (camp.folder / "report.html").read_text()
    assert "Crack lacks 26 records" in report and ">26 in 2 gaps" in report
    assert Watched(camp.folder).metric("lacking_records", by="station") == {"Crack": 26}
    assert "GAPS: 26 records are lacking in Crack" in camp.export()


def test_the_advice_on_a_loss_before_the_first_record_works(camp):
    camp.site.write_text(CRACK)
    for minute in range(0, MINUTES, 10):
        camp.hour = minute / 60
        log(camp, "Crack", minute)
    camp.fly((MINUTES - 5) / 60, lost=[0])
    said = frostline("status", camp.folder).stdout
    assert "give each deployment its `from`" in said and "gap begins" not in said
    camp.site.write_text(CRACK.replace("mote = 0", f"mote = 0, from = {iso(0)}"))
    assert "Crack lacks 1 record." in frostline("status", camp.folder).stdout
