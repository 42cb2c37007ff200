"""Ways to spoil a clean record, by the name of the case that must then break."""

import copy

from checks.history.judge import judge
from checks.history.mutations_of_changes import OF_CHANGES
from checks.history.mutations_of_costs import OF_COSTS
from checks.history.mutations_of_landslides import OF_LANDSLIDES
from checks.history.mutations_of_the_office import OF_THE_OFFICE
from checks.history.record import OF_A_TWIN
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


def _expire(record):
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


def _landed(record):
    return _last(record, "flight")["facts"]


def _withhold(place):
    """One reading is in no export, and its sensor was never told of a seal."""

    def withhold(record):
        gone = _last(record, "export")["readings"][place]["reading"]
        record.events = [event for event in record.events if event.get("reading") != gone]
        for event in record.events:
            event["readings"] = [row for row in event.get("readings", []) if row["reading"] != gone]

    return withhold


def _name_a_source(kind, readings=""):
    def name(record):
        for export in (event for event in record.events if event["kind"] == "export"):
            motes = {row["mote"] for row in export["sources"]}
            row = {"kind": kind, "from": "0", "until": "999", "readings": readings}
            export["sources"] += [row | {"mote": mote} for mote in motes]

    return name


def _answer_otherwise(**reply):
    """In the calm at the end, one more offer gets this reply."""

    def answer(record):
        before = _last(record, "flight")["h0"] - 2
        submit = _last(record, "submit", lambda event: event["h1"] < before)
        record.events.append(submit | {"payload": "01", "reply": reply})

    return answer


def _put_the_deadline_off(record):
    _drop_from_exports(record)
    _landed(record)["next_flight"]["due_at"] += 3


def _leave_the_deadline(record):
    _landed(record)["next_flight"]["due_at"] -= 3


def _run_a_stranger(**facts):
    def run(record):
        refused = {"kind": "stranger", "reply": {"refused": "another board"}, "said": "another board"}
        record.events.append(_accepted(record) | refused | facts)

    return run


def _restart_in_turn(record):
    """In the calm at the end, a mote restarts, and that costs an hour."""
    flight = _last(record, "flight", lambda event: "--roll-call" in event["options"])
    after = _last(record, "submit", lambda event: event["h0"] < flight["h1"] + 2)
    record.events.append(after | {"kind": "fault", "fault": "kill", "motes": [0]})
    _unconfirm(-2)(record)


def _spoil(kind, like, **fields):
    """The last event of that kind which has the fields `like` gets these."""
    return lambda record: _last(record, kind, lambda event: like.items() <= event.items()).update(fields)


def _unconfirm_all(kind, **like):
    def unconfirm(record):
        for row in _last(record, kind, lambda event: like.items() <= event.items())["hours"]:
            row["verdict"] = "unconfirmed"

    return unconfirm


def _name_a_short_silence(record):
    """Of six minutes, long ago, and only in the last export."""
    since = min(event["h1"] for event in record.events if event["kind"] == "flight") + 1
    row = {"kind": "silent", "from": str(since), "until": str(since + 0.1), "readings": ""}
    export = _last(record, "export")
    export["sources"] += [row | {"mote": mote} for mote in {row["mote"] for row in export["sources"]}]


def _mark(dating, off=0.0, earliest=-0.5, latest=0.5):
    """A reading of the last export is dated so many hours wrongly, and gets bounds around its true time."""

    def mark(record):
        row = _last(record, "export")["readings"][-60]
        at = float(row["at"])
        row.update(dating=dating, at=str(at + off), earliest=str(at + earliest), latest=str(at + latest))

    return mark


def _doubt_every_time(record):
    for row in _last(record, "export")["readings"]:
        row.update(dating="in doubt", earliest="0", latest="")


def _tell_of_a_new_reading(**marks):
    """At once, and so before any flight can have fetched it."""

    def tell(record):
        submit = _accepted(record)
        fate = {"kind": "fate", "reading": submit["reply"]["reading"], "state": "pending"}
        record.events.append(submit | fate | marks)

    return tell


def _lose_a_pending_reading(record):
    _withhold(-60)(record)
    exported = {row["reading"] for row in _last(record, "export")["readings"]}
    submit = _last(record, "submit", lambda event: event["reply"].get("reading") not in {None, *exported})
    fate = {"kind": "fate", "mote": submit["mote"], "reading": submit["reply"]["reading"], "state": "pending"}
    record.events.append(_last(record, "end") | fate)


