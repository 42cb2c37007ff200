"""What a daemon asks of its mote, beyond the calls of `mote.ports`. It is the same on either store."""

from collections.abc import Callable
from typing import Protocol

from frostline.formats.records import OwnerRecord
from frostline.formats.survey import MoteConfig
from frostline.mote.events import Telemetry
from frostline.mote.link.transceiver import Transceiver
from frostline.mote.ports import SleepingMote
from frostline.mote.round.election import RootElection
from frostline.mote.time.clock import Clock
from frostline.mote.time.stamps import Stamper


class HostedState(Protocol):
    """What is on the mote's flash. The calls that write may raise `OSError`."""

    clock: Clock
    down_s: float  # before this boot, by the hardware clock. It is negative if that has gone back
    roster_version: int
    is_on_another_board: bool  # then it is disowned for this boot, and its flash does not say so

    @property
    def owner(self) -> OwnerRecord | None: ...
    @property
    def is_disowned(self) -> bool: ...
    @property
    def saved_setting(self) -> int | None:
        """The clock's, as it was last written with success."""

    def save_setting(self) -> None: ...
    def write(self, record: OwnerRecord, sync: bool = False) -> object: ...
    def room_bytes(self) -> int: ...


class HostedSource(Protocol):
    """The mote's own readings. A question about one raises `OSError` if the flash will not answer it."""

    @property
    def stamps(self) -> Stamper: ...
    @property
    def pending_count(self) -> int: ...
    def is_pending(self, reading: str) -> bool: ...
    def is_sealed(self, reading: str) -> bool:
        """As far as the flash still has it."""

    def note_refusal(self, reason: str, ago_s: float) -> None: ...
    def expire_only_before(self, timestamp: int) -> None: ...


class HostedMote(SleepingMote, Protocol):
    config: MoteConfig
    clock: Clock
    radio: Transceiver
    election: RootElection
    telemetry: Telemetry

    @property
    def state(self) -> HostedState: ...
    @property
    def source(self) -> HostedSource: ...
    @property
    def is_flash_failing(self) -> bool: ...
    def submit_reading(
        self, payload: bytes, clock_s: float, ago_s: float = 0.0, will_retry: bool = False
    ) -> str: ...
    def doubt_clock(self) -> None: ...
    def attach_board(self, answer: Callable[[bytes], bytes]) -> None: ...
    def attach_to_health(self, attachment: bytes) -> None: ...
