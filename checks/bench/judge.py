"""Holds a bench's record to the rules, and shows that each rule can fail."""

import copy

from checks.bench import mishaps, rules
from checks.bench.rules import RULES


def _first_sealed(record):
    return record.sealed(record.flights[0].at)[0]


def _never_seal(record):
    for offer in record.accepted[::20]:
        offer.fates.clear()


def _count_everyone(record):
    for flight in record.flights:
        flight.states = dict.fromkeys(flight.states, "current")


def _forget_the_pending(record):
    for offer in record.accepted:
        if offer.first("sealed") > record.flights[0].until:
            record.flights[0].readings.pop(offer.reading, None)


_MUTATIONS = {
    rules.daemons_stay_up: lambda record: record.troubles.append("mote 1 exited by itself"),
    rules.a_daemon_that_is_up_accepts: lambda record: setattr(_first_sealed(record), "outcome", "refused"),
    rules.ids_are_unique: lambda record: record.offers.append(record.accepted[0]),
    rules.fates_stand: lambda record: _first_sealed(record).fates.append((0, 0, "pending")),
    rules.nothing_expires: lambda record: record.accepted[0].fates.append((0, 0, "expired")),
    rules.accepted_readings_reach_the_drone: _forget_the_pending,
    rules.a_quorum_of_flashes_decodes: lambda record: record.probes[-1].flight.readings.clear(),
    rules.exports_are_never_wrong: lambda record: setattr(one := _first_sealed(record), "at", one.at + 0.04),
    rules.exports_hide_nothing: lambda record: record.flights[0].readings.pop(_first_sealed(record).reading),
    rules.a_current_quorum_completes_the_window: lambda record: (one := record.flights[0]).verdicts.update(
        {int(one.at) - 1: ""}
    ),
    rules.a_verdict_is_dated_and_lasts: lambda record: (one := record.flights[-1]).as_of.update(
        {int(one.at): one.at - 1}
    ),
    rules.a_flight_exits_as_it_should: lambda record: setattr(
        one := record.flights[-1], "exit", 1 - one.exit
    ),
    rules.the_archive_keeps_its_readings: lambda record: record.flights[-1].readings.clear(),
    rules.an_old_or_empty_flash_does_not_count: _count_everyone,
    rules.every_mote_counts_again: lambda record: record.flights[-1].states.update({19: "behind"}),
    rules.budgets_hold: lambda record: record.sent.update({23: [1.0] * 1_501}),
    rules.sealing_goes_on: _never_seal,
}
assert _MUTATIONS.keys() == set(RULES.values()), "each rule needs a mutation"


def judge_bench(record, must_break):
    """Each rule with its cases. A season with a planted fault is held only to breaking those rules."""
    if must_break:
        broken = {name: not all(holds for holds, _ in RULES[name](record)) for name in must_break}
        return {f"{name} sees the planted fault": [(seen, "it did not")] for name, seen in broken.items()}
    applied, mutations = (mishaps.RULES, mishaps.MUTATIONS) if record.mistakes else (RULES, _MUTATIONS)
    cases = {name: list(rule(record)) or [(False, "it met no case")] for name, rule in applied.items()}
    cases["mutations_are_caught"] = [_is_caught(record, *mutation) for mutation in mutations.items()]
    return cases


def _is_caught(record, rule, mutate):
    mutant = copy.deepcopy(record)
    mutate(mutant)
    known, found = ({case for holds, case in rule(one) if not holds} for one in (record, mutant))
    return bool(found - known), f"{rule.__name__} missed its mutation"
