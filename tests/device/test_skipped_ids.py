"""Ids that `--first-id` skips may be no motes at all."""

from tests.support.commands import frostline
from tests.support.statements import Field


def test_they_are_named_once_and_raise_no_alarm(tmp_path, monkeypatch):
    field = Field(tmp_path, monkeypatch)
    assert "Ids 6-299 were skipped" in field.provision("--add", 1, "--first-id", 300)
    field.start(300)
    field.fly("--trust-clock", "--roll-call")
    said = frostline("status", field.survey.parent).stdout
    assert "next flight: by" in said and "NOT SEALING" not in said and "did not answer" not in said
