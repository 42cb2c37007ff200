"""Promises 4 and 5: each value and time that an export gives, against what was sent."""

from math import inf

_SPOIL_A_VISIT = "disk flaky kill term pause cut blackout rolling move outage misread"
_LOOSE_SETTING_S = 0.3  # real


def values(history):
    tables = [(flight.where, flight.export["readings"]) for flight in history.flights]
    tables += [(f"probe at hour {probe['h0']:.2f}", probe["readings"]) for probe in history.of["probe"]]
    tables += [(view["folder"], view["readings"]) for view in history.side_exports()]
    seen = set()
    for where, rows in tables:
        yield "X1 each reading once", len({row["reading"] for row in rows}) == len(rows), where
        for row in rows:
            if (key := (row["reading"], row["mote"], row["at"], row["payload"])) not in seen:
                seen.add(key)
                yield from _value(history, row, where)


def _value(history, row, where):
    one = history.readings.get(row["reading"]) or history.unanswered.get(row["payload"])
    if not one and not history.of["end"]:
        return  # its submission may not be on record yet
    is_true = one and (one.payload, one.mote) == (row["payload"], int(row["mote"]))
    yield "C7 never a wrong value", is_true, f"{where}: {row}"
    if is_true:
        yield from _time(history, one, float(row["at"]))


def _time(history, one, at):
    if history.survey.coprocessor and history.faults("cut emulator", one.mote, until=one.t1):
        return  # it may be on the system's clock, which the emulator's does not follow
    error = max(one.h0 - at, at - one.h1, 0)
    allowed = _error_allowed(history, one, ("wipe", "rollback"))
    is_by_damage = (
        allowed < error <= _error_allowed(history, one, ("wipe", "rollback", "blocks", "flip", "misread"))
    )
    name = "C9 a reading's time" + ", after damage" * is_by_damage
    yield name, error <= allowed, f"{one.id}, taken at hour {one.h0}, is dated {at}"


def _error_allowed(history, one, undoing):
    """In hours: a minute, and its clock's jumps since a setting that no loss of these kinds has undone."""
    losses = history.at("loss", one.mote, until=one.t1)
    undone = max((loss["t0"] for loss in losses if loss["how"] in undoing), default=-inf)
    settings = [
        flight.t0
        for flight in history.launched
        if undone < flight.t0 and flight.t1 < one.t0 and flight.has_set_the_clock_of(one.mote)
        if not history.faults(_SPOIL_A_VISIT, one.mote, flight.t0, flight.t1)
    ]
    jumps = history.at("jump", one.mote, until=one.t1)
    loose = _LOOSE_SETTING_S * history.survey.speed / 3600 if jumps else 0
    since = max(settings, default=-inf)
    return sum(abs(jump["hours"]) for jump in jumps if jump["t1"] >= since) + loose + 1 / 60


RULES = (values,)
