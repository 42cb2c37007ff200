"""The radios of real devices: a kernel IEEE 802.15.4 interface, or UDP broadcast for a bench.

A frame may fill all 116 bytes of the payload, so no byte is left to say what it is. Its addresses do that:

    frame            source   destination
    of the mesh      a mote   BROADCAST
    a request        DRONE    a mote
    a reply to one   a mote   DRONE

A mote's address is its id. A radio delivers what is sent to its own address or to BROADCAST, and does not say
which it was. So a mote knows a request by its source. The drone also hears the mesh's frames, and knows a
reply by its MAC.

Neither radio sleeps, and neither repeats a frame. A radio that sleeps is in coprocessor/.
"""

import ctypes
import errno
import fcntl
import os
import socket
import struct
from collections import deque
from collections.abc import Callable
from functools import partial
from ipaddress import IPv4Address
from typing import Protocol

from frostline.device.eui64 import EUI64_BYTES, name_eui64, parse_eui64
from frostline.errors import UserError
from frostline.formats.survey import FRAME_BYTES

BROADCAST = 0xFFFF
DRONE = 0xFFFD  # the highest short address that 802.15.4 leaves free. Motes have those below it
_ALWAYS_ON_HELP = "wpan:INTERFACE, udp:PORT on this machine, or udp:BROADCAST_ADDRESS:PORT on a network"
COPROCESSOR_HELP = "serial:DEVICE[:BAUD] or socket:PATH"
RADIO_HELP = f"{_ALWAYS_ON_HELP}. For a co-processor, {COPROCESSOR_HELP}."

# The kernel has no room for the frame just now, which is a loss like any other.
_CONGESTED = errno.EAGAIN, errno.ENOBUFS


class RadioDown(UserError):
    """The interface is missing, down, or not yet set up. A radio that is opened later may work."""


class Radio(Protocol):
    """An open radio. No call blocks, and all but `fileno` and `close` may raise `RadioDown`."""

    def fileno(self) -> int:
        """A file descriptor that is readable when a frame may be waiting."""

    def send(self, payload: bytes, to: int = BROADCAST) -> None: ...

    def receive(self) -> tuple[int, bytes] | None:
        """The sender and payload of the next frame, or None if no more are waiting."""

    def check(self) -> None:
        """Raise `RadioDown` if the interface has gone. Until a frame is sent, that looks like silence."""

    def close(self) -> None: ...


def open_radio(spec: str, address: int) -> Radio:
    """Open the radio that `spec` names. `address` is a mote's id, or `DRONE`."""
    return radio_opener(spec, address)()


def radio_opener(spec: str, address: int) -> Callable[[], Radio]:
    """A function that opens the radio which `spec` names, and may raise `RadioDown`.

    A bad `spec` is refused now.
    """
    kind, _, rest = spec.partition(":")
    if kind == "wpan" and 0 < len(rest.encode()) < _INTERFACE_NAME_BYTES:
        return partial(WpanRadio, rest, address)
    network, _, port = rest.partition("@")[0].rpartition(":")
    if kind == "udp" and port.isdecimal() and 0 < int(port) < 1 << 16:
        eui64_of(spec)
        try:
            return partial(UdpRadio, str(IPv4Address(network or _LOOPBACK_BROADCAST)), int(port), address)
        except ValueError:
            pass
    if kind in ("serial", "socket"):
        raise UserError(
            f"{spec} is a co-processor, and this survey's radios are always on;"
            " make a survey for it with `frostline survey new --radio coprocessor`"
        )
    raise UserError(f"the radio is {spec!r}; make it {_ALWAYS_ON_HELP}")


def eui64_of(spec: str) -> str:
    """The EUI-64 of the radio that `spec` names, even while it is down.

    UDP has one only if it follows an @.
    """
    kind, _, rest = spec.partition(":")
    if kind != "wpan":
        return parse_eui64(rest.partition("@")[2], "--radio: ") if "@" in rest else ""
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as link:
            family, address = _HARDWARE_ADDRESS.unpack_from(_ask_interface(link, rest, _SIOCGIFHWADDR))
    except OSError as error:
        raise RadioDown(f"there is no interface {rest}; `iwpan dev` lists them") from error
    if family != _ARPHRD_IEEE802154:
        raise RadioDown(f"{rest} is no 802.15.4 interface; `iwpan dev` lists them")
    return name_eui64(address)


