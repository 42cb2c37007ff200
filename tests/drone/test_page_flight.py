"""Flights over real motes with thin shares: what they ask for, what they bring home, and what they say."""

import random
import shutil
import sqlite3
from contextlib import closing, suppress
from copy import copy

import msgspec
import pytest

from benchmarks import thin_flight
from frostline.drone.archive import open_archive
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, PausedFlight
from frostline.drone.next_flight import next_flight
from frostline.drone.slow_clocks import SlowClocks, Spell
from frostline.drone.streams import Sections
from frostline.drone.visit_client import VisitFailed
from frostline.formats import page_log
from frostline.formats.limits import HOUR_S
from frostline.formats.share import parse_share
from frostline.formats.visit import REQUESTS, ArchivedNotice
from frostline.mote.view import MoteView
from frostline.sim.drone_link import DroneLink
from frostline.sim.replayed_motes import ReplayedMotes
from tests.support.commands import frostline
from tests.support.drone.flights import Basin, fly, real
from tests.support.drone.overflight import Killed, Overflight, assert_true_to_ledger
from tests.support.drone.page_flight import CAMP, EVERYONE, as_of, fly_at, ids, play, sealed

pytestmark = pytest.mark.slow


def tapped(basin, tap):
    def serve(mote, frame):
        tap(mote, REQUESTS.unpack(frame[1 + frame[0] : -8]))
        return basin.serve(mote, frame)

    return basin._replace(serve=serve)


def restart(at, motes=EVERYONE, hours=0.1):
    return {"at": at, "kind": "crash", "motes": list(motes), "until": at + hours}


@pytest.fixture(scope="module")
def camp(tmp_path_factory):
    run = play(tmp_path_factory.mktemp("camp"), 2.999, CAMP, flight=[{"at": 3.0}])
    run.runner.offer(0, bytes(64))  # so that one is pending
    run.run_until(3.0)
    return run


@pytest.mark.parametrize("loss", [0, 0.3])
def test_a_flight_brings_all_that_is_sealed_and_stops_at_a_quorum(camp, tmp_path, loss):
    flown = fly_at(camp, 3, tmp_path, range(64), loss=loss)
    assert ids(flown, "sealed") == sealed(camp) and len(sealed(camp)) > 30
    assert (flown.verdicts, len(flown.flight.visits)) == ({"complete"}, camp.survey.quorum)
    pending = {one.reading for one in camp.ledger if one.offer.mote < camp.survey.quorum} - sealed(camp)
    assert pending and pending <= ids(flown, "pending")


