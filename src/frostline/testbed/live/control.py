"""The control socket of a live mesh. As with a `Worker`, a command is a method's name and its arguments.

The socket is in a folder that only its owner can enter, which is all the access control there is, and what
makes it safe to send pickles. Questions do not come this way: a client answers them from the log and the
checkpoint, so they can be asked of a mesh that is down.
"""

import os
import pickle
import socket
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from frostline.errors import UserError

_TAKEN_WITHIN_WALL_S = 5.0
_SILENCE_WALL_S_MAX = 60.0  # of a client, such as a drone that holds the clock


class Command(NamedTuple):
    """What a client asks, and the connection on which it awaits the reply."""

    name: str
    arguments: tuple[Any, ...]
    link: socket.socket

    def reply(self, result: object, last: bool = True) -> None:
        """A `UserError` is raised in the client. One that has gone is no concern of the mesh."""
        with suppress(OSError):
            self.link.sendall(pickle.dumps(result))
        if last:
            self.link.close()


class ControlServer:
    """Queues the clients' commands. A thread for each waits for it, so that a silent one holds nobody up."""

    def __init__(self, home: Path) -> None:
        """The caller holds the mesh's lock, so a socket that is already there is a dead daemon's."""
        self.submissions: deque[Command] = deque()
        self.commands: deque[Command] = deque()
        self._listener = socket.socket(socket.AF_UNIX)
        (home / "socket").unlink(missing_ok=True)
        with socket_address(home) as address:
            self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        while self._listener.fileno() >= 0:
            with suppress(OSError):  # it was closed, or for a moment there are too many clients
                threading.Thread(target=self._admit, args=[self._listener.accept()[0]], daemon=True).start()

    def _admit(self, link: socket.socket) -> None:
        link.settimeout(_SILENCE_WALL_S_MAX)
        if command := receive(link):
            (self.submissions if command.name == "submit" else self.commands).append(command)
        else:
            link.close()


def receive(link: socket.socket) -> Command | None:
    """None if the client has gone, is silent for too long, or talks nonsense."""
    try:
        name, arguments = _load(link)
    except OSError:
        return None
    except Exception as error:  # unpickling may raise anything
        Command("", (), link).reply(UserError(f"the mesh does not understand that command: {error}"), False)
        return None
    return Command(name, arguments, link)


def call(link: socket.socket, name: str, *arguments: object) -> Any:
    """Raises `ConnectionError` if the daemon goes before it replies."""
    link.sendall(pickle.dumps((name, arguments)))
    try:
        result = _load(link)
    except pickle.UnpicklingError as error:
        raise ConnectionResetError from error
    if isinstance(result, UserError):
        raise result
    return result


def _load(link: socket.socket) -> Any:
    with link.makefile("rb") as file:
        if not file.peek(1):
            raise ConnectionResetError
        return pickle.load(file)


@contextmanager
def socket_address(home: Path) -> Iterator[str]:
    """By way of a descriptor, since a socket's path may have only 107 bytes."""
    descriptor = os.open(home, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/socket"
    finally:
        os.close(descriptor)


def connect(home: Path) -> socket.socket | None:
    """None if no daemon is listening."""
    link = socket.socket(socket.AF_UNIX)
    try:
        with socket_address(home) as address:
            link.connect(address)
    except (FileNotFoundError, ConnectionError):
        link.close()
        return None
    return link


def is_attended(home: Path) -> bool:
    """A killed daemon's socket listens until its last thread has gone, so a call must also be taken."""
    if not (link := connect(home)):
        return False
    with link, suppress(TimeoutError):  # one that is only slow, or stopped, is still there
        try:
            link.settimeout(_TAKEN_WITHIN_WALL_S)
            link.shutdown(socket.SHUT_WR)
            link.recv(1)
        except ConnectionError:
            return False
    return True
