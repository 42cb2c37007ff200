"""Promise 2: any quorum decodes; and which motes count towards one."""

from collections import defaultdict
from math import inf

_CALL_THE_ROLL = {"--roll-call", "--new-key", "--recover"}
_UNDATED_HOURS = 20  # after longer with no visit, a mote may have erased rounds that no visit has dated


def any_quorum_decodes(history):
    survey = history.survey
    for probe in history.of["probe"]:
        found, where = (
            {row["reading"] for row in probe["readings"]},
            f"{probe['motes']} at hour {probe['h0']:.2f}",
        )
        yield "S10 a flash always boots", len(probe["visited"]) == len(probe["motes"]), f"motes {where}"
        taken_t, taken_h = probe["taken"]
        sinces = sorted(_counts_since(history, mote, taken_t) for mote in probe["visited"])
        if len(sinces) >= survey.quorum:
            for one in history.sealed_before(probe["t0"]):
                if one.h0 > max(sinces[survey.quorum - 1], taken_h - history.window_at(taken_h)):
                    yield "C2 any quorum decodes", one.id in found, f"motes {where} lack {one.id} of {one.h0}"


def pending_readings_outlive_their_source(history):
    """To a probe of other motes, the source has just died."""
    owed = defaultdict(list)
    for probe in history.of["probe"] if not history.is_overloaded() and not history.survey.columns else ():
        found = {row["reading"] for row in probe["readings"]}
        for name, one in _pending_readings_owed(history, probe):
            owed[name].append((one.id in found, f"{one.id}@{one.h0:.1f} at {probe['h0']:.1f}"))
    for name, cases in owed.items():
        lost = [text for is_found, text in cases if not is_found]
        yield name, len(lost) <= 0.01 * len(cases), f"{len(lost)} of {len(cases)}: {lost[:9]}"


def _pending_readings_owed(history, probe):
    """Each with the name of its case. A newcomer must have been there for three hours."""
    motes, taken_h = probe["visited"], probe["taken"][1]
    for one in history.readings.values() if len(motes) >= history.survey.quorum else ():
        is_due = taken_h - history.window_at(taken_h) < one.h0 and one.h1 + 3 < probe["h0"]
        if is_due and one.sealed_t > probe["t1"] and one.mote not in motes:
            faults = [
                fault
                for mote in (one.mote, *motes)
                for fault in history.at("fault", mote, one.t0, probe["t1"])
            ]
            if not faults:
                yield "C34 pending readings outlive their source", one
            elif all(fault["fault"] == "slide" and fault["h1"] + 3 < probe["h0"] for fault in faults):
                yield "C39 newcomers get the pending readings", one


def a_current_quorum_gives_the_window(history):
    for flight in history.flights:
        if list(flight.visits.values()).count("current") >= history.survey.quorum:
            for one in history.sealed_before(flight.take_off_t):
                if one.h0 > flight.facts["at"] - history.window_at(flight.h0):
                    yield (
                        "B1 a current quorum gives the window",
                        one.id in flight.rows,
                        f"{flight.where}: {one.id}",
                    )


def motes_count_again(history):
    """A mote is current a window after the first visit that followed its last trouble, or sooner."""
    for flight in history.flights:
        for mote in map(int, flight.visits):
            is_owed = _is_a_calm_visit(history, flight, mote) and mote not in flight.facts.get("twins", ())
            if is_owed and not _may_have_erased_undated(history, flight, mote):
                yield from _standing(history, flight, mote)


def _may_have_erased_undated(history, flight, mote):
    """Its flash is full, and no visit from before the window came after the rounds that it has erased.

    The first flight says for how many hours a flash has room at k, and so for how many readings.
    """
    first = history.flights[0].facts
    fitting = int((first["next_flight"]["flash_until"] - first["at"]) * history.survey.k)
    taken = sorted(one.h0 for one in history.readings.values() if one.t0 < flight.t1)
    erased_until = taken[-fitting] if len(taken) > fitting else -inf
    visits = (one.h0 for one in history.flights if _is_a_calm_visit(history, one, mote))
    return erased_until > -inf and not any(
        erased_until <= hour < flight.h0 - history.window_after(flight.h0) for hour in visits
    )


