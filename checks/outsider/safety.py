"""One judge a promise. Each yields its breaches, and notes in `seen` how much it had to go on."""

import math
from collections import Counter

from record import HOLDS_DOWN, MINUTE, SPOILS_FLASH
from trials import largest_blind_set

GONE = SPOILS_FLASH | {"destroy", "drained"}
EXPIRY_GRACE_HOURS = 2
ROOMY_BYTES = 131072  # a mote that never used more has had no need to make room


def decodes(record):
    for flight in record.flights:
        for decode in flight.decodes:
            yield flight, decode, f"flight {flight.number} ({decode.label})"


def missing(offers, decode):
    returned = {row["reading"] for row in decode.readings if row["payload"]}
    return [offer for offer in offers if offer.reading not in returned]


def sealed_means_saved(record, seen):
    quarters = [set(record.nearest(m, record.places)[: len(record.places) // 4]) for m in record.places]
    for flight in record.flights:
        unknown = record.absent(flight) | record.hit(SPOILS_FLASH, until=flight.at)
        for batch, offers in flight.batches.items():
            holders, sources = set(flight.rows[batch]), {offer.mote for offer in offers}
            possible = holders | unknown
            seen["batches at flights"] += 1
            if min(len(possible - {source}) for source in sources) < 40:
                yield f"flight {flight.number}: {batch} cannot have been on 40 other motes"
            if 2 * max(len(holders & quarter) for quarter in quarters) > len(possible):
                yield f"flight {flight.number}: most of {batch} is in one quarter"


def mixed_and_spread(record, seen):
    """A holder's codeword has weight on the reading. One that was down all the while is given no benefit."""
    for flight in record.flights:
        unknown = record.absent(flight) | record.hit(SPOILS_FLASH, until=flight.at)
        serving = set(record.places) - record.retired(flight.at)
        quarters = [set(record.nearest(mote, serving)[: len(serving) // 4]) for mote in serving]
        for batch, offers in flight.batches.items():
            taken, sealed = min(o.at for o in offers), max(o.sealed_at for o in offers)
            away = {f.mote for f in record.faults if f.kind in HOLDS_DOWN and f.at < taken < sealed < f.until}
            rows = [(mote, row) for mote, rows in flight.rows[batch].items() for row in rows]
            mixing = [{mote for mote, row in rows if row[symbol]} for symbol in range(len(rows[0][1]))]
            possible = min((holders | (unknown - away) for holders in mixing), key=len)
            outside = min(len(possible - quarter) for quarter in quarters)
            seen["fewest outside a quarter"] = min(seen.get("fewest outside a quarter", outside), outside)
            if min(len(possible - {offer.mote}) for offer in offers) < 40 or outside < 20:
                yield f"flight {flight.number}: {batch} is on {len(possible)}, {outside} outside a quarter"


def erases_only_for_room(record, seen):
    """Neither age nor a wrong clock is a reason, so here a skew is no excuse and there is no window."""
    full = {int(row["mote"]) for row in record.radio if int(row["flash_bytes"]) > ROOMY_BYTES}
    for number, flight in enumerate(record.flights):
        intact = set(flight.states) - full - record.hit(SPOILS_FLASH, until=flight.at)
        for earlier in record.flights[:number]:
            for batch in earlier.sealed:
                had = intact.intersection(earlier.rows[batch])
                seen["codewords followed"] += len(had)
                if dropped := had.difference(flight.rows.get(batch, ())):
                    yield f"flight {flight.number}: {len(dropped)} motes with room no longer give {batch}"
        if len(intact - record.written_off(0, flight.at)) >= record.quorum:
            sealed = record.sealed(flight.at)
            seen["readings from before the window demanded"] += len(sealed) - len(record.owed(flight.at))
            for offer in missing(sealed, flight.decodes[0]):
                yield f"flight {flight.number}: {offer.reading} is missing, though a quorum had room for it"


def any_quorum_decodes(record, seen):
    for flight, decode, name in decodes(record):
        if len(decode.motes & record.counting(flight)) >= record.quorum:
            seen["quorums decoded"] += 1
            seen["sealed readings demanded"] += len(record.owed(flight.at))
            for offer in missing(record.owed(flight.at), decode):
                yield f"{name}: sealed {offer.reading} is missing"
    for flight in record.flights:
        for batch in flight.batches:
            size = len(largest_blind_set(record, flight, batch))
            seen["largest blind set"] = max(seen["largest blind set"], size)
            if size >= record.quorum:
                yield f"flight {flight.number}: {size} motes that count lack full rank for {batch}"
    if not seen["sealed readings demanded"]:
        yield "no quorum was ever owed a reading, so the season shows nothing"


def never_dropped(record, seen):
    accepted = [offer for offer in record.offers if offer.outcome == "accepted"]
    yield from (
        f"id {name!r} is used twice" for name, n in Counter(o.reading for o in accepted).items() if n > 1
    )
    for offer in accepted:
        seen["expired"] += offer.expired_at < math.inf
        if offer.expired_at < offer.at + record.window - MINUTE:
            yield f"{offer.reading} expired after only {offer.expired_at - offer.at:.2f} h"
        due = offer.at + record.window + EXPIRY_GRACE_HOURS
        for fault in sorted((f for f in record.faults if f.mote == offer.mote), key=lambda f: f.at):
            if fault.until >= offer.at and fault.at < due:  # late by as long as it was down, or set back
                due += fault.until - max(fault.at, offer.at) if fault.kind in HOLDS_DOWN else 0
                due += max(-fault.hours, 0)
        overdue = due < min(record.end, offer.sealed_at, offer.expired_at)
        if overdue and offer.mote not in record.hit(GONE, since=offer.at):
            yield f"{offer.reading} was neither sealed nor expired in time"
    for flight in record.flights:
        kept = [o for o in accepted if o.at < flight.at < o.at + record.window and o.mote in flight.states]
        seen["accepted readings demanded"] += len(kept)
        for offer in missing(kept, flight.decodes[0]):
            if offer.mote not in record.hit(GONE, since=offer.at, until=flight.at):
                yield f"flight {flight.number}: {offer.reading} is gone, though its source's flash lasted"


def false_value(offers, reading, mote, payload):
    offer = offers.get(payload)
    if offer is None or offer.mote != mote or offer.reading not in ("", reading):
        return f"{reading} is not what was offered"
    return f"{reading} had been refused" if offer.outcome == "refused" else ""


def own_error(record, offer):
    """The source's jumps since the drone last set it, or since it was deployed if that may be undone."""
    visits = [f.at for f in record.flights if offer.mote in f.states and f.at < offer.at - MINUTE]
    since, faults = max(visits, default=0), [f for f in record.faults if f.mote == offer.mote]
    if any(f.kind in ("wipe", "rollback") and since <= f.until and f.at <= offer.at for f in faults):
        since = 0
    return sum(abs(f.hours) for f in faults if since - MINUTE <= f.at <= offer.at + MINUTE)


def never_wrong(record, seen):
    offers, skewed = {offer.payload: offer for offer in record.offers}, record.hit({"skew"})
    allowed = {offer.payload: own_error(record, offer) for offer in record.offers if offer.mote in skewed}
    seen["readings of a clock set right again"] = sum(not error for error in allowed.values())
    for _, decode, name in decodes(record):
        values = [row for row in decode.readings if row["payload"]]
        seen["values compared"] += len(values)
        if len({row["payload"] for row in values}) < len(values):
            yield f"{name}: a reading is returned twice"
        for row in values:
            if fault := false_value(offers, row["reading"], int(row["mote"]), row["payload"]):
                yield f"{name}: {fault}"
                continue
            offer = offers[row["payload"]]
            if offer.reading and abs(float(row["at"]) - offer.at) > MINUTE + allowed.get(offer.payload, 0):
                yield f"{name}: {offer.reading} is stamped {row['at']}, but was taken at {offer.at:.4f}"


def honest_verdicts(record, seen):
    for flight, decode, name in decodes(record):
        seen.update(f"hours {verdict}" for verdict in decode.verdicts.values())
        complete = {hour for hour, verdict in decode.verdicts.items() if verdict == "complete"}
        window = set(range(max(0, math.floor(flight.at - record.window)), math.floor(flight.at) + 1))
        current = len(decode.motes & record.current(flight))
        if set(decode.verdicts) != window:
            yield f"{name}: the hours judged are not the window's"
        if complete != (window if current >= record.quorum else set()):
            yield f"{name}: {len(complete)} of {len(window)} hours are complete, with {current} current motes"
        if (decode.exit == 0) != (complete == window):
            yield f"{name}: exit {decode.exit} belies the verdicts"
        for offer in missing(record.sealed(flight.at), decode):
            if math.floor(offer.at) in complete:
                yield f"{name}: hour {math.floor(offer.at)} is complete without sealed {offer.reading}"


def catches_up_before_it_counts(record, seen):
    for fault in (fault for fault in record.faults if fault.kind in SPOILS_FLASH):
        before = [flight for flight in record.flights if flight.at < fault.at]
        had = {batch for flight in before for batch in flight.batches if fault.mote in flight.rows[batch]}
        for flight in record.flights:
            if flight.at < fault.until or fault.mote not in flight.states:
                continue
            state = flight.states[fault.mote]
            lacks = sorted(
                batch for batch in had & set(flight.batches) if fault.mote not in flight.rows[batch]
            )
            name = f"flight {flight.number}: mote {fault.mote}, after {fault.kind} at {fault.at:.2f},"
            seen[f"answers {state} after lost flash"] += 1
            if lacks and state == "current":
                yield f"{name} is current without {lacks}"
            if fault.mote in record.lone and flight.at >= fault.until + 3:
                seen["lone refills"] += 1
                if lacks:
                    yield f"{name} has not refilled {lacks}"


def counts_again(record, seen):
    """Two hours after the window has passed its last mishap, a mote has no reason left to be behind."""
    for flight in record.flights:
        since = flight.at - record.window - EXPIRY_GRACE_HOURS
        troubled = record.hit({fault.kind for fault in record.faults}, since=since)
        troubled |= record.written_off(since, flight.at)
        for mote in set(flight.states) - troubled if since > 0 else ():
            seen["motes due to be current again"] += 1
            if flight.states[mote] != "current":
                yield f"flight {flight.number}: mote {mote} is still behind"


def sound_motes_count(record, seen):
    """Being frozen or cut off is no reason to be behind, and nor is a roll call that was cut short."""
    for flight in record.flights:
        excused = record.hit(SPOILS_FLASH | {"skew", "crash"}, until=flight.at + MINUTE)
        sound = set(flight.states) - excused - record.written_off(0, flight.at)
        seen["sound motes heard"] += len(sound)
        if behind := sound - record.current(flight):
            yield f"flight {flight.number}: {len(behind)} sound motes are behind, such as {min(behind)}"


def fixed_budgets(record, seen):
    for row in record.radio:
        for column, limit in (("tx_frames", 1500), ("peak_frames", 1500), ("flash_bytes", 262144)):
            seen[f"most {column}"] = max(seen[f"most {column}"], int(row[column]))
            if int(row[column]) > limit:
                yield f"mote {row['mote']}, hour {row['hour']}: {column} is {row[column]}"
        if int(row["tx_bytes"]) > 116 * int(row["tx_frames"]):
            yield f"mote {row['mote']}, hour {row['hour']}: frames exceed 116 bytes"


def clients_saw_no_trouble(record, seen):
    seen.update(f"offers {offer.outcome}" for offer in record.offers)
    seen["sealed"] = sum(offer.sealed_at < math.inf for offer in record.offers)
    yield from record.troubles
