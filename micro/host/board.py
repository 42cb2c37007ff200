"""One boot of one mote under MicroPython. `python -m micro run` starts it.

It ends at any trouble with its co-processor, as a board's watchdog would reset it.
"""

import json
import select
import sys
import time
from typing import Any

from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.config import MoteConfig
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.records import OwnerRecord
from frostline.mote.mote import Mote
from micro.host.drivers import FileFlash, TrueRandom, line_to
from micro.host.turns import ASK, HELLO, NO_SESSION, REPORT, Turns
from micro.host.wire import Parser, frame_of

_REPEAT_MS = 100  # of a `Hello` or an `Ask`


def boot(rom: dict[str, Any], report: list[Any]) -> Mote:
    if bytes.fromhex(rom["eui64"]) != report[-1]:
        raise OSError("this mote is bound to another radio")
    keys = {name: bytes.fromhex(rom["config"][name]) for name in ("mesh_key", "own_key")}
    config, rng = MoteConfig(**rom["config"] | keys), TrueRandom()
    mote = Mote(config, FileFlash(rom["flash"]), rng, report[3] / TICKS_PER_S)
    if not (mote.state.owner and mote.state.owner.life):
        mote.state.write(OwnerRecord(config.mote, 1 + rng.getrandbits(41), bytes.fromhex(rom["fingerprint"])))
    if mote.clock.visited_s:
        mote.doubt_clock()  # nothing shows that the co-processor's clock is the one that the drone corrected
    mote.radio.layer.allow_for_line(rom["s_per_byte"])
    return mote


def send(line: Any, message: list[Any]) -> None:
    for piece in frame_of(message):
        line.write(piece)


def take_payload(payloads: list[bytes]) -> bool:
    """Return False at the end of the input."""
    if line := sys.stdin.readline():
        try:
            payload = bytes.fromhex(line.strip())
            payloads.append(payload + b"\0" * (PAYLOAD_BYTES - len(payload)))
        except ValueError:
            print("refused the payload is not hex")
    return bool(line)


def main(path: str) -> None:
    with open(path) as file:  # noqa: PTH123
        rom = json.load(file)
    line, session = line_to(rom["radio"]), TrueRandom().getrandbits(32)
    inputs: Any = select.poll()
    inputs.register(line, select.POLLIN)
    inputs.register(sys.stdin, select.POLLIN)
    turns, serial, parser = None, 0, Parser()
    reply: list[Any] = []
    payloads: list[bytes] = []  # which wait for a report, for the time in it
    due = 0  # so many came before the last reply. The next report may be older than the others
    while True:
        if not turns:
            tick = int((time.time() - rom["start_unix_s"]) * rom["clock_speed"] * TICKS_PER_S)
            send(line, [HELLO, rom["version"], session, rom["config"]["mote"], tick])
        elif payloads:
            send(line, [ASK, session])
        more = b""
        for source, _ in inputs.poll(_REPEAT_MS if payloads or not turns else -1):
            if source is not line:
                if not take_payload(payloads):
                    inputs.unregister(source)
            elif not (more := line.recv(256)):
                raise OSError("the line is cut")
        for message in parser.feed(more):
            if message[0] == NO_SESSION and (turns or message[1] != rom["version"]):
                raise OSError("the co-processor has been reset, or speaks another version")
            if message[:2] == [REPORT, session]:
                if message[2] == serial + 1:  # or else the last reply was lost
                    turns, serial = turns or Turns(boot(rom, message)), serial + 1
                    reply, payloads = turns.reply_to(message, payloads[:due]), payloads[due:]
                    due = len(payloads)
                send(line, reply)
