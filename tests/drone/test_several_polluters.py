"""A bare quorum should decode a batch though a few of its motes give false shares of it."""

import pytest

from tests.support.drone.several_polluters import decodes_despite


@pytest.mark.slow
@pytest.mark.parametrize(("polluters", "seed"), [(16, 0), (16, 1), (50, 2), (50, 3)])
def test_so_many_of_920_motes_with_related_errors_spoil_no_batch(polluters, seed):
    assert decodes_despite(polluters, seed)
