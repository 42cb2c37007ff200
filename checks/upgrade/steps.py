"""The steps of an upgrade. `old` and `new` are the two programs. A step yields a line for each breach."""

from checks.record import MINUTE
from checks.upgrade.site import MOTES, SETTINGS, run

HALVES = MOTES[:3], MOTES[3:]  # each is a bare quorum, so one of them lacks any reading's source
_LONER = 5


def survey_with(old, site):
    """It leaves sealed readings in the archive, sealed ones that only the motes have, and pending ones."""
    run(old, "survey", "new", site.survey.parent, *SETTINGS)
    run(old, "provision", site.survey, "--out", site.folder / "motes")
    site.start(old, MOTES)
    site.offer(MOTES)
    site.follow_fates()
    site.fly(old, "--roll-call", "--trust-clock")
    site.offer([*MOTES, *MOTES])
    site.follow_fates()
    site.air.cut([_LONER], True)
    site.offer(MOTES)
    site.follow_fates(hours=0)
    site.air.cut([_LONER], False)
    kinds = len(site.export(old)), len(site.that_are("sealed")), len(site.readings)
    if not 0 < kinds[0] < kinds[1] < kinds[2]:
        raise RuntimeError(f"0.2.0 has fetched, sealed and accepted {kinds} readings, which tests too little")


def all_at_once(new, site):
    """From daemons that are down. Their flashes must decode just as 0.2.0 left them, too."""
    yield from bare_quorums_decode(new, site, "before")
    site.start(new, MOTES)
    yield from the_survey_goes_on(new, site)


def one_at_a_time(new, site):
    """From daemons that are up. Each mixture runs for over an hour, so a side that can seal has a round."""
    for mote in MOTES:
        site.kill([mote])
        site.start(new, [mote])
        site.offer(MOTES)
        site.follow_fates(hours=1.25)
    yield from the_survey_goes_on(new, site)


def the_survey_goes_on(new, site):
    """Seals stand, what was pending seals, and all of it comes home. The drone has not flown meanwhile."""
    site.offer(MOTES)
    site.follow_fates()
    for reading in site.readings:
        if (fates := (reading.fate, site.fate(reading))) != ("sealed", "sealed"):
            yield f"{reading.id} was {fates[0]}, and is {fates[1]}"
    yield from (f"mote {mote} logged a traceback" for mote in MOTES if "Traceback" in site.log(mote))
    site.kill(MOTES)
    yield from bare_quorums_decode(new, site, "after")


def bare_quorums_decode(new, site, name):
    """Each half, in a copy of the site, is flown into the archive. A source gives what is pending too."""
    for half in HALVES:
        with site.copy(f"{name}-{half[0]}") as copy:
            copy.start(new, half)
            copy.fly(new)
            rows = copy.export(new)
        for reading in site.readings:
            row = rows.pop(reading.id, None)
            if not row and (reading.fate == "sealed" or reading.mote in half):
                yield f"{copy.folder.name} lacks {reading.id}, which is {reading.fate}"
            if row and not _is_right(row, reading):
                yield f"{copy.folder.name} has {row} for {reading}"
        yield from (f"{copy.folder.name} has {row}, which nobody offered" for row in rows.values())


def _is_right(row, reading):
    is_on_time = reading.offered_at - MINUTE <= float(row["at"]) <= reading.accepted_at + MINUTE
    return is_on_time and (int(row["mote"]), row["payload"]) == (reading.mote, reading.payload)


def a_drone_of_the_other_release_is_refused(old, new, site):
    """From daemons that are down. It names the motes, takes nothing, and spoils nothing for later flights."""
    for name, drone, daemon, words in [
        ("early", new, old, "motes 0, 1, 2, 3, 4, 5 refused this drone: its format"),
        ("late", old, new, "refused motes 0, 1, 2, 3, 4, 5: their format"),
    ]:
        with site.copy(name) as copy:
            copy.start(daemon, MOTES)
            before = copy.export(drone)
            if words not in (said := copy.fly(drone)):
                yield f"the {name} drone said {said!r}"
            if copy.export(drone) != before:
                yield f"the {name} drone changed the archive's readings"
            copy.kill(MOTES)
            yield from bare_quorums_decode(new, copy, name)


def a_mote_among_the_other_release_says_so(old, new, site):
    """From daemons that are down. It hears the others boot, and takes none for a neighbour."""
    with site.copy("lone", is_linked=True) as copy:
        copy.start(new, MOTES[:1])
        copy.start(old, MOTES[1:])
        copy.follow_fates(hours=1)
        status = copy.sensor(0).status()
        if status["neighbours"] or "another release" not in str(status["troubles"]):
            yield f"the lone mote said {status}"


def there_is_no_way_back(old, new, site):
    """From upgraded daemons that are down. 0.2.0 refuses each flash and the archive, and changes no byte."""
    site.start(new, MOTES)
    site.fly(new)
    site.kill(MOTES)
    before = _contents(site.folder)
    refusals = [run(old, *site.daemon(mote), exits=(2,)).stderr for mote in MOTES]
    refusals.append(site.fly(old, exits=(2,)))
    refusals.append(run(old, "export", site.archive, "--out", site.folder / "exports", exits=(2,)).stderr)
    yield from (f"0.2.0 said {said!r}" for said in refusals if "knows only up to 2; upgrade" not in said)
    after = _contents(site.folder)
    yield from (f"0.2.0 changed {path}" for path in before | after if before.get(path) != after.get(path))


def _contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
