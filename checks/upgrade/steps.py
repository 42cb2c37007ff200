"""The steps of an upgrade. `old` and `new` are the two programs. A step yields a line for each breach."""

import re
import subprocess
import time
from contextlib import suppress

from checks.record import MINUTE
from checks.upgrade.site import SPEED, run

_STEPS_MAX = 6  # in which the motes are upgraded in turn
_MIXED_HOURS = 4  # in which a side that can seal elects its leader and has a few rounds
_KILLS_AFTER_S = 0, 0.001, 0.003, 0.01, 0.03, 0.1  # real, from a program's first write


def survey_with(old, site):
    """It leaves sealed readings in the archive, sealed ones that only the motes have, and pending ones."""
    settings = [f"--{name.replace('_', '-')}={value}" for name, value in site.size._asdict().items()]
    run(old, "survey", "new", site.survey.parent, *settings, "--speed", SPEED)
    run(old, "provision", site.survey, "--out", site.folder / "motes")
    site.start(old, site.motes)
    site.offer(site.motes)
    site.follow_fates()
    site.fly(old, "--roll-call", "--trust-clock")
    site.offer([*site.motes, *site.motes])
    site.follow_fates()
    site.air.cut(site.motes[-1:], True)
    site.offer(site.motes)
    site.follow_fates(hours=0)
    site.air.cut(site.motes[-1:], False)
    kinds = len(site.export(old)), len(site.that_are("sealed")), len(site.readings)
    if not 0 < kinds[0] < kinds[1] < kinds[2]:
        raise RuntimeError(
            f"the old one has fetched, sealed and accepted {kinds} readings, which tests too little"
        )


def all_at_once(new, site):
    """From daemons that are down. Their flashes must decode just as `old` left them, too."""
    yield from bare_quorums_decode(new, site, "before")
    site.start(new, site.motes)
    yield from the_survey_goes_on(new, site)


def with_kills(new, site):
    """From daemons that are down. Each flash and the archive are upgraded by programs that are killed."""
    mend = "archive", "check", site.archive, "--mend"
    for after_s in _KILLS_AFTER_S:
        _kill_once_it_writes((*new, *mend), site.archive.parent, after_s)
    run(new, *mend)
    for mote in site.motes:  # each begins with another wait, since only its first start is sure to upgrade
        for turn in range(mote, mote + 3):
            after_s = _KILLS_AFTER_S[turn % len(_KILLS_AFTER_S)]
            _kill_once_it_writes((*new, *site.daemon(mote)), site.home(mote), after_s)
    yield from all_at_once(new, site)


def _kill_once_it_writes(command, folder, after_s):
    def changes():
        with suppress(FileNotFoundError):
            return [path.stat().st_mtime_ns for path in (folder, *folder.iterdir())]

    before = changes()
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as program:
        while program.poll() is None and changes() == before:
            time.sleep(0.0005)
        time.sleep(after_s)
        program.kill()


def in_turn(new, site):
    """From daemons that are up. Each mixture runs for over an hour, so a side that can seal has a round."""
    for step in range(_STEPS_MAX):
        site.kill(site.motes[step::_STEPS_MAX])
        site.start(new, site.motes[step::_STEPS_MAX])
        site.offer(site.motes)
        site.follow_fates(hours=1.25)
    yield from the_survey_goes_on(new, site)


def while_mixed(old, new, site):
    """From daemons that are down. A few, half, and all but a few are upgraded.

    Each mixture's seals must decode from the flashes just as it left them, since a mesh that is whole again
    could repair a false one.
    """
    few = len(site.motes) // _STEPS_MAX
    for upgraded in few, len(site.motes) // 2, len(site.motes) - few:
        site.start(new, site.motes[:upgraded])
        site.start(old, site.motes[upgraded:])
        site.offer(site.motes)
        site.follow_fates(hours=_MIXED_HOURS)
        site.kill(site.motes)
        sealed = sum(reading.fate == "sealed" for reading in site.readings[-len(site.motes) :])
        print(
            f"with {upgraded} of {len(site.motes)} motes upgraded, {sealed} sealed a new reading", flush=True
        )
        if not sealed and upgraded != len(site.motes) // 2:
            yield f"nothing sealed with {upgraded} motes upgraded"
        yield from bare_quorums_decode(new, site, f"mixed-{upgraded}")
    site.start(new, site.motes)
    yield from the_survey_goes_on(new, site)


