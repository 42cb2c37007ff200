"""A page is counted only under the roster that stood at its close (journal/one-roster-for-a-page.md)."""

import pytest

from frostline.formats.survey import HOUR_S
from tests.support.desk import Desk
from tests.support.stages import branch_of, is_first_heir, is_owner

NINE = "--motes", 9, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3


class CutAtTheClose(set):
    """For `Desk.apart`: these motes are parted from the others once the leader has closed its page."""

    def __init__(self, motes, branch):
        super().__init__(motes)
        self._branch = branch

    def __contains__(self, mote):
        return bool(self._branch.terms) and super().__contains__(mote)


class StalledPage:
    """A page with one reading, which its `holders` and its `source` have stored, and three `others` lack.

    Its leader is among the holders, and still waits for the others' votes.
    """

    def __init__(self, desk):
        self.desk, hosts = desk, desk.hosts
        desk.provision()
        desk.start(*range(9))
        desk.fly("--trust-clock")
        desk.seal(0)
        desk.seal(1)
        desk.until(2.2)
        desk.fly()
        self.source = next(mote for mote, host in hosts.items() if not is_first_heir(host.mote))
        self.reading, self.hour = desk.awake()[self.source].offer(), int(desk.now_s // HOUR_S)
        last = branch_of(hosts[self.source].mote).wave.name

        def leaders():
            owners = (mote for mote, host in hosts.items() if is_owner(host.mote))
            return [mote for mote in owners if branch_of(hosts[mote].mote).wave.name != last]

        self._wait_for(leaders)
        (leader,) = leaders()
        branch = branch_of(hosts[leader].mote)
        rest = [mote for mote in hosts if mote not in (leader, self.source)]
        self.others, self.holders, self.name = rest[:3], [leader, *rest[3:]], branch.wave.name
        desk.apart = CutAtTheClose(self.others, branch)
        self._wait_for(lambda: all(self.name in hosts[mote].flash.image for mote in self.holders))
        desk.wait(3)
        assert branch.terms.forecast.can_seal and not self.has_sealed()
        self._places = {mote: hosts[mote].flash.image.index(self.name) for mote in self.holders}

    def _wait_for(self, is_met):
        until_s = self.desk.now_s + HOUR_S
        while not is_met():
            assert self.desk.now_s < until_s
            self.desk.wait(0.2)

    def has_sealed(self):
        return (self.reading, "sealed") in self.desk.hosts[self.source].notices

    def flip_shares(self):
        """Damage each holder's share, or undo that."""
        for mote, place in self._places.items():
            for at in range(place + 12, place + 20):
                self.desk.hosts[mote].flash.image[at] ^= 0x55

    def fly_while_misread(self, *options, route=None):
        self.flip_shares()
        facts = self.desk.facts("--trust-clock", *options, route=route)
        self.flip_shares()
        return facts

    def confirm_its_hour_by_the_others(self):
        """The holders and the source stand still meanwhile, and so do their clocks."""
        desk, began_s = self.desk, self.desk.now_s
        desk.frozen = {*self.holders, self.source}
        for _ in range(4):
            desk.awake()[self.others[0]].offer()
            desk.wait(HOUR_S)
        desk.fly("--trust-clock", route=self.others)
        desk.thaw_with_stopped_clocks(desk.now_s - began_s)
        assert desk.export()[1][self.hour] == "complete"


@pytest.mark.slow
def test_a_page_that_a_flight_has_passed_does_not_seal_unseen_under_a_smaller_roster(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, NINE)
    page = StalledPage(desk)
    page.fly_while_misread(route=page.holders + page.others)
    page.confirm_its_hour_by_the_others()
    desk.kill(*page.others)
    desk.frozen = {page.source}  # or it would give the drone its reading
    assert page.fly_while_misread("--roll-call")["roll_call"]["stands"]
    desk.frozen = set()
    desk.wait(300)
    if page.has_sealed():
        desk.sealed[page.reading] = page.hour
    desk.kill(page.source)
    page.flip_shares()
    desk.wait(600)
    desk.fly("--trust-clock")
    readings, _ = desk.export()  # which fails if a complete hour lacks a sealed reading
    assert page.reading not in readings


@pytest.mark.slow
def test_the_readings_of_a_page_that_a_roll_call_overtook_seal_in_the_next_round(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, NINE)
    page = StalledPage(desk)
    desk.kill(*page.others)
    assert desk.facts("--roll-call")["roll_call"]["stands"]
    desk.wait(300)
    assert not page.has_sealed()
    desk.wait(HOUR_S // 2)
    assert page.has_sealed()
