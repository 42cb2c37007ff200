"""Promise 3: what a sensor is told of its readings."""

from collections import Counter

_LONG_PAUSE_S = 50  # real, or of the survey's time if the offer has no uptime_s (docs/formats.md)
_PENDING_MIN = 64  # that any mote has room for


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
    """A full flash, a disk that has failed, a twin, or a long pause in which the request was waiting."""
    reply, mote = submit["reply"], submit["mote"]
    if reply.get("refused", "").startswith("another board"):
        return history.faults("twin", mote, submit["t0"], submit["t1"])
    if reply.get("held_up"):
        pauses = history.faults("pause", mote, submit["t0"], submit["t1"])
        least_s = _LONG_PAUSE_S / (history.survey.speed if submit.get("is_undated") else 1)
        return any(pause["t1"] - pause["t0"] > least_s for pause in pauses)
    return "no room" in reply.get("refused", "") or history.at("disk", mote, until=submit["t1"])


def fates(history):
    window = history.survey.window
    for one in history.readings.values():
        final = None
        for fate in one.fates:
            state, age, span = fate["state"], fate["h1"] - one.h0, (one.mote, one.t0, fate["t1"])
            text = f"{one.id}, taken at hour {one.h0}, is {state} at hour {fate['h1']}"
            is_lost = any(loss.get("bits") != 1 for loss in history.at("loss", *span))  # one bit is mended
            has_jumped = history.at("jump", *span)
            if not is_lost:
                yield "C4 never silently dropped", state != "unknown", text
                yield "C1 a fate is final", final in (None, state), f"{text}, after {final}"
            if state == "expired" and not final and not has_jumped:
                yield "C6 no early expiry", age >= window, text
            if not final:
                is_short = state == "expired" and _most_waiting(history, one, fate) >= _PENDING_MIN
                yield "C6 time alone expires nothing", state != "expired" or is_short, text
            final = final or (state if state in ("sealed", "expired") else None)


def _most_waiting(history, one, fate):
    """Its mote's readings of up to then, but for those known to have sealed before it could expire."""
    due = one.h0 + history.survey.window
    own = (other for other in history.readings.values() if other.mote == one.mote and other.t0 <= fate["t1"])
    return sum(
        not any(told["state"] == "sealed" and told["h1"] < due for told in other.fates) for other in own
    )


def pending_readings_reach_the_drone(history):
    for flight in history.flights:
        for one in history.readings.values():
            if one.t1 < flight.take_off_t and flight.state_of(one.mote) == "current":
                later = next((fate["state"] for fate in one.fates if fate["t0"] > flight.t1), None)
                if later == "pending" and not history.faults(
                    "rollback disk flaky flip blocks", one.mote, one.t0
                ):
                    name = "C5 a visited source gives its pending readings"
                    yield name, one.id in flight.rows, f"{flight.where}: {one.id}"


RULES = submissions, fates, pending_readings_reach_the_drone
