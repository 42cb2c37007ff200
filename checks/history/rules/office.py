"""Promise 8: what the office archives, publishes and says, against what the sensors sent."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from math import inf

from checks.history.record import DEPTHS_M

_MINUTE = 1 / 60
_ROUND_HOURS = 0.6  # by then a gateway has a page that its source knows to be sealed or held
_UNHEARD_HOURS = 65 / 60 + 2 * _MINUTE
_SILENT_HOURS = 1
_STOP_A_CALL = "office", "office_paused", "uplink", "uplinks", "gateway_full"
_STOP_AN_UPLOAD = *_STOP_A_CALL, "office_full"
_ALARM_HOURS = 4  # an alarm speaks of nothing older, unless an outage has held it up
_FREE_PAGES_BYTES = 16_384
_CATCH_UP_HOURS = 1  # after an outage


def _records(history):
    return [event for event in history.of["published"] if "/values/" in event["topic"]]


def _alarms(history, *kinds):
    return [event for event in history.of["published"] if event["message"]["kind"] in kinds]


def _values_in(payload):
    """By depth, of a profile."""
    raw = bytes.fromhex(payload)[8:]
    numbers = (int.from_bytes(raw[at : at + 3], "big", signed=True) for at in range(0, len(raw), 3))
    return {float(depth): number / 10_000 for depth, number in zip(DEPTHS_M, numbers, strict=False)}


def _sent(history, message):
    if one := history.readings.get(message["readings"][0]):
        return one
    return next((one for one in history.unanswered.values() if _says(message, one)), None)


def _says(message, one):
    values = {float(depth): value for depth, value in message["values"].items()}
    is_same = message["payload"] == one.payload if message["payload"] else values == _values_in(one.payload)
    return is_same and message["mote"] == one.mote


def what_is_published_is_true(history):
    first = {}
    for event in _records(history) if history.of["end"] else ():
        message, one = event["message"], _sent(history, event["message"])
        yield "G1 a published value is true", one and _says(message, one), message
        if one:
            is_timely = one.h0 - _MINUTE <= message["hour"] <= one.h1 + _MINUTE
            yield "G1 a published time is true", is_timely or history.at("jump", one.mote), message
            yield "U1 the mark of urgency comes home", message["urgent"] == one.is_urgent, message
        yield (
            "G6 a repeat is the same message",
            first.setdefault(message["readings"][0], message) == message,
            message,
        )
    if first:
        yield "G6 no two records share an id", len({one["id"] for one in first.values()}) == len(first), ""
    alarmed = {event["message"]["record"]["readings"][0] for event in _alarms(history, "urgent_reading")}
    for reading in (reading for reading, message in first.items() if message["urgent"]):
        yield "G9 an urgent reading raises an alarm", reading in alarmed, reading


def the_database_has_what_the_broker_has(history):
    for dump in history.of["influx"]:
        points = defaultdict(dict)
        for point in dump["points"]:
            points[int(point["mote"]), point["time"]][float(point["depth_m"])] = point["value"]
        offered = [*history.readings.values(), *history.unanswered.values()]
        sent = {(one.mote, int(one.payload[8:16], 16)): _values_in(one.payload) for one in offered}
        for key, values in points.items():
            yield "G1 a value in the database is true", sent.get(key) == values, f"{key}: {values}"
        for event in _records(history):
            one = _sent(history, event["message"])
            if one and event["message"]["kind"] == "borehole" and event["h1"] < dump["h0"] - _CATCH_UP_HOURS:
                yield (
                    "G6 the database gets every record",
                    (one.mote, int(one.payload[8:16], 16)) in points,
                    one.id,
                )


def what_is_published_is_archived(history):
    exports = [flight.export for flight in history.flights] + history.of["view"]
    for export in exports if history.of["gateway"] else ():
        found = {row["reading"] for row in export["readings"]}
        for event in (event for event in _records(history) if event["t1"] < export["t0"]):
            reading = event["message"]["readings"][0]
            yield (
                "G2 what was published is in the archive",
                reading in found,
                f"{export['folder']}: {reading}",
            )


def the_office_makes_no_hour_complete(history):
    for view in (view for view in history.of["view"] if view["how"] == "office"):
        yield "G2 the office's archive is whole", (view["check"], view["status"]) == (0, 0), view["output"]
        if flights := [flight for flight in history.flights if flight.t1 < view["t0"]]:
            complete = {int(row["hour"]) for row in view["hours"] if row["verdict"] == "complete"}
            yield "G3 the office makes no hour complete", complete <= flights[-1].complete, view["folder"]


def _arrivals(history):
    """By reading: the hour at which the subscriber first had it."""
    return {event["message"]["readings"][0]: event["h1"] for event in reversed(_records(history))}


def _outages(history, kinds, gateway, first, last):
    return [
        outage
        for outage in history.of["outage"]
        if outage["of"] in kinds and gateway in (outage["motes"] or [gateway])
        if outage["h0"] <= last and first <= outage["h1"]
    ]


def _is_joined(history, gateway, one, first, last):
    return not any(history.faults_in(mote, first, last) for mote in (gateway, one.mote))


def _has_lost_its_ram(history, gateway, first, last):
    """It was killed while its disk was full, or before it could write to it again."""
    outages = _outages(history, ["gateway_full"], gateway, first, last)
    return any(history.at("kill", gateway, one["t0"], one["t1"] + history.real_s(1)) for one in outages)


def readings_reach_the_office(history):
    """The subscriber's time stands for the archive's, so an outage of the broker excuses a delay too."""
    arrivals, owed, late = _arrivals(history), 0, []
    for one in history.readings.values() if history.of["end"] else ():
        known = min(one.sealed_h, one.held_h)
        if known + _ROUND_HOURS < history.of["submit"][-1]["h0"] and any(
            _is_joined(history, gateway, one, one.h0 - _ROUND_HOURS, known + _ROUND_HOURS)
            and not _has_lost_its_ram(history, gateway, one.h0, known + _ROUND_HOURS)
            for gateway in history.gateways
        ):
            yield "G4 what a gateway took reaches the office", one.id in arrivals, f"{one.id}@{one.h0}"
        span = one.h0 - _CATCH_UP_HOURS, one.h1 + 1
        if span[1] < history.of["submit"][-1]["h0"] and any(
            _is_joined(history, gateway, one, *span)
            and not _outages(history, (*_STOP_AN_UPLOAD, "broker"), gateway, *span)
            for gateway in history.gateways
        ):
            owed += 1
            late += [f"{one.id}@{one.h0:.1f}"] * (arrivals.get(one.id, inf) > one.h1 + 1)
    if owed and not history.is_overloaded():
        yield "G5 99% are home within an hour", len(late) <= 0.01 * owed, f"{len(late)} of {owed}: {late[:9]}"


def an_uplink_keeps_its_limit(history):
    for gateway in history.gateways if history.survey.uplink_bytes else ():
        chunks = history.at("uplink", gateway)
        hours, sums = [chunk["h1"] for chunk in chunks], [0, *accumulate(one["bytes"] for one in chunks)]
        # A reply that is held up counts for the gateway in the hour of its request.
        spans = (
            (sums[bisect_left(hours, hour + 0.9)] - sums[place], hour) for place, hour in enumerate(hours)
        )
        most, hour = max(spans, default=(0, 0))
        text = f"gateway {gateway} carried {most} from hour {hour}"
        yield "G10 an uplink keeps its limit", most <= history.survey.uplink_bytes, text


def the_status_is_true(history):
    for look in history.of["office status"]:
        yield "no crash or hang", "Traceback" not in look["errors"], look["errors"]
        if not (office := look["office"]):
            continue
        where, first, last = f"status at hour {look['h0']}", look["h0"], look["h1"]
        for gateway in office["gateways"]:
            mote = gateway["mote"]
            spells = history.faults_in(mote, first, last, "kill pause wipe rollback")
            spells += _outages(history, _STOP_A_CALL, mote, first, last)
            if any(_lasts(spell, first - _UNHEARD_HOURS, last) for spell in spells):
                yield (
                    "G7 a gateway that is not heard is called so",
                    not gateway["is_heard"],
                    f"{where}: {mote}",
                )
        is_blind = not any(gateway["is_heard"] for gateway in office["gateways"])
        for mote, state in ((one["mote"], one["state"]) for one in office["motes"]):
            text = f"{where}: mote {mote} is {state}"
            if is_blind:
                yield "G7 with no gateway heard, every mote is unknown", state == "unknown", text
            if _was_away(history, mote, first - 1.5 - _ROUND_HOURS, last):
                yield "G7 a mote that has gone is not called heard", state != "heard", text
            if not history.faults_in(mote, first - 3, last) and mote not in history.destroyed:
                yield (
                    "G8 a sound mote is not called silent",
                    state != "silent" or _is_stale(history, look),
                    text,
                )


def _is_stale(history, look):
    """The office may rightly still have older news."""
    return any(
        _outages(history, _STOP_AN_UPLOAD, one, look["h0"] - 3, look["h1"]) for one in history.gateways
    )


def _lasts(spell, first, last):
    """A daemon that is started again may call before its fault is over on the record."""
    return spell["h0"] + 0.05 < first and last < spell.get("mended_h", spell["h0"] + spell.get("hours", 0))


def _was_away(history, mote, first, last):
    deaths = history.destroyed.get(mote, inf) < first
    return deaths or any(_lasts(fault, first, last) for fault in history.faults_in(mote, first, last, "kill"))


def a_landslide_is_named(history):
    for slide in history.landslides:
        struck = slide["h0"]
        span = struck - _CATCH_UP_HOURS, struck + _SILENT_HOURS
        is_watched = any(
            not history.faults_in(gateway, *span)
            and not _outages(history, (*_STOP_AN_UPLOAD, "broker"), gateway, *span)
            for gateway in history.gateways
        )
        if is_watched and len(slide["motes"]) >= 10:
            alarms = _alarms(history, "silent_region", "cut_off")
            named = {
                mote
                for alarm in alarms
                if span[0] < alarm["h1"] <= span[1] + 3 * _MINUTE
                for mote in alarm["message"]["motes"]
            }
            text = f"of hour {struck}, with alarms at {[alarm['h1'] for alarm in alarms]}"
            yield "G8 a landslide is named within the hour", named >= set(slide["motes"]), text


def an_alarm_has_its_cause(history):
    """A mote that had no fault is in every round of a gateway that had none."""
    for alarm in _alarms(history, "silent_region", "cut_off", "silent_motes"):
        message = alarm["message"]
        span = message["hour"] - _ALARM_HOURS, message["hour"]
        troubled = {mote for mote in history.motes if history.faults_in(mote, *span)} | {*history.destroyed}
        if not troubled.issuperset(history.gateways) and not history.survey.columns:
            text = f"{message['kind']} at hour {span[1]} names {sorted({*message['motes']} - troubled)}"
            yield "G8 no alarm names a sound mote", troubled.issuperset(message["motes"]), text


def a_full_disk_is_said_aloud(history):
    """A file may have free pages, so a disk is surely full only once more waits than ever did before."""
    for outage in history.of["outage"]:
        for mote in outage["motes"] if outage["of"] == "gateway_full" else ():
            statuses = [status for status in history.at("status", mote) if status.get("gateway")]
            earlier = (one["gateway"]["waiting_bytes"] for one in statuses if one["t0"] < outage["t0"])
            room = 2 * max(earlier, default=0) + _FREE_PAGES_BYTES
            for status in (one for one in statuses if outage["h0"] < one["h0"] < outage["mended_h"]):
                if status["gateway"]["waiting_bytes"] > room:
                    is_said = any("disk" in trouble for trouble in status["troubles"])
                    yield "G11 a gateway says that its disk is full", is_said, f"{mote} at {status['h0']}"
    logs = [history.record.logs.get(f"{mote}.log", "") for mote in history.gateways]
    if history.of["end"] and any("the office answered 507" in log for log in logs):
        yield "G11 the office says that its disk is full", _alarms(history, "office_disk_full"), ""


RULES = (
    what_is_published_is_true,
    the_database_has_what_the_broker_has,
    what_is_published_is_archived,
    the_office_makes_no_hour_complete,
    readings_reach_the_office,
    an_uplink_keeps_its_limit,
    the_status_is_true,
    a_landslide_is_named,
    an_alarm_has_its_cause,
    a_full_disk_is_said_aloud,
)
