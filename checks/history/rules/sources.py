"""Promises 3 and 4: a source gives all that it keeps, and the archive names what each may lack."""

import re
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from math import floor, inf

from checks.history.record import OF_A_TWIN

_OWN_BYTES = 110  # of flash for one of its own readings, with a share of all that holds none
_OFFER_S = 1  # real, within which a daemon that runs has taken an offer
_MINUTE = 1 / 60
_TICKS_AN_HOUR = 180  # of the time in a reading's id


def a_source_gives_all_that_it_keeps(history):
    """Sealed or not, and of any age. Only a loss of flash or a want of room excuses it."""
    for flight in history.flights:
        visited = {mote for mote in map(int, flight.visits) if history.is_calm_visit(flight, mote)}
        taken = [one for one in history.readings.values() if one.t0 < flight.t1]
        counts = Counter(one.mote for one in taken)
        for one in taken:
            if one.mote not in visited or one.t1 >= flight.take_off_t:
                continue
            may_be_short = _may_be_full(history, flight, len(taken), counts[one.mote])
            is_pending = any(told["state"] == "pending" and told["t0"] > flight.t1 for told in one.fates)
            if (is_pending or not may_be_short) and not history.at("loss", one.mote, one.t0, flight.t1):
                age = (
                    "from before the window"
                    if one.h0 < flight.h0 - history.window_at(flight.h0)
                    else "of the window"
                )
                text = f"{flight.where}: {one.id} of hour {one.h0}"
                yield f"C32 a source gives all that it keeps, {age}", one.id in flight.rows, text


def _may_be_full(history, flight, readings, own):
    """The first flight says for how many hours a flash has room at k readings an hour."""
    first = history.flights[0].facts
    hours = first["next_flight"]["flash_until"] - first["at"]
    used = max(flight.h1 / hours, readings / hours / history.survey.k)
    return used + own * _OWN_BYTES / history.survey.flash_bytes > 1


def what_is_missing_is_named(history):
    for flight in history.flights:
        silences = _named(history, flight, "silent", "missing")
        heard = {int(mote) for other in history.flights if other.t0 <= flight.t0 for mote in other.visits}
        heard &= {int(row["mote"]) for row in flight.export["sources"]} if _is_begun_anew(history) else heard
        for one in history.readings.values():
            if one.t1 < flight.t1 and one.id not in flight.rows and one.mote in heard:
                text = f"{flight.where}: {one.id} of hour {one.h0}, and its mote has {silences[one.mote]}"
                is_named = _touches(silences[one.mote], one.h0, one.h1)
                yield "D29 a missing reading is named, or in a silence", is_named, text


def _named(history, flight, *kinds):
    """An unchecked time will do only for a mote whose clock has jumped, or whose id has had two boards."""
    named = _stretches(flight, *kinds)
    for mote, unchecked in _stretches(flight, "unchecked").items():
        if history.at("jump", mote, until=flight.t1) or history.faults("twin", mote, until=flight.t1):
            named[mote] += unchecked
    return named


def what_was_not_taken_is_named(history):
    """An offer that found its daemon down, or had no reply and left no reading."""
    untaken = [event for event in history.of["submit"] if {"down", "lost"} & event["reply"].keys()]
    for flight in history.flights:
        silences, spells = _named(history, flight, "silent"), _stretches(flight, "refused")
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
    """Release 0.3.0 did not count an offer that was `held_up`."""
    refusals = [event for event in history.of["submit"] if "refused" in event["reply"]]
    unanswered = [event for event in history.of["submit"] if "lost" in event["reply"]]
    for flight in history.flights:
        silences, spells = _stretches(flight, "silent"), _stretches(flight, "refused")
        told = _counts(flight, "refused")
        most = Counter(event["mote"] for event in refusals + unanswered if event["t0"] < flight.t1)
        for mote, count in told.items():
            text = f"{flight.where}: mote {mote} refused {most[mote]}, and not {count}"
            yield "D30 no refusal is made up", count <= most[mote], text
        owed = Counter()
        for event in (event for event in refusals if event["t1"] < flight.take_off_t):
            mote, text = event["mote"], f"{flight.where}: mote {event['mote']} at hour {event['h0']}"
            is_kept = not history.at("loss", mote, event["t0"], flight.t1) and not history.at("disk", mote)
            is_kept &= not (event["reply"].get("held_up") and history.faults("upgrade", mote, event["t1"]))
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
        for kind, column in (
            ("silent", "silent_sources"),
            ("refused", "refusing_sources"),
            ("missing", "lacking_sources"),
        ):
            stretches = _stretches(flight, kind)
            for row in flight.export["hours"] if stretches else ():
                hour = int(row["hour"])
                inner = hour + 2 * _MINUTE, hour + 1 - 2 * _MINUTE
                least = sum(_touches(own, *inner) for own in stretches.values())
                text = f"{flight.where}: hour {hour} has {row[column]} {column}, and not {least}"
                yield "D31 an hour shows its sources' troubles", int(row[column]) >= least, text
        if flight.has_landed and flight.facts["is_dated"]:
            window = floor(flight.facts["at"] - history.window_at(flight.h0)) + 2, flight.facts["at"]
            if any(_touches(own, *window) for own in _stretches(flight, "refused").values()):
                is_said = any(line.startswith("REFUSED") for line in flight.facts["remarks"])
                yield "D31 a flight names the refusals of its window", is_said, flight.where


