"""`fly` and `sensor status` raise an alarm exactly when the record shows its cause.

A sensor learns of a seal only when it asks. So a reading sealed between the last `pending` that it was told
and the first `sealed`, and an alarm is judged only where that leaves no doubt.
"""

from collections import defaultdict

from checks.exits import says_to_come_back

_WAIT_HOURS = 3
_SLACK_HOURS = 0.05  # for a clock that is right to a minute, and a stamp that is rounded down
_ROUND_HOURS = 0.5  # a source may learn of its seal so much later than the motes that voted
_UNDO_A_SEAL = "wipe rollback flip blocks misread disk flaky twin upgrade"


def a_flight_exits_as_it_should(history):
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        facts = flight.facts
        has_fallen_short = bool(facts["open_gaps"] or not facts["has_a_cover"] or says_to_come_back(facts))
        yield "D4 fly's exit status", flight.status == has_fallen_short or flight.mishap, flight.where


def a_flight_knows_whether_readings_seal(history):
    readings = _by_mote(history)
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        take_off_h, named = history.hour_at(flight.take_off_t), flight.facts["not_sealing"]
        calm = [mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote)]
        if named:
            given = (one for mote in calm for one in readings[mote] if one.id in flight.rows)
            sealed = [
                one.id for one in given if one.sealed_t < flight.take_off_t and _is_fresh(one, flight.h1)
            ]
            yield (
                "D46 no flight says `not_sealing` while readings seal",
                not sealed,
                f"{flight.where}: {sealed[:3]}",
            )
        for mote in named:
            holds = any(
                _may_have_waited(history, one, flight.h1, flight.take_off_t) for one in readings[mote]
            )
            yield "D46 a mote that is `not_sealing` has waited", holds, f"{flight.where}: mote {mote}"
        has_new_roster = (flight.facts["roll_call"] or {}).get("stands")
        if (
            flight.is_clean
            and not has_new_roster
            and not _may_seal(history.readings.values(), take_off_h, flight.t1)
        ):
            for mote in calm:
                if any(_has_waited(history, one, take_off_h, flight.t1) for one in readings[mote]):
                    yield (
                        "D46 a flight says that nothing seals",
                        mote in named,
                        f"{flight.where}: mote {mote}",
                    )


def a_status_knows_whether_readings_seal(history):
    readings = _by_mote(history)
    for status in history.of["status"]:
        own, (t0, t1, h0, h1) = readings[status["mote"]], map(status.get, ("t0", "t1", "h0", "h1"))
        text = f"mote {status['mote']} at hour {h0}: {status['troubles']}"
        if "status" in status:
            yield "S17 the status's exit", status["status"] == bool(status["troubles"]), text
        if is_said := any(trouble.startswith("nothing seals") for trouble in status["troubles"]):
            holds = any(_may_have_waited(history, one, h1, t0) for one in own)
            yield "S27 a mote that says `nothing seals` has waited", holds, text
            if not history.faults(_UNDO_A_SEAL, status["mote"], until=t1):
                sealed = [one.id for one in own if one.sealed_t < t0 and _is_fresh(one, h1)]
                yield (
                    "S27 no mote says `nothing seals` while its readings seal",
                    not sealed,
                    f"{text} {sealed[:3]}",
                )
        if any(_has_waited(history, one, h0, t1) for one in own) and not _may_seal(own, h0, t1):
            yield "S27 a mote says that nothing seals", is_said, text


def a_flight_knows_its_own_visits(history):
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        others = history.of["team flight"] + history.of["archive"] + history.of["earlier flight"]
        has_missed = flight.facts["has_missed_a_flight"]
        if not any(event["t0"] < flight.t1 for event in others):
            yield "D40 the only archive misses no flight", not has_missed, flight.where
        for other in history.of["team flight"] if flight.is_clean else ():
            is_last = other["t1"] < flight.t0 and not any(
                other["t1"] < event["t0"] < flight.t0 for event in history.of["flight"] + history.of["merge"]
            )
            shared = [
                mote
                for mote, state in other["visits"].items()
                if state != "silent" and history.is_calm_visit(flight, int(mote))
                if not history.at("fault", int(mote), other["t0"], flight.t1)
            ]
            if is_last and shared:
                is_said = has_missed or flight.facts["has_old_record"] or history.met_all(flight)
                yield "D40 another team's visit is noticed", is_said, flight.where


def _by_mote(history):
    readings = defaultdict(list)
    for one in [*history.readings.values(), *history.unanswered.values()]:
        readings[one.mote].append(one)
    return readings


def _is_fresh(one, hour):
    """It was taken within the wait before that hour."""
    return one.h0 > hour - _WAIT_HOURS + _SLACK_HOURS


def _has_waited(history, one, hour, real):
    """Its daemon had run for three hours with it by that hour, and it was pending after that real time."""
    later = next((fate for fate in one.fates if fate["t0"] > real), {})
    if one.sealed_t <= real or later.get("state") != "pending" or later.get("erased"):
        return False
    kills, starts = (history.at(kind, one.mote, one.t1, real) for kind in ("kill", "start"))
    down = sum(start["h1"] - kill["h0"] for kill, start in zip(kills, starts, strict=False))
    return len(kills) <= len(starts) and hour - one.h1 - down > _WAIT_HOURS + _SLACK_HOURS


def _may_have_waited(history, one, hour, real):
    is_old = one.h0 < hour - _WAIT_HOURS + _SLACK_HOURS
    return is_old and (one.sealed_t > real or bool(history.faults(_UNDO_A_SEAL, one.mote, one.t0, real)))


def _may_seal(readings, hour, real):
    """Whether any of them may have sealed between three hours before that hour and that real time."""
    since = hour - _WAIT_HOURS - _ROUND_HOURS
    return any(
        one.t0 < real
        and one.sealed_h > since
        and not any(fate["state"] == "pending" and real < fate["t0"] < one.sealed_t for fate in one.fates)
        for one in readings
    )


RULES = (
    a_flight_exits_as_it_should,
    a_flight_knows_whether_readings_seal,
    a_status_knows_whether_readings_seal,
    a_flight_knows_its_own_visits,
)
