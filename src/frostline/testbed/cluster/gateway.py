"""The process that carries radio frames between a host and its peers: the hosts within radio range.

A mote on the border sends its frames here. They go on to its own shard of the channel, and once to each peer
in range. That peer draws who hears them, so the radio is the same as on one machine. The network's loss comes
on top.

A datagram is the sender's index and clock, any number of frames, and a MAC under the receiver's key. One
without frames is a *heartbeat*. Heartbeats decide nothing: they only let the record say who was silent.
"""

import select
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from threading import Thread
from typing import NamedTuple

from frostline.errors import Malformed
from frostline.formats.envelope import add_mac, strip_mac
from frostline.formats.survey import mac
from frostline.testbed.cluster.config import ClusterConfig
from frostline.testbed.cluster.events import Silence, Traffic
from frostline.testbed.process import wire
from frostline.testbed.process.shared_state import SharedState
from frostline.testbed.process.wire import Address
from frostline.testbed.process.worker import answer

_HEAD = struct.Struct("<Id")
_LOAD_BYTES_MAX = 1_350  # so that a datagram fits an ordinary network's packet, even in a tunnel
_LOOK_UP_WALL_S = 1.0
_HEARTBEATS_A_SILENCE = 5
_DATAGRAMS_A_TURN_MAX = 256


class Routes(NamedTuple):
    """Where a gateway takes frames from, and where it sends them."""

    peers: Mapping[int, Address]  # by name
    motes: frozenset[Address]  # this host's own
    hosts_of: Mapping[int, Sequence[int]]  # the peers in range of each own mote on the border
    shard_of: Mapping[int, Address]  # for those motes, and for the peers' motes that can be heard here


def key_of(hosts_key: bytes, receiver: int) -> bytes:
    return mac(hosts_key, b"gateway", receiver.to_bytes(4), 32)


def pack_datagram(key: bytes, host: int, now_s: float, frames: bytes) -> bytes:
    return add_mac(key, b"frames", _HEAD.pack(host, now_s) + frames)


class Gateway:
    """`inside` is its socket towards this host's motes and channel, and `outside` that towards its peers."""

    def __init__(
        self,
        shared: int,
        inside: int,
        outside: int,
        host: int,
        config: ClusterConfig,
        hosts_key: bytes,
        routes: Routes,
    ) -> None:
        self._shared = SharedState(shared)
        self._host = host
        self._config = config
        self._routes = routes
        self._inside = socket.socket(fileno=inside)
        self._outside = socket.socket(fileno=outside)
        self._keys = {one: key_of(hosts_key, one) for one in (host, *routes.peers)}
        self._addresses: dict[int, Address] = {}
        self._heard_s: dict[int, float] = {}  # by the peer's clock
        self._born_s = config.now_s()
        self._silences: list[Silence] = []
        self._traffic = Traffic()

    def serve(self, parent: Connection) -> None:
        Thread(target=self._locate_peers, daemon=True).start()
        poll = select.poll()
        for watched in self._inside, self._outside, parent:
            poll.register(watched, select.POLLIN)
        between_wall_s = self._config.silence_s / self._config.rate / _HEARTBEATS_A_SILENCE
        heartbeat_wall_s = 0.0
        while True:
            ready = dict(poll.poll(max(1_000 * (heartbeat_wall_s - time.monotonic()), 0)))
            if self._inside.fileno() in ready:
                self._carry_out()
            if self._outside.fileno() in ready:
                self._carry_in()
            if time.monotonic() >= heartbeat_wall_s:
                heartbeat_wall_s = time.monotonic() + between_wall_s
                for peer in self._routes.peers:
                    self._send(peer, b"")
            if parent.fileno() in ready:
                answer(parent, self)

    def hand_over(self) -> tuple[Traffic, list[Silence]]:
        """All the traffic so far, and the silences since the last time."""
        now_s = self._shared.now_s()
        ongoing = filter(None, (self._silence_of(peer, now_s) for peer in self._routes.peers))
        silences = [*self._silences, *ongoing]
        self._silences.clear()
        return self._traffic, silences

    def _locate_peers(self) -> None:
        """A name may be unknown until its machine is up, and may come back with another address."""
        while True:
            for peer, (name, port) in self._routes.peers.items():
                if peer not in self._addresses or self._silence_of(peer, self._shared.now_s()):
                    with suppress(OSError):
                        self._addresses[peer] = socket.gethostbyname(name), port
            time.sleep(_LOOK_UP_WALL_S)

    def _silence_of(self, peer: int, until_s: float) -> Silence | None:
        since_s = self._heard_s.get(peer, self._born_s)
        if until_s - since_s < self._config.silence_s:
            return None
        return Silence(peer, round(since_s, 1), round(until_s, 1), peer in self._heard_s)

    def _carry_out(self) -> None:
        own = [datagram for datagram, source in _waiting(self._inside) if source in self._routes.motes]
        outbound: defaultdict[int, list[bytes]] = defaultdict(lambda: [b""])
        for sender, packed in self._deliver(own):
            for peer in self._routes.hosts_of.get(sender, ()):
                if len(outbound[peer][-1]) + len(packed) > _LOAD_BYTES_MAX:
                    outbound[peer].append(b"")
                outbound[peer][-1] += packed
        for peer, loads in outbound.items():
            for load in loads:
                self._send(peer, load)

    def _carry_in(self) -> None:
        inbound = []
        for datagram, _ in _waiting(self._outside):
            try:
                body = strip_mac(self._keys[self._host], b"frames", datagram)
            except Malformed:
                self._traffic.refused += 1
                continue
            peer, sent_s = _HEAD.unpack_from(body)
            if self._shared.paused or sent_s <= self._heard_s.get(peer, 0.0) - self._config.silence_s:
                continue  # this host stands still, or that is a replay
            if silence := self._silence_of(peer, sent_s):
                self._silences.append(silence)
            self._heard_s[peer] = max(sent_s, self._heard_s.get(peer, 0.0))
            self._traffic.received += 1
            self._traffic.delay_s += self._shared.now_s() - sent_s
            inbound.append(wire.AIR + body[_HEAD.size :])
        self._deliver(inbound)

    def _deliver(self, datagrams: list[bytes]) -> list[tuple[int, bytes]]:
        """Hand their frames to this host's shards of the channel. Returns each, packed, with its sender."""
        frames = [
            (frame[0], wire.pack_frame(*frame))
            for datagram in datagrams
            for frame in wire.frames_in(datagram)
        ]
        by_shard = defaultdict(list)
        for sender, packed in frames:
            by_shard[self._routes.shard_of[sender]].append(packed)
        for shard, waiting in by_shard.items():
            wire.send_frames(self._inside, waiting, shard)
        return frames

    def _send(self, peer: int, frames: bytes) -> None:
        if peer in self._addresses and not self._shared.paused:
            datagram = pack_datagram(self._keys[peer], self._host, self._shared.now_s(), frames)
            with suppress(OSError):  # no route, or no room: a datagram lost
                self._outside.sendto(datagram, socket.MSG_DONTWAIT, self._addresses[peer])
                self._traffic.sent += 1


def _waiting(link: socket.socket) -> Iterator[tuple[bytes, Address]]:
    with suppress(BlockingIOError):
        for _ in range(_DATAGRAMS_A_TURN_MAX):
            yield link.recvfrom(wire.DATAGRAM_BYTES, socket.MSG_DONTWAIT)
