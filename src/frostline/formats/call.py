"""How the drone finds out who is in reach: it broadcasts a *call*, and each mote that hears it answers.

Neither frame has a MAC. An answer is only a reason to try a visit, in which every frame has one. So a mote
can answer whichever mesh key it holds. Since anybody can call, its answers count against its budget.
"""

from collections.abc import Iterable

from frostline.formats.limits import FRAME_BYTES

ANSWER = b"\xff"  # the sender's address says the rest

_CALL = b"\xff"  # a request begins with the length of its head, which is never this
_ID_BYTES = 3
EXCUSED_MAX = (FRAME_BYTES - len(_CALL)) // _ID_BYTES


def pack_call(excused: Iterable[int]) -> bytes:
    """The `excused` have been visited already, and need not answer."""
    return _CALL + b"".join([mote.to_bytes(_ID_BYTES) for mote in excused])


def is_call(frame: bytes) -> bool:
    return frame.startswith(_CALL) and len(frame) <= FRAME_BYTES


def is_excused(call: bytes, mote: int) -> bool:
    starts = range(len(_CALL), len(call), _ID_BYTES)
    return mote.to_bytes(_ID_BYTES) in [call[at : at + _ID_BYTES] for at in starts]
