"""The motes of a live mesh as a drone meets them. Each request reaches the mote's own process.

The warden holds the record of rosters, whichever archive the drone carries, so two drones cannot give
one version two meanings.
"""

import socket
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from frostline.drone.flight import FlightSetup
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.testbed.live import orders
from frostline.testbed.scenario.csv_inputs import read_layout


class LiveTransport:
    """`site` is for a `Flight`, and `serve` and `now_s` for a `DroneLink`."""

    def __init__(self, run: Path, link: socket.socket) -> None:
        self._run, self._link = run, link
        survey, (positions_m, _) = read_survey(run / "survey.toml"), read_layout(run / "motes.csv", "")
        self._clearance = msgspec.convert(self._send(orders.TakeOff()), orders.Clearance, str_keys=True)
        self.site = FlightSetup(
            survey, positions_m, self._clearance.rosters, lambda kept: self._send(orders.KeepRosters(kept))
        )

    def now_s(self) -> float:
        return self._clearance.now_s

    def serve(self, mote: int, frame: bytes) -> bytes | None:
        burst = self._send(orders.Serve(mote, frame))
        return None if burst is None else msgspec.convert(burst, bytes)

    def land(self) -> None:
        """Returns once the flight is on the mesh's record."""
        with suppress(ConnectionError):
            self._link.shutdown(socket.SHUT_WR)
            self._link.recv(1)

    def _send(self, order: orders.TakeOff | orders.FlightOrder) -> Any:
        try:
            return orders.send(self._link, order)
        except ConnectionError as error:
            raise UserError(
                f"the mesh broke the flight off, and the archive has all that was pulled;"
                f" see `frostline status {self._run}`, and fly again"
            ) from error
