"""The rules for held and urgent readings and for the office, on a made-up record and its mutations.

Of 24 motes, 10 are buried at hour 6 and written off at hour 10. Mote 2 is a gateway.
"""

import pytest

from checks.history.history import History
from checks.history.mutations_of_landslides import OF_LANDSLIDES
from checks.history.mutations_of_the_office import OF_THE_OFFICE
from checks.history.record import Record
from checks.history.rules import held, office, sealing

MUTATIONS = OF_LANDSLIDES | OF_THE_OFFICE
BESIDE_THE_URGENT = "U3 a sensor that marks everything makes no other late"
MOTES, BURIED, GATEWAY = range(24), list(range(14, 24)), 2
SURVEY = {"motes": 24, "k": 30, "quorum": 10, "holders": 8, "window": 12, "speed": 3600, "columns": 0}
PROFILE = "00000000" + "0000002a" + "002710" + "ffd8f0"  # 1 °C and −1 °C, at second 42


def event(hour, kind, until=None, **fields):
    return {"kind": kind, "t0": hour, "h0": hour, "t1": until or hour, "h1": until or hour, **fields}


def published(hour, topic, /, **message):
    return event(hour, "published", topic=f"frostline/survey/{topic}", message=message)


def reading(name, hour, *fates, mote=0, payload="ab", is_urgent=False):
    """Its offer, its fates as (hour, state, marks), and what the subscriber gets half an hour later."""
    is_profile = payload == PROFILE
    message = {"id": name, "readings": [name], "mote": mote, "hour": hour, "urgent": is_urgent}
    message |= {"kind": "borehole" if is_profile else "payload"}
    message |= {"values": {"0": 1, "1.5": -1} if is_profile else {}}
    message |= {"payload": None if is_profile else payload.ljust(128, "0")}
    yield event(hour, "submit", mote=mote, payload=payload, reply={"reading": name}, urgent=is_urgent)
    for at, state, marks in fates:
        yield event(at, "fate", mote=mote, reading=name, state=state, **dict.fromkeys(marks.split(), True))
    yield published(hour + 0.5, f"values/{mote}", **message)
    if is_urgent:
        yield published(hour + 0.5, "alarms/urgent_reading", kind="urgent_reading", record=message)


def look(hour, is_heard):
    living, buried = ("heard", "silent") if is_heard else ("unknown", "unknown")
    motes = [{"mote": mote, "state": buried if mote in BURIED else living} for mote in MOTES]
    said = {"gateways": [{"mote": GATEWAY, "is_heard": is_heard}], "motes": motes}
    return event(hour, "office status", office=said, errors="")


def export(hour, kind, names, **fields):
    rows = [{"reading": name} for name in names]
    return event(hour, kind, readings=rows, hours=[], folder=kind, status=0, output="", **fields)


def probe(hour, size):
    motes = list(range(4, 4 + size))
    return export(hour, "probe", "he", motes=motes, visited=motes, taken=(hour, hour))


def flight(hour, errors=""):
    facts = {"flight": hour, "at": hour, "motes": {}, "is_dated": True, "next_flight": {"flash_until": 99}}
    return event(
        hour, "flight", options=[], mishap=None, delivery=1, visits={}, facts=facts, errors=errors, over=None
    )


def record(all_urgent=0):
    points = [{"mote": "1", "time": 42, "depth_m": at, "value": c} for at, c in (("0", 1), ("1.5", -1))]
    events = [
        event(0, "survey", **SURVEY, uplink_bytes=20_000, all_urgent=all_urgent),
        *(event(0, "board", mote=mote) for mote in MOTES),
        event(0, "gateway", mote=GATEWAY),
        flight(0),
        export(0, "export", ""),
        *reading("u", 1.5, (1.52, "pending", ""), (1.54, "sealed", ""), is_urgent=True),
        *reading("p", 2, (2.5, "sealed", ""), mote=1, payload=PROFILE),
        *reading("q", 2.1, (2.5, "sealed", ""), mote=1),
        event(2.5, "uplink", mote=GATEWAY, bytes=9_000),
        event(6, "fault", 10, fault="landslide", motes=BURIED),
        *(event(6, "loss", mote=mote, how="destroyed") for mote in BURIED),
        published(6.9, "alarms/silent_region", kind="silent_region", hour=6.9, motes=BURIED),
        *reading("e", 7, (7.5, "pending", "held"), (9, "pending", "held erased"), (11, "sealed", "")),
        *reading("h", 7.1, (7.5, "pending", "held"), (9, "pending", "held"), (11, "sealed", "")),
        *reading("l", 9.5),
        probe(8, 8),
        probe(8.5, 10),
        look(9, is_heard=True),
        flight(9.2, "NOTHING IS SEALING"),
        export(9.2, "export", "upqeh"),
        event(12, "outage", 14, of="gateway_full", motes=[GATEWAY], mended_h=14),
        look(13.5, is_heard=False),
        published(15, "alarms/office_disk_full", kind="office_disk_full"),
        export(16, "view", "upqehl", how="office", check=0),
        flight(17),
        export(17, "export", "upqehl"),
        event(18, "submit", mote=0, payload="cd", reply={"down": 1}),
        event(19, "influx", points=points),
        event(19, "end"),
    ]
    return Record(events, {}, {f"{GATEWAY}.log": "the office answered 507"})


def breaches(of):
    history = History(of)
    rules = *held.RULES, *office.RULES, sealing.seals_come_in_time, sealing.an_urgent_reading_seals_at_once
    return {name for rule in rules for name, holds, _ in rule(history) if not holds}


@pytest.mark.parametrize("all_urgent", [0, 1])
def test_a_sound_history_breaks_nothing(all_urgent):
    assert breaches(record(all_urgent)) == set()


@pytest.mark.parametrize("name", MUTATIONS)
def test_each_mutation_is_caught(name):
    MUTATIONS[name](mutant := record(all_urgent=int(name == BESIDE_THE_URGENT)))
    assert name in breaches(mutant)
