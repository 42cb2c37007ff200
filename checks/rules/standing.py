"""Who counts towards a quorum: which motes must be `current`, and which must not."""

from checks.record import HOLDS_DOWN, SPOILS_FLASH
from checks.timeline import good_neighbours

SETBACKS = HOLDS_DOWN | SPOILS_FLASH | {"skew", "partition"}
GRACE_HOURS = 2
TICK_HOURS = 20 / 3600  # A batch's name starts with the tick at which its round began.


def _missed(flight, batch, offers, fault, neighbours):
    """Whether the batch was made in the time that the fault took away, and most good neighbours hold it."""
    began = int(batch.split("-")[0]) * TICK_HOURS
    sealed = min(offer.sealed_at for offer in offers)
    is_within = fault.kind != "corrupt" and fault.to < began and sealed < min(fault.until, began + 1)
    return is_within and 2 * len(flight.current & neighbours & set(flight.rows[batch])) > len(neighbours)


def _after_lost_flash(record):
    """Each later answer of a mote that lost its flash, with the batches that it had or missed, and lacks."""
    for flight in record.flights:
        good = good_neighbours(record, flight.at)
        batches = record.batches(flight)
        for mote in flight.states:
            for fault in (fault for fault in record.hit(mote, SPOILS_FLASH) if fault.until <= flight.at):
                neighbours = good.get(mote, set())
                before = [earlier for earlier in record.flights if earlier.at < fault.at]
                had = {batch for f in before for batch in record.batches(f) if mote in f.rows[batch]}
                had |= {b for b, offers in batches.items() if _missed(flight, b, offers, fault, neighbours)}
                lacks = sorted(batch for batch in had.intersection(batches) if mote not in flight.rows[batch])
                yield flight, mote, fault, neighbours, lacks


def catches_up_before_it_counts(record):
    for flight, mote, fault, _, lacks in _after_lost_flash(record):
        yield not (lacks and mote in flight.current), f"{flight}: mote {mote} lacks {lacks} after {fault}"


def a_lone_mote_refills_in_3_hours(record):
    for flight, mote, fault, neighbours, lacks in _after_lost_flash(record):
        is_alone = not any(record.hit(other, SETBACKS, fault.at - 3, flight.at) for other in neighbours)
        is_lone = mote in record.plan.lone or (fault.kind != "corrupt" and is_alone)
        if is_lone and flight.at >= fault.until + 3:
            yield not lacks, f"{flight}: mote {mote} lacks {lacks} after {fault}"


def _undated(record, flight, since):
    """Those with a loss or a boot before this flight, that no visit before `since` has followed."""
    visits = [visit for visit in record.flights if visit.at <= since]
    return {
        mote
        for mote in flight.states
        for fault in record.hit(mote, SPOILS_FLASH | {"crash"}, until=flight.at)
        if not any(mote in visit.states and visit.at >= fault.until for visit in visits)
    }


def counts_again(record):
    """Two hours after the window has passed its last setback, a mote has no reason left to be behind.

    The window runs from the first visit after a loss or a boot. No flash fills here.
    """
    for flight in record.flights:
        since = flight.at - record.plan.window - GRACE_HOURS
        ever = record.struck(SETBACKS, until=flight.at) | record.written_off(0, flight.at)
        lately = record.struck(SETBACKS, since, flight.at) | record.written_off(since, flight.at)
        lately |= _undated(record, flight, since)
        for mote in (ever - lately).intersection(flight.states):
            yield mote in flight.current, f"{flight}: mote {mote} is still behind"


def sound_motes_count(record):
    """Being frozen or cut off is no reason to be behind, and nor is a roll call that was cut short."""
    for flight in record.flights:
        excused = record.struck(SPOILS_FLASH | {"skew", "crash"}, until=flight.at)
        for mote in set(flight.states) - excused - record.written_off(0, flight.at):
            yield mote in flight.current, f"{flight}: mote {mote} is behind"
