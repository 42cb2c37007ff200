"""Readings that the drone has fetched never delay a fresh one."""

import pytest

from frostline.formats.cargo import reading_in
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import reading_id
from frostline.formats.waves import CERTAIN, FRESH, OLD, Forecast
from frostline.mote.pages.stakes import fresh_in
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import joined, report_of
from tests.support.small_mesh import MOTES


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
