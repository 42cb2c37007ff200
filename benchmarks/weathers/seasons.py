"""The twelve weathers, and the other seasons by which a round is judged, as scenario files.

A basin, a grade and a seed name a season for good, so that versions of the mote can be compared. Every number
here, and the order of the draws, is part of that name. tests/benchmarks/test_weathers.py holds the digests.
"""

import re
from collections.abc import Iterable
from itertools import cycle
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from frostline.csv_files import write_rows
from frostline.formats.survey import PAYLOAD_BYTES, quorum_of
from frostline.sim.scenario.reference import reference_basin
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.resolved import GOOD_DELIVERY, GradeName, Links, by_pair
from frostline.sim.scenario.schema import write_scenario

Table = dict[str, Any]

HOURS = 14
START = 3  # the hour at which trouble begins, once links are measured and rounds are regular
_BURST_TIMES = 4  # the usual traffic, for one hour
_CREW_STEPS = 24  # of five minutes each
_BUSY_MOTES = 10  # which give a third of the readings in `uneven`
_NECK_LINKS = 3  # the fewest that have twice the capacity of their load, with one to spare
_NECK_DELIVERY = 0.75
_ONE_WAY_SHARE = 1 / 3  # of the usable links, which lose one direction in `storms`
_FAINT_DELIVERY = 0.1  # of that direction
_DEAD_WAY_SHARE = 1 / 4  # of the usable links, of which one direction delivers nothing in `lopsided`
_SPELL_HOURS = 4  # in `lopsided`: of heavy loss, then of deaf hubs, and then of fair weather
_SPELL_LOSS = 0.35
_HUB_SHARE = 0.02  # of the motes: those with the most usable links
_HUB_LOSS = 0.85
_LOPSIDED_HOURS = 50
_LEAK_LOSS = 0.8  # of the frames to or from the motes of a ridge
_RIDGE_M = 200  # wider than any usable link is long


class Site(NamedTuple):
    """A size of basin, and the survey on it."""

    motes: int
    readings_per_hour: int
    length_per_width: float = 2
    quorum: int | None = None

    @classmethod
    def of(cls, motes: int) -> "Site":
        """A reference basin. With 3,000 motes it has the 800 readings an hour of the promises."""
        return cls(motes, round(motes * 4 / 15))

    def __str__(self) -> str:
        quorum = f", quorum {self.quorum}" if self.quorum else ""
        return f"{self.motes:,} motes, {self.length_per_width:g} by 1, k = {self.readings_per_hour}{quorum}"


# A relay passes on every batch, so its load follows k and not the number of motes (journal/weathers.md).
SMALL = Site(300, 800, quorum=210)


class Weather(NamedTuple):
    """Its faults, and the hour at which they end. Some, such as `crew`, depend on the basin too."""

    faults: list[Table]
    over_hour: float | None
    roll_calls: tuple[float, ...] = ()
    hours: int = HOURS
    victim: str = ""  # who is killed at the peak of each hour (player.py)
    window_hours: int = 0
    counts_bytecodes: bool = False
    loss: float = 0  # of every link, in place of a grade's
    k: int = 0  # in place of the site's. All sensors then read at once, on the hour,
    offered: int = 0  # and give so many readings

    @property
    def kills(self) -> bool:
        return any(fault["kind"] == "destroy" for fault in self.faults)


def _fault(kind: str, at: float = START, **keys: Any) -> Table:
    return {"at": at, "kind": kind, **keys}


def _corner(fraction: float) -> Table:
    return {"x": 0, "y": 0, "fraction": fraction}


