"""The table of faults: one class for each kind (docs/simulate.md), and all that is particular to it.

To add a kind, write its class and list it in `KINDS`. Its name is the class's, in lower case. Each of its
fields is a column of faults.csv. A field with a `Meta(title=...)` is also a key of a scenario's [[fault]] and
an option of `frostline fault`, with that title as its help. Such fields are in the scenario's units.
One with a default may be left out, and its cell is then empty.
"""

import random
from collections.abc import Collection, Iterable
from functools import partial
from typing import Annotated, Any, ClassVar, get_args

import msgspec
from msgspec import Meta, Struct

from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.record.events import FaultBegan
from frostline.sim.backend import Backend
from frostline.sim.channel import Channel, Duplication, OutLinks
from frostline.sim.event_queue import Priority
from frostline.sim.fading import Fading, FadingLinks
from frostline.sim.flash import Access, MemoryFlash
from frostline.sim.random_streams import stream
from frostline.sim.scenario.values import Count, Hour, Minutes, Share, Signed

BROWN_OUT_S = 30.0
BROWN_OUT_OPERATIONS = 4  # enough to reach the erase, the programs and the sync of one append
# In all, for one mote. Ten times more does not fit an order to a radio, and a float then loses milliseconds.
SKEW_HOURS_MAX = 1_000_000


class Fault(Struct, frozen=True, kw_only=True):
    """One fault. `number` is its place in the scenario file. `motes` leaves out those already destroyed."""

    number: int
    at_s: float
    motes: tuple[int, ...]
    until_s: float | None = None

    lasts: ClassVar[bool] = True  # it has an `until`
    takes_down: ClassVar[bool] = False  # its motes do not run while it lasts
    reboots: ClassVar[bool] = False  # they lose their RAM too
    loses_data: ClassVar[bool] = False  # it changes what is safely on their flash
    is_fatal: ClassVar[bool] = False  # they never run again

    @property
    def kind(self) -> str:
        return type(self).__name__.lower()

    @classmethod
    def keys(cls) -> dict[str, Any]:
        """The type of each key that this kind takes in a scenario, besides its times and motes."""
        fields = msgspec.structs.fields(cls)
        return {
            field.name: field.type for field in fields if field.name in cls.columns() and get_args(field.type)
        }

    @classmethod
    def takes(cls) -> list[str]:
        """The keys that a scenario may give for this kind of fault, besides `at` and the motes."""
        return ["until", *cls.keys()] if cls.lasts else list(cls.keys())

    @classmethod
    def lacks(cls, given: Collection[str]) -> str:
        """A message that says which key is missing or at odds among those `given`, and how to fix
        it, or "".
        """
        return next((f"needs `{key}`; add it" for key in sorted(cls.takes()) if key not in given), "")

    @classmethod
    def columns(cls) -> list[str]:
        return [name for name in cls.__struct_fields__ if name not in Fault.__struct_fields__]

    @staticmethod
    def of(began: FaultBegan) -> "Fault":
        return KINDS[began.kind](
            number=began.number, at_s=began.at_s, motes=began.motes, until_s=began.until_s, **began.keys
        )

    def began(self, at_s: float) -> FaultBegan:
        defaults = {field.name: field.default for field in msgspec.structs.fields(self)}
        keys = {name: getattr(self, name) for name in self.columns() if getattr(self, name) != defaults[name]}
        return FaultBegan(at_s, self.number, self.kind, self.motes, self.until_s, keys)

    def preparation(self, quiet_since_s: float) -> tuple[float, Priority] | None:
        """When to call `prepare`, and with what priority among the events of that instant, or None if never.

        No flight or other fault comes between `quiet_since_s` and this fault.
        """
        return None

    def prepare(self, backend: Backend, seed: int) -> None:
        """Do anything that must come before the fault, such as saving the flash for a rollback."""

    def apply(self, backend: Backend, rng: random.Random) -> None:
        """Begin the fault, except for any change to flash. This is repeated when an interrupted
        run resumes.
        """
        if self.reboots:
            backend.power_off(self.motes, rng)

    def damage_flash(self, backend: Backend, rng: random.Random) -> None:
        """Make the fault's changes to flash. Flash outlasts an interruption, so this is done only once."""

    def lift(self, backend: Backend) -> None:
        """Undo `apply`. Motes that were taken down are started by the `FaultInjector`."""


class Destroy(Fault, frozen=True):
    """A fault that destroys the motes and their flash for good."""

    lasts = False
    takes_down = True
    is_fatal = True


