"""Closed blocks and summaries say what loose rows would, and a command checks just what it reads."""

import json
import random
import shutil
from itertools import groupby
from math import inf

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.drone.archive import HealthRow, Readings, open_archive, open_for_flight, queries
from frostline.drone.archive.sources import _account_of, _Ground
from frostline.drone.archive.summaries import Basis, Summary
from frostline.drone.clock_errors import Correction
from frostline.drone.coverage import Cover, CoverChain
from frostline.drone.numbered import Numbered, condensed, proof_by
from frostline.errors import UserError
from frostline.formats.health import Battery, Vitals
from frostline.formats.survey import HOUR_S
from frostline.formats.windows import Windows
from tests.support.commands import frostline
from tests.support.drone.archives import SURVEY, add_flight, close_early, reading, season, spoil, stored, told
from tests.support.watch.watching import Watched


@pytest.fixture
def path(tmp_path, monkeypatch):
    close_early(monkeypatch)
    return season(tmp_path / "drone" / "archive.sqlite")


def first_block(path, mote):
    return next(row for row in stored(path)["blocks"] if row[:2] == (mote, "readings"))[4]


def eventful(path):
    season(path, 2)
    late = [reading(0, 3), reading(1, 30, "pending"), reading(2, 5, salt=4096), reading(3, 33)]
    add_flight(path, 36, late)
    add_flight(path, 700, [reading(4, hour) for hour in range(24, 40)])
    add_flight(path, 712, [])
    with open_for_flight(path) as archive:
        rosters = archive.rosters()
        rosters.clocks.note_correction(5, Correction(512, 12, 7_200, 48 * HOUR_S))
        archive.keep_rosters(rosters)
        with archive.saving():
            archive.begin_flight(SURVEY, (), 47 * HOUR_S, is_provisional=True)
            assert archive.date_flight(47 * HOUR_S) == [3, 4]
    return add_flight(path, 48, [reading(1, hour) for hour in range(24, 40)])


def test_closing_blocks_changes_nothing_that_the_archive_says(tmp_path, monkeypatch):
    loose = eventful(tmp_path / "loose.sqlite")
    close_early(monkeypatch)
    monkeypatch.setattr(queries, "_READINGS_AT_ONCE", 20)
    closed = eventful(tmp_path / "closed.sqlite")
    assert told(closed) == told(loose) and len(told(loose)["readings"]) == 6 * 24 + 2 + 16 + 16
    assert not stored(loose)["blocks"] and len(stored(closed)["readings"]) <= 6 * 4
    assert {row.flight for row in told(closed)["health"] if not row.is_dated} == {3, 4}
    assert frostline("archive", "check", closed).exit_code == 0


def test_no_flight_changes_a_block(path):
    before = stored(path)["blocks"]
    after = stored(add_flight(path, 60, [reading(0, hour) for hour in range(60)]))["blocks"]
    assert after[: len(before)] == before != after and len(told(path)["readings"]) == 6 * 48 + 12


def test_a_damaged_block_is_rebuilt_from_its_parity(path):
    before, raw = told(path), path.read_bytes()
    path.write_bytes(raw.replace(block := first_block(path, 0), bytes(len(block)), 1))
    checked = frostline("archive", "check", path)
    assert checked.exit_code == 1 and "could still be read" in checked.stdout
    assert told(path) | {"damage": []} == before
    frostline("archive", "check", path, "--mend")
    add_flight(add_flight(path, 60), 72)
    assert json.loads(frostline("archive", "check", path, "--json").stdout)["is_whole"]


def test_a_lost_block_costs_its_hours_and_shows_only_to_those_who_read_it(path):
    spoil(path, first_block(path, 0))  # and its parity, which has only this member
    assert set(load(path, motes=[1]).hours["verdict"]) == {"complete"}
    assert "DAMAGED" not in frostline("health", path).output
    with pytest.warns(SurveyWarning) as caught:
        data = load(path, motes=[0])
    assert "DAMAGED" in str(caught[0].message) and len(data.readings) == data.motes["readings"][0] == 44
    assert list(data.hours.index[data.hours["verdict"] != "complete"]) == [0, 1, 2, 3]


def test_a_page_that_comes_upon_old_damage_says_so_at_once(path, monkeypatch):
    monkeypatch.setattr(queries, "_RECENT_BLOCKS", 16)
    spoil(path, first_block(path, 4))
    client = Watched(path).client
    pages = ("".join(client.get(f"/state?mote={mote}").json["panels"].values()) for mote in (1, 4, 1))
    assert ["DAMAGED" in page for page in pages] == [False, True, True]


def test_the_page_shows_the_same_latest_profiles_with_blocks(tmp_path, monkeypatch):
    def latest(name):
        backlog = [reading(0, 48 + hour, payload=reading(0, hour).payload) for hour in range(11)]
        others = [reading(1, 48 + hour, payload=bytes(64)) for hour in range(11)]
        path = add_flight(season(tmp_path / name), 60, [*backlog, *others, reading(2, 900)])
        return Watched(path).watcher.view().last_readings

    loose = latest("loose")
    close_early(monkeypatch)
    assert latest("closed") == loose and {int(one.at) for one in loose.values()} == {47}


