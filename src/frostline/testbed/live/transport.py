"""The motes of a live mesh as a drone meets them. Each request reaches the mote's own process.

The mesh's daemon keeps the record of rosters, whichever archive the drone carries. So two drones cannot make
different rosters with the same version.
"""

import socket
from contextlib import suppress
from pathlib import Path
from typing import Any

from frostline.drone.flight import FlightSetup
from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats.survey_file import read_survey
from frostline.inputs.layouts import layout_of_run
from frostline.testbed.live import control


class LiveTransport:
    """One flight's connection to a live mesh.

    Give its `setup` to a `Flight`, and its `serve` and `now_s` to a `DroneLink`.
    """

    def __init__(self, run: Path, link: socket.socket) -> None:
        self._run = run
        self._link = link
        self._now_s: float
        self._now_s, rosters = self._call(control.TakeOff(), tuple[float, SurveyState])
        survey = read_survey(run / "survey.toml")
        positions_m, _, geography = layout_of_run(run)
        self.setup = FlightSetup(
            survey, positions_m, rosters, lambda kept: self._call(control.KeepRosters(kept)), geography
        )

    def now_s(self) -> float:
        return self._now_s

    def serve(self, mote: int, frame: bytes) -> bytes | None:
        reply: bytes | None = self._call(control.Exchange(mote, frame), bytes | None)
        return reply

    def land(self) -> None:
        """End the flight, and return once it is in the mesh's record."""
        with suppress(ConnectionError):
            self._link.shutdown(socket.SHUT_WR)
            self._link.recv(1)

    def _call(self, request: control.Request, returns: Any = None) -> Any:
        try:
            return control.call(self._link, request, returns)
        except ConnectionError as error:
            raise UserError(
                f"the mesh broke the flight off, and the archive has all that was pulled;"
                f" see `frostline status {self._run}`, and fly again"
            ) from error
