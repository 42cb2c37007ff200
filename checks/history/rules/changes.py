"""`survey change`: flights hand the new settings to running motes, and promise no window too soon.

The other rules hold the survey to the longer window from the flight that first promised it.
"""


def a_visit_hands_the_change_over(history):
    for change, flight in _flights_after_a_change(history):
        told = flight.change or {"motes_with": [], "motes_without": history.motes}
        for mote in map(int, flight.visits):
            if history.is_calm_visit(flight, mote):
                text = f"{flight.where}: mote {mote}"
                yield "O31 a visit hands a change over", mote not in told["motes_without"], text
        for mote in told["motes_with"]:
            holds = _may_have_it(history, mote, change, flight)
            yield "O31 a mote that is said to have a change has it", holds, f"{flight.where}: mote {mote}"


def the_window_waits_for_every_mote(history):
    for change, flight in _flights_after_a_change(history):
        is_promised = history.window_told_by(flight) >= change["window"]
        if change["window"] > history.survey.window and is_promised:
            for mote in _never_written_off(history, flight):
                holds = _may_have_it(history, mote, change, flight)
                yield "O32 a longer window waits for every mote", holds, f"{flight.where}: mote {mote}"
        if flight.before and history.window_told_by(flight) < history.window_told_by(flight.before):
            motes = flight.change["motes_without"]
            holds = any(history.at("loss", mote, until=flight.t1) for mote in motes)
            holds = holds or _may_have_lost_it_too(history, motes, flight)
            yield "O32 a longer window lapses only for a mote that has lost it", holds, flight.where
        if history.met_all(flight):
            yield "O32 a flight over all motes promises the new window", is_promised, flight.where


def _flights_after_a_change(history):
    for change in history.of["change"]:
        yield from ((change, one) for one in history.flights if one.has_landed and one.t0 > change["t1"])


def _may_have_it(history, mote, change, flight):
    """A flight has been within its reach since the change, and its log tells of new settings.

    One that was provisioned after the change has the new rate from its folder.
    """
    is_provisioned = history.survey.by_restart or history.at("board", mote, change["t1"])
    if is_provisioned and change["window"] == history.survey.window:
        return True
    since = [one for one in history.launched if change["t1"] < one.t0 <= flight.t0]
    was_met = any(one.mishap or not one.has_landed or one.state_of(mote) != "silent" for one in since)
    is_logged = mote < history.survey.micro or "Resized" in history.record.logs.get(f"{mote}.log", "")
    return was_met and is_logged


def _may_have_lost_it_too(history, motes, flight):
    """The flight missed some of these motes, and met one that was wiped or rolled back after a change."""
    since = history.of["change"][0]["t1"]
    met = [mote for mote in history.motes if flight.state_of(mote) != "silent"]
    losses = {loss["how"] for mote in met for loss in history.at("loss", mote, since, flight.t1)}
    return bool(losses & {"wipe", "rollback"} and set(motes) - set(met))


def _never_written_off(history, flight):
    """Of the first motes, those that have answered every roll call so far, and are not retired."""
    calls = [
        one
        for one in history.launched
        if one.t0 <= flight.t0 and {"--roll-call", "--new-key"} & set(one.options)
    ]
    motes = range(history.survey.motes)
    return [mote for mote in motes if all(call.state_of(mote) != "silent" for call in calls)]


RULES = a_visit_hands_the_change_over, the_window_waits_for_every_mote
