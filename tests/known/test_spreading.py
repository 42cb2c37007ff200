"""Open bugs in how readings leave their mote."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.mote.offers import longest_wait_at_a_hub


@pytest.mark.slow
@known_bug("S25")
@pytest.mark.parametrize(("camps", "radio"), [(39, {}), (20, {"model": "board"})], ids=["star", "sleeping"])
def test_a_hub_that_joins_still_more_camps_is_in_time(tmp_path, camps, radio):
    wait_hours = longest_wait_at_a_hub(tmp_path, camps, **radio)
    with promised():
        assert wait_hours < 1.5