def twins_are_named(history):
    """Such a mote counts no more, until its flash is erased."""
    for flight in filter(lambda flight: flight.has_landed, history.flights):
        for mote in map(int, flight.visits):
            wipes = history.faults("wipe", mote, until=flight.take_off_t)
            wiped = max((wipe["t0"] for wipe in wipes), default=-inf)
            twins, text = history.faults("twin", mote, wiped, flight.t1), f"{flight.where}: mote {mote}"
            yield (
                "C30 no lone mote is called a twin",
                twins or mote not in flight.facts.get("twins", ()),
                text,
            )
    for fault in history.of["fault"]:
        if fault["fault"] == "twin" and history.at(
            "fault", mote := fault["motes"][0], fault["t0"], fault["t1"]
        ) == [fault]:
            logs = [log for log in history.record.logs.values() if f"mote {mote} of " in log]
            is_named = any("is_sure True" in log for log in logs) or any(
                mote == board["mote"]
                for flight in history.flights
                if flight.has_landed and fault["t0"] < flight.t1 and flight.t0 < fault["t1"]
                for board in flight.facts["other_boards"]
            )
            yield "C30 twins are named", is_named, f"mote {mote}"


def _standing(history, flight, mote):
    troubles = history.at("start", mote, until=flight.t1) + history.faults(
        "clock disk flaky", mote, until=flight.t1
    )
    troubles += [
        event
        for event in history.of["flight"]
        if "--recover" in event["options"] and event["t0"] <= flight.t0
    ]
    last = max([*_doubts(history, mote, flight.t1), *(event["t1"] for event in troubles)], default=-inf)
    since = [other for other in history.flights if other.is_clean and last < other.t0 < flight.t0]
    is_current, where = flight.state_of(mote) == "current", f"{flight.where}: mote {mote}"
    was = [other.h0 for other in since if other.state_of(mote) == "current"]
    if was and flight.h0 - was[-1] < _UNDATED_HOURS:
        yield "C16 a pause or a cut leaves it current", is_current, f"{where}, current at hour {was[-1]}"
    dated = next((other.h1 for other in since if _is_a_calm_visit(history, other, mote)), inf)
    if dated + history.window_after(dated) + 1 < flight.h0:
        yield "C16 current again in time", is_current, f"{where}, troubled until hour {history.hour_at(last)}"


def _is_a_calm_visit(history, flight, mote):
    return flight.has_set_the_clock_of(mote) and not history.at("fault", mote, flight.t0, flight.t1)


def _counts_since(history, mote, until):
    """The mote counts towards a quorum for readings that were taken after this survey hour."""
    doubt = max(_doubts(history, mote, until), default=-inf)
    since = history.hour_at(doubt) if doubt > -inf else -inf
    for flight in history.flights:  # a mote that the drone calls current always counts
        is_current = flight.t1 <= until and flight.state_of(mote) == "current"
        if is_current and doubt < until and not history.at("loss", mote, flight.take_off_t, until):
            since = min(since, flight.facts["at"] - history.window_at(flight.h0))
    return since


def _doubts(history, mote, until):
    """Real times at which the mote lost data, or was off the roster."""
    times = [loss["t1"] for loss in history.at("loss", mote, until=until)]
    times += [
        min(fault["t1"], until)
        for fault in history.faults("wipe rollback flip blocks misread", mote, until=until)
    ]
    is_off, has_rejoined = any(loss["how"] == "added" for loss in history.at("loss", mote)), False
    for flight in history.flights:
        if flight.t0 > until:
            break
        if _CALL_THE_ROLL & set(flight.options) and flight.state_of(mote) == "silent":
            is_off, has_rejoined = True, False
        elif is_off and flight.has_landed and not has_rejoined:
            has_rejoined = (flight.facts["roll_call"] or {}).get("stands")
        elif is_off and flight.has_landed and not flight.facts["motes"]["silent"]:
            is_off = False  # the old roster has surely closed
            times.append(flight.t1)
    return times + [until] * is_off


RULES = (
    any_quorum_decodes,
    pending_readings_outlive_their_source,
    a_current_quorum_gives_the_window,
    motes_count_again,
    twins_are_named,
)
