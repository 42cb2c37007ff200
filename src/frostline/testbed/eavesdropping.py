"""What can be told of a frame on the air without any key."""

from frostline.formats import frames, hops
from frostline.mote.link_layers.table import DEFAULT_SLEEPING, LINK_LAYERS


def kind_of(message: bytes) -> type | None:
    if hops.is_hop(message):
        return hops.KINDS[message[0] - hops.FIRST_KIND]
    is_known = message and (message[0] & frames.CODED or message[0] < len(frames.KINDS))
    return frames.kind_of(message) if is_known else None


def kinds_in(frame: bytes, link_layer: str = DEFAULT_SLEEPING) -> list[type]:
    """The kinds of the messages that it carries. A link layer's own frame carries any number, or none."""
    return [kind for message in LINK_LAYERS[link_layer].messages_in(frame) if (kind := kind_of(message))]
