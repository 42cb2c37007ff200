"""Rosters, excuses, clocks, expiry and frames, on records written by hand."""

import math
from collections import defaultdict
from dataclasses import replace
from types import SimpleNamespace
from typing import Any

import pytest

from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.promises.catching_up import CatchingUp
from frostline.audit.promises.p3_no_loss import NoLoss
from frostline.audit.promises.p6_budgets import Budgets
from frostline.audit.record import FaultRow, FlightRow, LedgerRow, Record
from frostline.audit.values import ValueCheck
from frostline.drone.decode import Recovered
from frostline.formats.survey import BLOCK_BYTES, FLASH_BYTES, HOUR_S
from frostline.record.events import RadioRow
from tests.support.audit.records import MOTES, SURVEY, fault, judge, record, roll_call

WINDOW = 10
FULL = [RadioRow(1, 0, 0, 0, 0, 0, 0, FLASH_BYTES, 0)]


def quiet(*faults: FaultRow, **changes: Any) -> Record:
    return record(lambda at: at, *faults, survey=replace(SURVEY, window_hours=WINDOW), **changes)


def hit(kind: str, at: float, until: float = math.inf, to: float = 0, hours: float = 0) -> FaultRow:
    """On mote 0."""
    return FaultRow(kind, at, until, to, 0, [0], hours=hours)


def call(at: float, motes: range, **more: Any) -> FlightRow:
    return FlightRow(0, at, True, dict.fromkeys(motes, False), **more)


def roster_size(*flights: FlightRow) -> int:
    return int(History(quiet(flights=list(flights))).roster[-1].sum())


def test_a_roll_call_needs_half_of_the_roster_and_a_quorum_in_all() -> None:
    first = call(1, range(31))
    assert roster_size(first, call(2, range(15, 40))) == 25
    assert roster_size(first, call(2, range(15, 39))) == 31
    assert roster_size(first, call(2, range(16, 60))) == 31


def test_retired_motes_are_left_out_of_the_count_from_then_on() -> None:
    assert roster_size(call(1, range(30))) == MOTES
    assert roster_size(call(1, range(30), retire=(59,))) == 30
    assert roster_size(call(1, range(5), retire=(59,)), call(2, range(30))) == 30


@pytest.mark.parametrize(("to", "roster"), [(0.5, 0), (5, 1), (math.nextafter(5, 6), 1)])
def test_a_rollback_even_to_its_own_instant_keeps_the_roster_known_then(to: float, roster: int) -> None:
    history = History(quiet(hit("rollback", 5, 6, to=to), flights=[call(1, range(50))]))
    assert history.knowledge.known[history.interval_at(5)][0] == roster


@pytest.mark.parametrize(
    ("blocks", "at", "boot", "roster"),
    [(1, 4, 5, 0), (1, 5.5, 5, 0), (1, 5.5, 2, 1), (1, 0.5, 5, 1), (0, 4, 5, 1)],
    ids=["then a boot", "while down", "no boot since", "before the roll call", "bits"],
)
def test_lost_blocks_take_the_roster_at_the_next_boot(
    blocks: int, at: float, boot: float, roster: int
) -> None:
    faults = hit("corrupt", at)._replace(blocks=blocks), hit("crash", boot, boot + 1)
    history = History(quiet(*faults, flights=[call(1, range(50))]))
    assert history.knowledge.known[history.interval_at(5.6)][0] == roster


def test_a_mote_that_rejoins_is_excused_until_a_window_after_the_old_roster_closes() -> None:
    flights = [call(1, range(50)), call(2, range(MOTES), briefs=(59,)), call(8, range(MOTES))]
    history = History(quiet(flights=flights))
    assert [history.excuses.at(at)[59] for at in (0.5, 18.9, 19.1)] == [False, True, False]
    flights[1] = call(2, range(MOTES))
    assert not History(quiet(flights=flights)).excuses.at(13.1)[59]


@pytest.mark.parametrize("kind", ["wipe", "rollback", "corrupt", "skew"])
def test_every_excuse_ends_with_the_window(kind: str) -> None:
    history = History(quiet(hit(kind, 1.2, 1.5)))
    assert history.excuses.at(11.9)[0]
    assert not history.excuses.at(12.1)[0]


def test_a_mote_that_was_down_in_the_last_hour_may_be_counted_silent() -> None:
    history = History(quiet(fault("crash", 10, at=2, until=3)))
    assert [history.may_be_silent[history.interval_at(at)] for at in (1.9, 3.9, 4.1)] == [0, 10, 0]


