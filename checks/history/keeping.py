"""What an operator does with the archive between flights. Each kind is a method, as in `Flights`."""

import os
import shutil
import time
from contextlib import suppress

from checks.history.drone import ARCHIVE

KINDS = "copied", "teams", "rivals", "rival_keys", "remerged", "damaged"
_COPIES = 3  # of those that are made in one flight, so many are looked at
_PAGE_BYTES = 4096


class Keeping:
    """`backups` are folders, of which the last is the archive as it is now."""

    def __init__(self, bench, drone, living, backups):
        self._bench, self._drone, self._living, self._backups = bench, drone, living, backups

    def copied(self, options, rng):
        """All through a flight, slowly: the archive's file alone, or with its log."""
        copies = []

        def copy(process):
            while process.poll() is None and len(copies) < 99:
                (folder := self._bench.new_path("copy")).mkdir()
                for path in sorted(self._drone.folder.glob(rng.choice([ARCHIVE, f"{ARCHIVE}*"]))):
                    with suppress(FileNotFoundError):
                        _copy_slowly(path, folder / path.name, rng.choice([0, 0.002, 0.01]))
                copies.append(folder)
                time.sleep(0.05)

        before = self._drone.last_export
        self._drone.fly("--start-over", *options, meanwhile=copy)
        for folder in [*rng.sample(copies[:-1], min(_COPIES - 1, len(copies[:-1]))), *copies[-1:]]:
            self._drone.view("copy", folder, before=before)

    def teams(self, options, rng, orders=()):
        """A second team leaves with the newest backup, an older one or none. Both fly, and then merge."""
        bench, drone, home = self._bench, self._drone, self._bench.new_path("team")
        home.mkdir()
        shutil.copy(bench.survey, home)
        if start := self._backups[-1] if orders else rng.choice([self._backups[-1], self._backups[0], None]):
            shutil.copytree(start, home / "drone")
        for place, team in enumerate(rng.sample([home, None], 2)):
            living = self._living()
            over = rng.sample(living, max(len(living) - (2 if orders else rng.choice([0, 0, 4, 8])), 0))
            over = living[place::2] if "--new-key" in orders else over
            drone.fly("--start-over", *options, *orders, over=over, team=team)
            bench.sleep(rng.uniform(0, 1.5))
        parts, views = [drone.last_export, drone.view("team", home / "drone")], []
        for first, second in (drone.folder, home / "drone"), (home / "drone", drone.folder):
            (aside := bench.new_path("merge")).mkdir()
            shutil.copy(bench.survey, aside)
            shutil.copytree(first, aside / "drone")
            drone.merge(aside, second, "aside", may_conflict=bool(orders))
            views.append(drone.view("merge", aside / "drone", parts=parts, same_as=views[:1]))
        has_conflict = drone.merge(bench.survey, home / "drone", "team", may_conflict=bool(orders))
        drone.last_export = drone.view("merge", drone.folder, parts=parts, same_as=views[:1])
        if has_conflict:
            drone.fly("--recover", ",".join(str(board.mote) for board in self._living()), *options)

    def rivals(self, options, rng):
        """Each team calls the roll, and misses two motes."""
        self.teams(options, rng, ["--roll-call"])

    def rival_keys(self, options, rng):
        """Each team hands a new key to its own half of the motes."""
        self.teams(options, rng, ["--new-key"])

    def remerged(self, options, rng):
        """An old backup is merged into a sound archive."""
        self._restore(self._backups[0], options)

    def damaged(self, options, rng):
        """The file is lost, cut short, made old, or loses pages. The newest backup is merged."""
        path, how = self._drone.folder / ARCHIVE, rng.choice(["lost", "cut", "old", "pages", "pages"])
        size = path.stat().st_size
        if how == "lost":
            path.unlink()
        elif how == "cut":
            os.truncate(path, rng.randrange(size))
        elif how == "old":
            shutil.copy(self._backups[0] / ARCHIVE, path)
        else:
            with path.open("r+b") as file:
                for at in rng.sample(range(0, size, _PAGE_BYTES), rng.choice([1, 3, 8])):
                    file.seek(at)
                    file.write(rng.choice([bytes, rng.randbytes])(_PAGE_BYTES))
        self._bench.note("damage", how=how)
        if how in ("cut", "pages"):
            self._drone.view("damage", self._drone.folder, before=self._drone.last_export)
        self._restore(self._backups[-1], options)

    def _restore(self, backup, options):
        self._drone.merge(self._bench.survey, backup, "backup")
        self._drone.view("restore", self._drone.folder, same_as=[self._drone.last_export])
        self._drone.fly("--start-over", *options)


def _copy_slowly(source, target, pause_s):
    with source.open("rb", buffering=0) as old, target.open("wb") as new:
        while page := old.read(_PAGE_BYTES):
            new.write(page)
            time.sleep(pause_s)
