"""A mote's name stays text in each table that a spreadsheet may open."""

from frostline.csv_files import rows_of
from frostline.geo.geography import Geography
from frostline.inputs.layouts import load_layout
from tests.support.desk import Desk
from tests.support.watch.watching import SURVEY, Watched, record_flight

NAMES = "=1+1", "+50", "-A1", "@SUM(A1)", "'=2", "plain"
CELLS = [*(f"'{name}" for name in NAMES[:-1]), "plain"]


def test_in_a_surveys_layout_and_its_visits(tmp_path, monkeypatch):
    rows = "".join(f"{name},-145.60{mote},65.4\n" for mote, name in enumerate([*NAMES[:4], *CELLS[4:]]))
    (tmp_path / "layout.csv").write_text(f"name,longitude,latitude\n{rows}")
    desk = Desk(tmp_path, monkeypatch, ["--readings-per-hour", 6, "--layout", tmp_path / "layout.csv"])
    assert [row["name"] for row in rows_of(tmp_path / "survey/motes.csv")] == CELLS
    assert load_layout(tmp_path / "survey/motes.csv", "").geography.names == NAMES
    desk.provision()
    desk.start(*range(6))
    desk.fly()
    assert sorted(row["name"] for row in rows_of(tmp_path / "drone/visits.csv")) == sorted(CELLS)


def test_in_the_pages_list_of_motes_to_replace(tmp_path):
    record_flight(tmp_path / "archive.sqlite", SURVEY, 1, {}, geography=Geography(None, NAMES))
    lines = Watched(tmp_path).client.get("/replace.csv").text.splitlines()
    assert [line.rpartition(",")[2] for line in lines[1:]] == CELLS
