"""Makes tests/upgrade/earlier/0.6.0-edits.tar.xz. Run it with release 0.6.0, from that release's checkout.

The survey has two versions of its site file, and a user's record of one row that its mote took.
"""

import os
import shutil
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from tests.support.commands import frostline
from tests.support.sites.camp import ONE, Camp, table

if __name__ == "__main__":
    with TemporaryDirectory() as aside, pytest.MonkeyPatch.context() as patch:
        os.environ["XDG_STATE_HOME"] = str(Path(aside, "state"))
        (folder := Path(aside, "survey")).mkdir()
        camp = Camp(folder, patch)
        camp.site.write_text(ONE)
        camp.submit(0, table("0", {0: 9.5}))
        camp.fly()
        camp.site.write_text(ONE + '[[borehole.correction]]\nname = "ice bath"\noffset = 1\n')
        frostline("site", folder)
        frostline("site", folder, "--keep")
        shutil.copy(next(Path(aside).glob("state/frostline/taken-*.txt")), folder / "taken.txt")
        with tarfile.open(sys.argv[1], "w:xz") as packed:
            packed.add(folder, ".")
