"""The part of the survey's settings and keys (survey.py) that is in a mote's ROM."""

from dataclasses import dataclass

from frostline.formats.limits import DIRECT, FLASH_BYTES, PAYLOAD_BYTES, quorum_of
from frostline.formats.named import named
from frostline.formats.stripes import most_in_a_quarter, stripe_in_service, stripe_of


@named(
    "mote deployed readings_per_hour mesh_key own_key stripes stripe quorum window_s holders "
    "has_default_quorum link_layer shape flash_bytes record_bytes"
)
@dataclass(frozen=True, slots=True)
class MoteConfig:
    """All that a mote is provisioned with, in its ROM. It holds no other mote's key."""

    mote: int
    deployed: int
    readings_per_hour: int
    mesh_key: bytes  # the first. Stripes and batches' digests keep to it when that of frames has changed
    own_key: bytes
    stripes: int
    stripe: int
    quorum: int  # of one stripe
    window_s: int
    holders: int
    has_default_quorum: bool
    link_layer: str = DIRECT
    # Of a batch: its symbols, the bytes in one, and those in a coefficient. Without it, a mote works it out.
    shape: tuple[int, int, int] | None = None
    flash_bytes: int = FLASH_BYTES
    record_bytes: int = PAYLOAD_BYTES

    @property
    def is_added(self) -> bool:
        """Whether it came after the deployment."""
        return self.mote >= self.deployed

    @property
    def stripe_motes(self) -> int:
        return -(-self.deployed // self.stripes)

    @property
    def stripe_readings_per_hour(self) -> int:
        return -(-self.readings_per_hour // self.stripes)

    def stripe_of(self, mote: int) -> int:
        return stripe_of(self.mesh_key, self.stripes, mote)

    def spread_against(self, in_service: int) -> int:
        """The number whose quarter a seal must exceed, with so many motes in service in all stripes.

        A roll call retires no motes unless a quorum is left. A chosen quorum can leave smaller stripes than
        the default does, and a quarter's share of those varies too much for `stripe_in_service`.
        """
        usual = stripe_in_service(in_service, self.stripes)
        if in_service >= quorum_of(self.readings_per_hour):
            return usual
        return max(usual, 4 * most_in_a_quarter(in_service, self.stripes))
