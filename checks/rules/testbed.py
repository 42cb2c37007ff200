"""That the season was played as planned, and promise 6, which the testbed's meters show."""

import math
from collections import defaultdict

from checks.field import POLYNOMIAL
from checks.record import HOLDS_DOWN, MINUTE

SLACK = 3 * MINUTE  # On real processes an offer or a fault may come a little after its time.


def clients_saw_no_trouble(record):
    yield not record.troubles, f"{len(record.troubles)} troubles: {record.troubles[:20]}"


def played_as_planned(record):
    plan = record.plan
    settings = [record.survey[key] for key in ("field_polynomial", "quorum", "window_hours")]
    yield settings == [POLYNOMIAL, plan.quorum, plan.window], f"survey.toml has {settings}"
    yield {int(row["mote"]) for row in record.radio} == set(plan.motes), "some motes are not metered"
    yield len(plan.flights) in (0, len(record.flights)), f"{len(record.flights)} flights were flown"
    for planned in plan.faults:
        at = planned["at"]
        for mote in planned["motes"]:
            struck = [f for f in record.hit(mote, {planned["kind"]}, at) if abs(f.at - at) < SLACK]
            yield struck or record.hit(mote, {"destroy"}, at, at + SLACK), f"mote {mote} missed {planned}"


def those_who_are_up_answer(record):
    plans = record.plan.flights if record.plan.is_scripted else ()
    for flight, planned in zip(record.flights, plans, strict=False):
        for mote in planned.get("motes", record.plan.motes):
            outages = record.hit(mote, HOLDS_DOWN, flight.at, flight.at + MINUTE)
            if mote in flight.states:
                yield not any(f.at < flight.at < f.until for f in outages), f"{flight}: {mote} was down"
            else:
                yield outages, f"{flight}: mote {mote} was up and did not answer"


def each_offer_is_in_the_ledger(record):
    slack = SLACK if record.plan.is_scripted else math.inf
    times = defaultdict(lambda: ([], []))
    for at, mote, payload in sorted(record.plan.offers):
        times[mote, payload][0].append(at)
    for offer in record.offers:
        times[offer.mote, offer.payload][1].append(offer.at)
    for (mote, _), (sent, logged) in times.items():
        is_timely = all(abs(one - other) < slack for one, other in zip(sent, sorted(logged), strict=False))
        yield is_timely and len(sent) == len(logged), f"mote {mote}: sent at {sent}, logged at {logged}"


def only_the_down_refuse(record):
    for offer in record.offers:
        if record.plan.is_scripted and offer.outcome != "accepted":
            yield record.hit(offer.mote, HOLDS_DOWN, offer.at - SLACK, offer.at + SLACK), str(offer)


def at_most_1500_frames(record):
    """In 60 minutes of the mote's own clock. The meters go by true ones, which may hold several of those."""
    for row in record.radio:
        frames, mote, hour = (
            max(int(row["tx_frames"]), int(row["peak_frames"])),
            int(row["mote"]),
            int(row["hour"]),
        )
        holds = frames <= 1500 or frames <= 1500 * math.ceil(1 + _most_gained(record, mote, hour))
        yield holds, f"mote {mote} sent {frames} in 60 minutes that end in hour {hour}"


def _most_gained(record, mote, hour):
    """Hours, by its clock, within any 60 minutes that end in that hour. A jump frees one budget at most."""
    jumps = [one for one in record.hit(mote, {"skew"}, hour - 1, hour + 1) if one.hours > 0]
    gains = (sum(min(one.hours, 1) for one in jumps if 0 <= one.at - first.at < 1) for first in jumps)
    return max(gains, default=0)


def on_for_at_most_72_s(record):
    for row in record.radio if record.plan.radio != "ideal" else ():
        yield max(float(row["tx_s"]) + float(row["rx_s"]), float(row["peak_on_s"])) <= 72, str(row)


def at_most_116_bytes_a_frame(record):
    for row in record.radio:
        yield int(row["tx_bytes"]) <= 116 * int(row["tx_frames"]), str(row)


def at_most_256_kb_of_flash(record):
    used = max(int(row["flash_bytes"]) for row in record.radio)
    size = max((chip.stat().st_size for chip in record.run.glob("flash/*.bin")), default=0)
    yield max(used, size) <= 262_144, f"at most {used} bytes used, in files of at most {size}"
