"""What a mote knows of when each neighbour (*peer*) listens, and how it learns that from the neighbour's
frames.

A *link clock* is the clock by which a mote times its samples, and a *stamp* is that clock's time in a frame.
A neighbour is *lost* while it does not answer calls.
"""

from collections.abc import Callable, Sequence
from math import inf
from typing import Final

from frostline.formats.ordering import dict_in_order
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.channels import LinkChannels
from frostline.mote.link_layers.csl.clock_model import BARE, ClockModel
from frostline.mote.link_layers.csl.timing import REBOOT_ERROR, ROUNDING, STANDBY, guard_after, signed

PEERS_MAX: Final = 24  # which is what the RAM has room for
_PRESUMED_ALIVE: Final = ticks(10 * 3_600)
_HOPE_MIN: Final = 1 / 3
_CONFIRMED_WITHIN: Final = ticks(10 * 60)  # a second stamp that late says too little of the first
_NO_NEWS: Final = ticks(1)  # and one that soon says nothing of a rate


class Peer:
    """What this mote knows of one neighbour's clock and listening. All times are on this mote's
    link clock.
    """

    def __init__(self, mote: int, clock: ClockModel) -> None:
        self.mote = mote
        self.clock = clock
        self.stray: tuple[float, float] | None = None  # the time and offset of a stamp that did not fit
        self.placed_at = clock.at  # when it was met, or last found elsewhere than foreseen
        self.heard_at = clock.at
        self.level = STANDBY  # as it said then
        self.is_unsteady = False  # likewise
        self.was_in_tree = False  # when it last answered, as the only link across a neck always is
        self.is_shifted = False  # by a jump of this mote's clock, since it was last heard
        self.session = -1  # of its last beacon
        self.followed_until = -inf  # its series is being followed, so its calling beacons are no news
        self.failures = 0  # series of calls in a row that it has not answered
        self.lost_at = self.held_until = -inf  # the first of those ended; no other begins
        self.keep_alive_at = inf
        self.asked_at = -inf  # when that was set
        self.called_at = -inf
        self.sequence_out = 0
        self.sequence_in = -1  # of the last call whose messages were delivered
        self.sequence_in_at = -inf
        self.reply_times: list[float] = []  # at which it samples for a reply to its last call
        self.reply_channel = 0
        self.channels = LinkChannels()
        self.meeting = 0  # a channel that both ends sample too, unless they are on standby,
        self.meets_until = -inf  # until then
        self.awake_until = -inf  # it has just sounded, and samples every channel until then
        self.is_uninvited = False  # to this mote's coming sounding

    def hope(self, now: float) -> float:
        """The fraction of the usual effort that calls to this lost neighbour are still worth.

        It falls with time, since a neighbour that has long been lost is probably dead.
        """
        lost_for = now - self.lost_at if self.failures else 0.0
        return max(_PRESUMED_ALIVE / max(lost_for, _PRESUMED_ALIVE), _HOPE_MIN)


