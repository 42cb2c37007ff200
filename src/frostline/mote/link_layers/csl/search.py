"""When a mote calls out to anyone who may be there, and for how long.

A *sweep* has wake-up frames for a whole standby period, so it reaches every neighbour, whatever its clock. It
costs as much as five usual hours, so a mote sweeps only if it may be the one that has gone astray. A mote
that has merely lost a neighbour makes a *partial sweep* now and then, each at the next part of the period.
"""

from math import inf
from typing import Final

from frostline.mote.link.orders import ticks
from frostline.mote.link_layers.csl.peers import Peers
from frostline.mote.link_layers.csl.timing import STANDBY_PERIOD

_LOST_FAILURES: Final = 2  # one is often bad luck
_SWEEP_AGAIN: Final = ticks(15 * 60)  # at least,
_SWEEP_AGAIN_SHARE: Final = 0.25  # and so much of the time for which the mote has been astray,
_SWEEP_AGAIN_SHARE_FOR_MANY: Final = 0.1  # or so much, if it may be the only way out for its neighbours
_CONNECTED_FOR: Final = ticks(80 * 60)  # after the protocol last said so, by when it is overdue to again
_FIRST_TURN: Final = ticks(25 * 60)  # by when that is over, which may have been unlucky
_SILENT: Final = ticks(60 * 60)  # before a neighbour is looked for anywhere but where it should be
_PARTIAL_EVERY: Final = ticks(20 * 60)
# Of the time. The many who are connected can afford more than an island, and find it as well.
_PARTIAL_SHARE: Final = 0.8 / 3_600
_PARTIAL_SHARE_WHEN_CUT_OFF: Final = 0.15 / 3_600
_PARTIAL_SHARE_UNAIMED: Final = 0.65 / 3_600  # more, once a lost neighbour may sample anywhere in the period


class Search:
    """Times are of the link clock."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._is_new = False  # it booted with no record of its neighbours, and has not been connected since
        self._alone_at = inf
        self._doubted_at = inf  # when its clock may have jumped, until it is connected with that settled
        self._sound_at = -inf  # when it last surely had not
        self.connected_at = -inf
        self._lacks_motes = False  # the mesh did then
        self._swept_at = -inf
        self._partial_at = -inf

    def boot_with_all(self, now: float) -> None:
        self.note_connected(now, lacks_motes=False)
        self._alone_at = now + _FIRST_TURN

    def note_too_few(self, now: float) -> None:
        """If that has been so since all booted, the others were out of reach then, and nobody knows them."""
        if now > self._alone_at:
            self.connected_at, self._alone_at = -inf, inf
            self.boot_alone(now)

    def boot_alone(self, now: float) -> None:
        self._is_new = True
        self._doubted_at = now

    def doubt_clock(self, now: float, since: float = -inf) -> None:
        """A neighbour that was lost before `since` was not lost to that jump."""
        self._sound_at = since if self._doubted_at == inf else min(since, self._sound_at)
        self._doubted_at = now

    def note_connected(self, now: float, lacks_motes: bool) -> None:
        self._lacks_motes = lacks_motes
        self.connected_at, self._alone_at = now, inf
        if now > self._doubted_at + _SWEEP_AGAIN and not self.wants_sweep(now):
            self._is_new = False
            self._doubted_at = inf

    def is_cut_off(self, now: float) -> bool:
        return now > self.connected_at + _CONNECTED_FOR

    def wants_sweep(self, now: float) -> bool:
        peers = self._peers
        if self._doubted_at == inf:
            for peer in peers.table.values():
                if peer.failures < _LOST_FAILURES and peers.is_kept(peer.mote):
                    return False
        kept = [peer for peer in peers.table.values() if peers.is_kept(peer.mote)]
        kept = kept or list(peers.table.values())
        lost = [peer for peer in kept if peer.failures >= _LOST_FAILURES]
        is_alone = len(lost) == len(kept)
        if self._doubted_at == inf:  # but a jump may have been too small to notice
            since = max([peer.heard_at for peer in kept], default=self.connected_at)
            return is_alone and self._swept_at <= since and now >= self._swept_at + _SWEEP_AGAIN
        # A jump also hides a neighbour that was lost before it, which matters if that is the way to the mesh.
        since = -inf if self.is_cut_off(now) else self._sound_at
        has_lost = any(peer.heard_at <= self._doubted_at and peer.lost_at >= since for peer in lost)
        if not (self._is_new or is_alone or has_lost):
            return False
        share = _SWEEP_AGAIN_SHARE_FOR_MANY if has_lost and not is_alone else _SWEEP_AGAIN_SHARE
        if now < self._swept_at + max(_SWEEP_AGAIN, share * (self._swept_at - self._doubted_at)):
            return False
        return self._swept_at < self._doubted_at or is_alone or self.is_cut_off(now)

    def note_sweep(self, now: float) -> None:
        self._swept_at = now

    def take_partial(self, now: float) -> int:
        """The length of the partial sweep that is now due, or 0."""
        if now < self._partial_at + _PARTIAL_EVERY:
            return 0
        self._partial_at = now
        is_cut_off = self.is_cut_off(now)
        silent = [peer for peer in self._peers.lost(_LOST_FAILURES) if now > peer.lost_at + _SILENT]
        if not is_cut_off and not (silent and self._lacks_motes):
            return 0
        share = (
            _PARTIAL_SHARE_WHEN_CUT_OFF
            if is_cut_off
            else _PARTIAL_SHARE * max(peer.hope(now) for peer in silent)
        )
        if is_cut_off and any(peer.clock.error_at(now) > STANDBY_PERIOD / 3 for peer in silent):
            share += _PARTIAL_SHARE_UNAIMED
        return min(round(share * _PARTIAL_EVERY), STANDBY_PERIOD)
