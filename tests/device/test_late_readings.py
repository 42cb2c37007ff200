"""The time of a reading that its source has lost, and that other motes give to a later flight."""

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.statements import Field

pytestmark = pytest.mark.slow

SOURCE = 2


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    field = Field(tmp_path, monkeypatch)
    field.log(1, SOURCE)
    field.fly("--trust-clock")
    return field


def archived(field: Field):
    with open_archive(field.path) as archive:
        return {one.reading: one for one in archive.readings()}


def is_true_or_bounded(field: Field, one) -> bool:
    earliest_s, latest_s = one.between_s or (one.at_s - 60, one.at_s + 60)
    return earliest_s <= field.taken_s[one.reading][1] <= latest_s


@pytest.mark.parametrize("found_hours", [1, -1])
@pytest.mark.parametrize(("ahead_hours", "wait_hours"), [(8, 12), (300, 2), (60, 70)])
def test_it_is_marked_though_its_clock_was_further_ahead_than_the_visit_found(
    field: Field, ahead_hours, wait_hours, found_hours
):
    field.restart(SOURCE, jump_hours=ahead_hours)
    field.log(0.5)
    late = field.offer(SOURCE)
    field.log(2)
    field.restart(SOURCE, jump_hours=found_hours - ahead_hours, wipes=True)
    field.fly("--trust-clock", route=[SOURCE])
    assert late not in archived(field)
    sound = [field.offer(SOURCE)]
    field.log(wait_hours)
    field.restart(SOURCE)
    sound.append(field.offer(SOURCE))
    field.fly("--trust-clock")
    home = archived(field)
    assert home[late].is_in_doubt and all(is_true_or_bounded(field, one) for one in home.values())
    assert not any(home[one].is_in_doubt for one in sound)


@pytest.mark.parametrize("has_restarted_before", [False, True])
def test_a_stamp_from_before_the_survey_is_bounded_by_the_last_visit_to_its_boot(
    field: Field, has_restarted_before
):
    """Its number shows that it came after that visit, though an earlier restart may have been a rollback."""
    field.log(2)
    visits_s = [field.now_s]
    field.fly("--trust-clock")
    field.restart(*[SOURCE] * has_restarted_before)
    field.log(2)
    visits_s.append(field.now_s)
    field.fly("--trust-clock")
    field.jump(-500, SOURCE)
    reading = field.offer(SOURCE)
    field.log(1)
    field.restart(SOURCE)
    field.fly("--trust-clock")
    one = archived(field)[reading]
    assert is_true_or_bounded(field, one)
    assert abs(one.between_s[0] - visits_s[1]) < HOUR_S / 30
