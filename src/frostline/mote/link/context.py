"""What a mote hands its link layer at a boot."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from frostline.coding.primitives import Random
from frostline.mote.link.neighbours import NeighbourTable

if TYPE_CHECKING:
    from frostline.formats.config import MoteConfig
    from frostline.mote.link.budget import TxBudget


class LinkContext:
    """What a link layer may use of its mote."""

    def __init__(
        self,
        config: "MoteConfig",
        rng: Random,
        budget: "TxBudget",
        neighbours: NeighbourTable,
        is_first_boot: bool,
        is_member: Callable[[int], bool],
        members: Callable[[], int],
    ) -> None:
        self.config = config
        self.rng = rng
        self.budget = budget
        self.neighbours = neighbours
        self.is_first_boot = is_first_boot
        self.is_member = is_member  # of the roster
        self.members = members  # how many there are, with any that were added since this mote was deployed
