"""Which point of a layout is which mote: a file comes back right in any order, or it is refused."""

import json
import re
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest
import shapely

from frostline.csv_files import write_rows
from frostline.errors import UserError
from frostline.geo import gdal
from frostline.geo.places import Places, add_layout
from frostline.inputs.layouts import Layout, load_layout, load_places, write_layout
from frostline.sim.scenario.resolve import load_scenario

MOTES = range(6)
SORTED = [2, 0, 1, 5, 4, 3]
NAMES = {
    "none": [""] * 6,
    "words": [f"BH{mote + 1}" for mote in MOTES],
    "from 1": [str(mote + 1) for mote in MOTES],
    "each other's ids": [str(5 - mote) for mote in MOTES],
    "some": ["", "0", "", "Zunge (ö)", "", ""],
}
LONG_NOTE = "Terms of use. " * 1_000  # GDAL then takes the file in whole, and sorts it by id

Writer = Callable[[Path, Sequence[str], Sequence[int]], Path]


def place(mote: int) -> tuple[float, float]:
    return 10, 46 + mote / 1_000


def standing_at(layout: Layout | Places) -> list[int]:
    """For each mote, the one whose place it has."""
    places = (layout.geography.locate(*place_m) for place_m in layout.positions_m)
    return [round((latitude - 46) * 1_000) for _, latitude in places]


def layer(folder: Path, rows: Sequence[tuple[int, object, dict]], note: str = "") -> Path:
    """Each row has the mote at whose place it is, the feature's id, and its properties."""
    features = [
        {"type": "Feature", "id": own, "properties": properties}
        | {"geometry": {"type": "Point", "coordinates": place(mote)}}
        for mote, own, properties in rows
    ]
    path = folder / "motes.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "description": note, "features": features}))
    return path


def through_gdal(path: Path, name: str, fields: dict[int, dict]) -> Path:
    path.unlink(missing_ok=True)
    gdal.write_layer(path, name, [gdal.Feature(shapely.Point(place(n)), its) for n, its in fields.items()])
    return path


def waypoints(folder: Path, names: Sequence[str], order: Sequence[int]) -> Path:
    labels = [f"{mote} ({name})" if name else mote for mote, name in enumerate(names)]
    fields = {mote: {"name": names[mote] or str(mote), "desc": f"mote {labels[mote]}"} for mote in order}
    return through_gdal(folder / "motes.gpx", "waypoints", fields)


def geopackage(folder: Path, names: Sequence[str], order: Sequence[int]) -> Path:
    fields = {n: {"id": n, "name": names[n], "battery_j": 1.0, "x": 0.0, "y": 111.15 * n} for n in order}
    return through_gdal(folder / "plan.gpkg", "motes", fields)


def export(folder: Path, names: Sequence[str], order: Sequence[int]) -> Path:
    """After a GIS has numbered its rows afresh."""
    rows = [(mote, str(row), {"mote": mote, "name": names[mote] or None}) for row, mote in enumerate(order)]
    return layer(folder, rows, LONG_NOTE)


def export_as_a_table(folder: Path, names: Sequence[str], order: Sequence[int]) -> Path:
    rows = [(row, float(mote), names[mote], *place(mote)) for row, mote in enumerate(order)]
    write_rows(folder / "export.csv", "id,mote,name,longitude,latitude", rows)
    return folder / "export.csv"


def surveys_own(folder: Path, names: Sequence[str], order: Sequence[int]) -> Path:
    write_layout(path := folder / "motes.csv", true_layout(folder, names))
    header, *lines = path.read_text().splitlines()
    path.write_text("\n".join([header, *(lines[mote] for mote in order), ""]))
    return path


def true_layout(folder: Path, names: Sequence[str]) -> Layout:
    write_rows(folder / "true.csv", "id,name,lon,lat", [(mote, names[mote], *place(mote)) for mote in MOTES])
    return load_layout(folder / "true.csv")


of_each_own_file = pytest.mark.parametrize(
    "write", [waypoints, geopackage, export, export_as_a_table, surveys_own]
)
with_any_names = pytest.mark.parametrize("names", NAMES.values(), ids=NAMES)


@of_each_own_file
@with_any_names
def test_a_file_of_our_own_comes_back_right_however_it_is_sorted(tmp_path, write: Writer, names) -> None:
    true = true_layout(tmp_path, names)
    layout = load_layout(write(tmp_path, names, SORTED))
    assert (standing_at(layout), layout.geography.names) == (list(MOTES), true.geography.names)
    known = Places(true.positions_m, true.geography)
    for before, order in (Places(), SORTED), (known, SORTED), (known, [4, 1, 2]):
        path = write(tmp_path, names, order)
        after = add_layout(before, load_places(path, before, 6), path, is_trusted=True)
        assert (standing_at(after), after.geography.names) == (list(MOTES), true.geography.names)


@of_each_own_file
@with_any_names
def test_with_a_mote_missing_or_doubled_it_makes_no_new_survey(tmp_path, write: Writer, names) -> None:
    with pytest.raises(UserError, match=r"it has mote 5 but no mote 1, .* give its id to the last"):
        load_layout(write(tmp_path, names, [0, 2, 3, 4, 5]))
    if write not in (waypoints, geopackage):  # which are written by mote
        with pytest.raises(UserError, match="mote 1 is given twice"):
            load_layout(write(tmp_path, names, [0, 1, 1, 2]))