@pytest.mark.parametrize(
    ("steps", "hours", "silent"), [(18, -0.01, 1), (15, -0.01, 0), (1, -9, 0), (30, 0.01, 0)]
)
def test_only_a_clock_that_stands_still_is_like_an_outage(steps: int, hours: float, silent: int) -> None:
    history = History(quiet(*(hit("skew", 2 + step / 100, hours=hours) for step in range(steps))))
    assert [history.may_be_silent[history.interval_at(at)] for at in (1.9, 3, 3.4)] == [0, silent, 0]


@pytest.mark.parametrize(("briefs", "verdict"), [((), "untested"), ((0,), "BREACHED"), (None, "BREACHED")])
def test_sealing_is_owed_once_the_roll_call_has_reached_a_mote(briefs: Any, verdict: str) -> None:
    run = record(lambda at: math.inf, fault("destroy", 18), flights=[call(1, range(42), briefs=briefs)])
    assert judge(run).verdict == verdict


def test_no_seal_is_owed_from_fewer_motes_than_promise_1_takes() -> None:
    run = record(lambda at: math.inf, fault("destroy", 20), flights=[roll_call(1, 40)])
    assert judge(run).verdict == "untested"


@pytest.mark.parametrize(("wiped", "is_split_brain"), [(50, True), (49, False)])
def test_only_seals_made_with_nobody_who_knows_better_are_excused(wiped: int, is_split_brain: bool) -> None:
    wipe = FaultRow("wipe", 2, 3, 0, 0, list(range(wiped)))
    history = History(
        quiet(fault("freeze", 10, 0.5, 3), wipe, flights=[call(1, range(50)), call(6, range(MOTES))])
    )
    excused = {int(row.at) for row in set(history.record.ledger) - set(history.safely_sealed)}
    assert excused == ({3, 4, 5, 6} if is_split_brain else set())


@pytest.mark.parametrize(
    ("faults", "error_hours", "is_wrong"),
    [
        ([], 0.01, False),
        ([], 0.02, True),
        ([FaultRow("skew", 6, math.inf, 0, 0, [1], hours=8)], 8, True),
        ([hit("skew", 6, hours=0.0001)], 8, True),
        ([hit("skew", 6, hours=8)], 8, False),
        ([hit("skew", 6, hours=8)], -1, True),
        ([hit("skew", 4, hours=8)], 8, True),
        ([hit("skew", 4, hours=8), hit("crash", 6, 7)], 8, True),
        ([hit("skew", 4, hours=8), hit("corrupt", 6)], 8, True),
        *(
            ([hit("skew", 4, hours=8), hit("corrupt", 6)._replace(**damage), hit("crash", 6, 7)], 8, is_wrong)
            for size, is_wrong in ((1, True), (2, False))
            for damage in ({"blocks": size}, {"bits": size})
        ),
        ([hit("skew", 4, hours=8), hit("wipe", 6, 7)], 8, False),
        ([hit("skew", 4, hours=8), hit("rollback", 6, 7, to=4.5)], 8, False),
        ([hit("skew", 4, hours=8), hit("rollback", 6, 7, to=5.5)], 8, True),
    ],
)
def test_a_time_may_be_wrong_only_by_its_own_jumps_since_the_drone_came(
    faults: list[FaultRow], error_hours: float, is_wrong: bool
) -> None:
    assert is_misdated(faults, error_hours, MARKED) == is_wrong
    is_damaged = any(fault.kind == "corrupt" for fault in faults)
    assert is_misdated(faults, error_hours, "id") == (is_wrong or is_damaged)


MARKED = "0-000001-1000000001deadbeef"


def is_misdated(faults: list[FaultRow], error_hours: float, reading: str, is_corrected: bool = False) -> bool:
    ledger = [LedgerRow(9, 0, b"", "accepted", reading, 9, math.inf)]
    history, finding = History(quiet(*faults, ledger=ledger, flights=[roll_call(5, MOTES)])), Finding("", "")
    found = Recovered(reading, 0, (9 + error_hours) * HOUR_S, b"", "sealed", "", is_corrected)
    ValueCheck(history).check(finding, "", [found])
    return bool(finding.breaches)