def test_it_asks_only_for_shares_that_add_rank(tmp_path):
    run = play(tmp_path, 1.9, CAMP, motes=300, k=80)
    with open_archive(tmp_path / "archive.sqlite", create=True) as archive:
        flight = Flight(real(run).setup, DroneLink(*real(run)[1:], 0, random.Random(1)), archive)
        (page,) = {name for mote in range(300) for name in run.mesh.cores[mote].state.pages.recent[-1:]}
        rows = {mote: last_share(run, mote, page).row for mote in range(300)}
        list(flight.fly(sorted(rows, key=rows.get), to_the_end=True))  # the worst order: row by row
        flight.land()
        assert sealed(run) <= {one.reading for one in archive.readings()}
    coding, pages = last_share(run, 0, page).coding, len(run.mesh.cores[0].state.pages.recent)
    fetched = sum(visit.codewords for visit in flight.visits.values())
    assert fetched <= 1.1 * pages * -(-coding.slices // coding.sums) * coding.generation_size


def last_share(run, mote, page):
    records = (one.record for one in run.mesh.cores[mote].state.pages.entries(0))
    return parse_share(next(one for one in records if page_log.name_in(one) == page)[page_log.NAMED_BYTES :])


def test_one_short_of_a_quorum_is_not_sure_and_takes_the_sources_own_copies(camp, tmp_path):
    flown = fly_at(camp, 3, tmp_path / "most", range(camp.survey.quorum - 1))
    assert "complete" not in flown.verdicts and not flown.outcome.has_a_cover
    source = next(entry.offer.mote for entry in camp.ledger if entry.sealed_at_s)
    own = {entry.reading for entry in camp.ledger if entry.sealed_at_s and entry.offer.mote == source}
    assert own <= ids(fly_at(camp, 3, tmp_path / "one", [source]), "sealed")


def test_stand_ins_give_what_the_real_motes_give(camp, tmp_path):
    motes = ReplayedMotes(camp.folder.path)
    played = fly(Basin(motes.setup, motes.serve, motes.now_s), tmp_path / "played", range(64))
    actual = fly(real(camp), tmp_path / "actual", range(64))
    assert (ids(played), played.outcome) == (ids(actual), actual.outcome)


def test_shares_that_are_short_of_rank_wait_in_the_archive_for_the_next_flight(tmp_path):
    run = play(tmp_path, 2.9, CAMP, motes=300, k=80)
    route = random.Random(1).sample(range(300), 300)
    whole = fly_at(run, 2.9, tmp_path / "whole", route)
    half = [mote for mote, visit in whole.flight.visits.items() if visit.codewords]
    first = fly_at(run, 2.9, tmp_path, half[::2])
    assert "undecodable" in first.verdicts and not sealed(run) <= ids(first)
    second = fly_at(run, 2.9, tmp_path, half[1::2])
    assert sealed(run) <= ids(second) and second.verdicts == {"unconfirmed"}
    with open_archive(tmp_path / "archive.sqlite") as archive:
        assert not archive.names_of_codewords()


@pytest.mark.parametrize("cut", range(2, 50, 4))
def test_a_flight_cut_off_at_any_request_loses_nothing(camp, tmp_path, cut):
    asked = []

    def kill(_mote, request):
        asked.append(request)
        if len(asked) == cut:
            raise Killed

    whole = fly(real(camp), tmp_path / "whole", range(64), loss=0)
    with pytest.raises(Killed):
        fly(tapped(real(camp), kill), tmp_path, range(64), loss=0)
    resumed = fly(real(camp), tmp_path, range(64), loss=0)
    assert (ids(resumed), ids(resumed, "sealed")) == (ids(whole), ids(whole, "sealed"))
    assert resumed.verdicts == {"complete"}


def test_an_index_that_broke_off_does_not_make_its_pages_pass_for_finished(tmp_path, monkeypatch):
    """The archive has pages of unknown outcome. The first mote falls silent once it has listed them."""
    run, entries = play(tmp_path, 2.9, CAMP), MoteView.entries

    def without_flags(view, stream, start):
        for one in entries(view, stream, start):
            one.is_flagged = False
            yield one

    with monkeypatch.context() as patch:
        patch.setattr(MoteView, "entries", without_flags)
        assert not ids(fly(real(run), tmp_path, range(40, 60)), "sealed")
    read_index = Sections.read_index

    def breaking_off(sections, client, tick):
        index = yield from read_index(sections, client, tick)
        if client.mote == 0:
            raise VisitFailed
        return index

    monkeypatch.setattr(Sections, "read_index", breaking_off)
    assert ids(fly(real(run), tmp_path, range(30)), "sealed") == sealed(run)


def test_a_mote_is_told_only_of_readings_that_are_on_the_archives_disk(tmp_path):
    run, told = play(tmp_path, 4.9), set()

    def check(mote, request):
        if isinstance(request, ArchivedNotice):
            with open_archive(tmp_path / "archive.sqlite") as archive:
                held = {one.reading for one in archive.readings_of(mote)}
            assert held == {entry.reading for entry in run.ledger if entry.offer.mote == mote}
            told.add(mote)

    fly(tapped(real(run), check), tmp_path, EVERYONE, roll_call=True)
    assert told == set(EVERYONE)
    readings = run.mesh.cores[3].state.store.readings
    assert readings.fetched.until == readings.stream.end


@pytest.mark.long
def test_a_later_flight_reads_only_from_the_frontier_and_the_last_notice(tmp_path, monkeypatch):
    monkeypatch.setattr("frostline.drone.collector._ABRIDGED_MIN", 1_000)  # which would hide a whole index
    run = play(tmp_path, 0)
    first = fly_at(run, 60, tmp_path, roll_call=True, loss=0)
    second = fly_at(run, 66, tmp_path, roll_call=True, loss=0)
    assert sealed(run) == ids(second, "sealed") and set(as_of(tmp_path).items()) == {
        (h, 66) for h in range(67)
    }
    assert [mote.state for mote in second.motes] == ["current"] * 15
    for mote in range(4, 15):  # the first few give the shares, and their whole indexes
        assert second.link.bills[mote].received_bytes < first.link.bills[mote].received_bytes / 2


def test_a_restored_archive_does_not_trust_the_notices_of_the_one_that_was_lost(tmp_path):
    stall = {"at": 4, "kind": "partition", "motes": [14], "until": 399}
    run = play(tmp_path, 0, fault=[stall])
    fly_at(run, 3, tmp_path / "lost", roll_call=False, route=[14])
    shutil.copytree(tmp_path / "lost", tmp_path / "backup")
    fly_at(run, 9, tmp_path / "lost", route=[14])
    own = {entry.reading for entry in run.ledger if entry.offer.mote == 14}
    assert len(own) > 5 and own <= ids(fly_at(run, 10, tmp_path / "backup", route=[14]))


def test_restarts_in_turn_cost_no_verdict(tmp_path):
    run = play(
        tmp_path, 0, fault=[restart(5.2 + 3 * turn, range(3 * turn, 3 * turn + 3), 1.5) for turn in range(5)]
    )
    fly_at(run, 4.5, tmp_path)
    fly_at(run, 24.5, tmp_path)
    assert as_of(tmp_path) == dict.fromkeys(range(25), 24.5)


def test_a_restart_of_all_costs_the_hours_between_two_flights_and_the_three_before(tmp_path):
    run = play(tmp_path, 0, fault=[restart(12.3)])
    for hour in 10.5, 15.5, 20.5:
        flown = fly_at(run, hour, tmp_path)
    assert as_of(tmp_path) == dict.fromkeys(range(7), 10.5) | dict.fromkeys(range(16, 21), 20.5)
    assert sealed(run) <= ids(flown)
    with open_archive(tmp_path / "archive.sqlite") as archive:  # it met every mote, so nothing is left
        assert next_flight(run.survey, archive.chain(), 20.5 * HOUR_S).due_at == 20.5 + 48


def test_a_rollback_of_all_makes_no_verdict_false_and_puts_no_deadline_off(tmp_path):
    back = {"at": 14, "kind": "rollback", "motes": list(EVERYONE), "to": 11, "until": 14.1}
    run = play(tmp_path, 0, fault=[back])
    fly_at(run, 10.5, tmp_path)
    flown = fly_at(run, 18.5, tmp_path, range(6))
    assert sealed(run) - ids(flown) and as_of(tmp_path) == dict.fromkeys(range(7), 10.5)
    with open_archive(tmp_path / "archive.sqlite") as archive:
        assert next_flight(run.survey, archive.chain(), 18.5 * HOUR_S).due_at == 10.5 + 48


def test_a_mote_that_missed_the_frontier_still_counts_in_a_bare_quorum(tmp_path):
    run = play(tmp_path, 0, fault=[{"at": 3, "kind": "partition", "motes": [5], "until": 20}])
    fly_at(run, 12.5, tmp_path, range(6, 15))
    fly_at(run, 14.5, tmp_path, [5, *range(5), 6])
    fly_at(run, 30.5, tmp_path, [0, 1, 2, 3, 4, 5])
    assert as_of(tmp_path) == dict.fromkeys(range(31), 30.5)


def test_motes_that_rejoined_the_roster_before_the_frontier_carry_the_verdicts_on(tmp_path):
    """Motes 0 to 3 are written off at hour 3, and are back on the roster since hour 6."""
    run = play(tmp_path, 0, window_hours=8)
    fly_at(run, 3, tmp_path, range(4, 15), roll_call=True)
    for hour in 6, 15:
        fly_at(run, hour, tmp_path, roll_call=True)
    assert run.drone.rosters.members.off_until_s[0] == 6 * HOUR_S
    fly_at(run, 16.5, tmp_path, range(6))
    assert as_of(tmp_path) == dict.fromkeys(range(17), 16.5)


def test_the_visits_and_the_frontier_of_a_clock_that_proved_slow_date_nothing(tmp_path):
    run = play(tmp_path, 0, fault=[restart(4.3)])
    fly_at(run, 6.5, tmp_path)
    fly_at(run, 11.5, tmp_path)
    assert min(as_of(tmp_path)) == 7
    run.drone.rosters.clocks.slow_clocks = SlowClocks(spells=(Spell(6 * HOUR_S, 15 * HOUR_S, 9 * HOUR_S),))
    fly_at(run, 20.5, tmp_path)
    assert as_of(tmp_path) == dict.fromkeys(range(15, 21), 20.5)


def test_after_damage_no_frontier_is_believed_and_all_is_fetched_again(tmp_path):
    run = play(tmp_path, 0)
    fly_at(run, 20.5, tmp_path, roll_call=True)
    with closing(sqlite3.connect(tmp_path / "archive.sqlite")) as other, other:
        other.execute("DELETE FROM readings WHERE at_s < 7200")
    assert sealed(run) <= ids(fly_at(run, 22.5, tmp_path))
    assert as_of(tmp_path) == dict.fromkeys(range(23), 22.5)


def test_a_page_that_may_have_sealed_is_remembered_until_a_quorum_has_failed_on_it(tmp_path, monkeypatch):
    """Mote 14 alone shows a page, as if the round had broken off."""
    run, entries = play(tmp_path, 6.5, CAMP), MoteView.entries
    page = run.mesh.cores[14].state.pages.recent[2]
    own = run.mesh.cores[14].state

    def without_the_page(view, stream, start):
        for one in entries(view, stream, start):
            is_of_it = stream == page_log.PAGES and page_log.name_in(one.record) == page
            one.is_flagged &= not is_of_it
            if view._state is own or not is_of_it:
                yield one

    monkeypatch.setattr(MoteView, "entries", without_the_page)

    def is_remembered(route):
        fly(real(run), tmp_path, route)
        with open_archive(tmp_path / "archive.sqlite") as archive:
            return any(one.name.pack().startswith(page) for one in archive.maybe_sealed())

    assert [is_remembered(route) for route in ([14], range(20, 30), range(20, 64))] == [True, True, False]


def test_a_false_share_is_outvoted_and_its_mote_named(camp, tmp_path, monkeypatch):
    entries, liar = MoteView.entries, camp.mesh.cores[0].state

    def lying(view, stream, start):
        for one in entries(view, stream, start):
            if (
                view._state is liar
                and stream == page_log.PAGES
                and page_log.head_of(one.record) != one.record
            ):
                one = copy(one)
                one.record = one.record[:-1] + bytes([one.record[-1] ^ 1])
            yield one

    monkeypatch.setattr(MoteView, "entries", lying)
    flown = fly_at(camp, 3, tmp_path, range(64))
    assert (flown.verdicts, flown.flight.decoder.suspects) == ({"complete"}, {0})


def test_a_flight_of_two_sorties_joins_their_motes_into_one_quorum(tmp_path):
    run, paused = play(tmp_path, 0, fault=[restart(2.2, [1])]), None
    for hour, motes in (5.2, {0, 1, 2}), (6.9, {3, 4, 5, 6}):
        run.run_until(hour)
        with open_archive(tmp_path / "archive.sqlite", create=True) as archive:
            flight = Flight(
                real(run).setup, DroneLink(*real(run)[1:], 0.1, random.Random(1)), archive, paused
            )
            list(flight.fly_past(Encounters(lambda _, near=motes: near, iter(range(999)).__next__, 3)))
            paused = msgspec.msgpack.decode(msgspec.msgpack.encode(flight.pause()), type=PausedFlight)
            if hour > 6:
                flight.land()
                assert_true_to_ledger(run, archive)
    assert as_of(tmp_path) == dict.fromkeys(range(6), 5.2)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(6))
