"""Copies, merges, checks and renewed exports of the archive, and what an upgrade keeps of it."""

from math import floor

from checks.record import SETTLED

_TABLES = "readings", "hours", "sources"
_KEEP_THEIR_FLASH = "0.4.0", "0.5.0"  # an upgrade from these rewrites nothing, so it has no midway


def _ids(export):
    return {row["reading"] for row in export["readings"]}


def _lasting(export):
    """The hours whose verdicts are three hours clear of them."""
    rows = (row for row in export["hours"] if row["verdict"] == "complete")
    return {int(row["hour"]) for row in rows if float(row["complete_as_of"]) >= int(row["hour"]) + SETTLED}


def a_sound_archive_is_tended(history):
    for event in history.of["tended"]:
        where = f"hour {event['h0']}: {event['output']}"
        yield "D38 a sound archive is called whole", event["check"] == 0, where
        if not history.of["archive"]:  # or the earlier export may rightly be kept
            is_renewed = event["status"] == 0 and not event["differing"]
            yield (
                "X24 an export into an earlier one is as a new one",
                is_renewed,
                f"{event['differing']} {where}",
            )


def copies_and_merges(history):
    exports = {event["folder"]: event for event in history.of["export"] + history.of["view"]}
    for view in history.of["view"]:
        where, is_whole = f"{view['how']} in {view['folder']}: {view['output']}", view["check"] == 0
        if before := exports.get(view.get("before")):
            is_true = not is_whole or (view["status"] == 0 and _ids(before) <= _ids(view))
            yield "D37 a copy is whole, or known not to be", is_true, where
            is_said = view["status"] or _ids(before) <= _ids(view) or "DAMAGED" in view["said"]
            yield "D37 an export names what damage has cost", is_said, where
        else:
            yield "D38 a sound archive is called whole", is_whole and view["status"] == 0, where
        for other in view.get("same_as", ()):
            differing = [table for table in _TABLES if view[table] != exports[other][table]]
            name = (
                "D36 any order merges alike" if view["how"] == "merge" else "D39 a merged backup restores all"
            )
            yield name, not differing, f"{differing} of {other}, and {where}"
        for part in map(exports.get, view.get("parts", ())):
            yield "D36 a merge loses no reading", _ids(part) <= _ids(view), where
            lacking = {int(row["hour"]) for row in view["hours"] if row["verdict"] == "undecodable"}
            lost = sorted(_lasting(part) - _lasting(view) - lacking)
            yield "D36 a verdict outlasts a merge", not lost, f"hours {lost} of {part['folder']}, and {where}"
    for merge in history.of["merge"]:
        is_done = merge["status"] == 0 or (merge["may_conflict"] and "CONFLICT" in merge["output"])
        yield "D36 only rival orders conflict", is_done, f"hour {merge['h0']}: {merge['output']}"


def an_upgrade_keeps_the_archive(history):
    for upgrade in history.of["upgrade"] if history.flights else ():
        is_rewritten = upgrade.get("release") not in _KEEP_THEIR_FLASH
        was_one = any(event["is_midway"] or not is_rewritten for event in history.of["cut short"])
        yield "(a daemon was killed in mid-upgrade)", was_one, "is that program of an earlier release?"
        earlier = history.of["earlier flight"][-1]
        complete = {int(row["hour"]) for row in earlier["hours"] if row["verdict"] == "complete"}
        for flight in history.flights[0], history.flights[-1]:
            lost = sorted({hour for hour in complete if hour < floor(earlier["h0"]) - 3} - flight.complete)
            yield "O15 an upgrade keeps earlier verdicts", not lost, f"{flight.where}: not {lost}"
        accepted = {one.id for one in history.readings.values() if one.t1 < upgrade["t0"]}
        lost = sorted((accepted | _ids(earlier)) - history.flights[0].rows.keys())
        yield "O15 an upgrade loses no reading", not lost, f"{len(lost)}: {lost[:5]}"


RULES = a_sound_archive_is_tended, copies_and_merges, an_upgrade_keeps_the_archive
