"""A real gateway's disk and uplink, beside its mote's daemon.

The mote's own thread puts items on the disk. Another thread uploads them, so that a slow or dead uplink never
holds the mote up. Nothing that goes wrong here stops the mote.
"""

import logging
import threading
import time
from collections.abc import Callable
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from frostline.errors import UserError
from frostline.formats.uplink import Item
from frostline.gateway.client import Client, read_credential
from frostline.gateway.disk import Disk
from frostline.gateway.uploader import STEP_S, Uploader

_STEP_REAL_S_MIN = 0.05  # however fast a bench's clock runs
_RENEWS_EVERY_S = 1_800  # at most, so that a failing disk does not fill with copies

_log = logging.getLogger("frostline.gateway")


class GatewayOptions(NamedTuple):
    """What makes a mote's daemon a gateway."""

    credential: Path
    disk: Path
    bytes_per_hour: int | None = None


class GatewayService:
    """Runs a daemon's gateway: keeps what its mote takes, and uploads that from a thread.

    `clock_s` returns the system's time in survey seconds. `steady_s` counts survey seconds too, but never
    jumps.
    """

    def __init__(
        self,
        mote: int,
        options: GatewayOptions,
        clock_s: Callable[[], float],
        steady_s: Callable[[], float],
        speed: float,
        own_key: bytes | None = None,
    ) -> None:
        credential = read_credential(options.credential)
        if credential.gateway != mote:
            raise UserError(
                f"{options.credential} is mote {credential.gateway}'s, and this is mote {mote};"
                " make its own with `frostline office admit`"
            )
        self._client = Client(credential, own_key=own_key)
        self._clock_s = clock_s
        self._steady_s = steady_s
        self._step_real_s = max(STEP_S / speed, _STEP_REAL_S_MIN)
        self._lead_s = -steady_s()  # of the gateway's time on the steady clock
        try:
            self._disk = Disk(options.disk)
        except OSError as error:
            raise UserError(
                f"the gateway cannot use its disk ({error}); mend that, or give --gateway-disk"
            ) from error
        self._renew_s = -inf  # by the steady clock: when a damaged file may next be renewed
        self._renew_if_damaged()
        self._disk.forget_news()
        self._lead_s = max(self._lead_s, self._disk.state().latest_s - steady_s())
        limit, client = options.bytes_per_hour, self._client
        self._uploader = Uploader(mote, self._disk, client, limit, client.most_bytes)

    def _renew_if_damaged(self) -> None:
        if self._disk.is_damaged and self._steady_s() >= self._renew_s:
            self._renew_s = self._steady_s() + _RENEWS_EVERY_S
            try:
                self._disk.renew()
            except OSError as error:
                self._disk.damage = f"its disk's file is damaged, and no new one can be made: {error}"

    def _now_s(self) -> float:
        """The time by which items are dated.

        It follows the system's clock forward but never back, so that old news never looks fresh.
        """
        steady_s = self._steady_s()
        self._lead_s = max(self._lead_s, self._clock_s() - steady_s)
        return steady_s + self._lead_s

    def keep(self, items: list[Item]) -> None:
        self._disk.keep(items, self._now_s())

    def is_behind(self) -> bool:
        return self._disk.is_behind()

    def start(self) -> None:
        threading.Thread(target=self._upload, name="uplink", daemon=True).start()

    def _upload(self) -> None:
        stepped_s = self._steady_s()
        while True:
            before_s, stepped_s = stepped_s, self._steady_s()
            before = self._uploader.trouble
            cost = self._uploader.step(self._now_s(), stepped_s - before_s)
            if (trouble := self._uploader.trouble) != before:
                _log.log(
                    logging.WARNING if trouble else logging.INFO,
                    "as a gateway, %s",
                    trouble or "it uploads again",
                )
            if not cost:
                time.sleep(self._step_real_s)
            self._renew_if_damaged()

    def troubles(self) -> list[str]:
        found = self._disk.damage, self._disk.trouble, self._uploader.trouble
        return [f"as a gateway, {trouble}" for trouble in found if trouble]

    def status(self) -> dict[str, Any]:
        """What waits on the disk and what was lost, for `sensor status`."""
        (size, oldest_s), lost = self._disk.waiting(), self._disk.state().lost_batches
        age_s = None if oldest_s is None else round(self._now_s() - oldest_s)
        return {"waiting_bytes": size, "oldest_age_s": age_s, "lost_batches": lost}
