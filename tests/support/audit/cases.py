"""Seasons that once broke a promise, each by two or three large faults on the same motes."""

import math
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

from frostline.csv_files import write_rows
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.scenario.schema import write_scenario
from tests.support.stub_motes import Table, scenario


def season(hours: float, faults: list[Table], *flights: float | Table, motes: int = 300, **keys) -> Table:
    flown = [flight if isinstance(flight, dict) else {"at": flight} for flight in flights]
    k = 80 if motes == 300 else 40
    return scenario(motes, k, neighbours=10, loss=0.1, hours=hours, fault=faults, flight=flown, **keys)


def fault(at: float, kind: str, **keys: Any) -> Table:
    return {"at": round(at, 6), "kind": kind, **keys}


@cache
def _places_m() -> list[tuple[float, float]]:
    return resolve_scenario(season(1, [], name="case")).basin.positions_m


def _from_the_west() -> list[int]:
    return sorted(range(300), key=lambda mote: _places_m()[mote][0])


def _nearest_to(point_m: tuple[float, float]) -> list[int]:
    return sorted(range(300), key=lambda mote: math.dist(_places_m()[mote], point_m))


# One wrong clock spreads

_COLD_NIGHT = [fault(2, "freeze", until=10), fault(3, "skew", motes=[0], hours=-7.99)]


def cold_night() -> Table:
    return season(62, _COLD_NIGHT, 12, 24, 36, 48, 54, 60, name="cold-night")


def check_excuses() -> Table:
    faults = [fault(0.5, "skew", hours=0.0001), *_COLD_NIGHT]
    return season(61, faults, 12, 24, 36, 48, 60, name="cold-night")


def fast_clock() -> Table:
    creep = [fault(1 + step / 200, "skew", motes=[0], hours=0.03) for step in range(1_700)]
    faults = [*creep, fault(10, "freeze", motes=list(range(1, 300)), until=10.2)]
    return season(13, faults, 12.9, name="fast-clock")


def stopped_clock_patch() -> Table:
    faults = [
        fault(1, "freeze", motes=[227], until=4),
        fault(2, "skew", motes=[227], hours=-2.99),
        fault(4.5, "crash", motes=_nearest_to((430, 430))[1:100], until=4.55),
    ]
    return season(14, faults, 13.9, name="small-skew")


def small_skew() -> Table:
    faults = [fault(1, "skew", fraction=0.1, hours=0.03), fault(1.5, "crash", fraction=0.2, until=1.6)]
    return season(5, faults, 4.9, name="small-skew")


def same_id() -> Table:
    faults = [fault(1, "partition", motes=[0], until=5.5), fault(1.5, "skew", motes=[0], hours=-100)]
    faults += [fault(2 + n / 10, "crash", motes=[0], until=round(2.01 + n / 10, 2)) for n in range(30)]
    return season(7, faults, 6.9, motes=120, name="same-id", traffic={"readings": "same-id.csv"})


def late_expiry() -> Table:
    faults = [fault(1, "partition", motes=[0, 1, 2], until=56), fault(10, "crash", motes=[0, 1, 2], until=30)]
    return season(56, faults, {"at": 55.9, "motes": list(range(3, 120))}, motes=120, name="late-expiry")


# A mote vouches for what it never held


def rejoin_complete() -> Table:
    motes = _from_the_west()
    faults = [
        fault(10.2, "partition", motes=motes[:149], until=49),
        fault(11.9, "freeze", motes=motes[:149], until=12.1),
        fault(23.5, "freeze", motes=motes[149:180], until=49),
        fault(30, "destroy", motes=motes[180:]),
    ]
    return season(49, faults, 12, 24, 36, 48, name="small-skew")


def false_steady() -> Table:
    motes = _nearest_to((0, 0))
    faults = [
        fault(2.2, "freeze", motes=motes[:96], until=6),
        fault(6.02, "rollback", motes=motes[96:], to=2.22, until=6.03),
    ]
    return season(10, faults, 2.21, 6.01, 9.9, name="small-skew")


