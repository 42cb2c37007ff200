"""Promise 4: the archive's verdicts, as the export after each flight gives them."""

from collections import Counter
from math import floor, inf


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
        for one in history.sealed_before(max(flight.take_offs.values(), default=-inf)):
            if {floor(one.h0), floor(one.h1)} <= flight.complete:
                text = f"{flight.where}: hour {floor(one.h0)} lacks {one.id}, sealed by {one.sealed_h}"
                yield "C8 complete lacks no sealed reading", one.id in flight.rows, text
        until = {int(row["hour"]): row["complete_until_flight"] for row in flight.export["hours"]}
        for one in history.readings.values():
            if all(one.sealed_t < flight.take_offs.get(until.get(floor(h)), -inf) for h in (one.h0, one.h1)):
                yield "X1 complete_until_flight is true", one.id in flight.rows, f"{flight.where}: {one.id}"


def a_flight_tells_the_truth(history):
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        facts, where, hours = flight.facts, flight.where, len(flight.export["hours"])
        gaps = {hour for first, last in facts["gaps"] for hour in range(first, last + 1)}
        yield "X3 gaps are said aloud", gaps == set(range(hours)) - flight.complete, where
        yield "D4 fly's exit status", flight.status == bool(facts["open_gaps"]) or flight.mishap, where
        if facts["is_dated"]:
            yield "D9 every hour is shown", hours == floor(facts["at"]) + 1, where
        yield "C10 no mote gives a false codeword", not facts["suspects"], f"{where}: {facts['suspects']}"
        yield "O13 the only archive is not old", not facts["has_old_record"], where


def a_current_quorum_completes(history):
    survey = history.survey
    for flight in history.flights:
        if not flight.has_landed or flight.facts["motes"]["current"] < survey.quorum:
            continue
        at, before = flight.facts["at"], flight.before
        owed = set(range(max(floor(at - survey.window), 0), floor(at) + 1)) - flight.complete
        yield "C8 a current quorum makes the window complete", not owed, f"{flight.where}: not {sorted(owed)}"
        if before and before.has_landed and at - before.facts["at"] < survey.window:
            lapsed = before.complete - flight.complete
            yield "D10 an hour stays complete", not lapsed, f"{flight.where}: hours {sorted(lapsed)}"


RULES = exports_work, complete_hides_nothing, a_flight_tells_the_truth, a_current_quorum_completes
