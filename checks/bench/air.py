"""The air between daemons. Each has a UDP port to itself, and this passes datagrams from port to port.

So the daemons need several hops, lose frames, hear replays and forgeries, and are metered from outside.
"""

import fcntl
import heapq
import multiprocessing
import random
import selectors
import socket
import struct
import time
from array import array
from typing import NamedTuple

DRONE = 0xFFFD
EVERYONE = 0xFFFF
_NETWORK = "127.255.255.255"
HEADER = struct.Struct(">HH")  # source and destination
_LOSS = 0.1
_DRONE_LOSS = 0.02  # each costs a tenth of a real second
_REPLAY_CHANCE = 0.05
_FORGERY_CHANCE = 0.02
_REPLAY_DELAYS_S = 0.1, 2, 60  # real: within a phase, a round, and two hours
_CALL = HEADER.pack(DRONE, EVERYONE) + b"\xff"  # which excuses nobody
_PLAY_EVERY_S = 0.002  # real
_CALL_EVERY = 8  # frames that are played
_SO_ATTACH_FILTER = 26
_SIOCGSTAMP = 0x8906  # when the last datagram arrived
_LAG_QUANTILE = 0.99

_FORK = multiprocessing.get_context("fork")


class Metered(NamedTuple):
    """What the air saw."""

    sent: dict  # by mote: the real time of each frame to its neighbours
    longest: int  # payload
    lag_s: float  # real. 99% of frames waited no longer for the air's process
    replies: dict  # by mote: the real time of each frame to the drone
    replayed: int  # frames played in the drone's name


class Air:
    """`links` has each mote's neighbours. The air is a process of its own, so that no sensor holds it up."""

    def __init__(self, links, seed):
        self._links = links
        self._rng = random.Random(seed)
        self._sockets = {address: bind_port(address) for address in (*links, DRONE)}
        self._is_cut = _FORK.RawArray("b", max(links) + 1)
        self._is_in_reach = _FORK.RawArray("b", [1] * (max(links) + 1))
        self._requests = _FORK.RawValue("l")
        self._frames = _FORK.RawValue("l")
        self._is_replaying = _FORK.RawValue("b")
        self._pipe, far_end = _FORK.Pipe()
        self._process = _FORK.Process(target=self._carry, args=(far_end,), daemon=True)
        self._process.start()

    def radio(self, address):
        return f"udp:{self._sockets[address].getsockname()[1]}"

    @property
    def requests(self):
        """How many the drone has sent, each to one mote."""
        return self._requests.value

    @property
    def frames(self):
        """How many all motes have sent to their neighbours."""
        return self._frames.value

    def cut(self, motes, is_cut):
        """Those that are cut off hear only each other and the drone."""
        for mote in motes:
            self._is_cut[mote] = is_cut

    def let_the_drone_reach(self, motes):
        for mote in self._links:
            self._is_in_reach[mote] = mote in motes

    def replay_the_drone(self, is_replaying):
        """Without a key: all that the drone has sent, over and over, with forged calls between."""
        self._is_replaying.value = is_replaying

    def stop(self):
        self._pipe.send(None)
        return self._pipe.recv()

    def close(self):
        self._process.kill()
        self._process.join()
        for link in self._sockets.values():
            link.close()

    # In the air's process

    def _carry(self, pipe):
        self._pipe.close()  # so that this process ends with its parent
        self._sent, self._replays = {mote: [] for mote in self._links}, []
        self._replies, self._recording = {mote: [] for mote in self._links}, []
        longest, lags_s, replayed, due_s = 0, [0.0], 0, 0.0
        selector = selectors.DefaultSelector()
        for source in (pipe, *self._sockets.values()):
            selector.register(source, selectors.EVENT_READ)
        while True:
            for key, _ in selector.select(_PLAY_EVERY_S if self._is_replaying.value else 0.05):
                if key.fileobj is pipe:
                    lag_s = sorted(lags_s)[int(_LAG_QUANTILE * len(lags_s))]
                    pipe.send(Metered(self._sent, longest, lag_s, self._replies, replayed))
                    return
                datagram = key.fileobj.recv(2048)
                seconds, microseconds = struct.unpack("ll", fcntl.ioctl(key.fd, _SIOCGSTAMP, bytes(16)))
                lags_s.append(time.time() - (at_s := seconds + microseconds / 1e6))
                longest = max(longest, len(datagram) - HEADER.size)
                self._take(datagram, at_s)
            while self._replays and self._replays[0][0] <= time.time():
                self._deliver(heapq.heappop(self._replays)[1])
            if self._is_replaying.value and time.time() >= due_s:
                self._deliver(self._recording[replayed % len(self._recording)])
                if replayed % _CALL_EVERY == 0:
                    self._deliver(_CALL)
                replayed, due_s = replayed + 1, time.time() + _PLAY_EVERY_S

    def _take(self, datagram, at_s):
        rng = self._rng
        sender, to = HEADER.unpack_from(datagram)
        self._requests.value += sender == DRONE and to != EVERYONE
        self._deliver(datagram)
        if sender == DRONE:
            self._recording.append(datagram)
            return
        if to == DRONE:
            self._replies[sender].append(at_s)
            return
        self._frames.value += 1
        self._sent[sender].append(at_s)
        if rng.random() < _REPLAY_CHANCE:
            heapq.heappush(self._replays, (at_s + rng.choice(_REPLAY_DELAYS_S) * rng.random(), datagram))
        if rng.random() < _FORGERY_CHANCE:
            forged = bytearray(datagram)
            forged[rng.randrange(HEADER.size, len(forged))] ^= 1 << rng.randrange(8)
            self._deliver(forged)

    def _deliver(self, datagram):
        sender, to = HEADER.unpack_from(datagram)
        if sender == DRONE:
            heard = [mote for mote in self._links if self._is_in_reach[mote] and to in (mote, EVERYONE)]
        elif to == DRONE:
            heard = [DRONE] * self._is_in_reach[sender]
        else:
            heard = [mote for mote in self._links[sender] if self._is_cut[mote] == self._is_cut[sender]]
        for receiver in heard:
            if self._rng.random() >= (_DRONE_LOSS if DRONE in (sender, to) else _LOSS):
                link = self._sockets[receiver]
                link.sendto(datagram, link.getsockname())


def bind_port(address):
    """The kernel picks a port that nobody has. Only then may a daemon share it."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    link.bind((_NETWORK, 0))
    link.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # The air would hear all that it passes on. This BPF program loads the source, which follows UDP's eight
    # bytes, and keeps the datagram only if that is the port's owner.
    steps = (0x28, 0, 0, 8), (0x15, 0, 1, address), (0x06, 0, 0, 2048), (0x06, 0, 0, 0)
    program = array("B", b"".join(struct.pack("HBBI", *step) for step in steps))
    link.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(steps), program.buffer_info()[0])
    )
    return link
