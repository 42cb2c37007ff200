"""Proof that the judges can fail: each forgery of a real record must draw a new breach from its judge."""

import copy
import math
import pickle
from collections import Counter

import archives
import liveness
import safety
from record import MINUTE, SPOILS_FLASH, Fault, Offer


def subject(record):
    """The first flight that has a quorum of current motes and sealed batches, one batch, and one reading."""
    flight = next(f for f in record.flights if f.batches and len(record.current(f)) >= record.quorum)
    return flight, min(flight.batches), record.owed(flight.at)[0]


def lose_a_reading(record):
    flight, _, offer = subject(record)
    flight.decodes[0].readings = [r for r in flight.decodes[0].readings if r["reading"] != offer.reading]


def hear_everyone(record, flight):
    """So that no absent mote can be taken for a holder."""
    record.faults, flight.missed = [], set()
    flight.states = dict.fromkeys(record.places, "current")


def thin_the_holders(record):
    flight, batch, _ = subject(record)
    hear_everyone(record, flight)
    flight.rows[batch] = dict(list(flight.rows[batch].items())[:8])


def flatten_a_quorum(record):
    """Every mote still holds a codeword, but a quorum's lie in the hyperplane where coefficients sum to 0."""
    flight, batch, _ = subject(record)
    for mote in record.counting(flight):
        for row in flight.rows[batch].get(mote, []):
            row[0] = 0
            for coefficient in row[1:]:
                row[0] ^= coefficient


def alter_a_value(record):
    row = subject(record)[0].decodes[0].readings[0]
    row["payload"] = f"{int(row['payload'], 16) ^ 1:0128x}"


def return_a_refusal(record):
    subject(record)[2].outcome = "refused"


def expire_early(record):
    offer = subject(record)[2]
    offer.expired_at = offer.at + record.window - 1


def be_sure_too_soon(record):
    decode = next(decode for decode in subject(record)[0].decodes if decode.label == "one-short")
    decode.verdicts, decode.exit = dict.fromkeys(decode.verdicts, "complete"), 0


def count_an_empty_mote(record):
    flight, batch, _ = subject(record)
    mote, later = min(set(flight.rows[batch]) & record.current(flight)), copy.deepcopy(flight)
    later.at += 0.2
    del later.rows[batch][mote]
    record.faults.append(Fault(flight.at + 0.1, flight.at + 0.1, "wipe", mote))
    record.flights.append(later)


def stay_behind(record):
    flight = record.flights[-1]
    flight.at, flight.states = record.end + record.window + 12, dict.fromkeys(flight.states, "behind")


def overspend(record):
    record.radio[0]["peak_frames"] = "1501"


def stop_sealing(record):
    record.untimed, record.faults = "", []
    for offer in record.offers:
        offer.sealed_at = math.inf


def shrink_the_archive(record):
    del record.archives[-1].readings[min(record.archives[-2].readings)]


def huddle_the_holders(record):
    """Holders enough, but one symbol has weight in the codewords of only a few."""
    flight, batch, _ = subject(record)
    hear_everyone(record, flight)
    for mote in record.nearest(0, flight.rows[batch])[30:]:
        for row in flight.rows[batch][mote]:
            row[-1] = 0


def lean_on_the_absent(record):
    """Eight hold the batch, and all the others were down from before it was taken."""
    flight, batch, _ = subject(record)
    flight.rows[batch] = dict(list(flight.rows[batch].items())[:8])
    flight.states = dict.fromkeys(flight.rows[batch], "current")
    record.faults = [Fault(-1, math.inf, "destroy", mote) for mote in record.absent(flight)]


def erase_for_age(record):
    flight, batch, _ = subject(record)
    later = copy.deepcopy(flight)
    del later.rows[batch][min(set(flight.rows[batch]) - record.hit(SPOILS_FLASH))]
    record.flights.append(later)


def borrow_a_clock(record):
    """A reading is five minutes out, and its source's own jump was of one."""
    flight, _, offer = subject(record)
    record.faults = [Fault(offer.at, offer.at, "skew", offer.mote, hours=MINUTE)]
    next(row for row in flight.decodes[0].readings if row["reading"] == offer.reading)["at"] = (
        offer.at + 0.085
    )


def never_expire(record):
    """Down for one hour, and more than one late."""
    offer = subject(record)[2]
    offer.sealed_at, offer.expired_at = math.inf, offer.at + record.window + safety.EXPIRY_GRACE_HOURS + 1.1
    record.faults, record.end = [Fault(offer.at + 1, offer.at + 2, "crash", offer.mote)], math.inf


def disown_a_sound_mote(record):
    flight = subject(record)[0]
    record.faults = []
    flight.states[min(record.current(flight) - record.written_off(0, flight.at))] = "behind"


def sure_archive(record):
    """The last that has a complete hour with a sealed reading in it, and that reading."""
    return next(
        (archive, offer)
        for archive in reversed(record.archives)
        for offer in record.sealed(archive.at)
        if archive.outcome and math.floor(offer.at) in archive.complete
    )


def seal_after_complete(record):
    archive, offer = sure_archive(record)
    record.offers.append(Offer(offer.at, offer.mote, "late", "accepted", "late", sealed_at=archive.at))


def leave_an_hour_out(record):
    del record.archives[-1].verdicts[0]


def hush_a_gap(record):
    archive = record.archives[-1]
    archive.verdicts[0], archive.exit = (0, "unconfirmed"), 0


def take_back_complete(record):
    archive, _ = sure_archive(record)
    later = copy.deepcopy(archive)
    later.outcome["motes"]["current"] = record.quorum
    later.at += record.window - MINUTE
    later.verdicts = [(hour, "complete") for hour in range(math.floor(later.at) + 1)]
    later.verdicts[min(archive.complete)] = (min(archive.complete), "unconfirmed")
    record.archives = [archive, later]


FORGERIES = [
    (thin_the_holders, safety.sealed_means_saved),
    (lose_a_reading, safety.any_quorum_decodes),
    (flatten_a_quorum, safety.any_quorum_decodes),
    (expire_early, safety.never_dropped),
    (alter_a_value, safety.never_wrong),
    (return_a_refusal, safety.never_wrong),
    (lose_a_reading, safety.honest_verdicts),
    (be_sure_too_soon, safety.honest_verdicts),
    (count_an_empty_mote, safety.catches_up_before_it_counts),
    (stay_behind, safety.counts_again),
    (overspend, safety.fixed_budgets),
    (stop_sealing, liveness.sealing_goes_on),
    (shrink_the_archive, archives.archive_keeps_its_word),
    (huddle_the_holders, safety.mixed_and_spread),
    (lean_on_the_absent, safety.mixed_and_spread),
    (erase_for_age, safety.erases_only_for_room),
    (borrow_a_clock, safety.never_wrong),
    (never_expire, safety.never_dropped),
    (disown_a_sound_mote, safety.sound_motes_count),
    (seal_after_complete, archives.archive_keeps_its_word),
    (leave_an_hour_out, archives.gaps_are_said_aloud),
    (hush_a_gap, archives.gaps_are_said_aloud),
    (take_back_complete, archives.complete_stays_complete),
]


def forgeries_are_caught(record, seen):
    found = {judge: set(judge(record, Counter())) for judge in {judge for _, judge in FORGERIES}}
    whole = pickle.dumps(record)
    for forge, judge in FORGERIES:
        forged = pickle.loads(whole)
        forge(forged)
        if any(breach not in found[judge] for breach in judge(forged, Counter())):
            seen["forgeries caught"] += 1
        else:
            yield f"{judge.__name__} missed {forge.__name__}"
