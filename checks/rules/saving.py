"""Promise 1, sealed means saved, and promise 3, never silently dropped."""

from collections import Counter
from functools import cache, partial

from checks.record import HOLDS_DOWN, MINUTE, NEVER, SPOILS_FLASH

FULL_BYTES = 3 * 262_144 // 4


def _quarters(plan, motes):
    """A patch round each of the motes, and twelve strips."""
    patches = [plan.nearest(plan.places[mote], motes) for mote in motes]
    return [set(order[: len(motes) // 4]) for order in patches + plan.strips(motes)]


def _presumed_holders(record, flight):
    """In a small basin a flight may hear too few to judge by, so the absent and the damaged may have held."""
    unknown = record.absent(flight) | record.struck(SPOILS_FLASH, until=flight.at)
    return set() if record.plan.is_large else unknown


def _holders(record, flight):
    """The holders of each batch's least held symbol. None that was down all the while is presumed one."""
    presumed = _presumed_holders(record, flight)
    outages = [(mote, outage) for mote in presumed for outage in record.hit(mote, HOLDS_DOWN)]
    for batch, offers in record.batches(flight).items():
        taken = min(offer.at for offer in offers)
        sealed = max(offer.sealed_at for offer in offers)
        away = {mote for mote, outage in outages if outage.at < taken < sealed < outage.until}
        rows = [(mote, row) for mote, rows in flight.rows[batch].items() for row in rows]
        mixing = [{mote for mote, row in rows if row[symbol]} for symbol in range(len(rows[0][1]))]
        yield batch, min((holders | (presumed - away) for holders in mixing), key=len)


def sealed_is_in_codewords(record):
    for flight in record.flights if record.plan.is_large else ():
        values = flight.decodes["all"].values
        for offer in record.owed(flight.at):
            yield values.get(offer.reading, {}).get("batch") in flight.rows, f"{flight}: {offer.reading}"


def on_forty_other_motes(record):
    for flight in record.flights:
        for batch, holders in _holders(record, flight):
            yield len(holders) > 40, f"{flight}: {batch} is on {len(holders)}"


def twenty_outside_any_quarter(record):
    for flight in record.flights:
        quarters = _quarters(record.plan, record.serving(flight.at))
        for batch, holders in _holders(record, flight):
            outside = min(len(holders - quarter) for quarter in quarters)
            yield outside >= 20, f"{flight}: {batch} has {outside} holders outside a quarter"


def no_quarter_holds_most(record):
    quarters = _quarters(record.plan, record.plan.motes)
    for flight in record.flights:
        presumed = _presumed_holders(record, flight)
        for batch in record.batches(flight):
            holders = set(flight.rows[batch])
            most = max(len(holders & quarter) for quarter in quarters)
            yield 2 * most <= len(holders | presumed), f"{flight}: {most} holders of {batch} are in a quarter"


def on_most_of_the_roster(record):
    """The absent are taken for holders, as is any that lost its flash since an hour before the seal."""
    motes = record.plan.motes
    for flight in record.flights:
        spoilt = [(m, f) for m in motes for f in record.hit(m, SPOILS_FLASH, until=flight.at)]
        for batch, offers in record.batches(flight).items():
            sealed = min(offer.sealed_at for offer in offers)
            since = max(0, sealed - 1)
            lost = {mote for mote, fault in spoilt if fault.to - MINUTE <= since <= fault.at}
            possible = len(lost.union(flight.rows[batch], record.absent(flight)))
            is_enough = 2 * possible > len(record.rosters(sealed)[-1][1]) and possible >= len(motes) // 4 + 20
            yield is_enough, f"{flight}: {batch} is on at most {possible}"


def _was_ever_full(record, mote, until):
    rows = (row for row in record.radio if int(row["mote"]) == mote and int(row["hour"]) <= until)
    return any(int(row["flash_bytes"]) >= FULL_BYTES for row in rows)


def _at_their_sources(record):
    """Each reading whose source answered with its flash, and its row in the decode.

    One from before the window is left out only if it is no longer pending, and its room may have been needed.
    """
    for flight in record.flights:
        values = flight.decodes["all"].values
        was_full = cache(partial(_was_ever_full, record, until=flight.at))
        for offer in record.offers:
            is_final = offer.sealed_at <= flight.at
            may_be_gone = offer.at < flight.at - record.plan.window and is_final and was_full(offer.mote)
            is_due = offer.reading and offer.at < flight.at and not may_be_gone
            if is_due and offer.mote in flight.states and record.kept_flash(offer, flight.at):
                yield flight, offer, values.get(offer.reading)


def a_seal_is_durable(record):
    for flight, offer, row in _at_their_sources(record):
        if row and offer.sealed_at <= flight.at:
            yield row["state"] == "sealed", f"{flight}: {offer.reading} is {row['state']}"


def accepted_comes_back(record):
    for flight, offer, row in _at_their_sources(record):
        yield row, f"{flight}: {offer.reading} is gone, though its source's flash lasted"


def an_id_is_used_once(record):
    uses = Counter(offer.reading for offer in record.offers)
    for offer in record.offers:
        if offer.outcome == "accepted":
            yield offer.reading and uses[offer.reading] == 1, str(offer)


def never_sealed_before_it_was_offered(record):
    for offer in record.offers:
        yield offer.sealed_at >= offer.at, str(offer)


def nothing_expires(record):
    for offer in record.offers:
        yield offer.expired_at == NEVER, str(offer)
