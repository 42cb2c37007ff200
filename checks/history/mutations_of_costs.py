"""Ways to spoil a record of a landslide or a surge. Each raises IndexError on one that has neither."""

from checks.history.record import some


def _empty_the_probes(record):
    for probe in some([one for one in record.of("fault") if one["fault"] == "landslide"]) and record.of(
        "probe"
    ):
        probe["readings"] = []


def _delay(hours, is_of_it):
    """Every reading is still pending so long after it was taken."""

    def delay(record):
        for submit in some(
            [one for one in record.of("submit") if is_of_it(record) and "reading" in one["reply"]]
        ):
            fate = {"kind": "fate", "state": "pending", "reading": submit["reply"]["reading"]}
            record.events.append(submit | fate | {"h0": submit["h1"] + hours})

    return delay


def _has_a_roll_call(record):
    return any(fault.get("end") == "rollcall" for fault in record.of("fault"))


def _has_a_surge(record):
    return record.of("survey")[0]["load"] >= 5


OF_COSTS = {
    "C49 pending readings spread in 90 minutes": _empty_the_probes,
    "C50 a backlog seals two hours after the roll call": _delay(99, _has_a_roll_call),
    "U6 a surge seals within 15 minutes": _delay(0.26, _has_a_surge),
    "U6 a surge's urgent readings seal within 5 minutes": _delay(0.09, _has_a_surge),
}
