"""Proof that the rules can fail. Each mutation of a real record must draw a new breach from its rules."""

import copy
import functools
import math
import operator
import pickle

from checks.decodes import Trials
from checks.record import MINUTE, NEVER, ROUNDING, SETTLED, SPOILS_FLASH, Fault, Offer
from checks.rules import archive, decoding, saving, sealing, standing, testbed

MUTATIONS = []
READING_IS_LOST = decoding.a_quorum_decodes, decoding.complete_hides_nothing
AFTER_ROLLBACK = 3  # the flight of `amnesia` just after a patch has booted with its flash rolled back


def caught_by(*rules, seasons=()):
    """Registers a mutation for these seasons, or with none named for every small one."""
    return lambda mutate: MUTATIONS.append((mutate, rules, seasons))


def mutations_are_caught(record, known):
    """`known` are the breaches of the true record."""
    whole = pickle.dumps(record)
    for mutate, rules, seasons in MUTATIONS:
        if record.run.parent.name in seasons or not (seasons or record.plan.is_large):
            mutant = pickle.loads(whole)
            mutate(mutant)
            for rule in rules:
                is_caught = any(not holds and case not in known for holds, case in rule(mutant))
                yield is_caught, f"{rule.__name__} missed {mutate.__name__}"


def subject(record):
    """The first flight that has a quorum of current motes and sealed batches, one batch, and one reading."""
    flight = next(f for f in record.flights if record.batches(f) and len(f.current) >= record.plan.quorum)
    return flight, min(record.batches(flight)), record.owed(flight.at)[0]


def hear_everyone(record, flight):
    """So that no absent mote can be taken for a holder."""
    record.faults.clear()
    flight.missed.clear()
    flight.states = dict.fromkeys(record.plan.motes, "current")


@caught_by(*READING_IS_LOST)
def lose_a_reading(record):
    flight, _, offer = subject(record)
    flight.decodes["all"].rows.remove(flight.decodes["all"].values[offer.reading])


@caught_by(saving.on_forty_other_motes)
def thin_the_holders(record):
    flight, batch, _ = subject(record)
    hear_everyone(record, flight)
    flight.rows[batch] = dict(list(flight.rows[batch].items())[:8])


@caught_by(saving.on_forty_other_motes)
def thin_one_symbol(record):
    """There are holders enough, but one symbol has weight in the codewords of only a few."""
    flight, batch, _ = subject(record)
    hear_everyone(record, flight)
    for mote in record.plan.nearest(record.plan.places[0], flight.rows[batch])[30:]:
        for row in flight.rows[batch][mote]:
            row[-1] = 0


@caught_by(saving.on_forty_other_motes)
def lean_on_the_absent(record):
    """Eight hold the batch, and all the others were down from before it was taken."""
    flight, batch, _ = subject(record)
    record.faults.clear()
    flight.rows[batch] = dict(list(flight.rows[batch].items())[:8])
    flight.states = dict.fromkeys(flight.rows[batch], "current")
    record.faults.update({mote: [Fault(-1, NEVER, "destroy")] for mote in record.absent(flight)})


@caught_by(decoding.no_blind_set_is_a_quorum, decoding.a_quorum_has_full_rank)
def flatten_a_quorum(record):
    """Every mote still holds a codeword, but a quorum's lie in the hyperplane where coefficients sum to 0."""
    flight, batch, _ = subject(record)
    for mote in record.counting(flight):
        for row in flight.rows[batch].get(mote, []):
            row[0] = functools.reduce(operator.xor, row[1:], 0)


@caught_by(decoding.no_value_is_wrong)
def alter_a_value(record):
    row = subject(record)[0].decodes["all"].rows[0]
    row["payload"] = f"{int(row['payload'], 16) ^ 1:0128x}"


@caught_by(decoding.no_value_is_wrong)
def return_a_refusal(record):
    subject(record)[2].outcome = "refused"


@caught_by(saving.never_sealed_before_it_was_offered)
def seal_before_the_offer(record):
    offer = subject(record)[2]
    offer.sealed_at = offer.at - 1


@caught_by(saving.nothing_expires)
def expire_after_the_window(record):
    offer = subject(record)[2]
    offer.sealed_at = NEVER
    offer.expired_at = offer.at + record.plan.window + 1


@caught_by(decoding.complete_exactly_with_a_current_quorum)
def be_sure_too_soon(record):
    decode = subject(record)[0].decodes["one-short"]
    decode.verdicts = dict.fromkeys(decode.verdicts, "complete")
    decode.exit = 0


@caught_by(standing.catches_up_before_it_counts)
def count_an_empty_mote(record):
    flight, batch, _ = subject(record)
    mote = min(flight.current.intersection(flight.rows[batch]))
    later = copy.deepcopy(flight)
    later.at += 0.2
    del later.rows[batch][mote]
    record.faults[mote].append(Fault(flight.at + 0.1, flight.at + 0.1, "wipe"))
    record.flights.append(later)


