"""What is owed before, during and after a landslide, on records written by hand."""

import math
from collections import defaultdict
from dataclasses import replace
from types import SimpleNamespace

import pytest

from frostline.audit.history import History
from frostline.audit.promises.p3_no_loss import NoLoss
from frostline.audit.record import FaultRow, FlightRow, LedgerRow
from frostline.formats.reading import URGENT, reading_id, sign_reading
from tests.support.audit.records import SURVEY, fault, judge, record, roll_call, strip

NEVER = math.inf
FEW_HOLDERS = replace(SURVEY, holders=8)


def crash(motes, at, until):
    return FaultRow("crash", at, until, 0, 0, list(motes))


# Mote 0 dies at hour 20, while nothing seals


def outliving(offers, lost, *faults):
    """The breaches at a flight over the 39 survivors, which brings all but the `lost` hours."""
    ledger = [LedgerRow(at, 0, b"", how, str(at) * (how == "accepted"), NEVER, NEVER) for at, how in offers]
    deaths = fault("destroy", 20), FaultRow("destroy", 20, NEVER, 0, 0, [0])
    run = record(lambda at: at, *deaths, *faults, ledger=ledger, survey=FEW_HOLDERS)
    home = SimpleNamespace(returned={str(at) for at, how in offers if at not in lost and how == "accepted"})
    evidence = SimpleNamespace(
        name="the flight", flight=FlightRow(0, 22, False, dict.fromkeys(range(1, 40), True)), drone_at=22,
        window_start=0, everyone=home, own_sealed={}, symbols=defaultdict(dict), decode=lambda *_: home,
    )  # fmt: skip
    checker = NoLoss(History(run), 1)
    checker.examine(evidence)
    return checker.finding.breaches


@pytest.mark.parametrize(("lost_at", "is_breach"), [(18.4, True), (18.6, False)])
def test_a_reading_must_outlive_its_source_after_90_minutes(lost_at, is_breach):
    breaches = outliving([(10, "accepted"), (lost_at, "accepted")], {lost_at})
    assert ["only 1 of 2 readings that were offered 90 minutes" in one for one in breaches] == [
        True
    ] * is_breach


@pytest.mark.parametrize("motes", [[0], range(20, 40)], ids=["the source", "its company"])
def test_motes_that_were_just_down_still_have_three_hours(motes):
    offers = [(10, "accepted"), (18, "accepted")]
    assert not outliving(offers, {18}, crash(motes, 16.9, 16.95), crash(motes, 17.6, 17.7))
    assert outliving(offers, {18}, crash(motes, 15.9, 16))
    assert outliving(offers, {10}, crash(motes, 15.9, 16))


@pytest.mark.parametrize(("refused", "is_breach"), [(1, False), (2, True)])
def test_a_refusal_counts_as_lost(refused, is_breach):
    offers = [(5 + number / 10, "refused" if number < refused else "accepted") for number in range(100)]
    assert bool(outliving(offers, set())) == is_breach


@pytest.mark.parametrize(("until", "is_breach"), [(6.9, True), (7.1, False)])
def test_unless_its_source_was_lately_cut_off_and_so_could_make_no_room(until, is_breach):
    cut = FaultRow("partition", 1, until, 0, 0, [0, 1, 2])
    assert bool(outliving([(10, "refused"), (11, "accepted")], set(), cut)) == is_breach


# Nineteen motes die at hour 0, and the roll is called at hour 8


def after_the_roll_call(seal, *faults, **changes):
    run = record(
        lambda at: seal(at) if at < 8 else at + 1,
        fault("destroy", 19),
        *faults,
        **{"flights": [roll_call(8, 41)], "survey": FEW_HOLDERS} | changes,
    )
    return ["within two hours of the roll call" in one for one in judge(run).breaches]


@pytest.mark.parametrize(
    ("late", "sealed", "is_breach"), [(160, 9.9, False), (1, 10.1, False), (2, 10.1, True)]
)
def test_99_in_100_of_the_backlog_seal_within_two_hours(late, sealed, is_breach):
    assert after_the_roll_call(lambda at: sealed if at < late / 20 else 9) == [True] * is_breach


@pytest.mark.parametrize(("away", "is_breach"), [(4, True), (5, False)])
@pytest.mark.parametrize("kind", ["crash", "wipe"])
def test_but_not_the_readings_whose_pages_too_many_lack(kind, away, is_breach):
    at = 0.01 if kind == "crash" else 3
    trouble = FaultRow(kind, at, at + 2.5, 0, 0, list(range(41 - away, 41)))
    assert after_the_roll_call(lambda at: 12 if at < 2 else 9, trouble) == [True] * is_breach


def test_nor_those_of_an_overload_or_of_too_few_motes_to_hold_them():
    assert not after_the_roll_call(lambda _: 12, per_hour=22)
    assert not after_the_roll_call(lambda _: 12, survey=replace(SURVEY, holders=41))


# A surge of 900 readings an hour begins at hour 1


def surge(minutes, marks=0, k=150, flash_bytes=4 << 20, faults=()):
    """`minutes` gives the wait of each reading by its number."""
    ledger = []
    for number in range(1_800):
        at = 1 + number / 900
        name = reading_id(sign_reading(b"key", 10, marks | 2 * number, 3_600 * at, bytes(64)))
        ledger.append(LedgerRow(at, 10, b"", "accepted", name, at + minutes(number) / 60, NEVER))
    run = strip(21, 6, ledger)
    survey = replace(FEW_HOLDERS, deployed=21, readings_per_hour=k, chosen_quorum=10, flash_bytes=flash_bytes)
    return judge(replace(run, survey=survey, faults=list(faults))).breaches


def test_after_its_first_hour_99_in_100_seal_within_15_minutes():
    assert not surge(lambda number: 30 if number < 850 or number % 120 == 0 else 14.9)
    [breach] = surge(lambda number: 15.1 if number % 80 == 0 else 1)
    assert "in surges within 15 minutes" in breach


def test_and_95_in_100_of_its_urgent_readings_within_5():
    assert not surge(lambda number: 6 if number % 25 == 1 else 2, URGENT)
    [breach] = surge(lambda number: 5.1 if number % 16 == 1 else 2, URGENT)
    assert "urgent in surges within 5 minutes" in breach


@pytest.mark.parametrize(
    "excuse", [{"k": 200}, {"flash_bytes": 256 << 10}, {"faults": [crash([3], 1.9, 2.1)]}], ids=str
)
def test_a_milder_surge_a_small_flash_or_a_fault_has_the_usual_deadline(excuse):
    assert surge(lambda _: 20) and not surge(lambda _: 20, **excuse)
