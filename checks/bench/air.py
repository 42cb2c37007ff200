"""The air between daemons. Each has a UDP port to itself, and this passes datagrams from port to port.

So the daemons need several hops, lose frames, hear replays and forgeries, and are metered from outside.
"""

import heapq
import random
import selectors
import socket
import struct
import threading
import time
from collections import defaultdict

DRONE = 0xFFFD
_EVERYONE = 0xFFFF
_NETWORK = "127.255.255.255"
_HEADER = struct.Struct(">HH")  # source and destination
_LOSS = 0.1
_DRONE_LOSS = 0.02  # each costs a tenth of a real second
_REPLAY_CHANCE = 0.05
_FORGERY_CHANCE = 0.02
_REPLAY_DELAYS_S = 0.1, 2, 60  # real: within a phase, a round, and two hours


class Air:
    """`hears(sender, receiver)` says which motes are linked. Frames to and from the drone need `in_reach`."""

    def __init__(self, addresses, hears, seed):
        self.hears = hears
        self.in_reach = set(addresses)
        self.sent = defaultdict(list)  # by mote: the real time of each frame to its neighbours
        self.longest = 0  # payload
        self.requests = 0  # of the drone, to one mote
        self.frames = 0  # of all motes, to their neighbours
        self._rng = random.Random(seed)
        self._sockets = {address: _bound() for address in (*addresses, DRONE)}
        self._replays = []
        self._is_open = True
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def radio(self, address):
        return f"udp:{self._sockets[address].getsockname()[1]}"

    def close(self):
        self._is_open = False
        self._thread.join()
        for link in self._sockets.values():
            link.close()

    def _carry(self):
        with selectors.DefaultSelector() as selector:
            for address, link in self._sockets.items():
                selector.register(link, selectors.EVENT_READ, address)
            while self._is_open:
                for key, _ in selector.select(0.05):
                    datagram = key.fileobj.recv(2048)
                    if _HEADER.unpack_from(datagram)[0] == key.data:  # or this air put it there
                        self._take(datagram)
                while self._replays and self._replays[0][0] <= time.time():
                    self._deliver(heapq.heappop(self._replays)[1])

    def _take(self, datagram):
        rng = self._rng
        sender, to = _HEADER.unpack_from(datagram)
        self.longest = max(self.longest, len(datagram) - _HEADER.size)
        self.requests += sender == DRONE and to != _EVERYONE
        self._deliver(datagram)
        if sender == DRONE or to == DRONE:
            return
        self.frames += 1
        self.sent[sender].append(time.time())
        if rng.random() < _REPLAY_CHANCE:
            delay_s = rng.choice(_REPLAY_DELAYS_S) * rng.random()
            heapq.heappush(self._replays, (time.time() + delay_s, datagram))
        if rng.random() < _FORGERY_CHANCE:
            forged = bytearray(datagram)
            forged[rng.randrange(_HEADER.size, len(forged))] ^= 1 << rng.randrange(8)
            self._deliver(forged)

    def _deliver(self, datagram):
        sender, to = _HEADER.unpack_from(datagram)
        if sender == DRONE:
            heard = [mote for mote in self.in_reach if to in (mote, _EVERYONE)]
        elif to == DRONE:
            heard = [DRONE] if sender in self.in_reach else []
        else:
            heard = [mote for mote in self._sockets if mote not in (sender, DRONE) and self.hears(sender, mote)]
        for receiver in heard:
            if self._rng.random() >= (_DRONE_LOSS if DRONE in (sender, to) else _LOSS):
                link = self._sockets[receiver]
                link.sendto(datagram, link.getsockname())


def _bound():
    """The kernel picks a port that nobody has. Only then may a daemon share it."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    link.bind((_NETWORK, 0))
    link.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return link
