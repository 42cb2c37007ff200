"""What can happen in a run, as seen from outside the motes (docs/formats.md). Times are survey seconds.

A *run* is a rehearsal of a survey, in the simulator or on the testbed's processes. An *offer* is a sensor's
attempt to give its mote a reading. A reading is *held* once a quorum of other motes have stored it unsealed,
and *fetched* once the drone has archived it. The *survey state* is what the drone remembers of rosters, keys,
clocks and devices.
"""

from typing import Literal, NamedTuple

from msgspec import Struct

from frostline.drone.state import SurveyState
from frostline.formats.board import Board
from frostline.formats.survey import DIRECT

OfferOutcome = Literal["accepted", "refused", "unknown"]


class RadioRow(NamedTuple):
    """One row of radio.csv: what one mote sent, heard, spent and stored in one hour."""

    hour: int
    mote: int
    tx_frames: int
    tx_bytes: int
    rx_frames: int
    rx_bytes: int
    energy_mj: float
    flash_bytes: int
    peak_frames: int  # the most sent in any 60 minutes that end in this hour


class OnTimeRow(NamedTuple):
    """The further columns of a `RadioRow` on a radio that sleeps: how long it was on, and how
    often it woke.
    """

    tx_s: float
    rx_s: float
    wakes: int
    peak_on_s: float  # the most in any 60 minutes that end in this hour, or a little more
    unpaid_frames: int = 0  # received at a time when the mote was not paying to listen, so 0 on a sound radio


class BoardRow(NamedTuple):
    """The last columns of a `RadioRow` on the simulated board. The last three count breaches of its timing
    rules.
    """

    wake_ups: int  # wake-up frames sent, which are not among `tx_frames`
    acks: int  # acknowledgements sent, which are
    longest_ack: int  # bytes
    unallowed_acks: int  # beyond those that the mote's orders allowed
    close_frames: int  # sent less than a turnaround after the one before
    early_orders: int  # taken by the radio sooner than the processor could have given them


class KindRow(NamedTuple):
    """One row of kinds.csv: the count and energy of one kind of frame in one hour, over all motes."""

    hour: int
    kind: str
    tx_frames: int
    tx_mj: float
    rx_mj: float


class GatewayRow(NamedTuple):
    """A mote that is a gateway."""

    mote: int
    uplink_bytes_per_hour: int | None = None


class Event(Struct, array_like=True, tag=True):
    """Something that happened in a run.

    In a log it is a JSON array: its class's name, and then its fields.
    """

    at_s: float


class Started(Event, omit_defaults=True):
    """The first event of a run's log, which names the run and its settings.

    `fault_keys` are the columns that faults.csv has for the settings of each kind of fault.
    """

    name: str
    seed: int
    protocol: str
    runner: str
    fault_keys: list[str]
    link_layer: str = DIRECT
    board: Board | None = None
    gateways: tuple[GatewayRow, ...] = ()


class OfferMade(Event):
    """A sensor is about to hand a reading to its mote. Offers are numbered from 0."""

    number: int
    mote: int
    payload: bytes


class OfferAnswered(Event):
    """A mote has answered an offer, whose outcome was unknown until then.

    `reading` is the id that it gave.
    """

    number: int
    outcome: OfferOutcome
    reading: str


class Finalised(Event):
    """A mote told its sensor that a reading is sealed, held or fetched. Only earlier releases said expired.

    A held or fetched reading is still pending, and may seal later. `reading` is as in `ReadingEvent`.
    """

    mote: int
    reading: str
    state: Literal["sealed", "held", "fetched", "expired"]


class FaultBegan(Event):
    """A fault is about to be applied. `until_s` is when it is meant to end."""

    number: int
    kind: str
    motes: tuple[int, ...]
    until_s: float | None
    keys: dict[str, int | float]


class BrownedOut(Event):
    """This mote lost its power in the middle of a write, shortly before the latest crash fault began."""

    mote: int


class FaultEnded(Event):
    """A fault is about to be lifted."""

    number: int


class Drained(Event):
    """A mote's battery is spent."""

    mote: int


class HourClosed(Event, omit_defaults=True):
    """An hour of the run has ended, with these counts of each mote's frames, energy and flash."""

    hour: int
    radio: list[RadioRow]
    kinds: list[KindRow]
    on_times: list[OnTimeRow] = []
    board_rows: list[BoardRow] = []


class Flown(Event):
    """A flight has ended, and the motes' answers are all in its folder.

    `retire`, `briefs` and `new_key` are as in a scenario.
    """

    number: int
    roll_call: bool
    retire: tuple[int, ...] = ()
    briefs: tuple[int, ...] | None = None
    new_key: bool = False


class RostersKept(Event):
    """The drone's survey state has changed. It is logged only in a run that can be resumed."""

    rosters: SurveyState


class SnapshotTaken(Event):
    """An operator had every mote's flash copied."""


class UplinkUsed(Event):
    """A gateway has made one attempt to upload, which took so many bytes of its uplink."""

    gateway: int
    size: int
    is_stored: bool


class CameHome(Event):
    """The office has checked and archived these readings, which no gateway had sent it before."""

    gateway: int
    readings: list[str]


class MotesJudged(Event):
    """The office has changed its verdict on these motes to `state`: silent, heard or unknown."""

    state: Literal["silent", "heard", "unknown"]
    motes: list[int]


RunEvent = (
    Started
    | OfferMade
    | OfferAnswered
    | Finalised
    | FaultBegan
    | BrownedOut
    | FaultEnded
    | Drained
    | HourClosed
    | Flown
    | RostersKept
    | SnapshotTaken
    | UplinkUsed
    | CameHome
    | MotesJudged
)
