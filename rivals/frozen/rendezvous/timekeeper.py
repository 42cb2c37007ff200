"""Keeping step: whose mesh time a mote takes, and what a step does to all that it knows of its neighbours."""

from typing import Final

from frostline.mote.link.layer import LinkContext
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.orders import (
    FOREVER,
    Sampling,
    ticks,
)
from frostline.rivals.rendezvous.contact import Contact
from frostline.rivals.rendezvous.exchange import Exchanger
from frostline.rivals.rendezvous.header import (
    LinkHeader,
)
from frostline.rivals.rendezvous.mesh_time import (
    DOUBTED_BITS,
)
from frostline.rivals.rendezvous.search import (
    Searches,
)

CONTACTS_MAX: Final = NEIGHBOURS_MAX + 8  # callers that the table of links has no room for are answered too
WIDER: Final = 3  # times the guard, for a neighbour that may have missed a round
WIDE_GUARD: Final = ticks(0.05)  # the least such guard; a greater difference is not one of drift alone
CALL_BACK: Final = ticks(15)  # calls that many motes make for one reason are spread over so long
OTHER_TIME: Final = ticks(0.01)  # a neighbour that is further off is missed by the usual guard
_SURER: Final = 4  # times, which a neighbour's error must exceed another's by, for it to take that one's time


class Timekeeper(Exchanger):
    """The table of contacts, and the steps of mesh time."""

    def __init__(self, context: LinkContext) -> None:
        super().__init__(context)
        self.contacts: dict[int, Contact] = {}
        self._rng = context.rng
        self._calling: dict[int, Contact] = {}  # those that may have something waiting
        self._searches = Searches(context.rng)
        self._samplings: tuple[Sampling, ...] = ()  # empty when they must be worked out again
        self._is_booting = True
        self._round_until = -FOREVER  # FOREVER while it is in one
        self._reference = -1  # the neighbour against which it is measuring its rate
        self._last_step = 0.0  # since its last round began
        self._has_agreed_start = False  # and has taken no step since
        self._tree_motes = 0  # in the tree, if it was the root of its last round
        self._sealed_at = 0  # when it last took the time of a majority

    @property
    def _is_in_round(self) -> bool:
        return self._round_until == FOREVER

    def _contact(self, mote: int) -> Contact:
        if peer := self.contacts.get(mote):
            return peer
        if len(self.contacts) >= CONTACTS_MAX:
            table = self._neighbours.table
            least = min(self.contacts.values(), key=lambda p: (p.is_in_round, p.mote in table, p.heard_at))
            del self.contacts[least.mote]
            self._calling.pop(least.mote, None)
        self.contacts[mote] = peer = Contact(mote)
        if self._is_booting and not self.time.is_lost:
            peer.first_at = 0  # when all clocks agreed
        return peer

    def _call_later(self, peer: Contact, delay: int) -> None:
        peer.wants_call = True
        self._calling[peer.mote] = peer
        if not peer.has_frames:
            peer.not_before = self.now + delay
            peer.is_planned = False

    def failures(self, neighbour: int) -> int:
        return self.contacts[neighbour].failures if neighbour in self.contacts else 0

    def expects_jumps(self) -> bool:
        return self.jumps.is_expected

    def note_unheard(self) -> None:
        """Its clock may have jumped by too little to notice. It sweeps just once, since it may be alone."""
        if not self.time.is_lost:
            self.time.is_lost = True
            self._searches.lose_time(self.now, has_jumped=False)
            for peer in self.contacts.values():
                peer.forget_time()
            self.has_news = True

    def _is_in_step(self, peer: Contact) -> bool:
        return not peer.is_lost and abs(peer.offset) < WIDER * self.time.error(self.now)

    def _keeps_other_time(self, peer: Contact) -> bool:
        return abs(peer.offset) > OTHER_TIME and not self.time.is_lost and not peer.is_lost

    def wants_time_of(self, peer: Contact, header: LinkHeader) -> bool:
        """Between rounds a mote takes the time of a neighbour that is far surer of it."""
        if self._is_in_round or header.error_bits >= DOUBTED_BITS or self.jumps.is_unsteady:
            return False
        if self._searches.is_cut_off and self._tree_motes == 1 and self._keeps_other_time(peer):
            return True  # it has no group to leave behind
        if self._searches.is_cut_off and not self.time.is_lost and abs(peer.offset) > WIDE_GUARD:
            return False  # it would leave its group behind, whereas a round brings them all over
        if self.time.knows_rate or not header.knows_rate:
            return header.error_bits + 2 < self.time.error_bits(self.now)
        return peer.mote == self._reference or self._reference < 0 or self.failures(self._reference) > 0

    def take_time_of(self, peer: Contact, header: LinkHeader) -> None:
        """Two neighbours' times differ a little, so a rate must be measured against one of them."""
        is_reference = peer.mote == self._reference
        if not is_reference and not self.time.knows_rate:
            self.time.is_lost = True
        self._reference = peer.mote if header.knows_rate else -1
        knew_rate = self.time.knows_rate
        self._step(peer.offset, peer.error, is_reference)
        has_learnt_rate = self.time.knows_rate and not knew_rate
        for other in self.contacts.values():
            is_stale = other.heard_at > -FOREVER and other.error > max(_SURER * peer.error, OTHER_TIME)
            lacks_rate = has_learnt_rate and not other.knows_rate
            if other.is_lost or ((is_stale or lacks_rate) and not other.failures):
                self._call_later(other, self._rng.randrange(CALL_BACK))

    def _step(
        self, step: float, error: float, is_reference: bool = False, shift: float | None = None
    ) -> None:
        """With a `shift` the new rate is given. Otherwise it is learnt from the steps."""
        if self.jumps.is_unsteady:  # it stays lost, so that nobody takes a time that may have jumped
            return
        is_far = abs(step) > WIDE_GUARD
        self._last_step = step
        if shift is None:
            self.time.step(self.now, step, error, is_reference or self._has_agreed_start)
        else:
            self.time.adopt(self.now, step, shift)
        self._has_agreed_start = False
        self._samplings = ()
        for peer in self.contacts.values():
            peer.is_planned = False
            peer.drift = None
            if is_far:  # so it may have been this mote's time that was wrong
                peer.failures = min(peer.failures, 1)
            if peer.heard_at > -FOREVER:
                peer.offset -= step
