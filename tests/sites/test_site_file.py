"""A site file as people write it, and as they get it wrong."""

import re

import pytest

from frostline.errors import UserError
from frostline.sites.site_file import read_site
from frostline.sites.stations import Traffic
from tests.support.commands import frostline, told_in_json
from tests.support.sites.camp import ONE

NEXT = "[[borehole.deployment]]\nmote = 7\n"
CORRECTION = '[[borehole.correction]]\nname = "bath"\n'
SWAP = "until = 2026-01-01\n[[borehole.deployment]]\nmote = 0\ndepths_m = [0, 0.5, 2]\nfrom = 2026-01-01\n"
MISTAKES = {
    "it declares nothing": "",
    "not valid TOML": ONE.replace("65.41", "65,41"),
    "mend this: maximum recursion": "a = " + "[" * 5_000,
    "over 2 MB, which is the limit": ONE + "#" * (2 << 20),
    "did you mean `elevation_m`?": ONE.replace("elevation_m", "elevation"),
    "did you mean `licence`?": 'license = "CC0"' + ONE,
    "make it degrees north": ONE.replace("65.41", "-145.58"),
    "`longitude` is nan": ONE.replace("-145.58", "nan"),
    "give both `longitude` and `latitude`": ONE.replace("latitude = 65.41", ""),
    'a time such as "30s"': ONE.replace("1h", "1m"),
    "with points for decimals": ONE.replace("0.5", "0,5"),
    "up to 200 depths": ONE.replace("[0, 0.5, 2]", str(list(range(201)))),
    "it has 201 depths": ONE.replace("depths_m = [0, 0.5, 2]", f"columns = {list(range(201))}"),
    "0.5 occurs twice": ONE.replace("depths_m = [0,", "columns = [0.5,"),
    "give either `depths_m`": ONE + "columns = [0]",
    "the name Ridge occurs twice": ONE + ONE,
    "as a file's name, ridge occurs twice": ONE + ONE.replace("Ridge", "RIDGE?"),
    "a line of 1 to 50 letters": ONE.replace("Ridge", r"a\nb"),
    "no letter or digit": ONE.replace("Ridge", ".."),
    "deployments 1 and 2 both have 2 at one time": ONE + NEXT + "depths_m = [2]\nfrom = 2026-01-01",
    "a time with its offset": ONE + "from = 2026-01-01T12:00:00",
    "with no quotes": ONE + 'from = "01/02/2026"',
    "`until` is not after `from`": ONE + "from = 2026-01-01\nuntil = 2026-01-01",
    "give an offset or a place": ONE + 'zone = "AKST"',
    "give `up_to_revision = 2`": ONE + 2 * (CORRECTION + "up_to_revision = 1\n"),
    "leave `taken_until` out": ONE + CORRECTION + "up_to_revision = 1\ntaken_until = 2026-01-01",
    "another logger was `formerly` 'a'": ONE + f'logger = "a"\n{SWAP}logger = "b"\nformerly = ["a"]',
    "two loggers on mote 0 were `formerly` ''": ONE + f'formerly = [""]\n{SWAP}logger = "b"\nformerly = [""]',
    "3 is not declared": ONE + CORRECTION + "depths_m = [3]",
    "`offset` has 3 numbers and `depths_m` has 0": ONE + CORRECTION + "offset = [1, 2, 3]",
}


@pytest.mark.parametrize("mend", MISTAKES)
def test_a_mistake_is_named_with_its_mend(tmp_path, mend):
    (path := tmp_path / "site.toml").write_text(MISTAKES[mend])
    with pytest.raises(UserError, match=re.escape(mend)):
        read_site(path)


def test_another_editor_changes_no_layout(tmp_path):
    (tmp_path / "a").write_text(ONE.replace("Ridge", "Murt\u00e8l 2"))
    (tmp_path / "b").write_text(
        ONE.replace("Ridge", "Murte\u0300l\u00a02 ").replace("[0,", "[-0.0,"), "utf-8-sig", newline="\r\n"
    )
    first, second = (read_site(tmp_path / name)["Murtèl 2"] for name in "ab")
    assert first.origins == second.origins


def test_traffic_is_that_of_the_busiest_time(tmp_path):
    deep = f'until = 2026-01-01\n{NEXT}from = 2026-01-01\nevery = "10min"\ndepths_m = {list(range(60))}\n'
    (tmp_path / "site.toml").write_text(ONE + deep + ONE.replace("Ridge", "Valley"))
    assert read_site(tmp_path / "site.toml").traffic() == Traffic(6 * 5 + 1, 61, 30, 8)
    assert (
        "  mote 7 from 2026-01-01T00:00:00Z, every 10min: 60 depths, 0 to 59 m\n"
        in frostline("site", tmp_path).stdout
    )
    assert told_in_json("site", tmp_path)["readings_per_hour"] == 31


def test_a_scenario_that_is_called_site_toml_is_no_site_file(camp):
    camp.site.write_text('name = "site"\n[basin]\nmotes = 6\n')
    camp.fly()
    camp.export()
    assert not (camp.out / "site").exists()