@caught_by(standing.counts_again)
def stay_behind(record):
    """The real last flight is the visit that dates every loss."""
    flight = copy.copy(record.flights[-1])
    flight.roll_call = False
    record.flights.append(flight)
    flight.at = record.summary["hours"] + record.plan.window + 12
    flight.states = dict.fromkeys(flight.states, "behind")


@caught_by(standing.sound_motes_count)
def disown_a_sound_mote(record):
    flight = subject(record)[0]
    record.faults.clear()
    flight.states[min(flight.current - record.written_off(0, flight.at))] = "behind"


@caught_by(testbed.at_most_1500_frames)
def overspend(record):
    record.radio[0]["peak_frames"] = "1501"


@caught_by(testbed.at_most_1500_frames, seasons=["clocks"])
def overspend_by_a_fast_clock(record):
    """It runs eleven hours in one, and a step more if both ends of the hour fall on one."""
    next(row for row in record.radio if (row["hour"], row["mote"]) == ("8", "18"))["peak_frames"] = "18001"


@caught_by(testbed.on_for_at_most_72_s, seasons=["asleep"])
def stay_awake(record):
    record.radio[0]["peak_on_s"] = "72.1"


@caught_by(sealing.sealed_in_90_minutes)
def stop_sealing(record):
    record.plan.is_overloaded = False
    record.faults.clear()
    for offer in record.offers:
        offer.sealed_at = NEVER


@caught_by(decoding.erases_only_for_room)
def erase_for_age(record):
    flight, batch, _ = subject(record)
    later = copy.deepcopy(flight)
    del later.rows[batch][min(set(flight.rows[batch]) - record.struck(SPOILS_FLASH))]
    record.flights.append(later)


@caught_by(decoding.no_time_is_wrong)
def borrow_a_clock(record):
    """A reading is five minutes out, and its source's own jump was of one."""
    flight, _, offer = subject(record)
    record.faults[offer.mote] = [Fault(offer.at, offer.at, "skew", hours=MINUTE)]
    flight.decodes["all"].values[offer.reading]["at"] = offer.at + 0.085


def sure_archive(record):
    """The last that has a complete hour with a sealed reading in it, and that reading."""
    landed = [export for export in reversed(record.archives) if export.outcome]
    return next((last, offer) for last in landed for offer in record.sealed_in(last.fresh, last.at))


@caught_by(archive.the_archive_loses_nothing)
def shrink_the_archive(record):
    del record.archives[-1].readings[min(record.archives[-2].readings)]


@caught_by(archive.the_archive_is_never_wrong)
def seal_after_complete(record):
    export, offer = sure_archive(record)
    record.offers.append(
        Offer(offer.at, offer.mote, "late", "accepted", "late", sealed_at=export.at - ROUNDING)
    )


@caught_by(archive.a_verdict_is_dated)
def date_a_verdict_by_no_flight(record):
    export, offer = sure_archive(record)
    export.as_of[math.floor(offer.at)] -= MINUTE / 2


@caught_by(archive.a_verdict_is_dated)
def keep_a_verdict_that_is_too_young(record):
    export, _ = sure_archive(record)
    export.at += 1
    export.take_offs.append(export.at)


@caught_by(archive.a_verdict_lasts)
def take_back_a_dated_verdict(record):
    export, offer = sure_archive(record)
    hour = math.floor(offer.at)
    export.as_of[hour] = hour + SETTLED
    later = copy.deepcopy(export)
    later.verdicts[hour] = hour, "unconfirmed"
    record.archives = [export, later]


@caught_by(archive.gaps_are_said_aloud)
def leave_an_hour_out(record):
    del record.archives[-1].verdicts[0]


@caught_by(archive.gaps_are_said_aloud)
def hush_a_gap(record):
    record.archives[-1].verdicts[0] = (0, "unconfirmed")
    record.archives[-1].exit = 0


@caught_by(archive.a_stall_is_said_aloud)
def cry_wolf(record):
    export, _ = sure_archive(record)
    export.outcome["not_sealing"] = list(record.plan.motes)


def repeat_an_old_gap(record, silent, exit_code):
    """Two flights hear a current quorum, and call `silent` more. Both lack hour 0, long out of the window."""
    export, _ = sure_archive(record)
    export.at += record.plan.window + 2
    export.verdicts = [(0, "unconfirmed")] + [(hour + 1, "complete") for hour in range(math.floor(export.at))]
    export.outcome = {"motes": {"current": record.plan.quorum, "behind": 0, "silent": silent}}
    export.says_gap, export.exit, export.motes = True, 1, export.outcome["motes"]
    record.archives = [export, copy.deepcopy(export)]
    record.archives[1].exit = exit_code
    for flight in record.flights:
        flight.retire.clear()


