"""What a landslide may cost: the readings of its last minutes, and two hours after the roll call."""

from bisect import bisect_right
from itertools import pairwise

_SPREADING_HOURS = 1.5
_STEADY_HOURS = 1  # for which a mote has had no fault
_BACKLOG_HOURS = 2
_SURGE_HOURS, _URGENT_SURGE_HOURS = 15 / 60, 5 / 60
_SURGE_TIMES_K, _SURGE_READINGS_MAX, _SURGE_MOTES_MAX = 5, 1_200, 25
_SURGE_ROOM_TIMES = 8  # of the readings of the last window


def readings_spread_in_90_minutes(history):
    """To a probe of a quorum of other motes, the source has just died."""
    survey, owed, lost = history.survey, 0, []
    for probe in history.of["probe"] if not history.is_overloaded() and not survey.columns else ():
        found, motes, taken_h = (
            {row["reading"] for row in probe["readings"]},
            probe["visited"],
            probe["taken"][1],
        )
        for one in history.readings.values() if len(motes) >= survey.quorum else ():
            is_due = taken_h - history.window_at(taken_h) < one.h0 and one.h1 + _SPREADING_HOURS < probe["h0"]
            is_due &= one.sealed_t > probe["t1"] and one.mote not in motes
            since = one.h0 - _STEADY_HOURS
            if is_due and not any(history.faults_in(mote, since, taken_h) for mote in (one.mote, *motes)):
                owed += 1
                lost += [f"{one.id}@{one.h0:.1f} at {probe['h0']:.1f}"] * (one.id not in found)
    yield from _share("C49 pending readings spread in 90 minutes", lost, owed, 99)


def a_backlog_seals_soon_after_the_roll_call(history):
    for slide in history.landslides if not history.is_overloaded() else ():
        calls = (one for one in history.launched if one.has_landed and slide["h0"] < one.h0 < slide["h1"])
        call = next((one for one in calls if (one.facts.get("roll_call") or {}).get("stands")), None)
        if slide.get("end") == "rollcall" and call:
            due, roster = call.h1 + _BACKLOG_HOURS, history.motes - set(slide["motes"])
            silent = {mote for mote in roster if history.faults_in(mote, call.h0 - _STEADY_HOURS, due)}
            owed = [
                one
                for one in history.readings.values()
                if slide["h0"] < one.h0 < call.h0 and one.mote in roster - silent
                if one.mote not in (away := silent | _lacking(history, one, roster, call))
                if 6 * len(away) <= history.survey.quorum
            ]
            late = [one.id for one in owed if history.last_pending(one) > due]
            yield from _share("C50 a backlog seals two hours after the roll call", late, len(owed), 99)


def _lacking(history, one, roster, call):
    return {
        mote
        for mote in roster
        if history.faults_in(mote, one.h0, one.h1 + _SPREADING_HOURS)
        or history.at("loss", mote, one.t0, call.t1)
    }


def a_surge_seals_in_minutes(history):
    if len(history.motes) > _SURGE_MOTES_MAX or history.survey.columns or not history.flights:
        return
    hours = sorted(event["h0"] for event in history.of["submit"])
    upsets = history.of["fault"] + history.of["flight"] + history.of["start"]
    surging = [
        one
        for one in history.readings.values()
        if _is_in_a_surge(history, hours, one.h0) and one.h1 + _SURGE_HOURS < history.last_hour
        if not any(
            event["h0"] <= one.h1 + _SURGE_HOURS and one.h0 - _STEADY_HOURS <= event["h1"] for event in upsets
        )
    ]
    late = [one.id for one in surging if history.last_pending(one) > one.h1 + _SURGE_HOURS]
    yield from _share("U6 a surge seals within 15 minutes", late, len(surging), 99)
    urgent = [one for one in surging if one.is_urgent]
    late = [one.id for one in urgent if history.last_pending(one) > one.h1 + _URGENT_SURGE_HOURS]
    yield from _share("U6 a surge's urgent readings seal within 5 minutes", late, len(urgent), 95)


def _is_in_a_surge(history, hours, hour):
    """`hours` has that of every offer, in order. The first flight says for how long a flash has room at k."""
    survey, first = history.survey, history.flights[0].facts
    edges = [bisect_right(hours, hour - sixths / 6) for sixths in range(7)]
    rates = [6 * (later - earlier) for later, earlier in pairwise(edges)]
    spare = (first["next_flight"]["flash_until"] - first["at"] - survey.window) * survey.k
    has_room = _SURGE_ROOM_TIMES * (edges[0] - bisect_right(hours, hour - survey.window)) <= spare
    return has_room and _SURGE_TIMES_K * survey.k <= min(rates) and max(rates) <= _SURGE_READINGS_MAX


def _share(name, missed, owed, percent):
    if owed:
        yield name, 100 * len(missed) <= (100 - percent) * owed, f"{len(missed)} of {owed}: {missed[:9]}"


RULES = readings_spread_in_90_minutes, a_backlog_seals_soon_after_the_roll_call, a_surge_seals_in_minutes
