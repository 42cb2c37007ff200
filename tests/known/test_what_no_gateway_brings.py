"""Readings that a gateway could bring and does not, and a published time that stays wrong."""

import pytest

from frostline.csv_files import rows_of
from tests.support.known import known_bug, promised
from tests.support.office_publisher import Collected, arrive_by_a_wrong_clock, find_the_clock_wrong
from tests.support.small_mesh import play_mesh

pytestmark = pytest.mark.slow

GATEWAY = 7
MESH = {"motes": 12, "k": 6, "holders": 4, "gateway": [{"mote": GATEWAY}]}


def not_at_the_office(run, from_hour, until_hour):
    home = {row["reading"] for row in rows_of(run / "home.csv")}
    rows = (row for row in rows_of(run / "ledger.csv") if row["outcome"] == "accepted")
    taken = {row["reading"] for row in rows if from_hour <= float(row["at"]) < until_hour}
    assert taken
    return taken - home


@known_bug("O16")
def test_a_gateway_with_no_neighbour_sends_its_own_readings(tmp_path):
    others = [mote for mote in range(MESH["motes"]) if mote != GATEWAY]
    play_mesh(tmp_path, hours=8, fault=[{"at": 1, "kind": "destroy", "motes": others}], **MESH)
    lacking = not_at_the_office(tmp_path, 1.1, 6.5)
    with promised():
        assert not lacking


@known_bug("O16")
def test_the_rounds_that_a_gateway_missed_without_power_are_sent_again(tmp_path):
    play_mesh(
        tmp_path, hours=10, fault=[{"at": 1.2, "kind": "crash", "until": 4, "motes": [GATEWAY]}], **MESH
    )
    lacking = not_at_the_office(tmp_path, 1.2, 3.5)
    with promised():
        assert not lacking


@known_bug("O16")
def test_a_published_time_that_a_flight_proves_wrong_is_marked(tmp_path):
    arrive_by_a_wrong_clock(archive := tmp_path / "archive.sqlite")
    messages = Collected().catch_up(archive)
    assert [one.time_in_doubt for one in messages] == [False, False]
    find_the_clock_wrong(archive)
    with promised():
        assert {one.mote: one.time_in_doubt for one in messages.catch_up(archive)} == {1: False, 2: True}