def test_a_corrected_time_may_be_wrong_only_by_the_jumps_after_it() -> None:
    faults = [hit("skew", 4, hours=8), hit("wipe", 6, 7), hit("skew", 9.5, hours=0.05)]
    assert [is_misdated(faults, error, MARKED, True) for error in (8, 0.05, -0.05)] == [True, True, False]
    assert is_misdated([*faults, hit("skew", 9.6, hours=5)], -5, MARKED, True)


CREEP = [hit("skew", 2 + step / 100, hours=0.03) for step in range(100)]


@pytest.mark.parametrize("faults", [[], CREEP, [hit("skew", 2, hours=3)]])
@pytest.mark.parametrize(("expired_at", "verdict"), [(math.inf, "kept"), (8, "BREACHED"), (20, "BREACHED")])
def test_no_clock_or_full_flash_excuses_an_expiry(faults, expired_at: float, verdict: str) -> None:
    ledger = [LedgerRow(at, 0, b"", "accepted", str(at), math.inf, math.inf) for at in (1, 8, 20)]
    ledger[0] = ledger[0]._replace(expired_at=expired_at)
    assert judge(quiet(*faults, ledger=ledger, radio=FULL), NoLoss).verdict == verdict


def flight_that_brings(at: float, returned: set[str], met: range = range(MOTES)) -> Any:
    """The evidence of a flight, as far as promise 3 reads it. Mote 0 gives only the readings `returned`."""
    return SimpleNamespace(
        name=f"the flight at {at}",
        flight=FlightRow(0, at, False, dict.fromkeys(met, True)),
        drone_at=at,
        window_start=at - WINDOW,
        everyone=SimpleNamespace(returned=returned),
        own_sealed=dict.fromkeys(returned, False),
        symbols=defaultdict(dict),
    )


@pytest.mark.parametrize(
    ("first", "offered_at", "radio", "verdict"),
    [
        (flight_that_brings(5, {"old"}), 8, FULL, "kept"),
        (flight_that_brings(5, {"old"}), 8, [], "BREACHED"),  # there was room
        (flight_that_brings(5, {"old"}), 3, FULL, "BREACHED"),  # no reading needed the room afterwards
        (flight_that_brings(5, {"old"}, range(1, MOTES)), 8, FULL, "BREACHED"),  # the source was not told
        (flight_that_brings(0.5, set()), 8, FULL, "BREACHED"),  # it was never fetched
    ],
)
def test_a_pending_reading_gives_way_only_once_it_is_fetched(first, offered_at, radio, verdict) -> None:
    offers = {"old": 1, "new": offered_at}
    ledger = [LedgerRow(at, 0, b"", "accepted", name, math.inf, math.inf) for name, at in offers.items()]
    checker = NoLoss(History(quiet(ledger=ledger, radio=radio)), 1)
    if offered_at < first.drone_at:
        first = flight_that_brings(first.drone_at, set(offers))
    checker.examine(first)
    checker.examine(flight_that_brings(20, {"new"}))
    checker.conclude()
    assert checker.finding.verdict == verdict


@pytest.mark.parametrize(("flash_bytes", "verdict"), [(FLASH_BYTES, "kept"), (4 * FLASH_BYTES, "BREACHED")])
def test_and_only_on_a_flash_that_is_full_by_its_own_size(flash_bytes: int, verdict: str) -> None:
    offers = {"old": 1, "new": 8}
    ledger = [LedgerRow(at, 0, b"", "accepted", name, math.inf, math.inf) for name, at in offers.items()]
    run = quiet(ledger=ledger, radio=FULL)
    checker = NoLoss(History(replace(run, survey=replace(run.survey, flash_bytes=flash_bytes))), 1)
    checker.examine(flight_that_brings(5, {"old"}))
    checker.examine(flight_that_brings(20, {"new"}))
    checker.conclude()
    assert checker.finding.verdict == verdict


@pytest.mark.parametrize(
    ("faults", "frames", "verdict"),
    [
        ([hit("crash", 5.2, 5.3)], 1_501, "BREACHED"),
        ([hit("wipe", 5.2, 5.3)], 3_000, "kept"),
        ([hit("wipe", 5.2, 5.3)], 3_001, "BREACHED"),
        ([hit("rollback", 3.2, 3.3)], 1_501, "BREACHED"),
        ([hit("corrupt", 5.2)], 1_501, "BREACHED"),
        ([hit("corrupt", 5.2)._replace(blocks=1)], 3_000, "kept"),
        ([hit("corrupt", 5.2)._replace(blocks=1)], 3_001, "BREACHED"),
        ([hit("corrupt", 3.2)._replace(blocks=1)], 1_501, "BREACHED"),
        ([hit("skew", 5.2, hours=1)], 3_000, "kept"),
        ([hit("skew", 5.2, hours=0.0001)], 1_501, "BREACHED"),
        ([hit("skew", 5.2, hours=-1)], 1_501, "BREACHED"),
    ],
)
def test_what_earns_another_budget_of_frames(faults: list[FaultRow], frames: int, verdict: str) -> None:
    radio = [RadioRow(5, 0, frames, 0, 0, 0, 0, 0, peak_frames=frames)]
    assert judge(quiet(*faults, radio=radio), Budgets).verdict == verdict


