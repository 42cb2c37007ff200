"""Outside the stretches that the archive names, it has every reading. And it makes up no loss."""

from math import inf

import pytest

from frostline.drone.numbered import Numbered, boots_of, proof_of_all
from frostline.drone.visit_client import VisitClient
from frostline.errors import Malformed
from frostline.formats.survey import HOUR_S
from tests.support.drone.archives import spoil
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    return Field(tmp_path, monkeypatch)


def silent_hours(field: Field, mote: int) -> list[tuple[float, float]]:
    rows = field.accounts()[mote].rows()
    return [(round(row[1] / HOUR_S, 1), round(row[2] / HOUR_S, 1)) for row in rows if row[0] == "silent"]


@pytest.mark.parametrize("wrong_for_hours", [0.5, 2])
@pytest.mark.parametrize("logged_hours", [0, 1])
def test_a_clock_that_is_put_right_after_a_boot_erases_no_silence(
    field: Field, logged_hours, wrong_for_hours
):
    field.log(logged_hours, 2)
    field.fly("--trust-clock")
    field.log(1, 2)
    image, field.apart = bytes(field.hosts[2].flash.image), {2}
    field.log(3, 2)
    field.kill(2)
    (field.folder / "motes/2/flash").write_bytes(image)
    field.start(2, lead_hours=-3)
    field.log(wrong_for_hours, 2)
    field.jump(3, 2)
    for _ in range(2):
        field.log(1, 2)
        field.fly("--trust-clock")
        field.hold()


def test_a_clock_that_went_back_since_the_last_visit_places_no_loss(field: Field):
    field.log(1, 2)
    field.fly("--trust-clock")
    field.log(4, 2)
    image, field.apart = bytes(field.hosts[2].flash.image), {2}
    field.log(1, 2)
    field.kill(2)
    (field.folder / "motes/2/flash").write_bytes(image)
    field.start(2, lead_hours=-3)
    field.apart = set()
    field.log(6, 2)
    field.fly("--trust-clock", route=[0, 1, 3, 4, 5])
    field.hold()
    assert silent_hours(field, 2)[-1][0] <= 5


def test_a_stall_or_a_restart_costs_no_proof_between_readings_with_true_times(field: Field):
    field.log(1, 1, 2)
    field.fly("--trust-clock")
    for _ in range(2):
        field.log(2, 1, 2)
        field.frozen = {1}
        field.restart(2, down_hours=1)
        field.frozen = set()
    field.log(2, 1, 2)
    field.fly("--trust-clock")
    assert silent_hours(field, 1) == [(8.5, 9), (9, inf)]
    assert silent_hours(field, 2) == [(2.5, 4), (5.5, 7), (9, inf)]


@pytest.mark.parametrize("how", ["boot", "step", "step and back"])
@pytest.mark.parametrize("lead_hours", [-2, 2, 100])
def test_refusals_under_a_wrong_clock_are_named_once_at_their_true_time(field: Field, lead_hours, how):
    field.log(3, 2)
    field.fly("--trust-clock")
    field.restart(2, jump_hours=lead_hours) if how == "boot" else field.jump(lead_hours, 2)
    field.log(0.5, 2)
    for _ in range(8):
        field.refuse(2)
    field.log(1, 2)
    field.jump(-lead_hours * (how == "step and back"), 2)
    for _ in range(2):
        field.log(3, 2)
        field.fly("--trust-clock")
        field.hold()
        [refused] = field.accounts()[2].refusals
        assert refused.readings == 8 and refused.from_s <= field.refused_s[0][1] <= refused.until_s


def test_a_mote_that_was_never_heard_or_was_wiped_before_the_first_flight_is_silent(field: Field):
    field.apart = {1, 2}
    field.log(2, 1, 2)
    field.kill(1)
    field.restart(2, wipes=True)
    field.log(1)
    assert "SILENT: motes 1 " in field.fly("--trust-clock").stdout
    assert silent_hours(field, 1) == [(0, inf)] and silent_hours(field, 2) == [(0, 2), (3, inf)]


def test_the_lost_start_of_a_first_boot_is_named_from_hour_0_as_a_least_count(field: Field):
    field.log(3)
    field.hosts[2].mote.source.next_number += 280
    field.log(1, 2)
    field.restart(2)
    assert "MISSING: motes 2 took at least 24 readings" in field.fly("--trust-clock").stdout
    assert field.accounts()[2].holes[0][:2] == (0, 3 * HOUR_S)


def test_what_damage_took_is_silent_until_its_source_has_given_it_again(field: Field):
    field.fly("--trust-clock")
    field.apart = {5}
    field.log(3, 0, 5)
    field.log(1, 0)
    field.fly("--trust-clock")
    *_, newest = (reading for reading, (mote, _) in field.taken_s.items() if mote == 5)
    spoil(field.path, newest.encode())
    for route in range(5), range(5), None, None, None:
        field.log(20)
        field.fly("--trust-clock", route=route)
        field.hold()
        assert (newest in field.home) == (route is None) and len(silent_hours(field, 0)) == 1


