"""Teams that fly over one `Desk`, each with an archive of its own. Verdicts are the real code's."""

import random
import secrets
import shutil
import sqlite3
from contextlib import closing

from frostline.drone.archive import ARCHIVE
from frostline.drone.archive.tables import PAGE_BYTES
from frostline.drone.merging.merge import merge_archives
from frostline.formats.numbers import range_in, serial_of
from frostline.formats.reading import salt_of
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.desk import Desk
from tests.support.drone.archives import told


class Teams:
    """After a first flight, which team "a" has made."""

    def __init__(self, folder, patch, motes=8, quorum=3):
        options = "--motes", motes, "--readings-per-hour", motes, "--quorum", quorum, "--holders", 3
        rng = random.Random(1)  # for keys and names
        patch.setattr(secrets, "token_bytes", rng.randbytes)
        patch.setattr(secrets, "randbits", rng.getrandbits)
        self.desk = desk = Desk(folder, patch, options, is_met_at_once=False)
        self.survey = read_survey(desk.survey)
        self.hours = {}  # by reading: in which it was taken
        self.sealed_by_s = {}
        desk.provision()
        desk.start(*range(motes))
        self.fly("a")
        desk.until(1.05)

    def path(self, team):
        return self.desk.folder / team / ARCHIVE

    def told(self, team):
        return told(self.path(team))

    def copy(self, team, to):
        shutil.rmtree(self.path(to).parent, ignore_errors=True)
        shutil.copytree(self.path(team).parent, self.path(to).parent)

    def log(self, hours=1, motes=None):
        """Each of these motes takes a reading. Returns them, once that time has passed."""
        desk, hour = self.desk, int(self.desk.now_s // HOUR_S)
        taken = {host.offer() for mote, host in desk.awake().items() if motes is None or mote in motes}
        self.hours |= dict.fromkeys(taken, hour)
        desk.wait(hours * HOUR_S)
        sealed = {one for mote, host in desk.hosts.items() for one in self._sealed_on(mote, host)}
        self.sealed_by_s = dict.fromkeys(sealed, desk.now_s) | self.sealed_by_s
        return taken

    def _sealed_on(self, mote, host):
        """A notice names one reading, or a range of the mote's serials."""
        names = {name for name, fate in host.notices if fate == "sealed"}
        ranges = [some for name in names if (some := range_in(name))]
        own = (one for one in self.hours if one.startswith(f"{mote}-"))
        in_ranges = {one for one in own if any(serial_of(salt_of(one)) in some for some in ranges)}
        return in_ranges | {name for name in names if not range_in(name)}

    def fly(self, team, *options, over=None):
        """From a laptop that knows of no other team's archive."""
        desk = self.desk
        desk.survey.with_name("archives.txt").unlink(missing_ok=True)
        desk.frozen = set() if over is None else desk.hosts.keys() - set(over)
        try:
            return desk.fly("--trust-clock", *options, out=team)
        finally:
            desk.frozen = set()
            desk.wait(300)

    def merge(self, team, *others):
        self.path(team).parent.mkdir(exist_ok=True)
        return merge_archives(self.path(team), list(map(self.path, others)), self.survey)

    def lasting(self, team):
        """The hours that are complete by a flight of three hours later."""
        judged = enumerate(self.told(team)["judged"])
        return {hour for hour, one in judged if (one.complete_as_of_s or 0) >= (hour + 4) * HOUR_S}

    def assert_true(self, team):
        said = self.told(team)
        as_of_s = {hour: one.complete_as_of_s or 0 for hour, one in enumerate(said["judged"])}
        for one in self.sealed_by_s.keys() - {found.reading for found in said["readings"]}:
            assert as_of_s.get(self.hours[one], 0) < self.sealed_by_s[one], "its hour is falsely complete"


def page_of(path, table):
    with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as file:
        return file.execute("SELECT rootpage - 1 FROM sqlite_master WHERE name = ?", (table,)).fetchone()[0]


def blank(path, page):
    with path.open("r+b") as file:
        file.seek(page * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


def values_in(said):
    return {(one.reading, one.payload) for one in said["readings"]}


def reports_in(said):
    return sorted((one.mote, one.vitals) for one in said["health"])
