"""Promises 1 and 7: a seal has its holders, and comes in time.

No deadline is owed under overload, or once the key or the motes have been changed. On UDP a busy machine
makes seals late. The co-processors' time waits for the daemons, so trust the deadlines there.
"""

from collections import defaultdict
from math import inf

_URGENT_HOURS = 3 / 60
_UPKEEP = {"--new-key", "--retire", "--recover"}


def holders_were_alive(history):
    for one in history.sealed_before(inf):
        others = [mote for mote in history.motes - {one.mote} if _was_up(history, mote, one.t0, one.sealed_t)]
        yield "C1 enough holders were alive", len(others) >= history.survey.holders, one.id


def seals_come_in_time(history):
    """A mote counts as silent if it had any fault from an hour before a reading to three hours after."""
    survey, motes, until = history.survey, history.motes, _owed_until(history)
    owed = defaultdict(list)  # by the case's name and the deadline in hours
    for one in history.readings.values():
        near = [
            fault for fault in history.of["fault"] if fault["h0"] < one.h0 + 3 and fault["h1"] > one.h0 - 1
        ]
        silent = {mote for fault in near for mote in fault["motes"]}
        living = {mote for mote in motes - silent if history.destroyed.get(mote, inf) > one.h0 + 3}
        can_seal = len(living) > survey.holders and 3 * len(silent) <= 2 * survey.quorum
        if can_seal and one.mote in living and one.h0 + 3 < until:
            is_beside = survey.all_urgent > 0 and one.mote >= survey.all_urgent
            name = (
                "U3 a sensor that marks everything makes no other late" if is_beside else "C13 seals in time"
            )
            owed[name, 1.5 if 6 * len(silent) <= survey.quorum else 3].append(one)
    for (name, hours), readings in owed.items():
        late = [f"{one.id}@{one.h0:.1f}" for one in readings if history.last_pending(one) > one.h1 + hours]
        text = f"{len(late)} of {len(readings)} took over {hours} hours: {late[:12]}"
        yield name, len(late) <= 0.01 * len(readings) + 1, text


def an_urgent_reading_seals_at_once(history):
    """The conditions are those of docs/promises.md, for up to 25 motes."""
    survey, first = history.survey, history.flights[0].facts if history.flights else None
    spare = first and first["next_flight"]["flash_until"] - first["at"] - survey.window
    if not first or spare < 12 or len(history.motes) > 25 or survey.k > 30 * len(history.motes):
        return
    urgent = [one for one in [*history.readings.values(), *history.unanswered.values()] if one.is_urgent]
    for one in urgent if not survey.all_urgent else ():
        since, due = one.h0 - 1, one.h1 + _URGENT_HOURS
        upsets = history.of["fault"] + history.of["flight"] + history.of["start"]
        is_calm = not any(event["h0"] <= due and since <= event["h1"] for event in upsets)
        is_alone = not any(since <= other.h1 and other.h0 <= due for other in urgent if other is not one)
        if is_calm and is_alone and one.id and due < _owed_until(history):
            text = f"{one.id} of hour {one.h1} is pending at {history.last_pending(one)}"
            yield "U2 an urgent reading seals within 3 minutes", history.last_pending(one) <= due, text


def a_backlog_seals(history):
    until = _owed_until(history)
    for one in history.readings.values():
        pending = history.last_pending(one)
        healed = max((fault["h1"] for fault in history.of["fault"] if fault["h0"] < pending), default=-inf)
        is_lost = history.is_erased(one) and history.at(
            "loss", one.mote, one.t0
        )  # only fates.txt knows of it
        if one.h0 < healed and pending < until and not is_lost:
            text = f"{one.id} of hour {one.h0} is pending at {pending}"
            yield "C14 a backlog seals", pending <= healed + max(6, 2 * (healed - one.h0)), text


def sealing_goes_on_in_the_end(history):
    """A run ends with a roll call, some calm hours and a last flight."""
    if history.of["end"] and not history.is_overloaded():
        calm = history.launched[-2].h1 + 1
        for one in history.readings.values():
            if calm < one.h0 < calm + 2.5:
                yield "C14 sealing goes on in the end", one.sealed_t < inf, f"{one.id} of hour {one.h0}"


def _was_up(history, mote, since, until):
    kills = [event for event in history.at("kill", mote) if event["t1"] < since]
    return len(history.at("start", mote, until=until)) > len(kills) or not (
        kills or history.at("start", mote)
    )


def _owed_until(history):
    changes = [flight.h0 for flight in history.launched if _UPKEEP & set(flight.options)]
    return 0 if history.is_overloaded() else min([history.last_hour, *changes])


RULES = (
    holders_were_alive,
    seals_come_in_time,
    an_urgent_reading_seals_at_once,
    a_backlog_seals,
    sealing_goes_on_in_the_end,
)
