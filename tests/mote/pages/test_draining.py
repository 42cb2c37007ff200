"""While a backlog waits, pages are as large as relays can pay for, and each round starts as the last ends."""

from random import Random

import pytest

from frostline.formats.cargo import cargo_of
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.marks import HERE
from frostline.formats.reading import sign_reading
from frostline.formats.waves import ARRIVED, CALLS, CERTAIN, FRESH, OLD, UNHEARD, Forecast, Offer, Outcome
from frostline.mote.pages.asked import is_extra
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    CHILD,
    changed,
    joined,
    report_for,
    report_of,
    serve,
    tell,
    told,
    wait_for,
    wave,
)
from tests.support.small_mesh import FULL_SIZE, MOTES
from tests.support.stages import branch_of

OLD_RANK = 0xFFFF - 160  # of a reading that is so many minutes old
UNSEALING = Forecast(0, MOTES, CERTAIN, CERTAIN, 0, 0)


def leader(**forecast):
    host = MoteHost(config=FULL_SIZE)
    changed(host.mote.rounds._timetable.forecast, **forecast)
    wait_for(host, lambda: branch_of(host.mote))
    return host


def report_all(host, sums, old=0, affords=1_000, motes=3_000):
    """The other motes report these sums, and send so many old readings."""
    rng, branch = Random(1), branch_of(host.mote)
    report = report_for(branch.wave, 2, range(1, motes), HERE)
    for place, value in sums.items():
        report.sums[place] = value
    readings = [sign_reading(bytes(32), one, 1, 0, rng.randbytes(PAYLOAD_BYTES)) for one in range(old)]
    branch.cargo = sorted(cargo_of(OLD_RANK, one) for one in readings)
    tell(host, CHILD, changed(report, affords=affords))


def terms_after(sums, old=0, affords=1_000, **forecast):
    """The terms of a page, and the seconds from its round's start to the next."""
    host = leader(**forecast)
    report_all(host, sums, old, affords)
    wait_for(host, lambda: told(host, Offer))
    rounds = host.mote.rounds
    return told(host, Offer)[0].terms, rounds._timetable.due_s - rounds._mote.pace.joined_s


def test_a_draining_leader_takes_all_the_old_readings_that_its_relays_can_pay_for():
    pages = [terms_after({OLD: 200}, 200, affords, is_draining=1)[0] for affords in (110, 220)]
    assert [terms.batches for terms in pages] == [2, 4]


def test_the_next_round_comes_as_this_one_ends_unless_relays_can_pay_for_little():
    periods_s = [terms_after({OLD: 2_000}, 100, affords)[1] for affords in (1_000, 320, 220, 40)]
    assert periods_s[0] == periods_s[1] < 6 * 60 < 15 * 60 < periods_s[2] < periods_s[3]


@pytest.mark.parametrize(("is_draining", "offered"), [(0, [600] * 5), (1, [600, 600, 300, 600, 600])])
def test_a_relay_that_is_in_every_tree_gives_a_drain_only_half_of_its_frames(is_draining, offered):
    stakes, forecast = MoteHost().mote.rounds._stakes, changed(UNSEALING.copy(), is_draining=is_draining)
    for frames, is_for_many in zip(offered, [True, True, False, True, True], strict=True):
        assert stakes.frames_for(wave(forecast=forecast), 600) == frames
        stakes.note_relayed(is_for_many)


@pytest.mark.parametrize(
    ("sums", "was_draining", "drains"),
    [
        ({FRESH: 400}, 0, 0),  # which missed this page, and have time
        ({FRESH: 800}, 0, 1),
        ({OLD: 300}, 0, 1),
        ({OLD: 50}, 1, 1),
        ({OLD: 20}, 1, 0),
        ({OLD: 2_000, CALLS: 99, UNHEARD: 30}, 1, 0),  # rounds are slow while many links are out
    ],
)
def test_a_drain_begins_with_half_a_page_and_ends_when_next_to_nothing_waits(sums, was_draining, drains):
    forecast = terms_after(sums, 1, is_draining=was_draining)[0].forecast
    assert (forecast.is_draining, bool(forecast.period_s)) == (drains, bool(drains))
    assert not is_extra(wave(forecast=forecast)), "urgent readings would get no rounds for hours"


