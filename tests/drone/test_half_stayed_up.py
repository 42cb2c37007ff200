"""A bare quorum of which only half of all motes stayed up. The others count if they lack no page."""

import random

import pytest

from tests.support.statements import Field


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_those_that_restarted_may_have_sealed_apart_and_lost_it(tmp_path, monkeypatch, seed):
    rng, motes = random.Random(seed), 9 + seed % 2
    field = Field(tmp_path, monkeypatch, ("--motes", motes, "-k", 9, "--quorum", 6, "--holders", 3))
    field.fly("--trust-clock")
    field.log(1.5, 0)
    order, stayed = rng.sample(field.all, motes), (motes + 1) // 2 - seed // 2 % 2
    images = {mote: bytes(field.hosts[mote].flash.image) for mote in order[stayed:6]}
    is_rolled_back = seed < 8
    if is_rolled_back:
        field.apart = set(order[stayed - seed // 4 :])
    field.log(3, order[-1])
    field.log(2)
    for mote in images if is_rolled_back else ():
        field.hosts[mote].flash.image[:] = images[mote]
    field.restart(*images)
    field.fly("--trust-clock", route=order[:6])
    complete = field.hold()
    assert (2 in complete) == (2 * stayed >= motes and 2 * len(field.apart) <= motes)
