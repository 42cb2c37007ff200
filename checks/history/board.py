"""One device, as it is met from outside: its folder, its sensor's socket, its flash and shim.c's knobs."""

import json
import mmap
import shutil
import socket
import struct

WRITES, SYNCS, READS, POWER = 1, 2, 4, 8  # what can fail. The last kills the daemon at its nth write
FULL = 16  # no SQLite file can grow, and the disk says that it has no room
NOISE = 256  # in place of the byte that a misread gives
_BLOCK_BYTES = 4096
_HEADER = struct.Struct(">12xBI")  # a block's stream, and its number in that (docs/formats.md)
_STREAMS = 5
_REPLY_WITHIN_S = 10


def eui64_of(mote, radio_serial=0):
    return (b"\x00\x12\x4b\x00" + struct.pack(">HH", radio_serial, mote)).hex(":")


class Board:
    def __init__(self, mote, folder):
        self.mote, self.folder = mote, folder
        self.process, self.is_paused = None, False
        self.options = []  # of its daemon
        self.radio_serial = 0  # of the radios that this mote has had
        self.flash, self.log = folder / "flash", folder.with_suffix(".log")
        self.knobs = folder.with_suffix(".knobs")
        self.knobs.write_bytes(bytes(56))
        with self.knobs.open("r+b") as file:
            self._knobs = mmap.mmap(file.fileno(), 0)
        self._lead_s = 0.0

    def ask(self, **request):
        """The daemon's reply; or {"down": 1} if nothing was sent, and {"lost": 1} if no reply came."""
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(_REPLY_WITHIN_S)
            if link.connect_ex(str(self.folder / "sensor.sock")):
                return {"down": 1}
            try:
                link.sendall(json.dumps(request).encode() + b"\n")
                return json.loads(link.makefile("rb").readline())
            except (OSError, ValueError):
                return {"lost": 1}

    def answers(self):
        return "mote" in self.ask(do="status")

    def eui64(self):
        return eui64_of(self.mote, self.radio_serial)

    def copy_to(self, folder, settings="mote.toml"):
        folder.mkdir(parents=True, mode=0o700)
        for path in self.folder.glob(settings):
            shutil.copy(path, folder)
        copy = Board(self.mote, folder)
        copy.radio_serial = self.radio_serial
        copy.flash.write_bytes(self.image())
        return copy

    def jump_clock(self, real_s):
        self._lead_s += real_s
        self._knobs[:8] = struct.pack("q", round(self._lead_s * 1e9))

    def fail_disk(self, what, one_in):
        self._knobs[16:24] = struct.pack("q", one_in)  # first, since the shim divides by it
        self._knobs[8:16] = struct.pack("q", what)

    def misread(self, span, byte, one_in):
        """Reads of these bytes of the flash give `byte`, with no error. The flash itself is not changed."""
        self._knobs[24:48] = struct.pack("3q", byte, one_in, span.start)
        self._knobs[48:] = struct.pack("q", span.stop)  # last, since that switches it on

    def read_truly(self):
        self._knobs[48:] = bytes(8)

    def image(self):
        """Of its flash at one instant, though the daemon may be writing."""
        image = None
        while image != (image := self.flash.read_bytes()):
            pass
        return image

    def streams(self):
        """The blocks of each that has any, oldest first."""
        image = self.flash.read_bytes()
        starts = enumerate(range(0, len(image), _BLOCK_BYTES))
        headers = sorted((*_HEADER.unpack_from(image, at), block) for block, at in starts)
        streams = ([block for own, _, block in headers if own == stream] for stream in range(_STREAMS))
        return list(filter(None, streams))

    def draw_span(self, rng):
        """Some bytes of its flash: all, or a part of a block that is in use, or that block and some more."""
        order = rng.choice(self.streams() or [[0]])
        start = rng.choice([order[0], order[-1], rng.choice(order)]) * _BLOCK_BYTES
        part = start + rng.randrange(_BLOCK_BYTES)
        blocks = [range(start, start + count * _BLOCK_BYTES) for count in (1, 1, 4, 16)]
        return rng.choice([range(self.flash.stat().st_size), range(part, part + 512), *blocks])

    def fill_blocks(self, blocks, byte):
        with self.flash.open("r+b", buffering=0) as file:
            for block in blocks:
                file.seek(block * _BLOCK_BYTES)
                file.write(byte * _BLOCK_BYTES)

    def flip_bits(self, count, rng):
        with self.flash.open("r+b", buffering=0) as file:
            for _ in range(count):
                file.seek(at := rng.randrange(self.flash.stat().st_size))
                byte = file.read(1)[0] ^ 1 << rng.randrange(8)
                file.seek(at)
                file.write(bytes([byte]))
