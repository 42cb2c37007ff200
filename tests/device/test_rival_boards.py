"""One board's report must not account for the readings of another under the same id."""

import random
import shutil

import pytest

from frostline.drone.archive import open_archive
from tests.support.boards import FIRST, SECOND, started
from tests.support.commands import frostline
from tests.support.drone.archives import spoil
from tests.support.statements import Field, killed_at_commit

pytestmark = pytest.mark.slow


class Boards(Field):
    """Mote 0 is bound to a second board at hour 1. One of the two is in the mesh and the drone's reach."""

    def __init__(self, folder, patch, radios=(FIRST, SECOND)) -> None:
        super().__init__(folder, patch)
        copy = shutil.copytree(folder / "motes/0", folder / "copy/0")
        started(folder / "motes/0", radios[0], self.hosts[0])
        self.log(1, 0)
        self.fly("--trust-clock")
        self.away = self.hosts[0]
        self.misleading.add(0)
        (copy / "flash").write_bytes(self.away.flash.image)
        self.start(0, out="copy")
        started(copy, radios[1], self.hosts[0])

    def swap(self) -> None:
        self.hosts[0], self.away = self.away, self.hosts[0]

    def log_on_both(self) -> None:
        for _ in range(4):
            self.log(0.5, 0)
            self.away.wait(self.now_s - self.away.clock_s)
            self.taken_s[self.away.offer()] = 0, self.now_s
            self.away.sent.clear()
        self.log(1, 0)
        self.away.wait(self.now_s - self.away.clock_s)

    def kinds_from_now(self) -> set[str]:
        """Of the rows that name the time up to one more flight."""
        from_s = self.now_s + 60
        self.log(1, 0)
        self.fly()
        return {row[0] for row in self.accounts()[0].rows() if row[1] < self.now_s - 60 and from_s < row[2]}


def test_the_readings_of_a_board_with_another_radio_are_named(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch)
    boards.log_on_both()
    assert "had a second board" in boards.fly("--trust-clock").stdout
    boards.hold()
    assert boards.taken_s.keys() - boards.home
    boards.swap()
    boards.fly("--trust-clock")
    assert not boards.kinds_from_now()


def with_twins(folder, patch) -> Boards:
    """Both boards have one address, and have found each other."""
    boards = Boards(folder, patch, ("", ""))
    boards.log_on_both()
    for host in boards.hosts[0], boards.away:
        host.mote.state.disown()
    return boards


def test_twins_are_silent_until_one_is_erased(tmp_path, monkeypatch):
    boards = with_twins(tmp_path, monkeypatch)
    for _ in range(3):
        boards.log_on_both()
        assert "had a second board" in (said := boards.fly().stdout) and "no report" not in said
        boards.hold()
        boards.swap()
    boards.restart(0, wipes=True)
    boards.fly("--trust-clock")
    assert boards.kinds_from_now() == {"unchecked"}


@pytest.mark.parametrize("options", [(), ("--trust-clock",)], ids=["told no time", "told"])
def test_a_restart_ends_no_second_board(tmp_path, monkeypatch, options):
    boards = with_twins(tmp_path, monkeypatch)
    boards.fly(*options, route=range(6))
    boards.restart(0)
    for _ in range(2):
        boards.log_on_both()
        boards.fly(*options, route=range(6))
        boards.hold()


def test_a_merge_shows_that_two_teams_have_met_two_boards(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch)
    shutil.rmtree(tmp_path / "drone")
    boards.forget_archives()
    boards.restart(0, wipes=True)
    started(tmp_path / "copy/0", SECOND, boards.hosts[0])
    boards.fly("--trust-clock", route=range(1, 6))
    boards.log_on_both()
    shutil.copytree(tmp_path / "drone", tmp_path / "backup")
    boards.fly_with_the_backup("--trust-clock")
    boards.swap()
    boards.log_on_both()
    boards.fly("--trust-clock")
    frostline("archive", "merge", boards.survey.parent, tmp_path / "backup/archive.sqlite")
    boards.log_on_both()
    boards.fly()
    boards.hold()


@pytest.mark.parametrize("how", ["erased", "dismissed"])
def test_a_visit_that_tells_no_time_ends_a_second_board_too(tmp_path, monkeypatch, how):
    boards = (with_twins if how == "erased" else Boards)(tmp_path, monkeypatch)
    for _ in range(2):
        boards.log_on_both()
        boards.fly(route=range(6) if how == "dismissed" else None)
        boards.swap()
    assert boards.accounts()[0].shared
    boards.swap() if how == "dismissed" else boards.restart(0, wipes=True)
    boards.fly(route=range(6))
    assert boards.kinds_from_now() == (set() if how == "dismissed" else {"unchecked"})


