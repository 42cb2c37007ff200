"""The daemon's list of submitted rows gives back every whole line, through damage and restarts."""

import random

import pytest

from frostline.device.row_list import add_row, rows_from
from frostline.device.sensor import Untold
from frostline.inputs.loggers.shared_rows import Added, SharedRows
from tests.support.bench import PATIENCE_S, Bench


@pytest.mark.parametrize("seed", range(4))
def test_a_reader_gets_every_line_once_and_in_order_whatever_lies_between(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    rng, path, added, read, at = random.Random(seed), tmp_path / "rows.txt", [], [], 0
    for _ in range(6):
        for _ in range(rng.choice([1, 700])):
            added.append(f"row {rng.randbytes(rng.randrange(90)).hex()}")
            assert add_row(path, added[-1]) == {}
        with path.open("ab") as file:
            file.write(rng.choice([b"", b"\n", b"\n\xff\xfe", bytes(40_000)]))
        while (reply := rows_from(path, at))["next"] != at:
            read, at = read + reply["rows"], reply["next"]
        assert read == added


def test_a_list_that_has_been_begun_anew_is_read_from_its_start(tmp_path):
    path = tmp_path / "rows.txt"
    assert rows_from(path, 500) == {"rows": [], "next": 0}
    add_row(path, "first")
    assert rows_from(path, 500)["rows"] == rows_from(path, -1)["rows"] == ["first"]


@pytest.mark.slow
def test_a_real_daemon_keeps_the_list_through_a_kill_and_refuses_what_is_no_line(tmp_path_factory):
    rows = [Added(f"{turn:024x}", f"0-{turn}", "a" * 16, "b" * 16, turn) for turn in range(500)]
    with Bench(tmp_path_factory.mktemp("bench")) as bench:
        bench.start(0)
        writer = SharedRows(bench.sensor(0), PATIENCE_S)
        for row in rows:
            writer.add(row)
        for line in "", "two\nlines", "°C", "x" * 201:
            with pytest.raises(Untold):
                bench.sensor(0).list_row(line)
        bench.kill(0)
        bench.start(0)
        assert SharedRows(bench.sensor(0), PATIENCE_S).news() == rows
        assert not writer.trouble
