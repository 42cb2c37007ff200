"""Drawn histories of a logger, `--follow` and a mote: each row comes home once, or is named."""

import errno
import os
import random
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import count
from types import SimpleNamespace

import pytest

from frostline.cli import logger_follow
from frostline.device.sensor import NoDaemon, NotAccepted, Sensor, Untold
from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.inputs.loggers import followed
from tests.support.commands import frostline

START = datetime(2025, 9, 1, tzinfo=UTC)
HEADER = '"time","0"\n'
MISSED = "may have been missed"


class Field:
    """A logger's folder, and a mote with room for ten pending readings. Rows are known by their hours."""

    def __init__(self, folder, patch) -> None:
        self.path, self.patch = folder / "logger.csv", patch
        self.hours, self.names = count(), count()
        self.now_s = 1e9
        self.written: list[int] = []
        self.fates: dict[str, tuple[int, str]] = {}
        self.mote, self.is_up, self.refusals = 0, True, 0
        self.said = ""
        self.append(HEADER)
        patch.setattr(Sensor, "status", lambda *_: self._answer({"mote": self.mote, "depths_m": [0]}))
        patch.setattr(Sensor, "wait", lambda _, one, _s: self._answer(self.fates[one][1]))
        patch.setattr(Sensor, "submit", self._submit)
        patch.setattr(followed, "time", SimpleNamespace(time=lambda: self.now_s))

    def _answer(self, answer):
        if not self.is_up:
            raise NoDaemon("no mote listens")
        return answer

    def _submit(self, payload, _timeout_s, will_retry=False, urgent=False):
        profile = self._answer(ProbeLayout([0]).unpack(payload))
        if len(self.having("pending")) == 10:
            self.refusals += not will_retry
            raise NotAccepted("the mote refused the reading: the flash has no room")
        assert profile.temperatures_c == (-12.75,)
        self.fates[reading := f"0-{len(self.fates)}"] = (
            (profile.time - START) // timedelta(hours=1),
            "pending",
        )
        return reading

    def having(self, state: str) -> list[int]:
        return [hour for hour, its in self.fates.values() if its == state]

    def end_pending(self, state: str) -> None:
        self.fates = {
            one: (hour, state if its == "pending" else its) for one, (hour, its) in self.fates.items()
        }

    def append(self, text: str) -> None:
        with self.path.open("a") as file:
            file.write(text)
        os.utime(self.path, (self.now_s, self.now_s))

    def row(self, hour: int) -> str:
        return f'"{START + timedelta(hours=hour):%FT%TZ}",-12.75\n'

    def write(self, rows: int = 1) -> None:
        for _ in range(rows):
            self.written.append(next(self.hours))
            self.append(self.row(self.written[-1]))

    def rotate(self, how: str = "rename") -> None:
        old = self.path.with_suffix(f".{next(self.names)}")
        if how == "rename":
            self.path.rename(old)
        elif how == "delete":
            self.path.unlink()
        else:
            if how == "copy":
                old.write_bytes(self.path.read_bytes())
            os.truncate(self.path, 0)
        self.append(HEADER)

    def follow(self, steps, *options) -> None:
        """Each step is played between two looks. The command is interrupted after the last."""

        def play(_seconds):
            self.now_s += 3
            if next(steps, "end") == "end":
                raise KeyboardInterrupt

        self.patch.setattr(logger_follow, "time", SimpleNamespace(sleep=play, monotonic=lambda: 0))
        self.said += self.submit("--follow", "--skip-bad-rows", *options).stderr

    def submit(self, *options):
        return frostline("sensor", "submit", self.path.parent / "socket", "--csv", self.path, *options)

    def calm(self):
        self.is_up = True
        for _ in range(60):
            self.end_pending("sealed")
            yield


@pytest.fixture
def field(tmp_path, monkeypatch) -> Field:
    (tmp_path / "card").mkdir()
    return Field(tmp_path / "card", monkeypatch)


def weather(field: Field, rng: random.Random) -> None:
    if rng.random() < 0.15:
        field.is_up = not field.is_up
    if rng.random() < 0.2:
        field.end_pending(rng.choice(["sealed", "sealed", "unknown", "expired"]))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(40))
