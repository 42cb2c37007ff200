"""A report is dated by the opening of its visit, whatever befalls the mote before that ends."""

import pytest

from frostline.drone.collector import Collector
from tests.support.statements import Field


def fly_slowly(field: Field, patch, meanwhile) -> None:
    def pull_slowly(collector, client, *given):
        if client.mote == 0:
            for _ in range(30):
                field.wait(20)
                yield from pull_own(collector, client, *given)
            meanwhile()
        yield from pull_own(collector, client, *given)

    pull_own = Collector.pull_own
    with patch.context() as slow:
        slow.setattr(Collector, "pull_own", pull_slowly)
        field.fly("--trust-clock")


@pytest.mark.parametrize("earlier", [0, 1])
def test_a_refusal_during_a_visit_is_counted_once(tmp_path, monkeypatch, earlier):
    field = Field(tmp_path, monkeypatch)
    for _ in range(earlier):
        field.refuse(0)
    field.log(1, 0)
    field.fly("--trust-clock")
    field.log(3, 0)
    fly_slowly(field, monkeypatch, lambda: field.refuse(0))
    for _ in range(2):
        field.hold()
        assert sum(one.readings for one in field.accounts()[0].refusals) == earlier + 1
        field.log(1, 0)
        field.fly()


def test_a_source_is_not_silent_around_a_slow_visit(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    for _ in range(2):
        field.fly("--trust-clock")
        field.log(1, 0)
        fly_slowly(field, monkeypatch, lambda: field.offer(0))
    assert len(field.accounts()[0].silences_in_service) == 1
