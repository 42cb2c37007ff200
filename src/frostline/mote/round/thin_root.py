"""The root of a round whose motes store thin shares. It also chooses how thick those are."""

from frostline.formats.share import HEAD_BYTES_MAX, WIDTH_BYTES_MAX
from frostline.mote import thin_bound
from frostline.mote.events import Obstacle, Telemetry
from frostline.mote.round.pacing import Pacing
from frostline.mote.round.root import Root, SealRule
from frostline.mote.thin_bound import Plan


class ThinRoot(Root):
    """`rule.strategy` must be `Thin`. The root's flash stands for that of any mote.

    A full batch may cost a mote `most_bytes` if it is to seal. A round that would need more only stores, and
    thinly. The whole share, with its head, takes at most `room_bytes`.
    """

    def __init__(
        self,
        nonce: int,
        previous: int,
        rule: SealRule,
        pacing: Pacing,
        telemetry: Telemetry,
        most_bytes: int,
        room_bytes: int,
    ) -> None:
        super().__init__(nonce, previous, rule, pacing, telemetry)
        self._most_bytes = most_bytes
        self._room_bytes = room_bytes

    def _sealing(self, indexed: int, most_bytes: int) -> Plan | None:
        rule = self._rule
        absent = rule.quorum - 1 - self._blind_allowed
        return thin_bound.choose_with_slack(indexed, absent, rule.shape, rule.quorum, most_bytes)

    def _cheapest(self, indexed: int, blind_allowed: int) -> int:
        return (
            self._sealing(indexed, self._most_bytes) or thin_bound.thinnest(indexed, self._rule.shape)
        ).number

    def _with_room(self, indexed: int, blind_allowed: int, usual: int) -> int | None:
        """Room for trouble may cost half as much flash again."""
        rule = self._rule
        most_bytes = min(self._most_bytes, 3 * Plan(indexed, rule.shape, usual).batch_bytes // 2)
        plan = thin_bound.choose(indexed, blind_allowed, rule.shape, rule.quorum, most_bytes)
        return plan.number if plan else None

    def _motes_per_row_unsealed(self, indexed: int) -> int:
        rule = self._rule
        roster = rule.electorate.members
        return thin_bound.choose_unsealed(indexed, roster, rule.shape, rule.quorum, self._most_bytes).number

    def _flash_batches(self, indexed: int, motes_per_row: int) -> int:
        each_bytes = Plan(indexed, self._rule.shape, motes_per_row).batch_bytes + WIDTH_BYTES_MAX
        return min(self._pacing.flash_batches, max(self._room_bytes - HEAD_BYTES_MAX, 0) // each_bytes)

    def _shortage(self) -> Obstacle:
        rule, indexed = self._rule, max(self._report.indexed, 1)
        plan = self._sealing(indexed, thin_bound.PART_BYTES_MAX)
        if plan and not self._sealing(indexed, self._most_bytes):
            has_enough = self._has_enough_members(rule.spare_holders(indexed, plan.number))
            return Obstacle.FLASH_FULL if has_enough else super()._shortage()
        return super()._shortage()