@pytest.mark.parametrize("stored", [600, 2_000, 50_000])
def test_the_flood_that_follows_a_healing_admits_about_a_page_however_much_was_stored(stored):
    host = leader(can_seal=0, reach=2_000)
    report_all(host, {FRESH: 100, OLD: stored // 2, ARRIVED: stored // 2})
    wait_for(host, lambda: branch_of(host.mote).wave.repeat)
    forecast, fresh = branch_of(host.mote).wave.forecast, min(100 + stored, 1_000)
    admitted = (fresh * forecast.fresh + (100 + stored - fresh) * forecast.old) / CERTAIN
    assert forecast.can_seal and 429 < admitted < 600 + stored / CERTAIN


@pytest.mark.parametrize(("motes", "is_meeting"), [(2_005, False), (2_030, True)])
def test_a_few_newcomers_to_a_part_that_cannot_seal_are_waited_for_and_bring_the_next_round_forward(
    motes, is_meeting
):
    host = leader(can_seal=0, reach=2_000)
    report_all(host, {}, motes=motes)
    reported_s = host.clock_s
    wait_for(host, lambda: told(host, Offer))
    assert (host.clock_s > reported_s + 40) == is_meeting
    assert (host.mote.rounds._timetable.due_in_s() < 6 * 60) == is_meeting


def test_a_relay_that_has_spent_its_frames_still_sends_its_own_few_readings():
    host = MoteHost()
    for _ in range(3):
        host.offer()
    budget = host.mote.radio.budget
    budget.charge(budget.bulk_left() - 100)
    assert len(report_of(joined(host)).cargo) == 3


def test_a_source_counts_the_readings_that_it_keeps_back_while_nothing_can_seal():
    host = MoteHost()
    for _ in range(3):
        host.offer()
    serve(joined(host, forecast=UNSEALING), forecast=UNSEALING)
    tell(host, 1, Outcome(wave().name, 0, MOTES))
    host.offer()
    tell(host, 1, wave(8, forecast=UNSEALING))
    report = report_of(host)
    assert (len(report.cargo), report.sums[ARRIVED]) == (1, 3)


@pytest.mark.parametrize(("could_seal", "failures"), [(0, 1), (1, 3)])
def test_pages_that_could_not_seal_are_not_taken_for_a_run_of_failures(could_seal, failures):
    """After two failures in a row, a leader asks for no reading that other motes have stored."""
    host, forecast = MoteHost(), changed(UNSEALING.copy(), can_seal=could_seal)
    for nonce in 7, 8, 9:
        serve(joined(host, nonce=nonce, forecast=forecast), forecast=forecast)
        tell(host, 1, Outcome(wave(nonce).name, 0, MOTES))
    assert host.mote.rounds._stakes.failures == failures
    tell(host, 1, wave(11, outcomes=[Outcome(wave(10).name, 0, MOTES)]))  # of another part of the mesh
    assert host.mote.rounds._stakes.failures == 1


@pytest.mark.parametrize("is_rationed", [False, True])
def test_a_small_backlog_goes_before_an_older_upload_while_the_flash_is_rationed(monkeypatch, is_rationed):
    host = MoteHost()
    host.offer()
    host.wait(3 * 3_600)
    store = host.mote.state.store
    monkeypatch.setattr(store.ages, "is_over_k", lambda: is_rationed)
    monkeypatch.setattr(store, "spare_bytes", lambda _=0: 3 * store.room.reserve_bytes() // 2)
    (sent,) = report_of(joined(host)).cargo
    assert (int.from_bytes(sent[:2]) < OLD_RANK - 24 * 60) == is_rationed