_REBOOT_HOURS = [START + step / 10 for step in range(20)]
WEATHERS = {
    "fair": Weather([], None),
    "blackout": Weather([_fault("crash", until=3.5)], 3.5),
    "deaths": Weather([_fault("destroy", START + step / 4, fraction=0.008) for step in range(12)], 5.75),
    "reboots": Weather([_fault("crash", at, until=at + 0.01, fraction=0.1) for at in _REBOOT_HOURS], 4.91),
    "burst": Weather([], START + 1),
    "fading": Weather([_fault("fade", until=6, chance=0.1, minutes=10)], 6),
    "snow": Weather([_fault("fade", until=HOURS, chance=0.15, minutes=240)], None),
    "squall": Weather([_fault("loss", until=7, loss=0.3, disc=_corner(0.33))], 7),
    "landslide": Weather([_fault("destroy", disc=_corner(0.25)), _fault("destroy", fraction=0.15)], 6, (6,)),
    "crew": Weather([], 2),
    "fog": Weather([_fault("loss", until=6, loss=0.6)], 6),
    "flicker": Weather([_fault("fade", until=6, chance=0.3, minutes=1)], 6),
}
_STORMS = "flicker", "squall", "fog", "reboots", "fading"
_STORM_EVERY_HOURS = 6
_STORMY_HOURS = 72


def _later(faults: list[Table], hours: int) -> list[Table]:
    return [fault | {"at": fault["at"] + hours, "until": fault["until"] + hours} for fault in faults]


def _storms() -> list[Table]:
    """One storm after another, each as in its own weather. The last six hours are fair."""
    storms = zip(range(0, _STORMY_HOURS - 2 * _STORM_EVERY_HOURS + 1, _STORM_EVERY_HOURS), cycle(_STORMS))
    return [fault for hours, name in storms for fault in _later(WEATHERS[name].faults, hours)]


def _flaps(cut_minutes: int, joined_minutes: int) -> list[Table]:
    """For nine hours, two fifths of the motes are cut off and joined again in turn."""
    starts = range(60 * START, 60 * (START + 9), cut_minutes + joined_minutes)
    return [_fault("partition", at / 60, until=(at + cut_minutes) / 60, disc=_corner(0.4)) for at in starts]


_FLIGHTS = 11.9, 23.9, 35.9, 47.9
_OTHERS = {
    "kill-owner": Weather([], None, hours=10, victim="owner"),
    "kill-relay": Weather([], None, hours=10, victim="relay"),
    "two-days": Weather([], None, _FLIGHTS, 50),
    "month": Weather([], None, _FLIGHTS, 50, window_hours=720, counts_bytecodes=True),
    "loss-40": Weather([], None, hours=6, loss=0.4),
    "loss-50": Weather([], None, hours=6, loss=0.5),
    "neck": Weather([], None, hours=6),
    "uneven": Weather([], None, hours=6),
    "storms": Weather(_storms(), None, (23.9, 47.9), _STORMY_HOURS),
    "partition": Weather([_fault("partition", until=5, disc=_corner(1 / 3))], 5, hours=12),
    "flap-fast": Weather(_flaps(5, 5), None, hours=32),
    "flap-slow": Weather(_flaps(50, 20), None, hours=32),
    "leak": Weather([], None, hours=32),
    "lopsided": Weather([], None, hours=_LOPSIDED_HOURS),
}
OUTLINE = ".geojson"  # ends the name of a season on that outline, which is its path
GROUPS = {
    "weathers": [*WEATHERS],
    "kills": ["kill-owner", "kill-relay"],
    "rates": ["rate-1600", "rate-3200", "twice-1600", "twice-3200"],
    "grounds": ["loss-40", "loss-50", "neck", "uneven"],
    "seasons": ["storms", "partition", "flap-fast", "flap-slow", "leak", "lopsided"],
    "glaciers": [f"scenarios/{name}{OUTLINE}" for name in ("cirque", "long-tongue", "branching")],
    "month": ["month"],
}
_SURVIVORS = "-survivors"


def weather_of(name: str) -> Weather:
    """Raises `KeyError` if no season has that name."""
    if rate := re.fullmatch(r"(rate|twice)-([1-9][0-9]*)", name):
        k = int(rate[2])
        return Weather([], None, hours=6, k=k, offered=2 * k if rate[1] == "twice" else k)
    if name.endswith(OUTLINE):
        return Weather([], None, hours=6)
    return (WEATHERS | _OTHERS)[name.removesuffix(_SURVIVORS)]


