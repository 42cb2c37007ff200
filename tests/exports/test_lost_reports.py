"""Damage that takes every health report leaves every source named."""

import sqlite3
from contextlib import closing

from frostline.csv_files import rows_of
from tests.support.sites.camp import Camp


def test_motes_that_gave_no_reading_are_still_silent(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch)
    camp.fly()
    path = tmp_path / "drone/archive.sqlite"
    with closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as archive:
        [page] = archive.execute("SELECT rootpage FROM sqlite_master WHERE name = 'health'").fetchone()
        [size] = archive.execute("PRAGMA page_size").fetchone()
    with path.open("r+b") as file:
        file.seek((page - 1) * size)
        file.write(bytes(size))
    camp.export()
    assert {row["mote"] for row in rows_of(camp.out / "missing.csv")} == set("012345")