_LOOPBACK_BROADCAST = "127.255.255.255"
_UDP_HEADER = struct.Struct(">HH")  # source and destination
_ECHOES_MAX = 256  # frames that may yet come back. An older one only makes the mote ask who else has its id
_PASSED_OVER_MAX = 1_024  # frames for others in one `receive`, so that a flood of them cannot hold the caller


class UdpRadio:
    """A bench's radio, on which each frame is a UDP broadcast, so that all who use one port are neighbours.

    The network gives a sender its own datagrams back. Those are dropped, but those of a duplicate mote are
    not.
    """

    def __init__(self, network: str, port: int, address: int) -> None:
        self._network = network, port
        self._address = address
        self._sent: deque[bytes] = deque(maxlen=_ECHOES_MAX)
        self._socket = self._bound()

    def fileno(self) -> int:
        return self._socket.fileno()

    def send(self, payload: bytes, to: int = BROADCAST) -> None:
        if to == BROADCAST:
            self._sent.appendleft(payload)
        try:
            self._socket.sendto(_UDP_HEADER.pack(self._address, to) + payload, self._network)
        except OSError as error:
            if error.errno not in _CONGESTED:
                raise self._down(error) from error

    def receive(self) -> tuple[int, bytes] | None:
        for _ in range(_PASSED_OVER_MAX):
            try:
                datagram = self._socket.recv(_UDP_HEADER.size + FRAME_BYTES + 1)
            except BlockingIOError:
                return None
            except OSError as error:
                raise self._down(error) from error
            if 0 < len(datagram) - _UDP_HEADER.size <= FRAME_BYTES:
                sender, to = _UDP_HEADER.unpack_from(datagram)
                payload = datagram[_UDP_HEADER.size :]
                is_own = sender == self._address and (sender == DRONE or payload in self._sent)
                if to in (self._address, BROADCAST) and not is_own:
                    return sender, payload
        return None

    def check(self) -> None:
        self._bound().close()

    def close(self) -> None:
        self._socket.close()

    def _bound(self) -> socket.socket:
        link = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        try:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # many motes may share a machine
            link.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            link.bind(self._network)
            # Other interfaces lose their addresses when they go down. This one keeps them, and drops all.
            if IPv4Address(self._network[0]).is_loopback and not _is_up(link, "lo"):
                raise OSError(errno.ENETDOWN, os.strerror(errno.ENETDOWN))
        except OSError as error:
            link.close()
            raise self._down(error) from error
        return link

    def _down(self, error: OSError) -> RadioDown:
        network, port = self._network
        return RadioDown(
            f"cannot use UDP port {port} of {network}: {error.strerror};"
            " bring up the interface that has this broadcast address"
        )


# From the kernel's headers: net/af_ieee802154.h, linux/sockios.h, linux/if.h and linux/if_arp.h.
_AF_IEEE802154 = 36
_SOL_IEEE802154 = 0
_WPAN_WANTACK = 0
_SHORT_ADDRESSING = 2
_SOCKET_ADDRESS = struct.Struct("HxxiHH6xxx")  # family, kind of address, PAN, short address
_SIOCGIFFLAGS = 0x8913
_SIOCGIFADDR = 0x8915
_SIOCGIFHWADDR = 0x8927
_HARDWARE_ADDRESS = struct.Struct(f"H{EUI64_BYTES}s")
_ARPHRD_IEEE802154 = 804
_IFF_UP = 1
_INTERFACE_NAME_BYTES = 16
_IFREQ_BYTES = 40
_NO_PAN = 0xFFFF


