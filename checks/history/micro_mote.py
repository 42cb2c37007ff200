"""`python -m checks.history.micro_mote FOLDER LINE` becomes a mote under MicroPython.

A child gives it a sensor's socket. That tells only what this boot has printed, and so no fate of an earlier.
"""

import json
import os
import select
import socket
import sys
from collections import Counter, deque
from contextlib import suppress
from pathlib import Path


def _serve(path, payloads, output):
    """Until the mote's output ends."""
    path.unlink(missing_ok=True)
    server = socket.create_server(str(path), family=socket.AF_UNIX)
    fates, waiting, is_up = {}, deque(), False
    payloads.write(b"are you up\n")  # which it refuses, once it is
    while True:
        if not is_up or output in select.select([output, server], [], [])[0]:
            if not (line := output.readline().decode()):
                return
            print(line, end="", file=sys.stderr)  # a traceback too
            word, _, rest = line.strip().partition(" ")
            if word in ("accepted", "sealed", "expired"):
                fates[rest] = "pending" if word == "accepted" else word
            if is_up and word in ("accepted", "refused"):
                _reply(waiting.popleft(), {"reading" if word == "accepted" else word: rest})
            is_up = True
            continue
        request = json.loads((client := server.accept()[0]).makefile("rb").readline())
        if request["do"] == "submit":
            waiting.append(client)
            payloads.write(f"{request['payload']}\n".encode())
        else:
            _reply(
                client, {"mote": None, "state": fates.get(request.get("reading")), **Counter(fates.values())}
            )


def _reply(client, reply):
    with client, suppress(OSError):
        client.sendall(json.dumps(reply).encode() + b"\n")


def main(folder, line):
    (mote_in, payloads), (output, mote_out) = os.pipe(), os.pipe()
    if os.fork():
        os.dup2(mote_in, 0)
        os.dup2(mote_out, 1)
        os.execv(sys.executable, [sys.executable, "-m", "micro", "run", folder, line])
    os.close(mote_out)
    _serve(Path(folder, "sensor.sock"), os.fdopen(payloads, "wb", 0), os.fdopen(output, "rb", 0))


if __name__ == "__main__":
    main(*sys.argv[1:])