def a_sound_source_is_not_silent(history):
    """Or an archive that called all time silent would keep the rules above.

    Each export is held to every span between two calm visits, however old, and whatever flights lie between.
    """
    visits, sound = {}, defaultdict(list)  # by mote: its last calm visit, and its sound spans
    for flight in history.flights:
        if not flight.before:
            visits, sound = {}, defaultdict(list)
        for mote in map(int, flight.visits):
            if flight.is_clean and history.is_calm_visit(flight, mote):
                if (before := visits.get(mote)) and _was_sound(history, mote, before, flight):
                    sound[mote].append((max(before.h1, flight.h1 - history.window_at(flight.h1)), flight.h0))
                visits[mote] = flight
        yield from _not_silent(history, "D29 a sound source is not silent", flight, sound)


def _was_sound(history, mote, before, flight):
    """Damage may be found at any later time, but a wipe or a rollback is over at the next boot."""
    troubles = {fault["fault"] for fault in history.at("fault", mote, before.t0, flight.t1)}
    losses = [loss["how"] for loss in history.at("loss", mote, until=flight.t1)]
    stalls = re.findall(r"hour ([\d.]+): ClockGap", history.record.logs.get(f"{mote}.log", ""))
    lead = sum(jump["hours"] for jump in history.at("jump", mote, until=before.t0))  # of the log's clock
    seen = [  # its own word is not enough
        (one["h1"] - (one["t1"] - one["t0"]) * history.survey.speed / 3600, one["h1"] + 2 * _MINUTE)
        for one in history.at("stall", mote, before.t0, flight.t1)
    ]
    hours = (float(hour) - lead for hour in stalls)
    has_stalled = any(before.h0 <= hour <= flight.h1 and _touches(seen, hour, hour) for hour in hours)
    return (
        troubles <= {"cut", "split", "lossy", "flicker", "copy"}
        and not {"flip", "blocks", "misread"} & {*losses}
        and not has_stalled
    )


def _not_silent(history, name, flight, spans):
    """A twin that has given up its id speaks for one of two boards, until its flash is erased."""
    silences = _stretches(flight, "silent")
    landed = [one for one in history.flights if one.t0 <= flight.t0 and one.has_landed]
    for mote, own in spans.items():
        named = [one.t0 for one in landed if mote in one.facts.get("twins", ())]
        if named and (twins := history.faults("twin", mote)):
            since = (one.h1 for one in landed if one.t0 > named[-1] and one.state_of(mote) != "silent")
            erased = min(since, default=inf)
            before = (one.h0 for one in landed if one.t1 < twins[0]["t0"] and one.has_set_the_clock_of(mote))
            shared = max(before, default=0)  # the last visit that both boards remember
            own = [(a, min(b, shared)) for a, b in own] + [(max(a, erased), b) for a, b in own]
        for first, last in own:
            if (inner := (first + 2 * _MINUTE, last - 2 * _MINUTE))[0] < inner[1]:
                text = f"{flight.where}: mote {mote} from hour {first} to {last} has {silences[mote]}"
                yield name, not _touches(silences[mote], *inner), text