def test_a_flight_that_comes_upon_old_damage_mends_it_and_the_next_goes_on(path, monkeypatch):
    monkeypatch.setattr(queries, "_RECENT_BLOCKS", 16)
    before, again = told(path)["readings"], [reading(0, hour) for hour in range(4)]
    spoil(path, first_block(path, 0))
    with pytest.raises(UserError, match="mended, so fly again"):
        add_flight(path, 49, again)
    after = told(add_flight(path, 50, again))
    assert after["readings"] == before and {one.verdict for one in after["judged"]} == {"complete"}


def test_a_flight_waits_for_no_reader_and_changes_nothing_under_it(path, tmp_path):
    before = told(path)["readings"]
    with open_archive(path) as archive, archive.snapshot():
        add_flight(path, 60)
        copy = shutil.copy(path, tmp_path)
        assert list(archive.readings()) == before and not archive.damage()
    assert len(told(tmp_path / copy)["readings"]) == 6 * 60


def test_a_reader_in_mid_flight_has_one_instant_and_makes_no_copy(path):
    with open_for_flight(path) as flight:
        with flight.saving():
            flight.begin_flight(SURVEY, (), 50 * HOUR_S)
            flight.add_readings([reading(0, 48)])
        with open_archive(path) as archive:
            with flight.saving():
                flight.add_readings([reading(0, 49)])
            assert len(list(archive.readings_of(0))) == archive.reading_counts()[0] == 49
            assert not archive.tables.is_a_copy


def test_a_reader_says_so_if_a_backup_is_copied_over_its_file(path):
    with pytest.raises(UserError, match="overwritten"), open_archive(path) as archive, archive.snapshot():
        path.write_bytes(path.read_bytes() + bytes(4096))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_condensed_numbers_prove_what_all_do(seed):
    rng, left_out = random.Random(seed), 0
    for _ in range(300):
        every, kept, number, at_s = [], [], 0, 0
        for _ in range(6):
            new = []
            for _ in range(rng.randrange(12)):
                number += 1 if rng.random() < 0.93 else rng.choice([0, 3, -4, 1 << 20, -(1 << 21)])
                at_s += rng.choice([0, 20, 20]) if rng.random() < 0.96 else rng.randrange(-200, 200, 20)
                new.append(Numbered(number, rng.random() < 0.02, None if rng.random() < 0.02 else at_s))
            every += new
            kept = condensed(kept, new) or condensed([], every)
            assert proof_by(kept) == proof_by(sorted(every, key=lambda one: one.number))
        left_out += len(every) - len(kept)
    assert left_out > 2_000


@pytest.mark.slow
def test_a_run_longer_than_any_hole_is_still_one_boot():
    every = [Numbered(number, False, 20.0 * number) for number in range(70_000)]
    assert len(kept := condensed([], every)) == 3 and proof_by(kept) == proof_by(every)


def test_condensed_reports_give_the_account_that_all_do():
    rng, left_out, basis = random.Random(1), 0, Basis(Windows(500), None, {}, range(40))
    for _ in range(300):
        reports, counts, at_s = [], [0] * 12, 0
        for flight in range(40):
            at_s += (step := rng.choice([*20 * [100], 500, 900]))
            counts = [count + (rng.random() < 0.02) for count in counts]
            counts[1] += step
            counts = counts if rng.random() < 0.95 else [counts[0], 50, *10 * [0]]
            reports.append(HealthRow(0, flight, at_s, Battery(), Vitals(*counts), rng.random() < 0.95))
        summary = Summary()
        for _, some in groupby(reports, lambda row: row.flight // 7):
            summary = summary.after(Readings(), some, basis)
        ground, whole = _Ground(Windows(500), None, (), inf), Summary(reports=tuple(reports))
        assert _account_of(summary, (), (), (), ground) == _account_of(whole, (), (), (), ground)
        left_out += len(reports) - len(summary.reports)
    assert left_out > 3_000


def test_the_chain_of_covers_is_as_its_definition_gives_it():
    rng = random.Random(2)
    for _ in range(500):
        covers, backs_s = [], []
        for at_s in sorted(rng.randrange(40) * 1_800 for _ in range(8)):
            cover = Cover(at_s, rng.choice([inf, *range(0, at_s + 1, 1_800)]), rng.choice([0, 0, 9_000]))
            pairs = zip(covers, backs_s, strict=True)
            backs_s.append(min([cover.since_s, *(b for one, b in pairs if cover.since_s <= one.until_s)]))
            covers.append(cover)
        chain = CoverChain(covers)
        assert chain.backs_s == backs_s
        for hour in chain.hours:
            sure = [
                one.at_s for one, b in zip(covers, backs_s, strict=True) if b <= hour * HOUR_S <= one.at_s
            ]
            last = max((n for n, one in enumerate(covers) if one.at_s in sure), default=None)
            assert chain.complete_until(hour) == last
