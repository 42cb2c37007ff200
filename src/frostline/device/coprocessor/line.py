"""Messages on a stream of bytes that may lose or damage any of them: a serial line, or a Unix socket.

A frame is a message in MessagePack and its CRC-32. COBS removes the zero bytes from that, so that a zero can
stand before and after it. Whatever is damaged is dropped, and the next zero puts the reader right again.
"""

import errno
import fcntl
import os
import select
import socket
import termios
import time
import tty
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
from cobs import cobs

from frostline.device.coprocessor.messages import Message
from frostline.device.radio import COPROCESSOR_HELP, RadioDown
from frostline.errors import UserError

FRAME_BYTES_MAX = 16_384  # between two zeros. The longest order and the longest burst fit together
DEFAULT_BAUD = 1_000_000  # at which a frame of the air takes 1.2 ms on the line

BITS_PER_BYTE = 10

_END = b"\0"
_CRC_BYTES = 4

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode


def pack(message: Message) -> bytes:
    return frame_of(_encode(message))


def frame_of(body: bytes) -> bytes:
    return _END + bytes(cobs.encode(body + _crc_of(body))) + _END


def _crc_of(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CRC_BYTES, "little")


class Parser:
    """Takes a stream in pieces of any size. It holds no more than one frame, and never raises."""

    def __init__(self) -> None:
        self.dropped = 0  # frames that were damaged, too long, or no message
        self.unfinished = b""

    def feed(self, more: bytes) -> list[Message]:
        *frames, unfinished = (self.unfinished + more).split(_END)
        self.unfinished = unfinished[: FRAME_BYTES_MAX + 1]  # enough to show that it is too long
        messages = [_message_in(frame) for frame in frames if frame]
        self.dropped += messages.count(None)
        return [message for message in messages if message is not None]


def _message_in(frame: bytes) -> Message | None:
    if len(frame) > FRAME_BYTES_MAX:
        return None
    try:
        checked = cobs.decode(frame)
        body = checked[:-_CRC_BYTES]
        message: Message | None = _decode(body) if checked[-_CRC_BYTES:] == _crc_of(body) else None
    except (cobs.DecodeError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    return message


class Line:
    """One end of a line. It owns the descriptor. `send` and `receive` raise `RadioDown` once it is cut."""

    def __init__(self, descriptor: int, name: str, baud: int = DEFAULT_BAUD) -> None:
        os.set_blocking(descriptor, False)
        self.name = name
        self.s_per_byte = BITS_PER_BYTE / baud
        self._descriptor = descriptor
        self._parser = Parser()

    def fileno(self) -> int:
        return self._descriptor

    def send(self, message: Message, patience_s: float = 0.0) -> None:
        """If the line has not taken it in so long, the message is lost, as it might have been anyway."""
        left, until_s = pack(message), time.monotonic() + patience_s
        while left:
            try:
                left = left[os.write(self._descriptor, left) :]
            except BlockingIOError:
                if not select.select((), [self], (), max(until_s - time.monotonic(), 0))[1]:
                    return
            except OSError as error:
                raise self._cut(error.strerror) from error

    def receive(self) -> list[Message]:
        """Those that have come. It does not wait."""
        try:
            more = os.read(self._descriptor, FRAME_BYTES_MAX)
        except BlockingIOError:
            return []
        except OSError as error:
            raise self._cut(error.strerror) from error
        if not more:
            raise self._cut("the other end has closed it")
        return self._parser.feed(more)

    def close(self) -> None:
        with suppress(termios.error):  # a serial line would wait half a minute for bytes that it cannot send
            termios.tcflush(self._descriptor, termios.TCOFLUSH)
        os.close(self._descriptor)

    def _cut(self, why: str | None) -> RadioDown:
        return RadioDown(f"the line {self.name} is cut: {why}")


def line_opener(spec: str) -> Callable[[], Line]:
    """Refuses a malformed `spec` now, and leaves `RadioDown` to the function that it returns."""
    kind, _, path = spec.partition(":")
    if kind == "socket" and path:
        return partial(_open_socket, path)
    if kind != "serial" or not path:
        raise UserError(f"this survey's radio is a co-processor; make --radio {COPROCESSOR_HELP}")
    device, _, baud = path.rpartition(":")
    if not (device and baud.isdecimal()):
        device, baud = path, str(DEFAULT_BAUD)
    if not (speed := getattr(termios, f"B{baud}", 0)):
        raise UserError(f"a serial line cannot run at {baud} baud; give a usual rate, such as 921600")
    return partial(_open_serial, device, speed, int(baud))


def _open_socket(path: str) -> Line:
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as link:
        try:
            link.connect(path)
        except OSError as error:
            why = error.strerror or error
            raise RadioDown(f"cannot connect to {path}: {why}; start `frostline radios` on it") from error
        return Line(link.detach(), path)


def _open_serial(device: str, speed: int, baud: int) -> Line:
    """Eight bits, no parity, one stop bit, and no flow control."""
    try:
        line = Line(os.open(device, os.O_RDWR | os.O_NOCTTY | os.O_NONBLOCK), device, baud)
    except OSError as error:
        mend = "add this user to its group" if error.errno == errno.EACCES else "plug the co-processor in"
        raise RadioDown(f"cannot open {device}: {error.strerror}; {mend}") from error
    try:
        fcntl.flock(line, fcntl.LOCK_EX | fcntl.LOCK_NB)  # or two hosts would each read half of the reports
        settings = termios.tcgetattr(line)
        settings[tty.IFLAG] = settings[tty.OFLAG] = settings[tty.LFLAG] = 0
        settings[tty.CFLAG] = termios.CS8 | termios.CREAD | termios.CLOCAL
        settings[tty.ISPEED] = settings[tty.OSPEED] = speed
        settings[tty.CC][termios.VMIN], settings[tty.CC][termios.VTIME] = 1, 0
        termios.tcsetattr(line, termios.TCSANOW, settings)
    except (OSError, termios.error) as error:
        line.close()
        why = "another program has it" if isinstance(error, BlockingIOError) else "it is no serial line"
        raise RadioDown(f"cannot use {device}: {why}") from error
    return line