class Crash(Fault, frozen=True):
    """A fault in which the motes lose their power.

    A plain cut would hardly ever meet a write. So half of the motes brown out: in the last `BROWN_OUT_S`
    before the crash, one of their next writes is torn, and they are silent from then on.
    """

    takes_down = True
    reboots = True

    def preparation(self, quiet_since_s: float) -> tuple[float, Priority] | None:
        return (max(self.at_s - BROWN_OUT_S, quiet_since_s), Priority.MOTE) if self.at_s else None

    def prepare(self, backend: Backend, seed: int) -> None:
        rng = stream(seed, "brown-out", self.number)
        for mote in self.motes:
            if rng.random() < 0.5:
                backend.arm_power_cut(mote, rng.randint(1, BROWN_OUT_OPERATIONS), rng)


class Freeze(Fault, frozen=True):
    """A fault in which the motes are paused, and keep their RAM."""

    takes_down = True


class Wipe(Fault, frozen=True):
    """A fault after which the motes come back with blank flash."""

    takes_down = True
    reboots = True
    loses_data = True

    def damage_flash(self, backend: Backend, rng: random.Random) -> None:
        backend.restore_flash(self.motes, None)


class Rollback(Wipe, frozen=True):
    """A fault after which the motes come back with their flash as it was at an earlier hour."""

    to: Annotated[Hour, Meta(title="the snapshot's hour; by default, the last")]

    def preparation(self, quiet_since_s: float) -> tuple[float, Priority] | None:
        return self.to * HOUR_S, Priority.SNAPSHOT

    def prepare(self, backend: Backend, seed: int) -> None:
        backend.save_flash(self.motes, str(self.to))

    def damage_flash(self, backend: Backend, rng: random.Random) -> None:
        backend.restore_flash(self.motes, str(self.to))


class Corrupt(Fault, frozen=True):
    """A fault in which bits of each mote's flash flip, or whole blocks are lost or go back to older contents.

    The mote keeps running.
    """

    bits: Annotated[Count, Meta(title="how many bits flip")] = 0
    blocks: Annotated[Count, Meta(title="or how many written blocks read as erased")] = 0
    place: Annotated[Share, Meta(title="which blocks, from 0 (oldest) to 1 (newest); by default, any")] = -1
    to: Annotated[Hour, Meta(title="the blocks go back to what they held at that snapshot instead")] = -1

    lasts = False
    loses_data = True

    @classmethod
    def lacks(cls, given: Collection[str]) -> str:
        if ("bits" in given) == ("blocks" in given):
            return "needs `bits` or `blocks`; give one of the two"
        if "place" in given and "to" in given:
            return "takes `place` or `to`; give one of the two"
        foreign = (key for key in ("place", "to") if key in given and "bits" in given)
        return next((f"takes `{key}` only with `blocks`; remove it" for key in foreign), "")

    def preparation(self, quiet_since_s: float) -> tuple[float, Priority] | None:
        return (self.to * HOUR_S, Priority.SNAPSHOT) if self.to >= 0 else None

    def prepare(self, backend: Backend, seed: int) -> None:
        backend.save_flash(self.motes, str(self.to))

    def damage_flash(self, backend: Backend, rng: random.Random) -> None:
        if self.to >= 0:
            for mote in self.motes:
                earlier = backend.saved_flash(mote, str(self.to))
                revert = partial(MemoryFlash.revert_blocks, blocks=self.blocks, earlier=earlier, rng=rng)
                backend.corrupt_flash([mote], revert)
        elif self.blocks:
            place = self.place if self.place >= 0 else None
            backend.corrupt_flash(self.motes, lambda flash: flash.lose_blocks(self.blocks, place, rng))
        else:
            backend.corrupt_flash(self.motes, lambda flash: flash.flip_bits(self.bits, rng))


class FlashFailure(Fault, frozen=True):
    """A fault in which calls to the motes' flash fail by chance. What the flash holds stays as it is."""

    chance: Annotated[Share, Meta(title="the chance that a call to the flash fails")]

    access: ClassVar[Access]

    def apply(self, backend: Backend, rng: random.Random) -> None:
        backend.fail_flash(self.motes, self.access, self.chance)

    def lift(self, backend: Backend) -> None:
        backend.fail_flash(self.motes, self.access, 0)


class Unreadable(FlashFailure, frozen=True):
    """A fault in which reads of the flash fail."""

    access = "read"


class Unwritable(FlashFailure, frozen=True):
    """A fault in which programs, erases and syncs of the flash fail."""

    access = "write"


