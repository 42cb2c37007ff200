"""Where a basin's metres lie on the Earth: a flat map, pinned at x = y = 0."""

import math
from typing import NamedTuple

_MEAN_DEGREE_M = 111_195  # of latitude, on a sphere of the Earth's mean radius
_EQUATOR_M = 6_378_137  # WGS 84's radius there
_ECCENTRICITY_SQUARED = 0.006_694_38


class Origin(NamedTuple):
    """The place of x = y = 0, and the length of a degree there."""

    longitude: float
    latitude: float
    east_degree_m: float
    north_degree_m: float

    @classmethod
    def at(cls, longitude: float, latitude: float) -> "Origin":
        """For metres that were measured on the ground, east and north of this point."""
        flattening = 1 - _ECCENTRICITY_SQUARED * math.sin(math.radians(latitude)) ** 2
        across_m = math.radians(_EQUATOR_M / math.sqrt(flattening))
        along_m = across_m * (1 - _ECCENTRICITY_SQUARED) / flattening
        return cls(longitude, latitude, across_m * math.cos(math.radians(latitude)), along_m)

    @classmethod
    def of_box(cls, west: float, south: float, north: float) -> "Origin":
        """For an outline, which is flattened about its middle latitude: good to a percent on any glacier."""
        return cls(west, south, _MEAN_DEGREE_M * math.cos(math.radians((south + north) / 2)), _MEAN_DEGREE_M)

    def locate(self, x_m: float, y_m: float) -> tuple[float, float]:
        """Longitude and latitude, to about a centimetre."""
        longitude = math.remainder(self.longitude + x_m / self.east_degree_m, 360)
        return round(longitude, 7), round(self.latitude + y_m / self.north_degree_m, 7)

    def metres(self, longitude: float, latitude: float) -> tuple[float, float]:
        """The inverse of `locate`."""
        east = math.remainder(longitude - self.longitude, 360)
        return east * self.east_degree_m, (latitude - self.latitude) * self.north_degree_m