@pytest.mark.parametrize(
    ("faults", "at", "lingers"),
    [
        ([hit("crash", 2, 3)], 18.9, False),
        ([hit("crash", 2, 3)], 19.1, True),
        ([hit("crash", 0.2, 0.3)], 11.9, False),
        ([hit("crash", 0.2, 0.3)], 12.1, True),
        ([hit("skew", 1.5, hours=2), hit("crash", 2, 3)], 18.9, False),
        ([hit("skew", 1.5, hours=2), hit("crash", 2, 3)], 19.1, True),
        ([hit("skew", 1.5, hours=0.0001), hit("crash", 2, 3)], 19.1, True),
        ([hit("skew", 0.5, hours=2), hit("crash", 2, 3)], 19.1, True),
        ([hit("skew", 1.5, hours=2), hit("freeze", 2, 3)], 14.1, True),
        ([FaultRow("skew", 1.5, math.inf, 0, 0, [1], hours=2), hit("crash", 2, 3)], 19.1, True),
        ([FaultRow("crash", 2, 3, 0, 0, [1]), hit("freeze", 2, 3)], 14.1, True),
    ],
)
def test_only_its_own_loss_keeps_a_mote_behind_until_a_window_after_the_next_visit(
    faults: list[FaultRow], at: float, lingers: bool
) -> None:
    flights = [call(hour, range(MOTES)) for hour in (1, 8)] + [FlightRow(2, at, False, {0: False})]
    checker = CatchingUp(History(quiet(*faults, flights=flights)), 1)
    checker._check_reasons(_evidence(flights[-1]))
    assert bool(checker.finding.breaches) == lingers


@pytest.mark.parametrize(
    ("motes", "until", "chance", "at", "lingers"),
    [
        (26, 4.5, 1, 18.9, False),
        (26, 4.5, 1, 19.1, True),  # a window after the flight of hour 8
        (25, 4.5, 1, 15.1, True),  # half of the old roster can seal nothing
        (26, 3.9, 1, 15.1, True),
        (26, 4.5, 0.9, 15.1, True),
    ],
)
def test_a_roster_stays_open_while_most_of_it_can_store_no_other(
    motes: int, until: float, chance: float, at: float, lingers: bool
) -> None:
    """Mote 0 is written off at hour 1, and rejoins at hour 4."""
    spell = FaultRow("unwritable", 3, until, 0, 0, list(range(1, 1 + motes)), chance=chance)
    flights = [call(1, range(1, 51)), call(4, range(MOTES)), call(8, range(MOTES))]
    flights.append(FlightRow(3, at, False, {0: False}))
    checker = CatchingUp(History(quiet(spell, flights=flights)), 1)
    checker._check_reasons(_evidence(flights[-1]))
    assert bool(checker.finding.breaches) == lingers


def _evidence(flight: FlightRow, oldest_held: float = 0) -> Any:
    """Readings sealed from hour 0.5 on. Mote 0 holds a batch that sealed at `oldest_held`."""
    return SimpleNamespace(
        flight=flight,
        name="",
        drone_at=flight.at,
        window_start=flight.at - WINDOW,
        batches=[SimpleNamespace(name="1-2-0-0", holders=[0])],
        first_seals={0: oldest_held},
        stored=[SimpleNamespace(stored_by=0.5)],
    )