def calm_twin(weather: str) -> str:
    """The season in which the motes that outlive this weather have had fair weather all along."""
    return weather + _SURVIVORS if weather_of(weather).kills else "fair"


def write_season(
    folder: Path, name: str, site: Site, grade: GradeName, seed: int, radio: Table, hours: int | None = None
) -> Path:
    """`radio` has further keys of [radio]. With fewer `hours` it is the same season, cut short."""
    weather = weather_of(name)
    hours = min(hours or weather.hours, weather.hours)
    path = folder / "scenario.toml"
    faults = weather.faults
    if name.endswith(OUTLINE):
        basin: Table = {"motes": site.motes, "outline": str(Path(name).resolve())}
        links: Table = {"shadowing": grade}
    else:
        east_m, ground = _write_basin(folder, site, grade, seed, name)
        faults = {"crew": crew_faults(east_m), "leak": _leak_faults(east_m)}.get(name, faults)
        faults = _lopsided_faults(ground) if name == "lopsided" else faults
        basin = {"layout": "motes.csv"}
        links = {"neighbours": 10, "loss": weather.loss} if weather.loss else {"links": "links.csv"}
    table: Table = {
        "name": f"{Path(name).stem}-{grade}-{seed}",
        "seed": seed,
        "hours": hours,
        "readings_per_hour": site.readings_per_hour,
        "basin": basin,
        "radio": links | radio,
        "fault": [fault for fault in faults if fault["at"] < hours],
        "flight": [{"at": at} for at in weather.roll_calls if at < hours - 0.5] + [{"at": hours - 0.1}],
    }
    if site.quorum:
        table["quorum"] = site.quorum
    deaths = resolve_scenario(table, path).faults if weather.kills else []
    dead_from = {mote: fault.at_s / 3600 for fault in deaths for mote in fault.motes}
    if name.endswith(_SURVIVORS):
        dead_from = dict.fromkeys(dead_from, 0)
        table["fault"] = [_fault("destroy", 0, motes=sorted(dead_from))]
        table["flight"] = [{"at": 0.01} for _ in weather.roll_calls] + table["flight"][-1:]
    if weather.window_hours:
        table["window_hours"] = weather.window_hours
    if weather.k:
        table |= {"readings_per_hour": weather.k, "quorum": site.quorum or quorum_of(site.readings_per_hour)}
    # The testbed's own traffic takes at most one reading an hour from a mote.
    if name in ("burst", "uneven") or weather.k or site.readings_per_hour > site.motes - len(dead_from):
        readings = _readings(site, name, dead_from, np.random.default_rng(seed))
        write_rows(folder / "readings.csv", "at,mote,payload", readings)
        table["traffic"] = {"readings": "readings.csv"}
    write_scenario(path, table)
    return path


def _write_basin(
    folder: Path, site: Site, grade: GradeName, seed: int, name: str
) -> tuple[np.ndarray, Links]:
    """Returns how far east each mote is, and the links."""
    points, links = reference_basin(site.motes, grade, seed, site.length_per_width)
    links = _with_neck(points, links) if name == "neck" else links
    if one_way := {"storms": (_ONE_WAY_SHARE, _FAINT_DELIVERY), "lopsided": (_DEAD_WAY_SHARE, 0)}.get(name):
        links = _with_one_way_links(links, *one_way, np.random.default_rng(seed))
    write_rows(folder / "motes.csv", "id,x,y", ((mote, *at) for mote, at in enumerate(points.tolist())))
    rows = ((sender, *link) for sender, out in enumerate(links) for link in out)
    write_rows(folder / "links.csv", "src,dst,delivery", rows)
    return points[:, 0], links


