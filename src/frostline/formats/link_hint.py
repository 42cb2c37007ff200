"""The part of a hint (hint.py) that is the link layer's."""

from frostline.formats.value import Value

LINK_HINT_FIELDS = 6


class LinkHint(Value):
    """The estimate of one link."""

    def __init__(
        self, mote: int, frames: int, percent_in: int, percent_out: int, shared: int, was_peer: int
    ) -> None:
        self.mote = mote
        self.frames = frames  # on which `percent_in` rests
        self.percent_in = percent_in
        self.percent_out = percent_out  # 0 if the neighbour has not said
        self.shared = shared  # one more than the neighbours that the two have in common, or 0 if unknown
        self.was_peer = was_peer  # in the last tree

    def fields(self) -> tuple[int, int, int, int, int, int]:
        return self.mote, self.frames, self.percent_in, self.percent_out, self.shared, self.was_peer
