"""A refusal with `will_retry` is named unless the retry succeeds, whatever becomes of sensor and mote."""

from contextlib import suppress
from random import Random
from types import SimpleNamespace

import pytest

from frostline.cli import logger_file, logger_follow
from frostline.device.sensor import Sensor
from tests.support.commands import frostline
from tests.support.device.awaited_readings import MOTE, offer, refused
from tests.support.device.board import Board
from tests.support.sites.camp import Killed, table
from tests.support.statements import Field

pytestmark = pytest.mark.long


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    field = Field(tmp_path, monkeypatch)
    field.log(0.5)
    field.fly("--trust-clock")
    field.log(0.5)
    return field


@pytest.mark.parametrize("seed", range(12))
def test_the_archive_names_just_those_that_were_not_the_next_to_be_taken(field, seed) -> None:
    rng, waiting, given_up = Random(seed), {}, []
    for step in [*rng.choices(["refuse", "take", "retry", "fly", "restart"], [4, 1, 2, 2, 1], k=16), "fly"]:
        row = rng.choice([*waiting] if step == "retry" and waiting else range(3))
        if step == "refuse":
            offer(field, row, has_room=False)
            waiting.setdefault(row, (MOTE, field.now_s))
        elif step == "restart":
            field.restart(MOTE, down_hours=rng.choice([0, 2]))
        elif step == "fly":
            field.fly("--trust-clock")
            field.refused_s = [*given_up, *waiting.values()]
            field.hold()
            assert refused(field) == len(field.refused_s)
        else:
            offer(field, row, has_room=True)
            given_up += [its for other, its in waiting.items() if other != row]
            waiting = {}
        field.log(0.5)


@pytest.mark.parametrize("loss", ["wipe", "rollback", "death"])
def test_one_that_a_flight_was_told_of_stays_named_if_its_mote_forgets_it(field, loss) -> None:
    image = bytes(field.hosts[MOTE].flash.image)
    offer(field, 1, has_room=False)
    field.refused_s.append((MOTE, field.now_s))
    field.log(1)
    field.fly("--trust-clock")
    field.kill(MOTE)
    (field.folder / f"motes/{MOTE}/flash").write_bytes(image)
    field.wipe(*[MOTE] * (loss == "wipe"))
    field.start(*[MOTE] * (loss != "death"))
    for _ in range(2):
        field.log(1)
        field.fly("--trust-clock")
        field.hold()
        assert refused(field) == 1


@pytest.mark.parametrize("is_wiped_first", [False, True])
def test_a_retry_undoes_what_the_first_visit_to_a_flash_was_told(
    tmp_path, monkeypatch, is_wiped_first
) -> None:
    field = Field(tmp_path, monkeypatch)
    if is_wiped_first:
        field.fly("--trust-clock")
        field.restart(MOTE, wipes=True)
    for has_room in False, True:
        offer(field, 1, has_room)
        field.log(1)
        field.fly("--trust-clock")
        assert refused(field) == (not has_room)


def test_the_next_reading_tells_of_it_though_its_mote_is_never_met_again(field) -> None:
    offer(field, 0, has_room=True)
    offer(field, 1, has_room=False)
    offer(field, 2, has_room=True)
    field.log(3)
    field.kill(MOTE)
    field.fly("--trust-clock")
    assert refused(field) == 1


def test_more_than_a_mote_can_await_are_counted_each_once(field) -> None:
    for row in range(9):
        offer(field, row, has_room=False)
    offer(field, 8, has_room=False, will_retry=False)
    offer(field, 9, has_room=True)
    field.fly("--trust-clock")
    assert refused(field) == 9


@pytest.mark.parametrize("is_retried", [False, True])
def test_a_merge_with_an_older_backup_changes_nothing(field, is_retried) -> None:
    def back_up(name):
        (field.folder / name).write_bytes(field.path.read_bytes())

    back_up("before.sqlite")
    offer(field, 1, has_room=False)
    field.log(1)
    field.fly("--trust-clock")
    back_up("meanwhile.sqlite")
    offer(field, 1, has_room=is_retried)
    field.log(1)
    field.fly("--trust-clock")
    for name in "before.sqlite", "meanwhile.sqlite":
        assert not frostline("archive", "merge", field.survey, field.folder / name).exit_code
        assert refused(field) == (not is_retried)


@pytest.mark.parametrize("options", [["--timeout", 0], [], ["--follow"]])
@pytest.mark.parametrize("end", [KeyboardInterrupt, Killed])
def test_a_command_that_ends_anyhow_has_its_refusal_counted_once(tmp_path, monkeypatch, options, end) -> None:
    def stop(_seconds):
        raise end

    board = Board(tmp_path, monkeypatch)
    monkeypatch.setattr(Sensor, "_ask", lambda _, request, _s: board.ask(**request))
    for module in logger_file, logger_follow:
        monkeypatch.setattr(module, "time", SimpleNamespace(sleep=stop, monotonic=lambda: 0))
    (path := tmp_path / "logger.csv").write_text(table("0", dict.fromkeys(range(900), -1.5)))
    with board.stack:
        del board.mote.state.store.chip.free[3:]
        with suppress(Killed):
            assert frostline("sensor", "submit", tmp_path, "--csv", path, *options).exit_code
        assert 0 < board.mote.source.pending_count < 900
        board.restart()
        board.offer()
        assert [count for *_, count in board.mote.source.refusals] == [1]


def test_a_retry_undoes_what_a_visit_that_told_no_time_was_told(field) -> None:
    for has_room in False, True:
        offer(field, 1, has_room)
        field.log(1)
        assert MOTE in field.facts(route=[MOTE, 0, 1, 3, 4, 5])["clock"]["not_set"]
        assert refused(field) == (not has_room)
