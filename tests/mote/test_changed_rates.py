"""A running survey can be changed only to a rate that a new one could have."""

from dataclasses import replace
from random import Random

import pytest

from frostline.drone.resizing import resized, sizing_of
from frostline.drone.state.sizings import Sizings
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.visit import Sizing
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.settings import is_accepted, last_that, shaped_to_grow


def site(motes, quorum, k, record_bytes):
    survey = Survey("site", motes, k, DEFAULT_PROTOCOL, bytes(32), 6, quorum, 3)
    return replace(survey, record_bytes=record_bytes, flash_bytes=8 << 20)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_longer_records_are_refused_at_a_rate_that_a_new_survey_could_not_have(seed):
    rng = Random(seed)
    motes, short, long = rng.choice([8, 12, 25, 60]), rng.randint(8, 24), rng.randint(48, 64)

    def highest(record_bytes):
        return last_that(1, 5_000, lambda k: is_accepted(site(motes, motes // 2, k, record_bytes)))

    assert highest(long) < highest(short)
    too_busy = shaped_to_grow(site(motes, motes // 2, rng.randint(highest(long) + 1, highest(short)), short))
    with pytest.raises(UserError, match="can seal only"):
        resized(too_busy, Sizing(0, 0, long))
    quiet = shaped_to_grow(site(motes, motes // 2, highest(long) // 4, short))
    assert resized(quiet, Sizing(0, 0, long)).record_bytes == long


def test_two_teams_changes_are_not_put_together_into_such_a_rate():
    sizings = Sizings()
    sizings.note_made(Sizing(6, 1_200, 12))
    sizings.note_made(Sizing(6, 200, 64))
    assert sizing_of(sizings.applied_to(shaped_to_grow(site(8, 4, 200, 12))))[:3] == (6, 1_200, 12)


def test_such_a_change_stands_if_an_earlier_release_has_made_it():
    sizings = Sizings()
    sizings.note_mote(0, Sizing(6, 1_400, 64))
    changed = sizings.applied_to(shaped_to_grow(site(8, 4, 1_400, 12)))
    assert sizing_of(changed)[:3] == (6, 1_400, 64)
    assert resized(changed, Sizing(7, 0, 0)).window_hours == 7
