"""An export follows a person's last edit and last submission, on any computer, or says that they conflict."""

import os
import random
import shutil
import tarfile
from datetime import UTC, datetime
from pathlib import Path

import pytest

from frostline.device.sensor import Sensor
from frostline.drone.archive import open_archive
from frostline.errors import UserError
from frostline.inputs.loggers.taken import record_for
from frostline.sites.versions import COPIES, keep_versions, site_at
from tests.support.commands import frostline, told_in_json
from tests.support.sites.camp import ONE, Camp, iso, table

pytestmark = pytest.mark.slow

KEEP_LAST = ONE + '[[borehole.correction]]\nname = "mend"\nkeep = "last"\n'


def text_of(edit: int) -> str:
    return f'name = "{edit}"\n{ONE}'


class Computer:
    """A survey's folder, with a clock that may be months out."""

    def __init__(self, folder, lead_s=0) -> None:
        self.folder, self.lead_s = folder, lead_s
        self.site, self.archive = folder / "site.toml", folder / "drone/archive.sqlite"

    def write(self, edit: int) -> None:
        for copy in self.folder.glob(f"{COPIES}/*"):
            os.utime(copy, (1, 1))
        self.site.write_text(text_of(edit))
        os.utime(self.site, (1_800_000_000 + self.lead_s,) * 2)

    def fly(self) -> None:
        with open_archive(self.archive, create=True, scratch=True) as archive:
            keep_versions(self.folder, archive, pytest.fail)

    def merge(self, other: "Computer") -> None:
        frostline("archive", "merge", self.folder, other.folder)

    def read(self) -> tuple[int, str]:
        """The edit that an export follows, and what it says."""
        said = []
        with open_archive(self.archive) as archive:
            site = site_at(None, self.folder, self.archive, archive, said.append)
        return int(site.about.name), " ".join(said)

    def settle(self) -> None:
        versions = told_in_json("site", self.folder, "--versions")["versions"]
        (number,) = (one["number"] for one in versions if one["in_the_file"])
        frostline("site", self.folder, "--restore", "--number", number)


@pytest.fixture
def office(tmp_path, monkeypatch) -> Computer:
    (tmp_path / "office").mkdir()
    Camp(tmp_path / "office", monkeypatch).fly()
    made = Computer(tmp_path / "office")
    made.write(0)
    made.fly()
    return made


def laptop_of(office, lead_s=0) -> Computer:
    return Computer(shutil.copytree(office.folder, office.folder.with_name("laptop")), lead_s)


@pytest.mark.parametrize("seed", range(16))
def test_two_computers_follow_the_last_edit_or_name_a_conflict(office, seed):
    """The oracle notes, for each edit, the edits that its author had seen."""
    rng = random.Random(seed)
    both = office, laptop_of(office, rng.choice([-(10**7), 0, 10**7]))
    seen, own, known = {0: set()}, dict.fromkeys(both, 0), {one: {0} for one in both}

    def last_of(one):
        return known[one].difference(*(seen[edit] for edit in known[one]))

    for edit in range(1, 16):
        one, other = rng.sample(both, 2)
        deed = rng.choice(["edit", "edit", "fly", "merge", "merge", "restore"])
        if deed == "edit" or (deed == "restore" and len(last_of(one)) > 1):
            one.write(edit)
            seen[edit] = seen[own[one]] | {own[one]} if deed == "edit" else set(known[one])
            own[one] = edit
            known[one].add(edit)
            if deed == "restore":
                one.settle()
        elif deed == "restore":
            one.site.unlink()
            frostline("site", one.folder, "--restore")
            (own[one],) = last_of(one)
            assert one.site.read_text() == text_of(own[one])
        elif deed == "merge":
            other.fly()
            one.merge(other)
            known[one] |= known[other]
        else:
            one.fly()
        used, said = one.read()
        assert ("CONFLICT" in said) == (len(last_of(one)) > 1)
        assert used == own[one] if "CONFLICT" in said else {used} == last_of(one)
        assert bool(said) == (last_of(one) != {own[one]})


@pytest.mark.parametrize("has_its_copies", [True, False])
def test_a_flight_with_a_stale_file_does_not_make_it_the_newest(office, has_its_copies):
    laptop = laptop_of(office, 10**7)
    laptop.write(0)
    if not has_its_copies:
        shutil.rmtree(laptop.folder / COPIES)
    office.write(1)
    office.fly()
    shutil.copy(office.archive, laptop.archive)
    laptop.fly()
    office.merge(laptop)
    assert office.read() == (1, "") and laptop.read()[0] == 1
    office.site.unlink()
    assert office.read()[0] == 1


def test_a_file_that_is_carried_to_and_fro_by_hand_is_no_conflict(office):
    one, other = office, laptop_of(office, -(10**7))
    for edit in range(1, 13):
        one.write(edit)
        one.fly()
        if edit % 3 == 0:
            other.write(edit)
            other.fly()
            one, other = other, one
    office.merge(laptop := other if one is office else one)
    laptop.merge(office)
    assert office.read() == laptop.read() == (12, "")