def _forget_after_a_misread(record):
    submit = _accepted(record)
    record.events.append(submit | {"kind": "fault", "fault": "misread", "motes": [submit["mote"]]})
    fate = {"kind": "fate", "mote": submit["mote"], "reading": submit["reply"]["reading"], "state": "unknown"}
    record.events.append(_last(record, "end") | fate)


def _refuse_twice(record):
    """After the last flight, every mote refuses two offers, and lists no trouble between them."""
    end, refusal = _last(record, "end"), {"kind": "submit", "payload": "01", "reply": {"refused": "no room"}}
    for mote in map(int, _last(record, "flight")["visits"]):
        for place, event in enumerate([refusal, {"kind": "status", "troubles": []}, refusal]):
            record.events.append(end | event | {"mote": mote} | dict.fromkeys(("t0", "t1"), 1e11 + place))


def _cry_wolf(record):
    """In the calm at the end, the flight and every status say that nothing seals."""
    flight = _last(record, "flight")
    flight["facts"]["not_sealing"] = list(map(int, flight["visits"]))
    for event in record.events:
        if event["kind"] == "status":
            event["troubles"] = ["nothing seals"]


def _send_as_a_stranger(record):
    _run_a_stranger()(record)
    record.frames[record.events[-1]["mote"] + OF_A_TWIN] = [record.events[-1]["t0"]]


def _miss_a_flight_that_never_flew(record):
    next(event for event in record.events if event["kind"] == "flight")["facts"]["has_missed_a_flight"] = True


def _overlook_a_team(record):
    """Another team flies just before the last flight, which meets only one mote and notices nothing."""
    flight = _last(record, "flight")
    team = {"kind": "team flight", "t0": flight["t0"] - 2e-3, "t1": flight["t0"] - 1e-3, "output": ""}
    record.events.append(_last(record, "export") | team | {"visits": flight["visits"]})
    flight["visits"] = dict([min(flight["visits"].items())])


