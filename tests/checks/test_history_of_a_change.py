"""The rules for `survey change`, on a made-up record and its mutations.

The window goes from 12 hours to 30 at hour 15. The flight of hour 18 misses mote 2, and that of hour 20 not.
"""

import pytest

from checks.history.history import History
from checks.history.mutations_of_changes import OF_CHANGES
from checks.history.record import Record
from checks.history.rules import changes

MOTES = [0, 1, 2]


def event(hour, kind, **fields):
    return {"kind": kind, "t0": hour, "h0": hour, "t1": hour, "h1": hour, **fields}


def flight(hour, met, promised):
    without = [mote for mote in MOTES if mote not in met]
    change = {"motes_with": met, "motes_without": without, "promised_window_hours": promised}
    facts = {"flight": hour, "at": hour, "motes": {}, "is_dated": True, "change": change}
    visits = {str(mote): "current" for mote in met}
    yield event(hour, "flight", options=[], mishap=None, delivery=1, visits=visits, facts=facts)
    yield event(hour, "export", readings=[], hours=[], status=0)


def record(first_promise=12):
    events = [
        event(0, "survey", motes=3, k=6, window=12, micro=0),
        *(event(0, "board", mote=mote) for mote in MOTES),
        event(15, "change", k=6, window=30),
        *flight(18, [0, 1], first_promise),
        *flight(20, MOTES, 30),
    ]
    return Record(events, {}, {f"{mote}.log": "Resized" for mote in MOTES})


def breaches(of):
    return {name for rule in changes.RULES for name, holds, _ in rule(History(of)) if not holds}


def test_a_sound_history_breaks_nothing_and_its_window_grows_from_the_last_visit():
    history = History(record())
    assert breaches(record()) == set()
    assert [history.window_at(hour) for hour in (19, 20, 25, 38, 50)] == [12, 12, 17, 30, 30]
    assert [history.window_after(hour) for hour in (7, 8)] == [12, 30]


def test_a_window_that_is_promised_before_the_last_mote_was_met_is_caught():
    assert breaches(record(first_promise=30)) == {"O32 a longer window waits for every mote"}


@pytest.mark.parametrize(
    ("hour", "mote", "how", "is_excused"),
    [
        (21, 2, "wipe", True),
        (21, 0, "rollback", True),
        (14, 0, "rollback", False),
        (21, 0, "misread", False),
        (23, 0, "wipe", False),
    ],
)
def test_a_window_lapses_only_for_a_loss_that_can_have_undone_the_change(hour, mote, how, is_excused):
    sound = record()
    events = [*sound.events, event(hour, "loss", mote=mote, how=how), *flight(22, [0, 1], 12)]
    lapsed = Record(sorted(events, key=lambda one: one["t0"]), {}, sound.logs)
    assert (
        "O32 a longer window lapses only for a mote that has lost it" not in breaches(lapsed)
    ) == is_excused


@pytest.mark.parametrize("name", OF_CHANGES)
def test_each_mutation_is_caught(name):
    OF_CHANGES[name](mutant := record())
    assert name in breaches(mutant)
