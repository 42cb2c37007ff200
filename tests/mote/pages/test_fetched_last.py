"""Readings that the drone has fetched never delay a fresh one, and still seal in time."""

from random import Random

import pytest

from frostline.csv_files import rows_of, write_rows
from frostline.formats.cargo import reading_in
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import reading_id
from frostline.formats.waves import CERTAIN, FRESH, OLD, Forecast
from frostline.mote.pages.stakes import fresh_in
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import joined, report_of
from tests.support.small_mesh import MOTES, play_mesh


@pytest.mark.parametrize("can_seal", [0, 1])
def test_a_fetched_reading_ranks_after_every_fresh_one_and_is_not_counted_among_them(can_seal):
    host = MoteHost()
    fetched = {host.offer() for _ in range(3)}
    assert set(host.fetch()) == fetched
    host.wait(120)
    fresh = {host.offer() for _ in range(2)}
    report = report_of(joined(host, forecast=Forecast(can_seal, MOTES, CERTAIN, CERTAIN, 0, 0)))
    sent = [reading_id(reading_in(one)) for one in report.cargo]
    assert (set(sent[:2]), set(sent[2:])) == (fresh, fetched)
    assert not fresh_in(report.cargo[2:]), "relays would lift them before another source's fresh readings"
    assert (report.sums[FRESH], report.sums[OLD]) == (2, 3)


def test_one_that_can_still_seal_in_time_goes_before_a_backlog():
    host = MoteHost()
    old = host.offer()
    host.wait(2 * HOUR_S)
    young = host.offer()
    host.fetch()
    report = report_of(joined(host))
    assert [reading_id(reading_in(one)) for one in report.cargo] == [young, old]


@pytest.mark.long
def test_readings_that_a_flight_has_fetched_seal_in_time_near_the_highest_rate(tmp_path):
    """Each hour's readings come at one instant, and the drone fetches the first hour's just afterwards."""
    rng, readings = Random(1), tmp_path / "readings.csv"
    records = ((hour + 0.4, one % 60, rng.randbytes(28)) for hour in range(3) for one in range(2_000))
    write_rows(readings, "at,mote,payload", ((*one[:2], one[2].ljust(64, b"\0").hex()) for one in records))
    survey = {"k": 2_000, "record_bytes": 28, "flash_bytes": 4 << 20, "quorum": 30, "holders": 20}
    site = {"basin": {"motes": 60, "shape": "reference"}, "radio": {"shadowing": "rough", "model": "board"}}
    season = {"hours": 3, "traffic": {"readings": str(readings)}, "flight": [{"at": 0.41}]}
    play_mesh(tmp_path / "run", **survey, **site, **season, may_grow=True)
    due = [row for row in rows_of(tmp_path / "run" / "ledger.csv") if float(row["at"]) < 1.5]
    late = [row for row in due if float(row["sealed_at"] or "inf") > float(row["at"]) + 1.5]
    assert all(row["fetched_at"] for row in late)
    assert 100 * len(late) <= len(due)
