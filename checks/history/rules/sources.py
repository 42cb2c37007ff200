"""Promises 3 and 4: a source gives all that it keeps, and the archive names what each may lack."""

import re
from collections import Counter, defaultdict
from math import floor, inf

_OWN_READINGS = 960  # that a mote keeps (docs/time.md)
_OFFER_S = 1  # real, within which a daemon that runs has taken an offer
_MINUTE = 1 / 60


def a_source_gives_all_that_it_keeps(history):
    """Sealed or not, and of any age. Only a loss of flash or a want of room excuses it."""
    for flight in history.flights:
        visited = {mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote)}
        taken = [one for one in history.readings.values() if one.t0 < flight.t1]
        counts = Counter(one.mote for one in taken)
        for one in taken:
            if one.mote not in visited or one.t1 >= flight.take_off_t:
                continue
            may_be_short = counts[one.mote] > _OWN_READINGS or _may_be_full(history, flight, len(taken))
            is_pending = any(told["state"] == "pending" and told["t0"] > flight.t1 for told in one.fates)
            if (is_pending or not may_be_short) and not history.at("loss", one.mote, one.t0, flight.t1):
                age = (
                    "from before the window"
                    if one.h0 < flight.h0 - history.survey.window
                    else "of the window"
                )
                text = f"{flight.where}: {one.id} of hour {one.h0}"
                yield f"C32 a source gives all that it keeps, {age}", one.id in flight.rows, text


def _may_be_full(history, flight, readings):
    """The first flight says for how many hours a flash has room at k readings an hour."""
    first = history.flights[0].facts
    hours = first["next_flight"]["flash_until"] - first["at"]
    return flight.h1 > hours or readings > hours * history.survey.k


def what_is_missing_is_named(history):
    for flight in history.flights:
        silences = _stretches(flight, "silent")
        heard = {int(mote) for other in history.flights if other.t0 <= flight.t0 for mote in other.visits}
        heard &= {int(row["mote"]) for row in flight.export["sources"]} if _is_begun_anew(history) else heard
        for one in history.readings.values():
            if one.t1 < flight.t1 and one.id not in flight.rows and one.mote in heard:
                text = f"{flight.where}: {one.id} of hour {one.h0}, and its mote has {silences[one.mote]}"
                yield (
                    "D29 a missing reading is in a silence",
                    _touches(silences[one.mote], one.h0, one.h1),
                    text,
                )


def what_was_not_taken_is_named(history):
    """An offer that found its daemon down, or had no reply and left no reading."""
    untaken = [event for event in history.of["submit"] if {"down", "lost"} & event["reply"].keys()]
    for flight in history.flights:
        silences, spells = _stretches(flight, "silent"), _stretches(flight, "refused")
        payloads = {row["payload"] for row in flight.rows.values()}
        for event in untaken:
            named = silences[event["mote"]] + spells[event["mote"]]
            if named and event["t1"] < flight.t0 and event["payload"].ljust(128, "0") not in payloads:
                text = f"{flight.where}: mote {event['mote']} at hour {event['h0']}, which has {named}"
                is_named = _touches(named, event["h0"], _offered_by(history, event))
                yield "D29 an offer that was not taken is in a silence", is_named, text


def _is_begun_anew(history):
    return any(event["how"] == "lose" for event in history.of["archive"])


def refusals_are_named(history):
    refusals = [event for event in history.of["submit"] if "refused" in event["reply"]]
    unanswered = [event for event in history.of["submit"] if "lost" in event["reply"]]
    for flight in history.flights:
        silences, spells = _stretches(flight, "silent"), _stretches(flight, "refused")
        told = Counter()
        for row in flight.export["sources"]:
            told[int(row["mote"])] += int(row["readings"] or 0)
        most = Counter(event["mote"] for event in refusals + unanswered if event["t0"] < flight.t1)
        for mote, count in told.items():
            text = f"{flight.where}: mote {mote} refused {most[mote]}, and not {count}"
            yield "D30 no refusal is made up", count <= most[mote], text
        owed = Counter()
        for event in (event for event in refusals if event["t1"] < flight.take_off_t):
            mote, text = event["mote"], f"{flight.where}: mote {event['mote']} at hour {event['h0']}"
            is_kept = not history.at("loss", mote, event["t0"], flight.t1) and not history.at("disk", mote)
            owed[mote] += is_kept and history.is_calm_visit(flight, mote)
            if (silences[mote] or spells[mote]) and _has_true_time(history, mote, event["t1"]):
                is_named = _touches(silences[mote] + spells[mote], event["h0"], _offered_by(history, event))
                yield "D30 a refusal is named, or in a silence", is_named, text
        for mote, count in (+owed).items():
            text = f"{flight.where}: mote {mote} refused {count}, and not {told[mote]}"
            yield "D30 refusals are counted", told[mote] >= count, text