def test_an_edit_can_be_undone_but_a_backup_of_the_file_undoes_none(office):
    for edit in 1, 0, 1:
        office.write(edit)
        office.fly()
        assert office.read() == (edit, "")
    office.site.write_text(text_of(0))
    os.utime(office.site, (2, 2))
    office.fly()
    used, said = office.read()
    assert used == 1 and "is older than" in said


def test_an_undo_holds_though_the_laptop_had_a_copy_of_each_edit(office):
    laptop = laptop_of(office, 10)
    for edit in 1, 2:
        for one in office, laptop:
            one.write(edit)
            one.fly()
        office.merge(laptop)
    office.write(1)
    assert office.read() == (1, "")


def test_an_undo_whose_order_is_unknown_is_a_conflict_that_can_be_settled(office):
    laptop = laptop_of(office, 10)
    for one, edit in (office, 1), (office, 2), (laptop, 2), (laptop, 1):
        one.write(edit)
        one.fly()
    office.merge(laptop)
    assert "CONFLICT" in office.read()[1]
    office.write(1)
    office.settle()
    assert office.read() == (1, "")


def test_a_lost_file_is_not_restored_by_a_guess_between_two_edits(office):
    laptop = laptop_of(office)
    office.write(1)
    office.fly()
    laptop.write(2)
    laptop.fly()
    office.merge(laptop)
    assert "CONFLICT" in frostline("export", office.folder, "--out", office.folder / "out").stdout
    office.site.unlink()
    with pytest.raises(UserError, match="versions 2 and 3 of the site file were edited apart"):
        frostline("site", office.folder, "--restore")


def test_a_spoilt_copy_is_named(office):
    office.write(1)
    office.read()
    office.site.unlink()
    newest = max(office.folder.glob(f"{COPIES}/*"))
    newest.write_text(newest.read_text().replace('"1"', '"7"'))
    used, said = office.read()
    assert used == 0 and f"{newest} is spoilt" in said


def test_versions_of_0_6_0_follow_their_times_and_overrule_no_file(tmp_path, monkeypatch):
    """That release kept the bare text, in a file that was named after its time."""
    Camp(tmp_path, monkeypatch).fly()
    office = Computer(tmp_path)
    (tmp_path / COPIES).mkdir()
    (tmp_path / COPIES / f"{datetime.fromtimestamp(100, UTC):%Y-%m-%dT%H%M%SZ}.toml").write_text(text_of(0))
    with open_archive(office.archive, create=True, scratch=True) as archive, archive.saving():
        archive.tables.insert("site_files", [(100, text_of(0)), (200, text_of(1))])
    assert office.read()[0] == 1
    office.write(0)
    used, said = office.read()
    assert used == 0 and "CONFLICT" in said
    office.write(1)
    assert office.read() == (1, "")
    office.write(2)
    assert office.read() == (2, "")


def give(camp, rows, *options):
    return camp.submit(0, table("0", rows), *options, hour=80)


def surface(camp) -> dict[float, float]:
    return {hour: row[0] for hour, row in camp.series().items() if row[0] is not None}


@pytest.mark.parametrize("seed", range(16))
def test_keep_last_gives_the_last_value_that_was_taken_or_a_conflict(camp, seed):
    """Files go in again and again. Readings come home late, and odd seeds restart the mote."""
    rng, last = random.Random(seed), {}
    camp.site.write_text(KEEP_LAST)
    files = [dict.fromkeys(rng.sample(range(6), 4), value) for value in range(3)]
    given = []
    for turn in range(10):
        rows, is_again = rng.choice(files), rng.random() < 0.3
        done = give(camp, rows, *["--again"] * is_again)
        is_refused = rows in given and not is_again and not rows.items() <= last.items()
        assert ("are not taken again" in done.stderr) == is_refused
        assert ("took every row of logger.csv but" in done.stdout) == is_refused
        last |= {} if is_refused else rows
        given.append(rows)
        if seed % 2 and rng.random() < 0.3:
            camp.restart(0, rng.randrange(1 << 20, 1 << 35))
        if rng.random() < 0.4:
            camp.fly(81 + turn, lost=range(rng.randint(0, len(camp.taken))))
    camp.fly(99)
    assert surface(camp).items() <= last.items() and (seed % 2 or surface(camp) == last)


@pytest.mark.parametrize("is_one_user", [True, False])
def test_a_row_that_is_offered_again_after_a_wipe_does_not_undo_its_mending(camp, monkeypatch, is_one_user):
    camp.site.write_text(KEEP_LAST)
    give(camp, {0: 9.5})
    with monkeypatch.context() as patch:
        if not is_one_user:
            patch.setenv("XDG_STATE_HOME", str(camp.folder / "other"))
        give(camp, {0: -1.5}, "--wait")
    camp.fly(81)
    assert surface(camp) == {0: -1.5}
    wiped = {one.reading for one in camp.taken}
    monkeypatch.setattr(Sensor, "wait", lambda _, reading, *__: "unknown" if reading in wiped else "sealed")
    camp.restart(0)
    give(camp, {0: 9.5})
    camp.fly(82)
    assert len(camp.taken) == 3 and surface(camp) == {}


