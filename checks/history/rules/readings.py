"""Promise 3: what a sensor is told of its readings."""

from collections import Counter

_LONG_PAUSE_S = 50  # real, or of the survey's time if the offer has no uptime_s (docs/formats.md)


def submissions(history):
    given = Counter()
    for event in history.of["submit"]:
        reply = event["reply"]
        if reading := reply.get("reading"):
            given[reading] += 1
            yield "C5 ids are unique", given[reading] == 1, reading
        if "refused" in reply or "error" in reply:
            yield "S14 a refusal has a cause", _has_a_cause(history, event), f"hour {event['h0']}: {reply}"


def _has_a_cause(history, submit):
    """A full flash, a disk that has failed or is misreading, or a long pause while the request waited."""
    reply, mote = submit["reply"], submit["mote"]
    if reply.get("held_up"):
        pauses = history.faults("pause", mote, submit["t0"], submit["t1"])
        least_s = _LONG_PAUSE_S / (history.survey.speed if submit.get("is_undated") else 1)
        return any(pause["t1"] - pause["t0"] > least_s for pause in pauses)
    hour_s = 3600 / history.survey.speed  # a mote looks at its flash again once an hour
    is_misread = history.faults("misread", mote, submit["t0"] - hour_s, submit["t1"])
    return "no room" in reply.get("refused", "") or is_misread or history.at("disk", mote, until=submit["t1"])


def fates(history):
    for one in history.readings.values():
        final = None
        for fate in one.fates:
            state, span = fate["state"], (one.mote, one.t0, fate["t1"])
            text = f"{one.id}, taken at hour {one.h0}, is {state} at hour {fate['h1']}"
            is_lost = any(loss.get("bits") != 1 for loss in history.at("loss", *span))  # one bit is mended
            if not is_lost:
                yield "C4 never silently dropped", state != "unknown", text
                yield "C1 a fate is final", final in (None, state), f"{text}, after {final}"
            yield "C6 nothing expires", state != "expired", text
            final = final or (state if state == "sealed" else None)


def pending_readings_reach_the_drone(history):
    for flight in history.flights:
        for one in history.readings.values():
            if one.t1 < flight.take_off_t and flight.state_of(one.mote) == "current":
                later = next((fate["state"] for fate in one.fates if fate["t0"] > flight.t1), None)
                if later == "pending" and not history.faults(
                    "rollback disk flaky flip blocks misread", one.mote, one.t0
                ):
                    name = "C5 a visited source gives its pending readings"
                    yield name, one.id in flight.rows, f"{flight.where}: {one.id}"


RULES = submissions, fates, pending_readings_reach_the_drone
