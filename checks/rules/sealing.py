"""Promise 7, sealing goes on."""

from checks.timeline import Timeline

LIMITS = {1.5: 1 / 6, 3: 2 / 3}  # hours -> the share of a quorum that may be silent


def _due_within(record, timeline, hours):
    """The offers to which that limit applies, but for those that are too near the run's end."""
    silent_max = LIMITS[hours] * record.plan.quorum
    offers = [] if record.plan.is_overloaded else record.offers
    return [o for o in offers if timeline.most_silent(o.mote, o.at, o.at + hours) <= silent_max]


def _nearly_all_seal(record, offers, hours):
    if waits := [o.sealed_at - o.at for o in offers if o.at + hours <= record.summary["hours"]]:
        late = sum(wait > hours for wait in waits)
        yield late <= len(waits) / 100, f"{late} of {len(waits)} late; longest {max(waits):.2f} h"


def sealed_in_90_minutes(record):
    yield from _nearly_all_seal(record, _due_within(record, Timeline(record), 1.5), 1.5)


def sealed_in_3_hours(record):
    """Also of those alone that were not due in 90 minutes, so that calm hours cannot hide the hard ones."""
    timeline = Timeline(record)
    offers = _due_within(record, timeline, 3)
    yield from _nearly_all_seal(record, offers, 3)
    calm = {id(offer) for offer in _due_within(record, timeline, 1.5)}
    yield from _nearly_all_seal(record, [offer for offer in offers if id(offer) not in calm], 3)


def a_backlog_seals(record):
    """Within 6 hours of the healing that it waited for, or twice its wait, if the way then stays clear."""
    plan = record.plan
    timeline = Timeline(record)
    prompt = {id(offer) for offer in _due_within(record, timeline, 3)}
    for offer in record.offers:
        if offer.outcome != "accepted" or id(offer) in prompt or plan.is_overloaded:
            continue
        for healed in (at for at in timeline.times if offer.at < at < offer.sealed_at):
            due = healed + max(6, 2 * (healed - offer.at))
            is_clear = timeline.most_silent(offer.mote, healed, due) <= LIMITS[3] * plan.quorum
            is_in_time = due <= record.summary["hours"] and due < offer.at + plan.window
            if is_clear and is_in_time and record.kept_flash(offer, due):
                yield offer.sealed_at <= due, f"due by {due:.2f}: {offer}"
                break
