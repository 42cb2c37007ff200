"""A ledger that is in ledger.csv at every instant, so that no way of ending the run can lose it.

Each row has a slot of its own, filled up by a last column of spaces. A slot never crosses a page, so a seal
is written over its row in one piece. `RunFolder.finish` replaces the file by a sorted one without the spaces.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from frostline.errors import writing
from frostline.mote.ports import ReadingEvent
from frostline.testbed.ledger import Ledger, Outcome
from frostline.testbed.run_folder import LEDGER_HEADER, ledger_row
from frostline.testbed.scenario.resolved import Offer

SLOT_BYTES = 256


class OpenLedger(Ledger):
    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._places: dict[tuple[int, str], int] = {}  # among the offers, by source and reading
        self._write(0, LEDGER_HEADER)

    def offered(self, offer: Offer, outcome: Outcome, reading: str = "") -> None:
        self._places[offer.mote, reading] = len(self._offers)
        super().offered(offer, outcome, reading)
        self._write_entry(len(self._offers) - 1)

    def noticed(self, mote: int, notice: ReadingEvent, now_s: float) -> None:
        super().noticed(mote, notice, now_s)
        if (mote, notice.reading) in self._places:
            self._write_entry(self._places[mote, notice.reading])

    def _write_entry(self, place: int) -> None:
        self._write(1 + place, ledger_row(self._entry(*self._offers[place])))

    def _write(self, slot: int, cells: Iterable[object]) -> None:
        line = "".join("," if cell is None else f"{cell}," for cell in cells).ljust(SLOT_BYTES - 1) + "\n"
        with writing(self._path), self._path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), line.encode(), slot * SLOT_BYTES)
