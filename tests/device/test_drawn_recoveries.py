"""Drawn histories of recoveries, changes of key, wipes and lost archives, each ended by one more recovery."""

import random
import secrets
from contextlib import nullcontext, suppress

import pytest

from frostline.errors import UserError
from tests.support.device.recovering_twice import lose_the_archive, wipe
from tests.support.statements import Field, killed_at_commit

MOTES = range(8)
EIGHT = "--motes", 8, "--readings-per-hour", 8, "--quorum", 3, "--holders", 3


def keys_of(field, mote):
    keys = field.hosts[mote].mote.keys
    return {keys.key, keys.next_key} - {b""}


def naming(motes):
    return "--trust-clock", "--recover", ",".join(map(str, motes))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(24))
def test_it_stands_and_gives_its_key_to_just_the_named_or_names_them(tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    monkeypatch.setattr(secrets, "token_bytes", random.Random(seed).randbytes)
    monkeypatch.setattr(secrets, "randbits", rng.getrandbits)
    field = Field(tmp_path, monkeypatch, EIGHT)
    field.fly("--trust-clock")
    for _ in range(rng.randint(1, 3)):
        lose_the_archive(field)
        with (
            suppress(UserError),
            killed_at_commit(rng.randint(4, 40)) if rng.random() < 0.3 else nullcontext(),
        ):
            field.fly(*naming(MOTES), route=rng.choice([None, rng.sample(MOTES, rng.choice([2, 6, 8]))]))
        if rng.random() < 0.4:
            with suppress(UserError):
                field.fly("--trust-clock", "--new-key", route=rng.choice([None, rng.sample(MOTES, 3)]))
        wipe(field, *rng.sample(MOTES, rng.choice([0, 1, 2])))
        field.log(1, rng.choice(MOTES))
    lose_the_archive(field)
    named = rng.sample(MOTES, rng.choice([7, 8]))
    before = set().union(*(keys_of(field, mote) for mote in MOTES))
    facts = field.facts(*naming(named))
    assert facts["roll_call"]["stands"] and facts["roster"]["motes"] == len(named) and not facts["owed_key"]
    field.log(1)
    (key,) = set().union(*(keys_of(field, mote) for mote in named))
    assert key not in before and all(keys_of(field, mote) <= before for mote in set(MOTES) - set(named))
    reading = field.seal(named[0])
    assert "OLD ARCHIVE" not in field.fly("--trust-clock").stdout
    field.hold()
    assert reading in field.home
