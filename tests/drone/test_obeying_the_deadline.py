"""An operator who obeys every exit code, warning and deadline loses no sealed or held reading (promise 3).

The oracle knows only what the sources told their sensors. Other motes need keep a page for no longer than the
window and its margin, so each sealed reading, and each held one that its source has erased, must be
home by then.

`python -m tests.drone.test_obeying_the_deadline FIRST LAST` plays more seeds.
"""

import json
import random
import secrets
import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.commands import frostline
from tests.support.mote_host import MARGIN_S
from tests.support.statements import Field

pytestmark = pytest.mark.slow

MOTES, QUORUM, WINDOW_HOURS = 13, 5, 16
SURVEY = "--motes", MOTES, "-k", 40, "--quorum", QUORUM, "--holders", 3, "--window-hours", WINDOW_HOURS


class Operator(Field):
    """Flies over no more motes, and no sooner, than `fly` asks."""

    def __init__(self, folder, patch, seed):
        self.rng = rng = random.Random(seed)
        patch.setattr(secrets, "token_bytes", rng.randbytes)
        patch.setattr(secrets, "randbits", rng.getrandbits)
        super().__init__(folder, patch, SURVEY)
        self.erased_s = {}  # by held reading: when it was taken
        self.flights = []
        self.log(1, 0)
        self.obey(self.all)

    def obey(self, route):
        result = self.fly("--trust-clock", "--json", route=route)
        self.flights.append(facts := json.loads(result.stdout))
        self.due_s = facts["next_flight"]["due_at"] * HOUR_S
        kinds = {one["kind"] for one in facts["warnings"]}
        assert result.exit_code == 1 or not ("FLY AGAIN" in kinds or "NOTHING IS SEALING" in result.stderr)
        if "OLD ARCHIVE" in kinds:
            frostline("archive", "merge", self.survey, self.folder / "newest.sqlite")
        if result.exit_code and len(route) < MOTES:
            self.obey(self.all)

    def pass_hours(self, hours, sources, usual_route):
        for _ in range(2 * hours):
            if self.now_s + HOUR_S / 2 > self.due_s:
                self.obey(usual_route)
            self.log(0.5, *sources)
            self.require_home()

    def require_home(self):
        by_s = self.now_s - WINDOW_HOURS * HOUR_S - MARGIN_S
        if owed := {one for one, at_s in (self.sealed_s | self.erased_s).items() if at_s < by_s}:
            with open_archive(self.path) as archive:
                assert not owed - {one.reading for one in archive.readings()}, "lost by the deadline"

    def hold_and_erase(self, source, sources):
        """The store's own erasure is called, since the flash would take days to fill."""
        host, taken_s = self.hosts[source], self.now_s
        state = host.mote.state
        state.store.readings.stream.close_segment()
        readings = [self.offer(source) for _ in range(20)]
        state.store.readings.stream.close_segment()
        self.log(2, source, *sources)
        while state.store.erasure.drop_held(state.now_s) and set(readings) <= set(host.pending()):
            pass
        assert {dict(host.notices)[one] for one in readings} == {"held"}
        assert not set(readings) & set(host.pending())
        self.erased_s |= dict.fromkeys(readings, taken_s)

    def restore_a_backup(self, backup):
        shutil.copyfile(self.path, self.folder / "newest.sqlite")
        self.path.write_bytes(backup)

    def play(self):
        rng, backup = self.rng, self.path.read_bytes()
        motes = rng.sample(self.all, MOTES)
        far, near = motes[:7], motes[7:]
        route = near + far[-1:] * rng.randint(0, 1)  # so it meets one holder, or none
        loggers = near[:1] * rng.randint(0, 1)  # or else its side of the partition stores no page
        self.pass_hours(rng.randint(1, 3), [far[0], *loggers], route)
        self.apart = set(far)
        self.log(1, *loggers)
        self.hold_and_erase(far[0], loggers)
        if rng.random() < 0.6:
            self.apart = set()
        self.pass_hours(rng.randint(3, 6), [far[0], *loggers], route)
        self.obey(route)
        if rng.random() < 0.3:
            self.restore_a_backup(backup)
            self.obey(route)
        self.pass_hours(WINDOW_HOURS + 3, loggers, route)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_through_partitions_and_restores(tmp_path, monkeypatch, seed):
    Operator(tmp_path, monkeypatch, seed).play()


def test_a_quorum_still_puts_the_deadline_off_while_readings_seal(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.log(5, 0, 9)
    field.obey(range(6))
    assert len(field.flights) == 2 and field.due_s > field.now_s + (WINDOW_HOURS - 0.2) * HOUR_S


def test_the_deadline_stays_until_the_motes_that_may_hold_a_page_have_been_met(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(range(7))
    field.log(1)
    field.hold_and_erase(0, [])
    field.apart = set()
    field.log(3, 12)
    facts = field.facts("--trust-clock", route=range(6, 13))
    assert facts["may_hold"] == [*range(6)] and facts["next_flight"]["due_at"] * HOUR_S == field.due_s
    assert not field.facts("--trust-clock", route=range(6))["may_hold"]
    with open_archive(field.path) as archive:
        assert field.erased_s.keys() <= {one.reading for one in archive.readings()}


def test_a_later_sortie_still_lacks_a_page_of_which_only_some_batches_are_decoded(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(range(7))
    field.log(1)
    field.hold_and_erase(0, [])
    field.fly("--trust-clock", "--sortie", "1/2", route=[6])
    with open_archive(field.path, create=True) as archive, archive.saving():
        for name in (lacking := archive.names_of_codewords()):
            archive.add_batch(name._replace(number=1), [])
    field.fly("--trust-clock", "--sortie", "2/2", route=range(7, 13))
    with open_archive(field.path) as archive:
        assert len(archive.rosters().deadline.debts[0].pages) == len(lacking) > 0


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
            try:
                Operator(Path(scratch), patch, seed).play()
            except AssertionError as error:
                print(f"seed {seed}: {error!r}", flush=True)
