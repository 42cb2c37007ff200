"""Upgrade a survey of release 0.2.0 in both ways, and exit 1 if a reading is lost or a refusal is amiss."""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

from checks.program import PROGRAM
from checks.upgrade import steps
from checks.upgrade.site import MOTES, Site, run


def all_at_once(old, new, site):
    site.kill(MOTES)
    kept = "survey", "motes", "drone", "readings.json"  # as in tests/device/earlier
    run(["tar"], "-czf", site.folder.with_name("0.2.0.tar.gz"), "--numeric-owner", "-C", site.folder, *kept)
    yield from steps.a_drone_of_the_other_release_is_refused(old, new, site)
    yield from steps.a_mote_among_the_other_release_says_so(old, new, site)
    yield from steps.all_at_once(new, site)


def one_at_a_time(_, new, site):
    return steps.one_at_a_time(new, site)


def main():
    parser = argparse.ArgumentParser(prog="python -m checks.upgrade", description=__doc__)
    parser.add_argument("release", type=Path, help="The folder in which 0.2.0 is installed.")
    old = "env", f"PYTHONPATH={parser.parse_args().release.resolve()}", sys.executable, "-m", "frostline"
    new = (PROGRAM,)
    if "0.2.0" not in run(old, "--version").stdout:
        parser.error("that is not release 0.2.0")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the daemons are ended
    Path("runs").mkdir(exist_ok=True)
    breaches = []
    for way in all_at_once, one_at_a_time:
        out = Path(tempfile.mkdtemp(prefix="upgrade-", dir="runs"))
        with Site(out / "site") as site:
            steps.survey_with(old, site)
            found = [*way(old, new, site), *steps.there_is_no_way_back(old, new, site)]
        print(f"{way.__name__}: {len(site.readings)} readings, {len(found)} breaches, in {out}", flush=True)
        breaches += found
    sys.exit("\n".join(breaches) or 0)


main()