def test_boots_whose_numbers_are_near_make_up_no_loss(field: Field):
    field.fly("--trust-clock")
    for base in 1000, 7, 1003, 1200, 1001, 5:
        field.restart(2)
        field.hosts[2].mote.source.next_number = 256 * base
        field.log(1, 2)
    assert "MISSING" not in field.fly("--trust-clock").stdout
    field.hold()


@pytest.mark.parametrize(
    ("readings", "up_s", "lacking"),
    [
        ([(256, 1000), (1024, 2000)], [], 0),
        ([(256, 1000), (1024, 2000)], [(0, 3000)], 767),
        ([(256, 1000), (1026, 2000)], [], 769),
        ([(256, 1000), (1026, 2000)], [(1500, 3000)], 2),
        ([(256, 2000), (1026, 1000)], [], 2),
        ([(256, 1000), (1026, 2000), (1 << 30, 1500)], [], 2),
    ],
    ids=["a first", "one boot", "a hole", "a reported boot", "out of order", "another boot between"],
)
def test_a_hole_is_named_only_where_nothing_tells_of_a_restart(readings, up_s, lacking):
    boots = boots_of([Numbered(number, False, at_s) for number, at_s in readings], up_s)
    assert sum(one.readings for one in proof_of_all(boots).holes) == lacking


@pytest.mark.parametrize("logs_after_it", [False, True])
def test_an_old_stall_makes_no_restart_of_a_later_hole(field: Field, logs_after_it: bool):
    field.fly("--trust-clock")
    field.log(1, 2)
    field.frozen = {2}
    field.log(1)
    field.frozen = set()
    field.log(1)
    field.fly("--trust-clock")
    field.log(1, *[2] * logs_after_it)
    source = field.hosts[2].mote.source
    source.next_number += (lost := -source.next_number % 256)
    field.log(1, 2)
    field.fly("--trust-clock")
    assert [one.readings for one in field.accounts()[2].holes] == [lost]


@pytest.mark.parametrize("logs_after_it", [False, True])
@pytest.mark.parametrize("restarts", [1, 3])
@pytest.mark.parametrize("stalls", ["the last boot", "every boot"])
def test_a_boot_that_stalls_silences_no_other(field: Field, stalls, restarts, logs_after_it):
    """The last boot may have taken no reading, and then the last that has any is not the one that stalled."""

    def stall() -> None:
        field.frozen = {2}
        field.wait(540)
        field.frozen = set()
        field.wait(300)

    field.fly("--trust-clock")
    whole = []
    for _ in range(restarts):
        from_s = field.now_s
        field.log(1, 2)
        if stalls == "every boot":
            stall()
        field.log(1, 2)
        whole.append((from_s + 60, field.now_s - 1_900))
        field.restart(2)
        field.wait(300)
    stall()
    field.log(logs_after_it, 2)
    for _ in range(2):
        field.fly("--trust-clock")
        assert all(field.accounts()[2].is_whole(*span) for span in whole)
        field.log(1, 2)


def test_nor_is_a_boot_silent_whose_readings_only_a_later_flight_brings(field: Field):
    field.fly("--trust-clock")
    field.log(3, 2)
    field.log(2)
    field.restart(2, wipes=True)
    field.apart = {2}
    field.fly("--trust-clock", route=[2])
    assert not field.accounts()[2].is_whole(60, 2 * HOUR_S)
    field.fly("--trust-clock")
    assert field.accounts()[2].is_whole(60, 2 * HOUR_S)


@pytest.mark.parametrize("then", ["is met again", "dies"])
def test_a_loss_under_a_slow_clock_that_a_flight_left_unset_is_named_at_its_true_time(field: Field, then):
    field.log(6, 2)
    field.fly("--trust-clock")
    field.jump(-3, 2)
    field.log(1, 2)
    assert field.facts(route=[2, 0, 1, 3, 4, 5])["is_dated"]  # only once it has left mote 2 behind
    field.log(1, 2)
    lost_s = field.now_s
    field.hosts[2].mote.source.next_number += 1
    field.log(1, 2)
    field.log(2)
    field.kill(*[2] * (then == "dies"))
    field.fly("--trust-clock")
    [hole] = field.accounts()[2].holes
    assert 6 * HOUR_S < hole.from_s <= lost_s <= hole.until_s < inf


def test_readings_that_came_after_a_flights_last_report_prove_their_time(field: Field, monkeypatch):
    """The flight's last visit is long after the one before, and gives shares but no report."""

    def open_late(client: VisitClient):
        if client.mote == 5 and field.now_s < HOUR_S:
            field.log(3, 0)
            field.log(2)
        return (yield from open_visit(client))

    def no_health_from_5(client: VisitClient):
        if client.mote == 5:
            raise Malformed("no report")
        return (yield from fetch_health(client))

    field.fly("--trust-clock")
    open_visit, fetch_health = VisitClient.open, VisitClient.fetch_health
    monkeypatch.setattr(VisitClient, "open", open_late)
    monkeypatch.setattr(VisitClient, "fetch_health", no_health_from_5)
    field.fly("--trust-clock", route=[4, 5])
    field.hold()
    assert len(field.home) == 6 and field.accounts()[0].is_whole(60, 2 * HOUR_S)
