"""The files that earlier releases left (make_earlier.py), and a desk that goes on from them."""

import json
import random
import tarfile
from pathlib import Path

import pytest

from frostline.csv_files import rows_of
from tests.support import desk
from tests.support.desk import Desk

EARLIER = Path(__file__).parents[2] / "upgrade" / "earlier"
each_release = pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])  # whose flash is rewritten
every_release = pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])


def unpack(name: str, folder: Path) -> Path:
    with tarfile.open(EARLIER / f"{name}.tar.xz") as kept:
        kept.extractall(folder, filter="tar")
    return folder


def payload_of(number: int) -> bytes:
    return random.Random(number).randbytes(64)


def source_of(reading: str) -> int:
    return int(reading.partition("-")[0])


class UpgradedDesk(Desk):
    """No mote is running. `fates`, `fetched` and `former_verdicts` are as the earlier release had them."""

    def __init__(self, name: str, folder: Path, patch: pytest.MonkeyPatch) -> None:
        with patch.context() as no_new_survey:
            no_new_survey.setattr(desk, "frostline", lambda *_: None)
            super().__init__(unpack(name, folder), patch, is_met_at_once=False)
        self._leads_hours = {2: 5} if name.endswith("coded") else {}
        told = json.loads((folder / "season.json").read_text())
        self.now_s, self.fates, self.fetched = told["now_s"] + 60, told["fates"], set(told["fetched"])
        self.former_verdicts = {int(hour): verdict for hour, verdict in told["verdicts"].items()}
        self.payloads = {reading: payload_of(number) for number, reading in enumerate(self.fates)}
        self.sealed = {reading: int(reading.split("-")[1], 16) // 180 for reading in self.that_were("sealed")}

    def start(self, *motes: int) -> None:
        for mote in motes:
            super().start(mote, lead_hours=self._leads_hours.get(mote, 0))

    def that_were(self, fate: str) -> set[str]:
        return {reading for reading in self.fates if self.fates[reading] == fate}

    def told_sealed(self) -> set[str]:
        return {reading for host in self.hosts.values() for reading, fate in host.notices if fate == "sealed"}

    def offer(self, mote: int) -> str:
        payload = payload_of(len(self.payloads))
        self.payloads[reading := self.awake()[mote].offer(payload)] = payload
        return reading

    def states(self, out: str = "drone") -> dict[str, str]:
        """By reading in the archive. Each must be one that was offered, with its payload."""
        self.export(out)
        rows = rows_of(self.folder / "exports" / "readings.csv")
        assert all(row["payload"] == self.payloads[row["reading"]].hex() for row in rows)
        return {row["reading"]: row["state"] for row in rows}
