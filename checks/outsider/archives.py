"""Promise 4 as it binds the archive, judged by its export after every flight, landed or not."""

import itertools
import math

from safety import false_value


def archive_keeps_its_word(record, seen):
    offers, earlier = {offer.payload: offer for offer in record.offers}, {}
    for archive in record.archives:
        seen["interrupted flights" if archive.exit is None else "finished flights"] += 1
        if archive.integrity != "ok":
            yield f"{archive.label}: {archive.integrity}"
        for reading, (mote, payload, _) in archive.readings.items():
            if fault := false_value(offers, reading, mote, payload):
                yield f"{archive.label}: {fault}"
        for reading, (_, _, state) in earlier.items():
            if reading not in archive.readings or (state == "sealed" != archive.readings[reading][2]):
                yield f"{archive.label}: {reading} or its seal has left the archive"
        earlier, complete = archive.readings, archive.complete
        for offer in record.sealed(archive.at):
            if math.floor(offer.at) in complete and offer.reading not in archive.readings:
                yield f"{archive.label}: complete at {archive.at:.3f} without sealed {offer.reading}"


def gaps_are_said_aloud(record, seen):
    for archive in (archive for archive in record.archives if archive.at >= 0):
        hours = list(range(math.floor(archive.at) + 1))
        has_gap = archive.complete != set(hours)
        seen["exports with a gap" if has_gap else "exports without"] += 1
        if [hour for hour, _ in archive.verdicts] != hours:
            yield f"{archive.label}: the export has not one row for each hour up to {hours[-1]}"
        if archive.says_gap != has_gap or archive.exit not in (None, int(has_gap)):
            yield f"{archive.label}: {has_gap=}, but exit {archive.exit} and {archive.says_gap=}"
        told = {(hour["hour"], hour["verdict"]) for hour in archive.outcome.get("hours", ())}
        if not told <= set(archive.verdicts):
            yield f"{archive.label}: the flight and the export differ on {told - set(archive.verdicts)}"


def complete_stays_complete(record, seen):
    """A flight that hears a current quorum completes its window, and keeps what one within a window did."""
    landed = [archive for archive in record.archives if archive.outcome]
    for before, archive in itertools.pairwise([None, *landed]):
        if archive.outcome["motes"]["current"] >= record.quorum:
            due = set(range(max(0, math.floor(archive.at - record.window)), math.floor(archive.at) + 1))
            if before and archive.at - before.at <= record.window:
                seen["hours kept from before the window"] += len(before.complete - due)
                due |= before.complete
            seen["hours due to be complete"] += len(due)
            if lacking := due - archive.complete:
                yield f"{archive.label}: a current quorum at {archive.at:.2f} left hours {sorted(lacking)}"
