"""The season `daemons-mishaps`: lost blocks, a recording of the drone, a wrong clock and operators' mistakes.

It has rules of its own, and is held to those of `rules.py` that it can meet.
"""

import shutil
from bisect import bisect_left

from checks.bench import rules
from checks.bench.air import DRONE
from checks.bench.record import SPOILS_FLASH, Mistake
from checks.bench.rig import MOTES, QUORUM, Rig
from checks.program import attempt
from checks.record import NEVER, SETTLED

_FRAMES = 1_500
_MISUSE = 2  # the exit status
_FAR_END = range(MOTES - QUORUM, MOTES)  # a quorum, and less than half of the roster


def mishaps(folder):
    """All under a full load. The sensors' readings show whether a wrong clock has spread."""
    with Rig(folder, seed=3) as rig:
        rig.begin()
        _mistakes_at_the_desk(rig)
        rig.wait(1.5)
        rig.fly("--trust-clock")
        rig.air.replay_the_drone(True)
        rig.wait(1.3)
        rig.air.replay_the_drone(False)
        rig.fly("--roll-call", clock_off=720)
        rig.fly()
        _lost_blocks_and_a_slow_clock(rig)
        _an_old_archive(rig)
        return rig.finish()


def _note(rig, name, done, is_harmless=False):
    """A command that crashes is neither refused nor harmless."""
    holds = (done.returncode == _MISUSE or is_harmless) and "Traceback" not in done.stderr
    rig.record.mistakes.append(Mistake(name, holds, done.stdout + done.stderr))


def _mistakes_at_the_desk(rig):
    desk = rig.folder / "desk"
    for setting in "window_hours", "deployed", "quorum", "holders", "start_unix_s":
        edited = shutil.copytree(rig.survey.parent, desk / setting) / rig.survey.name
        edited.write_text(edited.read_text().replace(f"\n{setting} = ", f"\n{setting} = 1"))
        _note(
            rig,
            f"{setting} is edited",
            attempt("fly", edited, "--radio", rig.air.radio(DRONE), "--out", desk / "drone"),
        )
    for name, survey in ("again", rig.survey), ("from a copy", _copy_of(rig.survey, desk / "copy")):
        for word in (), ("--again",):
            done = attempt("provision", survey, "--motes", "0-3", *word, "--out", desk / name)
            is_harmless = bool(word) and not any((desk / name).glob("*/first-flash.img"))
            _note(rig, " ".join(("provisioning", name, *word)), done, is_harmless)
    _note(rig, "adding from a copy", attempt("provision", survey, "--add", 1, "--out", desk / "added"))
    _restore_in_place(rig, desk)


def _copy_of(survey, folder):
    return shutil.copytree(survey.parent, folder) / survey.name


def _restore_in_place(rig, desk):
    """As `rsync -a` does it, which leaves alone the files that have not changed. The survey is another."""
    survey = desk / "other" / rig.survey.name
    settings = "--motes", 6, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3
    attempt("survey", "new", survey.parent, *settings)
    backup = _copy_of(survey, desk / "backup").parent
    for out in desk / "first", desk / "second":
        provided = attempt("provision", survey, "--out", out)
        added = attempt("provision", survey, "--add", 1, "--out", out / "added")
        for file in backup.iterdir():
            if file.read_bytes() != (survey.parent / file.name).read_bytes():
                shutil.copy2(file, survey.parent)
    _note(rig, "provisioning after a restore in place", provided, not any(out.glob("*/first-flash.img")))
    _note(rig, "adding after a restore in place", added, not (out / "added" / "6").exists())


