"""The rules for what a landslide may cost, on a made-up record and its mutations.

Eight motes log a surge for two hours. Three are buried at hour 6, and written off at hour 10.
"""

import pytest

from checks.history.history import History
from checks.history.mutations_of_costs import OF_COSTS
from checks.history.record import Record
from checks.history.rules import costs

SURVEY = {"motes": 8, "k": 6, "quorum": 3, "window": 12, "columns": 0, "load": 10}


def event(hour, kind, until=None, **fields):
    return {"kind": kind, "t0": hour, "h0": hour, "t1": until or hour, "h1": until or hour, **fields}


def reading(hour, pending_h, sealed_h):
    name = str(hour)
    yield event(hour, "submit", mote=0, payload="ab", reply={"reading": name}, urgent=True)
    yield event(pending_h, "fate", mote=0, reading=name, state="pending")
    yield event(sealed_h, "fate", mote=0, reading=name, state="sealed")


def flight(hour, **facts):
    facts |= {"flight": hour, "at": hour, "motes": {}, "next_flight": {"flash_until": 999}}
    yield event(hour, "flight", options=[], facts=facts)
    yield event(hour, "export", readings=[], hours=[], status=0)


def record(has_a_surge):
    events = [event(0, "survey", **SURVEY), *(event(0, "board", mote=mote) for mote in range(8)), *flight(0)]
    for hour in (1 + minute / 60 for minute in range(120 * has_a_surge)):
        events += reading(hour, hour + 0.08, hour + 0.1)
    probed = {"motes": [1, 2, 3], "visited": [1, 2, 3], "taken": (8.6, 8.6), "readings": [{"reading": "7"}]}
    events += [
        event(6, "fault", 10.1, fault="landslide", motes=[5, 6, 7], end="rollcall"),
        *reading(7, 11.9, 12.5),
        event(8.6, "probe", **probed),
        *flight(10, roll_call={"stands": True}),
    ]
    return Record(events, {}, {})


def cases(of):
    return {name: holds for rule in costs.RULES for name, holds, _ in rule(History(of))}


@pytest.mark.parametrize("name", OF_COSTS)
def test_each_case_holds_until_it_is_mutated(name):
    mutant = record(has_a_surge=name.startswith("U6"))
    assert cases(mutant)[name]
    OF_COSTS[name](mutant)
    assert not cases(mutant)[name]
