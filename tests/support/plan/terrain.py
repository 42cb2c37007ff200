"""A small site with an elevation model, for plans."""

from pathlib import Path

from frostline.csv_files import write_rows
from frostline.formats.origin import Origin
from frostline.geo.terrain import load_terrain
from tests.support.plan.made_up_terrain import write_model

HERE = Origin.at(10.75, 46.8)
BOUNDS_M = -500, -500, 500, 500
QUICKLY = "--radio", "ideal", "--hours", 2, "--tries", 0, "--jobs", 1


def terrain_of(folder: Path, ground, **options):
    return load_terrain(write_model(folder / "dem.tif", HERE, ground, 700, **options), HERE, BOUNDS_M)


def two_rows(folder: Path) -> Path:
    """Of six motes each, which cross a ridge at x = 250."""
    write_rows(folder / "site.csv", "id,x,y", [(n, 100 * (n // 2), 60 * (n % 2)) for n in range(12)])
    return folder / "site.csv"
