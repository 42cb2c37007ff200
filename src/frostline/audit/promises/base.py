"""What every checker is: it is shown each flight's evidence in turn, and then asked to conclude."""

from typing import ClassVar

from frostline.audit.evidence import FlightEvidence
from frostline.audit.finding import Finding
from frostline.audit.history import History
from frostline.audit.record import FlightRow


class Checker:
    """The base of each promise's checker, which writes what it finds in `finding`."""

    promise: ClassVar[str]
    title: ClassVar[str]

    def __init__(self, history: History, jobs: int) -> None:
        self.history = history
        self.record = history.record
        self.jobs = jobs
        self.finding = Finding(self.promise, self.title)

    def prepare(self, flight: FlightRow, jobs: int) -> None:
        """Begin what needs no evidence, while that is gathered."""

    def examine(self, evidence: FlightEvidence) -> None:
        """Hold one flight to the promise."""

    def conclude(self) -> None:
        """Hold the run as a whole to the promise, and set the finding's margin."""
        raise NotImplementedError
