"""Promise 4 as it binds the archive, judged by its export after every flight, landed or not."""

import itertools
import math

from checks.exits import says_to_come_back
from checks.record import MINUTE, ROUNDING, SETTLED, SPOILS_FLASH

_WAIT_HOURS = 3


def the_archive_loses_nothing(record):
    readings_before = sealed_before = set()
    for archive in record.archives:
        yield archive.integrity == "ok", f"{archive.label}: {archive.integrity}"
        sealed = {reading for reading, (_, _, state) in archive.readings.items() if state == "sealed"}
        lost = (readings_before - set(archive.readings)) | (sealed_before - sealed)
        yield not lost, f"{archive.label}: {lost} or their seals have left the archive"
        readings_before = set(archive.readings)
        sealed_before = sealed


def the_archive_is_never_wrong(record):
    for archive in record.archives:
        wrong = record.never_accepted((name, *value[:2]) for name, value in archive.readings.items())
        yield not wrong, f"{archive.label}: {wrong[:2]} were not offered or were refused"
        for offer in record.sealed_in(archive.complete, archive.at):
            if offer.sealed_at <= archive.as_of.get(math.floor(offer.at), archive.at) + ROUNDING / 2:
                yield offer.reading in archive.readings, f"{archive.label}: complete without {offer.reading}"


def a_verdict_is_dated(record):
    """By a take-off: the last, or one that is three hours after the hour's end."""
    for archive in record.archives:
        yield archive.as_of.keys() == archive.complete, f"{archive.label}: dates and verdicts do not match"
        for hour, as_of in archive.as_of.items():
            flights = [at for at in archive.take_offs if abs(at - as_of) <= ROUNDING]
            holds = any(at == archive.at or at >= hour + SETTLED for at in flights)
            yield holds, f"{archive.label}: hour {hour} is complete as of {as_of}"


def a_verdict_lasts(record):
    """No archive is damaged here, and no clock is wrong. A batch's name gives only the span of its hours."""
    for before, archive in itertools.pairwise(record.archives):
        is_lacking = any(offer.reading not in archive.readings for offer in record.sealed(archive.at))
        verdicts = dict(archive.verdicts)
        for hour, as_of in before.as_of.items():
            if as_of >= hour + SETTLED and not (is_lacking and verdicts.get(hour) == "undecodable"):
                holds = hour in archive.complete and archive.as_of.get(hour, -1) >= as_of
                yield holds, f"{archive.label}: hour {hour} was complete as of {as_of}"


def _gaps(archive):
    return set(range(math.floor(archive.at) + 1)) - archive.complete


def _gaps_left(record, archive, states):
    """The gaps before its window, if the flight called every mote and found a quorum in these states."""
    motes = archive.outcome.get("motes") or archive.motes or {}
    called_all = sum(motes.values()) >= len(record.serving(archive.at))
    if called_all and sum(motes.get(state, 0) for state in states) >= record.plan.quorum:
        return _gaps(archive) - record.window_hours(archive.at)
    return set()


def gaps_are_said_aloud(record):
    """A gap fails a flight, until one that called every mote and heard a quorum has left it behind.

    If that quorum was current, the gap must fail no later flight. Once closed, it is no excuse again.
    """
    may_pass, must_pass = set(), set()
    for archive in (archive for archive in record.archives if archive.at >= 0):
        hours = list(range(math.floor(archive.at) + 1))
        yield [hour for hour, _ in archive.verdicts] == hours, f"{archive.label}: not one row for each hour"
        gaps = _gaps(archive)
        is_stalled = says_to_come_back(archive.outcome)
        exits = None, int(is_stalled or bool(gaps - may_pass)), int(is_stalled or bool(gaps - must_pass))
        is_said = archive.says_gap == bool(gaps) and archive.exit in exits
        yield is_said, f"{archive.label}: {gaps=}, but exit {archive.exit} and {archive.says_gap=}"
        may_pass = may_pass & gaps | _gaps_left(record, archive, ("current", "behind"))
        must_pass = must_pass & gaps | (
            _gaps_left(record, archive, ("current",)) if archive.outcome else set()
        )
        told = {(hour["hour"], hour["verdict"]) for hour in archive.outcome.get("hours", ())}
        yield told <= set(archive.verdicts), f"{archive.label}: the flight and the export differ"
        for state in ("current", "behind") if archive.motes and archive.outcome else ():
            yield (
                archive.motes[state] <= archive.outcome["motes"][state],
                f"{archive.label}: too many are {state}",
            )


def a_stall_is_said_aloud(record):
    """A flight names a mote as `not_sealing` if its readings have waited three hours while none sealed."""
    calls = [at for at, _ in record.rosters()[1:]]
    for archive in (archive for archive in record.archives if archive.outcome):
        at, named = archive.outcome["at"], set(archive.outcome["not_sealing"])
        pending = [offer for offer in record.offers if offer.outcome != "refused" and offer.sealed_at > at]
        may_wait = {offer.mote for offer in pending if offer.at < at - _WAIT_HOURS + MINUTE}
        may_wait |= record.struck(SPOILS_FLASH, until=at)  # which may have lost a seal
        yield named <= may_wait, f"{archive.label}: motes {sorted(named - may_wait)} have not waited"
        fresh = [one for one in record.sealed(at - MINUTE) if one.at > at - _WAIT_HOURS + MINUTE]
        is_sealing = any(archive.readings.get(one.reading, "")[2:] == ("sealed",) for one in fresh)
        yield not (named and is_sealing), f"{archive.label}: readings seal, and it names {sorted(named)}"
        has_sealed = any(offer.sealed_at > at - _WAIT_HOURS - 1 for offer in record.sealed(at + MINUTE))
        has_met_all = archive.outcome["motes"]["current"] + archive.outcome["motes"]["behind"] == len(
            record.plan.motes
        )
        if has_met_all and not has_sealed and not any(abs(at - call) < MINUTE for call in calls):
            late = (one for one in pending if one.reading and one.at < at - _WAIT_HOURS - MINUTE)
            owed = {one.mote for one in late if record.kept_flash(one, at)}
            yield (
                owed <= named,
                f"{archive.label}: nothing seals, and it does not name {sorted(owed - named)}",
            )


def complete_stays_complete(record):
    """A flight that hears a current quorum completes its window, and keeps what one within a window did."""
    landed = [archive for archive in record.archives if archive.outcome]
    for before, archive in itertools.pairwise([None, *landed]):
        if archive.outcome["motes"]["current"] >= record.plan.quorum:
            due = record.window_hours(archive.at)
            if before and archive.at - before.at <= record.plan.window:
                due |= before.fresh
            yield due <= archive.fresh, f"{archive.label}: hours {sorted(due - archive.fresh)} are left"
