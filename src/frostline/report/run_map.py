"""The map in a run's report: its timeline, the faults and flights on it, and the layers that colour motes."""

import math
from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from frostline.assessment.ledger import Readings, dead_at, states_at
from frostline.assessment.motes import MoteFigures
from frostline.assessment.view import View
from frostline.assessment.wording import counted
from frostline.audit.history import History
from frostline.audit.necks import Neck
from frostline.audit.record import Record
from frostline.formats.dates import Calendar
from frostline.record.run_folder import is_live
from frostline.report.basin_map import BasinMap, Layer, Moment, Pin, Ramp, ground_under
from frostline.report.charts import (
    ORANGE,
    Axis,
    Chart,
    Curve,
    hours_axis,
)
from frostline.report.energy import Energy, energy_ramp
from frostline.report.states import DEAD, STATES, VISIT_STYLES, VISITS, style_of_visit
from frostline.sim.scenario.placement import range_for

_HOURS_SHOWN_MAX = 200  # a longer run is shown every so many hours
_FAULTS_NAMED_MAX = 8
_TIMELINE_POINTS = 600
_USUAL_NEIGHBOURS = 10
_PULLS = VISITS["unvisited"], VISITS["current"], VISITS["behind"], DEAD
DEEDS = {
    "destroy": "destroyed",
    "drained": "out of battery",
    "crash": "crashed",
    "freeze": "frozen",
    "wipe": "wiped",
    "rollback": "rolled back",
    "corrupt": "corrupted",
    "unreadable": "failing to read flash",
    "unwritable": "failing to write flash",
    "partition": "partitioned off",
    "loss": "losing frames",
    "fade": "on fading links",
    "echo": "echoed",
    "skew": "with a wrong clock",
}


class TimelineEvent(NamedTuple):
    """A fault or a flight, as marked under the map."""

    hour: float
    label: str
    is_flight: bool


def events_of(record: Record, roll_calls: Container[int] = ()) -> list[TimelineEvent]:
    """The events to mark on the map's timeline: every flight, and the faults that hit the most motes."""
    faults = sorted(record.faults, key=lambda fault: -len(fault.motes))[:_FAULTS_NAMED_MAX]
    events = [
        TimelineEvent(one.at, f"{len(one.motes):,} {DEEDS.get(one.kind, one.kind)}", False) for one in faults
    ]
    events += [
        TimelineEvent(one.at, "roll call" if one.number in roll_calls else "flight", True)
        for one in record.flights
    ]
    return sorted(events, key=lambda event: event.hour)


def timeline(record: Record, readings: Readings) -> Chart:
    hours = np.linspace(0, record.hours, _TIMELINE_POINTS)
    counts = readings.pending_counts(hours)
    line = Curve("readings pending", ORANGE, hours, counts)
    return Chart("Readings pending", hours_axis(record.hours), Axis("", max(counts.max(), 1)), [line])


def run_map(
    view: View, history: History, readings: Readings, energy: Energy, necks: Sequence[Neck]
) -> BasinMap:
    record = history.record
    stride = math.ceil(record.hours / _HOURS_SHOWN_MAX) or 1
    whole = range(0, int(record.hours) + 1, stride)
    hours = sorted({*whole, record.hours, *(event.hour for event in events_of(record))})
    each = range(len(hours))
    sealed = np.array([readings.by_mote(readings.sealed_at <= hour) for hour in hours])
    layers = [
        Layer(
            "State",
            "Each mote, by what has become of it and of its own readings.",
            STATES,
            [states_at(history, readings, hour) for hour in hours],
            each,
        ),
        Layer(
            "Sealed",
            "How many of its own readings each mote has sealed so far.",
            Ramp("readings", 0, max(int(sealed.max()), 1)),
            sealed,
            each,
        ),
    ]
    if record.radio:
        metered = np.clip(np.ceil(hours).astype(int) - 1, 0, len(energy.hourly_mj) - 1)
        shown, plane_of_moment = np.unique(metered, return_inverse=True)
        note = f"Radio energy in the hour that leads up to this moment, without {energy.standing.name}."
        planes = energy.hourly_mj[shown]
        layers.append(Layer("Energy", note, energy_ramp(energy.hourly_mj), planes, plane_of_moment.tolist()))
    if energy.lives():
        layers.append(energy.life_layer(len(hours)))
    if record.flights:
        who = "could have answered" if is_live(record.path) else "answered"
        note = f"Who {who} the latest flight up to this hour. A mote that is behind is no part of a quorum."
        layers.append(Layer("Drone", note, _PULLS, [_pulls(history, hour) for hour in hours], each))
    if view.archive:
        layers.append(_archive_layer(view.motes[: record.survey.motes], len(hours)))
    pins = [
        Pin(
            "neck",
            neck.place_m,
            [n for n, hour in enumerate(hours) if neck.hour < hour <= neck.hour + stride],
        )
        for neck in necks
    ]
    return BasinMap(
        record.positions_m,
        ground_under(record.positions_m, range_for(record.positions_m, _USUAL_NEIGHBOURS)),
        layers,
        pins,
        [
            Moment(hour, _caption(history, readings, hour), Calendar.of(record.survey).date(hour))
            for hour in hours
        ],
        record.geography,
    )


def _pulls(history: History, hour: float) -> NDArray[np.intp]:
    """What the last flight before `hour` found of each mote, such as `current` or silent, as an index into
    `_PULLS`.
    """
    pulls = dead_at(history, hour) * _PULLS.index(DEAD)
    flown = [flight for flight in history.record.flights if flight.at <= hour]
    for mote, is_current in flown[-1].current.items() if flown else ():
        pulls[mote] = 1 if is_current else 2
    return pulls


def _archive_layer(motes: Sequence[MoteFigures], moments: int) -> Layer:
    states = [VISIT_STYLES.index(style_of_visit(one.visit, one.is_newly_met)) for one in motes]
    note = "Whom ‘frostline fly’ has pulled, on all its flights. It stops as soon as it is sure."
    return Layer("Archive", note, VISIT_STYLES, states, [0] * moments)


def _caption(history: History, readings: Readings, hour: float) -> str:
    sealed = int((readings.sealed_at <= hour).sum())
    pending = readings.pending(hour).sum()
    ledger = f"{counted(sealed, 'reading')} sealed, {pending:,} pending; " if history.record.ledger else ""
    return f"{ledger}{counted(history.silent[history.interval_at(hour)], 'mote')} silent"
