"""Elevation models of invented ground, as GeoTIFFs in UTM, and their heights as other libraries read them."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import rasterio
from pyproj import Transformer
from scipy.interpolate import RegularGridInterpolator

from frostline.formats.origin import Origin

Ground = Callable[[np.ndarray, np.ndarray], np.ndarray]  # heights at the site's x and y


def ridge(x_m: float, height_m: float, half_width_m: float) -> Ground:
    """From south to north, with a sharp crest, on a plain at 2,500 m."""
    return lambda x, _: 2_500 + height_m * np.maximum(1 - abs(x - x_m) / half_width_m, 0)


def write_model(
    path: Path,
    origin: Origin,
    ground: Ground,
    reach_m: float = 2_000,
    cell_m: float = 10,
    unit: str = "metre",
    **profile: object,
) -> Path:
    """It reaches so far from the origin in each direction."""
    system = f"EPSG:{32601 + int((origin.longitude + 180) // 6)}"
    project = Transformer.from_crs("OGC:CRS84", system, always_xy=True)
    east_m, north_m = project.transform(origin.longitude, origin.latitude)
    steps_m = np.arange(-reach_m + cell_m / 2, reach_m, cell_m)
    longitudes, latitudes = project.transform(
        *np.meshgrid(east_m + steps_m, north_m - steps_m), direction="INVERSE"
    )
    heights_m = ground(
        (longitudes - origin.longitude) * origin.east_degree_m,
        (latitudes - origin.latitude) * origin.north_degree_m,
    )
    transform = rasterio.Affine(cell_m, 0, east_m - reach_m, 0, -cell_m, north_m + reach_m)
    size = {"width": len(steps_m), "height": len(steps_m), "count": 1, "dtype": "float32"}
    with rasterio.open(
        path, "w", "GTiff", **size | {"crs": system, "transform": transform} | profile
    ) as model:
        model.write(heights_m, 1)
        model.set_band_unit(1, unit)
    return path


def heights_in(path: Path, longitudes: np.ndarray, latitudes: np.ndarray) -> np.ndarray:
    with rasterio.open(path) as model:
        east_m, north_m = Transformer.from_crs("OGC:CRS84", model.crs, always_xy=True).transform(
            longitudes, latitudes
        )
        centres = np.arange(model.width) + 0.5
        axes = model.bounds.top - centres * model.res[1], model.bounds.left + centres * model.res[0]
        return RegularGridInterpolator(axes, model.read(1).astype(float))((north_m, east_m))
