"""Times and losses where a visit's evidence is late, lacking or of another team. Each case was a bug."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.formats import visit
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.device.late_field import LateField

pytestmark = pytest.mark.slow

SOURCE = 2


@pytest.fixture
def field(tmp_path, monkeypatch) -> LateField:
    field = LateField(tmp_path, monkeypatch)
    field.fly_as("drone", "--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "other")
    return field


def take(field: LateField, mote: int = SOURCE) -> str:
    field.wait(600)
    reading = field.offer(mote)
    field.wait(600)
    return reading


def datings(field: LateField, *readings: str) -> list[str]:
    assert not field.misdated()
    return [field.at_home()[one].dating for one in readings]


@pytest.mark.parametrize(("ahead_hours", "windows"), [(1, 0), (100, 2)])
def test_a_reading_that_comes_late_has_the_period_of_its_number(field: LateField, ahead_hours, windows):
    field.jump(ahead_hours, SOURCE)
    field.withheld.add(late := take(field))
    field.jump(1.5 - ahead_hours, SOURCE)
    field.fly_as("drone", "--trust-clock", route=[SOURCE])
    sound = take(field)
    for _ in range(1 + 2 * windows):
        field.fly_as("drone", "--trust-clock")
        field.kill(*field.all)
        field.wait(field.settings.window_s * 0.6 * bool(windows))
        for mote in field.all:
            field.start(mote, lead_hours=field._leads_s[mote] / HOUR_S)
    field.withheld.clear()
    field.fly_as("drone", "--trust-clock")
    assert datings(field, late, sound) == ["in doubt", "stamped"]


def test_a_late_reading_of_a_sound_period_gets_no_bounds_of_a_later_one(field: LateField):
    field.withheld.add(late := take(field))
    field.fly_as("drone", "--trust-clock")
    field.jump(1, SOURCE)
    wrong = take(field)
    field.withheld.clear()
    field.fly_as("drone", "--trust-clock")
    assert datings(field, late, wrong) == ["stamped", "in doubt"]


@pytest.mark.parametrize("is_of_0_6_0", [False, True])
def test_a_setting_that_the_archive_lacks_is_a_doubt_until_a_merge(
    field: LateField, monkeypatch, is_of_0_6_0
):
    monkeypatch.setattr(visit, "TELLS_OF_BOOT", 0 if is_of_0_6_0 else visit.TELLS_OF_BOOT)
    field.jump(0.3, SOURCE)
    wrong, other = take(field), take(field, 3)
    field.fly_as("other", "--trust-clock")
    sound = take(field)
    field.fly_as("drone", "--trust-clock")
    of_other = "corrected" if is_of_0_6_0 else "stamped"
    assert datings(field, wrong, sound, other) == ["in doubt", "corrected", of_other]
    field.merge("other")
    assert datings(field, wrong, sound, other) == ["in doubt", "stamped", "stamped"]


def test_a_later_visit_of_the_other_team_does_not_hide_that_setting(field: LateField):
    field.jump(1, SOURCE)
    wrong = take(field)
    for _ in range(2):
        field.fly_as("other", "--trust-clock")
        field.restart(SOURCE)
    field.fly_as("drone", "--trust-clock")
    assert datings(field, wrong) == ["in doubt"]


def test_a_flight_with_an_old_archive_marks_a_wrong_clock_that_it_does_not_set(field: LateField):
    field.frozen = {5}
    field.fly_as("other", "--trust-clock", "--roll-call")
    field.frozen = set()
    field.jump(1, SOURCE)
    wrong = take(field)
    assert "OLD ARCHIVE" in field.fly_as("drone", "--trust-clock").stdout
    assert not field.hosts[SOURCE].mote.clock.correction_s
    assert datings(field, wrong) == ["in doubt"]


@pytest.mark.parametrize("are_rows_lost", [False, True])
def test_marks_outlast_both_copies_of_the_survey_state(field: LateField, are_rows_lost):
    field.jump(5, SOURCE)
    wrong, sound = take(field), take(field, 3)
    field.fly_as("drone", "--trust-clock")
    with open_archive(field.path) as archive:
        numbers = [row.first_number.to_bytes(6) for mote in field.all for row in archive.visits_of(mote)]
    raw = field.path.read_bytes().replace(b'"standing"', b'"standinG"')
    for number in numbers * are_rows_lost:
        raw = raw.replace(number[-4:], bytes(4))
    field.path.write_bytes(raw)
    assert datings(field, wrong, sound) == ["in doubt", "in doubt" if are_rows_lost else "stamped"]


@pytest.mark.parametrize("lead_hours", [24, -1])
def test_an_undated_flight_is_not_bounded_by_another_teams_earlier_one(field: LateField, lead_hours):
    field.wait(HOUR_S)
    field.fly_as("drone", "--trust-clock")
    field.wait(HOUR_S)
    field.restart(SOURCE, jump_hours=-1.5)
    field.awake()[SOURCE].mote.doubt_clock()
    marked = take(field)
    assert "undated" in field.fly_as("other", lead_hours=lead_hours).stdout
    field.kill(SOURCE)
    field.merge("other")
    assert datings(field, marked) == ["in doubt"]
    field.fly_as("drone", "--trust-clock")
    assert datings(field, marked) == ["in doubt"]
    assert field.at_home()[marked].between_s[1] < field.now_s + 600


@pytest.mark.parametrize("is_of_0_6_0", [False, True])
def test_an_added_motes_drift_counts_from_its_start(field: LateField, monkeypatch, is_of_0_6_0):
    monkeypatch.setattr(visit, "TELLS_OF_BOOT", 0 if is_of_0_6_0 else visit.TELLS_OF_BOOT)
    field.kill(*field.all)
    field.wait(100 * 24 * HOUR_S)
    field.provision("--add", 1)
    field.start(*field.all)
    field.start(6, lead_hours=-0.15)
    wrong = take(field, 6)
    for _ in range(2):
        field.fly_as("drone", "--trust-clock")
        assert datings(field, wrong) == ["in doubt"]
        field.jump(0.1, 6)


@pytest.mark.parametrize("is_of_0_6_0", [False, True])
def test_the_first_256_readings_of_a_boot_are_named_if_they_are_lost(
    field: LateField, monkeypatch, is_of_0_6_0
):
    monkeypatch.setattr(visit, "TELLS_OF_BOOT", 0 if is_of_0_6_0 else visit.TELLS_OF_BOOT)
    field.restart(SOURCE)
    field.fly_as("drone", "--trust-clock")
    field.withheld.update(field.offer(SOURCE) for _ in range(256))
    take(field)
    flown = field.fly_as("drone", "--trust-clock")
    assert list(field.losses().values()) == ["unchecked" if is_of_0_6_0 else "missing"] * 256
    assert ("MISSING" in flown.stdout) != is_of_0_6_0


def test_the_rows_of_visits_do_not_grow_while_all_is_well(field: LateField):
    for _ in range(5):
        take(field)
        field.fly_as("drone", "--trust-clock")
    with open_archive(field.path) as archive:
        assert [row.flight for row in archive.visits_of(SOURCE)] == [0, 5]


def test_a_survey_of_0_6_0_keeps_its_marks_and_verdicts_and_goes_on(tmp_path, monkeypatch):
    field = LateField(tmp_path, monkeypatch)
    field.kill(*field.all)
    for name in "survey", "motes":
        shutil.rmtree(tmp_path / name)
    with tarfile.open(Path(__file__).with_name("earlier") / "0.6.0-times.tar.xz") as packed:
        packed.extractall(tmp_path, filter="data")
    truth = json.loads((tmp_path / "truth.json").read_text())
    field.settings, field.now_s, field.taken_s = read_survey(field.survey), truth["now_s"], truth["taken_s"]

    def said():
        with open_archive(field.path) as archive:
            times = {one.reading: (one.at_s, one.dating, one.between_s) for one in archive.readings()}
            return json.loads(json.dumps([times, archive.judged()]))

    assert said() == [truth["times"], truth["judged"]]
    assert {one[1] for one in truth["times"].values()} == {"stamped", "corrected", "in doubt"}
    for mote in field.all:
        field.start(mote, lead_hours=truth["leads_s"][str(mote)] / HOUR_S)
    for _ in range(2):
        field.log(1, *field.all)
        field.fly_as("drone", "--trust-clock")
    times, judged = said()
    assert {one: times[one] for one in truth["times"]} == truth["times"]
    assert [one[0] for one in judged[:12]] == [one[0] for one in truth["judged"][:12]]
    assert times.keys() == field.taken_s.keys() and not field.misdated()
    assert {one[:2] for one in times.keys() - truth["times"] if times[one][1] != "stamped"} == {"4-"}


@pytest.mark.parametrize("flags", [(), ("--roll-call",)])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_mote_that_was_lost_after_a_visit_which_the_archive_lacks_is_in_doubt_until_a_merge(
    field: LateField, flags, is_wiped
):
    field.jump(1, SOURCE)
    wrong, sound, living = take(field), take(field, 3), take(field, 4)
    field.wait(HOUR_S)
    field.fly_as("other", "--trust-clock")
    field.kill(SOURCE, 3)
    if is_wiped:
        field.wipe(SOURCE, 3)
        field.start(SOURCE, 3)
    for _ in range(2):
        field.fly_as("drone", "--trust-clock", *flags)
        assert datings(field, wrong, sound, living) == ["in doubt", "in doubt", "stamped"]
    field.merge("other")
    assert datings(field, wrong, sound, living) == ["in doubt", "stamped", "stamped"]
