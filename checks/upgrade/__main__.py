"""Upgrade an earlier release's survey in each way, and exit 1 if a reading is lost or a refusal is amiss."""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

from checks.program import PROGRAM
from checks.upgrade import steps
from checks.upgrade.site import BENCH, CODED, Site, run


def all_at_once(old, new, site):
    site.kill(site.motes)
    kept = "survey", "motes", "drone", "readings.json"  # as in tests/device/earlier
    run(["tar"], "-czf", site.folder.with_name("before.tar.gz"), "--numeric-owner", "-C", site.folder, *kept)
    yield from steps.a_drone_of_the_other_release_is_refused(old, new, site)
    yield from steps.a_mote_among_the_other_release_says_so(old, new, site)
    yield from steps.all_at_once(new, site)


def in_turn(_, new, site):
    return steps.in_turn(new, site)


def with_kills(_, new, site):
    site.kill(site.motes)
    return steps.with_kills(new, site)


def while_mixed(old, new, site):
    site.kill(site.motes)
    return steps.while_mixed(old, new, site)


WAYS = {"all-at-once": all_at_once, "in-turn": in_turn, "with-kills": with_kills, "while-mixed": while_mixed}


def main():
    parser = argparse.ArgumentParser(prog="python -m checks.upgrade", description=__doc__)
    parser.add_argument("release", type=Path, help="The folder in which it is installed, which has its name.")
    parser.add_argument("--coded", action="store_true", help="15 motes with a quorum of 10, and not six.")
    parser.add_argument("--way", choices=WAYS, action="append", help="Only this way.")
    options = parser.parse_args()
    old = "env", f"PYTHONPATH={options.release.resolve()}", sys.executable, "-m", "frostline"
    new = (PROGRAM,)
    if options.release.name not in run(old, "--version").stdout:
        parser.error(f"that is not release {options.release.name}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the daemons are ended
    Path("runs").mkdir(exist_ok=True)
    breaches = []
    for way in options.way or WAYS:
        out = Path(tempfile.mkdtemp(prefix="upgrade-", dir="runs"))
        with Site(out / "site", size=CODED if options.coded else BENCH) as site:
            steps.survey_with(old, site)
            found = [*WAYS[way](old, new, site), *steps.there_is_no_way_back(old, new, site)]
        summary = f"{way}: {len(site.readings)} readings, {len(found)} breaches, in {out}"
        print(summary, *found, sep="\n", flush=True)
        breaches += found
    sys.exit(bool(breaches))


main()
