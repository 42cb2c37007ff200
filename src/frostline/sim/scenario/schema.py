"""The schema of a scenario file (docs/simulate.md): its tables, its keys, and what each may hold.

Each key's type carries a description, which an error message offers as the fix. Whatever needs the basin or
another file to judge, such as a mote's id, is left to `resolve`.
"""

from collections.abc import Collection, Mapping
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta, Struct

from frostline.errors import UserError
from frostline.formats.board import Board
from frostline.formats.survey import DEFAULT_HOLDERS, DEFAULT_WINDOW_HOURS, DIRECT, FLASH_BYTES, PAYLOAD_BYTES
from frostline.inputs.toml_tables import convert, read_toml
from frostline.mote.link_layers.table import LINK_LAYERS
from frostline.sim.faults import KEYS, KINDS
from frostline.sim.scenario.resolved import GradeName
from frostline.sim.scenario.values import (
    VAST,
    Count,
    Degree,
    Hour,
    Ids,
    Positive,
    Seed,
    Share,
    Signed,
    Text,
)

Kind = Annotated[str, Meta(pattern=rf"\A({'|'.join(KINDS)})\Z", description="one of " + ", ".join(KINDS))]
GradeKey = Annotated[GradeName, Meta(description="one of " + ", ".join(get_args(GradeName)))]
Depths = Annotated[list[float], Meta(description="a list of metres, such as [0, 0.2, 0.5]")]
Time = Annotated[datetime, Meta(description="a date and time, such as 2026-08-01T06:00:00Z")]
Shape = Annotated[Literal["reference"], Meta(description="reference")]
RadioModel = Annotated[Literal["ideal", "cc2420", "board"], Meta(description="ideal, cc2420 or board")]
LinkLayerName = Annotated[
    str, Meta(pattern=rf"\A({'|'.join(LINK_LAYERS)})\Z", description="one of " + ", ".join(LINK_LAYERS))
]


class BasinTable(Struct):
    """A scenario's [basin] table, which says where the motes stand."""

    layout: Text | None = None
    motes: Count | None = None
    outline: Text | None = None
    shape: Shape | None = None


class RadioTable(Struct):
    """A scenario's [radio] table, which gives the links, the model of radio and the link layer."""

    links: Text | None = None
    neighbours: Degree | None = None
    loss: Share | None = None
    shadowing: GradeKey | None = None
    model: RadioModel | None = None
    link_layer: LinkLayerName | None = None
    board: Board | None = None


class TrafficTable(Struct):
    """A scenario's [traffic] table, which names a file of the readings to offer."""

    readings: Text | None = None


class Disc(Struct):
    """Selects the `fraction` of all motes that stands nearest to the point (x, y)."""

    x: Signed
    y: Signed
    fraction: Share


class Selection(Struct, kw_only=True):
    """The keys that a scenario's flights and faults have in common: a time, and a selection of motes."""

    at: Hour
    motes: Ids | None = None
    motes_file: Text | None = None
    fraction: Share | None = None
    disc: Disc | None = None

    @property
    def selections(self) -> list[str]:
        return _given(self, ("motes", "motes_file", "fraction", "disc"))


class FaultTable(Selection, kw_only=True):
    """One [[fault]] table of a scenario, as it was written."""

    kind: Kind
    until: Hour | None = None

    @property
    def keys(self) -> dict[str, float]:
        """The settings that this table gives for its kind of fault, out of `faults.KEYS`."""
        return {key: getattr(self, key) for key in _given(self, KEYS)}


# What is really read: a `FaultTable` with one more field for each key that any kind of fault has.
_AnyFaultTable: Any = msgspec.defstruct(
    "_AnyFaultTable",
    [(key, annotation | None, None) for key, annotation in KEYS.items()],
    bases=(FaultTable,),
    module=__name__,
    kw_only=True,
)


_RecordBytes = Annotated[int, Meta(ge=1, le=PAYLOAD_BYTES, description="a whole number from 1 to 64")]


class ChangeTable(Struct):
    """The `change` of a [[flight]]: new settings as `frostline survey change` makes them. Any left out stay
    as they are.
    """

    window_hours: Count = 0
    readings_per_hour: Count = 0
    record_bytes: _RecordBytes = 0


class FlightTable(Selection, kw_only=True):
    """One [[flight]] table of a scenario, as it was written."""

    retire: Ids | None = None
    briefs: Ids | None = None
    new_key: Annotated[bool, Meta(description="true or false")] | None = None
    change: ChangeTable | None = None


class AddTable(Selection, kw_only=True):
    """One [[add]] table of a scenario. It puts a new mote beside each selected mote, whether that lives or
    not.
    """


class GatewayTable(Struct):
    """One [[gateway]] table of a scenario, which makes a mote a gateway."""

    mote: Annotated[int, Meta(description="a mote's id")]
    uplink_bytes_per_hour: (
        Annotated[int, Meta(ge=1, description="a whole number of bytes, 1 or more")] | None
    ) = None