# Each needs a record with such clients.
OF_CLIENTS = {
    **OF_CHANGES,
    **OF_COSTS,
    **OF_LANDSLIDES,
    **OF_THE_OFFICE,
    "D26 no copy or merge is falsely complete": _spoil("view", {"how": "merge"}, readings=[]),
    "D36 a merge loses no reading": _spoil("view", {"how": "merge"}, readings=[]),
    "D36 a verdict outlasts a merge": _unconfirm_all("view", how="merge"),
    "D36 any order merges alike": _spoil("view", {"how": "merge"}, sources=[]),
    "D36 only rival orders conflict": _spoil("merge", {"may_conflict": False}, status=1, output="CONFLICT"),
    "D37 a copy is whole, or known not to be": _spoil("view", {"how": "copy"}, check=0, readings=[]),
    "D37 an export names what damage has cost": _spoil(
        "view", {"how": "copy"}, check=1, status=0, said="", readings=[]
    ),
    "D38 a sound archive is called whole": _spoil("tended", {}, check=1),
    "D39 a merged backup restores all": _spoil("view", {"how": "restore"}, sources=[]),
    "O15 an upgrade keeps earlier verdicts": lambda record: (
        _last(record, "upgrade") and _unconfirm_all("export")(record)
    ),
    "O15 an upgrade loses no reading": lambda record: _last(record, "upgrade") and _withhold(0)(record),
    "X24 an export into an earlier one is as a new one": _spoil("tended", {}, differing=["hours.csv"]),
}
MUTATIONS = OF_CLIENTS | {
    "B1 a current quorum gives the window": _drop_from_exports,
    "B12 every reading of a sound flash is home in the end": _withhold(-60),
    "C1 a fate is final": _take_a_seal_back,
    "C2 any quorum decodes": _halve_the_probes,
    "C4 never silently dropped": lambda record: _seal(record).update(state="unknown"),
    "C5 ids are unique": lambda record: record.events.append(_accepted(record)),
    "C6 a reading that is nowhere else comes home": _lose_a_pending_reading,
    "C6 nothing expires": _expire,
    "C6 only a held or fetched pending reading is erased": _tell_of_a_new_reading(erased=True),
    "C7 never a wrong value": _change_a_value,
    "C8 a current quorum makes the window complete": _unconfirm(-2),
    "C8 complete lacks no sealed reading": _drop_from_exports,
    "C9 a reading's time": _misdate,
    "C11 frames": _burst,
    "C13 seals in time": _never_seal,
    "C16 current again in time": lambda record: _last(record, "flight")["visits"].update({"0": "behind"}),
    "C30 no lone mote is called a twin": lambda record: _last(record, "flight")["facts"].update(twins=[1]),
    "C32 a source gives all that it keeps, from before the window": _withhold(0),
    "C32 a source gives all that it keeps, of the window": _withhold(-60),
    "C33 a mote refuses only with many readings that are not fetched": _refuse_twice,
    "C34 pending readings outlive their source": lambda record: (
        _never_seal(record),
        _halve_the_probes(record),
    ),
    "C47 a fetched reading is in an archive": _tell_of_a_new_reading(fetched=True),
    "C48 a misread that has passed costs no fate": _forget_after_a_misread,
    "D4 fly's exit status": _turn_the_exit,
    "D5 the archive loses nothing": lambda record: _last(record, "export")["readings"].pop(0),
    "D9 every hour is shown": lambda record: _last(record, "export")["hours"].pop(1),
    "D9 a verdict is dated": _redate(-1, 0),
    "D10 a verdict lasts": _redate(0, 4),
    "D10 an hour stays complete": _unconfirm_the_oldest_of_the_last_flight,
    "D24 a deadline is true": _put_the_deadline_off,
    "D24 a flight over all puts the deadline off": _leave_the_deadline,
    "D29 a missing reading is named, or in a silence": _withhold(-60),
    "D29 a sound source is not silent": _name_a_short_silence,
    "D29 an offer that was not taken is in a silence": _answer_otherwise(down=1),
    "D30 a refusal is named, or in a silence": _answer_otherwise(refused="no room"),
    "D30 no refusal is made up": _name_a_source("refused", "9999"),
    "D30 refusals are counted": _answer_otherwise(refused="no room"),
    "D31 a flight names the refusals of its window": _name_a_source("refused", "1"),
    "D31 an hour shows its sources' troubles": _name_a_source("refused", "1"),
    "D32 calm hours between flights are complete": _unconfirm(-2),
    "D33 restarts in turn cost no verdict": _restart_in_turn,
    "D34 consecutive readings leave no silence": _name_a_short_silence,
    "D34 each hole in the numbers is counted": _withhold(-60),
    "D34 no missing reading is made up": _name_a_source("missing", "1"),
    "D40 another team's visit is noticed": _overlook_a_team,
    "D40 the only archive misses no flight": _miss_a_flight_that_never_flew,
    "D45 a corrected time is true": _mark("corrected", off=0.03),
    "D45 a sound clock's times have no mark": _doubt_every_time,
    "D45 a time in doubt lies within its bounds": _mark("in doubt", earliest=0.03),
    "D45 after a visit, a time is true or marked": _mark("stamped", off=0.03),
    "D45 the bounds are no wider than the visits": _doubt_every_time,
    "D46 a flight says that nothing seals": _never_seal,
    "D46 a mote that is `not_sealing` has waited": _cry_wolf,
    "D46 no flight says `not_sealing` while readings seal": _cry_wolf,
    "S14 a full mote's status says so": _refuse_twice,
    "S17 the status's exit": _spoil("status", {"status": 0}, status=1),
    "S22 another board sends the mesh nothing": _send_as_a_stranger,
    "S22 another board says why": _run_a_stranger(said=""),
    "S22 another board accepts no reading": _run_a_stranger(reply={"reading": "0-0"}),
    "S27 a mote says that nothing seals": _never_seal,
    "S27 a mote that says `nothing seals` has waited": _cry_wolf,
    "S27 no mote says `nothing seals` while its readings seal": _cry_wolf,
    "no crash or hang": lambda record: record.logs.update(planted="Traceback"),
}


def is_caught(record, name):
    """None if the record has no such client."""
    try:
        MUTATIONS[name](mutant := copy.deepcopy(record))
    except IndexError:
        if name in OF_CLIENTS:
            return None
        raise
    return name in judge(mutant)[1]


def report_mutations(record, ids=""):
    """Whether each was caught. One can be missed only because the record does not owe what it spoils.

    `ids` chooses some by how their names begin, as in "G,H2". The record must be clean of those.
    """
    starts = tuple(ids.split(","))
    if breaches := [name for name in judge(record)[1] if name.startswith(starts)]:
        print(f"The record is not clean: {'; '.join(breaches)}")
        return False
    caught = {name: is_caught(record, name) for name in MUTATIONS if name.startswith(starts)}
    for name, is_seen in caught.items():
        print({True: "caught", False: "MISSED", None: "no such client"}[is_seen], name)
    return False not in caught.values()
