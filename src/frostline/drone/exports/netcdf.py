"""A borehole as CF NetCDF: a time series of profiles at one station (CF 1.8, appendix H.5.2)."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from frostline.drone.exports.boreholes import Borehole, Flag
from frostline.errors import UserError, how_to_install

try:
    import netCDF4
except ImportError as error:
    raise UserError(f"--netcdf needs the netCDF4 package; {how_to_install('netcdf')}") from error

_ATTRIBUTES: dict[str, dict[str, object]] = {
    "time": {
        "standard_name": "time",
        "units": "seconds since 1970-01-01 00:00:00",
        "calendar": "standard",
        "axis": "T",
    },
    "depth": {"standard_name": "depth", "units": "m", "positive": "down", "axis": "Z"},
    "longitude": {"standard_name": "longitude", "units": "degrees_east"},
    "latitude": {"standard_name": "latitude", "units": "degrees_north"},
    "site_id": {"long_name": "survey and mote", "cf_role": "timeseries_id"},
    "ground_temperature": {"standard_name": "temperature_in_ground", "units": "degree_Celsius"},
    "time_in_doubt": {
        "long_name": "whether the time may be wrong by any amount",
        "flag_values": np.array([0, 1], "i1"),
        "flag_meanings": "sound in_doubt",
    },
    "flag": {
        "long_name": "whether the sensor gave an error code, or rival values of which this is the first",
        "flag_values": np.array([0, 1, 2], "i1"),
        "flag_meanings": "plain error_code conflict",
    },
}


def write_netcdf(borehole: Borehole, path: Path) -> None:
    name, place, depths_m, series, in_doubt, flags = borehole
    # It is made in memory, so that a full disk is an ordinary OSError.
    dataset = netCDF4.Dataset(path.name, "w", format="NETCDF3_CLASSIC", memory=1)
    dataset.setncatts(
        {
            "Conventions": "CF-1.8",
            "featureType": "timeSeriesProfile",
            "title": f"Ground temperature at {name}",
            "history": "frostline export",
        }
    )
    letters = np.frombuffer(name.encode(), "S1")
    for dimension, size in {"time": len(series), "depth": len(depths_m), "letter": len(letters)}.items():
        dataset.createDimension(dimension, size)
    station = dict(zip(("longitude", "latitude"), place, strict=True)) if place else {}
    variables = {
        "time": (("time",), np.array([time.timestamp() for time in series])),
        "depth": (("depth",), np.array(depths_m)),
        "site_id": (("letter",), letters),
        **{key: ((), np.array(degrees)) for key, degrees in station.items()},
        "ground_temperature": (("time", "depth"), np.array(list(series.values()), dtype=float)),
    }
    if doubted := set(in_doubt):
        variables["time_in_doubt"] = ("time",), np.array([time in doubted for time in series], "i1")
    if flagged := [flag for flag in flags if flag.depth_m is not None]:
        variables["flag"] = ("time", "depth"), _flag_values(borehole, flagged)
    for key, (dimensions, values) in variables.items():
        missing = np.nan if key == "ground_temperature" else None
        variable = dataset.createVariable(key, values.dtype, dimensions, fill_value=missing)
        variable.setncatts(_ATTRIBUTES[key])
        variable[...] = values
    dataset["ground_temperature"].coordinates = " ".join([*station, "site_id"])
    if flagged:
        dataset["ground_temperature"].ancillary_variables = "flag"
    path.write_bytes(dataset.close())


def _flag_values(borehole: Borehole, flags: list[Flag]) -> NDArray[np.int8]:
    """An error code does not count where another reading had a value."""
    values = np.zeros((len(borehole.series), len(borehole.depths_m)), np.int8)
    rows = {time: row for row, time in enumerate(borehole.series)}
    for flag in flags:
        column = borehole.depths_m.index(flag.depth_m)
        if flag.flag == "conflict":
            values[rows[flag.time], column] = 2
        elif borehole.series[flag.time][column] is None:
            values[rows[flag.time], column] = 1
    return values