def _lost_blocks_and_a_slow_clock(rig):
    """A quorum loses its oldest or its newest blocks. The drone, an hour slow, then meets it alone."""
    rig.wait(1.5)
    rig.cut_off(*_FAR_END)
    rig.kill(*_FAR_END)
    for mote in _FAR_END:
        rig.lose_block(mote, mote // 2 % 3, -(mote % 2))
    rig.start(*_FAR_END)
    rig.air.let_the_drone_reach(_FAR_END)
    rig.fly(clock_off=-1)
    rig.fly()
    rig.air.let_the_drone_reach(range(MOTES))
    rig.heal(*_FAR_END)
    rig.keep_for_probes(range(MOTES - QUORUM))
    rig.fly()


def _an_old_archive(rig):
    """A backup misses a change of key, and another a roll call. Each then meets motes that know better."""
    backup = shutil.copytree(rig.folder / "drone", rig.folder / "before-the-key")
    used = rig.fly("--new-key", "--trust-clock").facts["key"]["in_use"]
    _try_backup(rig, "a change of key from an old archive", backup, used)
    backup = shutil.copytree(rig.folder / "drone", rig.folder / "before-the-roll-call")
    known, missed = range(QUORUM, MOTES), range(QUORUM)
    rig.cut_off(*missed)
    rig.air.let_the_drone_reach(known)
    rig.fly("--roll-call", "--trust-clock")
    for name, motes in ("an old archive", known), ("an old archive that was told so", missed):
        rig.air.let_the_drone_reach(motes)
        flight = rig.fly_aside(
            name.replace(" ", "-"), backup, "--trust-clock", survey=_elsewhere(rig, backup)
        )
        said = f"{len(flight.current)} motes count, though they are off the roster or know a newer"
        rig.record.mistakes.append(Mistake(name, not flight.current, said))


def _elsewhere(rig, backup):
    """A copy of the survey's file, with no note of the newer archive. So the flight reaches the motes."""
    (laptop := backup.with_name(f"laptop-{backup.name}")).mkdir(exist_ok=True)
    return shutil.copy(rig.survey, laptop)


def _try_backup(rig, name, backup, used):
    """It may not pass off the key that a thief has as a new one."""
    options = "--out", backup, "--wait", 3, "--new-key", "--trust-clock"
    done = attempt("fly", _elsewhere(rig, backup), "--radio", rig.air.radio(DRONE), *options)
    _note(rig, name, done, f"number {used} is in use" not in done.stdout)


def mistakes_are_refused_or_harmless(record):
    for mistake in record.mistakes:
        yield mistake.is_refused_or_harmless, f"{mistake.name}: {' '.join(mistake.said.split())[:200]}"


def a_doubted_clock_dates_nothing(record):
    """It says so and calls no roll. That it set no clock is shown by `exports_are_never_wrong`."""
    for flight in (flight for flight in record.flights if flight.clock_off):
        is_said = flight.exit == 1 and not flight.facts["is_dated"] and not flight.facts["roll_call"]
        complete = (hour for hour, verdict in flight.verdicts.items() if verdict == "complete")
        is_old = all(hour + SETTLED <= flight.as_of.get(hour, NEVER) < flight.at for hour in complete)
        yield is_said and is_old, f"{flight.name} trusted its clock"
        yield max(flight.verdicts) <= flight.until, f"{flight.name} shows hours that have not come"


def replies_to_a_recording_are_counted(record):
    """Promise 6. Frames to the drone count with the rest, unless a real flight was in the air."""
    yield record.replayed > 2 * _FRAMES, f"only {record.replayed} frames were replayed"
    for mote, replies in record.replies.items():
        unasked = [at for at in replies if not any(f.at <= at <= f.until for f in record.flights)]
        sent = sorted(record.sent[mote] + unasked)
        for first, at in enumerate(sent):
            if bisect_left(sent, at + 1) - first > _FRAMES and not record.hit(mote, at, at + 1, SPOILS_FLASH):
                yield False, f"mote {mote} sent more than {_FRAMES} frames in the hour from {at:.2f}"
                break
        else:
            yield True, f"mote {mote}"


def _doubted(record):
    return next(flight for flight in record.flights if flight.clock_off)


MUTATIONS = {
    mistakes_are_refused_or_harmless: lambda record: record.mistakes.append(Mistake("planted", False, "")),
    a_doubted_clock_dates_nothing: lambda record: (one := _doubted(record)).verdicts.update(
        {max(one.verdicts): "complete"}
    ),
    replies_to_a_recording_are_counted: lambda record: record.replies[0].extend([0.01] * _FRAMES * 2),
    rules.exports_hide_nothing: lambda record: _doubted(record).verdicts.pop(0),
}
# No reading waits for a window here, and no mote stays for one after its loss.
_UNMET = rules.an_old_or_empty_flash_does_not_count, rules.sealing_goes_on
RULES = {rule.__name__: rule for rule in (*rules.RULES.values(), *MUTATIONS) if rule not in _UNMET}
