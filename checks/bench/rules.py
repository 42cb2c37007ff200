"""The promises, as rules over a bench's record. Each yields, for each case, whether it holds and a line."""

import math
import signal
from itertools import pairwise

from checks.bench.record import SPOILS_FLASH
from checks.exits import says_to_come_back
from checks.record import MINUTE, NEVER, ROUNDING, SETTLED

_FRAMES = 1_500
_FRAME_BYTES = 116
_FLASH_BYTES = 262_144
_SEALS_WITHIN = 3  # hours, with up to two thirds of a quorum silent


def _flights(record):
    return record.flights + [probe.flight for probe in record.probes]


def _window_start(record, flight):
    return max(math.floor(flight.facts["at"] - record.window), 0)


def daemons_stay_up(record):
    yield not record.troubles, "; ".join(record.troubles)


def a_daemon_that_is_up_accepts(record):
    """Promise 3. No flash fills here."""
    for offer in record.offers:
        if offer.at < record.ended - 0.1 and not record.hit(offer.mote, offer.at, offer.at + 0.1):
            yield offer.outcome == "accepted", f"{offer.outcome} from mote {offer.mote} at {offer.at:.2f}"


def ids_are_unique(record):
    ids = [offer.reading for offer in record.accepted]
    yield len(set(ids)) == len(ids), "an id was given twice"


def fates_stand(record):
    """Promises 1 and 3. While its flash lasts a reading is known, and a final fate never changes."""
    for offer in record.accepted:
        for (since, _, before), (_, at, after) in pairwise([(offer.answered_at, 0, "pending"), *offer.fates]):
            written = offer.at if before == "pending" else since
            may_be_lost = not record.kept_flash(offer.mote, offer.at, at) and before == "unknown"
            may_be_lost |= any(f.to <= since for f in record.hit(offer.mote, written, at, SPOILS_FLASH))
            may_be_lost |= before != "pending" and at > offer.at + record.window
            holds = may_be_lost or (before == "pending" and after != "unknown")
            yield holds, f"{offer.reading} was {before}, and {after} at {at:.2f}"


def nothing_expires(record):
    """Promise 3. Time alone expires nothing, and no flash fills here."""
    for offer in record.accepted:
        expired = offer.first("expired")
        yield expired == NEVER, f"{offer.reading} of {offer.at:.2f} expired at {expired:.2f}"


def accepted_readings_reach_the_drone(record):
    """Promise 3. A source that is visited gives each pending reading that its flash has kept, of any age."""
    for flight in record.flights:
        visited = {mote for mote, state in flight.states.items() if state != "silent"}
        for offer in record.accepted:
            is_owed = offer.mote in visited
            is_owed &= offer.answered_at < flight.at and offer.first("sealed") > flight.until
            if is_owed and record.kept_flash(offer.mote, offer.answered_at, flight.until):
                yield offer.reading in flight.readings, f"{flight.name} lacks {offer.reading}"


def a_quorum_of_flashes_decodes(record):
    """Promise 2."""
    for probe in record.probes:
        yield len(probe.motes) == record.quorum, f"only {len(probe.motes)} motes counted at {probe.at:.2f}"
        for offer in record.sealed(probe.at):
            if offer.at >= probe.at - record.window:
                yield offer.reading in probe.flight.readings, f"{probe.flight.name} lacks {offer.reading}"


def exports_are_never_wrong(record):
    """Promises 4 and 5. An offer that got no reply has no id, and may have been accepted much later.

    No mote's clock is wrong here, so every time is right, and any bounds must hold as well.
    """
    offers = {offer.payload: offer for offer in record.offers if offer.outcome in ("accepted", "no reply")}
    for flight in _flights(record):
        for reading, row in flight.readings.items():
            offer = offers.get(row["payload"])
            holds = offer and offer.mote == int(row["mote"]) and offer.reading in (reading, "")
            holds = holds and offer.at - MINUTE <= float(row["at"]) <= offer.answered_at + MINUTE
            if holds and row["dating"] == "in doubt":
                holds = float(row["earliest"]) <= offer.answered_at and offer.at <= float(
                    row["latest"] or NEVER
                )
            yield bool(holds), f"{flight.name} has {row}"


def exports_hide_nothing(record):
    """Promise 4. Every hour is shown, and a complete one lacks nothing that sealed by its date.

    A flight whose clock is doubted dates nothing, so it owes the hours up to the last flight that did.
    One that is killed before it dates a verdict also owes the hours up to the last reading that it brought.
    """
    hours = set()
    for flight in record.flights:
        has_dated = any(as_of >= flight.at for as_of in flight.as_of.values())
        if flight.exit == -signal.SIGKILL and not has_dated:
            brought = (min(float(row["at"]), flight.at) for row in flight.readings.values())
            hours |= set(range(int(max(brought, default=-1)) + 1))
        elif not flight.clock_off:
            hours = set(range(int(flight.at) + 1))
        yield hours <= flight.verdicts.keys(), f"{flight.name} leaves out an hour"
        for offer in record.sealed(flight.at):
            its_hours = int(offer.at), int(offer.answered_at)
            as_of = min(flight.as_of.get(hour, NEVER) for hour in its_hours)
            if {flight.verdicts.get(hour) for hour in its_hours} == {"complete"} and offer.first(
                "sealed"
            ) <= as_of:
                yield offer.reading in flight.readings, f"{flight.name} is complete without {offer.reading}"