class Peers:
    """The timing records of all neighbours: one `Peer` for each link of the neighbour table."""

    def __init__(self, links: NeighbourTable, is_member: Callable[[int], bool]) -> None:
        self._is_member = is_member
        links.capacity = PEERS_MAX
        self.links = links
        self.wander = BARE
        self.doubted_at = -inf  # when this mote's clock last may have jumped
        self.own_jump_until = -inf  # after a sweep, in which it may learn by how much
        self._jump = 0.0  # by which a neighbour's clock was last found to be off,
        self._jumped_between = inf, -inf  # between its last two stamps
        self.table: dict[int, Peer] = dict_in_order()
        self.on_doubt: Callable[[float], None] = _ignore

    def meet(self, mote: int, time: float, stamp: float, expects_jump: bool = False) -> Peer | None:
        """Update the record of `mote` from a frame that began at `time` and carried its clock's `stamp`.

        Return the record, or None if the table has no room for it.
        """
        offset = signed(stamp - time)
        peer = self.table.get(mote)
        if peer is None:
            lost = [other for other in self.links.table if other in self.table and self.table[other].failures]
            if self.links.meet(mote, lost) is None:
                return None
            for gone in [other for other in self.table if other not in self.links.table]:
                del self.table[gone]
            peer = self.table[mote] = Peer(mote, ClockModel(time, offset, self.wander))
        elif not self._take_stamp(peer, time, offset, expects_jump):
            return peer
        peer.heard_at, peer.failures, peer.is_shifted = time, 0, False
        return peer

    def make_room_for(self, sender: int) -> None:
        """Free a place in a full table for `sender`, which is searching or has had its call acknowledged.

        The neighbour outside the round's tree that has been silent longest is dropped.
        """
        links = self.links.table
        if sender not in links and len(links) >= PEERS_MAX:
            spared = self._across_a_neck()
            del links[min([mote for mote in links if mote not in spared], key=self._claim_of)]

    def _claim_of(self, mote: int) -> tuple[bool, float]:
        peer = self.table.get(mote)
        return (peer.was_in_tree and self._is_member(mote), peer.heard_at) if peer else (False, -inf)

    def note_tree(self, motes: Sequence[int]) -> None:
        for mote, peer in self.table.items():
            peer.was_in_tree = mote in motes or (peer.was_in_tree and self.is_lost(peer))

    def _across_a_neck(self) -> list[int]:
        """The neighbours that seem to lie across a bottleneck, since they have few neighbours in common with
        this mote.

        They must stay in the table. If both ends forget such a link, nothing finds it again.
        """
        shared = {mote: link.shared for mote, link in self.links.table.items() if link.shared >= 0}
        usual = sorted(shared.values())[len(shared) // 2] if shared else 0
        return [mote for mote in shared if 2 * shared[mote] < usual and self.is_kept(mote)]

    def _take_stamp(self, peer: Peer, time: float, offset: float, expects_jump: bool) -> bool:
        """Update the model of a neighbour's clock from one stamp, and return whether the stamp was believed.

        A stamp that does not fit may be a replay, so a link that works waits for a second one.
        """
        if 0 <= time - peer.clock.at < _NO_NEWS and abs(signed(offset - peer.clock.offset)) < ROUNDING:
            pass
        elif peer.clock.could_be(time, offset):
            peer.clock.observe(time, offset)
        elif abs(signed(offset - peer.clock.offset_at(time))) < REBOOT_ERROR:
            peer.clock.restart(time, offset)
        elif expects_jump or peer.failures or _agrees(peer.stray, time, offset):
            self._restart(peer, time, offset, expects_jump)
        else:
            peer.stray = time, offset
            return False
        peer.stray = None
        return True

    def believe_stray(self, peer: Peer) -> None:
        """Accept the stamp from `peer` that did not fit its known clock, since it no longer answers at the
        old timing.
        """
        if peer.stray:
            self._restart(peer, peer.stray[0], peer.stray[1], False)
            peer.stray = None

    def _restart(self, peer: Peer, time: float, offset: float, is_expected: bool) -> None:
        """Start the model of a neighbour's clock afresh, after a stamp has shown a jump.

        Either mote's clock may have jumped, and only the other neighbours can show which.
        """
        self._jump, self._jumped_between = signed(offset - peer.clock.offset_at(time)), (peer.heard_at, time)
        if time < self.own_jump_until:
            self._follow_own_jump(peer, self._jump)
        elif not is_expected:
            self.on_doubt(peer.heard_at)
        peer.clock.restart(time, offset)
        peer.placed_at = max(time, self.doubted_at)

    def _follow_own_jump(self, found: Peer, jump: float) -> None:
        """Move the predicted clocks of all lost neighbours by `jump`, since it seems to be this mote's clock
        that jumped.
        """
        self.own_jump_until = -inf
        # Only a stamp bears this mote's clock out, from one that has not been placed anew since the doubt.
        known = [peer for peer in self.table.values() if peer.placed_at < self.doubted_at]
        is_alone = all(peer.clock.at <= self.doubted_at for peer in known)
        for peer in self.table.values():
            if peer is not found and (peer.failures or (is_alone and peer in known)):
                peer.clock.shift(jump)
                peer.is_shifted = True

    def shared_jump(self, peer: Peer) -> float:
        """How far to assume that this lost neighbour's clock has jumped, in the present series of calls, or
        0.

        Clocks may jump together. So if another neighbour's did when this one was lost, every second series
        assumes the same jump, unless its predicted clock has been moved by that already.
        """
        after, before = self._jumped_between
        is_tried = peer.failures > 0 and peer.failures % 2 == 0 and not peer.is_shifted
        return self._jump if is_tried and peer.heard_at < before and peer.lost_at > after else 0.0

    def is_kept(self, mote: int) -> bool:
        """Whether the link to `mote` is good enough to be worth keep-alive calls while nothing
        else uses it.
        """
        link = self.links[mote]
        return self.links.is_sound_asleep(mote) or (link.has_fallen and 2 * link.asleep_share > 1)

    def is_lost(self, peer: Peer) -> bool:
        """Whether `peer` has stopped answering, and is still worth looking for.

        One that the drone has struck off the roster is not. It must call by itself.
        """
        return peer.failures > 0 and self.is_kept(peer.mote) and self._is_member(peer.mote)

    def lost(self, failures: int = 1) -> list[Peer]:
        return [peer for peer in self.table.values() if peer.failures >= failures and self.is_lost(peer)]


def _agrees(stray: tuple[float, float] | None, time: float, offset: float) -> bool:
    if stray is None or not 0 < time - stray[0] < _CONFIRMED_WITHIN:
        return False
    return abs(signed(offset - stray[1])) <= guard_after(time - stray[0])


def _ignore(what: float) -> None:
    pass
