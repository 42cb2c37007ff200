"""Whole meshes on the new store, in the cases in which the old one lost readings for want of room."""

from collections import Counter
from itertools import pairwise
from random import Random

import pytest

from frostline.drone.decode import decode
from frostline.formats import numbers
from frostline.formats.answer import parse_answer
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import salt_of
from frostline.formats.survey import Survey
from frostline.mote.ports import Refused
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.sizes import room_of
from frostline.sim.flash import PowerCut
from tests.support.mote_host import fetch_from
from tests.support.store.thin_mote import Lone, accepted, files_of, home, played

pytestmark = pytest.mark.slow


def stored_bytes(run, mote):
    return len(parse_answer(run.survey, files_of(run)[mote]).page_items)


@pytest.mark.longest
def test_a_flight_after_six_months_brings_home_every_reading(tmp_path):
    flights = [{"at": 0.5}, {"at": 4_380}]
    run = played(tmp_path, motes=12, k=2, holders=4, hours=4_380, window_hours=168, flight=flights)
    assert home(run) == accepted(run) and len(accepted(run)) == 8_760


STALL = {"at": 3.1, "kind": "destroy", "motes": list(range(7, 15))}


@pytest.mark.long
def test_while_nothing_can_seal_readings_are_stored_once_and_outlive_their_sources(tmp_path):
    restarts = [{"at": hour + 0.5, "kind": "crash", "until": hour + 0.6} for hour in range(8, 60, 7)]
    death = {"at": 66, "kind": "destroy", "motes": [0]}
    keys = {"k": 15, "neighbours": 14, "hours": 70, "window_hours": 72, "flight": [{"at": 70}]}
    calm, run = (
        played(tmp_path / "calm", **keys),
        played(tmp_path / "run", fault=[STALL, *restarts, death], **keys),
    )
    owed = accepted(run, 63, [0])
    assert len(owed) > 50 and sum(run.ledger.find(one).state == "pending" for one in owed) > 50
    assert owed.items() <= home(run).items()
    assert stored_bytes(run, 1) < 1.5 * stored_bytes(calm, 1)


def test_readings_of_a_small_group_are_stored_again_when_it_joins_a_quorum(tmp_path):
    faults = [
        STALL | {"at": 0},
        {"at": 0, "kind": "partition", "motes": [0, 1], "until": 8},
        {"at": 14, "kind": "destroy", "motes": [0, 1]},
    ]
    run = played(tmp_path, k=15, neighbours=14, hours=15, fault=faults, flight=[{"at": 15}])
    owed = accepted(run, 11, [0, 1])
    assert len(owed) > 15 and owed.items() <= home(run).items()


def test_a_backlog_seals_in_time_with_the_longest_window_that_is_allowed(tmp_path):
    longest = room_of(Survey("", 15, 15, DEFAULT_PROTOCOL, b"", 48, 6, 3).config_of(0)).longest_window_hours()
    down = {"at": 1, "kind": "crash", "motes": STALL["motes"], "until": 5}
    run = played(tmp_path, k=15, neighbours=14, hours=11, window_hours=longest, fault=[down])
    assert Counter(run.ledger.find(one).state for one in accepted(run, 5)).keys() == {"sealed"}


@pytest.mark.long
def test_a_full_flash_goes_on_sealing_with_no_flight_and_keeps_the_window(tmp_path):
    keys = {"k": 15, "hours": 700, "window_hours": 48, "flight": [{"at": 700}]}
    run = played(tmp_path, **keys)
    assert all(len(core.state.store.chip.free) <= 1 for core in run.mesh.cores.values())
    assert max(entry.sealed_at_s - entry.offer.at_s for entry in list(run.ledger)[-1_000:-30]) < 1.5 * HOUR_S
    assert accepted(run, 698).items() - accepted(run, 652).items() <= home(run, range(6)).items()


@pytest.mark.parametrize(
    "kind", [{"kind": "crash"}, {"kind": "rollback", "to": 3}, {"kind": "wipe"}], ids=str
)
def test_after_a_restart_of_all_no_mote_vouches_for_the_time_before_the_next_flight(tmp_path, kind):
    flights = [{"at": 1}, {"at": 8}, {"at": 11}]
    run = played(
        tmp_path, k=15, hours=11, window_hours=2, fault=[kind | {"at": 6, "until": 6.2}], flight=flights
    )
    after, later = ([parse_answer(run.survey, raw) for raw in files_of(run, n).values()] for n in (1, 2))
    assert not any(answer.current for answer in after)
    assert all(answer.current and 6.2 * HOUR_S < answer.horizon_s < 8.01 * HOUR_S for answer in later)


def test_motes_that_restart_in_turn_stay_current(tmp_path):
    turns = [
        {"at": 2 + 2 * n, "kind": "crash", "until": 2.01 + 2 * n, "motes": [*range(n, 15, 5)]}
        for n in range(5)
    ]
    run = played(tmp_path, k=15, hours=13, fault=turns, flight=[{"at": 13}])
    assert decode(run.survey, files_of(run).values()).complete


def test_numbers_are_consecutive_within_a_boot_and_tell_of_refusals():
    lone = Lone()
    salts = [salt_of(lone.offer()) for _ in range(2)]
    with pytest.raises(Refused):
        lone.offer(b"short")
    salts += [salt_of(lone.offer()) for _ in range(2)]
    lone.boot()
    salts.append(salt_of(lone.offer()))
    steps = [later - earlier for earlier, later in pairwise(map(numbers.number_in, salts))]
    assert steps[:3] == [1, 1, 1] and abs(steps[3]) > 256
    assert [numbers.follows_refusal(salt) for salt in salts] == [False, False, True, False, False]
    assert [numbers.surely_before(numbers.number_in(salt)) for salt in salts] == [0, 1, 2, 3, 0]


@pytest.mark.long
def test_a_reading_is_erased_only_if_fetched_and_never_untold_whenever_the_power_fails():
    lone = Lone()
    readings = [lone.offer(after_s=HOUR_S / 8) for _ in range(2_300)]
    assert lone.told == []
    fetch_from(lambda frame: list(lone.mote.handle_request(frame, lone.now_s)), lone.config, lone.now_s)
    lone.mote.notices.clear()  # which the host does not live to take
    unfetched = [lone.offer() for _ in range(10)]
    while len(lone.mote.state.store.chip.free) > 2:
        lone.offer()
    snapshot, now_s, erasures = lone.flash.snapshot(), lone.now_s, 0
    for operations in range(1, 1_400, 7):
        lone.flash.restore(snapshot)
        lone.now_s, lone.told = now_s, []
        lone.boot()
        lone.flash.arm(operations, Random(operations))
        with pytest.raises(PowerCut):
            for _ in range(1_000):
                lone.offer()
        lone.boot()
        lone.offer(after_s=300)
        told = {notice.reading for notice in lone.told}
        erased = {one for one in readings[:200:23] if not lone.mote.source.is_pending(one)}
        assert erased <= told and all(map(lone.mote.source.is_pending, unfetched))
        erasures += bool(erased)
    assert 20 < erasures < 200
