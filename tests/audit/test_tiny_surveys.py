"""Seeds of support/audit/tiny_surveys.py that once failed."""

from pathlib import Path

import pytest

from tests.support.audit.tiny_surveys import play_tiny


@pytest.mark.long
def test_a_codeword_that_was_damaged_before_the_vote_is_not_counted(tmp_path: Path) -> None:
    """Seven flashes of fifteen are corrupted while a round's batches are being stored."""
    breaches, sealed = play_tiny(114, tmp_path)
    assert sealed
    assert not breaches
