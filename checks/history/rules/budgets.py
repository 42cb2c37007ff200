"""Promise 6; and that no program crashed or hung, the load's own threads included."""

from bisect import bisect_left

from checks.history.record import OF_A_TWIN

FRAMES_AN_HOUR = 1_500


def budgets_hold(history):
    """Frames are counted on UDP only. An hour in which a mote lost data, or its clock jumped, is excused.

    A twin has a budget of its own.
    """
    hour_s = 3600 / history.survey.speed
    for board, times in history.record.frames.items():
        mote = board % OF_A_TWIN
        resets = [event["t0"] for event in history.at("loss", mote) + history.at("jump", mote)]
        counts = [
            (bisect_left(times, at + hour_s) - place, at)
            for place, at in enumerate(times)
            if not any(at <= reset <= at + hour_s for reset in resets)
        ]
        most, at = max(counts, default=(0, 0))
        yield "C11 frames", most <= FRAMES_AN_HOUR, f"mote {mote} sent {most} from hour {history.hour_at(at)}"
    for end in history.of["end"]:
        yield "C11 flash", max(end["flashes"]) <= history.survey.flash_bytes, end["flashes"]


def nothing_crashes(history):
    name = "no crash or hang"
    for flight in history.launched:
        is_sound = "Traceback" not in flight.errors and flight.mishap != "hung"
        yield name, is_sound, f"{flight.where}: {flight.errors[-300:]} {flight.mishap}"
    for event in history.of["died"] + history.of["start"] + history.of["cut short"]:
        text = f"mote {event['mote']} had exited with {event['status']} by hour {event['h1']}"
        yield name, event["status"] is None, text
    for file, log in history.record.logs.items():
        yield name, "Traceback" not in log, f"{file}: {log[log.rfind('Traceback') :][:1500]}"
    for event in history.side_exports() + history.of["merge"] + history.of["tended"]:
        said = event["output"] + event.get("said", "")
        yield name, "Traceback" not in said, f"{event['kind']} at hour {event['h0']}: {said[-600:]}"
    for event in history.of["team flight"] + history.of["earlier flight"]:
        yield "(a flight apart took off)", event["status"] in (0, 1), event["output"]
    for event in history.of["harness"]:
        yield "(the load itself failed)", False, event["error"][-400:]


def a_crash_is_no_damage(history):
    for file, log in history.record.logs.items():
        mote = file.removesuffix(".log")
        if mote.isdecimal() and not {loss["how"] for loss in history.at("loss", int(mote))} & {
            "flip",
            "blocks",
            "misread",
        }:
            yield "C20 a crash is no damage", "DamageFound" not in log, file


RULES = budgets_hold, nothing_crashes, a_crash_is_no_damage
