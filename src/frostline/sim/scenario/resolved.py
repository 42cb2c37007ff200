"""A scenario with nothing left open: its files have been read, and its random choices made.

`resolve` makes one. It is plain data that pickles, and needs no heavy library.
Times are survey seconds. Each purpose draws from a stream of its own, so a run that stops early is a prefix
of the whole one, and adding a flight moves no mote.
"""

from bisect import bisect_right
from collections.abc import Container, Iterable
from dataclasses import dataclass, field, replace
from math import ceil
from typing import Literal

from frostline.errors import UserError
from frostline.formats.board import Board
from frostline.formats.survey import (
    DEFAULT_HOLDERS,
    DEFAULT_WINDOW_HOURS,
    DIRECT,
    FLASH_BYTES,
    HOUR_S,
    PAYLOAD_BYTES,
    Survey,
    quorum_of,
)
from frostline.formats.visit import Sizing
from frostline.geo.geography import UNKNOWN, Geography
from frostline.inputs.tables import mote_id
from frostline.mote.link_layers.table import DEFAULT_SLEEPING, LINK_LAYERS
from frostline.mote.settings import check_on_alike_channels, shaped, shaped_to_grow
from frostline.record.events import GatewayRow
from frostline.record.ledger import Offer
from frostline.sim.faults import Fault
from frostline.sim.random_streams import stream

GOOD_DELIVERY = 0.5  # promise 7 counts a link that delivers so much both ways
MAINS_J = 1e9  # a radio that never slept would take centuries to spend it

GradeName = Literal["rough", "harsh"]  # of shadowed links
Links = list[list[tuple[int, float]]]  # by sender: (receiver, chance of delivery)


def choose_link_layer(radio: str | None, link_layer: str | None, usual: str = DIRECT) -> str:
    """The link layer to use: `link_layer` if given, or else `usual` if it runs on `radio`, or that radio's
    default.
    """
    if link_layer and link_layer not in LINK_LAYERS:
        raise UserError(f"unknown link layer {link_layer!r}; use one of {', '.join(LINK_LAYERS)}")
    if link_layer and radio and (radio == "ideal") != (link_layer == DIRECT):
        raise UserError(f"the {radio} radio has no link layer {link_layer!r}; name only the link layer")
    if radio and not link_layer and (radio == "ideal") != (usual == DIRECT):
        return DIRECT if radio == "ideal" else DEFAULT_SLEEPING
    return link_layer or usual


def by_pair(links: Links) -> dict[tuple[int, int], float]:
    """The chance of delivery, by sender and receiver."""
    return {(sender, receiver): share for sender, out in enumerate(links) for receiver, share in out}


@dataclass(frozen=True, slots=True)
class Basin:
    """The motes' places, batteries and links. Every list is indexed by mote."""

    positions_m: list[tuple[float, float]]
    batteries_j: list[float]
    links: Links
    geography: Geography = UNKNOWN

    def __len__(self) -> int:
        return len(self.positions_m)

    def add_beside(self, old: int, battery_j: float) -> None:
        """Add a mote in the old one's place, with the same links and a perfect link to the old one."""
        new = len(self)
        self.positions_m.append(self.positions_m[old])
        self.batteries_j.append(battery_j)
        for out in self.links:
            out += [(new, delivery) for receiver, delivery in out if receiver == old]
        self.links.append([*self.links[old], (old, 1.0)])
        self.links[old].append((new, 1.0))


@dataclass(frozen=True, slots=True)
class FlightPlan:
    """One flight. `number` counts in order of time. `motes` are those flown over, able to answer or not."""

    number: int
    at_s: float
    motes: tuple[int, ...]
    roll_call: bool
    retire: tuple[int, ...] = ()  # the operator's word before it
    briefs: tuple[int, ...] | None = None  # the drone falls after handing the outcome to these alone
    new_key: bool = False  # it hands out a new mesh key
    change: Sizing | None = None  # which it and all later flights hand out


