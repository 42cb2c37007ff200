"""A flight that stops over its motes, where visits are too long to be made in passing."""

import math
from collections.abc import Callable, Iterable, Sequence

from frostline.geo.geography import Point
from frostline.routes.missions import Mission, Stop

_HOVER_MIN_S = 60  # a sortie that has less left does not go on to a stop that needs more


class TooFar(Exception):
    """The error for a place so far off that even the shortest useful `sortie` to it outlasts the battery."""

    def __init__(self, place_m: Point, sortie: Mission) -> None:
        self.place_m, self.sortie = place_m, sortie


def places_over(
    motes: Iterable[int], positions_m: Sequence[Point], start_m: Point, heard_at: Callable[[Point], set[int]]
) -> list[Point]:
    """Choose points to hover over, so that every one of `motes` is heard from some point.

    Each point is above a mote or the start. It is picked to reach the nearest mote that is left, and as many
    more as it can.
    """
    left, places_m = set(motes), [start_m]
    while left:
        nearest = min(sorted(left), key=lambda mote: math.dist(positions_m[mote], places_m[-1]))
        around_m = [start_m, *(positions_m[mote] for mote in sorted(heard_at(positions_m[nearest])))]
        heard = {place_m: some & left for place_m in around_m if nearest in (some := heard_at(place_m))}
        places_m.append(max(heard, key=lambda place_m: len(heard[place_m])))
        left -= heard[places_m[-1]]
    return places_m[1:]


def in_sorties(
    stops: Iterable[Stop], endurance_s: float, mission_of: Callable[[list[Stop]], Mission]
) -> list[Mission]:
    """Divide the hovering `stops` into sorties that each fit the battery's `endurance_s`.

    A stop that outlasts the battery goes on in the next sortie, since the archive keeps what has been
    fetched.
    """
    sorties: list[list[Stop]] = [[]]
    for place_m, left_s in stops:
        while left_s > 0:
            least_s = min(left_s, _HOVER_MIN_S)
            shortest = mission_of([*sorties[-1], Stop(place_m, least_s)])
            if shortest.time_s <= endurance_s:
                hover_s = int(min(left_s, least_s + endurance_s - shortest.time_s))
                sorties[-1].append(Stop(place_m, hover_s))
                left_s -= hover_s
            elif not sorties[-1]:
                raise TooFar(place_m, shortest)
            if left_s:
                sorties.append([])
    return list(map(mission_of, sorties))