def numbers_account_for_a_boot(history):
    """Between two readings of one boot that are home, whatever befell the mote or the drone."""
    boots = _boots(history)
    refusals = defaultdict(list)
    for event in history.of["submit"]:
        if "refused" in event["reply"]:
            refusals[event["mote"]].append(event)
    for flight in history.flights:
        whole, known, told = defaultdict(list), Counter(), _counts(flight, "missing")
        for (mote, _), readings in boots.items():
            until = _judged_until(history, flight, mote)
            home = [(at, one) for at, one in enumerate(readings) if one.id in flight.rows and one.t0 < until]
            known[mote] += home[-1][0] - home[0][0] + 1 - len(home) if home else 0
            may_go_back = not _has_true_time(history, mote, flight.t1)
            stamps = (float(flight.rows[one.id]["at"]) for _, one in reversed(home[1:]))
            least = reversed([*accumulate(stamps, min)])  # so a clock that is set back undoes a proof
            for ((first, a), (last, b)), stamp in zip(pairwise(home), least, strict=True):
                near = readings[max(first - 1, 0) : last + 2]  # offers that overlap may be taken in any order
                is_in_order = last == first + 1 and all(x.t1 < y.t0 for x, y in pairwise(near))
                is_in_order &= stamp == float(flight.rows[b.id]["at"]) or not may_go_back
                has_refused = any(a.t0 <= one["t1"] and one["t0"] <= b.t1 for one in refusals[mote])
                if is_in_order and not has_refused and _is_dated_well(history, flight, a, b):
                    whole[mote].append((a.h1, b.h0))
        yield from _not_silent(history, "D34 consecutive readings leave no silence", flight, whole)
        offered = [*history.readings.values(), *history.unanswered.values()]
        lacking = Counter(one.mote for one in offered if one.t0 < flight.t1 and one.id not in flight.rows)
        for mote in known | told:
            text = f"{flight.where}: mote {mote} lacks {known[mote]} to {lacking[mote]}, and not {told[mote]}"
            yield "D34 each hole in the numbers is counted", told[mote] >= known[mote], text
            yield "D34 no missing reading is made up", told[mote] <= lacking[mote], text


def _judged_until(history, flight, mote):
    """What only the office has brought is judged at the mote's next visit (docs/gateway.md)."""
    visits = (one for one in history.flights if one.t0 <= flight.t0 and history.is_calm_visit(one, mote))
    return max((one.take_off_t for one in visits), default=-inf) if history.gateways else inf


def _boots(history):
    """By mote and boot: its readings, in order. An earlier release numbered none."""
    boots = defaultdict(list)
    for one in sorted(history.readings.values(), key=lambda one: one.t0):
        deaths = history.at("kill", one.mote) + history.at("cut short", one.mote)
        kills = sorted(death["t1"] for death in deaths if death["t1"] < one.t0)
        upgrades = history.faults("upgrade", one.mote)
        if not history.of["earlier flight"] or (upgrades and kills and kills[-1] > upgrades[0]["t0"]):
            boots[one.mote, len(kills)].append(one)
    return boots


def _is_dated_well(history, flight, *readings):
    """Also, no offer that may have been taken unanswered lies between them."""
    first, last = readings[0], readings[-1]
    if any(one.mote == first.mote and first.t0 <= one.t0 <= last.t1 for one in history.unanswered.values()):
        return False
    rows = [(one, flight.rows[one.id]) for one in readings]
    return all(
        row.get("dating") != "in doubt" and abs(float(row["at"]) - one.h0) < _MINUTE for one, row in rows
    )


def an_id_is_bound_to_its_radio(history):
    for event in history.of["stranger"]:
        text = f"mote {event['mote']} at hour {event['h0']}: {event['reply']} {event['said']}"
        yield "S22 another board accepts no reading", "refused" in event["reply"], text
        yield "S22 another board says why", "another board" in event["said"], text
        if not history.faults("twin", event["mote"], event["t0"], event["t1"]):
            sent = history.record.frames.get(event["mote"] + OF_A_TWIN, ())
            is_mute = not any(event["t0"] <= at <= event["t1"] for at in sent)
            yield "S22 another board sends the mesh nothing", is_mute, text


def _counts(flight, kind):
    """Of readings, by mote."""
    counts = Counter()
    for row in flight.export["sources"]:
        if row["kind"] == kind:
            counts[int(row["mote"])] += int(row["readings"])
    return counts


def _stretches(flight, *kinds):
    """By mote, in survey hours."""
    stretches = defaultdict(list)
    for row in flight.export["sources"]:
        if row["kind"] in kinds:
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
    numbers_account_for_a_boot,
    an_id_is_bound_to_its_radio,
)
