"""Proof that the judges can fail: each forgery of a real record must draw a new breach from its judge."""

import copy
import math
from collections import Counter

import liveness
import safety
from record import Fault


def subject(record):
    """The first flight that has a quorum of current motes and sealed batches, one batch, and one reading."""
    flight = next(f for f in record.flights if f.batches and len(record.current(f)) >= record.quorum)
    return flight, min(flight.batches), record.owed(flight.at)[0]


def lose_a_reading(record):
    flight, _, offer = subject(record)
    flight.decodes[0].readings = [r for r in flight.decodes[0].readings if r["reading"] != offer.reading]


def thin_the_holders(record):
    flight, batch, _ = subject(record)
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
    offer.expired_at = offer.at + 47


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
    flight.at, flight.states = record.end + 60, dict.fromkeys(flight.states, "behind")


def overspend(record):
    record.radio[0]["peak_frames"] = "1501"


def stop_sealing(record):
    record.untimed, record.faults = "", []
    for offer in record.offers:
        offer.sealed_at = math.inf


def shrink_the_archive(record):
    del record.archives[-1].readings[min(record.archives[-2].readings)]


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
    (shrink_the_archive, safety.archive_keeps_its_word),
]


def forgeries_are_caught(record, seen):
    for forge, judge in FORGERIES:
        forged = copy.deepcopy(record)
        forge(forged)
        if set(judge(forged, Counter())) - set(judge(record, Counter())):
            seen["forgeries caught"] += 1
        else:
            yield f"{judge.__name__} missed {forge.__name__}"
