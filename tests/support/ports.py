"""TCP ports for servers that a test starts, kills and starts again."""

import socket
from contextlib import suppress

# Linux, macOS and Windows all choose the ports of outgoing connections, and of port 0, from above these.
_PORTS = range(12000, 20000)
_claims: list[socket.socket] = []


def free_port() -> int:
    """A port of loopback that neither the system nor another test is given while this process lives.

    The claim on it is the UDP port of the same number, which only one socket can hold.
    """
    for port in _PORTS:
        claim = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        with suppress(OSError):
            claim.bind(("127.0.0.1", port))
            socket.create_server(("127.0.0.1", port)).close()
            _claims.append(claim)
            return port
        claim.close()
    raise OSError(f"no port from {_PORTS[0]} to {_PORTS[-1]} is free")
