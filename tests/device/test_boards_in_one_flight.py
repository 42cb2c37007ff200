"""A flight empties every board that it passes, however many have one id."""

import random
import shutil

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.collector import Collector
from frostline.drone.visit_client import VisitFailed
from tests.support import desk
from tests.support.boards import FIRST, SECOND, THIRD, started
from tests.support.drone.own_readings import misread
from tests.support.drone.teams import Teams
from tests.support.statements import Field

pytestmark = pytest.mark.slow

CALLS_AT_A_STOP = 8


class Doubled(Field):
    """Mote 0 has a board for each radio, and the drone has met the first. None of them hears another mote."""

    def __init__(self, folder, patch, radios):
        super().__init__(folder, patch)
        self.radios, self.boards, self.bindings, self.stops, self.calls = radios, {}, {}, [[0]], 0
        self.apart = {0}
        for board in range(len(radios)):
            shutil.copytree(folder / "motes/0", folder / f"board{board}/0")
            self.boot(board)
        ask, call = desk._Link.ask, desk._Link.call

        def ask_all(link, mote, frame):
            if mote:
                return ask(link, mote, frame) if self.is_at_the_end() else []
            return [reply for board in self.in_reach() for reply in self.host(board).ask(frame)]

        def call_all(link, excused):
            self.calls += 1
            others = call(link, excused) - {0}
            answers = any(0 not in excused or self.bindings[one].wants_visit for one in self.in_reach())
            return (others if self.is_at_the_end() else set()) | ({0} if answers else set())

        def verify_all(link, probe_for, heard, unheard, verify=desk._Link.verify):
            return verify(link, probe_for, {*heard, *(unheard if self.calls % 4 == 0 else ())}, ())

        patch.setattr(desk._Link, "ask", ask_all)
        patch.setattr(desk._Link, "call", call_all)
        patch.setattr(desk._Link, "verify", verify_all)
        self.fly_over([0])

    def boot(self, board):
        folder = self.folder / f"board{board}/0"
        if board in self.boards:
            (folder / "flash").write_bytes(self.boards[board].flash.image)
        self.wait(60)
        self.start(0, out=f"board{board}")
        self.boards[board], self.bindings[board] = self.hosts[0], started(folder, self.radios[board])
        self.bindings[board].attach(self.hosts[0].mote.state)
        self.hosts[0].mote.attach_board(self.bindings[board].answer_drone)

    def host(self, board):
        self.boards[board].clock_s = self.now_s
        return self.boards[board]

    def is_at_the_end(self):
        return self.calls >= CALLS_AT_A_STOP * len(self.stops)

    def in_reach(self):
        return self.stops[min(self.calls // CALLS_AT_A_STOP, len(self.stops) - 1)]

    def fly_over(self, *stops, orders=()):
        """Each stop has some boards, the quickest first. The other motes come into reach after the last."""
        self.wait(1200)
        for host in self.boards.values():
            host.wait(max(self.now_s - host.clock_s, 0))
            host.sent.clear()
        self.stops, self.calls = stops, 0
        return self.facts("--trust-clock", "--wait", 60, *orders)

    def record(self):
        with open_archive(self.path) as archive:
            return archive.rosters()


def test_one_flight_empties_two_twins_that_answer_no_call(tmp_path, monkeypatch):
    def ask_both(link, mote, frame, ask=desk._Link.ask):
        return ask(link, mote, frame) if mote else [one for host in twins for one in host.ask(frame)]

    field, twins = Field(tmp_path, monkeypatch), []
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    for out in "motes", "copy":
        field.start(0, out=out)
        twins.append(field.hosts[0])
        field.wait(60)
    readings = {host.offer() for host in twins}
    for host in twins:
        host.mote.state.disown()
    monkeypatch.setattr(desk._Link, "ask", ask_both)
    field.fly("--trust-clock")
    assert len(readings) == 2 and field.export()[0] == readings


@pytest.mark.parametrize("seed", range(16))
def test_whatever_the_boards_and_the_route(tmp_path, monkeypatch, seed):
    def pull_own(collector, client, sealed_too, pull=Collector.pull_own):
        if not client.mote and breaks and breaks.pop():
            raise VisitFailed
        return pull(collector, client, sealed_too)

    rng, breaks = random.Random(seed), []
    radios = [(FIRST, SECOND, THIRD), ("", "", "")][seed % 2][: rng.choice([2, 3])]
    field = Doubled(tmp_path, monkeypatch, radios)
    monkeypatch.setattr(Collector, "pull_own", pull_own)
    readings = {field.host(board).offer() for board in field.boards for _ in range(3)}
    for board in field.boards:
        if rng.random() < 0.4:
            field.boards[board].mote.state.disown()
    if not radios[0]:  # only a board's own wish can then show it, and the first flight was just now
        field.boot(0)
    order, cut = rng.sample([*field.boards], len(radios)), rng.randint(1, len(radios))
    breaks += rng.choice([[], [True] * 3, [True] * 3 + [False]])
    field.fly_over(*filter(None, (order[:cut], order[cut:])))
    assert len(readings) == 3 * len(radios) and field.export()[0] == readings


@pytest.mark.parametrize("stops", [([1], [0]), ([0], [1], [0]), ([1, 0],), ([0, 1],)], ids=str)
def test_a_copy_costs_its_original_neither_its_place_nor_the_new_key(tmp_path, monkeypatch, stops):
    field = Doubled(tmp_path, monkeypatch, (FIRST, SECOND))
    facts = field.fly_over(*stops, orders=["--roll-call", "--new-key"])
    assert [one["eui64"] for one in facts["other_boards"]] == [SECOND] and field.bindings[1].trouble
    assert (
        facts["roster"]["motes"] == 6
        and field.record().keys.given_epochs[0] == field.record().keys.newest_key_epoch > 0
    )
    assert not facts["twins"] and not facts["replaced"], "either would advise erasing a sound flash"


def test_a_mote_is_current_a_window_after_its_damaged_copy_was_dismissed(tmp_path, monkeypatch):
    teams = Teams(tmp_path, monkeypatch)
    desk, original = teams.desk, teams.desk.hosts[0]
    shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    original.mote.attach_board(started(tmp_path / "motes/0", FIRST).answer_drone)
    teams.fly("a")
    desk.start(0, out="copy")
    desk.apart = {0}
    desk.hosts[0].mote.attach_board(started(tmp_path / "copy/0", SECOND).answer_drone)
    for _ in range(20):
        teams.log(0, [0])
    misread(monkeypatch, desk.hosts[0], "bits", 512, 512)
    teams.fly("a")
    dismissed_s = desk.now_s
    teams.fly("a")
    assert teams.told("a")["rosters"].vouches_from_s(0) <= dismissed_s


@pytest.mark.parametrize("trouble", ["may_have_withheld", "has_failed"])
def test_a_copy_that_restarts_costs_its_original_no_more(tmp_path, monkeypatch, trouble):
    field, since_s = Doubled(tmp_path, monkeypatch, (FIRST, SECOND)), []
    for stops in ([1], [0]), ([0], [1]):
        field.boot(1)
        monkeypatch.setattr(field.boards[1].mote._view, trouble, lambda: True)
        field.fly_over(*stops)
        since_s.append(field.record().vouches_from_s(0))
        assert field.bindings[1].is_another_board
    field.fly_over([0])
    assert since_s == [field.record().vouches_from_s(0)] * 2


def test_but_one_that_has_run_as_the_mote_again_does(tmp_path, monkeypatch):
    field = Doubled(tmp_path, monkeypatch, (FIRST, SECOND))
    shutil.copytree(tmp_path / "board1", tmp_path / "backup")
    field.fly_over([1], [0])
    shutil.copytree(tmp_path / "backup", tmp_path / "board1", dirs_exist_ok=True)
    del field.boards[1]  # so its flash goes back too
    field.boot(1)
    restored_s = field.now_s
    assert not field.bindings[1].is_another_board
    field.fly_over([0], [1])
    assert field.record().members.doubted_until_s(0) > restored_s