@pytest.mark.parametrize(
    ("flash_bytes", "oldest_held", "at", "is_excused"),
    [
        (FLASH_BYTES, 2, 18.9, True),
        (FLASH_BYTES, 2, 19.1, False),  # the visit of hour 8 shows that what it erased has left the window
        (FLASH_BYTES, 0.5, 11.9, False),  # it has erased nothing
        (FLASH_BYTES // 2, 2, 18.9, False),  # it had room
    ],
)
def test_and_so_does_an_erasure_for_room(flash_bytes: int, oldest_held: float, at: float, is_excused: bool):
    flights = [call(hour, range(MOTES)) for hour in (1, 8)] + [FlightRow(2, at, False, {0: False})]
    radio = [RadioRow(5, 0, 0, 0, 0, 0, 0, flash_bytes, peak_frames=0)]
    checker = CatchingUp(History(quiet(flights=flights, radio=radio)), 1)
    checker._check_reasons(_evidence(flights[-1], oldest_held))
    assert bool(checker.finding.breaches) != is_excused


@pytest.mark.parametrize(("damaged_at", "has_key"), [(2.5, False), (3.5, False), (4.5, True)])
def test_damage_before_a_boot_may_take_the_key_even_while_the_mote_is_down(damaged_at: float, has_key: bool):
    assert keeps_its_key(hit("corrupt", damaged_at)._replace(blocks=1)) == has_key


@pytest.mark.parametrize(("bits", "has_key"), [([3], True), ([4], False), ([2, 2], False)])
def test_it_takes_four_flipped_bits(bits: list[int], has_key: bool) -> None:
    assert keeps_its_key(*(hit("corrupt", 2.5)._replace(bits=some) for some in bits)) == has_key


def keeps_its_key(*damage: FaultRow) -> bool:
    flights = [call(1, range(MOTES))._replace(new_key=True), call(2, range(MOTES))]
    used = History(quiet(*damage, hit("crash", 3, 4), flights=flights)).keys.used_at(5)
    return bool(used[0] == used[1])


@pytest.mark.parametrize(
    ("at", "blocks", "is_undone"), [(2, 1, False), (2, 2, True), (9, 5, False), (9, 6, True)]
)
def test_blocks_that_revert_undo_a_setting_unmarked_only_if_they_may_be_all_since(
    at: float, blocks: int, is_undone: bool
) -> None:
    radio = [RadioRow(hour, 0, 0, 0, 0, 0, 0, hour * BLOCK_BYTES, 0) for hour in range(12)]
    faults = hit("corrupt", at, to=0.5)._replace(blocks=blocks, reverts=True), hit("crash", at, at + 0.1)
    clocks = History(quiet(*faults, flights=[call(1.5, range(50))], radio=radio)).clocks
    assert clocks.set_at(0, 10, is_marked=False) == (-math.inf if is_undone else 1.5)


@pytest.mark.parametrize(
    ("at", "until", "chance", "is_undone"),
    [(1, 3.05, 1, True), (1.6, 3.05, 1, False), (1, 2.9, 1, False), (1, 3.05, 0.9, False)],
)
def test_a_boot_undoes_a_setting_only_if_no_write_can_have_held_it(at, until, chance, is_undone):
    faults = hit("unwritable", at, until)._replace(chance=chance), hit("crash", 3, 3.1)
    clocks = History(quiet(*faults, flights=[call(1.5, range(50))])).clocks
    assert clocks.set_at(0, 10, is_marked=False) == (-math.inf if is_undone else 1.5)


@pytest.mark.parametrize("kind", ["unreadable", "unwritable"])
@pytest.mark.parametrize("boots", [False, True])
def test_a_mote_whose_flash_fails_must_listen_unless_it_cannot_boot(kind: str, boots: bool) -> None:
    history = History(quiet(hit(kind, 2, 5), *[hit("crash", 3, 3.1)] * boots))
    assert history.listening[history.interval_at(4), 0] != (boots and kind == "unreadable")
    assert history.listening[history.interval_at(5.1), 0]


def test_an_unreadable_flash_excuses_what_an_answer_lacks_only_if_its_mote_is_behind() -> None:
    run = quiet(hit("unreadable", 2, 5)._replace(motes=[0, 1]))
    flights = (FlightRow(0, at, False, {0: False, 1: True, 2: False}) for at in (3, 6))
    assert [run.unread_by(flight).nonzero()[0].tolist() for flight in flights] == [[0], []]


def source_with(*kinds: tuple[str, int, float, float]) -> list[LedgerRow]:
    """Each kind is a name, how many full readings it has, and when they were held and sealed."""
    return [
        LedgerRow(place + n / 1e4, 0, b"\1" * 64, "accepted", f"{name} {n}", sealed_at, math.inf, held_at)
        for place, (name, count, held_at, sealed_at) in enumerate(kinds)
        for n in range(count)
    ]


NEVER = math.inf
NEWEST = "new", 1, NEVER, NEVER


@pytest.mark.parametrize(
    ("kinds", "radio", "breach"),
    [
        ([("gone", 50, 1.5, NEVER), ("kept", 500, 2.5, NEVER), NEWEST], FULL, ""),
        ([("kept", 100, NEVER, 0.5), ("gone", 50, 1.5, NEVER), NEWEST], FULL, ""),  # they share segments
        ([("gone", 50, 1.5, NEVER), ("kept", 500, 2.5, 9), NEWEST], FULL, ""),  # those sealed afterwards
        ([("kept", 500, NEVER, 0.5), ("gone", 50, 1.5, NEVER), NEWEST], FULL, "kept 500 sealed"),
        ([("kept", 500, 0.5, NEVER), ("gone", 50, 1.5, NEVER), NEWEST], FULL, "kept 500 held"),
        (
            [("gone", 50, NEVER, NEVER), ("kept", 500, 1.5, NEVER), NEWEST],
            FULL,
            "not sealed, held or fetched",
        ),
        ([("gone", 50, 1.5, NEVER), ("kept", 500, 2.5, NEVER), NEWEST], [], "had room to keep it"),
    ],
)
def test_a_held_reading_gives_way_only_for_room_and_in_its_turn(kinds, radio, breach: str) -> None:
    ledger = source_with(*kinds)
    evidence = flight_that_brings(20, {row.reading for row in ledger})
    evidence.window_start = 19  # so that no share is owed
    evidence.own_sealed = {row.reading: row.sealed_at < 20 for row in ledger if "gone" not in row.reading}
    checker = NoLoss(History(quiet(ledger=ledger, radio=radio)), 1)
    checker.examine(evidence)
    assert breach in "".join(checker.finding.breaches) and bool(breach) == bool(checker.finding.breaches)


@pytest.mark.parametrize("is_decodable", [False, True])
def test_an_erased_held_reading_must_come_home_if_its_shares_decode(is_decodable: bool) -> None:
    gone, newest = ledger = source_with(("gone", 1, 0.5, NEVER), NEWEST)
    evidence = flight_that_brings(20, {newest.reading})
    evidence.symbols[gone.reading] = {0: range(1)} if is_decodable else {}
    checker = NoLoss(History(quiet(ledger=ledger, radio=[FULL[0]._replace(hour=0)])), 1)
    checker.examine(evidence)
    assert ["yet not returned" in breach for breach in checker.finding.breaches] == [True] * is_decodable


def test_a_reading_that_is_only_fetched_goes_after_those_that_are_held() -> None:
    ledger = source_with(("gone", 50, NEVER, NEVER), ("kept", 500, 1.5, NEVER))
    ledger.append(LedgerRow(8, 0, b"", "accepted", "new", NEVER, NEVER))
    checker = NoLoss(History(quiet(ledger=ledger, radio=FULL)), 1)
    for at, given in (5, ledger[:-1]), (20, ledger[50:]):
        evidence = flight_that_brings(at, {row.reading for row in given})
        evidence.window_start = at - 1
        checker.examine(evidence)
    (breach,) = checker.finding.breaches
    assert "at 20: readings erased out of order" in breach and "500 held" in breach


def test_each_source_has_its_yield_and_a_refusal_counts_as_lost() -> None:
    offers = [
        (1, 0, "accepted"),
        (2, 0, "refused"),
        (3, 1, "accepted"),
        (4, 2, "accepted"),
        (6, 2, "refused"),
    ]
    ledger = [
        LedgerRow(at, mote, b"", outcome, str(at) * (outcome == "accepted"), NEVER, NEVER)
        for at, mote, outcome in [*offers, (21, 1, "accepted")]
    ]
    death = FaultRow("destroy", 5, NEVER, 0, 0, [2])
    checker = NoLoss(History(quiet(death, ledger=ledger)), 1)
    checker.examine(flight_that_brings(20, {"1", "3"}, range(2)))
    checker.conclude()
    finding = checker.finding
    assert [tuple(one.values()) for one in finding.sources] == [(0, 2, 1, 1), (1, 1, 0, 1), (2, 1, 0, 0)]
    assert finding.margin.endswith("yield 50.00% of 4, 1 refused") and finding.figures["lowest_yield"] == 0
    assert (
        "2 of 3 sources lost readings, and the lowest yields are mote 2, 0.00% of 1; mote 0"
        in finding.notes[0]
    )
