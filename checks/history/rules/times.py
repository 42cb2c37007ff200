"""Promise 4: a reading's time is true, or is marked as in doubt with bounds that are true."""

from math import inf

_MINUTE = 1 / 60
_DRIFT = 100e-6  # of a sound clock
_KEEP_THE_CLOCK = {"cut", "split", "lossy", "flicker", "copy"}
_HIDE_A_VISIT = "wipe rollback flip blocks misread disk flaky twin"


def marks_are_true(history):
    """In every export, of any team or probe, and whether or not a visit has come since."""
    seen = set()
    exports = [flight.export for flight in history.flights] + history.of["probe"] + history.side_exports()
    for export in exports:
        for row in export["readings"]:
            key = tuple(row.get(column) for column in ("reading", "at", "dating", "earliest", "latest"))
            if key in seen or "earliest" not in row or not (one := _offer_of(history, row)):
                continue
            seen.add(key)
            text = f"{export['folder']}: {_describe(one, row)}"
            if row["dating"] == "in doubt":
                yield "D45 a time in doubt lies within its bounds", _is_bounded(one, row), text
            elif row["dating"] == "corrected":
                yield "D45 a corrected time is true", _is_true(history, one, row), text


def a_visit_leaves_no_wrong_time_unmarked(history):
    """Each export is held to all the visits that its archive has made."""
    visited, seen = {}, set()  # by mote: the take-off of its last calm visit
    for flight in history.flights:
        visited = visited if flight.before else {}
        if flight.has_landed and flight.facts["is_dated"]:
            calm = (mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote))
            visited |= dict.fromkeys(calm, flight.take_off_t)
        for row in flight.export["readings"]:
            one, key = _offer_of(history, row), (row["reading"], row["at"], row.get("dating"))
            if one and one.t1 < visited.get(one.mote, -inf) and key not in seen:
                seen.add(key)
                holds = row.get("dating") == "in doubt" or _is_true(history, one, row)
                yield (
                    "D45 after a visit, a time is true or marked",
                    holds,
                    f"{flight.where}: {_describe(one, row)}",
                )


def doubt_is_no_wider_than_it_must_be(history):
    """Or an archive that doubted every time without bounds would keep the rules above."""
    for flight in history.flights[-1:] if not history.of["archive"] else ():
        sound = {mote for mote in map(int, flight.visits) if _has_a_sound_clock(history, mote)}
        visits = {mote: _settings(history, mote) for mote in {one.mote for one in history.readings.values()}}
        for row in flight.export["readings"]:
            if not (one := history.readings.get(row["reading"])):
                continue
            is_in_doubt, text = row.get("dating") == "in doubt", _describe(one, row)
            if one.mote in sound:
                yield "D45 a sound clock's times have no mark", not is_in_doubt, text
            if is_in_doubt:
                since = max((visit.h0 for visit in visits[one.mote] if visit.t1 < one.t0), default=-inf)
                until = min((visit.h1 for visit in visits[one.mote] if one.t1 < visit.t0), default=inf)
                first, last = _bounds(row)
                holds = since - 2 * _MINUTE <= first and last <= until + 2 * _MINUTE
                yield (
                    "D45 the bounds are no wider than the visits",
                    holds,
                    f"{text}, visits {since} and {until}",
                )


def _settings(history, mote):
    """The flights that surely set its clock. A mote that may have forgotten a visit is held to none."""
    if history.faults(_HIDE_A_VISIT, mote) or _is_off_the_emulator(history, mote, inf):
        return []
    return [
        one for one in history.flights if one.has_set_the_clock_of(mote) and history.is_calm_visit(one, mote)
    ]


def _has_a_sound_clock(history, mote):
    faults = {fault["fault"] for fault in history.at("fault", mote)}
    is_kept = faults <= _KEEP_THE_CLOCK and not history.at("loss", mote)
    return is_kept and not _is_off_the_emulator(history, mote, inf)


def _is_off_the_emulator(history, mote, until):
    """It may then be on the system's clock, which the emulator's does not follow."""
    return history.survey.coprocessor and history.faults("cut emulator", mote, until=until)


def _offer_of(history, row):
    return history.readings.get(row["reading"]) or history.unanswered.get(row["payload"])


def _bounds(row):
    return float(row.get("earliest") or -inf), float(row.get("latest") or inf)


def _is_bounded(one, row):
    first, last = _bounds(row)
    return bool(row["earliest"]) and first <= one.h1 and one.h0 <= last


def _is_true(history, one, row):
    allowed = _MINUTE + _DRIFT * history.survey.window
    return one.h0 - allowed <= float(row["at"]) <= one.h1 + allowed


def _describe(one, row):
    said = {column: row.get(column) for column in ("at", "dating", "stamped_at", "earliest", "latest")}
    return f"{row['reading']}, taken at hours {one.h0} to {one.h1}, has {said}"


RULES = marks_are_true, a_visit_leaves_no_wrong_time_unmarked, doubt_is_no_wider_than_it_must_be
