"""Connects a live mesh's gateways to a real office, with the credentials that `office admit` made."""

import logging
from pathlib import Path

from frostline.errors import UserError
from frostline.gateway.client import Client, read_credential

_TIMEOUT_WALL_S = 10.0  # since the whole mesh waits for an upload

_log = logging.getLogger(__name__)


class OfficeLines:
    """The `Destination` of a live mesh. A gateway that has no credential yet keeps all that it takes."""

    def __init__(self, run: Path) -> None:
        self._run = run
        self._clients: dict[int, tuple[int, Client | None]] = {}  # with the time of each credential's file

    def line_from(self, gateway: int) -> Client | None:
        path = self._run / "gateways" / f"{gateway}.credential"
        try:
            written_ns = path.stat().st_mtime_ns
        except OSError:
            return None
        known_ns, client = self._clients.get(gateway, (0, None))
        if written_ns != known_ns:
            if client:
                client.close()
            try:
                client = Client(read_credential(path), _TIMEOUT_WALL_S)
            except UserError as error:
                _log.warning("%s", error)
                client = None
            self._clients[gateway] = written_ns, client
        return client

    def tend(self, now_s: float) -> None:
        """Do nothing, since a real office keeps its own time."""
