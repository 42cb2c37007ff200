"""What the `Runner` needs of whatever hosts the motes: the simulator's `Mesh`, or a `ProcessBackend`.

The *meter* counts each mote's frames and energy, and the *record* is the run's log of events.
"""

import random
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple, Protocol

from frostline.record.events import OfferOutcome
from frostline.sim.channel import Channel
from frostline.sim.flash import Access, MemoryFlash, Snapshot


class Receipt(NamedTuple):
    """The answer to an offer of a reading, and its time: the reading's id, or why the mote refused it."""

    at_s: float
    outcome: OfferOutcome
    reading: str = ""
    refusal: str = ""


def refusal_of_stopped(at_s: float, is_destroyed: bool) -> Receipt:
    return Receipt(at_s, "refused", refusal="it is destroyed" if is_destroyed else "it is down or frozen")


class Backend(Protocol):
    """The interface of whatever runs the motes for a `Runner`.

    It counts frames in the meter that it was given, and logs a `Finalised` event whenever a mote tells its
    sensor a reading's fate. A backend may have only some of the site's motes, and then ignores the others.
    """

    def now_s(self) -> float: ...

    def advance(self, stop_s: float, next_s: float) -> float:
        """Let time pass, and return the time reached. The clock must halt at `stop_s`.

        The runner has something to do at `next_s`, and does it as soon as this returns.
        """

    def submit(
        self, mote: int, payload: bytes, done: Callable[[Receipt], None], is_urgent: bool = False
    ) -> None:
        """Offer a reading. `done` is called once, now or during a later `advance`."""

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        """Hand each running mote a frame from the drone, and yield the replies."""

    def read_meters(self) -> None:
        """Bring the meter up to date."""

    def flash_bytes(self, mote: int) -> int: ...

    def open_hour(self, low_motes: set[int], check_battery: Callable[[int], None]) -> None:
        """Begin an hour. In it, call `check_battery` whenever one of `low_motes` may have spent energy."""

    # Every kind of fault is made of the calls below.

    def stop(self, motes: Collection[int]) -> None:
        """Pause the motes. They keep their RAM, but neither run nor hear."""

    def start(self, motes: Collection[int]) -> None:
        """Let the motes run on, or boot them if they lost their RAM."""

    def power_off(self, motes: Collection[int], rng: random.Random) -> None:
        """Cut the power of stopped `motes`, which lose their RAM and any write that was not synced."""

    def destroy(self, motes: Collection[int]) -> None:
        """Remove stopped `motes` for good."""

    def arm_power_cut(self, mote: int, operations: int, rng: random.Random) -> None:
        """Arrange for the mote's power to fail during its n-th flash operation from now, where n is
        `operations`.
        """

    def save_flash(self, motes: Collection[int], label: str) -> None: ...

    def saved_flash(self, mote: int, label: str) -> Snapshot:
        """The copy of a mote's flash that was saved under `label`, or a blank flash if there is none."""

    def restore_flash(self, motes: Collection[int], label: str | None) -> None:
        """Put back the flash of `motes` as it was saved under `label`. With no such copy, the
        flash is blank.
        """

    def corrupt_flash(self, motes: Collection[int], damage: Callable[[MemoryFlash], None]) -> None:
        """Apply `damage` to the flash of each of `motes`, whether the mote is running or not."""

    def fail_flash(self, motes: Collection[int], access: Access, chance: float) -> None:
        """From now on, make each such access to these motes' flash fail with this chance."""

    def skew(self, motes: Collection[int], jump_s: float) -> None: ...

    def change_channel(self, change: Callable[[Channel], None]) -> None:
        """Apply a fault's `change` to the radio links. It must be a `ChannelChange`, so that it can go to
        other processes.
        """