def test_no_history_makes_a_verdict_false_or_takes_one_back(tmp_path, seed):
    """The mesh runs on under each flight, and some flights are killed."""
    rng, faults = random.Random(seed), []
    for hour in rng.sample(range(3, 38), 6):
        motes = rng.sample(EVERYONE, rng.choice([1, 3, 6, 15]))
        span = {"at": hour + rng.random() / 2, "until": hour + 0.9}
        faults.append(
            rng.choice(
                [
                    span | {"kind": "crash", "motes": motes},
                    span | {"kind": "rollback", "motes": motes, "to": rng.uniform(hour - 3, hour)},
                    span | {"kind": "wipe", "motes": motes[:3]},
                    span | {"kind": "partition", "motes": motes[:4]},
                    {"at": hour, "kind": "corrupt", "motes": motes[:6], "bits": 20},
                ]
            )
        )
    run, lasting = play(tmp_path, 1, fault=faults, seed=seed), set()

    def kill_by_chance(_):
        if rng.random() < 1e-3:
            raise Killed

    while run.hour < 44:
        run.run_until(run.hour + rng.uniform(0.2, 5))
        with suppress(Killed):
            Overflight(run, rng.uniform(60, 2_400), kill_by_chance).fly(tmp_path)
        with open_archive(tmp_path / "archive.sqlite") as archive:
            assert_true_to_ledger(run, archive)
            lacking = {hour for hour, one in enumerate(archive.judged()) if one.verdict == "undecodable"}
        complete = as_of(tmp_path)
        assert lasting <= complete.keys() | lacking
        lasting = {hour for hour, at in complete.items() if at >= hour + 4}
    assert lasting