def _offered_by(history, submit):
    """A reply may come hours after the offer, from a daemon that was paused."""
    return min(submit["h1"], submit["h0"] + _OFFER_S * history.survey.speed / 3600)


def _has_true_time(history, mote, until):
    is_off_the_emulator = history.survey.coprocessor and history.faults("cut emulator", mote, until=until)
    return not is_off_the_emulator and not history.at("jump", mote, until=until)


def they_stand_beside_the_verdict(history):
    for flight in history.flights:
        for kind, column in ("silent", "silent_sources"), ("refused", "refusing_sources"):
            stretches = _stretches(flight, kind)
            for row in flight.export["hours"] if stretches else ():
                hour = int(row["hour"])
                inner = hour + 2 * _MINUTE, hour + 1 - 2 * _MINUTE
                least = sum(_touches(own, *inner) for own in stretches.values())
                text = f"{flight.where}: hour {hour} has {row[column]} {column}, and not {least}"
                yield "D31 an hour shows its sources' troubles", int(row[column]) >= least, text
        if flight.has_landed and flight.facts["is_dated"]:
            window = floor(flight.facts["at"] - history.survey.window) + 2, flight.facts["at"]
            if any(_touches(own, *window) for own in _stretches(flight, "refused").values()):
                is_said = any(line.startswith("REFUSED") for line in flight.facts["remarks"])
                yield "D31 a flight names the refusals of its window", is_said, flight.where


def a_sound_source_is_not_silent(history):
    """Or an archive that called all time silent would keep the rules above."""
    for flight in history.flights:
        before = flight.before
        if not before or not (flight.is_clean and before.is_clean):
            continue
        silences = _stretches(flight, "silent")
        for mote in map(int, flight.visits):
            is_met = history.is_calm_visit(flight, mote) and history.is_calm_visit(before, mote)
            troubles = [fault["fault"] for fault in history.at("fault", mote, before.t0, flight.t1)]
            is_sound = set(troubles) <= {"cut", "split", "lossy"} and not history.at("loss", mote)
            is_sound &= not any(before.h0 <= hour <= flight.h1 for hour in _stalls(history, mote))
            inner = before.h1 + 2 * _MINUTE, flight.h0 - 2 * _MINUTE
            if is_met and is_sound and inner[0] < inner[1] and flight.h1 - before.h0 < history.survey.window:
                text = f"{flight.where}: mote {mote} has {silences[mote]}"
                yield "D29 a sound source is not silent", not _touches(silences[mote], *inner), text


def _stalls(history, mote):
    """The hours at which its daemon logged that it had been held up, as a busy machine may do to it."""
    return map(float, re.findall(r"hour ([\d.]+): ClockGap", history.record.logs.get(f"{mote}.log", "")))


def an_id_is_bound_to_its_radio(history):
    for event in history.of["stranger"]:
        text = f"mote {event['mote']} at hour {event['h0']}: {event['accepted']} {event['said']}"
        yield "S22 another board stores nothing", not event["accepted"] and not event["has_written"], text
        yield "S22 another board exits, and says why", event["status"] and "--moved-to" in event["said"], text


def _stretches(flight, kind):
    """By mote, in survey hours."""
    stretches = defaultdict(list)
    for row in flight.export["sources"]:
        if row["kind"] == kind:
            stretches[int(row["mote"])].append((float(row["from"]), float(row["until"] or inf)))
    return stretches


def _touches(stretches, first, last):
    return any(since - _MINUTE <= last and first <= until + _MINUTE for since, until in stretches)


RULES = (
    a_source_gives_all_that_it_keeps,
    what_is_missing_is_named,
    what_was_not_taken_is_named,
    refusals_are_named,
    they_stand_beside_the_verdict,
    a_sound_source_is_not_silent,
    an_id_is_bound_to_its_radio,
)
