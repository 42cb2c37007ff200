"""Promise 7 and the roster, on records written by hand: a strip of 60 motes with a quorum of 25."""

import math
from collections.abc import Callable
from dataclasses import replace
from itertools import islice

import pytest

from frostline.audit.history import History
from frostline.audit.promises.p7_liveness import Liveness
from frostline.audit.record import FaultRow, FlightRow, LedgerRow, Record
from frostline.record.events import RadioRow
from frostline.sim.fading import Fading
from tests.support.audit.records import HOURS, MOTES, SURVEY, K, fault, judge, record, roll_call


@pytest.mark.parametrize(
    ("silent", "delay_hours", "verdict"),
    [
        (4, 1.49, "kept"),
        (4, 1.51, "BREACHED"),
        (5, 2.99, "kept"),
        (16, 3.01, "BREACHED"),
        (17, math.inf, "untested"),
    ],
)
def test_the_pace_depends_on_how_many_are_silent(silent: int, delay_hours: float, verdict: str) -> None:
    assert judge(record(lambda at: at + delay_hours, fault("destroy", silent))).verdict == verdict


@pytest.mark.parametrize(("late", "verdict"), [(4, "kept"), (5, "BREACHED")])
def test_one_in_a_hundred_may_be_late(late: int, verdict: str) -> None:
    assert judge(record(lambda at: math.inf if at < late / K else at + 1)).verdict == verdict


