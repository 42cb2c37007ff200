"""Promise 3: a source erases a reading only on proof, and otherwise refuses new ones aloud."""

from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from math import inf

_FEW_READINGS = 40  # fewer than one segment of the flash holds


def fetched_is_true(history):
    archived = history.archived_since()
    for one in history.readings.values():
        if told := [fate for fate in one.fates if fate.get("fetched")]:
            text = f"{one.id} at hour {told[0]['h1']}"
            yield "C47 a fetched reading is in an archive", archived.get(one.id, inf) < told[0]["t1"], text


def what_is_nowhere_else_comes_home(history):
    """However full its source is, whatever its clock did, and after any misread or failure of its disk."""
    archived = history.archived_since()
    for flight in history.flights:
        visited = {mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote)}
        for one in history.readings.values():
            if one.mote in visited and one.t1 < flight.take_off_t <= archived.get(one.id, inf):
                later = next((fate["state"] for fate in one.fates if fate["t0"] > flight.t1), "sealed")
                if (
                    later != "sealed"
                    and one.sealed_t > flight.t1
                    and _has_kept_its_flash(history, one, flight.t1)
                ):
                    text = f"{flight.where}: {one.id} of hour {one.h0}"
                    yield "C6 a reading that is nowhere else comes home", one.id in flight.rows, text
    for one in history.readings.values() if history.of["end"] else ():
        if _has_kept_its_flash(history, one, inf) and one.t1 < history.launched[-1].t0:
            yield (
                "B12 every reading of a sound flash is home in the end",
                one.id in archived,
                f"{one.id}@{one.h0}",
            )


def a_misread_costs_no_fate(history):
    """Once it has passed. The other rules take a misread for damage, which excuses more."""
    for one in history.readings.values():
        misreads = history.faults("misread", one.mote, one.t0)
        for fate in one.fates if misreads else ():
            is_over = all(fault["t1"] < fate["t0"] or fate["t1"] < fault["t0"] for fault in misreads)
            if is_over and misreads[0]["t1"] < fate["t0"] and _has_kept_its_flash(history, one, fate["t1"]):
                holds = fate["state"] == "sealed" or (
                    fate["state"] == "pending" and fate["t0"] < one.sealed_t
                )
                text = (
                    f"{one.id} of hour {one.h0}, sealed by {one.sealed_h}, is {fate['state']} at {fate['h1']}"
                )
                yield "C48 a misread that has passed costs no fate", holds, text


def _has_kept_its_flash(history, one, until):
    return all(loss["how"] in ("misread", "added") for loss in history.at("loss", one.mote, one.t0, until))


def a_full_mote_says_so(history):
    """Its status is judged between two refusals, since room may come back at any moment."""
    offers = defaultdict(list)
    for submit in history.of["submit"]:
        offers[submit["mote"]].append(submit)
    for mote, own in offers.items():
        statuses = history.at("status", mote)
        for first, second in filter(lambda pair: all(map(_finds_no_room, pair)), pairwise(own)):
            start = bisect_left(statuses, first["t1"], key=lambda status: status["t1"])
            for status in statuses[start : start + 1]:
                is_between = first["t1"] <= status["t0"] and status["t1"] <= second["t0"]
                if is_between and not history.at("kill", mote, first["t0"], second["t1"]):
                    is_said = any("flash is full" in trouble for trouble in status["troubles"])
                    text = f"mote {mote} at hour {status['h0']}: {status['troubles']}"
                    yield "S14 a full mote's status says so", is_said, text


def a_visit_makes_room(history):
    """Shares never take all the room, and a visit fetches all the mote's own readings."""
    accepted = defaultdict(list)
    for one in history.readings.values():
        accepted[one.mote].append(one)
    for submit in filter(_finds_no_room, history.of["submit"]):
        mote, now = submit["mote"], submit["t1"]
        if history.at("loss", mote, until=now) or history.at("disk", mote, until=now):
            continue  # damage may keep any number of segments
        visits = (
            one for one in history.flights if one.t1 < submit["t0"] and history.is_calm_visit(one, mote)
        )
        since = max((visit.take_off_t for visit in visits), default=-inf)
        count = sum(since <= one.t1 and one.t0 <= now for one in accepted[mote])
        text = f"mote {mote} at hour {submit['h0']} has taken {count} since its last visit"
        yield "C33 a mote refuses only with many readings that are not fetched", count >= _FEW_READINGS, text


def _finds_no_room(submit):
    return "no room" in submit["reply"].get("refused", "")


RULES = (
    fetched_is_true,
    what_is_nowhere_else_comes_home,
    a_misread_costs_no_fate,
    a_full_mote_says_so,
    a_visit_makes_room,
)