def half_roll_call() -> Table:
    corner = _nearest_to((0, 0))[:96]
    faults = [
        fault(1.99, "freeze", motes=corner, until=2.01),
        fault(1.99, "partition", motes=corner, until=63),
    ]
    flights = 2, {"at": 12, "briefs": corner}, 24, 36, 48, 60, {"at": 62, "motes": corner}
    return season(63, faults, *flights, name="small-skew")


def wiped_clock_zero() -> Table:
    disc = {"x": 0, "y": 0, "fraction": 0.32}
    faults = [
        fault(3, "wipe", disc=disc, until=4),
        fault(3.5, "skew", disc=disc, hours=-4),
        fault(3.5, "partition", disc=disc, until=4.9),
    ]
    return season(5, faults, {"at": 4.5, "disc": disc}, name="wiped-clock-zero")


# A mote dates its own past by its clock


def _short_window(name: str, hours: float, faults: list[Table], flight: float) -> Table:
    keys = {"hours": hours, "window_hours": 6, "fault": faults, "flight": [{"at": flight}], "name": name}
    return scenario(90, 30, neighbours=9, loss=0.1, **keys)


def _six_hours_of_creep(at: float, **selection: Any) -> list[Table]:
    return [fault(at + step / 250, "skew", hours=0.03, **selection) for step in range(200)]


def corner_wipe() -> Table:
    faults = [fault(7, "wipe", until=7.01), fault(7, "skew", hours=-6), *_six_hours_of_creep(7.3)]
    return _short_window("corner-wipe", 9.1, faults, 9)


def corner_awake() -> Table:
    faults = [fault(7, "wipe", until=7.01), fault(6.5, "skew", hours=-6), *_six_hours_of_creep(7.3)]
    return _short_window("corner-awake", 9.1, faults, 9)


def corner_rollback() -> Table:
    faults = [fault(7, "rollback", to=0.9, until=7.01), fault(7, "skew", hours=-6), *_six_hours_of_creep(7.3)]
    return _short_window("corner-rollback", 9.1, faults, 9)


def corner_corrupt() -> Table:
    faults = [fault(1, "freeze", until=7), fault(4, "skew", hours=-6), *_six_hours_of_creep(9)]
    return _short_window("corner-corrupt", 10.1, [*faults, fault(8.9, "corrupt", bits=30_000)], 10)


def slow_root() -> Table:
    fast = list(range(0, 76, 2))
    faults = [
        fault(6.5, "skew", hours=-6, motes=[mote for mote in range(90) if mote not in fast]),
        fault(6.5, "skew", hours=20, motes=fast),
        fault(7, "wipe", until=7.01),
        *_six_hours_of_creep(8.6, motes=fast),
    ]
    return _short_window("slow-root", 9.6, faults, 9.5)


_MID_ROUND = 1.448394444
_HAVE_VOTED = [16, 35, 39, 59, 63, 174, 175, 197, 233, 249, 262, 266, 268, 283]
_HAVE_YET_TO = [1, 3, 5, 9, 11, 13, 15, 17, 19, 21, 25, 27, 31, 37]


def straddle() -> Table:
    """Clocks that are ahead are put right during a freeze in mid-round, so that they show no time in it."""
    odd, others = list(range(1, 300, 2)), [mote for mote in range(300) if mote not in _HAVE_VOTED]
    faults = [
        fault(0.1, "skew", hours=0.25, motes=odd),
        {"at": _MID_ROUND, "kind": "wipe", "until": _MID_ROUND + 0.01, "motes": _HAVE_VOTED},
        {"at": _MID_ROUND, "kind": "freeze", "until": 1.698394444, "motes": others},
        {"at": _MID_ROUND + 0.005, "kind": "skew", "hours": -0.25, "motes": odd},
    ]
    flights = [{"at": 1.698394444, "motes": _HAVE_YET_TO}, {"at": 1.738394444, "motes": _HAVE_VOTED}]
    return scenario(
        300, 12, neighbours=6, loss=0.1, hours=3, fault=faults, flight=flights, seed=3, name="straddle"
    )


