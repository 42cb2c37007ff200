"""A borehole as CF NetCDF: a time series of profiles at one station (CF 1.8, appendix H.5.2)."""

from pathlib import Path

import numpy as np

from frostline.drone.exports.boreholes import Borehole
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
        "long_name": "whether the mote may have lost the setting of its clock",
        "flag_values": np.array([0, 1], "i1"),
        "flag_meanings": "sound in_doubt",
    },
}


def write_netcdf(borehole: Borehole, path: Path) -> None:
    name, place, depths_m, series, in_doubt = borehole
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
    for key, (dimensions, values) in variables.items():
        missing = np.nan if key == "ground_temperature" else None
        variable = dataset.createVariable(key, values.dtype, dimensions, fill_value=missing)
        variable.setncatts(_ATTRIBUTES[key])
        variable[...] = values
    dataset["ground_temperature"].coordinates = " ".join([*station, "site_id"])
    path.write_bytes(dataset.close())
