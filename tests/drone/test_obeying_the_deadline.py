"""An operator who obeys every exit code, warning and deadline loses no sealed or held reading (promise 3).

The oracle knows only what the sources told their sensors. Other motes need keep a page for no longer than the
window and its margin, so each sealed reading, and each held one that its source has erased, must be
home by then. That is the shortest window that any mote really has, whatever the drone believes.

`python -m tests.drone.test_obeying_the_deadline FIRST LAST` plays more seeds.
"""

import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from frostline.drone.archive import open_archive
from frostline.formats.survey import HOUR_S
from tests.support.obeying import WINDOW_HOURS, Operator

pytestmark = pytest.mark.slow


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_through_partitions_and_restores(tmp_path, monkeypatch, seed):
    Operator(tmp_path, monkeypatch, seed).play()


@pytest.mark.long
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("lengths_hours, loss", [([26], None), ([26], 0), ([18, 26], 0), ([18, 26], 1)])
def test_through_changes_of_the_survey(tmp_path, monkeypatch, seed, lengths_hours, loss):
    Operator(tmp_path, monkeypatch, seed).play_changes(lengths_hours, loss)


@pytest.mark.parametrize("dies", [True, False])
def test_a_pause_in_the_seals_is_owed_though_the_source_seals_no_more(tmp_path, monkeypatch, dies):
    field = Operator(tmp_path, monkeypatch, 0)
    field.split_with_no_trace(3, 1, dies)
    field.pass_hours(WINDOW_HOURS + 3, [12], range(7, 13))


def test_a_quorum_still_puts_the_deadline_off_while_readings_seal(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.log(5, 0, 9)
    field.obey(range(6))
    assert len(field.flights) == 2 and field.due_s > field.now_s + (WINDOW_HOURS - 0.2) * HOUR_S


def test_the_deadline_stays_until_the_motes_that_may_hold_a_page_have_been_met(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(range(7))
    field.log(1)
    field.hold_and_erase(0, [])
    field.apart = set()
    field.log(3, 12)
    facts = field.facts("--trust-clock", route=range(6, 13))
    assert facts["may_hold"] == [*range(6)] and facts["next_flight"]["due_at"] * HOUR_S == field.due_s
    assert not field.facts("--trust-clock", route=range(6))["may_hold"]
    with open_archive(field.path) as archive:
        assert field.erased_s.keys() <= {one.reading for one in archive.readings()}


def test_a_later_sortie_still_lacks_a_page_of_which_only_some_batches_are_decoded(tmp_path, monkeypatch):
    field = Operator(tmp_path, monkeypatch, 0)
    field.apart = set(range(7))
    field.log(1)
    field.hold_and_erase(0, [])
    field.fly("--trust-clock", "--sortie", "1/2", route=[6])
    with open_archive(field.path, create=True) as archive, archive.saving():
        for name in (lacking := archive.names_of_codewords()):
            archive.add_batch(name._replace(number=1), [])
    field.fly("--trust-clock", "--sortie", "2/2", route=range(7, 13))
    with open_archive(field.path) as archive:
        assert len(archive.rosters().deadline.debts[0].pages) == len(lacking) > 0


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as patch:
            try:
                Operator(Path(scratch), patch, seed).play()
            except AssertionError as error:
                print(f"seed {seed}: {error!r}", flush=True)