@dataclass(frozen=True, slots=True)
class ResolvedScenario:
    """A scenario that is ready to play.

    Faults and flights are in order of time. At one instant come faults, then offers, then flights.
    """

    name: str
    seed: int
    hours: float
    readings_per_hour: int
    basin: Basin
    faults: list[Fault] = field(default_factory=list)
    flights: list[FlightPlan] = field(default_factory=list)
    traffic: dict[int, list[Offer]] | None = None  # by hour; None draws k offers an hour
    window_hours: int = DEFAULT_WINDOW_HOURS
    chosen_quorum: int | None = None
    holders: int = DEFAULT_HOLDERS
    link_layer: str = DIRECT  # any other runs on a radio that sleeps
    added_at_s: tuple[float, ...] = ()  # of each mote that comes later. They are the last of the basin
    depths_m: tuple[float, ...] = ()
    start_unix_s: int | None = None  # the date of hour 0
    board: Board | None = None  # if that radio is the board
    may_grow: bool = False  # its batches are those of real devices, even if no mote is added
    flash_bytes: int = FLASH_BYTES
    record_bytes: int = PAYLOAD_BYTES  # the rest of a drawn payload is zeros
    gateways: tuple[GatewayRow, ...] = ()

    def on_radio(
        self, radio: str | None, link_layer: str | None = None, where: str = ""
    ) -> "ResolvedScenario":
        """The same scenario on another radio or link layer. None leaves either as it is.

        A rate that only the board carries is refused on the cc2420, with a message that `where` begins.
        """
        link_layer = choose_link_layer(radio, link_layer, self.link_layer)
        is_board = radio == "board" if radio else self.board is not None and link_layer != DIRECT
        moved = replace(self, link_layer=link_layer, board=(self.board or Board()) if is_board else None)
        if not is_board:
            survey = moved._unshaped_survey("", b"")
            check_on_alike_channels(survey, where)
            for change in (flight.change for flight in self.flights if flight.change):
                survey = replace(
                    survey,
                    readings_per_hour=max(survey.readings_per_hour, change.readings_per_hour),
                    record_bytes=max(survey.record_bytes, change.record_bytes),
                    chosen_quorum=survey.quorum,
                )
                check_on_alike_channels(survey, where)
        return moved

    def with_gateways(self, gateways: Iterable[GatewayRow], where: str) -> "ResolvedScenario":
        """The same scenario with these gateways too. They run on mains power, and not on their batteries."""
        chosen, batteries_j = list(self.gateways), list(self.basin.batteries_j)
        for gateway in gateways:
            if any(one.mote == gateway.mote for one in chosen):
                raise UserError(f"{where}mote {gateway.mote} is named as a gateway twice; keep one")
            batteries_j[mote_id(gateway.mote, len(self.basin), where)] = MAINS_J
            chosen.append(gateway)
        return replace(self, gateways=tuple(chosen), basin=replace(self.basin, batteries_j=batteries_j))

    def require_no_upkeep(self, setting: str) -> None:
        """Raise `UserError` if the scenario adds motes, or changes the key or the survey's settings.

        `setting` names a way of running it, such as a live mesh, that could not resume after such changes.
        """
        if self.added_at_s or any(flight.new_key or flight.change for flight in self.flights):
            raise UserError(
                f"{setting} cannot add motes or change the key or the settings, as {self.name!r} does; "
                "play it with `frostline run` or `frostline sim`"
            )

    def require_ideal_radio(self, setting: str, mend: str = 'set model = "ideal" under [radio]') -> None:
        """Raise `UserError` if the scenario has any radio but the ideal one.

        `setting` names a way of running it that follows the wall clock. The other radios need a clock that
        can wait for them.
        """
        if self.link_layer != DIRECT:
            raise UserError(
                f"{setting} cannot use the cc2420 radio that {self.name!r} asks for; "
                f"{mend}, or play it with `frostline run` or `frostline sim`"
            )

    @property
    def quorum(self) -> int:
        return self.chosen_quorum or quorum_of(self.readings_per_hour)

    def survey(self, protocol: str, master_key: bytes) -> Survey:
        survey = self._unshaped_survey(protocol, master_key)
        return shaped_to_grow(survey) if survey.added or self.may_grow else shaped(survey)

    def _unshaped_survey(self, protocol: str, master_key: bytes) -> Survey:
        settings = self.window_hours, self.chosen_quorum, self.holders, self.link_layer
        survey = Survey(
            self.name,
            self.deployed,
            self.readings_per_hour,
            protocol,
            master_key,
            *settings,
            flash_bytes=self.flash_bytes,
            record_bytes=self.record_bytes,
        )
        return replace(
            survey, added=len(self.added_at_s), depths_m=self.depths_m, testbed_start_unix_s=self.start_unix_s
        )

    @property
    def deployed(self) -> int:
        return len(self.basin) - len(self.added_at_s)

    def last_hour(self, stop_at: float | None) -> float:
        """The hour at which the run ends: the scenario's last, or `stop_at` if that is earlier."""
        return self.hours if stop_at is None else min(stop_at, self.hours)

    def fully_loaded(self) -> "ResolvedScenario":
        """The same scenario with k random readings in every hour, even if fewer motes than that are left to
        take them.
        """
        destroyed = {mote for fault in self.faults if fault.is_fatal for mote in fault.motes}
        if self.traffic is not None or self.readings_per_hour <= self.deployed - len(destroyed):
            return self
        hours = range(ceil(self.hours))
        return replace(self, traffic={hour: self.offers_in(hour, is_full=True) for hour in hours})

    def offers_in(self, hour: int, drained: Container[int] = (), is_full: bool = False) -> list[Offer]:
        """The readings offered in this `hour`, in order of time.

        Without a traffic file they are drawn at random, for motes that are alive as the hour begins. No mote
        gets two unless it `is_full`.
        """
        if self.traffic is not None:
            return self.traffic.get(hour, [])
        start_s = hour * HOUR_S
        destroyed = {
            mote for fault in self.faults if fault.is_fatal and fault.at_s <= start_s for mote in fault.motes
        }
        placed = self.deployed + bisect_right(self.added_at_s, start_s)
        living = [mote for mote in range(placed) if mote not in destroyed and mote not in drained]
        rng = stream(self.seed, "offers", hour)
        each, more = divmod(self.readings_per_hour, len(living) or 1)
        sources = rng.sample(living, len(living) if each else more)
        if each and is_full:
            sources = sources * each + sources[:more]
        return sorted(
            Offer(
                start_s + rng.random() * HOUR_S,
                mote,
                rng.randbytes(self.record_bytes).ljust(PAYLOAD_BYTES, b"\0"),
            )
            for mote in sources
        )
