"""The open bugs of an archive that has missed a flight, or turns up late."""

import shutil

import pytest

from tests.support.commands import frostline
from tests.support.known import known_bug, promised
from tests.support.statements import Field

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("dead", [[], pytest.param([4, 5], marks=known_bug("A113"))])
def test_the_newest_archive_keeps_its_verdicts_if_it_is_found_after_a_recovery(tmp_path, monkeypatch, dead):
    field, found = Field(tmp_path, monkeypatch), tmp_path / "found.sqlite"
    field.kill(*dead)
    field.fly("--roll-call", *(["--retire", "4,5"] if dead else []))
    field.log(7, 0, 1)
    field.fly()
    lasting = {hour for hour, as_of in field.as_of().items() if as_of >= hour + 4}
    assert lasting
    shutil.copy(field.path, found)
    shutil.rmtree(field.path.parent)
    field.forget_archives()
    field.log(1, 0, 1)
    field.fly("--recover", f"0-{5 - len(dead)}")
    assert frostline("archive", "merge", field.survey, found).exit_code == 0
    field.log(1, 0, 1)
    field.fly()
    kept = field.as_of().keys()
    with promised():
        assert lasting <= kept


@pytest.mark.parametrize("has_a_hole", [False, pytest.param(True, marks=known_bug("A114"))])
def test_a_lasting_verdict_outlasts_an_undecoded_batch_that_spans_its_hour(tmp_path, monkeypatch, has_a_hole):
    field = Field(tmp_path, monkeypatch, ("--motes", 12, "-k", 20, "--quorum", 8, "--holders", 3))
    field.fly()
    field.apart = {11}
    field.log(2.5, 0, 1)
    payloads = [bytes(range(first, first + 64)) for first in (1, 65, 129)]
    taken = [field.awake()[11].offer(one) for one in payloads]
    if has_a_hole:
        image = field.hosts[11].flash.image
        at = image.index(payloads[1][:32])
        image[at : at + 8] = bytes(8)
    field.log(4, 0, 1)
    field.fly()
    home, verdicts = field.export()
    assert verdicts[2] == "complete" and (taken[1] in home) != has_a_hole
    field.apart = set()
    field.log(4, 0, 1)
    assert taken[0] in field.sealed_s
    field.fly("--trust-clock", route=[0, 1])
    verdict = field.export()[1][2]
    with promised():
        assert verdict == "complete"


def test_a_first_sortie_warns_that_its_archive_missed_a_flight(tmp_path, monkeypatch):
    field, backup = Field(tmp_path, monkeypatch), tmp_path / "backup.sqlite"
    field.fly()
    shutil.copy(field.path, backup)
    field.log(1, 4)
    field.fly()
    field.log(1, 4)
    shutil.copy(backup, field.path)
    said = field.fly("--trust-clock", "--sortie", "1/2", route=range(4)).stdout
    assert "4 of 6 motes met" in said
    assert "OLD ARCHIVE" in said
