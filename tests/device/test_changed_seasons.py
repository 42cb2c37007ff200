"""Seasons in which the survey is changed. Whoever keeps to the date that `status` gives loses nothing."""

import json
import random
from contextlib import suppress
from pathlib import Path

import pytest

from frostline.device.folder import MoteFolder
from frostline.errors import UserError
from frostline.formats import page_log
from frostline.formats.reading import TICK_S
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.mote.settings import longest_window_hours
from tests.support.commands import frostline
from tests.support.statements import Field, killed_at_commit

pytestmark = pytest.mark.long

BUSY = "--motes", 6, "--readings-per-hour", 24, "--quorum", 3, "--holders", 3, "--window-hours", 12
SEEDS = range(2)


class Season(Field):
    """One mote logs all that the survey is sized for, so its own readings want the room of old pages."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        super().__init__(folder, patch, BUSY)
        self.k = self.settings.readings_per_hour
        self.stored: set[tuple[int, bytes]] = set()  # each mote with each page of which it has had a share

    def status(self) -> dict:
        return json.loads(frostline("status", self.survey, "--json").stdout)

    def log_until(self, hour: float) -> None:
        while self.now_s < (hour - 1) * HOUR_S:
            self.log(min(int(hour - self.now_s / HOUR_S), 10), *[0] * (self.k // 2))
            self.stored |= self.shares()
        self.until(hour)

    def shares(self) -> set[tuple[int, bytes]]:
        return {
            (mote, page_log.name_in(one.record))
            for mote, host in self.hosts.items()
            for one in host.mote.state.pages.entries(0)
            if one.record and one.record[0] & page_log.KIND_BITS == page_log.SHARE
        }

    def erased_since(self, since_s: float) -> set[int]:
        """The motes that have erased a share of a page from that time or later."""
        return {
            mote for mote, page in self.stored - self.shares() if page_log.tick_in(page) * TICK_S >= since_s
        }

    def lose(self, mote: int, image: bytes | None) -> None:
        self.kill(mote)
        self.wipe(mote)
        if image:
            MoteFolder(self.folder / "motes" / str(mote)).flash.write_bytes(image)
        self.start(mote)
        self.stored = {one for one in self.stored if one[0] != mote}


def test_full_flashes_hold_the_longest_window_that_is_accepted(tmp_path: Path, monkeypatch) -> None:
    season = Season(tmp_path, monkeypatch)
    for hour in range(0, 121, 12):
        season.log_until(hour)
        season.fly("--trust-clock")
    assert season.erased_since(0) == set(season.all)
    longest = longest_window_hours(season.settings)
    frostline("survey", "change", season.survey, "--window-hours", longest)
    assert season.facts()["next_flight"]["due_at"] == 120 + longest
    season.restart(0)

    season.log_until(120 + longest)
    assert not season.erased_since(120 * HOUR_S)
    late = [
        one
        for one, (_, at_s) in season.taken_s.items()
        if season.sealed_s.get(one, season.now_s) > at_s + 5_400
    ]
    assert not late
    season.kill(0)
    season.fly("--trust-clock")
    assert set(range(1, 120 + longest)) <= season.hold().keys()
    assert season.sealed_s.keys() <= season.home


def play(folder: Path, patch: pytest.MonkeyPatch, seed: int) -> Season:
    rng, season = random.Random(seed), Season(folder, patch)
    backup, images = season.survey.read_bytes(), {}
    season.log_until(1)
    facts = season.facts("--trust-clock")
    fallen: set[int] = set()  # back to their first settings, since they were last met
    for step in range(9):
        if step in (1, 4):
            before = read_survey(season.survey)
            k, hours = rng.choice([(24, 30), (24, 60), (32, 12), (32, 40)])
            with suppress(UserError):  # the two changes do not fit together
                frostline("survey", "change", season.survey, "-k", k, "--visited", f"{hours * 5 // 6}h")
            assert read_survey(season.survey).window_hours >= before.window_hours
        mishap, mote = rng.choice(["wipe", "rollback", "reboot", "backup", "kill", "miss"]), rng.randrange(6)
        if mishap in ("wipe", "rollback") and mote:
            season.lose(mote, images.get(mote) if mishap == "rollback" else None)
            fallen.add(mote)
        elif mishap == "reboot":
            season.restart(mote)
        elif mishap == "backup" and facts["change"]:
            season.survey.write_bytes(backup)
        elif mishap in ("kill", "miss"):
            season.wait(600)
            with killed_at_commit(rng.randint(1, 30) if mishap == "kill" else 0):
                season.fly("--trust-clock", route=rng.sample(range(6), rng.randint(1, 5)))
        images.setdefault(mote, bytes(season.hosts[mote].flash.image))

        season.log_until(season.status()["next_flight"]["due_at"])
        assert season.erased_since(facts["at"] * HOUR_S) <= fallen
        facts, fallen = season.facts("--trust-clock"), set()
        season.hold()
        assert season.sealed_s.keys() <= season.home
        assert season.erased_since(facts["hours"][0]["hour"] * HOUR_S) == set()
        if change := facts["change"]:
            assert not change["motes_without"]
            season.k = change["readings_per_hour"]
    return season


@pytest.mark.parametrize("seed", SEEDS)
def test_no_mote_erases_what_a_flight_by_the_deadline_is_promised(
    tmp_path: Path, monkeypatch, seed: int
) -> None:
    season = play(tmp_path, monkeypatch, seed)
    assert season.erased_since(0) and season.status()["change"]
