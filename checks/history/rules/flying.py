"""What flying on time earns: a deadline that is true, and a verdict for the hours between two flights."""

from math import floor

_TENTH = 0.1  # of an hour, to which a deadline is rounded
_HARMLESS = {"pause", "cut", "split", "lossy", "flicker"}
_RESTARTS = {"kill", "term"}
_CALL_THE_ROLL = {"--roll-call", "--new-key"}


def a_deadline_is_true(history):
    """A mote may erase a reading a window after its seal. So that bounds the deadline, if it is not home."""
    home = history.flights[-1].rows if history.flights else {}
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        due = flight.facts["next_flight"]["due_at"]
        for one in history.sealed_before(flight.t1):
            window = min(history.window_after(one.sealed_h), history.window_told_by(flight))
            is_at_stake = one.id not in flight.rows and one.sealed_h + window > flight.h1
            if is_at_stake and (one.id in home or _is_held(history, one, flight)):
                text = f"{flight.where} says hour {due}, and lacks {one.id}, sealed by {one.sealed_h}"
                yield "D24 a deadline is true", due <= one.sealed_h + window + _TENTH, text
        if history.met_all(flight):
            owed = flight.facts["at"] + history.window_told_by(flight) - _TENTH
            is_put_off = due >= owed or _awaits_a_flash(history, flight)
            yield "D24 a flight over all puts the deadline off", is_put_off, f"{flight.where} says hour {due}"


def _awaits_a_flash(history, flight):
    """It names only motes whose flash has failed since the flight before, and so may not have given all."""
    since, awaited = flight.before.t0 if flight.before else 0, flight.facts.get("awaited")
    return awaited and all(history.faults("disk flaky misread", mote, since, flight.t1) for mote in awaited)


def _is_held(history, one, flight):
    motes = [event["mote"] for event in history.of["board"] if event["t1"] < one.t0]
    return sum(not history.at("loss", mote, one.t0, flight.t1) for mote in motes) >= history.survey.quorum


def hours_between_flights_are_complete(history):
    """Whatever came before the first of two flights over all motes, such as a restart of all."""
    for flight in history.flights:
        before = flight.before
        if not before or not history.met_all(before) or not history.met_all(flight):
            continue
        if flight.h1 - before.h0 > history.window_at(flight.h0) or _may_be_off_the_roster(history, flight):
            continue
        faults = [
            fault for fault in history.of["fault"] if before.t0 < fault["t1"] and fault["t0"] < flight.t1
        ]
        restarts = [fault for fault in faults if fault["fault"] not in _HARMLESS]
        lacking = sorted(set(range(floor(before.h1) + 1, floor(flight.facts["at"]) + 1)) - flight.complete)
        text = f"{flight.where}, after hour {before.h0:.2f}: not {lacking}"
        if not restarts:
            yield "D32 calm hours between flights are complete", not lacking, text
        elif restarts == faults and _were_in_turn(history, restarts, flight):
            yield "D33 restarts in turn cost no verdict", not lacking, text


def _may_be_off_the_roster(history, flight):
    """Less than a quorum of its motes have answered every roll call, or the archive was lost or restored."""
    members = {mote for mote in map(int, flight.visits) if mote < history.survey.motes}
    for call in history.launched:
        if call.t0 < flight.t0 and _CALL_THE_ROLL & set(call.options) and call.has_landed:
            members = {mote for mote in members if call.state_of(mote) != "silent"}
    has_changed = any(event["t0"] < flight.t0 for event in history.of["archive"])
    return len(members) < history.survey.quorum or has_changed


def _were_in_turn(history, restarts, flight):
    """Each left a quorum up, and a reading was taken and sealed after it, before the next or the flight."""
    ordered = sorted(restarts, key=lambda fault: fault["t0"])
    ends = [*(fault["t0"] for fault in ordered[1:]), flight.t0]
    return all(
        fault["fault"] in _RESTARTS
        and len(history.of["board"]) - len(fault["motes"]) >= history.survey.quorum
        and any(one.t0 > fault["t1"] for one in history.sealed_before(end))
        for fault, end in zip(ordered, ends, strict=True)
    )


RULES = a_deadline_is_true, hours_between_flights_are_complete
