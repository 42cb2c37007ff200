"""The state that all parts of one mote's link layer share: its clock, its neighbours and its
planned steps.

A *link clock* is the clock by which a mote times its samples, and a *stamp* is that clock's time in a frame.
A sleeping radio listens only in brief *samples* of the channel, so a neighbour must *call* it at such a
moment. A *level* stands for how often a mote samples, and *standby* is the slowest.
"""

from collections.abc import Sequence
from math import inf
from typing import ClassVar, Final

from frostline.formats.cc2420 import DRONE_CHANNEL
from frostline.formats.csl import Ack, pack_ack
from frostline.mote.link.context import LinkContext
from frostline.mote.link.neighbours import percent
from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.agenda import Agenda
from frostline.mote.link_layers.csl.channels import NO_MEETINGS
from frostline.mote.link_layers.csl.jumps import Jumps
from frostline.mote.link_layers.csl.link_clock import LinkClock
from frostline.mote.link_layers.csl.peers import Peer, Peers
from frostline.mote.link_layers.csl.sampler import Sampler
from frostline.mote.link_layers.csl.timing import level_for

_MEASURED_FRAMES: Final = 8  # an estimate from fewer is not worth telling
# Of its reverse: what a link mostly delivers, if the mote listened and heard none of the neighbour's beacons
_UNHEARD_SHARE: Final = 1 / 3
_MEETS_FOR: Final = ticks(8 * 60)  # after a call, which is as long as a round mostly lasts

_LINE_BYTES_PER_FRAME = 20  # besides its own: addresses, a tick, and framing


class Station:
    """One mote's link clock, tables of neighbours, sampler and agenda."""

    clock_type: ClassVar[type[LinkClock]] = LinkClock  # a rival keeps time in another way
    peers_type: ClassVar[type[Peers]] = Peers

    def __init__(self, context: LinkContext) -> None:
        self.mote = mote = context.config.mote
        self.key = context.config.mesh_key
        self.next_key = b""  # which the drone has handed out, and the mesh may or may not be using
        self.rng = context.rng
        self.budget = context.budget
        self.links = context.neighbours
        self.clock = self.clock_type(mote)
        self.sampler = Sampler(self.clock)
        self.jumps = Jumps(self.clock, self.sampler)
        self.peers = self.peers_type(self.links, context.is_member)
        self.agenda = Agenda()
        self.line_s_per_byte = 0.0  # between the processor and its radio
        self.listened_at = -inf  # on the drone's channel, as far as an outcome has shown
        self.sounds_at = -inf  # when its latest sounding begins
        self.knows_all_until = -inf  # it has just listened to the beacons of all its neighbours
        self.awaited: dict[int, float] = {}  # by neighbour: how often it samples their meeting channel
        self.partners: dict[int, float] = {}  # by neighbour: how often that does so for this mote,
        self.meets_until = -inf  # both until then
        self.ack_note = 0
        # Of its recent acknowledgements. Where loss comes in bursts few are, however poor the links.
        self.acks_lost = 0.0
        self.last_ack = b""  # for any caller,
        self._ack_of = b"", 0, False, 0  # with this key, level, unsteadiness and note

    def line_ticks(self, frames: Sequence[bytes]) -> int:
        """The ticks that `frames` take to cross the serial line between the processor and the radio."""
        if not self.line_s_per_byte:
            return 0
        return ticks(self.line_s_per_byte * (sum(map(len, frames)) + _LINE_BYTES_PER_FRAME * len(frames)))

    def meet(self, mote: int, time: float, stamp: int, is_unsteady: bool) -> Peer | None:
        """Note a frame from `mote` that began at `time` with its clock's `stamp`. Return its record, if it
        has one.
        """
        peer = self.peers.meet(mote, time, stamp, is_unsteady or self.jumps.is_unsteady)
        if peer:
            peer.is_unsteady = is_unsteady
        if is_unsteady:
            self.jumps.note_unsteady_neighbour()
        return peer

    def agree_on(self, peer: Peer, channel: int, called_at: float) -> None:
        """Record the `channel` on which this mote and `peer` will listen for each other, as a call has named
        it.
        """
        before = peer.meeting
        if channel:
            peer.meeting, peer.meets_until = channel, called_at + _MEETS_FOR
            self.sampler.wait_on(channel, peer.meets_until)
        elif called_at > peer.meets_until:
            peer.meeting = DRONE_CHANNEL
        if peer.meeting != before and peer.mote in self.awaited:
            self.listen_for(self.awaited)

    def listen_for(self, awaited: dict[int, float]) -> bool:
        """Listen for the `awaited` neighbours, each at its period. Return whether the present samples may
        change.
        """
        self.awaited = awaited
        meetings, known = bytearray(NO_MEETINGS), self.peers.table
        for mote, period_s in awaited.items():
            if peer := known.get(mote):
                meetings[peer.meeting] = min(meetings[peer.meeting], level_for(period_s))
        return self.sampler.meet_on(bytes(meetings), self.meets_until)

    def meeting_level(self, peer: Peer) -> int:
        """How often `peer` now samples the channel that it has agreed with this mote, as a level, or 0 if
        none is agreed.
        """
        period_s = self.partners.get(peer.mote)
        return level_for(period_s) if period_s and self.clock.now < self.meets_until else 0

    def report_on(self, mote: int) -> int:
        """The percentage of the frames of `mote` that this mote hears, or 0 if that is unknown."""
        link = self.links[mote]
        return percent(link.prr_in) if link.sent > _MEASURED_FRAMES else 0

    def take_report(self, mote: int, percent_out: int) -> None:
        link = self.links.table.get(mote) or self.links.meet(mote)
        if link is None:  # a peer may outlast its link in a full table
            return
        if percent_out and percent_out / 100 != link.reported:
            link.take_report(percent_out / 100)
        elif link.best:
            link.frames, link.silent_hours = link.frames + 1, 0
            return
        if percent_out and link.sent < _MEASURED_FRAMES / 2:  # until it is measured, it is as its reverse
            share = _UNHEARD_SHARE if self.clock.now < self.knows_all_until else 1.0
            link.note_burst(_MEASURED_FRAMES * share * link.reported, _MEASURED_FRAMES)
        link.note_burst(0, 0)  # a call that is lost leaves no trace, so one that comes shows nothing

    def ack(self) -> bytes:
        """The acknowledgement frame with which the radio is to answer the next call, whoever makes it."""
        key, level, is_unsteady, note = of = (
            self.key,
            self.sampler.level,
            self.jumps.is_unsteady,
            self.ack_note,
        )
        if of != self._ack_of:
            self.last_ack, self._ack_of = pack_ack(key, self.mote, Ack(level, is_unsteady, None, 0, note)), of
        return self.last_ack

    def ack_for(self, caller: int, stamp: int) -> bytes:
        ack = Ack(self.sampler.level, self.jumps.is_unsteady, stamp, self.report_on(caller), self.ack_note)
        return pack_ack(self.key, self.mote, ack)