def test_beyond_the_paced_size_sealing_must_not_stop(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("frostline.audit.promises.p7_liveness.PACED_MOTES", MOTES - 1)
    assert judge(record(lambda at: at + 5)).verdict == "kept"
    stopped = record(lambda at: at + 1 if at < 1 else math.inf)
    assert judge(stopped).verdict == "BREACHED"
    assert judge(record(lambda at: at + 0.01 if at < 17.9 else math.inf)).verdict == "kept"
    other = replace(stopped, survey=replace(SURVEY, protocol="other"))
    assert judge(other).verdict == "BREACHED"
    assert judge(replace(other, faults=[fault("destroy", 5)])).verdict == "kept"


def test_other_protocols_are_held_to_the_first_tier_only() -> None:
    run = record(lambda at: math.inf, survey=replace(SURVEY, protocol="other"))
    assert judge(run).verdict == "BREACHED"
    assert judge(replace(run, faults=[fault("destroy", 5)])).verdict == "untested"


@pytest.mark.parametrize(("loss", "silent"), [(0.44, 0), (0.45, 10)])
def test_a_link_must_deliver_half(loss: float, silent: int) -> None:
    assert History(record(lambda at: at, fault("loss", 10, loss=loss))).silent == [silent]


@pytest.mark.parametrize(("chance", "silent"), [(0.4, 0), (0.5, 10)])
def test_a_link_that_fades_briefly_counts_at_its_average(chance: float, silent: int) -> None:
    fade = fault("fade", 10, until=0.2)._replace(fading=Fading(chance, 5, 1))
    assert History(record(lambda at: at, fade)).silent[0] == silent


@pytest.mark.slow
def test_a_link_is_absent_during_a_long_fade_and_only_then() -> None:
    fading = Fading(0.6, 3_600, 1)
    history = History(record(lambda at: at, fault("fade", 1)._replace(fading=fading)))
    links = [list(islice(fading.spells(other, 59), 99)) for other in (57, 58)]

    def is_cut_off(at_s: float, margin_s: float) -> bool:
        return all(any(b - a > 300 and a - margin_s <= at_s < b + margin_s for a, b in one) for one in links)

    for at_s in range(0, HOURS * 3_600, 97):
        assert (
            is_cut_off(at_s, 0) <= history.silent[history.interval_at(at_s / 3_600)] <= is_cut_off(at_s, 60)
        )
    assert set(history.silent) == {0, 1}


def test_a_link_must_deliver_both_ways() -> None:
    run = record(lambda at: at)
    del run.links[59, 58], run.links[57, 59]
    assert History(run).silent == [1]


@pytest.mark.parametrize(("answered", "silent"), [(31, 0), (30, 30)])
def test_a_roll_call_needs_more_than_half_of_the_roster(answered: int, silent: int) -> None:
    run = record(lambda at: at, fault("destroy", MOTES - answered), flights=[roll_call(5, answered)])
    assert History(run).silent[-1] == silent


def test_only_some_faults_excuse_a_mote_from_counting() -> None:
    kinds = ["crash", "freeze", "partition", "loss", "echo", "wipe", "rollback", "corrupt", "skew"]
    faults = [FaultRow(kind, 1, 2, 0, 0, [mote]) for mote, kind in enumerate(kinds)]
    history = History(
        record(lambda at: at, *faults, flights=[FlightRow(0, 3, True, dict.fromkeys(range(59), False))])
    )
    assert [mote for mote in range(MOTES) if history.excuses.at(4)[mote]] == [5, 6, 7, 8, 59]
    assert not any(history.excuses.at(0.9)[mote] for mote in range(MOTES))
    seen_current = History(record(lambda at: at, *faults, flights=[roll_call(3, 59)]))
    assert [mote for mote in range(MOTES) if seen_current.excuses.at(4)[mote]] == [59]


def test_an_excuse_ends_once_the_mote_is_seen_to_be_current() -> None:
    faults = FaultRow("wipe", 1, 2, 0, 0, [0]), FaultRow("crash", 10, 11, 0, 0, [0])
    history = History(record(lambda at: at, *faults, flights=[roll_call(6, MOTES)]))
    assert history.excuses.at(5)[0]
    assert not history.excuses.at(11.5)[0]


@pytest.mark.parametrize(
    ("healed", "sealed", "verdict"),
    [(2, 7.9, "kept"), (2, 8.1, "BREACHED"), (5, 14.9, "kept"), (5, 15.1, "BREACHED")],
)
@pytest.mark.parametrize("by_roll_call", [False, True])
def test_a_backlog_has_six_hours_or_twice_its_wait(
    healed: int, sealed: float, verdict: str, by_roll_call: bool
) -> None:
    outage = fault("destroy", 19) if by_roll_call else fault("partition", 20, until=healed)
    flights = [roll_call(healed, 41)] if by_roll_call else []
    run = record(lambda at: sealed if at < healed else at + 1, outage, flights=flights)
    breaches = ["a backlog is late"] * (verdict == "BREACHED") + ["two hours of the roll call"] * by_roll_call
    found = judge(run)
    assert found.margin and all(one in line for one, line in zip(breaches, found.breaches, strict=True))


@pytest.mark.parametrize(
    ("window_hours", "expired_at", "verdict"),
    [(6, math.inf, "kept"), (7, math.inf, "BREACHED"), (7, 7.5, "BREACHED")],
)
def test_a_backlog_is_owed_a_seal_unless_its_window_ends_first(
    window_hours: int, expired_at: float, verdict: str
) -> None:
    """The readings of hours 0 to 2 wait for a partition to heal, are due at hour 8, and never seal."""
    run = record(lambda at: math.inf if at < 2 else at + 1, fault("partition", 20, until=2))
    ledger = [row._replace(expired_at=expired_at) if row.at < 2 else row for row in run.ledger]
    run = replace(run, ledger=ledger, survey=replace(SURVEY, window_hours=window_hours))
    assert judge(run, Liveness).verdict == verdict


def test_a_reading_lost_long_ago_does_not_lengthen_a_backlogs_wait() -> None:
    def seal(at: float) -> float:
        return math.inf if at < 1 / K or 12 < at < 14 else at + 1

    wipe = FaultRow("wipe", 0.1, 0.2, 0, 0, [0])
    run = record(seal, wipe, fault("partition", 20, at=12, until=14))
    assert "a backlog is late" in judge(run).breaches[0]


@pytest.mark.parametrize(("sealed_share", "verdict"), [(0.36, "kept"), (0.3, "BREACHED")])
def test_of_an_overload_only_k_an_hour_are_owed(sealed_share: float, verdict: str) -> None:
    run = record(lambda at: at + 1 if at * 2 % 1 < sealed_share + 0.01 else math.inf, per_hour=3 * K)
    assert judge(run).verdict == verdict


def with_a_neck(seal: Callable[[float], float], rush: int, delivery: float = 0.6, at: int = 30) -> Record:
    """Only mote `at` joins the strip's ends, by links of that delivery. Hour 5 has `rush` readings."""
    run = record(seal)
    for link in (at - 1, at + 1), (at + 1, at - 1):
        del run.links[link]
    run.links.update({link: delivery for link in run.links if at in link})
    times = [5 + (place + 0.5) / (rush - K) for place in range(rush - K)]
    run.ledger.extend(LedgerRow(at, 0, b"", "accepted", f"rush {at}", seal(at), math.inf) for at in times)
    return run


@pytest.mark.parametrize(
    ("rush", "delivery", "at", "verdict"),
    [
        (451, 0.6, 30, "kept"),
        (449, 0.6, 30, "BREACHED"),
        (451, 0.61, 30, "BREACHED"),
        (570, 0.6, 39, "kept"),  # 20 motes beyond it need only four fifths of each batch
        (560, 0.6, 39, "BREACHED"),
        (451, 0.6, 12, "kept"),  # but all that is read there must cross
    ],
)
def test_a_neck_excuses_a_delay_by_arithmetic_and_is_named(
    rush: int, delivery: float, at: int, verdict: str
) -> None:
    finding = judge(with_a_neck(lambda at: at + (2 if 5 < at < 6 else 1), rush, delivery, at))
    assert finding.verdict == verdict
    assert any(f"neck, mote {at}" in note for note in finding.notes) == (verdict == "kept")


def test_what_a_mote_spends_excuses_nothing() -> None:
    radio = [RadioRow(5, 30, 1_490, 0, 0, 0, 0, 0, peak_frames=1_490)]
    assert judge(record(lambda at: at + (2 if 5 < at < 6 else 1), radio=radio)).verdict == "BREACHED"


def test_a_neck_excuses_a_delay_but_not_for_ever() -> None:
    assert judge(with_a_neck(lambda at: math.inf if 5 < at < 6 else at + 1, 451)).verdict == "BREACHED"


@pytest.mark.parametrize(("passed", "is_breach"), [(305, False), (275, True)])
def test_a_third_of_a_necks_capacity_must_seal(passed: int, is_breach: bool) -> None:
    run = with_a_neck(lambda at: at + 0.01 if at < 4.9 or at > 7.5 else 9, 600, at=12)
    run = replace(run, survey=replace(SURVEY, readings_per_hour=600))
    run.ledger[-passed:] = [row._replace(sealed_at=6) for row in run.ledger[-passed:]]
    assert any("under a third" in breach for breach in judge(run).breaches) == is_breach


def test_a_lasting_split_is_named() -> None:
    finding = judge(record(lambda at: at + 1 if at < 3 else math.inf, fault("partition", 28, at=4)))
    assert finding.verdict == "kept"
    assert "a lasting split since hour 4" in finding.notes[0]
