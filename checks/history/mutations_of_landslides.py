"""Ways to spoil a record that has held or urgent readings. Each raises IndexError on one that has none."""

from math import inf

from checks.history.record import some


def _held(record, **marks):
    """The fates that say so."""
    wanted = ({"kind": "fate", "held": True} | marks).items()
    return some([event for event in record.events if wanted <= event.items()])


def _first_slide(record):
    return some([event for event in record.of("fault") if event["fault"] == "landslide"])[0]


def _bury_the_voters(record):
    slide, source = _first_slide(record), _held(record)[-1]["mote"]
    slide.update(motes=[one["mote"] for one in record.of("board") if one["mote"] != source], h0=-1, h1=inf)


def _empty_the_probes(record):
    for probe in _held(record) and record.of("probe"):
        probe["readings"] = []


def _forget(mark, **marks):
    """At once after a fate that had the mark."""

    def forget(record):
        fates = _held(record, **marks)
        for fate in fates[:: len(fates) // 20 + 1]:
            record.events.append(fate | {mark: False, "t1": fate["t1"] + 1e-6})

    return forget


def _refuse_in_the_wait(record):
    slide = _first_slide(record)
    for submit in record.of("submit"):
        if slide["h0"] < submit["h0"] < slide["h1"]:
            submit["reply"] = {"refused": "no room"}


def _never_seal(**marks):
    def never_seal(record):
        readings = {fate["reading"]: fate for fate in _held(record, **marks)}
        record.of("survey")[0]["window"] = 999
        record.events = [one for one in record.events if one.get("reading") not in readings]
        record.events += [fate | {"h0": 900, "h1": 900} for fate in readings.values()]

    return never_seal


def _fly_in_silence(record):
    for flight in some([one for one in record.of("flight") if "NOTHING IS SEALING" in one["errors"]]):
        flight["errors"] = ""


def _delay(is_meant, hours):
    """Those readings are still pending so many hours after they were taken."""

    def delay(record):
        submits = [one for one in record.of("submit") if "reading" in one["reply"] and is_meant(record, one)]
        for submit in some(submits):
            hour, fate = submit["h1"] + hours, {"kind": "fate", "state": "pending"}
            record.events.append(submit | fate | {"reading": submit["reply"]["reading"], "h0": hour})

    return delay


def _is_lone_and_urgent(record, submit):
    return submit.get("urgent") and not record.of("survey")[0].get("all_urgent")


def _is_beside_the_urgent(record, submit):
    return 0 < record.of("survey")[0].get("all_urgent", 0) <= submit["mote"]


OF_LANDSLIDES = {
    "H1 a held reading had a quorum to vote": _bury_the_voters,
    "H2 any quorum of its voters decodes a held reading": _empty_the_probes,
    "H2 three fifths of its voters decode a held reading": _empty_the_probes,
    "H3 a held or fetched reading stays so": _forget("held"),
    "H3 an erased reading stays so": _forget("erased", erased=True),
    "H4 a source that is joined to a quorum refuses nothing": _refuse_in_the_wait,
    "H5 a held reading seals": _never_seal(),
    "H5 a held reading seals, after it was erased": _never_seal(erased=True),
    "H7 a flight says that nothing is sealing": _fly_in_silence,
    "U2 an urgent reading seals within 3 minutes": _delay(_is_lone_and_urgent, 0.06),
    "U3 a sensor that marks everything makes no other late": _delay(_is_beside_the_urgent, 3.1),
}
