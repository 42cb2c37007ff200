"""Ways to spoil a clean record, by the name of the case that must then break."""

import copy

from checks.history.judge import judge
from checks.history.rules.budgets import FRAMES_AN_HOUR


def _last(record, kind, holds=lambda event: True):
    return [event for event in record.events if event["kind"] == kind and holds(event)][-1]


def _seal(record):
    return _last(record, "fate", lambda event: event["state"] == "sealed")


def _accepted(record):
    return _last(record, "submit", lambda event: "reading" in event["reply"])


def _drop_from_exports(record):
    export = _last(record, "export")
    complete = {row["hour"] for row in export["hours"] if row["verdict"] == "complete"}
    gone = [row["reading"] for row in export["readings"] if row["at"].partition(".")[0] in complete][-60]
    for event in record.events:
        event["readings"] = [row for row in event.get("readings", []) if row["reading"] != gone]


def _change_a_value(record):
    row = _last(record, "export")["readings"][-9]
    row["payload"] = row["payload"][:-2] + ("01" if row["payload"].endswith("00") else "00")


def _misdate(record):
    row = _last(record, "export")["readings"][-9]
    row["at"] = str(float(row["at"]) - 0.03)


def _halve_the_probes(record):
    for event in record.events:
        if event["kind"] == "probe":
            event["readings"] = event["readings"][::2]


def _take_a_seal_back(record):
    record.events.append(_seal(record) | {"state": "pending", "t1": 1e11})


def _expire_early(record):
    submit = _accepted(record)
    reading = submit["reply"]["reading"]
    record.events = [event for event in record.events if event.get("reading") != reading]
    record.events.append(submit | {"kind": "fate", "reading": reading, "state": "expired"})


def _never_seal(record):
    for event in record.events:
        if event["kind"] == "fate":
            event["state"] = "pending"


def _unconfirm(place):
    def unconfirm(record):
        complete = [row for row in _last(record, "export")["hours"] if row["verdict"] == "complete"]
        complete[place]["verdict"] = "unconfirmed"

    return unconfirm


def _unconfirm_the_oldest_of_the_last_flight(record):
    complete = [row for row in _last(record, "export")["hours"] if row["verdict"] == "complete"]
    max(complete, key=lambda row: float(row["complete_as_of"]))["verdict"] = "unconfirmed"


def _redate(place, hours):
    def redate(record):
        row = [row for row in _last(record, "export")["hours"] if row["verdict"] == "complete"][place]
        row["complete_as_of"] = str(int(row["hour"]) + hours)

    return redate


def _turn_the_exit(record):
    flight = _last(record, "flight")
    flight["status"] = 1 - flight["status"]


def _burst(record):
    record.frames[0] = sorted(record.frames[0] + [_last(record, "end")["t0"] - 1] * (FRAMES_AN_HOUR + 1))


MUTATIONS = {
    "B1 a current quorum gives the window": _drop_from_exports,
    "C1 a fate is final": _take_a_seal_back,
    "C2 any quorum decodes": _halve_the_probes,
    "C4 never silently dropped": lambda record: _seal(record).update(state="unknown"),
    "C5 ids are unique": lambda record: record.events.append(_accepted(record)),
    "C6 no early expiry": _expire_early,
    "C6 time alone expires nothing": _expire_early,
    "C7 never a wrong value": _change_a_value,
    "C8 a current quorum makes the window complete": _unconfirm(-2),
    "C8 complete lacks no sealed reading": _drop_from_exports,
    "C9 a reading's time": _misdate,
    "C11 frames": _burst,
    "C13 seals in time": _never_seal,
    "C16 current again in time": lambda record: _last(record, "flight")["visits"].update({"0": "behind"}),
    "D4 fly's exit status": _turn_the_exit,
    "D5 the archive loses nothing": lambda record: _last(record, "export")["readings"].pop(0),
    "D9 every hour is shown": lambda record: _last(record, "export")["hours"].pop(1),
    "D9 a verdict is dated": _redate(-1, 0),
    "D10 a verdict lasts": _redate(0, 4),
    "D10 an hour stays complete": _unconfirm_the_oldest_of_the_last_flight,
    "no crash or hang": lambda record: record.logs.update(planted="Traceback"),
}


def is_caught(record, name):
    MUTATIONS[name](mutant := copy.deepcopy(record))
    return name in judge(mutant)[1]


def report_mutations(record):
    """Whether each was caught. One can be missed only because the record does not owe what it spoils."""
    if breaches := judge(record)[1]:
        print(f"The record is not clean: {'; '.join(breaches)}")
        return False
    caught = {name: is_caught(record, name) for name in MUTATIONS}
    for name, is_seen in caught.items():
        print("caught" if is_seen else "MISSED", name)
    return all(caught.values())