@caught_by(archive.gaps_are_said_aloud)
def give_up_without_calling_all(record):
    repeat_an_old_gap(record, silent=0, exit_code=0)


@caught_by(archive.gaps_are_said_aloud)
def fail_for_ever(record):
    repeat_an_old_gap(record, silent=len(record.plan.motes) - record.plan.quorum, exit_code=1)


@caught_by(archive.gaps_are_said_aloud)
def give_up_after_a_flight_that_never_landed(record):
    repeat_an_old_gap(record, silent=len(record.plan.motes) - record.plan.quorum, exit_code=0)
    record.archives[0].outcome, record.archives[0].exit, record.archives[0].motes = {}, None, None


@caught_by(archive.complete_stays_complete)
def take_back_complete(record):
    export, _ = sure_archive(record)
    later = copy.deepcopy(export)
    later.outcome["motes"]["current"] = record.plan.quorum
    later.at += record.plan.window - MINUTE
    later.verdicts = [(hour, "complete") for hour in range(math.floor(later.at) + 1)]
    later.as_of = dict.fromkeys(later.complete, later.at)
    later.verdicts[min(export.fresh)] = (min(export.fresh), "unconfirmed")
    record.archives = [export, later]


@caught_by(decoding.no_value_is_wrong, testbed.each_offer_is_in_the_ledger, seasons=["amnesia"])
def send_another_payload(record):
    source = record.owed(record.flights[AFTER_ROLLBACK].at)[0].mote
    record.plan.offers = [(at, m, "5a" * 64 if m == source else sent) for at, m, sent in record.plan.offers]


@caught_by(testbed.each_offer_is_in_the_ledger, seasons=["amnesia"])
def drop_a_row(record):
    del record.offers[7]


@caught_by(saving.sealed_is_in_codewords, *READING_IS_LOST, seasons=["amnesia"])
def seal_falsely(record):
    at = record.flights[AFTER_ROLLBACK].at
    for offer in record.offers:
        if offer.outcome == "accepted" and at - 0.3 < offer.at < at + 0.1:
            offer.sealed_at = at


@caught_by(decoding.no_blind_set_is_a_quorum, decoding.a_quorum_decodes, seasons=["amnesia"])
def give_old_answers(record):
    """A quorum of motes that count hands over what it held hours earlier."""
    flight = record.flights[AFTER_ROLLBACK]
    old = record.flights[0].files
    for mote in sorted(record.counting(flight).intersection(old))[: record.plan.quorum]:
        flight.files[mote] = old[mote]
    Trials(record, flight).run()


@caught_by(standing.catches_up_before_it_counts, seasons=["amnesia"])
def count_too_soon(record):
    """A wiped mote is called current, though it gives only what it had just after the wipe."""
    flight = record.flights[AFTER_ROLLBACK]
    for mote in record.struck({"wipe"}, until=record.flights[0].at):
        flight.states[mote] = "current"
        flight.files[mote] = record.flights[0].files[mote]
        record.hit(mote, {"wipe"})[0].until = flight.at
    Trials(record, flight).inspect()


@caught_by(saving.twenty_outside_any_quarter, seasons=["amnesia"])
def huddle_the_holders(record):
    """Only a strip of little more than a quarter holds anything."""
    flight = record.flights[AFTER_ROLLBACK]
    west = record.plan.strips(flight.files)[0][: len(record.plan.motes) // 4 + 10]
    flight.files = {mote: flight.files[mote] for mote in west}
    Trials(record, flight).inspect()


@caught_by(saving.accepted_comes_back, seasons=["amnesia"])
def rename_a_reading(record):
    record.owed(record.flights[AFTER_ROLLBACK].at)[0].reading = "0-000000-00000000000"


@caught_by(sealing.sealed_in_3_hours, seasons=["amnesia"])
def seal_slowly(record):
    for offer in record.offers[::30]:
        offer.sealed_at = NEVER


@caught_by(decoding.no_time_is_wrong, seasons=["amnesia"])
def stamp_an_hour_late(record):
    """Readings of motes whose clocks jumped by 0.7 hours were really taken an hour before their stamps."""
    for offer in record.offers:
        if any(fault.hours == 0.7 for fault in record.faults[offer.mote]):
            offer.at -= 1


@caught_by(decoding.gives_what_is_older_than_the_window, seasons=["window"])
def lose_an_old_reading(record):
    """It is lost only once it has left the window."""
    offer = record.sealed(2)[0]
    decode = record.flights[3].decodes["all"]
    decode.rows.remove(decode.values[offer.reading])


@caught_by(saving.accepted_comes_back, seasons=["window"])
def withhold_an_old_pending_reading(record):
    flight = record.flights[1]
    old = (o for o in record.offers if o.reading and o.at < flight.at - record.plan.window)
    offer = next(o for o in old if o.sealed_at > flight.at and o.mote in flight.states)
    decode = flight.decodes["all"]
    decode.rows.remove(decode.values[offer.reading])
