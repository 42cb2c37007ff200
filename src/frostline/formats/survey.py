"""The survey's settings and keys: what the drone carries, and the part of it in each mote's ROM."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from functools import lru_cache

from frostline.formats.config import MoteConfig
from frostline.formats.limits import (
    BLOCK_BYTES,
    DEFAULT_HOLDERS,
    DEFAULT_WINDOW_HOURS,
    DIRECT,
    FLASH_BYTES,
    FRAME_BYTES,
    FRAMES_PER_HOUR,
    HOUR_S,
    MESH_KEY_BYTES,
    MOTES_MAX,
    PAYLOAD_BYTES,
    SOURCES_MAX,
    WINDOW_S,
    ids_max,
    mac,
    quorum_of,
)
from frostline.formats.stripes import (
    UNSTRIPED_MOTES_MAX,
    stripe_of,
    stripe_quorum,
    stripes_for,
)
from frostline.formats.windows import Lengthening, Windows

__all__ = [
    "BLOCK_BYTES", "DEFAULT_HOLDERS", "DEFAULT_WINDOW_HOURS", "DIRECT", "FLASH_BYTES", "FRAMES_PER_HOUR",
    "FRAME_BYTES", "HOUR_S", "MESH_KEY_BYTES", "MOTES_MAX", "PAYLOAD_BYTES", "SOURCES_MAX", "WINDOW_S",
    "MoteConfig", "Survey", "ids_max", "mac", "quorum_of",
]  # fmt: skip


@lru_cache(maxsize=1 << 15)  # a decode needs a source's key for every reading
def _key_of(master_key: bytes, mote: int) -> bytes:
    return mac(master_key, b"mote", mote.to_bytes(4), 32)


@lru_cache(maxsize=4)  # so that simulated motes share one copy
def _mesh_key_of(master_key: bytes, epoch: int) -> bytes:
    return mac(master_key, b"mesh", epoch.to_bytes(8 if epoch >> 32 else 4) if epoch else b"", MESH_KEY_BYTES)


@dataclass(frozen=True, slots=True)
class Survey:
    """A survey's settings and master key, as the drone carries them.

    Every other key derives from `master_key`, which no mote holds.
    """

    name: str
    deployed: int
    readings_per_hour: int
    protocol: str
    master_key: bytes
    window_hours: int = DEFAULT_WINDOW_HOURS
    chosen_quorum: int | None = None  # in place of the default
    holders: int = DEFAULT_HOLDERS
    link_layer: str = DIRECT
    start_unix_s: int | None = None  # hour 0 of a survey on real devices
    clock_speed: float = 1.0  # on their clocks, survey seconds to a real one
    added: int = 0  # motes provisioned after the deployment, whose ids follow those of the others
    depths_m: tuple[float, ...] = ()  # of a probe's sensors, if the payloads are its profiles (probe.py)
    testbed_start_unix_s: int | None = None  # the date given to hour 0 in the testbed. No clock follows it
    shape: tuple[int, int, int] | None = None  # of a batch, if not the one that suits the number deployed
    flash_bytes: int = FLASH_BYTES  # of each mote
    record_bytes: int = PAYLOAD_BYTES  # of the mean payload without its trailing zeros, for sizing the flash
    is_former: bool = False  # a release up to 0.3.0 made it. Its stripes stay, and `shape` is that release's
    first_window_hours: int | None = None  # that motes are provisioned with, once `survey change` has run
    lengthenings: tuple[Lengthening, ...] = ()  # of that window. The archive has them, and no file

    @property
    def hour_0_unix_s(self) -> int | None:
        return self.testbed_start_unix_s if self.start_unix_s is None else self.start_unix_s

    @property
    def motes(self) -> int:
        """How many mote ids have been given out: those `deployed` at first, and those added since."""
        return self.deployed + self.added

    @property
    def window_s(self) -> int:
        """The window that the motes are sized for. After a change, `windows` has what is promised."""
        return self.window_hours * HOUR_S

    @property
    def windows(self) -> Windows:
        return Windows((self.first_window_hours or self.window_hours) * HOUR_S, self.lengthenings)

    @property
    def quorum(self) -> int:
        return self.chosen_quorum or quorum_of(self.readings_per_hour)

    @property
    def stripes(self) -> int:
        if self.deployed <= UNSTRIPED_MOTES_MAX and not self.is_former:
            return 1
        return stripes_for(self.readings_per_hour, self.deployed)

    @property
    def stripe_quorum(self) -> int:
        return stripe_quorum(self.quorum, self.stripes)

    def stripe_of(self, mote: int) -> int:
        return stripe_of(self.mesh_key, self.stripes, mote)

    def is_quorum(self, motes: Collection[int]) -> bool:
        """Whether these distinct motes make a quorum.

        In a very large survey, each of its groups of motes (*stripes*) must have its part too.
        """
        if len(motes) < self.quorum or self.stripes == 1:
            return len(motes) >= self.quorum
        counts = Counter(map(self.stripe_of, motes))
        return all(counts[stripe] >= self.stripe_quorum for stripe in range(self.stripes))

    @property
    def mesh_key(self) -> bytes:
        """The first mesh key, with which every mote is provisioned."""
        return self.mesh_key_of(0)

    def mesh_key_of(self, epoch: int) -> bytes:
        """The mesh key with this version number (`epoch`), derived from the master key."""
        return _mesh_key_of(self.master_key, epoch)

    def key_of(self, mote: int) -> bytes:
        return _key_of(self.master_key, mote)

    def config_of(self, mote: int) -> MoteConfig:
        return MoteConfig(
            mote=mote,
            deployed=self.deployed,
            readings_per_hour=self.readings_per_hour,
            mesh_key=self.mesh_key,
            own_key=self.key_of(mote),
            stripes=self.stripes,
            stripe=self.stripe_of(mote),
            quorum=self.stripe_quorum,
            window_s=self.window_s,
            holders=self.holders,
            has_default_quorum=self.quorum == quorum_of(self.readings_per_hour),
            link_layer=self.link_layer,
            shape=None if self.is_former else self.shape,
            flash_bytes=self.flash_bytes,
            record_bytes=self.record_bytes,
        )
