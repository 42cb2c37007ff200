"""The deadlines of urgent readings, on records written by hand."""

import math
from dataclasses import replace

import pytest

from frostline.audit.record import FaultRow, LedgerRow
from frostline.formats.reading import URGENT, reading_id, sign_reading
from tests.support.audit.records import judge, strip


def reading(at, minutes, mote=10, marks=URGENT):
    name = reading_id(sign_reading(b"key", mote, marks | 1, 3_600 * at, bytes(64)))
    return LedgerRow(at, mote, b"", "accepted", name, at + minutes / 60, math.inf)


def breaches(motes, ledger, faults=()):
    run = strip(motes, 6, ledger)
    survey = replace(run.survey, chosen_quorum=motes // 2, holders=8, flash_bytes=1 << 20)
    return judge(replace(run, survey=survey, faults=list(faults))).breaches


@pytest.mark.parametrize(("motes", "source", "minutes"), [(21, 10, 3), (21, 0, 20), (60, 10, 20)])
def test_the_deadline_depends_on_the_motes_and_the_hops(motes, source, minutes):
    assert not breaches(motes, [reading(2, minutes - 0.1, source)])
    [breach] = breaches(motes, [reading(2, minutes + 0.1, source)])
    assert f"took {minutes}.1 minutes, and not {minutes}" in breach


@pytest.mark.parametrize("hours_before", [0.9, 1.1])
def test_it_is_owed_only_after_a_calm_and_light_hour(hours_before):
    late, at = reading(3, 30), 3 - hours_before
    for ledger, faults in (
        ([reading(at, 1), late], []),
        ([*(reading(at, 30, marks=0) for _ in range(22)), late], []),
        ([late], [FaultRow("crash", at - 0.01, at, 0, 0, [3])]),
    ):
        assert bool(breaches(21, ledger, faults)) == (hours_before > 1)


def test_a_reading_without_the_mark_has_no_such_deadline():
    assert not breaches(21, [reading(2, 30, marks=0)])
