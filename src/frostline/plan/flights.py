"""The drone's flights over a planned site, each as sorties that its battery lasts for."""

import math
from collections.abc import Sequence
from dataclasses import replace
from itertools import compress, pairwise
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from scipy.spatial import KDTree

from frostline.assessment.wording import counted
from frostline.audit.record import Points
from frostline.errors import UserError
from frostline.formats.cc2420 import DRONE_CALL_S
from frostline.formats.survey import DIRECT, Survey
from frostline.geo.degrees import map_scales
from frostline.geo.geography import Geography, Point
from frostline.geo.terrain import Terrain, bounds_around, load_terrain
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.diffraction import terrain_loss_db
from frostline.plan.hovering import TooFar, in_sorties, places_over
from frostline.plan.proposal import Proposal
from frostline.plan.radio import shortened_by
from frostline.plan.visits import BusyMotes, Hover, has_long_visits, longest_visit_s
from frostline.routes.clearance import is_ground_known
from frostline.routes.missions import HEIGHT_M, SPEED_M_S, Mission, Stop
from frostline.routes.paths import length_of, longest_passes_m, met_along, stretch, sweep

_ANSWERING_SHARE = 0.85  # a pull still hears a quorum after the promised loss of 15% of the motes at random
# Of the radio's reach over the ground: the farthest that a mote may be from its lane. Even that one is then
# in reach for 1.2 reaches of the flight, unless the lane or the sortie ends there.
_LANE_SHARE = 0.8
_IN_REACH_SHARE = 2 * math.sqrt(1 - _LANE_SHARE**2)
_NARROWINGS = 6  # by that share again, while the terrain hides a mote. The last lanes are a quarter as wide
_LOOKS_PER_RANGE = 8  # places along a route from which a mote is looked for
_SPEED_MIN_M_S = 0.2  # many releases of ArduCopter fly no slower, whatever a mission says
_USUAL_ENDURANCE_MIN = 45  # few multirotors last longer
_MAP_ERROR_MIN = 0.01  # a sortie allows for at least this share more than the site's flat map says
_CUT_WITHIN_M = 10  # a sortie ends so near to the farthest place that it could
_PROGRESS_MIN_M = 100  # along the route. A sortie that gets less far is all transit


class Drone(NamedTuple):
    """How the team's drone flies.

    Without a height, it flies at the usual one or half the radio's range. Without a take-off, it starts from
    the most central mote. Without an endurance, each flight is one sortie.
    """

    height_m: float | None = None
    speed_m_s: float = SPEED_M_S
    take_offs_m: Sequence[Point] = ()
    endurance_s: float = math.inf


class PlannedFlight(NamedTuple):
    """One planned flight, whose sorties together pass within reach of `motes`."""

    name: str
    purpose: str
    sorties: list[Mission]
    motes: int
    wait_s: int  # for `fly --wait`: no sortie goes so long without a living mote that is new to it

    @property
    def title(self) -> str:
        return self.name.replace("-", " ").capitalize()

    @property
    def named_sorties(self) -> dict[str, Mission]:
        """The flight's sorties, each by the name of its file."""
        if len(self.sorties) == 1:
            return {self.name: self.sorties[0]}
        digits = len(str(len(self.sorties)))
        return {f"{self.name}-{number:0{digits}}": one for number, one in enumerate(self.sorties, 1)}

    @property
    def length_m(self) -> float:
        return sum(sortie.length_m for sortie in self.sorties)

    @property
    def time_s(self) -> float:
        return sum(sortie.time_s for sortie in self.sorties)

    def describe(self) -> str:
        if len(self.sorties) == 1:
            return self.sorties[0].describe()
        minutes = ", ".join(str(math.ceil(sortie.time_s / 60)) for sortie in self.sorties)
        flown = f"{self.length_m / 1_000:,.1f} km in {len(self.sorties)} sorties of {minutes} min"
        return f"{flown}, {self.sorties[0].manner}"

    def figures(self) -> dict[str, object]:
        return {
            "name": self.name,
            "motes": self.motes,
            **self.sorties[0].figures(),
            "length_m": round(self.length_m),
            "time_s": round(self.time_s),
            "wait_s": self.wait_s,
            "sorties": [{"name": name, **one.figures()} for name, one in self.named_sorties.items()],
        }