def _with_neck(points: np.ndarray, links: Links) -> Links:
    """A ridge parts west from east, but for a few good links near the middle that share no mote."""
    middle = np.median(points, axis=0)
    is_east, delivery = points[:, 0] > middle[0], by_pair(links)
    crossings = [
        (west, east)
        for (west, east), share in delivery.items()
        if is_east[east] and not is_east[west] and min(share, delivery.get((east, west), 0)) >= _NECK_DELIVERY
    ]
    across: dict[int, int] = {}
    for west, east in sorted(crossings, key=lambda pair: abs(points[pair[0], 1] - middle[1])):
        if len(across) < 2 * _NECK_LINKS and not {west, east} & across.keys():
            across |= {west: east, east: west}
    return [
        [(to, share) for to, share in out if is_east[mote] == is_east[to] or across.get(mote) == to]
        for mote, out in enumerate(links)
    ]


def _usable_pairs(links: Links) -> list[tuple[int, int]]:
    delivery = by_pair(links)
    return [
        (one, other)
        for (one, other), share in delivery.items()
        if one < other and min(share, delivery.get((other, one), 0)) >= GOOD_DELIVERY
    ]


def _with_one_way_links(links: Links, one_way_share: float, left: float, rng: np.random.Generator) -> Links:
    """A share of the usable links deliver only what is `left` in one direction.

    A random spanning tree is spared, so all motes stay joined.
    """
    usable, parts, spare = _usable_pairs(links), DisjointSet(range(len(links))), []
    for pair in rng.permutation(usable).tolist():
        if not parts.merge(*pair):
            spare.append(tuple(rng.permutation(pair).tolist()))
    faint = {spare[at] for at in rng.permutation(len(spare))[: int(one_way_share * len(usable))]}
    return [
        [(to, left if (mote, to) in faint else share) for to, share in out if left or (mote, to) not in faint]
        for mote, out in enumerate(links)
    ]


def _lopsided_faults(links: Links) -> list[Table]:
    """Twice a day, all links lose more for some hours, and then the best linked motes are nearly cut off."""
    degrees = np.bincount(np.ravel(_usable_pairs(links)), minlength=len(links))
    hubs = sorted(np.argsort(-degrees, kind="stable")[: round(_HUB_SHARE * len(links))].tolist())
    spells = [
        _fault("loss", until=START + _SPELL_HOURS, loss=_SPELL_LOSS),
        _fault("loss", START + _SPELL_HOURS, until=START + 2 * _SPELL_HOURS, loss=_HUB_LOSS, motes=hubs),
    ]
    return [
        one for hours in range(0, _LOPSIDED_HOURS - START, 3 * _SPELL_HOURS) for one in _later(spells, hours)
    ]


def _leak_faults(east_m: np.ndarray) -> list[Table]:
    """For nine hours, only a few frames cross a ridge that parts west from east."""
    ridge = np.flatnonzero(abs(east_m - np.median(east_m)) < _RIDGE_M / 2)
    return [_fault("loss", until=START + 9, loss=_LEAK_LOSS, motes=ridge.tolist())]


def crew_faults(east_m: np.ndarray) -> list[Table]:
    """The motes are switched on from west to east, over two hours."""
    gangs = enumerate(np.array_split(east_m.argsort(), _CREW_STEPS), 1)
    return [_fault("crash", 0, until=step / 12, motes=motes.tolist()) for step, motes in gangs]


def _readings(
    site: Site, name: str, dead_from: dict[int, float], rng: np.random.Generator
) -> Iterable[tuple[str, int, str]]:
    k, weather = site.readings_per_hour, weather_of(name)
    usual = rng.uniform(0, weather.hours, weather.hours * k)
    more = rng.uniform(START, START + 1, (_BURST_TIMES - 1) * k if name == "burst" else 0)
    times = np.arange(weather.hours).repeat(weather.offered) if weather.k else np.sort(np.r_[usual, more])
    for number, at in enumerate(times):
        sources = _BUSY_MOTES if name == "uneven" and number % 3 == 0 else site.motes
        while dead_from.get(mote := int(rng.integers(sources)), weather.hours) <= at:
            pass
        yield f"{at:.6f}", number % site.motes if weather.k else mote, rng.bytes(PAYLOAD_BYTES).hex()
