"""Wrong times and values of which the archive has no sign."""

import shutil

import pytest

from tests.support.device.late_field import LateField
from tests.support.known import known_bug, promised
from tests.support.sites.camp import ONE, Camp, iso, table

pytestmark = pytest.mark.slow

SOURCE, IN_CAMP = 2, 1  # a camp that is hardly warmer than the ground
SWAPPED = (
    f'{ONE}logger = "old"\nuntil = {iso(24)}\n'
    f'[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = {iso(24)}\nlogger = "new"\n'
)


@known_bug("A96")
def test_a_wrong_time_is_marked_though_the_flight_that_found_it_left_no_witness(tmp_path, monkeypatch):
    field = LateField(tmp_path, monkeypatch)
    field.fly_as("drone", "--trust-clock")
    shutil.copytree(tmp_path / "drone", tmp_path / "other")
    field.jump(1, SOURCE)
    field.wait(600)
    wrong = field.offer(SOURCE)
    field.wait(3_600)
    field.fly_as("other", "--trust-clock", route=[SOURCE])
    field.kill(SOURCE)
    field.fly_as("drone", "--trust-clock")
    assert wrong in field.at_home()
    with promised():
        assert not field.misdated()


@known_bug("T85")
@pytest.mark.parametrize(("first", "end"), [(22, 24), (20, 32)], ids=["before the swap", "goes on evenly"])
def test_a_new_loggers_plain_file_from_before_the_edit_gives_no_good_value_from_camp(
    tmp_path, monkeypatch, first, end
):
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    new = {hour: IN_CAMP if hour < 24 else -2 for hour in range(first, end)}
    for rows in dict.fromkeys(range(20), -1), new:
        camp.submit(0, table("0", rows), "--unit", "C", hour=40)
    camp.site.write_text(SWAPPED)
    camp.submit(0, table("0", {40: -2, 41: -2}), "--for", "new", hour=45)
    camp.fly(81)
    values = [row[0] for row in camp.series().values()]
    assert -2 in values
    with promised():
        assert IN_CAMP not in values
