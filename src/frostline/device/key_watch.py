"""Noticing that the neighbours or the drone use other keys than this mote. The mote only ignores them."""

import logging

from frostline.device.clock import uptime_s
from frostline.errors import Malformed
from frostline.formats.frames import KINDS, Hello
from frostline.formats.visit import REQUESTS, OpenRequest, parse_request_frame

_HELLO = bytes([KINDS.index(Hello)])
_OPENING = bytes(1) + REQUESTS.pack(OpenRequest(0, b""))[:1]  # after an empty bitmap of fragments
_REJECTED_MIN = 5  # with nothing authentic between them; one or two may be strays
_CALL_MATTERS_REAL_S = 3_600
_OTHER_MESH_KEY = (
    "wrong key: this mote hears others, but none that has its mesh key. It is of another survey or runs"
    " another release than they do, or it has missed a change of key. Its readings stay pending, and its own"
    " drone can fetch them"
)
_OTHER_DRONE_KEY = "wrong key: a drone calls this mote with the file of another survey, and gets no answer"

_log = logging.getLogger("frostline.mote")


class KeyWatch:
    """Logs each kind of trouble when it begins. Nothing that it is told is trusted for more than that."""

    def __init__(self) -> None:
        self._rejected = dict.fromkeys([_OTHER_MESH_KEY, _OTHER_DRONE_KEY], 0)
        self._called_s = 0.0  # the uptime of the last opening

    def troubles(self) -> list[str]:
        if uptime_s() > self._called_s + _CALL_MATTERS_REAL_S:  # it may be days until a true one comes
            self._rejected[_OTHER_DRONE_KEY] = 0
        return [trouble for trouble, count in self._rejected.items() if count >= _REJECTED_MIN]

    def note_frame(self, frame: bytes, is_authentic: bool) -> None:
        """Only a Hello tells of a wrong key, since a frame of another round fails its MAC too."""
        if is_authentic or frame.startswith(_HELLO):
            self._note(_OTHER_MESH_KEY, is_authentic)

    def note_request(self, frame: bytes, own_key: bytes) -> None:
        """Only an opening tells of a wrong key, since a request of an earlier visit fails its MAC too."""
        if frame.startswith(_OPENING):
            self._called_s = uptime_s()
            try:
                parse_request_frame(own_key, b"", frame)
            except Malformed:
                self._note(_OTHER_DRONE_KEY, is_authentic=False)
            else:
                self._note(_OTHER_DRONE_KEY, is_authentic=True)

    def _note(self, trouble: str, is_authentic: bool) -> None:
        self._rejected[trouble] = 0 if is_authentic else self._rejected[trouble] + 1
        if self._rejected[trouble] == _REJECTED_MIN:
            _log.error(trouble)
