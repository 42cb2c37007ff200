"""The drone's side of a visit's frames (visit.py)."""

from collections.abc import Iterable, Mapping
from hashlib import blake2s
from hmac import compare_digest

from frostline.errors import Malformed
from frostline.formats.packing import split_integers
from frostline.formats.version import refuse_newer
from frostline.formats.visit import (
    FRAGMENTS_MAX,
    LAST,
    REPLIES,
    REPLY_MAC_BYTES,
    REQUESTS,
    Answering,
    Data,
    JointRequest,
    OpenRequest,
    Request,
    VisitReply,
    messages_in,
)


def join_requests(requests: Iterable[Request]) -> JointRequest:
    return JointRequest(b"".join([bytes((len(raw),)) + raw for raw in map(REQUESTS.pack, requests)]))


def replies_in(data: Data) -> list[VisitReply]:
    return [REPLIES.unpack(raw) for raw in messages_in(data.raw)]


def is_last_to_come(place: int, parts: Mapping[int, bytes]) -> bool:
    """Whether the mote has no more to send after this fragment, since it sends those not had in order."""
    last = max(parts)
    return bool(parts[last][0] & LAST) and all(later in parts for later in range(place, last))


class Exchange(Answering):
    """One request, and the joining of its reply."""

    def open_frame(self, frame: bytes) -> tuple[int, bytes]:
        """A fragment's place in the reply, and what `join` needs of it."""
        part = self._verify(self._frame_digest, frame)
        if not part or part[0] & ~LAST >= FRAGMENTS_MAX:
            raise Malformed("a frame has no place in a reply")
        return part[0] & ~LAST, part

    def is_answered_by(self, frame: bytes) -> bool:
        try:
            self.open_frame(frame)
        except Malformed:
            return False
        return True

    def join(self, parts: Mapping[int, bytes]) -> VisitReply | None:
        """None while a frame is missing. Frames of two replies, as after a change of mind, are malformed."""
        if not parts or max(parts) >= len(parts) or not any(part[0] & LAST for part in parts.values()):
            return None
        message = b"".join(parts[place][1:] for place in range(len(parts)))
        body = self._verify(self._message_digest, message)
        if type(self.request) is OpenRequest:
            for found in split_integers(body[1:], 1)[0]:
                refuse_newer("the mote", found)
        return REPLIES.unpack(body)

    def _verify(self, keyed: blake2s, raw: bytes) -> bytes:
        body = raw[:-REPLY_MAC_BYTES]
        digest = keyed.copy()
        digest.update(body)
        if not compare_digest(raw[-REPLY_MAC_BYTES:], digest.digest()):
            raise Malformed("a reply is forged, damaged or of another request")
        return body
