"""Keeping in step with neighbours that nothing else calls, and calling those that have fallen silent.

To call a sleeping neighbour, a mote must know when that neighbour listens. The less exactly it knows, the
*wider* the call must be, and the more it costs. So an idle link gets an empty call before the two clocks
drift far apart.

A *lost* neighbour, which has stopped answering, gets such calls too. They are all that finds it again after a
fade, a pause, an outage or a partition. Calls that meet nobody are paid from a token bucket, so dead
neighbours cost little. The bucket is filled when there is a reason to think them in reach.
"""

from math import inf
from typing import Final

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.mote.link.orders import ticks
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.link_layers.csl.outbox import Outbox
from frostline.mote.link_layers.csl.peers import Peer
from frostline.mote.link_layers.csl.station import Station
from frostline.mote.link_layers.csl.timing import STANDBY_PERIOD

_IDLE: Final = ticks(100 * 60)  # longer than two rounds, so that a link which they use needs no more
_RETRY_MIN: Final = ticks(60)
_RETRY_MAX: Final = ticks(20 * 60)  # so that several fit into the 90 minutes of promise 7
_RETRY_SHARE: Final = 0.5  # of the time for which the neighbour has been silent
_HELD_SHARE: Final = 0.25  # of that wait, in which frames for the neighbour are dropped
_CALL_LOST_WITHIN: Final = ticks(3 * 60)  # by when the beacons that answer a sweep are over
_JITTER: Final = 0.25  # so that one end of a link calls before the other
GUARD_FREE: Final = ticks(0.008)  # which a call may have though the bucket is empty
_GUARD_FREE_WHEN_LOST: Final = ticks(0.001)
_BUCKET: Final = STANDBY_PERIOD  # beyond which a sweep would have been cheaper
_RATE: Final = 0.25 / 3_600  # of the time, which is 13 mJ an hour


class KeepAlive:
    """Queues empty calls to neighbours that are idle or lost, to keep or regain their timing."""

    def __init__(self, station: Station, outbox: Outbox) -> None:
        self.due_at = -inf
        self._in_reach_until = -inf  # the lost are then worth a call, though a sweep has nearly spent it
        self._station = station
        self._outbox = outbox
        self._bucket = TokenBucket(_BUCKET, _RATE)
        self._bucket.spend(0, _BUCKET)

    def widest_guard(self, peer: Peer) -> float:
        """The largest error in the timing of `peer`, in ticks either way, that a call can afford to allow
        for.

        The token bucket is shared among all lost neighbours, and one call takes at most half of its
        neighbour's part.
        """
        tokens = self._bucket.tokens(int(self._station.clock.now))
        free = _GUARD_FREE_WHEN_LOST if peer.failures > 1 else GUARD_FREE
        return max(tokens / (4 * max(len(self._station.peers.lost()), 1)), free)

    def renew(self) -> None:
        self._bucket.fill()

    def call_lost(self, since: float = -inf) -> None:
        """Soon call each neighbour that was lost after `since`, because it is likely to be in reach again."""
        for peer in self._station.peers.lost():
            if peer.lost_at >= since:
                self.renew()
                self._in_reach_until = self._station.clock.now + _CALL_LOST_WITHIN
                self.call_within(peer, _CALL_LOST_WITHIN)

    def note_unanswered(self, peer: Peer, window: int) -> None:
        if peer.failures > 1 or window > 2 * GUARD_FREE:
            self._bucket.spend(int(self._station.clock.now), window)

    def note_failure(self, peer: Peer) -> None:
        """Record that `peer` has not answered, and schedule the next try.

        The longer a neighbour has been lost, the more seldom it is called, for any reason.
        """
        now = self._station.clock.now
        if not peer.failures:
            peer.lost_at = now
        peer.failures += 1
        self._station.peers.believe_stray(peer)
        wait = min(_RETRY_SHARE * (now - peer.lost_at), _RETRY_MAX / peer.hope(now))
        peer.held_until = now + _HELD_SHARE * wait
        self.call_within(peer, max(wait, _RETRY_MIN))

    def call_within(self, peer: Peer, wait: float) -> None:
        """Schedule an empty call to `peer` within `wait`, unless it is heard first."""
        station = self._station
        peer.asked_at = station.clock.now
        peer.keep_alive_at = station.clock.now + wait * (1 - _JITTER * station.rng.random())
        self.due_at = min(self.due_at, peer.keep_alive_at)

    def call_back(self, peer: Peer, wait: float, tries: int = 0) -> None:
        """Schedule a call to `peer` within `wait`, however poor the link seems, since it may only be
        unmeasured.

        `tries` limits how often it is tried, as in a `Parcel`.
        """
        queue = self._outbox.queue_for(peer.mote)
        if not (queue.parcels or (tries and queue.is_keep_alive)):
            queue.is_keep_alive, queue.tries_max = True, tries
            queue.not_before = self._station.clock.now + wait

    def _is_worth_a_call(self, peer: Peer) -> bool:
        """Whether `peer` is lost, and the token bucket can pay for a call that is wide enough to find it.

        It is better to save up for that than to make narrow calls, which cost nearly as much.
        """
        needed = min(peer.clock.error_at(self._station.clock.now), GUARD_FREE)
        return self._station.peers.is_lost(peer) and self.widest_guard(peer) >= needed

    def poll(self) -> None:
        station = self._station
        now = station.clock.now
        self.due_at = now + _RETRY_MAX
        for mote, peer in station.peers.table.items():
            if peer.heard_at > peer.asked_at:
                peer.asked_at = peer.heard_at
                peer.keep_alive_at = peer.heard_at + _IDLE * (1 - _JITTER * station.rng.random())
            if peer.keep_alive_at >= self.due_at or not station.peers.is_kept(mote):
                continue
            if peer.keep_alive_at <= now + TICKS_PER_S:
                self.call_within(peer, _RETRY_MAX / peer.hope(now))
                is_wanted = not peer.failures or self._is_worth_a_call(peer)
                is_urgent = peer.failures > 0 and now <= self._in_reach_until and station.budget.bulk_left()
                if is_wanted and (is_urgent or not station.budget.is_nearly_spent):
                    queue = self._outbox.queue_for(mote)
                    queue.is_keep_alive, queue.tries_max = True, 0
            self.due_at = min(self.due_at, peer.keep_alive_at)
