"""Makes `0.5.0-sites.tar.xz`. Run it from the root of a checkout of that release, with its Python:

    PYTHONPATH=. python THIS_FILE FOLDER && tar -cJf 0.5.0-sites.tar.xz -C FOLDER .

Each case is a survey's folder with a site file and an archive, and in `exported` what 0.5.0 exported of them.
"""

import os
import random
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path

import pytest
from tests.sites.camp import ONE, Camp, iso, table

SWAP = f'{ONE}logger = "old"\nuntil = {iso(24)}\n[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\n'
SWAP += f'from = {iso(24)}\nlogger = "new"\n'


def correction(words):
    return f'[[borehole.correction]]\nname = "mend"\n{words}\n'


def corrected(seed, camp):
    """Eight files go in, among flights and restarts, while the mote's clock is right or ahead."""
    rng = random.Random(seed)
    lead, mends = rng.choice([0, 0, 2, 240]), ""
    for turn in range(8):
        rows = dict.fromkeys(rng.sample(range(12), 3), turn + 1)
        camp.submit(0, table("0", rows), "--again", hour=24 + turn + lead, site=bool(seed % 4 or turn % 2))
        if rng.random() < 0.2 or (turn == 5 and not mends):
            effect = rng.choice(["discard = true", "discard = true", "offset = 0.5"])
            written = f"\nwritten = {iso(24.1 + turn)}" * rng.randrange(2)
            until = f"\nuntil = {iso(8)}" * rng.randrange(2)
            mends += correction(f"{effect}\ntaken_until = {iso(24.1 + turn + lead)}{written}{until}")
        if rng.random() < 0.3:
            camp.fly(24.25 + turn)
            lead = 0
        if rng.random() < 0.3:
            camp._counts[0] += rng.choice([1 << 20, 1 << 21])
    camp.fly(300)
    camp.site.write_text(ONE + mends + correction(rng.choice(['keep = "first"', 'keep = "last"', ""])))


def swapped(camp):
    camp.site.write_text(SWAP)
    for value, logger in enumerate(["old", "new"]):
        camp.submit(0, table("0", dict.fromkeys(range(48), value)), "--for", logger, hour=50)
    camp.fly(51)


def swapped_late(camp):
    camp.submit(0, table("0", {hour: -1 if hour < 24 else 18 for hour in range(30)}), hour=50)
    camp.site.write_text(SWAP)
    camp.submit(0, table("0", {hour + 0.25: -1 for hour in range(24, 48)}), "--for", "new", hour=50)
    camp.fly(51)


def without_a_site_file(camp):
    camp.submit(0, table("0,0.5,2", {0: "1,2,3", 1: "1,,3"}), site=False)
    camp.submit(0, table("0,0.5,2", {1: "1,,3", 2: "4,5,6"}))
    camp.fly()


def renamed(camp):
    camp.submit(0, table("0", {0: 1}))
    camp.site.write_text(ONE.replace('"Ridge"', '"Crest"\nformerly = ["Ridge"]'))
    camp.submit(0, table("0", {1: 2}))
    camp.fly()


if __name__ == "__main__":
    cases = {one.__name__: one for one in (swapped, swapped_late, without_a_site_file, renamed)}
    cases |= {f"corrected-{seed}": partial(corrected, seed) for seed in range(40)}
    for name, play in cases.items():
        (folder := Path(sys.argv[1], name)).mkdir(parents=True)
        with pytest.MonkeyPatch.context() as patch, tempfile.TemporaryDirectory() as state:
            os.environ["XDG_STATE_HOME"] = state
            camp = Camp(folder, patch, (0, 0.5, 2) if name.startswith("corrected") else ())
            camp.site.write_text(ONE)
            play(camp)
            camp.export()
        shutil.move(camp.out / "site", folder / "exported")
        shutil.rmtree(camp.out)
        (folder / "logger.csv").unlink()