def test_a_lost_row_is_not_offered_over_a_mending_that_the_mote_still_has(camp, monkeypatch):
    camp.site.write_text(KEEP_LAST)
    monkeypatch.setattr(Sensor, "wait", lambda *_: "pending")
    give(camp, {0: 9.5})
    lost = camp.taken.pop().reading
    monkeypatch.setattr(Sensor, "wait", lambda _, reading, *__: "unknown" if reading == lost else "pending")
    give(camp, {0: -1.5})
    assert "--again" in give(camp, {0: 9.5}).stderr
    camp.fly(81)
    assert surface(camp) == {0: -1.5}


def test_a_file_with_two_rows_for_a_time_does_not_replace_itself(camp):
    camp.site.write_text(ONE)
    text = table("0", {0: 1}) + table("0", {0: 2}).split("\n", 1)[1]
    for _ in range(2):
        assert "not taken again" not in camp.submit(0, text).stderr


def test_a_later_row_from_an_outdated_site_file_is_not_overruled_by_its_revision(camp):
    revised = KEEP_LAST + '[[borehole.correction]]\nname = "other"\nup_to_revision = 1\n'
    for text, value in (revised, 1), (KEEP_LAST, 2):
        camp.site.write_text(text)
        give(camp, {0: value})
    camp.site.write_text(revised)
    camp.fly(81)
    assert surface(camp) == {}


@pytest.mark.parametrize("how", ["another site file", "one borehole"])
def test_an_export_does_not_delete_rows_that_it_leaves_out(camp, how):
    both = ONE + ONE.replace("Ridge", "New")
    camp.site.write_text(both if how == "one borehole" else ONE)
    (board := camp.folder / "board.toml").write_text(both)
    for name, value in ("Ridge", 1), ("New", 2):
        camp.submit(0, table("0", {0: value}), "--site", board, "--for", name, site=False)
    camp.fly()
    camp.export("--site", board)
    with pytest.raises(UserError, match=r"would drop values .*raw/New\.csv"):
        camp.export(*["--borehole", "Ridge"] * (how == "one borehole"))
    assert len(camp.rows("raw/New.csv")) == 1


@pytest.mark.parametrize("option", ["--from", "--until"])
def test_an_export_of_a_shorter_time_does_not_cut_an_earlier_exports_series(camp, option):
    """The mote takes the rows all at once, so readings.csv has them all either way."""
    camp.site.write_text(ONE)
    camp.submit(0, table("0", dict.fromkeys(range(10), 1)), hour=9 if option == "--from" else 1)
    camp.fly()
    camp.export()
    with pytest.raises(UserError, match=r"would drop values .*raw/Ridge\.csv"):
        camp.export(option, iso(5))
    assert len(camp.rows("raw/Ridge.csv")) == 10


def test_the_advice_for_the_rows_of_a_dead_mote_lets_its_successor_take_them(camp):
    def swap_at(hour):
        successor = f"[[borehole.deployment]]\nmote = 1\ndepths_m = [0, 0.5, 2]\nfrom = {iso(hour)}\n"
        camp.site.write_text(f"{ONE}until = {iso(hour)}\n{successor}")

    swap_at(20)
    give(camp, dict.fromkeys(range(10), 1))
    whole = table("0", rows := dict.fromkeys(range(24), 1))
    assert "If mote 0 died before it took them all, move its `until`" in camp.submit(1, whole).stderr
    camp.fly(dead=[0])
    assert "move its `until`" in frostline("status", camp.folder).stdout
    swap_at(10)
    camp.submit(1, whole, "--again")
    camp.fly(26, dead=[0])
    assert surface(camp) == rows


def test_the_versions_and_the_record_that_0_6_0_wrote_go_on(camp):
    with tarfile.open(Path(__file__).parents[1] / "upgrade/earlier/0.6.0-edits.tar.xz") as packed:
        packed.extractall(camp.folder, filter="data")
    record = record_for(str((camp.folder / "0").resolve()), None, None, 0)
    record.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(camp.folder / "taken.txt", record)
    assert surface(camp) == {0: 10.5} and "(0 new)" in give(camp, {0: 9.5}).stdout
    camp.restart(0)
    give(camp, {0: 1})
    assert "are not taken again" in give(camp, {0: 9.5}).stderr
    camp.site.write_text(camp.site.read_text().replace("offset = 1", "offset = 2"))
    assert "CONFLICT" not in camp.export()
    camp.site.unlink()
    assert (
        surface(camp) == {0: 11.5} and len(told_in_json("site", camp.folder, "--versions")["versions"]) == 3
    )