@pytest.mark.parametrize("ids", [[1, 2, 3, 4, 5, 6], [101, 102, 103, 104, 105, 106], [6, 1, 2, 3, 4, None]])
def test_a_teams_numbers_are_names_beside_a_field_mote_too(tmp_path: Path, ids: list[int | None]) -> None:
    names = tuple(str(one or "") for one in ids)
    write_rows(table := tmp_path / "site.csv", "id,mote,lon,lat", [(names[n], n, *place(n)) for n in SORTED])
    for path in table, layer(tmp_path, [(n, None, {"id": ids[n], "mote": n}) for n in SORTED]):
        layout = load_layout(path)
        assert (standing_at(layout), layout.geography.names) == (list(MOTES), names)


def test_a_feature_id_that_is_text_keeps_its_last_zero(tmp_path: Path) -> None:
    names = "1.0", "1.1", "2.0"
    assert load_layout(layer(tmp_path, [(n, names[n], {}) for n in range(3)])).geography.names == names


def test_a_sorted_waypoint_that_has_lost_its_id_is_not_given_one(tmp_path: Path) -> None:
    path = waypoints(tmp_path, NAMES["words"], SORTED)
    whole = load_layout(path)
    path.write_text(path.read_text().replace("mote 1 (BH2)", "by the lake"))
    with pytest.raises(UserError, match="point 3: it does not say which mote it is"):
        load_layout(path)
    known = Places(whole.positions_m, whole.geography)
    assert add_layout(known, load_places(path, known, 6), path) == known


def test_nor_are_sorted_waypoints_that_have_all_lost_theirs(tmp_path: Path) -> None:
    path = waypoints(tmp_path, NAMES["none"], SORTED)
    path.write_text(re.sub("<desc>.*</desc>", "", path.read_text()))
    with pytest.raises(UserError, match="its names count from 0 in another order"):
        load_layout(path)


def test_a_scenarios_table_needs_a_last_line_break_only_if_it_may_be_cut(tmp_path: Path) -> None:
    (path := tmp_path / "s.toml").write_text(
        'name = "a"\nseed = 1\nhours = 3\nreadings_per_hour = 1\nquorum = 2\nholders = 2\n'
        '[basin]\nlayout = "site.csv"\n[radio]\nneighbours = 2\nloss = 0.1\n'
    )
    text = "lon,lat\n10,46.000\n10,46.001\n10.001,46.000\n10.001,46.001"
    (tmp_path / "site.csv").write_text(text)
    assert len(load_scenario(path).basin.positions_m) == 4
    for cut in text[:-2], "id,x,y\n0,0,0\n1,0,20\n2,20,0\n3,20,2":
        (tmp_path / "site.csv").write_text(cut)
        with pytest.raises(UserError, match="line 5: it has no line break"):
            load_scenario(path)


@pytest.mark.parametrize("third", ['"', "dry"])
def test_ditto_marks_swallow_no_borehole(tmp_path: Path, third: str) -> None:
    text = 'name,lon,lat,notes\nA,10,46,"wet,\nand deep"\n\nB,10,46.001,{}\nC,10,46.002,{}\nD,10,46.003,\n'
    (path := tmp_path / "site.csv").write_text(text.format('"', third))
    with pytest.raises(UserError, match='line 5: a " makes the next rows part of one cell'):
        load_layout(path)
    path.write_text(text.format("wet", "dry"))
    assert load_layout(path).geography.names == tuple("ABCD")


@pytest.mark.parametrize("kind", [int, str, float])
@pytest.mark.parametrize("note", ["", LONG_NOTE], ids=["short", "long"])
class TestFeatureIds:
    def test_each_stays_with_its_point(self, tmp_path: Path, kind: type, note: str) -> None:
        assert standing_at(load_layout(layer(tmp_path, [(n, kind(n), {}) for n in SORTED], note))) == [*MOTES]

    def test_a_teams_numbers_keep_the_files_order(self, tmp_path: Path, kind: type, note: str) -> None:
        beside = [(mote, kind(101 + mote), {}) for mote in SORTED]
        within = [(mote, None, {"id": kind(101 + mote)}) for mote in SORTED]
        for rows in beside, within:
            layout = load_layout(layer(tmp_path, rows, note))
            assert standing_at(layout) == SORTED == [int(name) - 101 for name in layout.geography.names]

    def test_they_do_not_outweigh_known_names(self, tmp_path: Path, kind: type, note: str) -> None:
        true = true_layout(tmp_path, NAMES["words"])
        known = Places(true.positions_m, true.geography)
        rows = [(mote, kind(row), {"name": NAMES["words"][mote]}) for row, mote in enumerate(SORTED)]
        for kept in rows, rows[::-1]:
            path = layer(tmp_path, kept, note)
            assert add_layout(known, load_places(path, known, 6), path) == known

    @pytest.mark.parametrize("named", [[1], MOTES])
    def test_with_names_they_make_a_new_surveys_order_doubtful(self, tmp_path, kind, note, named) -> None:
        rows = [(mote, kind(mote), {"name": f"BH{mote}"} if mote in named else {}) for mote in SORTED]
        with pytest.raises(UserError, match=r"either could number the motes; add a field `mote`"):
            load_layout(layer(tmp_path, rows, note))
        mended = [(mote, own, properties | {"mote": mote}) for mote, own, properties in rows]
        assert standing_at(load_layout(layer(tmp_path, mended, note))) == list(MOTES)
