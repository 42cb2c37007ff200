"""Ways to spoil a record that has gateways. Each raises IndexError on one that has none."""

import copy

from checks.history.record import some


def _published(record, topic, **like):
    events = (event for event in record.of("published") if f"/{topic}" in event["topic"])
    return some([event for event in events if like.items() <= event["message"].items()])


def _alter(like, **changes):
    """Each change is a function of the old value."""

    def alter(record):
        message = _published(record, "values", **like)[0]["message"]
        message.update({name: change(message[name]) for name, change in changes.items()})

    return alter


def _repeat_otherwise(record):
    record.events.append(repeat := copy.deepcopy(_published(record, "values")[0]))
    repeat["message"]["id"] += "0"


def _share_an_id(record):
    for event in _published(record, "values"):
        event["message"]["id"] = "0"


def _unpublish(topic):
    def unpublish(record):
        gone = {id(event) for event in _published(record, topic)}
        record.events = [event for event in record.events if id(event) not in gone]

    return unpublish


def _publish_late(record):
    for event in _published(record, "values"):
        event["h1"] += 1


def _warm_a_point(record):
    record.of("influx")[0]["points"][0]["value"] += 0.0001


def _offices_view(record):
    return [view for view in record.of("view") if view["how"] == "office"][-1]


def _complete_an_hour(record):
    _offices_view(record)["hours"].append({"hour": "999", "verdict": "complete", "complete_as_of": "0"})


def _say(part, **words):
    """Every status says this of each gateway, or of each mote."""

    def say(record):
        for look in some([look for look in record.of("office status") if look["office"]]):
            for one in look["office"][part]:
                one.update(words)

    return say


def _name_every_mote(record):
    everyone = [board["mote"] for board in record.of("board")]
    for event in _published(record, "values")[::50]:
        alarm = {"kind": "cut_off", "hour": event["h1"], "motes": everyone}
        record.events.append(event | {"topic": "frostline/survey/alarms/cut_off", "message": alarm})


def _flood_an_uplink(record):
    some(record.of("uplink") if record.of("survey")[0].get("uplink_bytes") else [])[0]["bytes"] = 10**9


def _hide_a_full_disk(record):
    outage = some([outage for outage in record.of("outage") if outage["of"] == "gateway_full"])[0]
    status = {"kind": "status", "mote": outage["motes"][0], "troubles": [], "h0": outage["h0"] + 1e-4}
    record.events.append(record.of("end")[0] | status | {"gateway": {"waiting_bytes": 10**9}})
    outage["mended_h"] += 1e-3


OF_THE_OFFICE = {
    "G1 a published value is true": _alter({"kind": "payload"}, payload=lambda text: f"{text[2:]}01"),
    "G1 a published time is true": _alter({}, hour=lambda hour: hour - 0.03),
    "G1 a value in the database is true": _warm_a_point,
    "G2 the office's archive is whole": lambda record: _offices_view(record).update(check=1),
    "G2 what was published is in the archive": lambda record: _offices_view(record)["readings"].clear(),
    "G3 the office makes no hour complete": _complete_an_hour,
    "G4 what a gateway took reaches the office": _unpublish("values/0"),
    "G5 99% are home within an hour": _publish_late,
    "G6 a repeat is the same message": _repeat_otherwise,
    "G6 no two records share an id": _share_an_id,
    "G6 the database gets every record": lambda record: record.of("influx")[0]["points"].clear(),
    "G7 a gateway that is not heard is called so": _say("gateways", is_heard=True),
    "G7 a mote that has gone is not called heard": _say("motes", state="heard"),
    "G7 with no gateway heard, every mote is unknown": _say("motes", state="heard"),
    "G8 a landslide is named within the hour": _unpublish("alarms/silent_region"),
    "G8 a sound mote is not called silent": _say("motes", state="silent"),
    "G8 no alarm names a sound mote": _name_every_mote,
    "G9 an urgent reading raises an alarm": _unpublish("alarms/urgent_reading"),
    "G10 an uplink keeps its limit": _flood_an_uplink,
    "G11 a gateway says that its disk is full": _hide_a_full_disk,
    "G11 the office says that its disk is full": _unpublish("alarms/office_disk_full"),
    "U1 the mark of urgency comes home": _alter({}, urgent=lambda mark: not mark),
}