def a_current_quorum_completes_the_window(record):
    """Promise 4."""
    for flight in record.flights:
        if len(flight.current) >= record.quorum:
            first, last = _window_start(record, flight), flight.facts["at"]
            verdicts = {said for hour, said in flight.verdicts.items() if first <= hour <= last}
            yield verdicts == {"complete"}, f"{flight.name} says {sorted(verdicts)}"


def a_verdict_is_dated_and_lasts(record):
    """Promise 4. No archive is damaged here, and no clock that is wrong is believed."""
    for before, flight in pairwise(record.flights):
        is_lacking = any(offer.reading not in flight.readings for offer in record.sealed(flight.until))
        for hour, as_of in flight.as_of.items():
            holds = as_of >= min(flight.at, hour + SETTLED) - ROUNDING or not flight.facts
            yield holds and as_of <= flight.until, f"{flight.name} has hour {hour} complete as of {as_of}"
        for hour, as_of in before.as_of.items():
            if as_of >= hour + SETTLED and not (is_lacking and flight.verdicts.get(hour) == "undecodable"):
                yield flight.as_of.get(hour, -1) >= as_of, f"{flight.name} takes back hour {hour}"


def a_flight_exits_as_it_should(record):
    """With 1 for a gap, for no quorum, or if it says to come back. Motes that it names have truly waited."""
    for flight in (flight for flight in record.flights if "not_sealing" in flight.facts):
        facts = flight.facts
        has_fallen_short = bool(facts["open_gaps"] or not facts["has_a_cover"] or says_to_come_back(facts))
        yield flight.exit == has_fallen_short, f"{flight.name} exited {flight.exit}"
        old = [offer for offer in record.offers if offer.at < flight.until - _SEALS_WITHIN + MINUTE]
        for mote in facts["not_sealing"]:
            has_waited = any(offer.mote == mote and offer.first("sealed") > flight.at for offer in old)
            may_be_unsealed = record.hit(mote, 0, flight.until, SPOILS_FLASH)
            yield has_waited or bool(may_be_unsealed), f"{flight.name} says that mote {mote} is not sealing"


def the_archive_keeps_its_readings(record):
    for earlier, later in pairwise(record.flights):
        yield earlier.readings.keys() <= later.readings.keys(), f"{later.name} has lost a reading"


def an_old_or_empty_flash_does_not_count(record):
    """A mote is behind while the window has a reading that was taken and sealed in the time that it lost."""
    for fault in record.faults:
        lost = [offer.at for offer in record.sealed(fault.at) if offer.at > fault.to]
        for flight in record.flights if fault.kind in ("wipe", "rollback", "added") and lost else ():
            if flight.at > fault.at and fault.mote in flight.states:
                holds = fault.mote not in flight.current or _window_start(record, flight) > max(lost)
                yield holds, f"{flight.name} counts mote {fault.mote}, after its {fault.kind}"


def every_mote_counts_again(record):
    """One that has only been cut off or paused counts at once, and any other a window after it is back.

    It is back once a roll call has heard it. A drone that doubts its clock cannot tell who counts.
    """
    calls = [flight for flight in record.flights if (flight.facts.get("roll_call") or {}).get("stands")]
    for flight in (flight for flight in record.flights if not flight.clock_off):
        for mote in (mote for mote, state in flight.states.items() if state != "silent"):
            missed = [call.until for call in calls if call.states.get(mote, "silent") == "silent"]
            boots = [fault.until for fault in record.hit(mote, 0, flight.until, {"kill", "added"})]
            troubles = [at for at in missed + boots if at <= flight.until]
            back = next((call.until for call in calls if call.at > max(troubles)), NEVER) if troubles else 0
            if back <= _window_start(record, flight):
                yield mote in flight.current, f"{flight.name} calls mote {mote} behind"


def budgets_hold(record):
    """Promise 6."""
    yield record.longest_frame <= _FRAME_BYTES, f"a frame had {record.longest_frame} bytes"
    for mote, sent in record.sent.items():
        yield record.flash_bytes[mote] <= _FLASH_BYTES, f"mote {mote} has too large a flash"
        hasty = [(first, last) for first, last in zip(sent, sent[_FRAMES:], strict=False) if last - first < 1]
        holds = all(record.hit(mote, *span, SPOILS_FLASH) for span in hasty)
        yield holds, f"mote {mote} sent more than {_FRAMES} frames in an hour"


def sealing_goes_on(record):
    """Promise 7. A mote that lost or missed the key is silent until a flight, which comes soon enough."""
    owed = [
        offer
        for offer in record.accepted
        if offer.at + _SEALS_WITHIN < record.ended
        if not record.hit(offer.mote, offer.at - 1, offer.at + _SEALS_WITHIN)
    ]
    late = [offer.reading for offer in owed if offer.first("sealed") > offer.at + _SEALS_WITHIN]
    if owed:
        yield len(late) <= len(owed) / 100, f"{len(late)} of {len(owed)} were late, such as {late[:3]}"


RULES = {
    name: rule
    for name, rule in list(globals().items())
    if getattr(rule, "__module__", None) == __name__ and not name.startswith("_")
}
