"""A bare quorum should overcome as many false shares of one batch as it did with whole codewords."""

import pytest

from tests.support.drone.several_polluters import decodes_despite
from tests.support.known import known_bug, promised


@pytest.mark.slow
@known_bug("K21")
def test_138_of_920_motes_with_related_errors_spoil_no_batch():
    decodes = decodes_despite(138, 0)
    with promised():
        assert decodes
