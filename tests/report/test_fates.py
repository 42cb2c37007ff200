"""Each fate of a reading, on records written by hand: a strip of 120 motes with a quorum of 25."""

import math
from dataclasses import replace

import pytest

from frostline.assessment.fates import fates_of, headline, with_offers_under_way
from frostline.assessment.states import Fate, tally
from frostline.audit.history import History
from frostline.audit.record import FlightRow
from tests.support.report.pending import MOTES, OLD, STRIP, fault

SEALED = OLD._replace(sealed_at=6)
THIRTY_LEFT = {"ledger": [SEALED], "faults": fault("destroy", range(MOTES - 30))}


def calls(at: float, missing: int, retire: tuple[int, ...] = ()) -> dict[str, object]:
    """The last motes miss a roll call, and rejoin at the next."""
    first, second = (dict.fromkeys(range(motes), True) for motes in (MOTES - missing, MOTES))
    return {"flights": [FlightRow(0, at, True, first), FlightRow(1, 7, True, second, retire)]}


def count_fates(history, home, unopened=()):
    return tally(fates_of(history, home, unopened))


@pytest.mark.parametrize(
    ("fate", "changes", "home"),
    [
        (Fate.HOME, {"ledger": [SEALED]}, {"old"}),
        (Fate.HOME, {"faults": fault("destroy", range(1))}, {"old"}),  # it had been spread
        (Fate.SEALED, {"ledger": [SEALED], "hours": 53}, ()),
        (Fate.SEALED, {"ledger": [SEALED], "faults": fault("destroy", range(MOTES - 25))}, ()),
        (Fate.UNOPENED, {"ledger": [SEALED], "hours": 99}, None),
        (Fate.PENDING, {"faults": fault("crash", range(1))}, ()),
        (Fate.TOO_OLD, {"ledger": [SEALED], "hours": 53.1}, ()),
        (Fate.TOO_FEW, {"ledger": [SEALED], "faults": fault("destroy", range(MOTES - 24))}, ()),
        (Fate.SEALED, {"ledger": [SEALED], "faults": fault("wipe", range(MOTES - 25), until=7)}, ()),
        (Fate.SEALED, {"ledger": [SEALED], "faults": fault("wipe", range(MOTES), until=5.5)}, ()),
        (Fate.UNSOUND, {"ledger": [SEALED], "faults": fault("wipe", range(MOTES - 24), until=7)}, ()),
        (Fate.SEALED, THIRTY_LEFT | calls(1, 5), ()),
        (Fate.UNSOUND, THIRTY_LEFT | calls(1, 6), ()),
        (Fate.SEALED, THIRTY_LEFT | calls(6.5, 6), ()),  # they were on the roster when it sealed
        (Fate.UNSOUND, THIRTY_LEFT | calls(1, 5, retire=(MOTES - 30,)), ()),
        (Fate.ORPHANED, {"faults": fault("drained", range(1))}, ()),
        (Fate.ORPHANED, {"faults": fault("wipe", range(1), until=6)}, ()),
        (Fate.UNANSWERED, {"ledger": [OLD._replace(outcome="unknown", reading="")]}, ()),
        (Fate.EXPIRED, {"ledger": [OLD._replace(expired_at=9)]}, ()),
        (Fate.REFUSED, {"ledger": [OLD._replace(outcome="refused", reading="")]}, ()),
    ],
)
def test_a_reading_gets_its_fate(fate: Fate, changes: dict[str, object], home: set[str] | None) -> None:
    [line] = count_fates(History(replace(STRIP, **changes)), home)
    assert (line.fate, line.readings) == (fate.name.lower(), 1)


@pytest.mark.parametrize(
    ("changes", "if_flown_before", "if_flown_after"),
    [
        ({"ledger": [OLD._replace(sealed_at=20)], "hours": 99}, Fate.TOO_OLD, Fate.UNOPENED),
        ({"ledger": [OLD._replace(expired_at=9)]}, Fate.EXPIRED, Fate.EXPIRED_UNOPENED),
        ({"faults": fault("destroy", range(1))}, Fate.ORPHANED, Fate.ORPHANED),
    ],
)
def test_what_an_unopened_flight_may_have_brought_is_neither_late_nor_lost(
    changes: dict[str, object], if_flown_before: Fate, if_flown_after: Fate
) -> None:
    history = History(replace(STRIP, **changes))
    for at, fate in (OLD.at - 1, if_flown_before), (10, if_flown_after):
        assert [line.fate for line in count_fates(history, (), [at])] == [fate.name.lower()]


@pytest.mark.parametrize(
    ("faults", "fate"), [([], Fate.PENDING), (fault("destroy", range(1)), Fate.UNANSWERED)]
)
def test_an_offer_whose_reply_is_on_its_way_is_not_in_doubt(faults, fate) -> None:
    history = History(replace(STRIP, ledger=[OLD._replace(outcome="unknown", reading="")], faults=faults))
    assert with_offers_under_way(history, fates_of(history, (), ())) == [fate]


def test_the_headline_counts_as_home_only_what_the_archive_has() -> None:
    told = headline(tally([Fate.HOME, Fate.HOME, Fate.HOME_AGAIN]))
    assert told == "Of 3 readings: 2 came home, 1 lost but submitted again."


def test_the_headline_adds_up_and_claims_nothing_that_was_not_looked_at() -> None:
    new = SEALED._replace(reading="new")
    ledger = [SEALED, new, new._replace(sealed_at=math.inf), new._replace(outcome="refused")]
    history = History(replace(STRIP, ledger=ledger))
    told = headline(count_fates(history, {"old"}))
    assert told == "Of 4 readings: 1 came home, 2 still in the basin, 1 not saved."
    assert "was not looked at" in headline(count_fates(history, None))
