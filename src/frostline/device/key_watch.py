"""Noticing that the neighbours or the drone use other keys than this mote. The mote only ignores them.

A mote is in trouble if it hears others, and no neighbour shares its mesh key. It also is if it hears several
others, and those that share its key are too few for a quorum. A sleeping radio seldom hears a stranger at
all, so there the lack of a neighbour is all that can be said.
"""

import logging
from collections.abc import Callable, Mapping

from frostline.device.clock import uptime_s
from frostline.errors import Malformed
from frostline.formats.frames import KINDS, Hello
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import REQUESTS, OpenRequest, parse_request_frame
from frostline.mote.link.estimator import LinkEstimator

_HELLO = bytes([KINDS.index(Hello)])
_OPENING = bytes(1) + REQUESTS.pack(OpenRequest(0, b""))[:1]  # after an empty bitmap of fragments
_REJECTED_MIN = 5  # with nothing authentic between them; one or two may be strays
_STRANGERS_MIN = 2  # since one alone is more likely to be the mote that lacks the key
_STRANGERS_MAX = 64
_CALL_MATTERS_REAL_S = 3_600
_SILENT_HOURS = 3  # that have ended, so two whole ones, where a neighbour is heard in every round
_OTHER_MESH_KEY = (
    "wrong key: this mote hears others, but none that has its mesh key. It is of another survey or runs"
    " another release than they do, or it has missed a change of key. Its readings stay pending, and its own"
    " drone can fetch them"
)
_FEW_WITH_KEY = (
    "wrong key: this mote hears several with another mesh key, and too few have its own for a quorum. It may"
    " have missed a change of key, or been added since. Its readings stay pending until the drone visits it"
)
_NO_NEIGHBOUR = (
    "cut off, or wrong key: for hours this mote has heard none that has its mesh key, and a sleeping radio"
    " cannot tell why. Its readings stay pending, and its own drone can fetch them"
)
_OTHER_DRONE_KEY = "wrong key: a drone calls this mote with the file of another survey, and gets no answer"

_log = logging.getLogger("frostline.mote")


class KeyWatch:
    """Logs each kind of trouble when it begins. Nothing that it is told is trusted for more than that."""

    def __init__(
        self,
        links: Mapping[int, LinkEstimator],
        sleeps: bool = False,
        lacks_quorum: Callable[[], bool] = bool,
    ) -> None:
        self._lacks_quorum = lacks_quorum  # whether its last round reached too few motes
        self._strangers: set[int] = set()  # whose last word since its last seal was under another key
        self._links = links  # which only authentic frames make
        self._sleeps = sleeps
        self._estranged: set[int] = set()  # of those, the motes whose last word was under another key
        self._booted_s: float | None = None
        self._has_searched = False  # for long enough since then
        self._logged: list[str] = []
        self._rejected = dict.fromkeys([_OTHER_MESH_KEY, _OTHER_DRONE_KEY], 0)
        self._called_s = 0.0  # the uptime of the last opening

    def troubles(self) -> list[str]:
        if uptime_s() > self._called_s + _CALL_MATTERS_REAL_S:  # it may be days until a true one comes
            self._rejected[_OTHER_DRONE_KEY] = 0
        is_alone = all(
            mote in self._estranged or link.silent_hours >= _SILENT_HOURS
            for mote, link in self._links.items()
        )
        troubles = [_OTHER_DRONE_KEY] if self._rejected[_OTHER_DRONE_KEY] >= _REJECTED_MIN else []
        if is_alone and self._rejected[_OTHER_MESH_KEY] >= _REJECTED_MIN:
            troubles.append(_OTHER_MESH_KEY)
        elif not is_alone and len(self._strangers) >= _STRANGERS_MIN and self._lacks_quorum():
            troubles.append(_FEW_WITH_KEY)
        elif is_alone and self._sleeps and self._has_searched:
            troubles.append(_NO_NEIGHBOUR)
        for trouble in troubles:
            if trouble not in self._logged:
                _log.error(trouble)
        self._logged = troubles
        return troubles

    def tend(self, monotonic_s: float) -> None:
        if self._booted_s is None:
            self._booted_s = monotonic_s
        self._has_searched = monotonic_s >= self._booted_s + _SILENT_HOURS * HOUR_S
        self.troubles()

    def note_seal(self) -> None:
        """A seal shows that the mote's key is the mesh's, whoever else it has heard."""
        self._strangers.clear()

    def note_frame(self, sender: int, frame: bytes, is_authentic: bool) -> None:
        """Only a Hello tells of a wrong key, since a frame of another round fails its MAC too."""
        if is_authentic:
            self._estranged.discard(sender)
            self._strangers.discard(sender)
            self._note(_OTHER_MESH_KEY, is_authentic=True)
        elif frame.startswith(_HELLO):
            self._estranged = {sender, *self._estranged} & self._links.keys()
            if len(self._strangers) < _STRANGERS_MAX:
                self._strangers.add(sender)
            self._note(_OTHER_MESH_KEY, is_authentic=False)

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
        if self._rejected[trouble] >= _REJECTED_MIN:
            self.troubles()
