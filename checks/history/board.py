"""One device, as it is met from outside: its folder, its sensor's socket, its flash and shim.c's knobs."""

import json
import mmap
import shutil
import socket
import struct

WRITES, SYNCS, READS, POWER = 1, 2, 4, 8  # what can fail. The last kills the daemon at its nth write
_BLOCK_BYTES = 4096
_HEADER = struct.Struct(">12xBI")  # a block's stream, and its number in that (docs/formats.md)
_STREAMS = 5
_REPLY_WITHIN_S = 10


class Board:
    def __init__(self, mote, folder):
        self.mote, self.folder = mote, folder
        self.process, self.is_paused = None, False
        self.radio_serial = 0  # of the radios that this mote has had
        self.flash, self.log = folder / "flash", folder.with_suffix(".log")
        self.knobs = folder.with_suffix(".knobs")
        self.knobs.write_bytes(bytes(24))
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
        return (b"\x00\x12\x4b\x00" + struct.pack(">HH", self.radio_serial, self.mote)).hex(":")

    def copy_to(self, folder):
        folder.mkdir(parents=True, mode=0o700)
        shutil.copy(self.folder / "mote.toml", folder)
        copy = Board(self.mote, folder)
        copy.radio_serial = self.radio_serial
        copy.flash.write_bytes(self.image())
        return copy

    def jump_clock(self, real_s):
        self._lead_s += real_s
        self._knobs[:8] = struct.pack("q", round(self._lead_s * 1e9))

    def fail_disk(self, what, one_in):
        self._knobs[16:] = struct.pack("q", one_in)  # first, since the shim divides by it
        self._knobs[8:16] = struct.pack("q", what)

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
