"""Promise 4: the archive's verdicts, as the export after each flight gives them."""

from collections import Counter
from math import floor, inf

from checks.record import ROUNDING, SETTLED


def exports_work(history):
    for flight in history.launched:
        if export := flight.export:
            yield "X1 export works", export["status"] == 0, f"{flight.where}: {export['output']}"
    for flight in history.flights:
        hours, where = flight.export["hours"], flight.where
        yield "D9 every hour is shown", [int(row["hour"]) for row in hours] == list(range(len(hours))), where
        counts = Counter(floor(float(row["at"]) + 1e-5) for row in flight.export["readings"])
        yield (
            "X1 the counts add up",
            all(int(row["readings"]) == counts[int(row["hour"])] for row in hours),
            where,
        )
        if flight.before:
            yield "D5 the archive loses nothing", flight.before.rows.keys() <= flight.rows.keys(), where


def complete_hides_nothing(history):
    for flight in history.flights:
        as_of = _as_of(flight)
        until = {int(row["hour"]): row["complete_until_flight"] for row in flight.export["hours"]}
        for one in history.readings.values():
            hours = {floor(one.h0), floor(one.h1)}
            if all(one.sealed_t < flight.take_offs.get(until.get(hour), -inf) for hour in hours):
                yield "X1 complete_until_flight is true", one.id in flight.rows, f"{flight.where}: {one.id}"
            if hours <= flight.complete and all(one.sealed_h < as_of[hour] for hour in hours):
                text = f"{flight.where}: hour {floor(one.h0)} lacks {one.id}, sealed by {one.sealed_h}"
                yield "C8 complete lacks no sealed reading", one.id in flight.rows, text


def nor_does_any_other_archive(history):
    for view in history.of["view"] + history.of["probe"]:
        as_of, found = _as_of_in(view), {row["reading"] for row in view["readings"]}
        for one in history.sealed_before(view["t0"]):
            if all(one.sealed_h < as_of.get(floor(hour), -inf) for hour in (one.h0, one.h1)):
                text = f"{view['folder']}: hour {floor(one.h0)} lacks {one.id}, sealed by {one.sealed_h}"
                yield "D26 no copy or merge is falsely complete", one.id in found, text


def _as_of(flight):
    return _as_of_in(flight.export)


def _as_of_in(export):
    rows = (row for row in export["hours"] if row["verdict"] == "complete")
    return {int(row["hour"]): float(row["complete_as_of"] or inf) for row in rows}


def a_verdict_is_dated_and_lasts(history):
    """Only a sealed reading that the archive lacks excuses a change, since no clock is wrong here."""
    for flight in history.flights:
        now, where = _as_of(flight), flight.where
        if flight.has_landed:
            for hour, as_of in now.items():
                is_dated = min(flight.facts["at"], hour + SETTLED) - ROUNDING <= as_of <= flight.h1
                yield "D9 a verdict is dated", is_dated, f"{where}: hour {hour} as of {as_of}"
        is_lacking = any(one.id not in flight.rows for one in history.sealed_before(flight.t1))
        for hour, as_of in _as_of(flight.before).items() if flight.before else ():
            if as_of >= hour + SETTLED and not (is_lacking and flight.verdicts.get(hour) == "undecodable"):
                yield "D10 a verdict lasts", now.get(hour, -1) >= as_of, f"{where}: hour {hour}"


def gaps_are_said_aloud(history):
    """A long flight brings readings from hours after its take-off. Those hours are shown, and are no gap."""
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        gaps = {hour for first, last in flight.facts["gaps"] for hour in range(first, last + 1)}
        early = {hour for first, last in flight.facts["early_hours"] for hour in range(first, last + 1)}
        hours, judged = flight.export["hours"], _hours_judged(flight, gaps | early)
        yield "X3 gaps are said aloud", gaps == set(range(judged)) - flight.complete - early, flight.where
        landings = (one.h1 for one in history.flights if one.has_landed and one.facts["is_dated"])
        is_early = max(early, default=0) <= next(landings, 0) and not early & flight.complete
        yield "X3 only hours before the first flight are named so", is_early, flight.where
        yield "D9 every hour is shown", len(hours) >= judged, flight.where
        if later := hours[judged:]:
            is_due = int(later[-1]["readings"]) > 0 and int(later[-1]["hour"]) <= flight.h1
            is_unconfirmed = {row["verdict"] for row in later} == {"unconfirmed"}
            yield "D9 a later hour is shown only for its readings", is_due and is_unconfirmed, flight.where


def _hours_judged(flight, gaps):
    """Those up to its take-off. If it is undated, those that it speaks of, and no fewer than before."""
    dated = flight
    while dated and not (dated.has_landed and dated.facts["is_dated"]):
        dated = dated.before
    last = floor(dated.facts["at"]) if dated else -1
    return 1 + (last if dated is flight else max({last} | gaps | flight.complete))


def a_flight_tells_the_truth(history):
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        facts, where = flight.facts, flight.where
        yield "C10 no mote gives a false codeword", not facts["suspects"], f"{where}: {facts['suspects']}"
        yield "O13 the only archive is not old", not facts["has_old_record"], where


def one_flight_recovers(history):
    for flight in history.launched:
        if "--recover" in flight.options and not flight.mishap:
            yield "D44 one flight recovers", flight.has_landed, f"{flight.where}: {flight.errors[:200]}"


def _fresh(flight):
    """The hours that are complete as of this flight, which has landed."""
    return {hour for hour, as_of in _as_of(flight).items() if as_of >= flight.facts["at"] - ROUNDING}


def a_current_quorum_completes(history):
    survey = history.survey
    for flight in history.flights:
        if not flight.has_landed or flight.facts["motes"]["current"] < survey.quorum:
            continue
        at, before = flight.facts["at"], flight.before
        owed = set(range(max(floor(at - history.window_at(at)), 0), floor(at) + 1)) - _fresh(flight)
        yield "C8 a current quorum makes the window complete", not owed, f"{flight.where}: not {sorted(owed)}"
        if before and before.has_landed and at - before.facts["at"] < history.window_at(at):
            current = [int(mote) for mote, state in flight.visits.items() if state == "current"]
            found = sorted(_found_wiped(history, mote, flight) for mote in current)
            since = found[survey.quorum - 1] if len(found) >= survey.quorum else -inf
            lapsed = {hour for hour in _fresh(before) - _fresh(flight) if hour >= since}
            yield "D10 an hour stays complete", not lapsed, f"{flight.where}: hours {sorted(lapsed)}"


def _found_wiped(history, mote, flight):
    """The hour by which a visit had found its last wipe. It counts only for later hours (docs/data.md)."""
    wipes = [loss["t1"] for loss in history.at("loss", mote, until=flight.t1) if loss["how"] == "wipe"]
    visits = (
        one for one in history.launched if wipes and one.t1 > wipes[-1] and one.state_of(mote) != "silent"
    )
    return next((one.h1 for one in visits), -inf)


RULES = (
    exports_work,
    complete_hides_nothing,
    nor_does_any_other_archive,
    a_verdict_is_dated_and_lasts,
    gaps_are_said_aloud,
    a_flight_tells_the_truth,
    one_flight_recovers,
    a_current_quorum_completes,
)
