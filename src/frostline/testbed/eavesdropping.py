"""What can be told of a frame on the air without any key."""

from frostline.formats import frames
from frostline.formats.link_header import is_header, read_header


def kinds_in(frame: bytes) -> list[type]:
    """The kinds of the messages that it carries. A link layer's own frame carries any number, or none."""
    messages = read_header(frame).inner if is_header(frame) else [frame]
    return [
        frames.kind_of(message)
        for message in messages
        if message and (message[0] & frames.CODED or message[0] < len(frames.KINDS))
    ]