def test_while_it_runs_every_whole_row_comes_home_once_and_each_other_is_named(field, seed) -> None:
    rng, spoilt = random.Random(seed), Counter()

    def steps():
        for _ in range(60):
            field.write(rng.randrange(3))
            row = field.row(next(field.hours))
            if rng.random() < 0.2:
                cuts = row[: rng.randrange(2, 22)], row[: rng.randrange(2, 29)] + "\0" * 9, row[:23] + "OPEN"
                field.append(rng.choice(cuts) + "\n")
                spoilt["That row is left out"] += 1
            if rng.random() < 0.2:
                if rng.random() < 0.5:
                    field.append(row[: rng.randrange(24, 29)])
                    spoilt["may be cut within this line"] += 1
                field.rotate(rng.choice(["rename", "delete"]))
            weather(field, rng)
            yield
        field.write()
        yield from field.calm()

    field.follow(steps())
    assert sorted(field.having("sealed")) == field.written
    assert {words: field.said.count(words) for words in spoilt} == spoilt
    assert MISSED not in field.said and not field.refusals


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(60))
def test_through_a_restart_or_a_rewrite_a_row_comes_home_once_or_a_loss_is_told(field, seed) -> None:
    rng = random.Random(seed)
    how, rotations = rng.choice(["rename", "delete", "copy", "empty"]), rng.choice([1, 1, 2])
    when = rng.choice(["early", "stopped", "late"])

    def steps(now):
        for step in range(10):
            field.write()
            for _ in range(rotations * (now == when and step == 5)):
                field.rotate(how)
                field.write()
                field.now_s += 60 * (rotations > 1 and how == "delete")  # as while it is paused
            weather(field, rng)
            yield
        if now == "late":
            field.write()
            yield from field.calm()

    field.follow(steps("early"))
    list(steps("stopped"))
    field.is_up = True
    field.follow(steps("late"))
    home = field.having("sealed")
    assert len(home) == len(set(home))
    assert sorted(home) == field.written or (
        MISSED in field.said and (rotations > 1 or how in ("delete", "empty"))
    )


def test_a_longer_copy_that_is_moved_over_the_file_is_no_rotation(field) -> None:
    def steps():
        for _ in range(3):
            text = field.path.read_text()
            field.path.unlink()
            field.append(text)
            field.write()
            yield

    field.write()
    field.append("garbled,1\n")
    field.follow(steps())
    assert field.having("pending") == field.written and field.said.count("left out") == 1
    assert "replaced" not in field.said


def test_rows_are_not_given_to_another_mote_that_takes_the_socket(field) -> None:
    def steps():
        field.mote = 1
        field.write()
        yield

    with pytest.raises(UserError, match="another mote now listens"):
        field.follow(steps())
    assert not field.fates


def test_again_goes_on_where_it_was_broken_off(field) -> None:
    for _ in range(2):
        field.write(8)
        field.submit()
        field.end_pending("sealed")
    assert "first 10 of 16 rows" in (said := field.submit("--again", "--timeout", 0).stderr)
    assert "without --again" in said
    field.end_pending("sealed")
    field.submit()
    assert [hour for hour, _ in field.fates.values()] == 2 * field.written


def test_what_an_earlier_mesh_sealed_is_not_taken_for_sealed_by_a_new_one(field) -> None:
    def give(*hours):
        field.path.write_text(HEADER + "".join(map(field.row, hours)))
        field.submit()
        field.end_pending("sealed")
        field.submit()

    give(0, 1)
    field.fates = {one: (hour, "unknown") for one, (hour, _) in field.fates.items()}
    give(2)
    give(0, 1, 2)
    assert field.having("sealed") == [2, 0, 1]


def test_the_order_of_dates_that_one_file_has_shown_holds_for_the_next(field) -> None:
    def steps():
        field.rotate()
        field.append("31/10/2025 00:00Z,-12.75\n")  # a slip
        yield
        field.append("10/01/2025 00:00Z,-12.75\n")
        yield

    field.append("09/29/2025 00:00Z,-12.75\n09/30/2025 00:00Z,-12.75\n")
    field.follow(steps())
    assert field.having("pending") == [24 * 28, 24 * 29, 24 * 30]


@pytest.mark.parametrize("how", ["rename", "delete", "empty"])
def test_a_file_that_was_left_with_only_its_header_is_not_taken_for_the_next(field, how) -> None:
    field.follow(iter(()))
    field.write(2)
    field.rotate(how)
    field.write()
    field.follow(iter(()))
    assert MISSED in field.said and field.having("pending") == ([0, 1, 2] if how == "rename" else [2])


