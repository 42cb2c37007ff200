"""The real drone's commands, after a source has erased readings that other motes hold."""

import pytest

from frostline.device.fates import Fates
from frostline.drone.archive import open_archive
from frostline.formats import numbers
from frostline.formats.reading import salt_of
from tests.support.known import known_bug, promised
from tests.support.statements import Field

pytestmark = pytest.mark.slow

SOURCE, DEAD = 1, range(7, 12)


def states(field: Field, readings) -> set[str | None]:
    with open_archive(field.path) as archive:
        home = {one.reading: one.state for one in archive.readings()}
    return set(map(home.get, readings))


def fates(field: Field, readings) -> set[str | None]:
    return set(map(dict(field.hosts[SOURCE].notices).get, readings))


def sealed_by_ranges(field: Field, readings, state: str = "sealed") -> list[str]:
    """A source has only the serials of readings that it has erased, so it reports their seals as ranges."""
    ranges = [numbers.range_in(name) for name, fate in field.hosts[SOURCE].notices if fate == state]
    return [one for one in readings if any(numbers.serial_of(salt_of(one)) in some for some in ranges)]


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    field = Field(tmp_path, monkeypatch, ("--motes", 12, "-k", 40, "--quorum", 5, "--holders", 3))
    field.log(1, SOURCE)
    field.fly("--trust-clock")
    field.log(1, 0)
    field.kill(*DEAD)
    field.log(1)
    return field


def held_and_erased(field: Field) -> list[str]:
    """The store's own erasure is called, since the flash would take days to fill."""
    store = field.hosts[SOURCE].mote.state.store
    store.readings.stream.close_segment()
    readings = [field.offer(SOURCE) for _ in range(20)]
    store.readings.stream.close_segment()
    field.log(3, SOURCE)
    assert fates(field, readings) == {"held"}
    assert store.erasure.drop_held(field.hosts[SOURCE].mote.state.now_s)
    assert sum(bool(one.record) for one in store.readings.stream.entries(0)) < len(readings)
    return readings


@pytest.mark.parametrize("source_dies", [False, True])
def test_they_come_home_as_pending_and_are_sealed_by_the_flight_after_the_roll_call(
    field: Field, source_dies
):
    readings = held_and_erased(field)
    field.fly("--roll-call")
    assert states(field, readings) == {"pending"} and not field.accounts()[SOURCE].holes
    field.log(3, 0)
    assert sealed_by_ranges(field, readings) == readings
    field.kill(*[SOURCE] * source_dies)
    facts = field.facts()
    assert states(field, readings) == {"sealed"} and facts["complete"]
    assert max(field.hold()) == int(facts["at"])


def test_a_flight_that_meets_only_their_source_names_them_and_still_gives_its_notice(field: Field):
    readings = held_and_erased(field)
    field.apart = {SOURCE}
    newest = field.offer(SOURCE)
    field.fly("--trust-clock", route=[SOURCE])
    field.log(0.5)
    assert states(field, readings) == {None} and fates(field, [newest]) == {"fetched"}
    assert sum(one.readings for one in field.accounts()[SOURCE].holes) == len(readings)
    assert not sealed_by_ranges(field, readings, "fetched")
    field.hold()
    field.fly("--trust-clock", route=[0, 2, 3, 4, 5])
    assert states(field, readings) == {"pending"} and not field.accounts()[SOURCE].holes
    field.fly("--trust-clock", route=[SOURCE])
    assert sealed_by_ranges(field, readings, "fetched") == readings


@known_bug("S30")
def test_those_whose_page_the_far_side_of_a_partition_lacks_get_a_fate_and_seal(field: Field):
    readings, fates_file = held_and_erased(field), Fates(field.path.with_name("fates"))
    field.start(*DEAD)
    field.log(4, 0)
    field.fly()
    field.log(6, 0)
    fates_file.add(field.hosts[SOURCE].notices)
    told = set(map(fates_file.state_of, readings))
    assert told <= {"fetched", "sealed"} and not field.hosts[SOURCE].mote.source.held_count
    with promised():
        assert told == {"sealed"}
