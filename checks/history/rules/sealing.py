"""Promises 1 and 7: a seal has its holders, and comes in time.

No deadline is owed under overload, or once the key or the motes have been changed. On UDP a busy machine
makes seals late. The co-processors' time waits for the daemons, so trust the deadlines there.
"""

from collections import defaultdict
from math import inf

_UPKEEP = {"--new-key", "--retire", "--recover"}


def holders_were_alive(history):
    for one in history.sealed_before(inf):
        others = [
            mote for mote in _motes(history) - {one.mote} if _was_up(history, mote, one.t0, one.sealed_t)
        ]
        yield "C1 enough holders were alive", len(others) >= history.survey.holders, one.id


def seals_come_in_time(history):
    """A mote counts as silent if it had any fault from an hour before a reading to three hours after."""
    survey, motes, until = history.survey, _motes(history), _owed_until(history)
    owed = defaultdict(list)  # by the deadline in hours
    for one in history.readings.values():
        near = [
            fault for fault in history.of["fault"] if fault["h0"] < one.h0 + 3 and fault["h1"] > one.h0 - 1
        ]
        silent = {mote for fault in near for mote in fault["motes"]}
        can_seal = len(motes - silent) > survey.holders and 3 * len(silent) <= 2 * survey.quorum
        if can_seal and one.mote not in silent and one.h0 + 3 < until:
            owed[1.5 if 6 * len(silent) <= survey.quorum else 3].append(one)
    for hours, readings in owed.items():
        late = [f"{one.id}@{one.h0:.1f}" for one in readings if _last_pending(one) > one.h1 + hours]
        text = f"{len(late)} of {len(readings)} took over {hours} hours: {late[:12]}"
        yield "C13 seals in time", len(late) <= 0.01 * len(readings) + 1, text


def a_backlog_seals(history):
    until = _owed_until(history)
    for one in history.readings.values():
        pending = _last_pending(one)
        healed = max((fault["h1"] for fault in history.of["fault"] if fault["h0"] < pending), default=-inf)
        if one.h0 < healed and pending < until:
            text = f"{one.id} of hour {one.h0} is pending at {pending}"
            yield "C14 a backlog seals", pending <= healed + max(6, 2 * (healed - one.h0)), text


def sealing_goes_on_in_the_end(history):
    """A run ends with a roll call, some calm hours and a last flight."""
    if history.of["end"] and not history.is_overloaded():
        calm = history.launched[-2].h1 + 1
        for one in history.readings.values():
            if calm < one.h0 < calm + 2.5:
                yield "C14 sealing goes on in the end", one.sealed_t < inf, f"{one.id} of hour {one.h0}"


def _motes(history):
    return {event["mote"] for event in history.of["board"]}


def _was_up(history, mote, since, until):
    kills = [event for event in history.at("kill", mote) if event["t1"] < since]
    return len(history.at("start", mote, until=until)) > len(kills) or not (
        kills or history.at("start", mote)
    )


def _last_pending(one):
    return max((f["h0"] for f in one.fates if f["state"] == "pending" and f["t1"] < one.sealed_t), default=0)


def _owed_until(history):
    changes = [flight.h0 for flight in history.launched if _UPKEEP & set(flight.options)]
    return 0 if history.is_overloaded() else min([history.last_hour, *changes])


RULES = holders_were_alive, seals_come_in_time, a_backlog_seals, sealing_goes_on_in_the_end
