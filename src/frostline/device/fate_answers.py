"""What a daemon tells a sensor of a reading's *fate*: that it is pending, held, fetched or sealed.

The flash says whether a reading is still there, and the file of fates what has happened to it. Only the
mote's receipts say whether it is still held. Each has an index, so an answer takes no search.
"""

from typing import Any

from frostline.device.fates import Fates
from frostline.device.held_watch import HeldWatch
from frostline.device.own_index import OwnIndex
from frostline.errors import UserError
from frostline.mote.mote import Mote


class FateAnswers:
    """Answers a sensor's questions about the readings of one boot's mote, and of its earlier boots."""

    def __init__(self, mote: Mote, fates: Fates) -> None:
        self._mote = mote
        self._fates = fates
        self._own = OwnIndex(mote.source, mote.state.store)
        self._held = HeldWatch(mote, fates)

    def reply(self, reading: str, flash_error: str = "", awaits_a_block: bool = False) -> dict[str, Any]:
        """The reply to a sensor that asks what has become of a reading (docs/formats.md).

        `flash_error` is the flash's last failure. `awaits_a_block` says that an upgrade has yet to read one.
        """
        store = self._mote.state.store
        if not reading.startswith(f"{self._mote.config.mote}-"):
            return {"state": "unknown"}
        try:
            state, unread = self._fates.state_of(reading), ""
        except UserError as error:
            state, unread = None, str(error)
        if state == "sealed":
            return {"state": "sealed"}
        try:
            if self._own.is_pending(reading):  # even one that an earlier release called expired
                return self._reply_of(reading, state if state and state != "expired" else "pending", True)
            if self._own.is_sealed(reading):
                return {"state": "sealed"}
            if state:
                is_unsure = bool(store.chip.unread or store.readings.with_holes()) or awaits_a_block
                return self._reply_of(reading, state, may_be_kept=is_unsure)
            # Damage with no error may last, and a sensor that waits for it would not offer the reading again.
            if (store.chip.unread and flash_error) or awaits_a_block:
                raise OSError("it may be in a segment that cannot be read")
        except OSError:
            if state:
                return self._reply_of(reading, state, may_be_kept=True)
            why = (
                f"the flash failed: {flash_error}"
                if flash_error
                else "it may be in a block that looks damaged"
            )
            return {"error": f"{why}; ask again later"}
        return {"error": unread} if unread else {"state": "unknown"}

    def _reply_of(self, reading: str, fate: str, may_be_kept: bool) -> dict[str, Any]:
        """The reply for a reading whose last known fate is `fate`.

        A reading that a drone has fetched, or that a quorum has held, counts as pending even after the mote
        has erased it. It is said to be held only while its shares are in the window.
        """
        if fate not in ("fetched", "held"):
            return {"state": fate}
        marks = {fate: fate == "fetched" or self._held.is_held(reading), "erased": not may_be_kept}
        return {"state": "pending"} | {word: True for word, is_so in marks.items() if is_so}
