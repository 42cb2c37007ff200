"""A restart of all must cost only the hours up to the next flight, whether or not that tells the time."""

import random

import pytest

from frostline.formats.survey import HOUR_S
from tests.support.statements import Field


@pytest.mark.slow
def test_a_flight_that_sets_few_clocks_still_ends_a_restarts_gap(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 6, "-k", 6, "--quorum", 4, "--holders", 3))
    field.fly("--trust-clock")
    field.log(1, 0)
    field.log(1)
    field.restart(*field.all)
    assert field.facts(route=field.all)["clock"]["not_set"] == [0, 1, 2]
    field.log(3, 0)
    field.fly()
    assert 3 in field.hold()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_drawn_restarts_and_rollbacks_between_routine_flights(tmp_path, monkeypatch, seed):
    """A mote that is rolled back to the flash that the drone met must not pass for that boot."""
    field = Field(tmp_path, monkeypatch, ("--motes", 6, "-k", 6, "--quorum", 4, "--holders", 3))
    rng = random.Random(seed)
    field.log(rng.choice([0, 1]), 0)
    field.restart(*field.all)
    field.fly(route=rng.sample(field.all, 6))
    for _ in range(4):
        first = int(field.now_s // HOUR_S) + 1
        images = {mote: bytes(host.flash.image) for mote, host in field.hosts.items()}
        field.log(rng.choice([1, 4]), *rng.sample(field.all, rng.randrange(2)))
        if (fault := rng.choice(["", "restart", "rollback"])) == "rollback":
            for mote, image in images.items():
                field.hosts[mote].flash.image[:] = image
        field.restart(*field.all if fault else ())
        field.fly(route=rng.sample(field.all, 6))
        complete = field.hold()
        assert fault or complete.keys() >= set(range(first, int(field.now_s // HOUR_S) + 1))