class Scenario(Struct):
    """A whole scenario file, as it was written."""

    name: Text
    seed: Seed
    hours: Positive
    readings_per_hour: Count
    basin: BasinTable
    radio: RadioTable
    quorum: Count | None = None
    window_hours: Count = DEFAULT_WINDOW_HOURS
    holders: Count = DEFAULT_HOLDERS
    flash_bytes: Annotated[int, Meta(description="a whole number of bytes")] = FLASH_BYTES
    record_bytes: _RecordBytes = PAYLOAD_BYTES
    may_grow: Annotated[bool, Meta(description="true or false")] = False
    depths_m: Depths | None = None
    start: Time | None = None
    traffic: TrafficTable | None = None
    fault: list[FaultTable] = []
    flight: list[FlightTable] = []
    add: list[AddTable] = []
    gateway: list[GatewayTable] = []


_WIDER = {FaultTable: _AnyFaultTable}


def read_scenario(path: Path) -> Scenario:
    return scenario_from(read_toml(path), path)


def radio_keys(link_layer: str, board: Board | None = None) -> dict[str, Any]:
    """The keys of a generated scenario's [radio] that name its radio. The ideal radio needs none."""
    if link_layer == DIRECT:
        return {}
    sizes = {"board": msgspec.to_builtins(board)} if board not in (None, Board()) else {}
    return {"model": "board" if board else "cc2420", "link_layer": link_layer, **sizes}


def write_scenario(path: Path, table: Mapping[str, Any]) -> None:
    """Keep a generated scenario, so that it can be replayed."""
    path.write_bytes(msgspec.toml.encode(table))


def scenario_from(table: Mapping[str, Any], path: Path) -> Scenario:
    """Check a scenario's tables. `path` is the name that errors give it."""
    scenario = convert(table, Scenario, f"{path}: ", _WIDER)
    if scenario.basin.shape:
        if _given(scenario.basin) != ["motes", "shape"] or not scenario.radio.shadowing:
            raise UserError(f"{path}: basin: `shape` goes with `motes` and `shadowing` alone; remove it")
    elif _given(scenario.basin) not in (["layout"], ["motes"], ["motes", "outline"]):
        raise UserError(f"{path}: basin: give either `layout`, or `motes` with or without `outline`")
    of_links = _given(scenario.radio, ("links", "shadowing", "neighbours", "loss"))
    if of_links not in (["links"], ["shadowing"], ["neighbours", "loss"]):
        raise UserError(
            f"{path}: radio: give either `links`, or `shadowing`, or both `neighbours` and `loss`"
        )
    if scenario.radio.board and scenario.radio.model != "board":
        raise UserError(
            f'{path}: radio: [radio.board] goes with model = "board" alone; set that, or remove it'
        )
    for number, fault in enumerate(scenario.fault, 1):
        _check_event(fault, scenario.hours, f"{path}: fault {number}: ")
        _check_fault(fault, f"{path}: fault {number}: ")
    for number, flight in enumerate(scenario.flight, 1):
        _check_event(flight, scenario.hours, f"{path}: flight {number}: ")
        if flight.selections and (keys := _given(flight, ("retire", "briefs", "new_key"))):
            raise UserError(
                f"{path}: flight {number}: `{keys[0]}` belongs to a roll call; remove it,"
                f" or `{flight.selections[0]}`"
            )
    for number, addition in enumerate(scenario.add, 1):
        _check_event(addition, scenario.hours, f"{path}: add {number}: ")
        if not addition.selections:
            raise UserError(f"{path}: add {number}: say beside which motes, with `motes` or `fraction`")
    return scenario


def fault_from(table: Mapping[str, Any]) -> FaultTable:
    """Check and convert one fault's `table` that comes from a command, and not from a file."""
    fault = convert(table, FaultTable, "", _WIDER)
    _check_event(fault, VAST, "")
    _check_fault(fault, "")
    return fault


def _given(table: Struct, keys: Collection[str] = ()) -> list[str]:
    return [key for key in keys or table.__struct_fields__ if getattr(table, key) is not None]


def _check_event(event: Selection, hours: float, where: str) -> None:
    if event.at > hours:
        raise UserError(
            f"{where}`at` is {event.at:g}, after the end; make it {hours:g} or less, or raise `hours`"
        )
    if len(event.selections) > 1:
        raise UserError(f"{where}`{'` and `'.join(event.selections)}` each select motes; keep one")


def _check_fault(fault: FaultTable, where: str) -> None:
    kind = KINDS[fault.kind]
    given = _given(fault, ["until", *KEYS])
    if foreign := sorted(set(given).difference(kind.takes())):
        raise UserError(f"{where}kind {fault.kind} takes no `{foreign[0]}`; remove it")
    if lack := kind.lacks(given):
        raise UserError(f"{where}kind {fault.kind} {lack}")
    if fault.until is not None and fault.until < fault.at:
        raise UserError(f"{where}`until` is before `at`; make it {fault.at:g} or more")
    if fault.keys.get("to", 0) > fault.at:
        raise UserError(f"{where}`to` is after `at`; make it {fault.at:g} or less")
