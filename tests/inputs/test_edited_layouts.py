"""A layout that Frostline wrote has each place twice, and people edit one."""

import pytest

from frostline.inputs.layouts import layout_at, load_layout, write_layout


@pytest.mark.parametrize("is_edited", [False, True])
def test_an_edit_of_its_metres_is_not_passed_over_in_silence(tmp_path, caplog, is_edited) -> None:
    path = tmp_path / "motes.csv"
    write_layout(path, layout_at([(10.75, 46.8), (10.76, 46.8), (10.75, 46.81)], path))
    if is_edited:
        path.write_text(path.read_text().replace("\n0,0.0,", "\n0,50.0,"))
    load_layout(path)
    assert ("only the degrees count" in caplog.text) == is_edited