class Flights:
    """A plan's three flights, in `all`: the usual one, the next if that falls short, and a roll call.

    The drone's radio range is taken to be no longer than a mote's on the ground, which errs on the safe side.
    """

    def __init__(self, proposal: Proposal, drone: Drone) -> None:
        self._proposal = proposal
        self._drone = drone
        self._positions_m = positions_m = proposal.site.basin.positions_m
        range_m = proposal.range_m
        self._height_m = drone.height_m or min(HEIGHT_M, round(range_m / 2, 1))
        if self._height_m >= range_m:
            raise UserError(
                f"--height-m is {self._height_m:g}, and the radio reaches {range_m:.0f} m; fly lower"
            )
        self._reach_m = math.sqrt(range_m**2 - self._height_m**2)
        self.take_offs_m = list(drone.take_offs_m) or [_most_central(proposal.site.points)]
        self._terrain: Terrain | None = None
        if given := proposal.terrain:
            bounds_m = bounds_around([*positions_m, *self.take_offs_m], range_m)
            self._terrain = load_terrain(given.path, given.origin, bounds_m, in_metres=True)
        survey = proposal.scenario.survey(DEFAULT_PROTOCOL, b"")
        self._busy = BusyMotes(survey, proposal.sampling)
        lane_m, home_m = self._reach_m, self.take_offs_m[0]
        for _ in range(1 + _NARROWINGS):
            lane_m *= _LANE_SHARE
            path_m = self._sweep(range(len(positions_m)), lane_m)
            if self._reached([self._mission(path_m, drone.speed_m_s)]) == len(positions_m):
                break
        wanted = math.ceil(survey.quorum / _ANSWERING_SHARE)
        motes = range(len(positions_m))
        nearest = sorted(motes, key=lambda mote: math.dist(positions_m[mote], home_m))
        near, further = nearest[:wanted], nearest[: 2 * wanted][-wanted:]
        # A pull can spare only so many, and a roll call that has lost half of the motes writes nobody off.
        spare, half = wanted - survey.quorum, len(positions_m) // 2
        self.all = [
            self._flight("pull", "the usual flight, over a quorum", near, lane_m, survey, spare),
            self._flight(
                "next", "a quorum further out, if a pull fell short", further, lane_m, survey, spare
            ),
            self._flight(
                "roll-call",
                "over every mote, after losses or to replace motes",
                motes,
                lane_m,
                survey,
                half,
            ),
        ]

    def notes(self) -> list[str]:
        """Sentences for the plan about the flights: what was assumed, and what the pilot must do."""
        places = "; ".join(self._geography.place_text(*place_m) for place_m in self.take_offs_m)
        notes = [f"Sorties take off and land at {places}."]
        if not self._drone.take_offs_m:
            notes[0] += " That is the most central mote; --take-off names where you will stand."
        if self._terrain:
            altitudes = "; ".join(f"{one:,.0f} m" for one in self._terrain.heights_m(self.take_offs_m))
            notes.append(f"The model puts the ground there at {altitudes}; check that on a map or a GPS.")
        if self._drone.endurance_s == math.inf:
            notes.append("No endurance was given, so each flight is one sortie; --endurance-min splits them.")
        if any(len(flight.sorties) > 1 for flight in self.all):
            notes.append("Several sorties make one flight with fly's --sortie: 1/3, 2/3 and 3/3 for three.")
        if any(flight.sorties[0].stops for flight in self.all):
            notes.append(
                "The motes hold too much to be visited in passing, so the drone hovers for as long as a whole"
                " window may take. Its radio may as well be carried to each stop."
            )
        *pulls_s, roll_call_s = (flight.wait_s for flight in self.all)
        notes.append(
            f"Give fly a --wait of {max(pulls_s)} s or more, and of {roll_call_s} s"
            " for the roll call, which may cross a landslide. Leave it running near a mote until it ends."
        )
        if hidden := len(self._positions_m) - self.all[-1].motes:
            notes.append(
                f"The terrain hides {counted(hidden, 'mote')} from the roll call, which would write them off."
            )
        return notes

    @property
    def caution(self) -> str:
        """A warning if no endurance was given and the usual flight is too long for most drones, or ""."""
        minutes = math.ceil(self.all[0].time_s / 60)
        if self._drone.endurance_s < math.inf or minutes <= _USUAL_ENDURANCE_MIN:
            return ""
        return (
            f"The usual flight takes {minutes:,} min, and few drones stay up for over {_USUAL_ENDURANCE_MIN}."
            " Give --endurance-min for sorties that yours can fly."
        )

    @property
    def _geography(self) -> Geography:
        return self._proposal.site.basin.geography

    def _flight(
        self, name: str, purpose: str, motes: Sequence[int], lane_m: float, survey: Survey, dead: int
    ) -> PlannedFlight:
        """Plan one flight over `motes`.

        If visits take long, it is the quicker of a slow pass and a flight that stops to hover.
        """

        def flight(sorties: list[Mission], reached: int, wait_s: float) -> PlannedFlight:
            return PlannedFlight(name, purpose, sorties, reached, 60 * (int(wait_s // 60) + 1))

        ways = []
        if sorties := self._passing(motes, lane_m, survey):
            wait_s = max(self._longest_lull_s(sortie, dead) for sortie in sorties)
            ways.append(flight(sorties, self._reached(sorties), wait_s))
        if not sorties or has_long_visits(survey, max(self._busy.extras_s(motes), default=0)):
            try:
                sorties, reached = self._hovering(motes, survey, dead)
                ways.append(flight(sorties, reached, max(map(_before_the_last_stop_s, sorties))))
            except TooFar as far:
                if not ways:
                    raise self._too_far(far) from None
        return min(ways, key=lambda way: way.time_s)

    def _too_far(self, far: TooFar) -> UserError:
        return UserError(
            "--endurance-min is too short, for the shortest sortie to"
            f" {self._geography.place_text(*far.place_m)} takes {math.ceil(far.sortie.time_s / 60)} min;"
            " add a --take-off near there"
        )

    def _hovering(self, motes: Sequence[int], survey: Survey, dead: int) -> tuple[list[Mission], int]:
        """Plan the sorties of a drone that hovers to visit `motes`. Return them, and the number of motes that
        it meets.

        Each stop lasts long enough to visit every mote in reach that no earlier stop was sure to meet. It
        allows for so many of the earlier motes being `dead`.
        """
        stops, met, hover = [], set[int](), Hover(survey)
        for place_m in places_over(motes, self._positions_m, self.take_offs_m[0], self._heard_at):
            new = {*self._within(place_m, self._reach_m)} - met
            hover_s = _calls_s(survey) + hover.stop_s(len(new), max(len(met) - dead, 0))
            hover_s += sum(self._busy.extras_s(new))
            stops.append(Stop(place_m, math.ceil(hover_s)))
            met |= self._heard_at(place_m)

        def mission_of(some: list[Stop]) -> Mission:
            return replace(self._mission([one.place_m for one in some], self._drone.speed_m_s), stops=some)

        endurance_s = self._drone.endurance_s * self._least_scale([one.place_m for one in stops])
        return in_sorties(stops, endurance_s, mission_of), len(met)

    def _within(self, place_m: Point, reach_m: float) -> list[int]:
        return np.flatnonzero(np.hypot(*(self._proposal.site.points - place_m).T) <= reach_m).tolist()

    def _heard_at(self, place_m: Point) -> set[int]:
        """The motes that a drone above this place is sure to hear, allowing a margin on its range, and for
        the terrain.

        A mote that is straight below is always heard.
        """
        motes = self._within(place_m, _LANE_SHARE * self._reach_m)
        aside = [mote for mote in motes if self._positions_m[mote] != place_m]
        if not self._terrain or not aside:
            return set(motes)
        points, drone = self._proposal.site.points[aside], np.tile(place_m, (len(aside), 1))
        antenna_m, up_m = self._proposal.antenna_m, np.full(len(aside), self._height_m)
        rises_m = self._terrain.heights_m(drone) + up_m - self._terrain.heights_m(points) - antenna_m
        losses_db = terrain_loss_db(self._terrain, points, drone, antenna_m, up_m)
        apart_m = np.hypot(np.hypot(*(points - drone).T), rises_m)
        return set(motes).difference(
            compress(aside, apart_m > shortened_by(self._proposal.range_m, losses_db))
        )

    def _passing(self, motes: Sequence[int], lane_m: float, survey: Survey) -> list[Mission]:
        """Plan sorties that visit `motes` without stopping, or return [] if that cannot be done.

        They fly slowly enough that motes come into reach no faster than they can be visited. Radios that
        sleep must be called first, and a mote may come into reach just after a call has begun.
        """
        path_m = self._sweep(motes, lane_m)
        visit_s = longest_visit_s(survey) + max(self._busy.extras_s(motes), default=0)
        in_reach_m = _IN_REACH_SHARE * self._reach_m
        met_m = np.sort(list(met_along(path_m, self._positions_m, self._reach_m).values()))
        # Any run of motes must be visited between the first one's coming into reach and the last one's going.
        runs = range(1, len(met_m) + 1)
        per_mote_m = min(
            (float((met_m[run - 1 :] - met_m[: len(met_m) - run + 1]).min()) + in_reach_m) / run
            for run in runs
        )
        calls_s = _calls_s(survey)

        def speed_for(pass_m: float) -> float:
            metre_s = visit_s / per_mote_m + calls_s / pass_m
            return min(self._drone.speed_m_s, math.floor(10 / metre_s) / 10)

        speed_m_s = math.inf
        while (slower_m_s := speed_for(in_reach_m)) < speed_m_s:  # at another speed, sorties end elsewhere
            speed_m_s = slower_m_s
            if speed_m_s < _SPEED_MIN_M_S:
                return []
            try:
                ways = self._split(path_m, speed_m_s), self._split(path_m[::-1], speed_m_s)
            except TooFar:
                return []
            sorties = min(ways, key=lambda way: (len(way), round(sum(one.time_s for one in way))))
            if calls_s:
                passes_m = np.max([self._passes_m(one) for one in sorties], axis=0)[motes]
                in_reach_m = min(passes_m[passes_m > 0].tolist(), default=in_reach_m)
        return sorties

    def _sweep(self, motes: Sequence[int], lane_m: float) -> list[Point]:
        """A path of parallel lanes, `lane_m` apart, that passes over `motes`.

        It keeps to ground whose height is known. Lanes could otherwise stray beyond the site, as over the sea
        under a cliff.
        """
        return sweep(
            [self._positions_m[mote] for mote in motes],
            lane_m,
            self.take_offs_m[0],
            lambda path_m: not self._terrain or is_ground_known(path_m, self._terrain),
        )

    def _mission(self, path_m: list[Point], speed_m_s: float) -> Mission:
        """A mission along the path, from whichever take-off is nearest to its two ends.

        If the battery's endurance is given, a long way out or home is flown at full speed, except for the
        last radio range of it.
        """
        ends_m = path_m[0], path_m[-1]
        take_off_m = min(self.take_offs_m, key=lambda one: sum(math.dist(one, end_m) for end_m in ends_m))
        full_m_s, range_m = self._drone.speed_m_s, self._proposal.range_m
        hurries = self._drone.endurance_s < math.inf and speed_m_s < full_m_s
        out_m, home_m = (
            stretch([end_m, take_off_m], 0, range_m)[1:]
            if hurries and math.dist(end_m, take_off_m) > 2 * range_m
            else []
            for end_m in ends_m
        )
        return Mission(
            [take_off_m, *out_m, *path_m, *home_m],
            self._height_m,
            speed_m_s,
            terrain=self._terrain,
            out_m_s=full_m_s if out_m else None,
            home_m_s=full_m_s if home_m else None,
        )

    def _least_scale(self, path_m: list[Point]) -> float:
        """The smallest ratio of distance on the map to distance on the ground, wherever a sortie may fly.

        Far north, the map makes the site's southern edge shorter than it is.
        """
        scales = [1 / (1 + _MAP_ERROR_MIN)]
        if origin := self._geography.origin:
            for place_m in *path_m, *self.take_offs_m:
                scales += map_scales(origin, origin.locate(*place_m)[1])
        return min(scales)

    def _split(self, path_m: list[Point], speed_m_s: float) -> list[Mission]:
        """Cut the path into sorties that the battery lasts for.

        Each sortie takes the path up where the last left it, skipping any stretch with no motes, and follows
        it as far as it can.
        """
        endurance_s, whole_m = self._drone.endurance_s * self._least_scale(path_m), length_of(path_m)

        def sortie(from_m: float, to_m: float) -> Mission:
            return self._mission(stretch(path_m, from_m, to_m), speed_m_s)

        sorties: list[Mission] = []
        from_m = 0.0
        while True:
            while from_m + _PROGRESS_MIN_M < whole_m and not self._is_near_a_mote(
                stretch(path_m, from_m, from_m + _PROGRESS_MIN_M)
            ):
                from_m += _PROGRESS_MIN_M
            fits_m = min(from_m + _PROGRESS_MIN_M, whole_m)
            if (shortest := sortie(from_m, fits_m)).time_s > endurance_s:
                raise TooFar(stretch(path_m, from_m, fits_m)[-1], shortest)
            fails_m = min(from_m + endurance_s * speed_m_s, whole_m)
            if fails_m == whole_m and (rest := sortie(from_m, whole_m)).time_s <= endurance_s:
                return [*sorties, rest]
            while fails_m - fits_m > _CUT_WITHIN_M:
                middle_m = (fits_m + fails_m) / 2
                if sortie(from_m, middle_m).time_s <= endurance_s:
                    fits_m = middle_m
                else:
                    fails_m = middle_m
            sorties.append(sortie(from_m, fits_m))
            from_m = fits_m

    def _is_near_a_mote(self, path_m: list[Point]) -> bool:
        return bool(met_along(path_m, self._positions_m, self._proposal.range_m))

    def _longest_lull_s(self, sortie: Mission, dead: int) -> float:
        """The longest time in which the sortie meets no living mote, if so many motes in a row are `dead`.

        The way home does not count, since nothing is left to do then.
        """
        met_s = sorted(self._met_s(sortie, sortie.path_m).values())
        last_living_s = np.concatenate([np.zeros(dead + 1), met_s])[: len(met_s)]
        return float((met_s - last_living_s).max(initial=0))

    def _reached(self, sorties: list[Mission]) -> int:
        """The number of motes that the sorties meet. One that is passed only at full speed does not count."""
        return len(set().union(*(self._met_s(one, one.visiting_m) for one in sorties)))

    def _met_s(self, sortie: Mission, path_m: Sequence[Point]) -> dict[int, float]:
        """The time in `sortie` at which each mote first comes within radio range, allowing for the terrain.

        Without terrain only `path_m` counts. With it, a mote may be hidden until the way home.
        """
        if self._terrain:
            return {mote: from_s for mote, from_s, _ in reversed(self._spells(sortie, self._terrain))}
        met_m = met_along(path_m, self._positions_m, self._reach_m)
        along_m = np.cumsum([0, *np.hypot(*np.diff(sortie.waypoints_m[:, :2], axis=0).T)])
        return dict(
            zip(met_m, np.interp([*met_m.values()], along_m, sortie.arrivals_s).tolist(), strict=True)
        )

    def _passes_m(self, sortie: Mission) -> NDArray[np.float64]:
        """For each mote, the distance that `sortie` flies in its longest unbroken time within that mote's
        range.
        """
        if not self._terrain:
            return longest_passes_m(sortie.visiting_m, self._positions_m, self._reach_m)
        passes_m = np.zeros(len(self._positions_m))
        glimpse_m = self._proposal.range_m / _LOOKS_PER_RANGE  # the looks cannot measure less
        for mote, from_s, to_s in self._spells(sortie, self._terrain):
            passes_m[mote] = max(passes_m[mote], (to_s - from_s) * sortie.speed_m_s, glimpse_m)
        return passes_m

    def _spells(self, sortie: Mission, terrain: Terrain) -> list[tuple[int, float, float]]:
        """Each interval in which the drone, flying at its visiting speed, can hear a mote: (mote, from,
        until).
        """
        antenna_m, points = self._proposal.antenna_m, self._proposal.site.points
        range_m = self._proposal.range_m
        is_slow = sortie.speeds_m_s == sortie.speed_m_s
        is_visiting = np.r_[is_slow, False] | np.r_[False, is_slow] | ~is_slow.any()
        timed = np.column_stack([sortie.waypoints_m, sortie.arrivals_s])[is_visiting]
        looks = np.concatenate(
            [timed[:1]]
            + [
                np.linspace(start, end, 2 + int(_LOOKS_PER_RANGE * math.dist(start[:3], end[:3]) / range_m))
                for start, end in pairwise(timed)
            ]
        )
        antennas = KDTree(np.column_stack([points, terrain.heights_m(points) + antenna_m]))
        pairs = antennas.sparse_distance_matrix(KDTree(looks[:, :3]), range_m, output_type="ndarray")
        motes, drone = pairs["i"], looks[pairs["j"]]
        up_m = drone[:, 2] - terrain.heights_m(drone[:, :2])
        losses_db = terrain_loss_db(terrain, points[motes], drone[:, :2], antenna_m, up_m)
        is_heard = pairs["v"] <= shortened_by(range_m, losses_db)
        heard = set(zip(motes[is_heard].tolist(), pairs["j"][is_heard].tolist(), strict=True))
        firsts = sorted((mote, look) for mote, look in heard if (mote, look - 1) not in heard)
        lasts = sorted((mote, look) for mote, look in heard if (mote, look + 1) not in heard)
        spells = zip(firsts, lasts, strict=True)
        return [(mote, looks[first, 3], looks[last, 3]) for (mote, first), (_, last) in spells]


def _before_the_last_stop_s(sortie: Mission) -> float:
    return sortie.time_s - sortie.stops[-1].hover_s


def _calls_s(survey: Survey) -> float:
    return 0 if survey.link_layer == DIRECT else 2 * DRONE_CALL_S


def _most_central(points: Points) -> Point:
    """The mote that is nearest to the middle of the smallest circle round them all."""
    middle = shapely.minimum_bounding_circle(shapely.multipoints(points)).envelope.centroid
    x_m, y_m = points[np.hypot(*(points - middle.coords[0]).T).argmin()].tolist()
    return x_m, y_m