class WpanRadio:
    """A datagram socket of the kernel's 802.15.4 stack, which writes the MAC header and checks the FCS.

    The interface's PAN and short address are the administrator's to set, so this needs no privilege.
    Python cannot spell this family's addresses, so the calls that take one go to the C library.
    """

    def __init__(self, interface: str, address: int) -> None:
        self._interface = interface
        self._address = address
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._payload = ctypes.create_string_buffer(FRAME_BYTES + 1)
        self._source = ctypes.create_string_buffer(_SOCKET_ADDRESS.size)
        try:
            self._socket = socket.socket(_AF_IEEE802154, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        except OSError as error:
            raise RadioDown(
                f"cannot open an 802.15.4 socket: {error.strerror}; run `modprobe ieee802154_socket`"
            ) from error
        try:
            self._pan = self._pan_of_interface()
            # Nobody acknowledges a broadcast, and the protocol repeats what it needs to.
            self._socket.setsockopt(_SOL_IEEE802154, _WPAN_WANTACK, 0)
            self._call("bind", self._socket_address(address), _SOCKET_ADDRESS.size)
        except BaseException:
            self.close()
            raise

    def fileno(self) -> int:
        return self._socket.fileno()

    def send(self, payload: bytes, to: int = BROADCAST) -> None:
        size = ctypes.c_size_t(len(payload))
        self._call("sendto", payload, size, 0, self._socket_address(to), _SOCKET_ADDRESS.size)

    def receive(self) -> tuple[int, bytes] | None:
        room = ctypes.c_size_t(len(self._payload))
        source_bytes = ctypes.byref(ctypes.c_uint32(_SOCKET_ADDRESS.size))
        for _ in range(_PASSED_OVER_MAX):
            if (size := self._call("recvfrom", self._payload, room, 0, self._source, source_bytes)) < 0:
                break
            _, addressing, pan, sender = _SOCKET_ADDRESS.unpack(self._source.raw)
            if addressing == _SHORT_ADDRESSING and pan == self._pan and 0 < size <= FRAME_BYTES:
                return sender, self._payload.raw[:size]
        return None

    def check(self) -> None:
        if self._pan_of_interface() != self._pan:
            raise RadioDown(f"{self._interface} has moved to another PAN")

    def close(self) -> None:
        self._socket.close()

    def _pan_of_interface(self) -> int:
        name = self._interface
        try:
            is_up = _is_up(self._socket, name)
        except OSError as error:
            raise RadioDown(f"there is no interface {name}; `iwpan dev` lists them") from error
        if not is_up:
            raise RadioDown(f"{name} is down; run `ip link set {name} up`")
        try:
            _, _, pan, address = _SOCKET_ADDRESS.unpack_from(_ask_interface(self._socket, name, _SIOCGIFADDR))
        except OSError:
            pan = address = _NO_PAN
        if pan == _NO_PAN or address != self._address:
            raise RadioDown(
                f"{name} needs the survey's PAN and the short address {self._address:#06x}; while it is down,"
                f" run `iwpan dev {name} set pan_id PAN`, and then `set short_addr {self._address}` likewise"
            )
        return int(pan)

    def _socket_address(self, address: int) -> bytes:
        return _SOCKET_ADDRESS.pack(_AF_IEEE802154, _SHORT_ADDRESSING, self._pan, address)

    def _call(self, function: str, *arguments: object) -> int:
        """Call a function of the C library on the socket.

        The result is negative if it would have had to wait.
        """
        result: int = getattr(self._libc, function)(self._socket.fileno(), *arguments)
        if result < 0 and (number := ctypes.get_errno()) not in _CONGESTED:
            self._pan_of_interface()  # which usually raises, with a better message
            raise RadioDown(f"{self._interface} failed in {function}: {os.strerror(number)}")
        return result


def _ask_interface(link: socket.socket, interface: str, request: int) -> bytes:
    return fcntl.ioctl(link, request, interface.encode().ljust(_IFREQ_BYTES, b"\0"))[_INTERFACE_NAME_BYTES:]


def _is_up(link: socket.socket, interface: str) -> bool:
    return bool(struct.unpack_from("H", _ask_interface(link, interface, _SIOCGIFFLAGS))[0] & _IFF_UP)
