"""The frames that motes send, as a capture that Wireshark and tshark read as IEEE 802.15.4.

A packet is one transmission, whoever heard it, stamped with survey time. Each is a broadcast data frame of
the 2015 standard, with the 11 bytes around its payload that the radio model allows:

    frame control (2)  PAN (2)  to 0xffff (2)  from (2)  dispatch (1)  payload  checksum (2)

The MAC's sequence number is left out, since a call has its own. Its byte goes to RFC 4944's dispatch for
"not a LoWPAN frame", without which Wireshark takes codewords for broken 6LoWPAN or ZigBee.
"""

import struct
from binascii import crc_hqx
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from string import Template

from frostline.atomic_write import require_replaceable
from frostline.errors import UserError
from frostline.formats.limits import FRAME_MAC_BYTES
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.sim.channel import Tap
from frostline.sim.eavesdropping import kind_of

Sniffer = Callable[[float, int, bytes], None]  # survey seconds, sender, frame

_WITH_CHECKSUM = 195  # LINKTYPE_IEEE802_15_4_WITHFCS
_FILE_HEAD = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 127, _WITH_CHECKSUM)
_PACKET_HEAD = struct.Struct("<IIII")
_MAC_HEAD = struct.Struct("<HHHHB")
_FRAME_CONTROL = 0xA941  # data, one PAN id, no sequence number, short addresses, version 2015
_BROADCAST = 0xFFFF
_NOT_LOWPAN = 0x3F
_FIRST_PAN = 0xF000
_MOTES_A_PAN = 0x8000  # an id has 20 bits and an address 16, so a vast survey takes several PANs
_REFLECTED = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))
_DISSECTOR = Path(__file__).with_name("dissector.lua")


def tap_for(sniff: Sniffer | None) -> Tap | None:
    """A capture does not say who received a frame."""
    return (lambda at_s, sender, frame, _receivers: sniff(at_s, sender, frame)) if sniff else None


@contextmanager
def capture(path: Path | None, link_layer: str = DEFAULT_SLEEPING) -> Iterator[Sniffer | None]:
    """Writes `path`, and a dissector beside it. A run that sent nothing leaves neither."""
    if path is None:
        yield None
        return
    if path.exists():
        raise UserError(f"{path} is already there; choose another --pcap")
    dissector = Path(f"{path}.lua")
    require_replaceable(dissector, rb"-- Names Frostline's frames")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        file = path.open("xb")
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}; choose another --pcap") from error
    with file:

        def sniff(at_s: float, sender: int, frame: bytes) -> None:
            packet = mac_frame(sender, frame)
            seconds, microseconds = divmod(round(at_s * 1e6), 1_000_000)
            file.write(_PACKET_HEAD.pack(seconds, microseconds, len(packet), len(packet)) + packet)

        file.write(_FILE_HEAD)
        try:
            yield sniff
        finally:
            if file.tell() == len(_FILE_HEAD):
                path.unlink()
            else:
                dissector.write_text(_dissector(link_layer))


def mac_frame(sender: int, frame: bytes) -> bytes:
    pan, address = divmod(sender, _MOTES_A_PAN)
    body = _MAC_HEAD.pack(_FRAME_CONTROL, _FIRST_PAN + pan, _BROADCAST, address, _NOT_LOWPAN) + frame
    # The standard's CRC is the library's with every bit order reversed.
    return body + crc_hqx(body.translate(_REFLECTED), 0).to_bytes(2).translate(_REFLECTED)


def _dissector(link_layer: str) -> str:
    """Filled in from the formats, so that it names the kinds that this very capture holds."""
    kinds = {first: kind_of(bytes((first,))) for first in range(256)}
    return Template(_DISSECTOR.read_text()).substitute(
        kinds=", ".join(f'[{first}] = "{kind.__name__}"' for first, kind in kinds.items() if kind),
        tag_bytes=FRAME_MAC_BYTES,
        is_csl=str(link_layer == DEFAULT_SLEEPING).lower(),
        dispatch=_NOT_LOWPAN,
    )
