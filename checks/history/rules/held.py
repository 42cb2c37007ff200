"""Promise 3: what *held* promises, and that a held reading still seals.

Votes cannot be seen from outside. A mote is taken to have voted for a reading if nothing befell it from
shortly before the reading was offered until its sensor was told that it is held.
"""

from math import inf

_SETTLE_HOURS = 0.5  # after a fault, until a mote is in the rounds again
_STRIKE_HOURS = 0.1  # that a landslide takes to kill its motes
_ROUNDS_HOURS = 1.5  # in which every mote has had two rounds
_HOLD_HOURS = 3  # within which a reading is held, if a quorum can be reached


def a_held_reading_has_its_voters(history):
    survey = history.survey
    for one in _held(history):
        others = _possible_voters(history, one)
        text = f"{one.id}, held by hour {one.held_h}, had {len(others)} other motes"
        yield (
            "H1 a held reading had a quorum to vote",
            len(others) >= max(survey.quorum, survey.holders),
            text,
        )


def its_voters_decode_it(history):
    """In a probe of their flashes, or a flight that meets them, within the window."""
    meetings = [
        (f"probe {probe['motes']}", probe["t0"], *probe["taken"], probe["visited"], probe["readings"])
        for probe in history.of["probe"]
    ]
    for flight in history.flights:
        met = [mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote)]
        meetings.append(("flight", flight.take_off_t, flight.t1, flight.h1, met, flight.export["readings"]))
    for what, began, ended, hour, motes, rows in meetings if not history.is_overloaded() else ():
        found = {row["reading"] for row in rows}
        for one in _held(history):
            if one.held_t < began and one.h0 > hour - history.window_at(hour):
                sure = sum(_has_its_share(history, mote, one, ended) for mote in motes)
                text = f"{what} at hour {hour:.2f} lacks {one.id} of {one.h0}, with {sure} voters"
                if sure >= history.survey.quorum:
                    yield "H2 any quorum of its voters decodes a held reading", one.id in found, text
                elif 5 * sure >= 3 * len(_possible_voters(history, one)):
                    yield "H2 three fifths of its voters decode a held reading", one.id in found, text


def _held(history):
    return (one for one in history.readings.values() if one.held_t < inf)


def _possible_voters(history, one):
    """All but those that were down or behind a landslide throughout."""
    away = {
        mote
        for fault in history.landslides
        if fault["h0"] + _STRIKE_HOURS < one.h0 and one.held_h < fault["h1"] - _SETTLE_HOURS
        for mote in fault["motes"]
    }
    away ^= history.motes if one.mote in away else set()
    gone = {mote for mote, hour in history.destroyed.items() if hour < one.h0}
    return history.motes - away - gone - {one.mote}


def _slides_during(history, one):
    return [slide for slide in history.landslides if slide["t0"] <= one.held_t and one.t0 <= slide["t1"]]


def _has_its_share(history, mote, one, until):
    since = one.t0 - history.real_s(_SETTLE_HOURS)
    is_near = not history.at("fault", mote, since, one.held_t)
    is_near &= not any(one.mote in slide["motes"] for slide in _slides_during(history, one))
    return mote != one.mote and is_near and not history.at("loss", mote, since, until)


def a_mark_is_kept(history):
    """Across restarts too. A reading is no longer held once it is fetched, or has left the window."""
    for one in history.readings.values():
        is_safe = is_erased = was_fetched = False
        for fate in (fate for fate in one.fates if fate["state"] == "pending"):
            text = f"{one.id} of hour {one.h0}, at hour {fate['h1']}"
            has_proof = bool(fate.get("held") or fate.get("fetched"))
            has_proof |= is_safe and not was_fetched and _may_have_left_the_window(history, one, fate)
            was_fetched |= bool(fate.get("fetched"))
            if fate.get("erased"):
                yield "C6 only a held or fetched pending reading is erased", has_proof, text
            if is_safe and not history.at("loss", one.mote, one.t0, fate["t1"]):
                yield "H3 a held or fetched reading stays so", has_proof, text
                yield "H3 an erased reading stays so", not is_erased or fate.get("erased"), text
            is_safe, is_erased = is_safe or has_proof, is_erased or bool(fate.get("erased"))


def _may_have_left_the_window(history, one, fate):
    return one.h0 < fate["h1"] - history.window_at(fate["h1"])


def a_joined_source_refuses_nothing(history):
    """For a window from the start of a landslide, if it has lately reached a quorum of others."""
    survey = history.survey
    for slide in history.landslides if not history.is_overloaded() else ():
        for submit in history.of["submit"]:
            mote, span = submit["mote"], (submit["t0"] - history.real_s(_HOLD_HOURS), submit["t1"])
            if slide["h0"] < submit["h0"] < min(slide["h1"], slide["h0"] + survey.window):
                sound = {other for other in history.motes if not history.at("fault", other, *span)}
                if mote in sound and len(sound) > max(survey.quorum, survey.holders):
                    is_refused = "no room" in submit["reply"].get("refused", "")
                    text = f"mote {mote} at hour {submit['h0']}"
                    yield "H4 a source that is joined to a quorum refuses nothing", not is_refused, text


def a_held_reading_seals(history):
    """Within six hours of the last fault, or twice its wait, unless its window ends first."""
    for one in _held(history):
        pending = history.last_pending(one)
        healed = max((fault["h1"] for fault in history.of["fault"] if fault["h0"] < pending), default=inf)
        due = healed + max(6, 2 * (healed - one.h0))
        if (one.sealed_t < inf or pending > due) and not history.at("loss", one.mote, one.t0):
            name = "H5 a held reading seals" + ", after it was erased" * history.is_erased(one)
            is_in_time = pending <= due or one.h0 < due - history.window_at(due)
            yield name, is_in_time, f"{one.id} of hour {one.h0} is pending at {pending}"


def a_flight_says_in_the_air_that_nothing_seals(history):
    """It met all the survivors, and was not calling the roll."""
    for slide in (slide for slide in history.landslides if slide.get("end") != "partition"):
        for flight in history.flights:
            is_within = slide["h0"] + _ROUNDS_HOURS < flight.h0 and flight.h1 < slide["h1"] - _SETTLE_HOURS
            is_plain = flight.is_clean and not flight.over and "--roll-call" not in flight.options
            if is_within and is_plain and len(slide["motes"]) >= history.survey.quorum:
                yield (
                    "H7 a flight says that nothing is sealing",
                    "NOTHING IS SEALING" in flight.errors,
                    flight.where,
                )


RULES = (
    a_flight_says_in_the_air_that_nothing_seals,
    a_held_reading_has_its_voters,
    its_voters_decode_it,
    a_mark_is_kept,
    a_joined_source_refuses_nothing,
    a_held_reading_seals,
)