def straddle_after_a_visit() -> Table:
    """The same, but a visit dates the wipe before the flight that the round straddles."""
    table = straddle()
    return table | {"flight": [{"at": 1.5, "motes": _HAVE_VOTED}, *table["flight"]]}


# The archive


def narrow_flights_in_mid_round() -> Table:
    """Each hears a current quorum within a window of the one before, so `complete` must stay."""
    wiped = list(range(20))
    flights = [
        {"at": 1.405, "motes": list(range(40))},
        {"at": 2.8, "motes": list(range(40, 60))},
        {"at": 6.1, "motes": wiped},
    ]
    faults = [fault(0.5, "wipe", until=0.51, motes=wiped)]
    keys = {"hours": 9, "fault": faults, "flight": flights, "window_hours": 4, "holders": 8, "name": "lapse"}
    return scenario(60, 16, neighbours=9, loss=0.1, **keys)


def a_flight_in_a_round_that_is_aborted() -> Table:
    """The last flight needs motes whose wipe was dated after the last visit to those in that round."""
    wiped = list(range(20))
    flights = [
        {"at": 0.9, "motes": wiped},
        {"at": 1.397, "motes": list(range(20, 45))},
        {"at": 5.3, "motes": wiped},
    ]
    faults = [
        fault(0.5, "wipe", until=0.51, motes=wiped),
        fault(1.3, "freeze", until=1.45, motes=list(range(48, 60))),
    ]
    keys = {"hours": 6, "fault": faults, "flight": flights, "window_hours": 4, "holders": 8, "name": "lapse"}
    return scenario(60, 16, neighbours=9, loss=0.1, **keys)


def stale_archive() -> Table:
    return season(56, [], 5.1, 55.9, motes=120, name="stale-archive")


def grounded() -> Table:
    return season(133, [], 12, 132.9, motes=150, seed=3, name="storm")


# The rest


def lost_setting() -> Table:
    """Clocks are set right, and their motes then lose the newest block while they are down."""
    motes = list(range(10))
    faults = [
        fault(1, "skew", hours=5, motes=motes),
        fault(2.1, "crash", until=2.2, motes=motes),
        fault(2.15, "corrupt", blocks=1, place=1, motes=motes),
    ]
    return season(5, faults, 2, 4.9, motes=60, name="lost-setting", holders=8)


def stuck_for_good() -> Table:
    motes = _from_the_west()
    faults = [fault(11.9, "freeze", motes=motes[:149], until=12.1), fault(14, "destroy", motes=motes[240:])]
    return season(110, faults, *range(12, 109, 12), name="small-skew")


def crash_loop() -> Table:
    faults = [
        fault(1 + n / 2_500, "crash", motes=[0], until=round(1.0001 + n / 2_500, 4)) for n in range(5_000)
    ]
    return season(4, faults, 3.9, name="crash-loop")


CASES: list[Callable[[], Table]] = [
    stuck_for_good,
    cold_night,
    check_excuses,
    half_roll_call,
    rejoin_complete,
    grounded,
    fast_clock,
    stopped_clock_patch,
    small_skew,
    same_id,
    late_expiry,
    false_steady,
    wiped_clock_zero,
    stale_archive,
    crash_loop,
    corner_wipe,
    corner_awake,
    corner_rollback,
    corner_corrupt,
    slow_root,
    straddle,
    straddle_after_a_visit,
    narrow_flights_in_mid_round,
    a_flight_in_a_round_that_is_aborted,
    lost_setting,
]


def write_case(case: Callable[[], Table], folder: Path) -> Path:
    stuck = [(round(2.02 + boot / 10 + n / 200, 4), 0, "00" * 64) for boot in range(30) for n in range(10)]
    write_rows(folder / "same-id.csv", "at,mote,payload", [*stuck, (1, 5, "11" * 64)])
    write_scenario(folder / "scenario.toml", case())
    return folder / "scenario.toml"