def test_waits_are_about_a_third_of_a_lossy_flight():
    """A tenth of the basin, over the drone's own radio code. The benchmark checks every reading."""
    link = thin_flight.fly(thin_flight.Basin(300, 80, 40), 0.1, is_real=True)
    waited_s = sum(seconds for what, seconds in link.spent_s.items() if what.startswith("wait"))
    assert waited_s < link.at_s / 3


def test_check_judges_the_archive_of_a_run_with_faults(tmp_path):
    faults = [
        restart(3.2, range(4)),
        restart(6.2, range(4, 8)),
        restart(12.3),
        restart(9, [9]) | {"kind": "wipe"},
    ]
    flights = [{"at": hour} for hour in (2, 10.5, 15, 20)]
    play(tmp_path, 0, hours=20, fault=faults, flight=flights).run()
    report = frostline("check", tmp_path / "run", "--json").stdout
    (finding,) = (one for one in msgspec.json.decode(report)["promises"] if one["promise"] == "A")
    assert finding["breaches"] == []
    assert finding["figures"]["complete_hours"] == 7 + 6  # hours 0 to 6, and 15 to 20


@pytest.mark.long
def test_a_late_flight_takes_from_their_sources_the_sealed_readings_that_no_page_gives(tmp_path):
    run = play(tmp_path, 0, flight=[{"at": 0.5}, {"at": 260}], hours=260)
    run.run()
    assert run.mesh.cores[0].state.store.pages.segments[0].number > 0  # the first pages are erased
    for number in 0, 1:
        motes = ReplayedMotes(run.folder.path, number)
        flown = fly(Basin(motes.setup, motes.serve, motes.now_s), tmp_path, EVERYONE)
    assert ids(flown) == {entry.reading for entry in run.ledger} and len(ids(flown)) == 260 * 15
