"""A borehole as CF NetCDF: a time series of profiles at one station (CF 1.8, appendix H.5.2)."""

from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from frostline.errors import UserError, how_to_install
from frostline.exports.boreholes import Borehole, Flag, by_depth

try:
    import netCDF4
except ImportError as error:
    raise UserError(f"--netcdf needs the netCDF4 package; {how_to_install('netcdf')}") from error

_FLAGS = "plain", "error_code", "conflict", "impossible_time"
_BOUNDS = "earliest", "latest"
_ATTRIBUTES: dict[str, dict[str, object]] = {
    "time": {
        "standard_name": "time",
        "long_name": "time of the measurement",
        "units": "seconds since 1970-01-01 00:00:00",
        "calendar": "standard",
        "axis": "T",
    },
    "depth": {
        "standard_name": "depth",
        "long_name": "depth below the surface",
        "units": "m",
        "positive": "down",
        "axis": "Z",
    },
    "longitude": {"standard_name": "longitude", "long_name": "longitude", "units": "degrees_east"},
    "latitude": {"standard_name": "latitude", "long_name": "latitude", "units": "degrees_north"},
    "site_id": {"long_name": "name of the borehole", "cf_role": "timeseries_id"},
    "ground_temperature": {
        "standard_name": "temperature_in_ground",
        "long_name": "ground temperature",
        "units": "degree_Celsius",
        "coverage_content_type": "physicalMeasurement",
    },
    "time_in_doubt": {
        "long_name": "whether the time may be wrong",
        "flag_values": np.array([0, 1], "i1"),
        "flag_meanings": "sound in_doubt",
    },
    **{
        end: {
            "long_name": f"{end} true time of the measurement, where its mote's time is in doubt",
            "units": "seconds since 1970-01-01 00:00:00",
            "calendar": "standard",
        }
        for end in _BOUNDS
    },
    "flag": {
        "long_name": "whether the sensor gave an error code, rival values of which this is the first, or an"
        " impossible time",
        "flag_values": np.array([0, 1, 2, 3], "i1"),
        "flag_meanings": " ".join(_FLAGS),
    },
}


class Variable(NamedTuple):
    """One variable of a NetCDF dataset."""

    dimensions: tuple[str, ...]
    values: NDArray[Any]
    attributes: dict[str, object]


def write_netcdf(borehole: Borehole, path: Path) -> None:
    name, place, depths_m, series, in_doubt, flags, bounds_s = borehole
    variables = profile_variables(
        name, place, [time.timestamp() for time in series], depths_m, list(series.values())
    )
    if doubted := set(in_doubt):
        values = np.array([time in doubted for time in series], "i1")
        variables["time_in_doubt"] = Variable(("time",), values, _ATTRIBUTES["time_in_doubt"])
        for key, ends_s in zip(_BOUNDS, np.array(bounds_s, float).T, strict=False):
            variables[key] = Variable(("time",), ends_s, _ATTRIBUTES[key])
    if flags:
        variables["flag"] = Variable(
            ("time", "depth"), _flag_values(borehole, list(flags)), _ATTRIBUTES["flag"]
        )
        variables["ground_temperature"].attributes["ancillary_variables"] = "flag"
    attributes = {
        "Conventions": "CF-1.8",
        "title": f"Ground temperature at {name}",
        "history": "frostline export",
    }
    write_dataset(path, attributes, variables)


def profile_variables(
    name: str, place: tuple[float, float] | None, times_s: ArrayLike, depths_m: ArrayLike, temperatures_c: Any
) -> dict[str, Variable]:
    station = dict(zip(("longitude", "latitude"), place, strict=True)) if place else {}
    arrays: dict[str, tuple[tuple[str, ...], NDArray[Any]]] = {
        "time": (("time",), np.array(times_s, float)),
        "depth": (("depth",), np.array(depths_m, float)),
        "site_id": (("letter",), np.frombuffer(name.encode(), "S1")),
        **{key: ((), np.array(degrees)) for key, degrees in station.items()},
        "ground_temperature": (("time", "depth"), np.asarray(temperatures_c, float)),
    }
    variables = {key: Variable(*array, dict(_ATTRIBUTES[key])) for key, array in arrays.items()}
    variables["ground_temperature"].attributes["coordinates"] = " ".join([*station, "site_id"])
    return variables


def write_dataset(path: Path, attributes: Mapping[str, object], variables: Mapping[str, Variable]) -> None:
    # It is made in memory, so that a full disk is an ordinary OSError.
    dataset = netCDF4.Dataset("borehole", "w", format="NETCDF3_CLASSIC", memory=1)
    dataset.setncatts({"featureType": "timeSeriesProfile", **attributes})
    for key, (dimensions, values, of_variable) in variables.items():
        for dimension, size in zip(dimensions, values.shape, strict=True):
            if dimension not in dataset.dimensions:
                dataset.createDimension(dimension, size)
        missing = np.nan if values.dtype == float and (values.ndim == 2 or key in _BOUNDS) else None
        dataset.createVariable(key, values.dtype, dimensions, fill_value=missing).setncatts(of_variable)
    for key, variable in variables.items():
        dataset[key][...] = variable.values
    path.write_bytes(dataset.close())


def _flag_values(borehole: Borehole, flags: list[Flag]) -> NDArray[np.int8]:
    values = np.zeros((len(borehole.series), len(borehole.depths_m)), np.int8)
    by_time: dict[datetime, list[Flag]] = {}
    for flag in flags:
        by_time.setdefault(flag.time, []).append(flag)
    for row, (time, temperatures_c) in enumerate(borehole.series.items()):
        if time in by_time:
            names = by_depth(by_time[time], borehole.depths_m, (one is not None for one in temperatures_c))
            values[row] = [_FLAGS.index(name or "plain") for name in names]
    return values
