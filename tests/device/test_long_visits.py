"""A report is dated by the opening of its visit, however long that takes or its mote stands still."""

import pytest

from frostline.drone.collector import Collector
from tests.support.statements import Field

pytestmark = pytest.mark.slow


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


@pytest.mark.parametrize("restarts", [0, 1, 2])
@pytest.mark.parametrize("has_logged", [False, True])
def test_nor_between_consecutive_readings_of_a_boot_that_stalls(tmp_path, monkeypatch, has_logged, restarts):
    field, whole = Field(tmp_path, monkeypatch), []
    field.log(3, *[0] * has_logged)
    field.fly("--trust-clock")
    for _ in range(restarts):
        whole.append((field.now_s + 120, field.now_s + 3_000))
        field.log(2, 0)
        field.restart(0, down_hours=1)
    from_s = field.now_s
    field.hosts[0].mote.attach_uptime(
        lambda since_s=field.now_s: int(field.now_s - since_s)
    )  # as a daemon does
    field.log(2, 0)
    field.frozen = {0}
    field.log(1)
    field.frozen = set()
    field.log(2, 0)
    field.fly("--trust-clock")
    account = field.accounts()[0]
    assert all(account.is_whole(*span) for span in (*whole, (from_s + 120, field.now_s - 2_000)))
    assert not restarts or not account.is_whole(from_s - 600, from_s - 500)