class Skew(Fault, frozen=True):
    """The motes' clocks jump, and stay wrong by that much."""

    hours: Annotated[Signed, Meta(title="how far the clock jumps, either way")]

    lasts = False

    def apply(self, backend: Backend, rng: random.Random) -> None:
        backend.skew(self.motes, self.hours * HOUR_S)


def vast_skews(faults: Iterable[Fault]) -> dict[int, float]:
    """The motes whose clock jumps add up to more than `SKEW_HOURS_MAX`, each with that sum in hours."""
    sums: dict[int, float] = {}
    for fault in faults:
        if isinstance(fault, Skew):
            for mote in fault.motes:
                sums[mote] = sums.get(mote, 0) + fault.hours
    return {mote: hours for mote, hours in sums.items() if abs(hours) > SKEW_HOURS_MAX}


def refuse_vast_skew(fault: Fault, earlier: Iterable[Fault], where: str) -> None:
    if isinstance(fault, Skew) and vast_skews([*earlier, fault]).keys() & fault.motes:
        raise UserError(
            f"{where}with any earlier skews, that puts a clock over {SKEW_HOURS_MAX:,} hours out; give fewer"
        )


class ChannelFault(Fault, frozen=True):
    """The base of the faults that affect the radio links, and not the motes themselves."""

    def impair(self, channel: Channel) -> None:
        raise NotImplementedError

    def mend(self, channel: Channel) -> None:
        channel.remove(self.number)

    def apply(self, backend: Backend, rng: random.Random) -> None:
        backend.change_channel(ChannelChange(self.began(self.at_s), is_over=False))

    def lift(self, backend: Backend) -> None:
        backend.change_channel(ChannelChange(self.began(self.at_s), is_over=True))


class ChannelChange(Struct):
    """The beginning or the end of a `ChannelFault`, as plain data that can go to another process."""

    began: FaultBegan
    is_over: bool

    def __call__(self, channel: Channel) -> None:
        fault = Fault.of(self.began)
        assert isinstance(fault, ChannelFault)
        (fault.mend if self.is_over else fault.impair)(channel)


class Partition(ChannelFault, frozen=True):
    """No frame crosses between these motes and the others."""

    def impair(self, channel: Channel) -> None:
        side = frozenset(self.motes)

        def on_its_side(sender: int, links: OutLinks) -> OutLinks:
            return [link for link in links if (link[0] in side) == (sender in side)]

        channel.filter_links(self.number, on_its_side)


class Loss(ChannelFault, frozen=True):
    """More frames are lost on every link to or from these motes."""

    loss: Annotated[Share, Meta(title="the chance that a frame is lost")]

    def impair(self, channel: Channel) -> None:
        hit = frozenset(self.motes)

        def worsened(sender: int, links: OutLinks) -> OutLinks:
            return [
                (receiver, delivery * (1 - self.loss) if sender in hit or receiver in hit else delivery)
                for receiver, delivery in links
            ]

        channel.filter_links(self.number, worsened)


class Echo(ChannelFault, frozen=True):
    """Frames that these motes send may be heard a second time, later."""

    chance: Annotated[Share, Meta(title="the chance that a frame is repeated")]
    delay: Annotated[Hour, Meta(title="at most this many hours later")]

    def impair(self, channel: Channel) -> None:
        channel.duplicate(self.number, Duplication(frozenset(self.motes), self.chance, self.delay * HOUR_S))


class Fade(ChannelFault, frozen=True):
    """A fault in which every link of these motes is dead for random spells. Its `seed` follows the
    scenario's.
    """

    chance: Annotated[Share, Meta(title="the share of the time that a link is dead")]
    minutes: Annotated[Minutes, Meta(title="how long a dead spell lasts, on average")]
    seed: int

    def impair(self, channel: Channel) -> None:
        fading = Fading(self.chance, self.minutes * 60, self.seed)
        channel.filter_frames(self.number, FadingLinks(fading, frozenset(self.motes)).alive)


class Uplink(Fault, frozen=True):
    """The gateways among the motes cannot reach the office (gateways.py)."""


_CLASSES = (
    *(Destroy, Crash, Freeze, Wipe, Rollback, Corrupt, Partition, Loss, Echo, Skew, Fade),
    *(Unreadable, Unwritable, Uplink),
)
KINDS: dict[str, type[Fault]] = {kind.__name__.lower(): kind for kind in _CLASSES}
KEYS = {key: annotation for kind in KINDS.values() for key, annotation in kind.keys().items()}
COLUMNS = list(dict.fromkeys(column for kind in KINDS.values() for column in kind.columns()))