def the_survey_goes_on(new, site):
    """Seals stand, what was pending seals, and all of it comes home. The drone has not flown meanwhile."""
    site.offer(site.motes)
    site.follow_fates()
    for reading in site.readings:
        if (fates := (reading.fate, site.fate(reading))) != ("sealed", "sealed"):
            yield f"{reading.id} was {fates[0]}, and is {fates[1]}"
    yield from (f"mote {mote} logged a traceback" for mote in site.motes if "Traceback" in site.log(mote))
    site.kill(site.motes)
    yield from bare_quorums_decode(new, site, "after")


def bare_quorums_decode(new, site, name):
    """Each, in a copy of the site, is flown into the archive. A source gives what is pending too."""
    for quorum in site.quorums:
        with site.copy(f"{name}-{quorum[0]}") as copy:
            copy.start(new, quorum)
            copy.fly(new)
            rows = copy.export(new)
        for reading in site.readings:
            row = rows.pop(reading.id, None)
            if not row and (reading.fate == "sealed" or reading.mote in quorum):
                yield f"{copy.folder.name} lacks {reading.id}, which is {reading.fate}"
            if row and not _is_right(row, reading):
                yield f"{copy.folder.name} has {row} for {reading}"
        yield from (f"{copy.folder.name} has {row}, which nobody offered" for row in rows.values())


def _is_right(row, reading):
    is_on_time = reading.offered_at - MINUTE <= float(row["at"]) <= reading.accepted_at + MINUTE
    return is_on_time and (int(row["mote"]), row["payload"]) == (reading.mote, reading.payload)


def a_drone_of_the_other_release_is_refused(old, new, site):
    """From daemons that are down. It names the motes, takes nothing, and spoils nothing for later flights."""
    named = ", ".join(map(str, site.motes[:6]))  # it may cut a longer list short
    for name, drone, daemon, words in [
        ("early", new, old, "refused this drone: its format"),
        ("late", old, new, ": their format"),
    ]:
        with site.copy(name) as copy:
            copy.start(daemon, site.motes)
            before = copy.export(drone)
            if words not in (said := " ".join(copy.fly(drone).split())) or f"motes {named}" not in said:
                yield f"the {name} drone said {said!r}"
            if copy.export(drone) != before:
                yield f"the {name} drone changed the archive's readings"
            copy.kill(site.motes)
            yield from bare_quorums_decode(new, copy, name)


def a_mote_among_the_other_release_says_so(old, new, site):
    """From daemons that are down. It hears the others boot, and takes none for a neighbour."""
    with site.copy("lone", is_linked=True) as copy:
        copy.start(new, site.motes[:1])
        copy.start(old, site.motes[1:])
        copy.follow_fates(hours=1)
        status = copy.sensor(0).status()
        if status["neighbours"] or "another release" not in str(status["troubles"]):
            yield f"the lone mote said {status}"


def there_is_no_way_back(old, new, site):
    """From upgraded daemons that are down. `old` refuses each flash and the archive, and changes no byte."""
    site.start(new, site.motes)
    site.fly(new)
    site.kill(site.motes)
    before = _contents(site.folder)
    refusals = [run(old, *site.daemon(mote), exits=(2,)).stderr for mote in site.motes]
    refusals.append(site.fly(old, exits=(2,)))
    refusals.append(run(old, "export", site.archive, "--out", site.folder / "exports", exits=(2,)).stderr)
    yield from (
        f"the old one said {said!r}" for said in refusals if not re.search("up to [2689]; upgrade", said)
    )
    after = _contents(site.folder)
    yield from (
        f"the old one changed {path}" for path in before | after if before.get(path) != after.get(path)
    )


def _contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
