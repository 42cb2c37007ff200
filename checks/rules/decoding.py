"""Promise 2, any quorum decodes; promise 4, never wrong; and promise 5, stale motes cannot poison."""

from collections import Counter

from checks.decodes import each_decode, largest_blind_set, shapes
from checks.field import has_full_rank
from checks.record import MINUTE, SPOILS_FLASH


def a_quorum_decodes(record):
    demanded = 0
    for flight, decode, name in each_decode(record):
        if len(decode.motes & record.counting(flight)) >= record.plan.quorum:
            owed = record.owed(flight.at)
            demanded += len(owed)
            lost = decode.missing(owed)
            yield not lost, f"{name}: {len(lost)} sealed readings are missing, such as {lost[:1]}"
    yield demanded, "no quorum was ever owed a reading, so the season shows nothing"


def a_quorum_has_full_rank(record):
    for flight in record.flights:
        counting = record.counting(flight)
        decoded = [decode.motes for decode in flight.decodes.values() if decode.motes <= counting]
        batches = record.batches(flight)
        for motes in shapes(record, flight) + decoded:
            if len(motes) == record.plan.quorum:
                short = [batch for batch in batches if not has_full_rank(flight.rows[batch], motes)]
                yield not short, f"{flight}: {short[:3]} are not solved by {motes}"


def no_blind_set_is_a_quorum(record):
    sizes = [len(largest_blind_set(record, flight)) for flight in record.flights]
    yield max(sizes) < record.plan.quorum, f"the largest at each flight: {sizes}"


def _intact(record, flight):
    """Those that answered, and have never lost their flash. A wrong clock is no excuse."""
    return set(flight.states) - record.struck(SPOILS_FLASH, until=flight.at)


def erases_only_for_room(record):
    for number, flight in enumerate(record.flights):
        intact = _intact(record, flight)
        for earlier in record.flights[:number]:
            for batch in earlier.sealed:
                dropped = intact.intersection(earlier.rows[batch]).difference(flight.rows.get(batch, ()))
                yield not dropped, f"{flight}: {len(dropped)} motes with room no longer give {batch}"


def gives_what_is_older_than_the_window(record):
    """An intact quorum gives all that ever sealed. Of the readings that it gives, the old count as cases."""
    for flight in record.flights:
        if len(_intact(record, flight) - record.written_off(0, flight.at)) >= record.plan.quorum:
            values = flight.decodes["all"].values
            for offer in record.sealed(flight.at):
                if offer.reading not in values or offer.at < flight.at - record.plan.window:
                    yield offer.reading in values, f"{flight}: {offer.reading} is missing"


def no_value_is_wrong(record):
    sent = Counter((mote, payload) for _, mote, payload in record.plan.offers)
    for _, decode, name in each_decode(record):
        values = [(row["reading"], int(row["mote"]), row["payload"]) for row in decode.values.values()]
        wrong = record.never_accepted(values)
        yield not wrong, f"{name}: {len(wrong)} values were not offered or were refused, such as {wrong[:1]}"
        is_once = Counter((mote, payload) for _, mote, payload in values) <= sent
        yield is_once and len({row["reading"] for row in decode.rows}) == len(decode.rows), f"{name}: repeats"


def _own_error(record, offer):
    """The source's jumps since the drone last set it, or since it was deployed if that may be undone."""
    visits = [f.at for f in record.flights if offer.mote in f.states and f.at < offer.at - MINUTE]
    since = max(visits, default=0)
    if record.hit(offer.mote, {"wipe", "rollback"}, since, offer.at):
        since = 0
    return sum(abs(f.hours) for f in record.hit(offer.mote, {"skew"}, since - MINUTE, offer.at + MINUTE))


def no_time_is_wrong(record):
    taken = {offer.reading: offer.at for offer in record.offers}
    allowed = {offer.reading: MINUTE + _own_error(record, offer) for offer in record.offers}
    for _, decode, name in each_decode(record):
        errors = {r: float(row["at"]) - taken[r] for r, row in decode.values.items() if r in taken}
        wrong = {reading: error for reading, error in errors.items() if abs(error) > allowed[reading]}
        yield not wrong, f"{name}: these are out by so many hours: {wrong}"


def a_verdict_for_each_hour(record):
    for flight, decode, name in each_decode(record):
        window = record.window_hours(flight.at)
        yield set(decode.verdicts) == window, f"{name}: the hours judged are not the window's"
        yield (decode.exit == 0) == (decode.complete == window), f"{name}: exit {decode.exit} is wrong"


def complete_exactly_with_a_current_quorum(record):
    for flight, decode, name in each_decode(record):
        current = len(decode.motes & flight.current)
        due = record.window_hours(flight.at) if current >= record.plan.quorum else set()
        yield decode.complete == due, f"{name}: {decode.complete} are complete, with {current} current"


def complete_hides_nothing(record):
    for flight, decode, name in each_decode(record):
        hidden = decode.missing(record.sealed_in(decode.complete, flight.at))
        yield not hidden, f"{name}: complete without {hidden[:2]}"


def what_can_be_solved_is_returned(record):
    for flight, decode, name in each_decode(record):
        lost = {offer.reading for offer in decode.missing(record.owed(flight.at))}
        for batch, offers in record.batches(flight).items():
            if any(offer.reading in lost for offer in offers):
                yield not has_full_rank(flight.rows[batch], decode.motes), f"{name}: {batch} is held back"


def poison_spoils_nothing(record):
    for flight in record.flights:
        for label in {"patch", "adversary"} & set(flight.decodes):
            before = flight.decodes[label]
            after = flight.decodes[f"{label}-poisoned"]
            values = [{(name, row["payload"]) for name, row in d.values.items()} for d in (before, after)]
            yield values[0] <= values[1] and before.complete <= after.complete, f"{flight} ({label})"


def only_the_corrupted_are_suspects(record):
    for flight, decode, name in each_decode(record):
        blamed = decode.suspects - record.struck({"corrupt"}, until=flight.at)
        yield not blamed, f"{name}: {blamed}"
