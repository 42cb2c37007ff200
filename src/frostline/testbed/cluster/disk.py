"""A host's folders, and what they tell it when it starts: whether it has run before, and until when.

A *stamp* beside the motes' flash says which run that flash belongs to and when it was last in use. By it the
record tells a host that came back with its disk from one with an old disk or an empty one.
"""

from pathlib import Path

import msgspec

from frostline.atomic_write import sync
from frostline.errors import UserError, writing
from frostline.record.log import replace_durably
from frostline.record.mote_events import MOTE_EVENTS
from frostline.testbed.cluster.config import Cluster
from frostline.testbed.process import machine

STAMP_WALL_S = 1.0  # between stamps


class Stamp(msgspec.Struct):
    """What a host must remember of its motes, besides their flash."""

    fingerprint: str
    as_of_s: float
    spent_mj: dict[int, float]  # by each mote's radio
    drained: set[int]
    reported_bytes: int = 0  # how much of the motes' file of events has gone into the outbox


class Disk:
    """Each host has a subfolder of its own, so all can be given the same folders, shared or not."""

    def __init__(self, cluster: Cluster, host: int, out: Path, flash: Path | None) -> None:
        self.outbox = out / f"host-{host}" / outbox_name(cluster)
        self.flash = (flash or out) / f"host-{host}" / "flash"
        self.mote_events = self.flash.with_name(MOTE_EVENTS)  # where the pool has its motes write them
        self._stamp = self.flash / "stamp.json"
        self.last_stamp = self._read_stamp()
        if self.last_stamp:
            cluster.require_this_run(self.flash, self.last_stamp.fingerprint)
            if self.last_stamp.as_of_s and not cluster.config.now_s():  # it would deploy them afresh
                raise UserError(
                    f"the motes in {self.flash} have run, but by this machine's clock the run has yet to"
                    " start; set the clock"
                )
        else:
            machine.require_disk(self.flash, len(cluster.shares[host]) * cluster.survey.flash_bytes)

    def make_folders(self) -> None:
        make_folder(self.outbox.parent)
        make_folder(self.flash)

    def stamp(self, stamp: Stamp) -> None:
        replace_durably(self._stamp, msgspec.json.encode(stamp))

    def _read_stamp(self) -> Stamp | None:
        if not self._stamp.exists():
            return None
        try:
            return msgspec.json.decode(self._stamp.read_bytes(), type=Stamp)
        except msgspec.DecodeError as error:
            raise UserError(f"{self._stamp} is damaged; remove it, and the motes will boot blank") from error


def make_folder(folder: Path) -> None:
    """It outlasts a power cut."""
    with writing(folder):
        folder.mkdir(parents=True, exist_ok=True)
        for parent in folder.absolute().parents[:3]:
            sync(parent)


def outbox_name(cluster: Cluster) -> str:
    """It names the run, so that one left by another run is never read."""
    return f"outbox-{cluster.fingerprint}.jsonl"
