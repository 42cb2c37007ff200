"""What stands between the daemons, so that links can be cut: the air, or their lines to co-processors."""

import ctypes
import fcntl
import multiprocessing
import random
import select
import signal
import socket
import struct
import time
import zlib

import msgspec
from cobs import cobs

from checks.bench.air import DRONE, EVERYONE, HEADER, bind_port
from checks.history.record import FRAME, OF_A_TWIN

TWIN_TOS = 4  # in the IP header of a twin's datagrams (shim.c)
_FORK = multiprocessing.get_context("fork")
_COPROCESSOR_VERSION = 4
_SIOCGSTAMP = 0x8906  # when the last datagram arrived, however late this process reads it
_PR_SET_PDEATHSIG = 1
_TICKS_AN_HOUR = 32_768 * 3_600


class _Relay:
    """A process for each of `parts`, so that no sensor holds it up. They end with their parent."""

    def __init__(self, sockets, parts=((),)):
        self._sockets = sockets
        self._processes = [_FORK.Process(target=self._run, args=part, daemon=True) for part in parts]
        for process in self._processes:
            process.start()

    def _run(self, *part):
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        self._relay(*part)

    def close(self):
        for process in self._processes:
            process.kill()
            process.join()
        for link in self._sockets.values():
            link.close()


class Air(_Relay):
    """Each mote has a UDP port to itself. Each frame to its neighbours is noted in the file `log`.

    Each port has its own process. One for all falls seconds behind a mesh that boots, which on a fast clock
    is most of an hour (journal/bugs/k1-hung-flights.md).
    """

    def __init__(self, motes, log, seed):
        addresses = *motes, DRONE
        self._delivery = {(a, b): _FORK.RawValue("d") for a in addresses for b in addresses}
        self.lag_s = _FORK.RawValue("d")  # real: the longest that a frame has waited for its process
        self._log, self._seed = log, seed
        sockets = {address: bind_port(address) for address in addresses}
        super().__init__(sockets, [(address,) for address in addresses])

    def radio(self, address):
        return f"udp:{self._sockets[address].getsockname()[1]}"

    def link(self, sender, receiver, delivery):
        self._delivery[sender, receiver].value = delivery

    def link_the_drone(self, mote, delivery):
        self.link(DRONE, mote, delivery)
        self.link(mote, DRONE, delivery)

    def _relay(self, address):
        link, self._rng = self._sockets[address], random.Random(f"{self._seed} {address}")
        link.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        with self._log.open("ab", buffering=0) as log:
            while True:
                frame, ((*_, tos),), *_ = link.recvmsg(2048, socket.CMSG_SPACE(1))
                sender, to = HEADER.unpack_from(frame)
                seconds, microseconds = struct.unpack("ll", fcntl.ioctl(link, _SIOCGSTAMP, bytes(16)))
                sent_s = seconds + microseconds / 1e6
                self.lag_s.value = max(self.lag_s.value, time.time() - sent_s)
                self._deliver(frame, sender, to)
                if DRONE not in (sender, to):
                    log.write(FRAME.pack(sent_s, sender + OF_A_TWIN * (tos[0] == TWIN_TOS)))

    def _deliver(self, frame, sender, to):
        for receiver, link in self._sockets.items():
            if to in (EVERYONE, receiver) and self._rng.random() < self._delivery[sender, receiver].value:
                link.sendto(frame, link.getsockname())


class Lines(_Relay):
    """Each mote's line to the emulator in `folder`. While it is cut, it carries nothing and is closed."""

    def __init__(self, motes, folder):
        self.is_cut = _FORK.RawArray("b", max(motes) + 1)
        self._emulator = str(folder / "radios.sock")
        self._ends = {}  # by each end of an open line: the other end, and the mote
        paths = {mote: str(folder / f"line{mote}.sock") for mote in motes}
        super().__init__({mote: socket.create_server(paths[mote], family=socket.AF_UNIX) for mote in motes})

    def radio(self, address):
        return "socket:radios.sock" if address == DRONE else f"socket:line{address}.sock"

    def _relay(self):
        listeners = {listener: mote for mote, listener in self._sockets.items()}
        while True:
            for link in select.select([*listeners, *self._ends], [], [], 0.2)[0]:
                if link in listeners:
                    self._open(link.accept()[0], listeners[link])
                elif link in self._ends and not self._carries(link):
                    for end in link, self._ends[link][0]:
                        del self._ends[end]
                        end.close()

    def _open(self, near, mote):
        far = socket.socket(socket.AF_UNIX)
        if self.is_cut[mote] or far.connect_ex(self._emulator):
            near.close()
            far.close()
        else:
            self._ends |= {near: (far, mote), far: (near, mote)}

    def _carries(self, link):
        other, mote = self._ends[link]
        try:
            if self.is_cut[mote] or not (data := link.recv(65_536)):
                return False
            other.send(data, socket.MSG_DONTWAIT)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return True


def emulator_hour(path, address):
    """Begins a session on a spare radio (docs/porting.md), and reads the time from its first report."""
    hello = msgspec.msgpack.encode([1, _COPROCESSOR_VERSION, random.getrandbits(31), address, 0])
    with socket.socket(socket.AF_UNIX) as link:
        link.settimeout(1)
        link.connect(str(path))
        link.sendall(b"\0" + cobs.encode(hello + zlib.crc32(hello).to_bytes(4, "little")) + b"\0")
        report = link.recv(999).strip(b"\0").split(b"\0")[0]
    if not report:
        raise OSError("no report")
    return msgspec.msgpack.decode(cobs.decode(report)[:-4])[3] / _TICKS_AN_HOUR
