"""Promise 4 as it binds the archive, judged by its export after every flight, landed or not."""

import itertools
import math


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
            yield offer.reading in archive.readings, f"{archive.label}: complete without {offer.reading}"


def _gaps(archive):
    return set(range(math.floor(archive.at) + 1)) - archive.complete


def _gaps_left(record, archive, states):
    """The gaps before its window, if the flight called every mote and found a quorum in these states."""
    motes = archive.outcome.get("motes", {})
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
        exits = None, int(bool(gaps - may_pass)), int(bool(gaps - must_pass))
        is_said = archive.says_gap == bool(gaps) and archive.exit in exits
        yield is_said, f"{archive.label}: {gaps=}, but exit {archive.exit} and {archive.says_gap=}"
        may_pass = may_pass & gaps | _gaps_left(record, archive, ("current", "behind"))
        must_pass = must_pass & gaps | _gaps_left(record, archive, ("current",))
        told = {(hour["hour"], hour["verdict"]) for hour in archive.outcome.get("hours", ())}
        yield told <= set(archive.verdicts), f"{archive.label}: the flight and the export differ"


def complete_stays_complete(record):
    """A flight that hears a current quorum completes its window, and keeps what one within a window did."""
    landed = [archive for archive in record.archives if archive.outcome]
    for before, archive in itertools.pairwise([None, *landed]):
        if archive.outcome["motes"]["current"] >= record.plan.quorum:
            due = record.window_hours(archive.at)
            if before and archive.at - before.at <= record.plan.window:
                due |= before.complete
            yield due <= archive.complete, f"{archive.label}: hours {sorted(due - archive.complete)} are left"
