"""Inside the emulated machine: the kernel's simulated radios, the links between them, and its RAM flash."""

import ctypes
import errno
import fcntl
import json
import os
import socket
import struct
import subprocess
from pathlib import Path

PAN = 0xF057
DRONE_ADDRESS = 0xFFFD
FLASH_BYTES = 262_144
ONE_LOST_IN = 5

# From linux/netlink.h, linux/genetlink.h and drivers/net/ieee802154/mac802154_hwsim.h.
_NETLINK_GENERIC = 16
_REQUEST_AND_ACK = 5
_NESTED = 0x8000
_CONTROLLER, _GET_FAMILY, _FAMILY_NAME, _FAMILY_ID = 16, 3, 2, 1
_NEW_RADIO, _DEL_EDGE, _NEW_EDGE = 3, 7, 8
_RADIO_ID, _RADIO_EDGE, _ENDPOINT_ID = 1, 2, 1
_RADIOS_AT_FIRST = 2
# From linux/blkpg.h.
_BLKPG, _ADD_PARTITION = 0x1269, 1


class Air:
    """Radio n is the interface wpan<n>. The last is the drone's, and each other has n as its address.

    The simulated radios lose nothing, so a filter on each interface drops frames at random as they come in.
    """

    def __init__(self, motes):
        self.drone = motes
        self._netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_GENERIC)
        reply = self._ask(_CONTROLLER, _GET_FAMILY, _attribute(_FAMILY_NAME, b"MAC802154_HWSIM\0"))
        self._family = struct.unpack("H", _attributes(reply)[_FAMILY_ID])[0]
        self.unlink(0, 1)
        for _ in range(_RADIOS_AT_FIRST, motes + 1):
            self._ask(self._family, _NEW_RADIO, b"")
        names = [f"wpan{radio}" for radio in range(motes + 1)]
        for name, address in zip(names, [*range(motes), DRONE_ADDRESS], strict=True):
            subprocess.run(["iwpan", "dev", name, "set", "pan_id", str(PAN)], check=True)
            subprocess.run(["iwpan", "dev", name, "set", "short_addr", str(address)], check=True)
        lossy = f"ingress matchall action gact pass random netrand drop {ONE_LOST_IN}"
        _batch("tc", [f"qdisc add dev {name} ingress\nfilter add dev {name} {lossy}" for name in names])
        _batch("ip", [f"link set {name} up" for name in names])

    def eui64(self, radio):
        return Path(f"/sys/class/net/wpan{radio}/address").read_text().strip()

    def link(self, one, other):
        self._both_ways(_NEW_EDGE, one, other)

    def unlink(self, one, other):
        self._both_ways(_DEL_EDGE, one, other)

    def set_state(self, radio, state):
        _batch("ip", [f"link set wpan{radio} {state}"])

    def frames(self):
        """How many came in at all interfaces, and how many of them the filters dropped."""
        listed = json.loads(subprocess.check_output(["tc", "-s", "-j", "actions", "list", "action", "gact"]))
        stats = [action["stats"] for part in listed for action in part.get("actions", ())]
        return sum(one["packets"] for one in stats), sum(one["drops"] for one in stats)

    def _both_ways(self, command, one, other):
        for source, sink in (one, other), (other, one):
            edge = _attribute(_RADIO_EDGE | _NESTED, _attribute(_ENDPOINT_ID, struct.pack("I", sink)))
            self._ask(self._family, command, _attribute(_RADIO_ID, struct.pack("I", source)) + edge)

    def _ask(self, family, command, attributes):
        """The attributes of the reply, if there is one besides the acknowledgement."""
        header = struct.pack("IHHIIBBxx", 20 + len(attributes), family, _REQUEST_AND_ACK, 0, 0, command, 1)
        self._netlink.send(header + attributes)
        reply = b""
        while struct.unpack_from("4xH", message := self._netlink.recv(1 << 16))[0] == family:
            reply = message[20:]
        if (code := struct.unpack_from("16xi", message)[0]) < 0:
            raise OSError(-code, f"netlink command {command}: {errno.errorcode[-code]}")
        return reply


def make_partitions(count):
    """Cut /dev/mtd0 into a flash for each mote, and return their devices."""
    whole = os.open("/dev/mtd0", os.O_RDWR)
    for number in range(count):
        fields = number * FLASH_BYTES, FLASH_BYTES, 0, f"mote{number}".encode(), b""
        partition = ctypes.create_string_buffer(struct.pack("qqi64s64s4x", *fields))
        fcntl.ioctl(whole, _BLKPG, struct.pack("iiiP", _ADD_PARTITION, 0, 0, ctypes.addressof(partition)))
    os.close(whole)
    return [Path(f"/dev/mtd{1 + number}") for number in range(count)]


def _attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def _attributes(raw):
    found = {}
    while raw:
        size, kind = struct.unpack_from("HH", raw)
        found[kind] = raw[4:size]
        raw = raw[size + -size % 4 :]
    return found


def _batch(tool, lines):
    subprocess.run([tool, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)
