"""Layouts as people type them and spreadsheets save them."""

from pathlib import Path

import pytest

from frostline.errors import UserError
from frostline.inputs.layouts import load_layout, load_route
from frostline.inputs.links import read_links
from frostline.inputs.outlines import is_outline, load_outline
from frostline.inputs.tables import records_of

CLEAN = "name,longitude,latitude\nA 1,10.761,46.801\nB,10.7625,46.802\nC,10.76,46.8031\n"
SEMICOLONS = CLEAN.replace(",", ";")
AS_SAVED = {
    "semicolons": SEMICOLONS,
    "decimal commas": SEMICOLONS.replace(".", ","),
    "tabs": CLEAN.replace(",", "\t"),
    "tabs and decimal commas": CLEAN.replace(",", "\t").replace(".", ","),
    "a title": f"Boreholes of 2026, upper site\n\nElevation,2900\n{CLEAN}",
    "a title and semicolons": f"sep=;\nBoreholes, upper site;;\n;;\n{SEMICOLONS.replace('.', ',')};;\n",
    "empty rows and columns": CLEAN.replace("\n", ",,\n  \n,,,,\n"),
    "spaces and quotes": CLEAN.replace(",", ", ").replace("46.802", '"46.802"'),
    "Windows": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "no last line break": CLEAN.rstrip(),
}


def saved(folder: Path, text: str) -> Path:
    (path := folder / "site.csv").write_bytes(text.encode())
    return path


@pytest.mark.parametrize("form", AS_SAVED)
def test_a_table_gives_the_same_however_it_was_saved(tmp_path: Path, form: str) -> None:
    def read(path: Path) -> tuple[object, ...]:
        layout = load_layout(path)
        return layout, load_route(path, layout.geography.origin), load_outline(path), is_outline(path, True)

    clean = read(saved(tmp_path, CLEAN))
    assert clean[0].geography.names == ("A 1", "B", "C")
    assert read(saved(tmp_path, AS_SAVED[form])) == clean


@pytest.mark.parametrize(
    ("text", "x"),
    [("id;x;y\n0;1,250;0\n1;900;70\n", 1.25), ("id\tx\ty\n0\t1,250\t0\n1\t900\t70,5\n", 1.25)],
)
def test_the_table_tells_a_decimal_comma_from_thousands(tmp_path: Path, text: str, x: float) -> None:
    assert load_layout(saved(tmp_path, text)).positions_m[0] == (x, 0)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('id,x,y\n0,"1,250",0\n1,900,70\n', "line 2: `x` is '1,250', which may be 1.25 or 1250"),
        ("id;x;y\n0;1.250;0\n1;900;70,5\n", "line 2: `x` is '1.250', which may be 1.25 or 1250"),
        ("id;x;y\n0;1.250,5;0\n", "make it a number of metres, with no separator of thousands"),
        ("id,x,y,batery\n0,0,0,5\n", "the header is 'id,x,y,batery'"),
        ("id,x,y\nA,0,0\nB,900,70\nTotal,900,70\n", "line 4: 'Total' looks like a row of totals"),
        ("A,10,46\nname,lon,lat\nz,10,46.001\n", "line 1 is a row above the header"),
        ("Our site\nname,east,north\nA,0,0\n", "the header is 'name,east,north'; make it id,x,y"),
        ("id,x,y\n" + "0,0,0\n" * 200_000, "over 200,000 lines, which is the limit"),
        ("id,x,y\n" + "," * 200_000, "a line has over 100,000 characters"),
    ],
    ids=["comma", "point", "thousands", "misspelt", "totals", "sorted", "header", "rows", "columns"],
)
def test_what_could_be_misread_is_refused_with_its_cause(tmp_path: Path, text: str, cause: str) -> None:
    with pytest.raises(UserError, match=cause):
        load_layout(saved(tmp_path, text))


def test_metres_may_have_columns_of_notes_and_ids_with_a_point(tmp_path: Path) -> None:
    layout = load_layout(saved(tmp_path, "id,x,y,remarks,elevation\n1.0,90,0,wet,706\n0.0,0,50,,702\n"))
    assert (layout.positions_m, layout.geography.names) == ([(0, 50), (90, 0)], ())


def test_a_file_without_an_end_is_refused() -> None:
    with pytest.raises(UserError, match="over 128 MB"):
        load_layout(Path("/dev/zero"))


@pytest.mark.parametrize(
    ("read", "text", "told"),
    [
        (load_layout, "id,x,y\n0,0,0\n1,0,12", "last `y`, '12'"),
        (load_outline, "lon,lat\n10,46\n10.01,46\n10,46.1", "last `lat`, '46.1'"),
        (lambda path: load_route(path, None), "x,y\n0,0\n500,3", "last `y`, '3'"),
        (lambda path: read_links(path, "", 2), "src,dst,delivery\n0,1,0.9", "`delivery`, '0.9'"),
    ],
)
def test_a_last_number_that_may_be_cut_is_refused(tmp_path, caplog, read, text, told) -> None:
    read(saved(tmp_path, text + "\n"))
    assert not caplog.messages
    with pytest.raises(UserError, match=f"the file may be cut.*{told}"):
        read(saved(tmp_path, text))


def test_a_layout_that_is_cut_anywhere_in_its_last_row_moves_no_mote(tmp_path: Path) -> None:
    text = "name,lon,lat\nA,10.7610,46.8010\nB,10.7625,46.8025\nC,10.7600,46.8031"
    assert load_layout(saved(tmp_path, text)) == load_layout(saved(tmp_path, text + "\n"))
    for end in range(text.rindex("\n") + 2, len(text)):
        with pytest.raises(UserError, match="line 4"):
            load_layout(saved(tmp_path, text[:end]))


def test_the_lines_of_one_cell_do_not_run_together(tmp_path):
    [record] = records_of(['0,"Ridge', 'north","1', '2",3'], ",", tmp_path)
    assert record.cells == ["0", "Ridge north", "1 2", "3"]
