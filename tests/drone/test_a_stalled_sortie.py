"""A sortie that says that nothing is sealing must exit with 1."""

import pytest

from tests.support.statements import Field

pytestmark = pytest.mark.slow


def test_though_it_is_not_the_last(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch, ("--motes", 9, "-k", 9, "--quorum", 4, "--holders", 3))
    field.log(1, 0)
    field.fly("--trust-clock")
    field.kill(*range(5, 9))
    field.log(5, 0)
    flown = field.fly("--trust-clock", "--sortie", "1/2")
    assert "NOTHING IS SEALING" in flown.stderr
    assert flown.exit_code == 1
