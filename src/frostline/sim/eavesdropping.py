"""What can be told of a frame on the air without any key."""

from frostline.formats import frames, hops
from frostline.mote.link_layers.table import DEFAULT_SLEEPING, LINK_LAYERS


def kind_of(message: bytes) -> type | None:
    if hops.is_car(message):
        return hops.Fragment
    if hops.is_hop(message):
        return hops.KINDS[message[0] - hops.FIRST_KIND]
    return frames.KINDS[message[0]] if message and message[0] < len(frames.KINDS) else None


def motes_named_in(frame: bytes) -> list[int] | None:
    """Those on the way of a hop. Any other mote only notes that it heard one. None if it is no hop."""
    if not hops.is_hop(frame) or len(frame) < 2:
        return None
    return [int.from_bytes(frame[at : at + 2]) for at in range(2, 2 * (frame[1] >> 4), 2)]


def kinds_in(frame: bytes, link_layer: str = DEFAULT_SLEEPING) -> list[type]:
    """The kinds of the messages that it carries. A link layer's own frame carries any number, or none."""
    return [kind for message in LINK_LAYERS[link_layer].messages_in(frame) if (kind := kind_of(message))]