@pytest.mark.parametrize(
    "first", [("--trust-clock", -2), ("--json", 2_000)], ids=["slow", "fast and doubted"]
)
def test_a_wrong_clock_ends_no_second_board_early_or_late(tmp_path, monkeypatch, first):
    boards = with_twins(tmp_path, monkeypatch)
    boards.fly("--trust-clock")
    boards.log_on_both()
    boards.restart(0, wipes=True)
    cured_s = boards.now_s
    for option, lead_hours in first, ("--trust-clock", 0):
        boards.fly(option, lead_hours=lead_hours)
        boards.log(1)
    assert cured_s <= boards.accounts()[0].shared[-1][1] < boards.now_s
    assert boards.kinds_from_now() == {"unchecked"}


def test_a_lost_record_does_not_make_their_time_whole(tmp_path, monkeypatch):
    boards = with_twins(tmp_path, monkeypatch)
    boards.fly("--trust-clock")
    spoil(boards.path, b'"sightings"')
    boards.fly("--trust-clock", "--recover", "0-5")
    boards.hold()
    assert boards.taken_s.keys() - boards.home


@pytest.mark.parametrize("seed", range(8))
def test_a_copy_that_never_ran_costs_its_original_nothing_and_speaks_for_none_of_its_readings(
    tmp_path, monkeypatch, seed
):
    """The drone meets one or the other, in any order, while the original logs."""
    field, rng = Field(tmp_path, monkeypatch), random.Random(seed)
    original = field.hosts[0]
    started(tmp_path / "motes/0", FIRST, original)
    field.log(rng.choice([0, 2]), 0)
    if seed % 2:
        field.fly("--trust-clock")
    copy = shutil.copytree(tmp_path / "motes/0", tmp_path / "copy/0")
    (copy / "flash").write_bytes(original.flash.image)
    field.start(0, out="copy")
    started(copy, SECOND, spare := field.hosts[0])
    for meets_the_spare in [*(rng.random() < 0.6 for _ in range(4)), False]:
        field.hosts[0] = original
        field.log(rng.choice([0.5, 3]), 0)
        field.apart = {0}
        field.log(1, 0)
        field.hosts[0] = spare if meets_the_spare else original
        facts = field.facts("--trust-clock")
        assert bool(facts["other_boards"]) == meets_the_spare and not (facts["twins"] or facts["replaced"])
        field.hold()
        field.apart = set()
    with open_archive(field.path) as archive:
        assert not archive.rosters().members.doubted_until_s(0)
    assert field.home == field.taken_s.keys() and not field.accounts()[0].shared


def test_refusals_from_before_a_visit_to_a_copy(tmp_path, monkeypatch):
    boards = Boards(tmp_path, monkeypatch)
    boards.swap()
    boards.refuse(0)
    for _ in range(3):
        boards.log_on_both()
        boards.fly("--trust-clock")
        boards.swap()
    assert sum(one.readings for one in boards.accounts()[0].refusals) == 1


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_visit_to_a_copy_hides_no_wipe_of_its_original(tmp_path, monkeypatch, is_wiped):
    boards = Boards(tmp_path, monkeypatch)
    boards.log_on_both()
    boards.fly("--trust-clock")
    boards.swap()
    if is_wiped:
        (tmp_path / "motes/0/flash").unlink()
        boards.start(0)
        boards.hosts[0].mote.attach_board(started(tmp_path / "motes/0", FIRST).answer_drone)
    assert boards.facts("--trust-clock")["replaced"] == [0] * is_wiped


@pytest.mark.parametrize("seed", range(6))
def test_wipes_alone_leave_no_doubt_that_lasts(tmp_path, monkeypatch, seed):
    field, rng = Field(tmp_path, monkeypatch), random.Random(seed)
    field.fly("--trust-clock")
    for _ in range(10):
        field.log(rng.choice([0.5, 4]), 0)
        if rng.random() < 0.5:
            field.restart(0, wipes=True)
        field.log(rng.choice([0, 2]), 0)
        with killed_at_commit(rng.randint(1, 200)):
            field.fly(route=rng.sample(field.all, rng.choice([2, 6])), lead_hours=rng.choice([0, 0, 2_000]))
    field.fly("--trust-clock")
    field.log(1, 0)
    field.fly()
    account = field.accounts()[0]
    assert not account.shared and all(until_s < field.now_s - 600 for _, until_s in account.unchecked)