@pytest.mark.parametrize("is_described", [False, True])
def test_an_early_cut_is_left_out_by_the_declared_decimals_or_is_said_to_be_taken(
    field, is_described
) -> None:
    def write(rows, cell="-12.70"):
        field.append("".join(field.row(next(field.hours)).replace("-12.75", cell) for _ in range(rows)))

    def steps():
        field.rotate()
        write(1, "-1")
        yield
        write(12)
        yield

    taken = []
    field.patch.setattr(Sensor, "submit", lambda _, payload, *__, **___: taken.append(payload) or "0-0")
    field.fates["0-0"] = 0, "sealed"
    field.follow(steps(), *["--decimals", "2"] * is_described)
    assert (len(taken), "left out" in field.said, "was taken" in field.said) == (
        (12, True, False) if is_described else (13, False, True)
    )


def test_a_neighbours_file_is_not_read_for_having_the_old_ones_inode(field) -> None:
    field.follow(iter(()))
    field.write(2)
    field.path.rename(field.path.with_name("logger0.csv"))
    field.append(HEADER)
    field.write()
    field.follow(iter(()))
    assert MISSED in field.said and field.having("pending") == [2]


def test_a_copy_that_ends_within_one_look_is_read(field, monkeypatch) -> None:
    def steps():
        field.write()
        empty, lines_in = [[""]], followed.lines_in
        monkeypatch.setattr(followed, "lines_in", lambda *its: empty.pop() if empty else lines_in(*its))
        yield

    field.write(2)
    field.follow(steps())
    assert field.having("pending") == field.written


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("troubles", [[], ["the flash is failing"]])
def test_a_row_whose_fate_a_working_mote_cannot_tell_is_offered_again(field, troubles, is_followed) -> None:
    def wait(_, reading, _s):
        if reading == "0-0":
            raise Untold("the flash failed; ask again later")
        return "pending"

    field.write(2)
    field.submit()
    field.patch.setattr(Sensor, "wait", wait)
    field.patch.setattr(Sensor, "status", lambda *_: {"mote": 0, "depths_m": [0], "troubles": troubles})
    field.write()
    with suppress(Untold):
        field.follow(iter(())) if is_followed else field.submit()
    assert field.having("pending") == ([0, 1, 2][: 2 + is_followed] if troubles else [0, 1, 0, 2])


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_handle_that_has_gone_stale_stops_no_later_row(tmp_path, monkeypatch, is_replaced) -> None:
    field, opened, stale = Field(tmp_path, monkeypatch), set(), set()

    def open_one(*given):
        opened.add(one := os.open(*given))
        stale.discard(one)
        return one

    def fstat(one):
        if one in stale:
            raise OSError(errno.ESTALE, "Stale file handle")
        return os.fstat(one)

    def steps():
        for _ in range(3):
            yield field.write(2)
            stale.update(opened)
            yield is_replaced and field.rotate("delete")
        yield from field.calm()

    monkeypatch.setattr(followed, "os", SimpleNamespace(**vars(os) | {"open": open_one, "fstat": fstat}))
    field.follow(steps())
    assert field.having("sealed") == field.written and "Stale" in field.said


def test_expired_rows_go_again_once_the_newest_has_sealed_though_older_ones_wait(field) -> None:
    def steps():
        yield field.write(5)
        field.fates["0-0"] = 0, "expired"
        yield from range(30)
        assert field.having("pending") == [1, 2, 3, 4]
        field.fates["0-4"] = 4, "sealed"
        yield from range(30)

    field.follow(steps())
    assert field.having("pending") == [1, 2, 3, 0]


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_row_that_was_fetched_and_then_erased_is_not_offered_again(field, is_followed) -> None:
    field.write(3)
    field.submit()
    field.end_pending("fetched")
    field.follow(iter(range(30))) if is_followed else field.submit()
    assert sorted(field.having("fetched")) == [0, 1, 2] and len(field.fates) == 3 and "lost" not in field.said


@pytest.mark.parametrize(("is_erased", "fate"), [(False, "pending"), (True, "fetched")])
def test_nobody_waits_for_the_seal_of_a_reading_that_is_erased(monkeypatch, is_erased, fate) -> None:
    reply = {"state": "pending", "fetched": True} | ({"erased": True} if is_erased else {})
    monkeypatch.setattr(Sensor, "_ask", lambda *_: reply)
    assert Sensor("socket").wait("0-0", 60 * is_erased) == fate
