"""A host's folders, and what they tell it when it starts: whether it has lived before, and until when.

A *stamp* beside the motes' flash says which run that flash belongs to and when it was last in use. It is how
the record can tell a host that came back as it was from one with an old disk or an empty one.
"""

from pathlib import Path

import msgspec

from frostline.errors import UserError, writing
from frostline.formats.survey import FLASH_BYTES
from frostline.testbed.cluster.journal import PATTERN, read_lives, replace_durably, sync_folder
from frostline.testbed.cluster.terms import Pact
from frostline.testbed.process import machine

STAMP_WALL_S = 1.0  # between stamps
FLIGHTS = "flights"
_JOURNALS = "journals"


class Disk:
    """Each host has a subfolder of its own, so all can be given the same folders, shared or not."""

    def __init__(self, pact: Pact, host: int, out: Path, flash: Path | None) -> None:
        own = out / f"host-{host}"
        self.journals, self.copies, self.flights = own / _JOURNALS, own / "copies", own / FLIGHTS
        self.hangar = own / "hangar.json"
        self.flash = (flash or out) / own.name / "flash"
        self._stamp, self._fingerprint = self.flash / "stamp.json", pact.fingerprint
        self.lives = read_lives(self.journals.glob(PATTERN))
        for life in self.lives:
            self._require_this_run(own, life.booted.fingerprint)
        self.flash_as_of_s = self._read_stamp()
        if self.flash_as_of_s is None:
            machine.require_disk(self.flash, len(pact.shares[host]) * FLASH_BYTES)

    def make_folders(self) -> None:
        for folder in self.journals, self.copies, self.flights, self.flash:
            with writing(folder):
                folder.mkdir(parents=True, exist_ok=True)
                for parent in folder.absolute().parents[:3]:
                    sync_folder(parent)

    def stamp(self, now_s: float) -> None:
        replace_durably(self._stamp, msgspec.json.encode((self._fingerprint, now_s)))

    def _read_stamp(self) -> float | None:
        if not self._stamp.exists():
            return None
        try:
            fingerprint, as_of_s = msgspec.json.decode(self._stamp.read_bytes(), type=tuple[str, float])
        except msgspec.DecodeError as error:
            raise UserError(f"{self._stamp} is damaged; remove it, and the motes will boot blank") from error
        self._require_this_run(self.flash, fingerprint)
        return as_of_s

    def _require_this_run(self, folder: Path, fingerprint: str) -> None:
        if fingerprint != self._fingerprint:
            raise UserError(
                f"{folder} belongs to another run; give a new folder, or that run's scenario, key and options"
            )
