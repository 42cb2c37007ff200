"""Two rules of the black-box suite, on each side of what the promises allow."""

import sqlite3
from collections import defaultdict
from contextlib import closing
from types import SimpleNamespace

import pytest

from checks.drone import Archive, motes_of_a_landing
from checks.record import Fault, Record
from checks.rules.archive import gaps_are_said_aloud
from checks.rules.testbed import at_most_1500_frames
from frostline.drone.archive import open_archive
from tests.support.sites.camp import Camp


def record_of(radio=(), archives=()) -> Record:
    plan = SimpleNamespace(motes=range(6), quorum=3, window=1)
    return Record(None, plan, {}, {}, [], defaultdict(list), [], radio, archives)


@pytest.mark.parametrize("has_landed", [False, True])
@pytest.mark.parametrize(
    ("flight", "closes"), [({"silent": [5]}, True), ({"dead": [5]}, False), ({"silent": range(4)}, False)]
)
def test_a_killed_flight_closes_a_gap_only_if_it_had_landed_after_calling_all(
    tmp_path, monkeypatch, has_landed, flight, closes
) -> None:
    (camp := Camp(tmp_path, monkeypatch)).fly(4)
    camp.fly(5, **flight)
    if not has_landed:
        with (
            open_archive(tmp_path / "drone/archive.sqlite", create=True, scratch=True) as archive,
            archive.saving(),
        ):
            archive.begin_flight(camp.survey, [], 5.5 * 3_600)
            for mote in range(6):
                archive.note_mote(mote, "current", None)
    with closing(sqlite3.connect(tmp_path / "drone/archive.sqlite")) as database:
        motes = motes_of_a_landing(database)
    gap = {"at": 5, "says_gap": True, "verdicts": list(enumerate(["unconfirmed"] + ["complete"] * 5))}
    for status in 0, 1:
        record = record_of(
            archives=[Archive("killed", None, {}, motes=motes, **gap), Archive("", status, {}, **gap)]
        )
        assert all(holds for holds, _ in gaps_are_said_aloud(record)) == (status or (has_landed and closes))


@pytest.mark.parametrize(
    ("jumps", "budgets"),
    [
        ({}, 1),
        ({5.5: -3}, 1),
        ({3.9: 9, 6.1: 9}, 1),
        ({5.5: 0.5}, 2),
        ({5.5: 60}, 2),
        ({4.2: 1, 5.8: 1}, 2),
        ({5.2: 1, 5.8: 1}, 3),
    ],
)
def test_frames_are_counted_by_the_motes_own_hours(jumps, budgets) -> None:
    for mote, most in (0, 1_500 * budgets), (1, 1_500):
        rows = [{"hour": 5, "mote": mote, "tx_frames": 0, "peak_frames": most + more} for more in (0, 1)]
        (record := record_of(rows)).faults[0] = [Fault(at, at, "skew", hours=by) for at, by in jumps.items()]
        assert [holds for holds, _ in at_most_1500_frames(record)] == [True, False]
