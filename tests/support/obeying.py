"""An operator who obeys every exit code, warning and deadline, with an oracle of what must be home."""

import json
import random
import secrets
import shutil

from frostline.device.folder import MoteFolder
from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import TELLS_OF_BOOT
from frostline.mote.pages.hearsay import Hearsay
from frostline.mote.view import MoteView
from tests.support.commands import frostline
from tests.support.mote_host import MARGIN_S
from tests.support.statements import Field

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
        self.images = []  # of the flashes, before each change of the survey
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
        if result.exit_code and len(route) < len(self.hosts):
            self.obey(sorted(self.hosts))

    def pass_hours(self, hours, sources, usual_route):
        for _ in range(2 * hours):
            if self.now_s + HOUR_S / 2 > self.due_s:
                self.obey(usual_route)
            self.log(0.5, *sources)
            self.require_home()

    def require_home(self):
        by_s = self.now_s - min(host.mote.config.window_s for host in self.hosts.values()) - MARGIN_S
        if owed := {one for one, at_s in (self.sealed_s | self.erased_s).items() if at_s < by_s}:
            with open_archive(self.path) as archive:
                assert not owed - {one.reading for one in archive.readings()}, "lost by the deadline"

    def hold_and_erase(self, source, sources, hours=2):
        """The store's own erasure is called, since the flash would take days to fill."""
        host, taken_s = self.hosts[source], self.now_s
        state = host.mote.state
        state.store.readings.stream.close_segment()
        readings = [self.offer(source) for _ in range(20)]
        state.store.readings.stream.close_segment()
        self.log(hours, source, *sources)
        while state.store.erasure.drop_held(state.now_s) and set(readings) <= set(host.pending()):
            pass
        assert {dict(host.notices)[one] for one in readings} == {"held"}
        assert not set(readings) & set(host.pending())
        self.erased_s |= dict.fromkeys(readings, taken_s)

    def split_with_no_trace(self, hours, idle_hours, dies=True):
        """The side that the drone meets stores nothing while it is apart, and the source seals no more."""
        self.log(2, 0, 12)
        self.apart = set(range(7))
        self.hold_and_erase(0, [], hours)
        self.kill(0) if dies else self.restart(0)
        self.apart = set() if dies else {0}
        self.log(idle_hours)
        self.log(3, 12)
        self.obey(range(7, 13))

    def restore_a_backup(self, backup):
        shutil.copyfile(self.path, self.folder / "newest.sqlite")
        self.path.write_bytes(backup)

    def lengthen(self, hours):
        self.images.append({mote: bytes(host.flash.image) for mote, host in self.hosts.items()})
        frostline("survey", "change", self.survey, "--window-hours", hours)
        self.log(1, 0)
        self.obey(self.all)
        assert self.due_s > self.now_s + (hours - 0.2) * HOUR_S

    def lose_a_change(self, motes, images):
        """They are restored from `images`, or wiped if that is None."""
        self.kill(*motes)
        for mote in motes:
            flash = MoteFolder(self.folder / f"motes/{mote}").flash
            flash.write_bytes(images[mote]) if images else flash.unlink()
        self.start(*motes)

    def play_changes(self, lengths_hours, loss):
        """The usual route meets one of the motes that have lost a change, and misses the others."""
        rng = self.rng
        for hours in lengths_hours:
            self.lengthen(hours)
        motes = rng.sample(self.all, MOTES)
        route, lost = motes[:7], motes[6 : rng.randint(8, MOTES)]
        self.lose_a_change(lost, None if loss is None else self.images[loss])
        self.log(rng.randint(1, 3), motes[0])
        self.obey(route)
        self.pass_hours(lengths_hours[-1], motes[:1], route)
        self.obey(self.all)
        assert self.due_s > self.now_s + (lengths_hours[-1] - 0.2) * HOUR_S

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


def puts_the_deadline_off_too_far(field, route) -> bool:
    """Fly, and say whether obeying the result would leave erased readings out beyond their window."""
    facts = field.facts("--trust-clock", route=route)
    with open_archive(field.path) as archive:
        are_home = field.erased_s.keys() <= {one.reading for one in archive.readings()}
    kept_until = min(field.erased_s.values()) / HOUR_S + WINDOW_HOURS + 2
    return not (are_home or facts["may_hold"] or facts["next_flight"]["due_at"] <= kept_until)


def run_as_0_6_0(patch, motes: set[int]) -> None:
    """For as long as they are in the set, these motes keep no news of held pages and report no boot."""
    report, may_store = MoteView.freshness, Hearsay.may_store

    def old_report(view, *arguments):
        told, is_old = report(view, *arguments), view._state.holdings._mote in motes
        return told._replace(marks=told.marks & ~(TELLS_OF_BOOT * is_old))

    def old_may_store(hearsay, terms):
        return hearsay._state.holdings._mote in motes or may_store(hearsay, terms)

    patch.setattr(MoteView, "freshness", old_report)
    patch.setattr(Hearsay, "may_store", old_may_store)
